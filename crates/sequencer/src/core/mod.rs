//! Every decision of a sequencer, in one value with one owner.
//!
//! [`Core::step`] takes the time and the inputs that have come, and returns what to do. It has no lock, thread,
//! clock or socket, so the same inputs always give the same outputs. Its only view of anything else
//! is the read-only [`History`](crate::history::History), for exits, orders and probes that have aged,
//! and the ids of ended orders.

mod admission;
mod agreement;
mod calls;
mod chores;
mod fencing;
mod leader;
mod messages;
mod table;
#[cfg(test)]
mod tests;
mod traffic;
mod triage;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_api::orders::TableStatus;
use veil_protocol::Unavailable;

pub use self::admission::Admission;
pub use self::calls::{AppliedEntry, Bulletin, Call, CallId, CallVerdict, Callers, DueListing};
use self::leader::Leader;
use self::messages::TableSummary;
pub use self::messages::{
    Decision, EndorsedBatch, FinalBlocks, Holding, Input, KeyCheck, Output, Reply, Request,
    ShownReceipt, StreamId, StreamStanding, Summary, Surroundings, Testimony,
};
pub use self::table::CREDIT_MAX;
use self::table::LogClock;
use crate::ordering::{Command, CommittedEntry, OrderingState};

const ELECTION_WAIT: Duration = Duration::from_secs(1);

pub struct Core {
    ordering: OrderingState,
    admission: Admission,
    leader: Option<Leader>,
    /// When the table's latest entry was applied, or else when the first tick came.
    table_applied_at: Option<Instant>,
}

impl Core {
    pub fn new(ordering: OrderingState, admission: Admission) -> Self {
        Self { ordering, admission, leader: None, table_applied_at: None }
    }

    /// All of it is committed, so any answer from it may be given out.
    pub fn ordering(&self) -> &OrderingState {
        &self.ordering
    }

    /// Fails only if the nullifier set cannot be read, which must stop the replica.
    pub fn step(
        &mut self,
        now: Instant,
        inputs: impl IntoIterator<Item = Input>,
    ) -> io::Result<Vec<Output>> {
        let mut outputs = Vec::new();
        inputs.into_iter().try_for_each(|input| self.take(now, input, &mut outputs))?;
        if let Some(leader) = &mut self.leader {
            leader.work(&self.ordering, &mut self.admission, now, &mut outputs)?;
        }
        Ok(outputs)
    }

    fn take(&mut self, now: Instant, input: Input, outputs: &mut Vec<Output>) -> io::Result<()> {
        match (input, &mut self.leader) {
            (Input::Tick(surroundings), _) => self.tick(now, surroundings, outputs),
            (Input::Committed(command), _) => self.apply(command, now, outputs)?,
            (Input::Table(entry), _) => self.apply_to_table(entry, now, outputs)?,
            (Input::Call { call, epoch, message }, Some(leader)) if epoch == leader.epoch => {
                leader.table.take(call, message, &self.ordering, now, outputs);
            }
            (Input::Call { call, .. }, _) => outputs.push(Output::Publish(Bulletin::Close(call))),
            (Input::LookedForBreak { epoch, is_unbroken, time, next_era }, Some(leader)) => {
                if epoch == leader.epoch {
                    let time = time.in_cycle(self.admission.cycle());
                    leader.table.learn_of_break(is_unbroken, time, next_era, now);
                }
            }
            (Input::Stored(frontiers), _) => self.ordering.mark_stored(frontiers, now),
            (Input::Joined { stream, epoch }, Some(leader)) if epoch == leader.epoch => {
                leader.join(stream, now);
            }
            (Input::Joined { stream, .. }, _) => outputs.push(Output::Close { stream }),
            (Input::Requests { stream, requests }, Some(leader)) => leader.take(stream, requests),
            (Input::Rejected { stream, ids }, Some(leader)) => leader.reject(stream, ids),
            (Input::Left { stream }, Some(leader)) => leader.leave(stream),
            (Input::InboxRead { from, entries }, Some(leader)) => {
                leader.chores.take_inbox(from, entries, now);
            }
            (_, None) => {}
        }
        Ok(())
    }

