//! The matching engine: no I/O, no clock and no randomness, so its commands rebuild it exactly.
//! Its hash maps are only ever searched, never walked.

mod admission;
mod answers;
mod book;
mod by_key;
mod command;
mod deal;
mod doubt;
mod ended;
mod fill_times;
mod flow;
mod forgeries;
mod import;
mod leases;
mod markets;
mod matching;
mod order;
mod pauses;
mod queries;
mod queue;
mod refusals;
mod repricing;
mod runs;
mod slots;
mod steps;
mod sweeps;
mod switches;
mod timers;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Ending, Event, OrderId, Rejection, Rules, fee_share};
use veil_chain::persistent::Map;
use veil_protocol::{ChainId, Fee, Height, PublicKey};

pub use self::admission::BOOK_WEIGHT_MAX;
use self::book::Book;
pub use self::command::{
    Command, Effects, Guards, MatchId, OperatorStatus, OrderKey, Receipted, Settings, Step, Swap,
};
pub use self::deal::{Deal, balances_after, posted_leg};
use self::ended::Ended;
use self::fill_times::FillTimes;
use self::flow::Flow;
pub use self::import::{EngineV2, EngineV3};
use self::leases::Leases;
pub use self::order::{LargeLinks, OpenOrder, Progress, Standing};
pub use self::queue::{Pair, Serial};
use self::runs::Runs;
use self::sweeps::Sweeps;
use self::timers::{Clock, Timers};

/// Every market of one exchange.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Engine {
    chain: ChainId,
    block_time_ms: u64,
    /// The flat fee of an action.
    fee: Fee,
    height: Height,
    clock: Clock,
    /// Counts orders, and so gives each its place in time.
    arrivals: u64,
    matches: u64,
    book: Book,
    ended: Ended,
    fill_times: FillTimes,
    /// Only the markets that have something under way.
    flows: BTreeMap<Pair, Flow>,
    timers: Timers,
    leases: Leases,
    sweeps: Sweeps,
    /// When each paused order resumes.
    pauses: Timers,
    /// The orders whose pauses ran out, each until its deadline or a cancel. One that then ends for
    /// its spent note can still be replaced.
    lapsed: Timers,
    /// The takers that have had a match refused since their last fill, and how many were barred for
    /// good. Entries up to version 3 kept no count, so it is `None` until a later leader has led.
    refused: Option<Map<OrderKey, u8>>,
    /// When a forged link was last found in each market.
    forgeries: Map<Pair, u64>,
    /// That of the last leader.
    reign: u64,
    runs: Runs,
    /// The latest of the chain's charter that a leader has gone by.
    revision: u64,
    settings: Option<Settings>,
    /// Only those that the operator has set.
    rules: Map<Pair, Rules>,
    /// The traders who had cancel on disconnect as the flag of release 0.3.0.
    legacy_disconnects: Map<PublicKey, ()>,
    #[borsh(skip)]
    effects: Effects,
}

impl Engine {
    pub fn new(genesis: &veil_protocol::Genesis) -> Self {
        Self {
            chain: genesis.rules().chain,
            block_time_ms: genesis.ledger.block_time_ms.into(),
            fee: genesis.fee,
            height: 0,
            clock: Clock::default(),
            arrivals: 0,
            matches: 0,
            book: Book::default(),
            ended: Ended::default(),
            fill_times: FillTimes::default(),
            flows: BTreeMap::new(),
            timers: Timers::default(),
            leases: Leases::default(),
            sweeps: Sweeps::default(),
            pauses: Timers::default(),
            lapsed: Timers::default(),
            refused: None,
            forgeries: Map::default(),
            reign: 0,
            runs: Runs::default(),
            revision: 0,
            settings: None,
            rules: Map::default(),
            legacy_disconnects: Map::default(),
            effects: Effects::default(),
        }
    }

    /// A copy that is good only for encoding. It shares nearly all of its memory, so taking a
    /// snapshot holds little up.
    pub fn for_saving(&self) -> Self {
        Self {
            book: self.book.for_saving(),
            ended: self.ended.for_saving(),
            fill_times: self.fill_times.clone(),
            flows: self.flows.clone(),
            timers: self.timers.clone(),
            leases: self.leases.for_saving(),
            sweeps: self.sweeps.clone(),
            pauses: self.pauses.clone(),
            lapsed: self.lapsed.clone(),
            refused: self.refused.clone(),
            forgeries: self.forgeries.clone(),
            runs: self.runs.clone(),
            settings: self.settings.clone(),
            rules: self.rules.clone(),
            legacy_disconnects: self.legacy_disconnects.clone(),
            effects: Effects::default(),
            ..*self
        }
    }

    /// What a member would restore from a snapshot, which must find every order as this one does.
    #[cfg(test)]
    pub fn restored(&self) -> Self {
        let restored: Self =
            borsh::from_slice(&borsh::to_vec(&self.for_saving()).unwrap()).unwrap();
        assert!(restored.book.has_lists_of(&self.book));
        restored
    }

