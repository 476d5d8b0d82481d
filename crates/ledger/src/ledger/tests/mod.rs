use std::path::Path;

use veil_api::ledger::{Fate, Reorg, Sent, Trace};
use veil_protocol::{Asset, DEADLINE_BLOCKS, RulesVersion};
use veil_testkit::chain::{self, Group, TestRollup, key};

use super::*;

mod floors;

const BLANK: Call = Call::Faucet(Vec::new());
const USDC: Asset = Asset(1);
const SHORT: Progress = Progress::Refused(Refusal::InsufficientFunds);

fn open(dir: &Path, starts_under: RulesVersion, snapshot: Option<&Path>) -> Ledger {
    let genesis = Genesis { starts_under, ..veil_testkit::chain::genesis() };
    let verifier = Verifier::without_threads(veil_proof::verify_posted);
    Ledger::restore(genesis.into(), verifier.into(), &dir.join("archive"), snapshot, 100).unwrap()
}

impl Ledger {
    fn sign(&self, who: &str, nonce: u64, call: Call) -> Transaction {
        Transaction::sign_variant(
            (&key(who), rand::random()),
            &self.head().rules().chain,
            nonce,
            call,
        )
    }

    /// The answer to `transaction`, or what became of it in the next block.
    fn send(&mut self, transaction: &Transaction) -> Progress {
        let answer = self.submit(std::slice::from_ref(transaction), None).remove(0);
        self.make_block().unwrap();
        if answer == Progress::Pending { self.progress(&transaction.id()) } else { answer }
    }

    /// Ann cannot pay Bob, and is then given the funds.
    fn refuse_and_fund(&mut self) -> Transaction {
        let pay = |who| Call::Transfer { to: key(who).public(), asset: USDC, amount: 5 };
        self.send(&self.sign("ann", 0, Call::Faucet(Vec::new())));
        self.send(&self.sign("carol", 0, Call::Faucet(vec![(USDC, 5)])));
        let payment = self.sign("ann", 1, pay("bob"));
        assert_eq!(self.send(&payment), SHORT);
        self.send(&self.sign("carol", 1, pay("ann")));
        payment
    }
}

#[test]
fn t6_a_refused_transaction_never_takes_effect_even_after_a_reorg_and_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Fourth, None);
    let payment = ledger.refuse_and_fund();
    ledger.reorg(Reorg { depth: 2, fate: Fate::Keep, seed: 0 }).unwrap();
    assert_eq!(ledger.send(&payment), SHORT);
    ledger.snapshot().write(dir.path()).unwrap();
    drop(ledger);
    let mut ledger = open(dir.path(), RulesVersion::Fourth, Some(dir.path()));
    assert_eq!(ledger.send(&payment), SHORT);
    assert_eq!(ledger.account(&key("bob").public()).balance(USDC), 0);

    let afresh = ledger.sign("ann", 1, payment.call().clone());
    assert!(matches!(ledger.send(&afresh), Progress::Included { .. }));
    (0..FINALITY_DEPTH).for_each(|_| ledger.make_block().unwrap());
    assert_eq!(
        (ledger.barred.all().len(), ledger.account(&key("bob").public()).balance(USDC)),
        (0, 5)
    );
}

#[test]
fn t6_an_import_brings_refusals_along_even_of_what_still_waited_in_the_backup() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut lost, mut restored] =
        dirs.each_ref().map(|dir| open(dir.path(), RulesVersion::Fourth, None));
    let payment = lost.refuse_and_fund();
    let funding = restored.sign("ann", 0, Call::Faucet(vec![(USDC, 5)]));
    restored.submit(&[funding, payment.clone()], None);
    assert!(restored.end_import(1, lost.barred.all()).unwrap());
    assert!(!restored.end_import(1, lost.barred.all()).unwrap());
    assert_eq!(restored.send(&payment), SHORT);
    assert_eq!(restored.account(&key("bob").public()).balance(USDC), 0);
}

