//! Taking a trader's placements, renewals and repricings past their guards.

use veil_api::exchange::{LeaseId, Rejection};
use veil_protocol::PublicKey;

use super::Engine;
use super::admission::Replacing;
use super::command::{Command, Guards, OrderKey, Step};
use super::queue::Pair;

impl Engine {
    /// Each succeeds or fails by itself.
    pub(super) fn take_steps(&mut self, trader: PublicKey, guards: Guards, steps: Vec<Step>) {
        steps.into_iter().for_each(|step| self.take_step(trader, guards, step, Replacing::Safely));
    }

    /// Replays a step of an entry up to version 3.
    pub(super) fn take_old_step(&mut self, command: Command, lease: Option<LeaseId>) {
        let (trader, step) = match command {
            Command::Place { trader, placement, conditions, fee } => {
                (trader, Step::Place(placement, conditions, fee))
            }
            Command::Renew { trader, renewal, fee } => (trader, Step::Renew(renewal, fee)),
            Command::Reprice { trader, repricing } => (trader, Step::Reprice(repricing)),
            _ => unreachable!("no other command was logged under a lease"),
        };
        self.take_step(trader, Guards { lease, sweep: None }, step, Replacing::AsUpToVersion3);
    }

    fn take_step(&mut self, trader: PublicKey, guards: Guards, step: Step, replacing: Replacing) {
        let order = step.reported().map(|id| OrderKey { trader, id });
        self.effects.touched.extend(order);
        // A repeat succeeds as the first did, whatever has happened since.
        let is_repeat = match &step {
            Step::Place(..) => order.is_some_and(|order| self.knows(&order)),
            Step::Reprice(it) | Step::RepriceWhole(it) => self.has_made(trader, it),
            Step::Renew(..) => false,
        };
        if is_repeat {
            return self.effects.steps.push(Ok(()));
        }
        let result = self.check_guards(trader, guards, &step).and_then(|()| match step {
            Step::Place(placement, conditions, fee) => {
                self.place(trader, *placement, conditions, fee, replacing)
            }
            Step::Renew(renewal, fee) => self.renew(trader, *renewal, fee),
            Step::Reprice(repricing) => self.reprice(trader, repricing),
            Step::RepriceWhole(repricing) => self.reprice_whole(trader, repricing),
        });
        if let (Ok(()), Some(order), Some(lease)) = (&result, order, guards.lease) {
            self.cover(order, lease);
        }
        self.effects.steps.push(result);
    }

    fn check_guards(
        &self,
        trader: PublicKey,
        guards: Guards,
        step: &Step,
    ) -> Result<(), Rejection> {
        guards.lease.map_or(Ok(()), |lease| self.leases.check((trader, lease.0)))?;
        if let (Some(known), Some(id), Some(chain)) = (guards.sweep, step.reported(), step.chain())
            && self.sweeps.has_passed(trader, Pair::of(chain.order.market), known)
            && !self.has_chain(&OrderKey { trader, id }, chain)
        {
            return Err(Rejection::Swept);
        }
        Ok(())
    }
}