    /// Returns the orders that a [`Command::CancelAll`] cancelled. A command that is rejected
    /// changes nothing.
    pub fn apply(&mut self, command: Command) -> Result<Vec<OrderId>, Rejection> {
        match command {
            Command::Place { .. } | Command::Renew { .. } | Command::Reprice { .. } => {
                self.take_old_step(command, None);
            }
            Command::Under { lease, command, .. } => self.take_old_step(*command, Some(lease)),
            Command::Cancel(key) | Command::Resolve(key) => {
                self.effects.touched.push(key);
                match (self.book.find(&key), command) {
                    (Some(serial), Command::Cancel(_)) => self.end(serial, Ending::Cancelled),
                    (Some(_), _) => {}
                    (None, Command::Cancel(_)) => {
                        self.lapsed.stop(key.timer());
                        self.ended.bar(key);
                    }
                    (None, _) => self.ended.bar(key),
                }
            }
            Command::CancelAll { trader, market } => {
                return Ok(self.end_all(trader, market, Ending::Cancelled));
            }
            Command::CancelAfter { trader, ms } => self.set_timer((trader, 0), ms)?,
            Command::CancelAfterOn { trader, timer, ms } => self.set_timer((trader, timer), ms)?,
            Command::Lease { trader, id, step } => self.step_lease(trader, id, step)?,
            Command::Steps { trader, guards, steps } => self.take_steps(trader, guards, steps),
            Command::Pause(key) => self.pause(key),
            Command::Resume(key) => self.resume_order(key),
            Command::Lead { reign, is_copy } => {
                self.refused.get_or_insert_default();
                // The log may have lost entries, and any of those may have been a cancel.
                let is_short = std::mem::replace(&mut self.reign, reign) != reign || is_copy;
                if is_short || !self.has_live_orders() {
                    self.end_doubt(!is_short);
                }
            }
            Command::Verdict { is_whole } => self.end_doubt(is_whole),
            Command::Revision(revision) => self.revision = self.revision.max(revision),
            Command::Frozen => self.end_every_order(Ending::Frozen),
            Command::Configure(settings) => self.configure(settings),
            Command::ChangeRules(change) => self.change_rules(change),
            Command::LegacyFlag { trader, wanted: true } => {
                _ = self.legacy_disconnects.insert(trader, ())
            }
            Command::LegacyFlag { trader, wanted: false } => {
                _ = self.legacy_disconnects.remove(&trader)
            }
            Command::LegacyDisconnect(trader) => {
                if self.legacy_disconnects.remove(&trader).is_some() {
                    self.end_all(trader, None, Ending::Cancelled);
                }
            }
            Command::Adopt { former, trader } => self.adopt(former, trader),
            Command::Answer(id, answer) => self.answer(id, answer),
            Command::Status(status) => self.observe(status),
            Command::Gone(note) => {
                // The order's own fill may be what spent it, or the move for its replacement.
                let is_idle = |it: &_| self.book[*it].in_flight == 0 && !self.is_order_paused(*it);
                let idle = self.book.holder_of(&note).filter(is_idle);
                idle.into_iter().for_each(|serial| self.end(serial, Ending::NoteSpent));
            }
        }
        Ok(Vec::new())
    }

    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }

    fn observe(&mut self, OperatorStatus { height, accepting, fee }: OperatorStatus) {
        self.expire(height);
        if std::mem::replace(&mut self.fee, fee) < fee {
            let short = self.book.orders(0).filter(|(_, it)| fee_share(it.fee) < fee_share(fee));
            for serial in short.map(|(serial, _)| serial).collect::<Vec<_>>() {
                self.end(serial, Ending::FeeRaised);
            }
        }
        if accepting {
            self.resume_markets();
        }
    }

    fn resume_markets(&mut self) {
        let paused = self.flows.iter().filter(|(_, flow)| flow.paused.is_some());
        for pair in paused.map(|(pair, _)| *pair).collect::<Vec<_>>() {
            self.resume(pair);
        }
    }

    fn expire(&mut self, height: Height) {
        self.height = self.height.max(height);
        while let Some(serial) = self.book.first_expired(self.height) {
            self.end(serial, Ending::Expired);
        }
    }

    /// An order moves once, so that passing orders back and forth cannot keep the engine busy.
    fn adopt(&mut self, former: PublicKey, trader: PublicKey) {
        while let Some(key) = self.next_to_adopt(former, trader, false) {
            self.book.hand_over(key, trader);
        }
        while let Some(key) = self.next_to_adopt(former, trader, true) {
            self.ended.hand_over(key, trader);
        }
    }

    /// Stops matching the order. It closes once its matches are answered.
    fn end(&mut self, serial: Serial, ending: Ending) {
        if ending != Ending::NoteSpent {
            self.lapsed.stop(self.book[serial].key.timer());
        }
        self.book.end(serial, ending);
        self.close_if_over(serial);
    }

    fn close_if_over(&mut self, serial: Serial) {
        let order = &self.book[serial];
        self.effects.touched.push(order.key);
        self.effects.markets.push(order.place.pair);
        let Some(ending) = order.outcome() else { return };
        let order = self.book.remove(serial);
        self.leases.forget(&order.key);
        self.pauses.stop(order.key.timer());
        if ending != Ending::NoteSpent {
            self.lapsed.stop(order.key.timer());
        }
        self.forget_refusals(order.key);
        if let Some(flow) = self.flows.get_mut(&order.place.pair) {
            flow.forget(order.place.arrival);
        }
        let trader = order.key.trader;
        self.effects.events.push((trader, Event::Ended(self.ended.add(order, ending))));
    }
}
