//! What a note's key costs to make, to sign with and to check, for each kind of key.
//!
//! `cargo run --release -p veil-protocol --example signatures`

use std::hint::black_box;
use std::time::Instant;

use veil_protocol::{
    Action, Asset, Balances, ChainId, CheckedAction, Fee, Fill, KeyKind, Leg, NoteKeys, Nullifier,
    Price, PublicKey, Rules, RulesVersion, Salt, Seed, SlotIndex, Terms,
};

const LEGS: usize = 256;
const ROUNDS: usize = 60;

fn main() {
    let rules = Rules {
        chain: ChainId([1; 32]),
        fee: Fee::ZERO,
        operator: PublicKey([2; 32]),
        version: RulesVersion::Third,
    };
    let seed = Seed::from_entropy(&[3]);
    println!("Microseconds a leg, in the best of {ROUNDS} rounds");
    for kind in [KeyKind::Ed25519, KeyKind::Schnorr] {
        let origins = Vec::from_iter((0..LEGS).map(|_| Nullifier(rand::random())));
        let derive = |origin| seed.deposit_keys(&rules.chain, kind, origin);
        let keys =
            timed(&format!("{kind:?}, make a key"), || Vec::from_iter(origins.iter().map(derive)));
        let order = |keys: &NoteKeys| {
            seed.order(&rules.chain, kind, keys.head(Nullifier::MIN), terms(), Salt([4; 8])).0
        };
        let orders = Vec::from_iter(keys.iter().map(order));
        let signed = timed(&format!("{kind:?}, sign an order"), || {
            let pairs = keys.iter().zip(&orders);
            Vec::from_iter(pairs.map(|(keys, order)| keys.sign(&rules.chain, order.clone(), None)))
        });
        let swaps = Vec::from_iter(signed.as_chunks().0.iter().map(|pair| Action::Swap {
            legs: pair.clone().map(|signed| Leg { signed, balances: Balances::EMPTY }),
            first: Fill { give: 0, get: 0, fee: Fee::ZERO },
        }));
        let checked = Vec::from_iter(Action::execute_all(swaps, &rules).into_iter().flatten());
        assert_eq!(2 * checked.len(), LEGS);
        for size in [1, 2, 4, 8, 16, 32, 128] {
            let all_signed = timed(&format!("{kind:?}, check {size} swaps at once"), || {
                checked.chunks(size).all(|swaps| CheckedAction::are_signed(swaps.iter(), &rules))
            });
            assert!(all_signed);
        }
    }
}

fn timed<T>(name: &str, work: impl Fn() -> T) -> T {
    let round = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    let best = (0..ROUNDS).map(round).min().expect("there are rounds");
    println!("{:6.1}  {name}", best.as_secs_f64() * 1e6 / LEGS as f64);
    work()
}

fn terms() -> Terms {
    let [give_slot, get_slot] = [1, 2].map(|slot| SlotIndex::new(slot).expect("a slot"));
    Terms {
        from_empty: true,
        give_slot,
        give_asset: Asset(1),
        get_slot,
        get_asset: Asset(2),
        price: Price { give: 0, get: 0 },
        least_get: 0,
        floor: 0,
        ceiling: 0,
        max_fee: Fee::ZERO,
        expiry: 1,
        counterparty: None,
    }
}