#[test]
fn what_a_reorg_dropped_is_listed_after_a_restart_and_until_its_nonce_is_final() {
    let (dir, ann) = (tempfile::tempdir().unwrap(), key("ann").public());
    let mut ledger = open(dir.path(), RulesVersion::Fourth, None);
    let sent = [0, 1].map(|nonce| ledger.sign("ann", nonce, Call::Faucet(vec![(USDC, 5)])));
    ledger.send(&sent[0]);
    ledger.submit(&sent[1..], None);
    ledger.reorg(Reorg { depth: 1, fate: Fate::Drop, seed: 0 }).unwrap();
    ledger.make_block().unwrap();
    ledger.snapshot().write(dir.path()).unwrap();
    drop(ledger);
    let mut ledger = open(dir.path(), RulesVersion::Fourth, Some(dir.path()));
    let page = ledger.sent_lately(&ann).unwrap();
    assert_eq!([page.dropped, page.open].concat(), sent);

    ledger.send(&ledger.sign("ann", 0, Call::Faucet(Vec::new())));
    (0..FINALITY_DEPTH).for_each(|_| ledger.make_block().unwrap());
    assert!(!ledger.dropped.of(ann).any(|it| *it == sent[0]));
}

#[test]
fn t6_a_post_that_was_too_large_stays_refused_when_the_limit_rises() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Fourth, None);
    let large = ledger.sign("ann", 0, Call::Faucet(vec![(USDC, 1); 500]));
    ledger.controls.settings.limits.max_post_bytes = 4096;
    let refused = Progress::Refused(Refusal::TooLarge { bytes: large.size(), limit: 4096 });
    assert_eq!(ledger.send(&large), refused);
    ledger.controls.settings.limits.max_post_bytes = 8192;
    assert_eq!(ledger.send(&large), refused);
}

#[test]
fn only_calls_that_would_work_and_cannot_wait_are_errands() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Fourth, None);
    let list = |who, call| {
        vec![ledger.sign(who, 0, Call::Faucet(vec![(Asset::FEE, 5)])), ledger.sign(who, 1, call)]
    };
    let decree = |keys: &[veil_protocol::SigningKey]| {
        let signed =
            veil_chain::Decree::FifthRules.sign(ledger.head().charter(), [&keys[0], &keys[1]]);
        Call::Decree(signed.into())
    };
    let lists = [
        list("ann", decree(&chain::governor_keys())),
        list("bob", Call::Bond(5)),
        list("cat", decree(&["a thief", "another"].map(key))),
        list("dan", Call::Transfer { to: key("bob").public(), asset: Asset::FEE, amount: 5 }),
        list("eve", Call::Faucet(Vec::new())),
    ];
    let errands = lists.each_ref().map(|list| ledger.rehearse(list));
    assert_eq!(errands, [Some(Errand::Decree), Some(Errand::Upkeep), None, None, None]);

    ledger.submit(&lists[0], None);
    ledger.make_block().unwrap();
    assert_eq!(ledger.rehearse(&lists[0]), Some(Errand::Repeat));
    let padded = [&lists[0][..], &[ledger.sign("ann", 2, Call::Bond(1))]].concat();
    assert_eq!(ledger.rehearse(&padded), Some(Errand::Upkeep));
}

/// A known limit, see journal/bugs/refusals_have_no_bound.md.
#[test]
#[should_panic(expected = "each refusal is kept")]
fn t6_the_refusals_that_are_kept_do_not_grow_with_those_that_are_made() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Fourth, None);
    for _ in 0..100 {
        let unpaid = Call::Transfer { to: key("bob").public(), asset: USDC, amount: 5 };
        assert!(matches!(ledger.send(&ledger.sign("ann", 0, unpaid)), Progress::Refused(_)));
    }
    assert!(ledger.barred.all().len() < 100, "each refusal is kept");
}

/// With a poster that sends everything again before each block.
fn assert_that_posts_last(reorg_rate: f64) {
    /// What admission allows a batch before it is posted.
    const SETTLING_BLOCKS: u32 = 17;
    let (dir, genesis) = (tempfile::tempdir().unwrap(), chain::genesis());
    let mut rollup = TestRollup::new(&dir.path().join("rollup"), &genesis);
    let (id, verifier) = (genesis.rules().chain, Verifier::without_threads(|_, _| Ok(())));
    let archive = dir.path().join("archive");
    let mut ledger = Ledger::restore(genesis.into(), verifier.into(), &archive, None, 100).unwrap();
    ledger.controls.settings.reorg_rate = reorg_rate;
    for number in 0..200 {
        let height = ledger.finalized.header().height;
        let batch = rollup.build(height, Vec::new(), Vec::new()).statement.batch;
        let pieces = chain::pieces(&id, &Group::unproven(vec![batch]), 1 << 20);
        let is_in_time = (SETTLING_BLOCKS..DEADLINE_BLOCKS).any(|_| {
            ledger.submit(&pieces, None);
            ledger.make_block().unwrap();
            ledger.finalized.header().rollup.batches > number
        });
        assert!(is_in_time, "no post of batch {number} lasted within the deadline");
    }
}

