use veil_chain::Call;
use veil_chain::{
    BLOCK_REVOCATIONS_MAX, DEPOSIT_NOTES_MAX, FINALITY_DEPTH, NewNote, Piece, REVOCATIONS_MAX,
    Transaction,
};
use veil_protocol::{
    Asset, Balances, Digest, Exit, KeyKind, Lock, Nullifier, PublicKey, Revocation, Seed,
};
use veil_testkit::chain::{self as testing, Group, TestRollup, key};

use super::*;

struct Fixture {
    pool: Pool,
    head: ChainState,
    limits: Limits,
    verifier: Verifier,
}

impl Fixture {
    fn new() -> Self {
        let head = ChainState::genesis(&testing::genesis());
        Self {
            pool: Pool::default(),
            head,
            limits: Limits::default(),
            verifier: Verifier::new(veil_proof::verify_posted).unwrap(),
        }
    }

    fn admit(&mut self, who: &str, nonce: u64, call: Call) -> Result<(), Refusal> {
        let chain = self.head.rules().chain;
        let signed = Transaction::sign(&key(who), &chain, nonce, call).check_signature(&chain)?;
        let terms = Terms { head: &self.head, floor: 0, limits: &self.limits };
        self.pool.admit(signed, terms, &self.verifier, None)
    }

    /// The first `bytes` bytes of a batch that never ends.
    fn admit_piece(&mut self, batch: u64, variant: u8, bytes: usize) -> Result<(), Refusal> {
        let (whole, bytes) = (Hash([variant; 32]), vec![0; bytes].into());
        self.admit(
            "operator",
            0,
            Call::Data(Piece { batch, whole, total_bytes: 2 << 20, offset: 0, bytes }),
        )
    }

    fn block(&mut self) -> Vec<Signed> {
        let (effects, refused) = self.block_with_refusals();
        assert_eq!(refused, []);
        effects.transactions
    }

    fn block_with_refusals(&mut self) -> (veil_chain::Effects, Vec<(Hash, Refusal)>) {
        let mut block = OpenBlock::new(&self.head, self.limits, 0);
        let refused = self.pool.fill(&mut block, &self.limits, &self.verifier);
        let (head, effects) = block.seal();
        self.head = head;
        (effects, Vec::from_iter(refused.into_iter().map(|(it, refusal)| (it.id(), refusal))))
    }

    /// Settles `N` deposits, and returns an exit of each.
    fn exits<const N: usize>(&mut self) -> [Box<Exit>; N] {
        let dir = tempfile::tempdir().unwrap();
        let mut rollup = TestRollup::new(dir.path(), &testing::genesis());
        let (notes, deposits) = rollup.deposit(N);
        self.insert(&deposits);
        let inbox = self.block_with_refusals().0.arrivals.iter().map(|each| each.entry).collect();
        (0..FINALITY_DEPTH).for_each(|_| drop(self.block()));
        let posted = testing::prove(&rollup.build(1, inbox, Vec::new()));
        self.insert(&testing::pieces(&self.head.rules().chain, &posted, 1 << 20));
        self.block();
        std::array::from_fn(|at| rollup.exit(&notes[at], key("ann").public()))
    }

    fn insert(&mut self, transactions: &[Transaction]) {
        for transaction in transactions {
            self.pool.insert(transaction.check_signature(&self.head.rules().chain).unwrap());
        }
    }
}

#[test]
fn a_pool_full_of_later_batches_makes_room_for_the_next_one_and_for_users() {
    let mut fixture = Fixture::new();
    let taken =
        (1..).take_while(|&batch| fixture.admit_piece(batch, 0, 1_000_000).is_ok()).count() as u64;
    assert_eq!(taken, (256 << 20) / 1_000_157);
    assert_eq!(fixture.admit_piece(taken + 1, 0, 1_000_000), Err(Refusal::Busy));

    fixture.admit_piece(0, 0, 1_000_000).unwrap();
    fixture.admit("ann", 0, Call::Faucet(Vec::new())).unwrap();
    let waiting =
        |batch| fixture.pool.pieces().filter(|it| it.piece().unwrap().batch == batch).count();
    assert_eq!([waiting(0), waiting(taken - 1), waiting(taken)], [1, 1, 0]);
}

