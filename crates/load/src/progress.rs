//! How far a run has come.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// The stages of a run, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// Deposits are on their way to being final.
    #[default]
    Depositing,
    /// The sequencer is taking the deposits in.
    Activating,
    /// Makers are placing the orders that stand when the run starts.
    Placing,
    /// Idle clients are connecting.
    Connecting,
    Trading,
    /// Every trade has been answered, and some are not final yet.
    Settling,
    /// Balances are being rebuilt from the ledger.
    Recovering,
}

/// Published a few times a second.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub phase: Phase,
    /// How much of the current phase is done, until trading starts.
    pub funded_percent: u8,
    pub offered: u64,
    pub receipted: u64,
    pub refused: u64,
    pub finalized: u64,
    /// Splits and merges.
    pub moves: u64,
    /// The p50 and the p99 of the waits for the last few seconds' receipts.
    pub recent_waits: Option<[Duration; 2]>,
    /// The p50 and the p99 of the waits from receipt to final, for the trades that were last seen final.
    pub recent_finality: Option<[Duration; 2]>,
    pub last_refusal: Option<String>,
    /// How often each promise has been broken so far.
    pub broken: BTreeMap<String, u64>,
}

impl Progress {
    /// Publishes how far a `phase` before the trading has come.
    pub(crate) fn prepare(progress: &watch::Sender<Self>, phase: Phase, done: usize, total: usize) {
        let funded_percent = (100 * done / total.max(1)) as u8;
        let now = Self { phase, funded_percent, ..Self::default() };
        progress.send_if_modified(|before| std::mem::replace(before, now.clone()) != now);
    }

    /// Does the `work`, unless nothing is published for so long.
    pub(crate) async fn unless_stuck<T>(
        progress: &watch::Sender<Self>,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut changes = progress.subscribe();
        let stuck = async { while timeout(patience, changes.changed()).await.is_ok() {} };
        tokio::select! {
            done = work => Some(done),
            () = stuck => None,
        }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { phase, funded_percent, offered, receipted, refused, finalized, moves, .. } =
            self;
        match phase {
            Phase::Depositing => write!(f, "funding: {funded_percent}% of deposits are final"),
            Phase::Activating => write!(f, "funding: {funded_percent}% of deposits can be spent"),
            Phase::Placing => write!(f, "filling the books: {funded_percent}% of orders stand"),
            Phase::Connecting => {
                write!(f, "connecting: {funded_percent}% of clients have an answer")
            }
            Phase::Trading => {
                write!(f, "trading: {offered} offered, {receipted} receipted, {refused} refused")?;
                write!(f, ", {finalized} final, {moves} moves")?;
                if let Some([p50, p99]) = self.recent_waits {
                    write!(f, "; lately p50 {p50:.1?}, p99 {p99:.1?}")?;
                }
                if let Some([p50, p99]) = self.recent_finality {
                    write!(f, "; to final p50 {p50:.1?}, p99 {p99:.1?}")?;
                }
                self.last_refusal
                    .iter()
                    .try_for_each(|reason| write!(f, "; last refusal: {reason}"))
            }
            Phase::Settling => write!(f, "settling: {finalized} of {receipted} receipts are final"),
            Phase::Recovering => write!(f, "rebuilding every trader's balances from the ledger"),
        }?;
        self.broken
            .iter()
            .try_for_each(|(promise, times)| write!(f, "; BROKEN ({times}): {promise}"))
    }
}
