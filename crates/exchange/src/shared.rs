//! What a member's threads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use veil_market::{ExchangeId, TABLE_ROWS_MAX, Term, Time};
use veil_node::LOST_FINAL_BLOCKS;
use veil_protocol::ChainId;

use crate::audience::Audience;
use crate::bulletin::Bulletin;
use crate::counts::Counts;
use crate::distance::Distance;
use crate::overload::Overload;
use crate::reach::Reach;

pub struct Shared {
    pub chain: ChainId,
    pub exchange: ExchangeId,
    pub audience: Audience,
    pub bulletin: watch::Sender<Bulletin>,
    /// It has a permit for each `Open` that the sequencers' credit still allows.
    pub credit: Arc<Semaphore>,
    pub overload: Arc<Mutex<Overload>>,
    pub fitness: watch::Sender<Fitness>,
    /// The sequencers' leader has signed a final block for this member.
    pub block_signed: Notify,
    pub reach: Mutex<Reach>,
    pub distance: Mutex<Distance>,
    /// How long its last listing took. That goes through the log, and waits for no check of an order.
    pub log_round_trip: Mutex<Duration>,
    /// The exchange's share of the order table's open rows, by its last listing.
    pub row_share: AtomicUsize,
    /// The time of the last entry or image that the book has taken, and when it came.
    pub applied: Mutex<Option<(Time, Instant)>>,
    /// The first and the last of a run of terms. This member has led all but perhaps the first.
    pub run_of_terms: Mutex<Option<[Term; 2]>>,
    /// Whether it has compared its candles with every member that it can reach, since it started.
    pub has_all_candles: AtomicBool,
    pub counts: Counts,
}

/// What stands between this member and the lead.
pub struct Fitness {
    /// Why it does not follow the log.
    pub not_following: Option<String>,
    /// Why it has no claim at the sequencers' leader.
    pub not_claiming: Option<String>,
    /// Another member could lead, and is better reached by callers or nearer to the sequencers.
    pub gives_way: bool,
    /// The ledger lacks a final block that this member has seen.
    pub misses_blocks: bool,
}

impl Fitness {
    /// Whether it must make no claim, though the sequencers would take one.
    pub fn stands_aside(&self) -> bool {
        self.gives_way || self.misses_blocks
    }
}

impl Shared {
    pub fn new(chain: ChainId, exchange: ExchangeId) -> Self {
        let starting = || Some("none has answered yet".into());
        let fitness = Fitness {
            not_following: starting(),
            not_claiming: starting(),
            gives_way: false,
            misses_blocks: false,
        };
        Self {
            chain,
            exchange,
            audience: Audience::default(),
            bulletin: watch::Sender::default(),
            credit: Arc::new(Semaphore::new(0)),
            overload: Arc::new(Mutex::new(Overload::new(Instant::now()))),
            fitness: watch::Sender::new(fitness),
            block_signed: Notify::new(),
            reach: Mutex::default(),
            distance: Mutex::default(),
            log_round_trip: Mutex::default(),
            row_share: AtomicUsize::new(TABLE_ROWS_MAX as usize),
            applied: Mutex::default(),
            run_of_terms: Mutex::default(),
            has_all_candles: AtomicBool::new(false),
            counts: Counts::new(),
        }
    }

    pub fn is_leading(&self) -> bool {
        self.bulletin.borrow().term().is_some()
    }

    /// `None` until it has followed the log.
    pub fn log_time(&self) -> Option<Time> {
        self.applied.lock().map(|(time, heard)| time + heard.elapsed())
    }

    /// This member has begun a `term`.
    pub fn note_term(&self, term: Term, previous: Option<Term>) {
        let mut run = self.run_of_terms.lock();
        let first = run.filter(|[_, last]| Some(*last) == previous).map(|[first, _]| first);
        *run = Some([first.or(previous).unwrap_or(term), term]);
    }

    /// Whether it leads, and no other member has led after the `term` that it led itself.
    pub fn has_led_since(&self, term: Term) -> bool {
        let run = *self.run_of_terms.lock();
        let is_in_run = |[first, last]: [Term; 2]| {
            term.era == last.era && (first.began..=last.began).contains(&term.began)
        };
        self.is_leading() && run.is_some_and(is_in_run)
    }

    /// Its usual round trip to the sequencers' leader, while it has a claim there.
    pub fn round_trip(&self) -> Option<Duration> {
        let fitness = self.fitness.borrow();
        self.distance
            .lock()
            .median()
            .filter(|_| fitness.not_claiming.is_none() && !fitness.stands_aside())
    }

    /// What it needs before it could lead.
    pub fn waiting_for(&self) -> Option<String> {
        let fitness = self.fitness.borrow();
        if fitness.misses_blocks {
            return Some(LOST_FINAL_BLOCKS.into());
        }
        let cause = fitness.not_following.as_ref().or(fitness.not_claiming.as_ref());
        cause.filter(|_| !self.is_leading()).map(|cause| format!("the sequencers ({cause})"))
    }
}
