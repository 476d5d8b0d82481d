//! Holds `docs/spec/wire.md` true: its variant numbers, and the vectors of `tests/vectors`.

mod common;

use serde_json::{Value, json};
use veil_api::gateway::Spend;
use veil_api::ledger::{LedgerStatus, Progress, Settings};
use veil_chain::legacy::{BatchChallenge, BatchEvidence};
use veil_chain::{Call, Hash, Header, Limits, NewNote, Transaction};
use veil_protocol::{
    AbsenceProof, Asset, Balances, Breach, Encoded, Exit, ExitError, IndexedLeaf, Lock, MultiProof,
    Note, NoteHead, Nullifier, PostedAction, Refusal, RollupState, SigningKey, Unavailable,
    Violation,
};

use self::common::{assert_listed, decoded, encoded, receipt, vectors};

fn genesis(vectors: &Value) -> veil_protocol::Genesis {
    Encoded::decode(&hex::decode(vectors["genesis"]["file"].as_str().unwrap()).unwrap()).unwrap()
}

/// One call of each kind but a piece, about the second deposit.
fn calls(vectors: &Value) -> [Call; 6] {
    let (deposit, payee) = (&vectors["deposits"][1], decoded(&vectors["payee"]));
    let (note, receipt) = (&deposit["note"], receipt(vectors));
    let balances = Balances::of(12, &[(Asset(40), 1)]).unwrap();
    let head = NoteHead {
        key: decoded(&note["key"]),
        secret: decoded(&note["secret"]),
        origin: veil_protocol::NoteOrigin::Plain(decoded(&note["origin"])),
    };
    let path =
        MultiProof { siblings: vec![decoded(&vectors["deposits"][0]["note"]["commitment"])] };
    let exit = Box::new(Exit {
        note: Note { head, balances },
        payee,
        signature: decoded(&deposit["exit_signature"]),
        anchor: 5,
        position: 1,
        path: path.clone(),
    });
    let leaf = IndexedLeaf { key: Nullifier::MIN, next: Nullifier::MAX };
    let evidence = BatchEvidence { settled: receipt.promise.clone(), path: vec![Hash([9; 32])] };
    [
        Call::Faucet(vec![(Asset(1), 2)]),
        Call::Transfer { to: payee, asset: Asset(3), amount: 4 },
        Call::Deposit(vec![NewNote { lock: Lock(decoded(&note["lock"])), balances }]),
        Call::Exit(exit.clone()),
        Call::Claim(exit, AbsenceProof { index: 6, leaf, path }),
        Call::BatchChallenge(Box::new(BatchChallenge { receipt, evidence: Some(evidence) })),
    ]
}

fn header(height: u32) -> Header {
    Header {
        height,
        parent: Hash([2; 32]),
        fork: 3,
        limits: Limits { max_post_bytes: 4, max_block_bytes: 5 },
        transactions: 6,
        transactions_hash: Hash([7; 32]),
        bytes: 8,
        gas: 9,
        rollup: RollupState::empty(),
        inbox_entries: 10,
        bond: 11,
        frozen: true,
        posted_bytes: 12,
        posting_gas: 13,
    }
}

#[test]
fn every_kind_of_transaction_matches_the_vectors() {
    let vectors = vectors();
    let (key, chain) = (SigningKey::from_bytes(&[1; 32]), decoded(&vectors["chain"]));
    let signed = calls(&vectors).map(|call| Transaction::sign(&key, &chain, 7, call));
    let pieces = Transaction::pieces(&key, &chain, Call::Piece, 8, b"a batch", 4096);
    let describe = |it: &Transaction| json!({"encoding": encoded(it), "id": encoded(&it.id())});
    let all: Value = signed.iter().chain(&pieces).map(describe).collect();
    assert_eq!(all, vectors["wire"]["transactions"]);
}

#[test]
fn a_status_a_block_hash_a_spend_and_a_refusal_match_the_vectors() {
    let vectors = vectors();
    let wire = &vectors["wire"];
    let limits = Limits { max_post_bytes: 21, max_block_bytes: 22 };
    let status = LedgerStatus {
        revision: 20,
        head: header(103),
        finalized: header(100),
        settings: Settings { limits, reorg_rate: 0.5, reorg_seed: 23, stalled: true },
        reorgs: 24,
        admin_orders: 25,
        operator_funds: 26,
        charter: veil_protocol::Charter::at_genesis(&genesis(&vectors)).into(),
        fees_earned: 27,
        late_batches: 28,
        short_of_room: false,
        offered_batches: 0,
        is_freeze_near: false,
        pace: None,
        operator: veil_protocol::PublicKey([0; 32]),
    };
    assert_eq!(hex::encode(status.to_reply().status), wire["status"]);
    assert_eq!(encoded(&status.head.hash()), wire["head_hash"]);

    let legs = [0, 1].map(|leg| decoded(&vectors["actions"][0]["legs"][leg]["posted"]));
    let spend = Spend::Action { receipt: receipt(&vectors), posted: PostedAction::Swap(legs) };
    assert_eq!(hex::encode(spend.encode()), wire["spend"]);
    let refusal = Refusal::Unavailable { cause: Unavailable::NoProvers, retry_after_ms: 12_000 };
    assert_eq!(hex::encode(refusal.encode()), wire["refusal"]);
}

#[test]
fn the_page_numbers_every_refusal_as_the_code_does() {
    assert_listed::<Refusal>("Refusal");
    assert_listed::<Breach>("Breach");
    assert_listed::<Unavailable>("Cause");
    assert_listed::<Progress>("Progress");
    assert_listed::<veil_chain::Refusal>("Ledger refusal");
    assert_listed::<ExitError>("Exit fault");
    assert_listed::<Violation>("Violation");
}
