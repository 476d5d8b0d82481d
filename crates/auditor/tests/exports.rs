//! Audits of exports with real proofs, honest and tampered with.

use std::sync::LazyLock;

use veil_auditor::{BadLink, Error, Report, audit_export};
use veil_chain::{Block, Call, Decree, FINALITY_DEPTH, Limits, Transaction, export, final_height};
use veil_protocol::{Aged, Balances, Digest, Exit, Fee, Genesis, PostedAction};
use veil_store::{Location, aged};
use veil_testkit::chain::{self as testing, Group, TestChain, TestRollup};

const AGED: Aged = Aged { seed: [3; 32], count: 1_000 };

/// Deposits, then a block with batch 0, one with batches 1 and 2, and an empty one.
struct Chain {
    genesis: Genesis,
    blocks: Vec<Block>,
    groups: Vec<Group>,
    /// A valid exit after the last block.
    exit: Box<Exit>,
}

static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    let genesis = genesis();
    let mut ledger = TestChain::new(&genesis);
    let mut rollup = TestRollup::new(dir.path(), &genesis);
    let (notes, deposits) = rollup.deposit(2);
    let inbox = ledger.add(deposits);
    for _ in 0..FINALITY_DEPTH {
        ledger.add(Vec::new());
    }

    let owner = &mut rollup.owner;
    let (swap, [a, b]) = owner.swap(&notes[0], &notes[1]);
    let (split, [live, _]) = owner.split(&a);
    let steps = [(inbox, swap), (Vec::new(), split), (Vec::new(), owner.withdraw(&b).0)];
    let height = final_height(ledger.state.header().height);
    let batch = |(inbox, action)| rollup.build(height, inbox, vec![action]);
    let witnesses = steps.map(batch);
    let groups = Vec::from([&witnesses[..1], &witnesses[1..]].map(Group::prove));
    ledger.add(posts(&genesis, &groups[..1]));
    ledger.add(posts(&genesis, &groups[1..]));
    ledger.add(Vec::new());
    let exit = rollup.exit(&live, testing::key("payee").public());
    Chain { genesis, blocks: ledger.blocks, groups, exit }
});

/// The height of the block with batches 1 and 2.
const TWO_BATCHES: u32 = FINALITY_DEPTH + 3;

fn genesis() -> Genesis {
    let state = aged::state(&AGED, &std::env::temp_dir()).unwrap();
    Genesis { aged: AGED, state, ..testing::genesis() }
}

fn posts(genesis: &Genesis, groups: &[Group]) -> Vec<Transaction> {
    let (chain, limit) = (genesis.rules().chain, Limits::default().max_post_bytes);
    groups.iter().flat_map(|posted| testing::pieces(&chain, posted, limit)).collect()
}

fn export(genesis: &Genesis, blocks: &[Block]) -> Vec<u8> {
    let mut writer = export::Writer::new(Vec::new(), genesis).unwrap();
    blocks.iter().for_each(|block| writer.write(block).unwrap());
    writer.finish().unwrap()
}

fn audit(bytes: &[u8]) -> Result<Report, Error> {
    audit_export(bytes, &Location::new(std::env::temp_dir()), |_| ())
}

/// Audits an invalid export, and checks that the figures stop just before the bad link.
fn bad_link(bytes: &[u8]) -> BadLink {
    let report = audit(bytes).unwrap();
    let link = report.bad_link.expect("the audit must fail");
    assert!(!report.valid);
    assert_eq!(report.height, link.height.saturating_sub(1));
    link
}

/// The bad link once the operator, with a ledger that lets it, has changed the group of batches 1
/// and 2 and posted it. A group stands or falls whole, so its first batch is named.
fn bad_link_after(change: impl FnOnce(&mut Group)) -> BadLink {
    let (mut blocks, mut groups) = (CHAIN.blocks.clone(), CHAIN.groups.clone());
    change(&mut groups[1]);
    let block = &mut blocks[TWO_BATCHES as usize - 1];
    block.transactions = posts(&CHAIN.genesis, &groups[1..]);
    block.header.transactions = block.transactions.len() as u32;
    bad_link(&export(&CHAIN.genesis, &blocks))
}