#[test]
fn k2_a_groups_proof_follows_its_data_and_goes_before_later_data() {
    let mut fixture = Fixture::new();
    let (dir, chain) = (tempfile::tempdir().unwrap(), fixture.head.rules().chain);
    let mut rollup = TestRollup::new(dir.path(), &testing::genesis());
    fixture.insert(&rollup.deposit(4).1);
    let arrivals = fixture.block_with_refusals().0.arrivals;
    (0..FINALITY_DEPTH).for_each(|_| drop(fixture.block()));
    let witnesses: Vec<_> =
        arrivals.iter().map(|it| rollup.build(1, vec![it.entry], Vec::new())).collect();
    let [first, second] = [&witnesses[..2], &witnesses[2..]].map(Group::prove);
    let mut posts = [&first, &second].map(|group| testing::pieces(&chain, group, 4096)).concat();

    // All arrives in reverse, but for the data of batch 2.
    let late = posts.remove(3);
    fixture.insert(&Vec::from_iter(posts.iter().rev().cloned()));
    let ids = |block: Vec<Signed>| Vec::from_iter(block.iter().map(|each| each.id()));
    assert_eq!(ids(fixture.block()), Vec::from_iter(posts[..4].iter().map(Transaction::id)));
    assert_eq!(fixture.head.header().rollup.batches, 2);
    fixture.insert(std::slice::from_ref(&late));
    assert_eq!(ids(fixture.block()), [late.id(), posts[4].id()]);
    assert_eq!(fixture.head.header().rollup.batches, 4);
}

#[test]
fn k2_neither_users_nor_the_operator_can_take_a_whole_block_from_the_other() {
    let mut fixture = Fixture::new();
    fixture.limits = Limits { max_post_bytes: 10_000, max_block_bytes: 100_000 };
    for n in 0..100 {
        fixture.admit_piece(0, n, 5000).unwrap();
        fixture.admit("ann", n.into(), Call::Faucet(vec![(Asset(1), 1); 500])).unwrap();
    }
    let block = fixture.block();
    let pieces = block.iter().filter(|transaction| transaction.piece().is_some()).count();
    assert_eq!((block.len() - pieces, pieces), (5, 14));
}

#[test]
fn k2_posts_as_large_as_a_block_and_small_calls_take_turns() {
    let mut fixture = Fixture::new();
    fixture.limits = Limits { max_post_bytes: 65_536, max_block_bytes: 65_536 };
    (0..20).for_each(|n| fixture.admit_piece(0, n, 65_536 - 157).unwrap());
    let kinds = (0..8).map(|nonce| {
        fixture.admit("ann", nonce, Call::Faucet(Vec::new())).unwrap();
        let block = fixture.block();
        let pieces = block.iter().filter(|transaction| transaction.piece().is_some()).count();
        (pieces, block.len() - pieces)
    });
    assert_eq!(Vec::from_iter(kinds), [(1, 0), (1, 0), (1, 0), (0, 4)].repeat(2));
}

#[test]
fn i4_deposits_past_a_blocks_room_wait_with_their_accounts_later_calls() {
    let mut fixture = Fixture::new();
    let note = NewNote { lock: Lock(Digest::ZERO), balances: Balances::of(1, &[]).unwrap() };
    fixture.admit("ann", 0, Call::Faucet(vec![(Asset::FEE, u64::MAX)])).unwrap();
    for nonce in 1..=257 {
        fixture.admit("ann", nonce, Call::Deposit(vec![note; DEPOSIT_NOTES_MAX])).unwrap();
    }
    fixture.admit("ann", 258, Call::Faucet(Vec::new())).unwrap();
    fixture.admit("bob", 0, Call::Faucet(Vec::new())).unwrap();

    assert_eq!(fixture.block().last().unwrap().sender(), key("bob").public());
    assert_eq!(fixture.block().iter().map(|each| each.nonce()).collect::<Vec<_>>(), [257, 258]);
    let Pool { ids, nonces, loads, .. } = &fixture.pool;
    assert!(ids.is_empty() && nonces.is_empty() && loads.iter().all(|load| load.bytes == 0));
}

