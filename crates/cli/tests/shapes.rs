//! What is posted depends on the number of actions, and on nothing else about them.

use std::collections::HashSet;

use veil_protocol::{
    Action, Asset, Balances, Batch, Deposit, InboxEntry, Seed, Slot, UnsealingKey,
};
use veil_sample::LiveTrees;
use veil_store::Location;
use veil_testkit::chain as testing;
use veil_wallet::{Outgoing, OwnedNote, Purse, Rollup, Swap};

const ACTIONS: usize = 200;
const OWNERS: usize = 40;
const EXPIRY: u32 = 100;

/// Real wallets, trees and proofs, without the network between them.
struct Run {
    rollup: Rollup,
    purses: Vec<Purse>,
    deposits: Vec<InboxEntry>,
    sent: Vec<Outgoing>,
}

impl Run {
    /// Owner `n` deposits `holding(n)`.
    fn new(name: u8, holding: impl Fn(usize) -> Slot) -> Self {
        let rollup = Rollup::new(testing::genesis());
        let fund = |owner: usize| {
            let (seed, Slot { asset, amount }) =
                (Seed::from_entropy(&[name, owner as u8]), holding(owner));
            let account = seed.account_key().public();
            let balances = Balances::of(1_000_000, &[(asset, amount)]).unwrap();
            let note = OwnedNote::to_deposit(&seed, &rollup, (&account, 0, 0), balances);
            let deposit =
                Deposit { account, origin: note.origin, lock: note.keys.lock(), balances };
            (Purse::new(seed, [note]), InboxEntry::Deposit(deposit))
        };
        let (purses, deposits) = (0..OWNERS).map(fund).unzip();
        Self { rollup, purses, deposits, sent: Vec::new() }
    }

    fn trade(&mut self, maker: usize, taker: usize, swap: Swap) {
        let offered = self.purses[maker].offer(&self.rollup, swap, EXPIRY).unwrap();
        let accepted = self.purses[taker].accept(&self.rollup, &offered.then.1, EXPIRY).unwrap();
        self.sent.extend(offered.moves.into_iter().chain(accepted.into_actions()));
    }

    fn hard_cancel(&mut self, owner: usize) {
        let note = self.purses[owner].notes()[0].nullifier();
        self.sent
            .extend(self.purses[owner].hard_cancel_all(&self.rollup, &[note], EXPIRY).unwrap());
    }

    /// The batch of the first [`ACTIONS`] actions, which follows that of the deposits.
    fn post(self) -> testing::Group {
        let (dir, genesis) = (tempfile::tempdir().unwrap(), self.rollup.genesis());
        let mut trees = LiveTrees::at_genesis(&Location::new(dir.path()), genesis).unwrap();
        trees.build(1, self.deposits, &[]).unwrap();
        let unsealing = UnsealingKey::from_bytes(&[7; 32]);
        let open = |sent: &Outgoing| unsealing.open(sent.submission.clone()).unwrap();
        let actions = self.sent[..ACTIONS].iter().map(open).collect();
        let checked = Action::check_all(actions, &genesis.rules()).into_iter().map(Result::unwrap);
        testing::prove(&trees.build(2, Vec::new(), &Vec::from_iter(checked)).unwrap())
    }
}

fn slot(asset: usize, amount: u64) -> Slot {
    Slot { asset: Asset(asset as u16), amount }
}

/// Two owners make the very same trade of one unit, again and again.
fn monotonous() -> testing::Group {
    let mut run = Run::new(1, |owner| slot(1 + owner, 1_000));
    (0..ACTIONS).for_each(|_| run.trade(0, 1, Swap { give: slot(1, 1), get: slot(2, 1) }));
    run.post()
}

/// Everyone trades huge amounts of many assets, and spends empty notes in between.
fn varied() -> testing::Group {
    let asset = |owner| 1_003 - 23 * owner;
    let mut run = Run::new(2, |owner| slot(asset(owner), u64::MAX));
    for turn in 0..ACTIONS {
        let (maker, taker) = (turn % OWNERS, (turn + 1 + turn / OWNERS) % OWNERS);
        let amount = (u64::MAX >> 5) - turn as u64;
        let (give, get) = (slot(asset(maker), amount), slot(asset(taker), amount / 3));
        run.trade(maker, taker, Swap { give, get });
        run.hard_cancel(taker);
    }
    run.post()
}

/// What is posted for each of the batch's actions, if it is a swap of short legs.
fn posted_actions(batch: &Batch) -> Vec<Vec<u8>> {
    const SWAP_BYTES: usize = 161;
    const BYTES_AFTER: usize = 64;
    let posted = borsh::to_vec(batch).unwrap();
    let end = posted.len() - BYTES_AFTER;
    let (before, actions) = posted[..end].split_at(end - SWAP_BYTES * batch.actions.len());
    assert!(before.ends_with(&(actions.len() as u32).to_le_bytes()));
    actions.chunks(SWAP_BYTES).map(Vec::from).collect()
}

/// For each bit of an action, how many of the batch's actions have it set.
fn bit_counts(batch: &Batch) -> Vec<usize> {
    let actions = posted_actions(batch);
    let count = |bit: usize| actions.iter().filter(|it| it[bit / 8] >> (bit % 8) & 1 == 1).count();
    (0..8 * actions[0].len()).map(count).collect()
}

#[test]
fn runs_with_other_owners_assets_and_amounts_post_the_same_shape_and_repeat_no_field() {
    let runs = [monotonous(), varied()];
    let [one, other] = runs.each_ref().map(|run| borsh::object_length(&run.batches[0]).unwrap());
    assert_eq!(one, other);
    // Proofs differ a little in length even for one witness, as their random queries share paths.
    let [one, other] = runs.each_ref().map(|run| borsh::object_length(&run.proof).unwrap());
    assert!(one.abs_diff(other) < one / 20, "proofs of {one} and {other} bytes");

    // A bit is zero throughout both runs, or like a fair coin in both, to 7 standard deviations.
    let fair = |count: usize| count.abs_diff(ACTIONS / 2) <= 50;
    let [one, other] = runs.each_ref().map(|run| bit_counts(&run.batches[0]));
    for (bit, (one, other)) in one.into_iter().zip(other).enumerate() {
        assert!((one, other) == (0, 0) || fair(one) && fair(other), "bit {bit}: {one}, {other}");
    }

    // The shortest field has 8 bytes, which fill 7 wherever they start. So no field repeats.
    let actions = runs.map(|run| posted_actions(&run.batches[0])).concat();
    let mut seen = HashSet::new();
    assert!(actions.iter().flat_map(|action| action.windows(7)).all(|run| seen.insert(run)));
}