#[test]
fn an_honest_chain_is_valid_and_its_figures_add_up() {
    let report = audit(&export(&CHAIN.genesis, &CHAIN.blocks)).unwrap();
    let last = &CHAIN.blocks.last().unwrap().header;
    let posted: u64 = posts(&CHAIN.genesis, &CHAIN.groups).iter().map(Transaction::size).sum();

    assert!(report.valid, "{report:?}");
    assert_eq!((report.batches, report.actions, report.nullifiers), (3, 3, AGED.count + 5));
    assert_eq!(report.posted_bytes, posted);
    assert!(report.gas > 3 * 6_000_000);
    assert_eq!(report.state_root, last.rollup.root().to_string());
    assert_eq!((report.height, report.block_hash), (last.height, last.hash().to_string()));
}

#[test]
fn a_chain_that_starts_the_fifth_rules_fills_a_line_and_closes_it_is_valid() {
    let dir = tempfile::tempdir().unwrap();
    let genesis = Genesis { starts_under: veil_protocol::RulesVersion::Fourth, ..genesis() };
    let (chain, payee) = (genesis.rules().chain, testing::key("payee").public());
    let (mut ledger, mut rollup) =
        (TestChain::new(&genesis), TestRollup::new(dir.path(), &genesis));
    let send = |ledger: &mut TestChain, call| {
        let relay = testing::key("relay");
        let nonce = ledger.state.nonce(&relay.public());
        let inbox = ledger.add(vec![Transaction::sign(&relay, &chain, nonce, call)]);
        (0..FINALITY_DEPTH).for_each(|_| drop(ledger.add(Vec::new())));
        (final_height(ledger.state.header().height), inbox)
    };
    let (notes, deposits) = rollup.deposit(2);
    let inbox = ledger.add(deposits);
    let (height, _) = send(&mut ledger, Call::Faucet(Vec::new()));
    let (swap, [a, b]) = rollup.owner.swap(&notes[0], &notes[1]);
    let before = rollup.build(height, inbox, vec![swap]);

    let [first, second, _] = &testing::governor_keys();
    let decree = Decree::FifthRules.sign(ledger.state.charter(), [first, second]);
    let (height, _) = send(&mut ledger, Call::Decree(decree.into()));
    rollup.trees.set_rules(ledger.state.charter().rules_at(height));
    let mut pair = rollup.owner.stand(&a, &b);
    let filled = rollup.build(height, Vec::new(), (0..5).map(|clock| pair.fill(clock)).collect());
    let closure = a.keys.close_line(&chain, pair.orders[0].order.trail).unwrap();
    let (height, inbox) = send(&mut ledger, Call::CloseLines(vec![closure]));
    let leaving = rollup.owner.withdraw(&pair.notes[1]).0;
    let closed = rollup.build(height, inbox, vec![leaving]);
    ledger.add(posts(&genesis, &[Group::prove(&[before, filled, closed])]));
    send(&mut ledger, Call::ClaimParked(rollup.exit(&pair.notes[0], payee)));

    let report = audit(&export(&genesis, &ledger.blocks)).unwrap();
    assert!(report.valid, "{report:?}");
    assert_eq!((report.batches, report.actions, report.nullifiers), (3, 7, AGED.count + 14));
}

#[test]
fn b6_a_batch_with_another_batchs_proof_is_named() {
    let link = bad_link_after(|group| group.proof.heads[1] = group.proof.heads[0].clone());
    assert_eq!((link.height, link.batch), (TWO_BATCHES, Some(1)));
    assert!(link.reason.contains("rule B6"), "{link}");
}

#[test]
fn a_batch_with_a_raised_withdrawal_is_named() {
    let link = bad_link_after(|group| match &mut group.batches[1].actions[0] {
        PostedAction::Withdrawal(_, withdrawal) => withdrawal.amount += 1,
        PostedAction::Swap(_) => unreachable!("batch 2 is a withdrawal"),
    });
    assert_eq!((link.height, link.batch), (TWO_BATCHES, Some(1)));
}