#[test]
fn k4_a_pool_full_of_invalid_exits_keeps_out_only_those_that_would_fail() {
    let mut fixture = Fixture::new();
    for who in ["flood", "ann", "bob"] {
        fixture.admit(who, 0, Call::Faucet(Vec::new())).unwrap();
    }
    let [first, second, third] = fixture.exits();
    let forged = Call::Exit(Exit { payee: key("flood").public(), ..*first.clone() }.into());
    let [first, second, third] = [first, second, third].map(Call::Exit);
    let flood = (1..).take_while(|&n| fixture.admit("flood", n, forged.clone()).is_ok()).count();
    assert_eq!(flood as u64, Lane::Remedies.room().count);

    assert_eq!(fixture.admit("bob", 1, forged), Err(Refusal::Busy));
    assert_eq!(fixture.admit("penniless", 0, first.clone()), Err(Refusal::Busy));
    fixture.admit("ann", 1, first.clone()).unwrap();
    fixture.admit("ann", 2, second.clone()).unwrap();
    assert_eq!(fixture.admit("bob", 1, first), Err(Refusal::Busy));

    // As a replica that starts from a snapshot here would have it.
    let saved = std::mem::take(&mut fixture.pool);
    saved.iter().for_each(|transaction| fixture.pool.insert(transaction.clone()));
    assert_eq!(fixture.admit("bob", 1, second), Err(Refusal::Busy));
    fixture.admit("ann", 3, third).unwrap();

    let (effects, refused) = fixture.block_with_refusals();
    assert_eq!((effects.arrivals.len(), refused.len()), (3, flood));
    assert!(fixture.pool.ids.is_empty() && fixture.pool.front.is_none());
}

/// The flood takes every place that a block frees before the owner can, and never stops.
#[test]
fn k5_a_flood_of_valid_revocations_that_never_ends_does_not_keep_another_out() {
    const PER_BLOCK: u64 = BLOCK_REVOCATIONS_MAX / REVOCATIONS_MAX as u64;
    let mut fixture = Fixture::new();
    let (chain, seed) = (fixture.head.rules().chain, Seed::from_entropy(&[1; 32]));
    let origin = Nullifier::of_deposit(&key("ann").public(), 0, 0);
    let own = seed.deposit_keys(&chain, KeyKind::Ed25519, &origin).revoke(&chain);
    // The pool is given only checked transactions, so these keys need not really sign.
    let revoke = |who, nonce: u64| {
        let revocation = |index: usize| {
            let key = PublicKey(veil_protocol::hash_of("test", &(who, nonce, index)));
            Revocation { key, ..own }
        };
        let call = Call::Revoke((0..REVOCATIONS_MAX).map(revocation).collect());
        Transaction::sign(&key(who), &chain, nonce, call).checked_before()
    };
    for who in ["flood", "ann"] {
        fixture.admit(who, 0, Call::Faucet(vec![(Asset::FEE, 1 << 60)])).unwrap();
    }
    let mut draws = 0_u128..;
    let mut send = |Fixture { pool, head, limits, verifier }: &mut Fixture, it: &Signed| {
        pool.admit(
            it.clone(),
            Terms { head, floor: 0, limits },
            verifier,
            draws.next().map(u128::to_le_bytes),
        )
        .is_ok()
    };
    let (mut nonce, mut next) = (1, revoke("flood", 1));
    let mut flood = |fixture: &mut Fixture, send: &mut dyn FnMut(&mut Fixture, &Signed) -> bool| {
        if send(fixture, &next) {
            nonce += 1;
            next = revoke("flood", nonce);
        }
    };
    fixture.block();
    (0..2000).for_each(|_| flood(&mut fixture, &mut send));
    assert!(!fixture.pool.has_room_for(&revoke("ann", 1), 1));
    let is_in = (0..100).any(|_| {
        (0..4 * PER_BLOCK).for_each(|_| flood(&mut fixture, &mut send));
        send(&mut fixture, &revoke("ann", 1));
        fixture.block();
        fixture.head.nonce(&key("ann").public()) == 2
    });
    assert!(is_in, "a flood kept a revocation waiting");
}

