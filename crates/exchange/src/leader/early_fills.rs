//! Telling traders of a fill as soon as it has a receipt, one commit before the book lists it.
//!
//! The match is in the log, so a new leader would get the same receipt. A fill is told early only if
//! the entry that is being gathered will list it with that very index. So whatever its trader asks
//! afterwards is answered from a book that has it.

use std::collections::BTreeSet;

use foldhash::HashMap;
use veil_api::exchange::{Event, Fill};
use veil_protocol::PublicKey;

use crate::engine::{MatchId, OrderKey};

#[derive(Default)]
pub struct EarlyFills {
    unanswered: BTreeSet<MatchId>,
    /// How many fills of each open order have been told, if any have in this term.
    told: HashMap<OrderKey, u32>,
}

impl EarlyFills {
    pub fn expect(&mut self, id: MatchId) {
        self.unanswered.insert(id);
    }

    /// Takes the `fills` that the answer to a match makes if all before it went well. Returns the
    /// events that are certain.
    pub fn answer(
        &mut self,
        id: MatchId,
        fills: Vec<(PublicKey, Fill)>,
    ) -> Vec<(PublicKey, Event)> {
        self.unanswered.remove(&id);
        // The engine takes a market's answers in order.
        let is_first = self.unanswered.range(MatchId { number: 0, ..id }..id).next().is_none();
        let next = fills.into_iter().filter(|(trader, fill)| {
            let key = OrderKey { trader: *trader, id: fill.order };
            let is_next = is_first && self.told.get(&key).map_or(0, |told| *told) == fill.index;
            is_next.then(|| self.told.insert(key, fill.index + 1)).is_some()
        });
        next.map(|(trader, fill)| (trader, Event::Filled(fill.into()))).collect()
    }

    /// Whether an event of the engine's has yet to be told.
    pub fn is_news(&mut self, (trader, event): &(PublicKey, Event)) -> bool {
        let key = |id| OrderKey { trader: *trader, id };
        match event {
            Event::Filled(fill) => {
                let told = self.told.entry(key(fill.order)).or_default();
                std::mem::replace(told, (fill.index + 1).max(*told)) <= fill.index
            }
            Event::Ended(report) => {
                self.told.remove(&key(report.id));
                true
            }
            _ => true,
        }
    }
}