#[test]
fn x1_x2_an_exit_of_a_richer_note_or_to_another_payee_is_named() {
    let reason = |change: fn(&mut Exit)| {
        let mut exit = CHAIN.exit.clone();
        change(&mut exit);
        let (key, chain) = (testing::key("sender"), CHAIN.genesis.rules().chain);
        let calls = [Call::Faucet(Vec::new()), Call::Exit(exit)].into_iter().zip(0..);
        let mut blocks = CHAIN.blocks.clone();
        let last = blocks.last_mut().unwrap();
        last.transactions.extend(calls.map(|(call, n)| Transaction::sign(&key, &chain, n, call)));
        last.header.transactions = 2;
        bad_link(&export(&CHAIN.genesis, &blocks)).reason
    };
    // An honest exit gets as far as the header, which was made without it.
    assert!(reason(|_| ()).contains("rule K1"));
    let richer = reason(|exit| exit.note.balances = Balances::of(u64::MAX, &[]).unwrap());
    assert!(richer.contains("rule X1"), "{richer}");
    let stolen = reason(|exit| exit.payee = testing::key("operator").public());
    assert!(stolen.contains("rule X2"), "{stolen}");
}

#[test]
fn k1_a_missing_block_or_a_false_header_is_named() {
    let mut blocks = CHAIN.blocks.clone();
    blocks.remove(1);
    assert_eq!(bad_link(&export(&CHAIN.genesis, &blocks)).height, 2);

    let mut blocks = CHAIN.blocks.clone();
    blocks[TWO_BATCHES as usize - 1].header.rollup.nullifier_root = Digest::ZERO;
    let link = bad_link(&export(&CHAIN.genesis, &blocks));
    assert_eq!((link.height, link.batch), (TWO_BATCHES, None));
}

#[test]
fn a_genesis_that_hides_a_note_or_a_nullifier_or_mints_fees_is_named() {
    let changes: [fn(&mut Genesis); 5] = [
        |genesis| genesis.state.notes = aged::note_frontier(&Aged { seed: [4; 32], ..AGED }),
        |genesis| genesis.fee = Fee::new(-1).unwrap(),
        |genesis| genesis.state.notes.push(Digest::ZERO),
        |genesis| genesis.state.nullifier_root = Digest::ZERO,
        |genesis| genesis.aged.count = u64::MAX,
    ];
    for change in changes {
        let mut genesis = genesis();
        change(&mut genesis);
        assert_eq!(bad_link(&export(&genesis, &[])).height, 0);
    }
}

#[test]
fn a_cut_export_is_invalid_from_the_block_that_is_cut() {
    let whole = export(&CHAIN.genesis, &CHAIN.blocks);
    let link = bad_link(&whole[..whole.len() - 2_000]);
    assert_eq!(link.height, TWO_BATCHES);
    assert!(link.reason.contains("cut short"), "{link}");
}

#[test]
fn an_export_that_is_cut_before_its_first_block_is_invalid_from_genesis() {
    let start = export(&genesis(), &[]);
    for length in [0, 5, 8, 9, 11, 13, start.len() / 2, start.len() - 5] {
        let link = bad_link(&start[..length]);
        assert!(link.height == 0 && link.reason.contains("cut short"), "{length}: {link}");
    }
}

#[test]
fn a_flipped_bit_anywhere_is_refused_or_changes_the_reported_hash() {
    let whole = export(&CHAIN.genesis, &CHAIN.blocks);
    let honest = audit(&whole).unwrap();
    let blocks_start = export(&CHAIN.genesis, &[]).len();
    let spread = (0..whole.len()).step_by(whole.len() / 16);
    let dense =
        (blocks_start..blocks_start + 2_500).chain(whole.len() - 400..whole.len()).step_by(47);
    for at in spread.chain(dense) {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        if let Ok(report) = audit(&flipped) {
            assert!(!report.valid || report.block_hash != honest.block_hash, "byte {at}");
        }
    }
}

#[test]
fn a_file_that_is_not_an_export_is_an_error() {
    assert!(matches!(audit(b"trader,asset"), Err(Error::Export(export::Error::NotAnExport))));
}