#[test]
fn k5_a_flood_that_refills_the_pool_after_each_block_does_not_keep_an_owner_from_the_faucet() {
    let mut fixture = Fixture::new();
    let (chain, mut draws) = (fixture.head.rules().chain, 0_u128..);
    let mut send = |Fixture { pool, head, limits, verifier }: &mut Fixture, who: &str, amounts| {
        let asset = if who == "ann" { Asset::FEE } else { Asset(u16::MAX) };
        let call = Call::Faucet(vec![(asset, 1); amounts]);
        let signed = Transaction::sign(&key(who), &chain, 0, call).checked_before();
        pool.admit(
            signed,
            Terms { head, floor: 0, limits },
            verifier,
            draws.next().map(u128::to_le_bytes),
        )
        .is_ok()
    };
    let is_in = (0..50).any(|_| {
        let mut names = (0..).map(|number| format!("flood {number}"));
        for amounts in [100_000, 1000, 10, 1] {
            while send(&mut fixture, &names.next().unwrap(), amounts) {}
        }
        send(&mut fixture, "ann", 1);
        fixture.block_with_refusals();
        fixture.head.nonce(&key("ann").public()) == 1
    });
    assert!(is_in, "a flood kept a call to the faucet out");
}

/// A known limit, see journal/bugs/known-21-flood-of-exits.md.
#[test]
#[should_panic(expected = "only luck lets an owner in")]
fn k5_an_owner_gets_into_a_full_pool_whatever_the_lot() {
    let Fixture { mut pool, head, limits, verifier } = Fixture::new();
    let mut send = |who: &str, amounts, luck| {
        let call = Call::Faucet(vec![(Asset::FEE, 1); amounts]);
        let signed = Transaction::sign(&key(who), &head.rules().chain, 0, call).checked_before();
        pool.admit(signed, Terms { head: &head, floor: 0, limits: &limits }, &verifier, luck)
            .is_ok()
    };
    let mut names = (0..).map(|number| format!("flood {number}"));
    for amounts in [100_000, 1000, 10, 1] {
        while send(&names.next().unwrap(), amounts, None) {}
    }
    let all_are_in = (0..10).all(|nth| send(&format!("owner {nth}"), 1, Some([nth; 16])));
    assert!(all_are_in, "only luck lets an owner in");
}

#[test]
fn k4_a_remedy_that_finds_the_pool_full_passes_none_that_waits() {
    let mut fixture = Fixture::new();
    for who in ["flood", "ann", "bob"] {
        fixture.admit(who, 0, Call::Faucet(Vec::new())).unwrap();
    }
    let [first, second] = fixture.exits();
    let forged = Call::Exit(Exit { payee: key("flood").public(), ..*first.clone() }.into());
    fixture.admit("flood", 1, forged.clone()).unwrap();
    fixture.admit("ann", 1, Call::Exit(first)).unwrap();
    (2..).take_while(|&n| fixture.admit("flood", n, forged.clone()).is_ok()).for_each(drop);
    fixture.admit("bob", 1, Call::Exit(second)).unwrap();
    let senders = fixture.block_with_refusals().0.transactions.into_iter().map(|it| it.sender());
    assert_eq!(Vec::from_iter(senders), [key("ann").public(), key("bob").public()]);
}
