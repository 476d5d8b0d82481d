//! What the senders and the ledger's follower tell the recorder.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use veil_market::Cause;
use veil_protocol::{Height, Promise, Receipt, Refusal, hash_of};
use veil_wallet::PurseError;

use crate::workload::{Trade, Trader};

/// A trade's position in the order of falling due, from 0.
pub(crate) type Turn = u64;

pub(crate) enum Event {
    /// The next trades have fallen due.
    Due(Vec<Trade>),
    Answered {
        turn: Turn,
        departure: Departure,
        answer: Result<Receipt, Reason>,
    },
    /// A taker met a quote that was shown for another trade. Its answer follows.
    Strayed {
        turn: Turn,
        made: Trade,
    },
    /// A trade was undone through no fault of its own, and is being signed again.
    Replanned,
    /// One of a trader's splits or merges got a receipt.
    Moved {
        trader: Trader,
        receipt: Receipt,
    },
    /// Desks have signed this many moves for each cause.
    Signed(Vec<(veil_desk::MoveCause, u64)>),
    /// Makers changed their quotes on an exchange.
    Quoted(Quoted),
    /// Both sides of a fill that the book chose have checked it. The last fill of an order gives that
    /// order its receipt.
    Filled {
        trade: Trade,
        receipt: Receipt,
        is_last: bool,
    },
    /// An independent maker's call has been answered.
    Changed(Changed),
    /// An idle client has dialled again, and was answered after this long.
    Reconnected(Duration),
    /// An answer that no honest operator gives.
    Broken(String),
    /// Everything has been sent and answered.
    Finished,
    /// The next batch is final.
    Final(FinalBatch),
}

/// When a trade first got how far, if it did. Times count from the start of the run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Departure {
    /// The taker's wallet was asked to trade.
    pub asked: Option<Duration>,
    /// The trade left the tool.
    pub sent: Option<Duration>,
}

/// What one batch of changes did to the makers' quotes.
#[derive(Default)]
pub(crate) struct Quoted {
    /// Quotes that were signed and placed.
    pub signed: u64,
    pub repriced: u64,
    /// Whether it filled a quote, and then whether that had filled before.
    pub filled: Option<bool>,
    /// How long its answer took, if it waited for no receipt.
    pub wait: Option<Duration>,
}

/// What became of the quotes in one call, which cancelled all of them or none.
pub(crate) struct Changed {
    pub is_cancel: bool,
    pub done: u64,
    pub failed: u64,
    /// From when it was due.
    pub wait: Duration,
}

/// Why a trade has no receipt. The text has no numbers, so that reasons can be counted.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Reason {
    #[error("a trader does not hold enough")]
    Overdrawn,
    #[error("the maker and the taker are the same trader")]
    SameTrader,
    #[error(transparent)]
    Wallet(#[from] PurseError),
    #[error("{}", describe(.0))]
    Operator(Refusal),
    #[error("the exchange refused: {0}")]
    Exchange(String),
    #[error("the order had no fill: {0}")]
    Unfilled(Cause),
    #[error("the operator's receipt was not valid")]
    BadReceipt,
    #[error("{0}")]
    Broken(&'static str),
    #[error("the trades that it built on were refused again and again")]
    Undone,
}

fn describe(refusal: &Refusal) -> String {
    match refusal {
        Refusal::Unavailable { cause, .. } => cause.to_string(),
        Refusal::Expired { .. } => "an order expired".into(),
        other => other.to_string(),
    }
}

/// What the checks need of a final batch.
#[derive(Default)]
pub(crate) struct FinalBatch {
    pub number: u64,
    /// The height of the block that settled it.
    pub included: Height,
    /// When it was first seen to be final.
    pub at: Duration,
    /// The [`fingerprint`] of the promise that each action keeps.
    pub promises: Vec<u64>,
    /// Of its data, and of checking it.
    pub posted_bytes: u64,
    pub gas: u64,
    /// All else that the ledger has charged since the run began: groups' proofs, the posts' framing,
    /// and for a while the data of later batches.
    pub unassigned_bytes: u64,
    pub unassigned_gas: u64,
}

/// Stands for a promise in 8 bytes, so that millions can be kept until their receipts come.
pub(crate) fn fingerprint(promise: &Promise) -> u64 {
    u64::from_le_bytes(hash_of("veil/load/promise", promise).as_chunks().0[0])
}

/// Events with the time at which each was sent.
pub(crate) type Received = mpsc::Receiver<(Duration, Event)>;

/// Stamps each event with the time since the start of the run. The recorder does far less for an
/// event than its sender did, so the queue stays short.
#[derive(Clone)]
pub(crate) struct Events {
    pub start: Instant,
    sender: mpsc::Sender<(Duration, Event)>,
}

impl Events {
    /// Starts the run's clock.
    pub fn start() -> (Self, Received) {
        let (sender, receiver) = mpsc::channel();
        (Self { start: Instant::now(), sender }, receiver)
    }

    pub fn send(&self, event: Event) {
        // The recorder is gone only when the run is over.
        let _ = self.sender.send((self.start.elapsed(), event));
    }
}
