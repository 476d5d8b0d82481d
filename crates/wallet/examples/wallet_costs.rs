//! Times the wallet's core and the recovery scan on one core, beside designs that were not chosen.
//!
//! Run with `cargo run --release -p veil-wallet --example wallet_costs`.

use std::hint::black_box;
use std::time::Instant;

use veil_api::ledger::{ScanAction, ScanBatch, ScanLeg};
use veil_protocol::{
    Action, Asset, Balances, Change, Deposit, Elements, Envelope, Frontier, NoteKeys, Promise,
    PublicKey, Salt, Seed, Slot, UnsealingKey, Withdrawal,
};
use veil_wallet::{Checkpoint, Outgoing, OwnedNote, Purse, Rollup, Scanner, Swap};

const EXPIRY: u32 = 100;
const CHAINED: usize = 2000;

fn main() {
    let rollup = Rollup::new(veil_testkit::chain::genesis());
    println!("an idle purse with one note: {} bytes", size_of::<Purse>() + size_of::<OwnedNote>());
    time_purse(&rollup);
    time_scan(&rollup);
    time_alternatives(&rollup);
}

fn time_purse(rollup: &Rollup) {
    let [give, get] = [1, 2].map(|asset| Slot { asset: Asset(asset), amount: 1 });
    let offer = |maker: &mut Purse| maker.offer(rollup, Swap { give, get }, EXPIRY).unwrap().then;
    let (_, taken) = offer(&mut purse(rollup));
    let accept = |taker: &mut Purse| taker.accept(rollup, &taken, EXPIRY).unwrap().then;
    let chained = |step: &dyn Fn(&mut Purse)| {
        let mut purse = purse(rollup);
        (0..CHAINED).for_each(|_| step(&mut purse));
    };
    report("offer, sealed", CHAINED, || (), |()| chained(&|purse| drop(offer(purse))));
    report("accept", CHAINED, || (), |()| chained(&|purse| drop(accept(purse))));
    let draft = |maker: &mut Purse| drop(maker.draft_offer(rollup, Swap { give, get }, EXPIRY));
    report("the part of either that needs the purse", CHAINED, || (), |()| chained(&draft));

    let ahead = || {
        let mut purse = purse(rollup);
        let tickets: Vec<_> = (0..CHAINED).map(|_| accept(&mut purse).ticket).collect();
        (purse, tickets[0])
    };
    report("undo one of 2,000 chained", CHAINED, ahead, |(mut purse, first)| purse.refuse(first));

    let promise = Promise { batch: 0, index: 0, deadline: 50, legs: Vec::new() };
    let key = veil_testkit::chain::key("receipts");
    let receipt = promise.sign(rollup.chain(), &key);
    repeat("check a receipt", 500, || rollup.verify(receipt.clone()).unwrap());
    let together = || vec![receipt.clone(); 24];
    report("check one of 24 receipts together", 24, together, |all| rollup.verify_all(all));

    let operator = UnsealingKey::from_bytes(&[7; 32]);
    let trade = accept(&mut purse(rollup)).submission;
    repeat("gateway: unseal a leg", 500, || operator.open(trade.clone()).unwrap());
    repeat("gateway: sign a receipt", 500, || receipt.promise.clone().sign(rollup.chain(), &key));
}