    pub fn summary(&mut self, now: Instant) -> Summary {
        let (ordering, state) = (&self.ordering, self.ordering.state());
        let ledger_height = self.admission.ledger().map_or(0, |tip| tip.status.finalized.height);
        let table = ordering.orders().table();
        Summary {
            leading: self.leader.as_ref().map(|leader| leader.epoch),
            refusing: match self.leader {
                Some(_) => self.admission.room(ordering, 0, now).err(),
                None => Some(Unavailable::NoQuorum.retry_after(ELECTION_WAIT)),
            },
            doubt: self.admission.doubt(ordering, now),
            lacks_batches: self
                .admission
                .ledger()
                .is_some_and(|tip| !ordering.leads_to(&tip.status.head.rollup)),
            lacks_receipt: self
                .admission
                .surroundings()
                .is_some_and(|it| agreement::lost_receipt(it, ordering).is_some()),
            cleared_builders: self.admission.agreement.cleared.clone(),
            has_earlier_deposits: self.admission.agreement.has_earlier_deposits(ordering),
            anchor: state.anchor.map(|(height, _)| height),
            previous_height: ordering.previous_height(),
            height: state.height.max(ledger_height),
            charter: state.charter.clone(),
            rules: *ordering.rules(),
            table: TableSummary {
                status: TableStatus { era: table.moment().era, suspended: table.suspended_rows() },
                is_settled: self
                    .leader
                    .iter()
                    .any(|leader| leader.table.breaks.is_settled(ordering)),
                time: table.moment().time,
                rules_set_at: ordering.orders().record.rules_set_at,
                usage: table.usage(),
            },
            sealed_batches: state.open.number,
            final_batches: state.final_batches,
            deadline_used: self.admission.ledger().map(|tip| {
                let head = &tip.status.head;
                let waiting = state.open.number.saturating_sub(head.rollup.batches);
                state.backlog.oldest_receipt(waiting).map_or(0, |it| head.height.saturating_sub(it))
            }),
            unstored_batches: ordering.unstored_batches(),
            nullifiers: state.sealed_nullifiers(),
        }
    }

    fn tick(&mut self, now: Instant, surroundings: Surroundings, outputs: &mut Vec<Output>) {
        let at = *self.table_applied_at.get_or_insert(now);
        if surroundings.leading != self.leader.as_ref().map(|leader| leader.epoch) {
            let clock = LogClock { time: self.ordering.orders().table().moment().time, at };
            let next =
                surroundings.leading.map(|epoch| Leader::new(epoch, &self.ordering, clock, now));
            if let Some(ended) = std::mem::replace(&mut self.leader, next) {
                outputs.extend(ended.streams().map(|stream| Output::Close { stream }));
            }
        }
        self.admission.observe(surroundings, &self.ordering);
        let stored = self.ordering.tidy(now);
        outputs.extend((!stored.is_empty()).then_some(Output::Free(stored)));
    }

    fn apply(
        &mut self,
        command: Command,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) -> io::Result<()> {
        let height = self.ordering.state().height;
        let own = self.leader.as_mut().and_then(|leader| leader.take_proposed(&command, now));
        let verdicts = self.ordering.apply(command)?;
        if let (Some(leader), Some(tickets)) = (&mut self.leader, own) {
            leader.decided(tickets, verdicts);
        }
        self.store_sealed(outputs);
        let state = self.ordering.state();
        outputs.extend((state.height > height).then_some(Output::Final(state.final_batches)));
        Ok(())
    }

    fn apply_to_table(
        &mut self,
        mut entry: CommittedEntry,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) -> io::Result<()> {
        let (applied, to_file) = self.ordering.apply_to_table(&mut entry)?;
        self.table_applied_at = Some(now);
        let leader = self.leader.as_mut();
        let callers =
            leader.and_then(|leader| leader.table.callers_of(&entry, &applied, &self.ordering));
        let (entry, told) = (Arc::new(entry), applied.told.clone());
        let news = AppliedEntry { entry: entry.clone(), applied, callers };
        outputs.push(Output::Publish(Bulletin::Applied(Box::new(news))));
        outputs.push(Output::File(entry, told, to_file));
        self.store_sealed(outputs);
        Ok(())
    }

    fn store_sealed(&mut self, outputs: &mut Vec<Output>) {
        let sealed = self.ordering.take_sealed().into_iter();
        outputs.extend(sealed.map(|(draft, rules)| Output::Store(draft, rules)));
    }
}
