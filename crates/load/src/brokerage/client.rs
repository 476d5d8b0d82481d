//! One trader, whose desk runs only while it has work.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use veil_desk::{Exposure, Input};
use veil_protocol::{HeldNote, Seed};

use super::session::{Office, Session};
use crate::workload::Trader;

/// A desk that starts must first ask the log what it has missed, so it outlasts short pauses.
const LINGER: Duration = Duration::from_secs(30);
/// After this many jobs a desk is polled, however many more are waiting.
const JOBS_IN_A_ROW: usize = 64;

type Job = Box<dyn FnOnce(&mut Session) + Send>;

pub(super) struct Client {
    trader: Trader,
    seed: Seed,
    state: Mutex<State>,
}

enum State {
    Idle(Vec<(HeldNote, Exposure)>),
    /// The trades under way bound its jobs.
    Running(mpsc::UnboundedSender<Job>),
}

impl Client {
    pub fn new(trader: Trader, seed: Seed, deposits: Vec<HeldNote>) -> Self {
        let notes = deposits.into_iter().map(|note| (note, Exposure::Hidden)).collect();
        Self { trader, seed, state: Mutex::new(State::Idle(notes)) }
    }

    pub fn is_running(&self) -> bool {
        matches!(*self.state.lock(), State::Running(_))
    }

    /// Starts the desk if it is not running.
    pub fn give(self: &Arc<Self>, job: Job, office: &Arc<Office>) {
        let mut state = self.state.lock();
        if let State::Idle(notes) = &mut *state {
            let (jobs, waiting) = mpsc::unbounded_channel();
            office.desks.spawn(self.clone().run(office.clone(), std::mem::take(notes), waiting));
            *state = State::Running(jobs);
        }
        state.offer(job);
    }

    /// A desk that is not running misses them, and catches up when it starts.
    pub fn tell(&self, inputs: Vec<Input>) {
        let job =
            |session: &mut Session| inputs.into_iter().for_each(|input| session.handle(input));
        self.state.lock().offer(Box::new(job));
    }

    async fn run(
        self: Arc<Self>,
        office: Arc<Office>,
        notes: Vec<(HeldNote, Exposure)>,
        mut waiting: mpsc::UnboundedReceiver<Job>,
    ) {
        let mut session = Session::start(office.clone(), self.trader, self.seed.clone(), notes);
        let mut closing = pin!(office.closing.cancelled());
        let mut leaders = office.exchanges.leaders.subscribe();
        let mut linger = LINGER;
        let mut last_used = Instant::now();
        let mut jobs = Vec::new();
        loop {
            let is_idle = session.is_idle();
            // Even an idle desk must renew its guard, or the lapse would cancel its next order.
            let due = session.wake_at();
            let alarm = if is_idle { due.min(last_used + linger) } else { due };
            let mut inputs = Vec::new();
            tokio::select! {
                _ = waiting.recv_many(&mut jobs, JOBS_IN_A_ROW) => last_used = Instant::now(),
                Some(answers) = session.errands.next() => inputs = answers,
                // A wallet hears of a new leader at once, and takers wait until it has stated its quotes.
                Ok(()) = leaders.changed(), if !is_idle => {}
                () = &mut closing, if !linger.is_zero() => linger = Duration::ZERO,
                () = sleep_until(alarm) => {}
            }
            session.begin_turn();
            inputs.into_iter().for_each(|input| session.handle(input));
            jobs.drain(..).for_each(|job| job(&mut session));
            session.end_turn();

            if session.is_idle() && last_used.elapsed() >= linger {
                let mut state = self.state.lock();
                if waiting.is_empty() {
                    *state = State::Idle(session.notes());
                    return;
                }
            }
        }
    }
}

impl State {
    fn offer(&self, job: Job) {
        if let Self::Running(jobs) = self {
            // A running desk is gone only when its runtime is.
            let _ = jobs.send(job);
        }
    }
}
