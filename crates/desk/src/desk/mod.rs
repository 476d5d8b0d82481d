//! The state machine. Inputs only change what the desk knows or wants, and *stir* the orders that
//! they concern. A poll then takes the next step of each stirred order.
//!
//! | Files | Do |
//! |---|---|
//! | `calls`, `placing`, `dating`, `slippage`, `quoting`, `cancelling`, `sweeping`, `permitting` | Turn calls into orders and wishes |
//! | `links`, `answers`, `going_back`, `following`, `conferring` | Take in what exchanges, the log, gateways and the rest of the wallet say |
//! | `advancing`, `stating`, `outcomes`, `accounting` | Take an order's next step, state it if it is a quote, answer its calls, and index it |
//! | `spacing`, `waiting`, `funding`, `affording`, `replacing`, `signing`, `sealing`, `chores` | Keep to an overloaded exchange's spacing, queue for a note, choose one, check that its moves can be paid, sign on it, seal the order, and make moves |
//! | `requests`, `searching`, `looking` | Ask the log, the gateways and the exchanges until they answer |
//! | `taking_back` | Undo the actions of broken receipts |

mod accounting;
mod advancing;
mod affording;
mod answers;
mod calls;
mod cancelling;
mod chores;
mod conferring;
mod dating;
mod following;
mod funding;
mod going_back;
mod importing;
mod links;
mod looking;
mod outcomes;
mod permitting;
mod placing;
mod quoting;
mod reading;
mod replacing;
mod requests;
mod resuming;
mod sealing;
mod searching;
mod signing;
mod slippage;
mod spacing;
mod state;
mod stating;
mod sweeping;
mod taking_back;
mod waiting;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::following::News;
pub use self::state::Desk;
use self::state::{Calls, Payments, Respite, Search};
use crate::clock::Clock;
use crate::io::{Input, Output, Setup};
use crate::names::trader_key;
use crate::notes::{Holder, Kept, Notes};
use crate::orders::Orders;
use crate::record::{Journal, Record};
use crate::round_trip::RoundTrip;

/// While anything waits for what no input will announce, the desk looks again this often.
const TICK: Duration = Duration::from_millis(50);

impl Desk {
    /// Starts from the latest checkpoint and the `records` after it, or from all of them if there
    /// has been none. `now` is by any clock that never goes back.
    pub fn start(setup: Setup, records: &[Record], now: Duration) -> Self {
        let Setup { seed, chain, folder, entropy, time_of_day, history } = setup;
        let mut rng = StdRng::from_seed(entropy);
        let mut desk = Self {
            trader: trader_key(&seed, chain.charter.chain()),
            seed,
            chain,
            agreed_keys: BTreeMap::new(),
            folder,
            now,
            clock: Clock::new(time_of_day, now),
            horizon: None,
            first_term: None,
            stamps: VecDeque::new(),
            notes: Notes::default(),
            orders: Orders::default(),
            quotes: BTreeMap::new(),
            keeps_signed_sizes: false,
            journal: Journal::new(history, records),
            outputs: Vec::new(),
            advancing: Vec::new(),
            extensions: BTreeMap::new(),
            links: BTreeMap::new(),
            spacers: BTreeMap::new(),
            calls: Calls::default(),
            queues: BTreeMap::new(),
            respite: Respite::default(),
            round_trip: RoundTrip::default(),
            waits: 0,
            chores: BTreeMap::new(),
            doubts_gateways_until: Duration::ZERO,
            are_gateways_silent: false,
            errands: BTreeMap::new(),
            asks: BTreeMap::new(),
            search: Search { is_wanted: true, ..Search::default() },
            payments: Payments::default(),
            is_frozen: false,
            guard: None,
            cover: None,
            // Two devices must not take each other's replies for their own.
            counter: rng.random::<u64>() >> 1,
            rng,
        };
        desk.load(records);
        desk
    }

