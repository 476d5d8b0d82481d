//! Fills that the leader tells of before their answers are logged.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_api::exchange::Event;
use veil_protocol::Unavailable;

use super::*;
use crate::leader::EarlyFills;

#[test]
fn each_fill_is_told_once_and_in_order_and_is_listed_by_the_entry_that_was_being_gathered() {
    let mut early_count = 0;
    for seed in 0..32 {
        let (mut rng, mut world) = (StdRng::seed_from_u64(seed), World::new());
        let (mut early, mut orders, mut told) = (EarlyFills::default(), Vec::new(), Vec::new());
        let (mut answers, mut gathered, mut claims) = (VecDeque::new(), Vec::new(), Vec::new());
        for step in 0..600 {
            match rng.random_range(0..8) {
                0..3 if step < 400 => orders.push(world.random_order(&mut rng)),
                3..6 if !answers.is_empty() => {
                    let at = usize::from(answers.len() > 1 && rng.random_ratio(1, 6));
                    let (swap, answer): (Swap, Result<Box<Receipted>, _>) =
                        answers.remove(at).unwrap();
                    let fills = answer.iter().flat_map(|it| swap.foreseen(&it.receipt, it.legs));
                    let events = early.answer(swap.id, fills.collect());
                    claims.extend(events.clone());
                    told.extend(events);
                    gathered.push(Command::Answer(swap.id, answer));
                }
                _ => {
                    gathered.drain(..).for_each(|answer| drop(world.apply(answer)));
                    world.observe(1);
                    for (trader, event) in claims.drain(..) {
                        let Event::Filled(fill) = event else { panic!("seed {seed}") };
                        let listed =
                            world.engine.fills(&OrderKey { trader, id: fill.order }, fill.index);
                        assert_eq!(listed.unwrap()[0].receipt, fill.receipt, "seed {seed}");
                        early_count += 1;
                    }
                }
            }
            for effects in std::mem::take(&mut world.effects) {
                told.extend(effects.events.into_iter().filter(|event| early.is_news(event)));
                for swap in effects.swaps {
                    early.expect(swap.id);
                    let answer = match rng.random_ratio(1, 20) {
                        true => Err(Unavailable::Overloaded.retry_after(Duration::ZERO)),
                        false => world.execute(swap.action()),
                    };
                    answers.push_back((swap, answer));
                }
            }
        }
        assert!(answers.is_empty() && gathered.is_empty(), "seed {seed}");
        for key in orders {
            let its = told.iter().filter_map(|(trader, event)| match event {
                Event::Filled(fill) if (*trader, fill.order) == (key.trader, key.id) => {
                    Some(&**fill)
                }
                _ => None,
            });
            let listed = world.engine.fills(&key, 0).unwrap();
            assert!(
                borsh::to_vec(&Vec::from_iter(its)).unwrap() == borsh::to_vec(&listed).unwrap(),
                "seed {seed}"
            );
        }
    }
    assert!(early_count > 1000, "{early_count}");
}
