use std::fs;
use std::path::Path;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_api::exchange::Event;
use veil_disk::DataKey;
use veil_protocol::Unavailable;

use super::*;

impl World {
    /// Forgets all that is not on disk, and resends what has no answer.
    fn restart(&mut self, dir: &Path) -> std::io::Result<()> {
        self.journal = None;
        let rules = self.rollup.genesis().rules();
        let (journal, engine) = Journal::open(dir.into(), DataKey::new([7; 32]), rules)?;
        (self.sent, self.journal) = (engine.unanswered().collect(), Some(journal));
        self.engine = engine;
        Ok(())
    }

    fn random_order(&mut self, rng: &mut StdRng) -> OrderKey {
        let side = if rng.random() { Side::Buy } else { Side::Sell };
        let kinds =
            [Kind::GoodTillTime, Kind::GoodTillTime, Kind::ImmediateOrCancel, Kind::PostOnly];
        let order = LimitOrder {
            price: Rate::new(rng.random_range(695..705), 7).unwrap(),
            kind: kinds[rng.random_range(0..kinds.len())],
            ..limit(side, rng.random_range(200..5000), 1)
        };
        let trader = rng.random_range(0..8);
        let placement = self.sign(trader, order, rng.random_range(1..8));
        self.hand_in(trader, placement).unwrap()
    }
}

#[test]
fn through_crashes_and_refusals_each_receipt_is_one_fill_for_each_side() {
    for seed in 0..8 {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (mut world, mut orders) = (World::new(), Vec::new());
        world.restart(dir.path()).unwrap();
        for _ in 0..300 {
            let recent = orders.iter().rev().nth(rng.random_range(0..4)).copied();
            match (rng.random_range(0..20), recent) {
                (0, Some(order)) => world.apply(Command::Cancel(order)).unwrap(),
                (1, Some(order)) => world.spend_elsewhere(order),
                (2, _) if !world.sent.is_empty() && rng.random() => {
                    world.refuse_one(Unavailable::Overloaded.retry_after(Duration::ZERO));
                }
                (3 | 4, _) => world.apply(Command::Status { height: 1, accepting: true }).unwrap(),
                (5, _) => {
                    // The operator has taken these in, and the exchange dies before it hears so.
                    let before = borsh::to_vec(&world.engine).unwrap();
                    world.sent.clone().into_iter().for_each(|action| drop(world.execute(action)));
                    world.restart(dir.path()).unwrap();
                    assert!(borsh::to_vec(&world.engine).unwrap() == before, "seed {seed}");
                    world.settle();
                }
                (6..12, _) => drop(world.answer_one()),
                _ => orders.push(world.random_order(&mut rng)),
            }
        }
        world.apply(Command::Status { height: 1, accepting: true }).unwrap();
        world.settle();

        let mut sides = vec![Vec::new(); world.receipts as usize];
        for key in orders {
            let report = world.report(key);
            assert!(report.filled <= report.order.size, "seed {seed}");
            for fill in world.engine.fills(&key, 0).unwrap() {
                sides[fill.receipt.promise.batch as usize]
                    .push((key.trader, fill.size, fill.value));
            }
        }
        assert!(sides.len() > 20, "seed {seed}");
        for both in sides {
            let [(one, size, value), other] = both[..] else { panic!("seed {seed}") };
            assert!(one != other.0 && (size, value) == (other.1, other.2), "seed {seed}");
        }
    }
}

#[test]
fn each_side_is_told_of_its_fill_and_nobody_else() {
    let mut world = World::new();
    let keys = [world.place(1, sell(5, 10)), world.place(2, buy(2, 10))];
    let action = world.sent.pop_front().unwrap();
    let receipt = world.execute(action).unwrap();
    world.engine.apply(Command::Answer(Ok(receipt.clone()))).unwrap();
    let events = world.engine.take_effects().events.into_iter();
    let fills = events.filter_map(|(trader, event)| match event {
        Event::Filled(fill) => Some((trader, fill.order, fill.receipt)),
        _ => None,
    });
    assert!(fills.eq(keys.map(|key| (key.trader, key.id, receipt.clone()))));
}

#[test]
fn a_torn_last_record_is_dropped_and_any_other_damage_is_reported() {
    let written = |damage: fn(&mut Vec<u8>)| {
        let (dir, mut world) = (tempfile::tempdir().unwrap(), World::new());
        world.restart(dir.path()).unwrap();
        let keys = [10, 11].map(|price| world.place(1, sell(5, price)));
        let mut bytes = fs::read(dir.path().join("log-0")).unwrap();
        damage(&mut bytes);
        fs::write(dir.path().join("log-0"), bytes).unwrap();
        world.restart(dir.path()).ok().map(|()| keys.map(|key| world.engine.knows(&key)))
    };
    assert_eq!(written(|bytes| bytes.truncate(bytes.len() - 9)), Some([true, false]));
    assert_eq!(written(|bytes| bytes.extend([0; 100])), Some([true, true]));
    assert_eq!(written(|bytes| bytes[3] ^= 1), None);
    assert_eq!(written(|bytes| bytes[100] ^= 1), None);
}

#[test]
fn old_logs_are_folded_away_and_no_file_shows_an_order() {
    const PLANTED: u64 = 987_654_321;
    let (dir, mut world) = (tempfile::tempdir().unwrap(), World::new());
    world.restart(dir.path()).unwrap();
    let keys: Vec<_> = (0..40).map(|_| world.place(9, sell(PLANTED, 10))).collect();
    world.journal = None;
    assert!(!dir.path().join("log-0").exists());
    for file in fs::read_dir(dir.path()).unwrap() {
        let bytes = fs::read(file.unwrap().path()).unwrap();
        assert!(!bytes.windows(8).any(|it| it == PLANTED.to_le_bytes() || it == [9; 8]));
    }
    world.restart(dir.path()).unwrap();
    assert!(keys.iter().all(|key| world.ending(*key).is_none()));
}
