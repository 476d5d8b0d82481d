//! Spreads the rewriting of a file's parts evenly over the insertions. Pure.

/// Goes round the parts in order.
#[derive(Default)]
pub struct Sweep {
    pub next: u64,
    /// In parts times insertions.
    owed: u64,
}

impl Sweep {
    pub fn starting_at(next: u64) -> Self {
        Self { next, owed: 0 }
    }

    /// The parts that are due after some insertions, if a `lap` of them is to visit all `parts`.
    pub fn due(&mut self, inserted: usize, lap: u64, parts: usize) -> Vec<usize> {
        let owed = self.owed + inserted as u64 * parts as u64;
        let count = (owed / lap).min(parts as u64);
        let due = (self.next..self.next + count).map(|part| part as usize % parts).collect();
        *self = Self { next: (self.next + count) % parts as u64, owed: owed % lap };
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lap_visits_each_part_once_and_one_step_never_visits_a_part_twice() {
        let mut sweep = Sweep::starting_at(3);
        let visited: Vec<_> = (0..100).flat_map(|_| sweep.due(7, 700, 5)).collect();
        assert_eq!(visited, [3, 4, 0, 1, 2]);
        assert_eq!(sweep.due(10_000, 700, 5), [3, 4, 0, 1, 2]);
    }
}
