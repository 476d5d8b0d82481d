//! A builder that restarts forgets the provers that are down, so the page remembers them too.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::overview::{ProverProgress, ProverState};

/// As long as a builder would, so that a prover that was retired goes in the end.
const MEMORY: Duration = Duration::from_hours(1);
/// Provers choose their own names.
const PROVERS_MAX: usize = 4096;

/// The name of each, with its slots and when it was last seen at work.
#[derive(Default)]
pub struct KnownProvers(BTreeMap<String, (u32, Instant)>);

impl KnownProvers {
    /// Adds those that `listed` lacks to its end, as down.
    pub fn complete(&mut self, listed: &mut Vec<ProverProgress>, now: Instant) {
        self.0.retain(|_, (_, seen_at)| now - *seen_at < MEMORY);
        let mut missing = self.0.clone();
        for prover in listed.iter() {
            let is_known = missing.remove(&prover.name).is_some();
            let is_news = if is_known {
                prover.state != ProverState::Down
            } else {
                self.0.len() < PROVERS_MAX
            };
            if is_news {
                self.0.insert(prover.name.clone(), (prover.slots, now));
            }
        }
        let down = |(name, (slots, _))| ProverProgress {
            name,
            slots,
            state: ProverState::Down,
            proofs: 0,
        };
        listed.extend(missing.into_iter().map(down));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prover_that_a_new_builder_never_met_is_down_for_an_hour() {
        let (mut known, start) = (KnownProvers::default(), Instant::now());
        let prover =
            |name: &str, state| ProverProgress { name: name.into(), slots: 2, state, proofs: 0 };
        let mut shown = |mut listed, minutes| {
            known.complete(&mut listed, start + Duration::from_mins(minutes));
            listed
        };
        let [a, b] = ["a", "b"].map(|name| prover(name, ProverState::Up));
        shown(vec![a, b.clone()], 0);
        assert_eq!(shown(vec![b.clone()], 59), [b.clone(), prover("a", ProverState::Down)]);
        assert_eq!(shown(vec![b.clone()], 60), [b]);
    }
}
