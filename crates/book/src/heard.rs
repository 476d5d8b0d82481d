//! The cancels and sweeps that this member has heard, and that the log may not have.
//!
//! They outlast terms and images, and hold for a row that has not arrived yet. A confirmed order
//! carries its own cancel, so that the usual cancel leaves nothing here.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use veil_market::{Era, Moment, Pair, RowId, TICKET_LIFETIME, Ticket, Time};
use veil_protocol::PublicKey;

/// About 200 MB, which anyone can fill. Past it, a member hears only of the orders that it has.
const ENTRIES_MAX: usize = 1 << 21;

#[derive(Clone, Copy)]
enum Subject {
    Order(RowId),
    Sweep(PublicKey, Option<Pair>, Time),
}

#[derive(Default)]
pub struct Heard {
    orders: HashSet<RowId>,
    /// The greatest `as_of` of each trader's sweeps of a market, or of all.
    sweeps: HashMap<(PublicKey, Option<Pair>), Time>,
    /// When each was heard, the oldest first.
    ages: VecDeque<(Time, Subject)>,
    /// That of the last image.
    era: Option<Era>,
}

impl Heard {
    pub fn has_room(&self) -> bool {
        self.ages.len() < ENTRIES_MAX
    }

    pub fn cancel(&mut self, id: RowId, now: Time) {
        if self.orders.insert(id) {
            self.ages.push_back((now, Subject::Order(id)));
        }
    }

    pub fn sweep(&mut self, trader: PublicKey, scope: Option<Pair>, as_of: Time, now: Time) {
        if self.sweeps.get(&(trader, scope)).is_none_or(|known| *known < as_of) {
            self.sweeps.insert((trader, scope), as_of);
            self.ages.push_back((now, Subject::Sweep(trader, scope, as_of)));
        }
    }

    /// An order that was decided after a sweep's answer has a greater `as_of` than the sweep. So a
    /// late copy of the sweep leaves that order alone.
    pub fn covers(&self, id: &RowId, ticket: &Ticket) -> bool {
        let is_swept = |scope| {
            self.sweeps.get(&(ticket.trader, scope)).is_some_and(|as_of| ticket.as_of <= *as_of)
        };
        self.orders.contains(id) || is_swept(None) || is_swept(Some(ticket.order.market.pair()))
    }

    /// Keeps everything as if it had been heard at an image's `moment`, as the log's clock may have jumped.
    /// A break can take that clock back, and a sweep's date would then cover the orders still to come.
    pub fn renew(&mut self, Moment { era, time, .. }: Moment) {
        let latest = if self.era.replace(era) == Some(era) { Time::NEVER } else { time };
        self.sweeps.values_mut().for_each(|as_of| *as_of = latest.min(*as_of));
        for (heard, subject) in &mut self.ages {
            *heard = time;
            if let Subject::Sweep(.., as_of) = subject {
                *as_of = latest.min(*as_of);
            }
        }
    }

    /// Forgets what no ticket can outlive. `logged` is the time of an entry and not an estimate, so
    /// nothing is forgotten while the sequencers are away.
    pub fn forget(&mut self, logged: Time) {
        // The second lifetime is slack for the member's estimate of the log's clock.
        let is_old = |(heard, _): &mut (Time, Subject)| *heard + 2 * TICKET_LIFETIME < logged;
        while let Some((_, subject)) = self.ages.pop_front_if(is_old) {
            match subject {
                Subject::Order(id) => _ = self.orders.remove(&id),
                Subject::Sweep(trader, scope, as_of) => {
                    if self.sweeps.get(&(trader, scope)) == Some(&as_of) {
                        self.sweeps.remove(&(trader, scope));
                    }
                }
            }
        }
    }
}
