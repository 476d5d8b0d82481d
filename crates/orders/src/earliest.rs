//! Which of many numbered things is due first. It is a tournament tree, so a change nearly always
//! touches just two cache lines, whose addresses follow from the number.

use crate::pages::Pages;

const FAN_OUT: u64 = 8;

/// With this many, the last has one group for up to 2^21 things.
const LEVELS: usize = 7;

/// The time of what is never due.
pub const NEVER: u64 = u64::MAX;

#[derive(Default)]
pub struct Earliest {
    /// The first has each thing's time. Each of the others has the least of each group in the one before.
    levels: [Pages<Group>; LEVELS],
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Group([u64; FAN_OUT as usize]);

impl Earliest {
    /// Takes time for each smaller number that has never been set.
    pub fn set(&mut self, mut number: u64, mut time: u64) {
        for level in &mut self.levels {
            while level.count() <= number / FAN_OUT {
                level.push(Group([NEVER; _]));
            }
            let group = &mut level[number / FAN_OUT];
            let before = group.least();
            group.0[(number % FAN_OUT) as usize] = time;
            number /= FAN_OUT;
            time = group.least();
            if time == before {
                return;
            }
        }
    }

    /// The least time, and the least number that has it.
    pub fn first(&self) -> Option<(u64, u64)> {
        let tops = self.levels[LEVELS - 1].iter().map(Group::least).zip(0..);
        let (time, mut number) = tops.min().filter(|(time, _)| *time != NEVER)?;
        for level in self.levels.iter().rev() {
            number = number * FAN_OUT + level[number].0.iter().position(|at| *at == time)? as u64;
        }
        Some((time, number))
    }

    /// Reads what a change to `number` will. It must have been set.
    #[inline]
    pub fn touch(&self, number: u64) -> u64 {
        self.levels[0][number / FAN_OUT].0[0]
    }
}

impl Group {
    fn least(&self) -> u64 {
        self.0.into_iter().fold(NEVER, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_finds_what_a_search_finds() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut earliest, mut times) = (Earliest::default(), BTreeMap::new());
        let numbers = Vec::from_iter((0..60).map(|nth| rng.random_range(0..=3 << (nth / 3 + 1))));
        for _ in 0..20_000 {
            let number = *numbers.choose(&mut rng).unwrap();
            let time = if rng.random_ratio(9, 10) { NEVER } else { rng.random_range(0..20) };
            earliest.set(number, time);
            times.insert(number, time);
            let first = times.iter().map(|(number, time)| (*time, *number)).min();
            assert_eq!(earliest.first(), first.filter(|(time, _)| *time != NEVER));
        }
    }
}