    /// Takes one input. Follow any number of them with [`Self::poll`].
    pub fn handle(&mut self, input: Input, now: Duration) {
        self.now = self.now.max(now);
        match input {
            Input::Call(call) => self.take_call(call, None),
            Input::LimitedCall(call, permit) => self.take_call(call, Some(permit)),
            Input::Revoke(permit) => self.revoke(permit),
            Input::Guard(is_on) => self.set_guard(is_on),
            Input::WithdrawGuard => self.cover_orders(None),
            Input::Exchange(stream, message) => self.hear(stream, message, None),
            Input::Checked(stream, checked) => self.hear(stream, checked.message, checked.signer),
            Input::Spacing(stream, spacing) => self.take_spacing(stream, spacing),
            Input::Closed(stream) => {
                self.spacers.remove(&stream);
                self.lose(stream);
            }
            Input::Answer(answer) => self.take_answer(*answer, None),
            Input::Receipted(action, receipt) => {
                self.follow_receipted(&action, &receipt, News::Pushed);
            }
            Input::Settled(action) => {
                self.follow(action.legs(), None, None, News::Sighted(None));
            }
            Input::Refused(nullifier) => self.drop_refused_chore(&nullifier),
            Input::LookedUp(number, spends) => {
                self.are_gateways_silent = false;
                self.take_spends(number, &spends);
            }
            Input::Found { note, exposure } => self.take_note(Kept::new(*note, exposure)),
            Input::Exited(name) => self.forget_note(&name),
            Input::Brief(briefing) => self.take_briefing(*briefing),
            Input::PaymentsRead(time) => self.payments.read = time,
            Input::GiveBack { loan, except } => {
                for key in self.notes.reserved_by(Holder::Loan(loan)) {
                    if self.notes.get(&key).is_some_and(|kept| !except.contains(&kept.name)) {
                        self.notes.set_holder(&key, None);
                    }
                }
            }
            Input::Import(legacy) => self.import(*legacy),
            Input::Chain(chain) => self.take_chain(*chain),
            Input::Synced(number) => self.journal.synced(number),
        }
    }

    /// Does all that can be done now, and says what the host is to do, in order.
    pub fn poll(&mut self, now: Duration) -> Vec<Output> {
        self.now = self.now.max(now);
        self.follow_early_fills();
        self.close_round();
        self.expire_calls();
        self.end_sweeps_reads();
        self.decide_calls();
        self.keep_guard();
        self.end_chores();
        self.orders.stir_due(self.now);
        self.advance_stirred();
        self.serve_waiters();
        self.send_settings();
        self.send_chores();
        self.pursue_search();
        self.send_requests();
        self.save();
        self.outputs.extend(self.journal.take_reports());
        std::mem::take(&mut self.outputs)
    }

    /// When to poll again if no input comes.
    pub fn wake_at(&self) -> Duration {
        let is_waiting = !(self.calls.undecided.is_empty()
            && self.queues.is_empty()
            && self.chores.is_empty()
            && self.errands.is_empty()
            && self.search.lookups.is_empty()
            && self.search.finished == self.search.started);
        let times = [
            is_waiting.then_some(self.now + TICK),
            self.respite.has_put_off.then_some(self.respite.until),
            self.orders.next_wake(),
            self.calls.deadlines.first().map(|(deadline, _)| *deadline),
            self.guard.map(|(_, due)| due).filter(|due| *due > self.now),
        ];
        times.into_iter().flatten().fold(self.next_round().max(self.now + TICK), Duration::min)
    }

    fn load(&mut self, records: &[Record]) {
        let notes = BTreeMap::from_iter(
            records.iter().flat_map(|record| &record.notes).map(|(key, kept)| (key, kept)),
        );
        notes.into_values().flatten().for_each(|kept| self.notes.add(kept.clone()));
        let orders = BTreeMap::from_iter(
            records.iter().flat_map(|record| &record.orders).map(|(id, order)| (id, order)),
        );
        for mut order in orders.into_values().flatten().cloned() {
            // An earlier start has had its exchange's word.
            order.work.rested = order.has_stood.then_some((order.log_id(), 0));
            self.admit(order);
        }
        self.notes.take_changes();
        self.orders.take_changes();
    }

    fn save(&mut self) {
        let changes = self.journal.close(self.notes.take_changes(), self.orders.take_changes());
        if let Some(record) = changes {
            self.outputs.push(Output::Append(Box::new(record)));
            if self.journal.take_checkpoint(self.notes.len() + self.orders.len()) {
                let checkpoint = Record {
                    notes: self.notes.checkpoint(),
                    orders: self.orders.checkpoint(),
                    ..self.journal.empty_record()
                };
                self.outputs.push(Output::Checkpoint(Box::new(checkpoint)));
            }
        }
        self.outputs.extend(self.journal.take_sync().map(Output::Sync));
    }
}