#[test]
fn a_batch_is_final_in_time_when_every_fourth_block_has_a_reorg() {
    assert_that_posts_last(0.25);
}

/// A known limit, see journal/bugs/late_under_reorgs.md.
#[test]
#[should_panic(expected = "lasted within the deadline")]
fn a_batch_is_final_in_time_when_every_block_has_a_reorg() {
    assert_that_posts_last(1.0);
}

#[test]
fn u5_under_the_third_rules_a_refused_transaction_can_be_sent_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Third, None);
    let payment = ledger.refuse_and_fund();
    assert!(matches!(ledger.send(&payment), Progress::Included { .. }));
}

#[test]
fn blocks_read_the_same_from_several_volumes_after_a_restart_that_drops_the_unsaved_ones() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Fourth, None);
    let sent = Vec::from_iter((0..12).map(|nonce| ledger.sign("ann", nonce, Call::Faucet(vec![]))));
    let send = |ledger: &mut Ledger, transactions: &[Transaction]| {
        for transaction in transactions {
            ledger.archive.close_volume_at(2 * transaction.size()).unwrap();
            ledger.send(transaction);
        }
    };
    send(&mut ledger, &sent[..7]);
    ledger.snapshot().write(dir.path()).unwrap();
    send(&mut ledger, &sent[7..]);
    let files = Vec::from_iter(ledger.archive.files());
    drop(ledger);

    let mut ledger = open(dir.path(), RulesVersion::Fourth, Some(dir.path()));
    let unsaved = dir.path().join("archive/transactions-v1-5.data");
    assert_eq!(unsaved.metadata().unwrap().len(), 0);
    send(&mut ledger, &sent[7..]);
    assert_eq!(Vec::from_iter(ledger.archive.files()), files);
    let page = ledger.archive.blocks_page(1, 0).unwrap();
    assert_eq!(page.len(), 9);
    for ((block, transaction), height) in page.iter().zip(&sent).zip(1..) {
        assert_eq!(block.transactions, [veil_chain::encode(transaction)]);
        assert_eq!(ledger.archive.transaction(height, 0).unwrap().id(), transaction.id());
    }
}

#[test]
fn a_replica_that_has_forgotten_a_payment_never_says_that_it_was_too_large_or_is_unknown() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Seventh, None);
    let large = ledger.sign("ann", 0, Call::Faucet(vec![(USDC, 1); 500]));
    let later = Vec::from_iter((0..200).map(|nonce| ledger.sign("bob", nonce, BLANK)));
    ledger.submit(&[std::slice::from_ref(&large), &later].concat(), None);
    ledger.make_block().unwrap();
    assert_eq!(ledger.progress(&large.id()), Progress::Included { height: 1 });

    ledger.bury_head().unwrap();
    ledger.controls.settings.limits.max_post_bytes = 4096;
    assert_eq!(ledger.send(&large), Progress::Refused(Refusal::NonceUsed { expected: 1 }));
    assert_eq!(ledger.trace(&Sent::new(&large, 0)), Trace::NotBy(0));
}

#[test]
fn a_dropped_payment_is_listed_however_much_was_dropped_after_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Seventh, None);
    let payment = ledger.sign("ann", 0, Call::Faucet(vec![(USDC, 5)]));
    let large = |nonce| ledger.sign("bob", nonce, Call::Faucet(vec![(USDC, 1); 100_000]));
    let sent = Vec::from_iter([payment.clone()].into_iter().chain((0..20).map(large)));
    ledger.submit(&sent, None);
    ledger.make_block().unwrap();
    ledger.reorg(Reorg { depth: 1, fate: Fate::Drop, seed: 0 }).unwrap();
    assert_eq!(ledger.sent_lately(&key("ann").public()).unwrap().dropped, [payment]);
    assert!(ledger.sent_lately(&key("bob").public()).is_none(), "a page left some out");
}