fn time_scan(rollup: &Rollup) {
    let start = || Checkpoint::at(&rollup.genesis().state);
    let strangers = || batch((0..2000).map(|_| ScanAction::Swap([leg(), leg()])).collect());
    let pages: Vec<_> = (0..100).map(|_| borsh::to_vec(&strangers()).unwrap()).collect();
    for owners in [1, 400_000] {
        let seeds: Vec<_> = (0..owners).map(seed).collect();
        let deposits = seeds.iter().map(|seed| deposit(rollup, seed).1).collect();
        let mut scanner = Scanner::new(rollup, seeds, start());
        scanner.scan(&ScanBatch { deposits, ..batch(Vec::new()) }, |_, _| ());
        let scan = |()| {
            pages
                .iter()
                .for_each(|page| scanner.scan(&borsh::from_slice(page).unwrap(), |_, _| ()));
        };
        report(&format!("decode and scan a stranger's leg, {owners} seeds"), 400_000, || (), scan);
    }

    let (mut owner, payee) = (purse(rollup), seed(0).account_key().public());
    let withdrawal = Withdrawal { asset: Asset(1), amount: 1, payee };
    let withdraw = |_| posted(rollup, owner.withdraw(rollup, withdrawal, EXPIRY).unwrap().then);
    let deposits = vec![deposit(rollup, &seed(0)).1];
    let own = ScanBatch { deposits, ..batch((0..CHAINED).map(withdraw).collect()) };
    let scanner = || Scanner::new(rollup, vec![seed(0)], start());
    report("follow an own leg", CHAINED, scanner, |mut scanner| {
        let mut seen = 0;
        scanner.scan(&own, |_, _| seen += 1);
        assert_eq!(seen, 1 + CHAINED);
    });
}

fn time_alternatives(rollup: &Rollup) {
    let (seed, leg, mut frontier) = (seed(0), leg(), Frontier::default());
    repeat("not chosen: expand a stored key for each leg", 2000, || {
        NoteKeys::new(rollup.key_kind(), [7; 32])
    });
    repeat("not chosen: trial-decrypt a leg, per seed", 100_000, || {
        Change::decrypt(
            leg.key.kind(),
            &leg.ciphertext,
            &seed.pad(rollup.chain(), &leg.key, &leg.salt),
        )
    });
    repeat("not chosen: hash each leg into the tree", 100_000, || frontier.push(leg.commitment));
}

fn repeat<T>(what: &str, times: usize, mut work: impl FnMut() -> T) {
    report(what, times, || (), |()| (0..times).for_each(|_| drop(black_box(work()))));
}

/// Prints the best of several runs, which is the figure least disturbed by other processes.
fn report<S, T>(what: &str, items: usize, setup: impl Fn() -> S, mut work: impl FnMut(S) -> T) {
    let run = |_| {
        let input = setup();
        let started = Instant::now();
        black_box(work(input));
        started.elapsed().as_secs_f64() / items as f64
    };
    let best = (0..9).map(run).fold(f64::MAX, f64::min);
    println!("{what}: {:.3} µs, {:.0} a second", best * 1e6, 1.0 / best);
}

fn seed(owner: u32) -> Seed {
    Seed::from_entropy(&owner.to_le_bytes())
}

fn deposit(rollup: &Rollup, seed: &Seed) -> (OwnedNote, Deposit) {
    let balances = Balances::of(1 << 40, &[(Asset(1), 1 << 40), (Asset(2), 1 << 40)]).unwrap();
    let account = seed.account_key().public();
    let note = OwnedNote::to_deposit(seed, rollup, (&account, 0, 0), balances);
    let deposit = Deposit { account, origin: note.origin, lock: note.keys.lock(), balances };
    (note, deposit)
}

fn purse(rollup: &Rollup) -> Purse {
    Purse::new(seed(0), [deposit(rollup, &seed(0)).0])
}

fn posted(rollup: &Rollup, action: Outgoing) -> ScanAction {
    let Action::Withdrawal { leg: Envelope::Open(leg), withdrawal } = action.submission else {
        unreachable!("a withdrawal has one open leg")
    };
    let checked = Action::Withdrawal { leg: *leg, withdrawal }.check(&rollup.genesis().rules());
    checked.unwrap().posted().into()
}

fn leg() -> ScanLeg {
    let (key, salt) = (PublicKey(rand::random()), Salt(rand::random()));
    ScanLeg { key, salt, ciphertext: Elements::ZERO, commitment: Elements::ZERO }
}

fn batch(actions: Vec<ScanAction>) -> ScanBatch {
    let (deposits, exits) = (Vec::new(), Vec::new());
    ScanBatch {
        number: 0,
        height: 0,
        included: 1,
        inbox_cursor: 0,
        first_position: 0,
        deposits,
        exits,
        actions,
    }
}
