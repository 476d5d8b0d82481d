//! Processes, and the loop that gives each its turns.
//!
//! A process is a Tokio runtime. Its turn lasts until it would wait for the operating system, and it
//! then says for how long. Whatever wakes one of its tasks from outside must also ask for a turn.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use super::identity::{CURRENT, MACHINES_MAX};
use super::{Machine, clock};

/// A process that keeps itself busy for this many rounds gives way, and that takes it some time.
const ROUNDS_MAX: u32 = 16;
const BUSY_TIME: Duration = Duration::from_micros(100);
const MILLISECOND: Duration = Duration::from_millis(1);

/// A bit for each machine.
static WOKEN: AtomicU32 = AtomicU32::new(0);
static TURN: Mutex<Turn> = Mutex::new(Turn { waker: None, rounds: 0, next: None });
static ORDERS: Mutex<Vec<(Machine, Order)>> = Mutex::new(Vec::new());

struct Turn {
    waker: Option<Waker>,
    rounds: u32,
    /// Set to end the turn: when the process wants its next one.
    next: Option<Duration>,
}

/// Carried out between turns.
pub(super) enum Order {
    Start(BoxFuture<'static, ()>),
    Pause(bool),
    /// Ends the process, if there is one, and then calls this.
    End(Box<dyn FnOnce() + Send>),
}

struct Process {
    runtime: Runtime,
    /// Its timers fall due whole milliseconds after this.
    started: Duration,
    next_turn: Duration,
    paused: bool,
}

pub(super) fn order(machine: Machine, order: Order) {
    ORDERS.lock().push((machine, order));
}

impl Machine {
    /// Gives its process a turn, because one of its tasks has been woken from outside.
    pub fn wake(self) {
        WOKEN.fetch_or(1 << self.0, Relaxed);
    }
}

/// The current process has nothing to do for `time`, or until it is woken.
pub(super) fn note_idle(time: Option<Duration>) {
    let mut turn = TURN.lock();
    turn.rounds += 1;
    turn.next = match time {
        Some(Duration::ZERO) if turn.rounds < ROUNDS_MAX => return,
        Some(Duration::ZERO) => Some(BUSY_TIME),
        time => Some(time.unwrap_or(Duration::MAX)),
    };
    if let Some(waker) = turn.waker.take() {
        waker.wake();
    }
}

/// Gives turns until `is_done`, or until nothing more can happen.
pub(super) fn run_until(mut is_done: impl FnMut() -> bool) {
    let mut processes: [Option<Process>; MACHINES_MAX] = [const { None }; _];
    while !is_done() {
        let orders = std::mem::take(&mut *ORDERS.lock());
        for (machine, order) in orders {
            CURRENT.store(machine.0, Relaxed);
            obey(order, &mut processes[machine.0]);
        }
        let (now, woken) = (clock::now(), WOKEN.load(Relaxed));
        let running = processes.iter_mut().enumerate().filter_map(|(machine, process)| {
            let process = process.as_mut().filter(|process| !process.paused)?;
            Some((
                if woken >> machine & 1 == 1 { now } else { process.next_turn },
                machine,
                process,
            ))
        });
        match running.filter(|(at, ..)| *at < Duration::MAX).min_by_key(|(at, ..)| *at) {
            Some((at, machine, process)) if at <= now => process.take_turn(machine),
            next if clock::advance(next.as_ref().map(|(at, ..)| *at)) => {}
            _ => break,
        }
    }
    // Their destructors would only take time, and change the files that are to be searched.
    std::mem::forget(processes);
}

fn obey(order: Order, slot: &mut Option<Process>) {
    match order {
        Order::Start(main) => {
            assert!(slot.is_none(), "a machine runs one process");
            let mut builder = Builder::new_current_thread();
            builder.on_thread_start(|| {
                eprintln!("a node used `spawn_blocking`; use `veil_host::blocking`");
                std::process::abort();
            });
            let runtime = builder.enable_all().build().expect("there are files to spare");
            runtime.spawn(main);
            let now = clock::now();
            *slot = Some(Process { runtime, started: now, next_turn: now, paused: false });
        }
        Order::Pause(paused) => slot.iter_mut().for_each(|process| process.paused = paused),
        Order::End(then) => {
            *slot = None;
            then();
            Machine::OUTSIDE.wake();
        }
    }
}

impl Process {
    fn take_turn(&mut self, machine: usize) {
        CURRENT.store(machine, Relaxed);
        *TURN.lock() = Turn { waker: None, rounds: 0, next: None };
        let idle = self.runtime.block_on(std::future::poll_fn(|context| {
            let mut turn = TURN.lock();
            turn.waker = Some(context.waker().clone());
            turn.next.map_or(Poll::Pending, Poll::Ready)
        }));
        WOKEN.fetch_and(!(1 << machine), Relaxed);
        let now = clock::now();
        let past_tick =
            Duration::from_nanos((now - self.started).subsec_nanos() as u64 % 1_000_000);
        let from = if idle < MILLISECOND { now } else { now - past_tick };
        self.next_turn = from.saturating_add(idle);
    }
}
