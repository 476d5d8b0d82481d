//! The work that no command asks for: ending rows that have lapsed, and forgetting. Each entry does a
//! bounded amount of it (rule M34).

use veil_market::{Answer, Cause, OrderId};
use veil_protocol::PublicKey;

use super::Entry;
use crate::sweeps::Walk;
use crate::{Rollup, Usage};

/// A walk visits this many rows before the next has its turn.
const ROWS_PER_TURN: u64 = 64;

impl<R: Rollup> Entry<'_, R> {
    /// Fires timers, and ends the rows that are past their deadline or expiry.
    pub(super) fn end_overdue(&mut self) {
        let (now, height) = (self.now(), self.table.moment.height);
        for _ in 0..self.table.room.limits.upkeep {
            let Some((_, (trader, name))) = self.table.timers.first().filter(|(at, _)| *at <= now)
            else {
                break;
            };
            self.fire(PublicKey(trader), name);
        }
        for _ in 0..self.table.room.limits.upkeep {
            let rows = &self.table.rows;
            let late = rows.first_deadline().filter(|(deadline, _)| *deadline <= now);
            let expired = rows.first_expiry().filter(|(expiry, _)| *expiry < height);
            let Some(slot) = late.map(|(_, slot)| slot).or(expired.map(|(_, slot)| slot)) else {
                break;
            };
            self.end_early(slot, Cause::Expired, None);
        }
    }

    /// `before` is the usage at the entry's start. The work keeps pace with what the entry added.
    pub(super) fn tidy(&mut self, before: Usage) {
        let usage = self.table.room.total;
        let added = (usage.orders - before.orders) + (usage.marks - before.marks);
        let budget = self.table.room.limits.upkeep + added;
        let mut visits = budget;
        while visits > 0
            && let Some(&walk) = self.table.sweeps.walks.front()
        {
            visits -= self.take_turn(walk, visits.min(ROWS_PER_TURN));
        }
        self.forget(budget);
    }

    /// Takes the first walk past up to `most` rows. Returns how many, and at least 1.
    fn take_turn(&mut self, mut walk: Walk, most: u64) -> u64 {
        let (rows, ahead) = (&self.table.rows, most as usize + 1);
        let mut rows = match walk.sweep {
            Some(sweep) => {
                let own = rows.of_trader(&sweep.trader, OrderId(walk.next));
                Vec::from_iter(own.map(|(id, slot)| (id.0, slot)).take(ahead))
            }
            None => Vec::from_iter(rows.slots_from(walk.next).take(ahead)),
        };
        let next = rows.get(most as usize).map(|(next, _)| *next);
        rows.truncate(most as usize);
        // The trader may be waiting at a gateway, though an exchange's copy came first.
        let asker =
            walk.sweep.filter(|sweep| sweep.request.is_some()).map(|_| crate::Sender::Gateway);
        for (_, slot) in &rows {
            let Some(row) = self.table.rows.get(*slot) else { continue };
            let market = walk.sweep.and_then(|sweep| sweep.market);
            if market.is_none_or(|market| market == row.ticket().order.market.pair())
                && let Some(cause) = self.table.lapse_of(row)
            {
                self.end(*slot, cause, asker);
                walk.ended += 1;
            }
        }
        self.table.sweeps.walks.pop_front();
        if let Some(next) = next {
            self.table.sweeps.walks.push_back(Walk { next, ..walk });
        } else if let Some(sweep) = walk.sweep {
            let reply = self.table.sweeps.finish(sweep, walk.ended, self.table.moment.time);
            if let Some((_, nonce)) = sweep.request {
                self.answer(sweep.sender, Answer::Replied { trader: sweep.trader, nonce, reply });
            }
        }
        (rows.len() as u64).max(1)
    }

    /// Forgets up to `most` things of each kind.
    fn forget(&mut self, most: u64) {
        let now = self.now();
        let forgotten = self.table.ends.forget(now, most);
        forgotten.iter().for_each(|end| self.keep_row_of(end));
        self.litter.ends = forgotten;
        let table = &mut *self.table;
        for end in &self.litter.ends {
            match end.row {
                Some(_) => table.room.update(end.sender, |usage| usage.orders -= 1),
                None => table.room.update(end.sender, |usage| usage.marks -= 1),
            }
        }
        let declined = (0..most).map_while(|_| {
            let (first, _) = *table.declined.get_min().filter(|((due, _), _)| *due < now)?;
            table.declined.remove(&first).map(|(_, sender)| sender)
        });
        let sweeps = (0..most).map_while(|_| table.sweeps.forget_one(now));
        let timers = (0..most).map_while(|_| table.timers.forget_one(now));
        for sender in declined.chain(sweeps).chain(timers) {
            table.room.update(sender, |usage| usage.marks -= 1);
        }
    }
}
