//! The shells between the core and the rest of the node: they tell it of its surroundings, and run
//! its errands to the log and the ledger.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use veil_api::ledger::LedgerClient;
use veil_market::{Era, Time};
use veil_node::{LedgerTip, SteadyClock};
use veil_replication::{Leadership, ProposeError, Replica};

use crate::builders::Builders;
use crate::continuity::Continuity;
use crate::core::{FinalBlocks, Input, KeyCheck, ShownReceipt, Surroundings, Testimony};
use crate::driver::{CoreHandle, IoRequest};
use crate::eras::{self, Eras};
use crate::ledger_clock::LedgerClock;
use crate::log::Codec;
use crate::ordering::OrderingState;
use crate::saved_rules::{CopyDates, RulesFile, SavedRules};

const TICK: Duration = Duration::from_millis(20);
const RULES_RETRY: Duration = Duration::from_secs(1);
const BUSY_PAUSE: Duration = Duration::from_millis(1);
const PURGE_BLOCKS: u32 = 10;

/// Where each part of the core's [`Surroundings`] comes from.
pub struct Senses {
    pub replica: Replica<()>,
    pub leadership: watch::Receiver<Leadership>,
    pub ledger: watch::Receiver<(Option<LedgerTip>, FinalBlocks)>,
    pub builders: Arc<Builders>,
    pub testimony: watch::Receiver<Testimony>,
    pub short_of_room: watch::Receiver<bool>,
    pub holds_receipt_key: KeyCheck,
    pub directory: Arc<veil_api::orders::DirectoryCopy>,
    pub clock: SteadyClock,
    pub saved_rules: watch::Receiver<Arc<SavedRules>>,
}

impl Senses {
    /// The latest receipt that the group is known to have given, until the log has been found whole.
    /// After that, it would only make a follower doubt each time that it is a moment behind.
    fn receipt_in_memos(&self) -> Option<ShownReceipt> {
        let [height, position] =
            self.replica.milestone().filter(|_| !self.replica.is_unbroken())?;
        Some(ShownReceipt { height: height.try_into().ok()?, position })
    }

    pub async fn tick(mut self, core: CoreHandle) -> Infallible {
        let mut led = false;
        loop {
            let leading = self.leadership.borrow_and_update().leading;
            if std::mem::replace(&mut led, leading.is_some()) != led {
                tracing::info!(leading, "the lead has changed");
            }
            if let Some(summary) = &*core.summary.borrow() {
                *self.builders.cleared.lock() = summary.cleared_builders.clone();
            }
            let (ledger, final_blocks) = self.ledger.borrow_and_update().clone();
            let mut testimony = *self.testimony.borrow_and_update();
            testimony.latest = testimony.latest.max(self.receipt_in_memos());
            let surroundings = Surroundings {
                leading,
                ledger,
                final_blocks,
                reign: self.replica.reign(),
                is_unbroken: self.replica.is_unbroken(),
                has_gone_back: self.replica.has_gone_back(),
                holdings: self.builders.holdings.at(std::time::Instant::now()),
                testimony,
                outlook: self.builders.choose(led),
                short_of_room: *self.short_of_room.borrow(),
                holds_receipt_key: self.holds_receipt_key.clone(),
                unix_time: self.clock.unix_time(),
                directory: self.directory.clone(),
                saved_rules: self.saved_rules.borrow().clone(),
            };
            let may_mark = !surroundings.is_unbroken && self.leadership.borrow().ready;
            core.send(Input::Tick(surroundings)).await;
            // After the read, the summary covers all that this replica has caught up with.
            if may_mark && core.read(|_| ()).await.is_some() {
                let is_sure = core.summary.borrow().as_ref().is_some_and(|it| it.doubt.is_none());
                if is_sure {
                    self.replica.mark_unbroken().await;
                }
            }
            tokio::select! {
                Ok(()) = self.leadership.changed() => {}
                Ok(()) = self.ledger.changed() => {}
                Ok(()) = self.testimony.changed() => {}
                () = tokio::time::sleep(TICK) => {}
            }
        }
    }
}

pub async fn run(
    mut io_requests: mpsc::UnboundedReceiver<IoRequest>,
    core: CoreHandle,
    codec: Codec,
    replica: Replica<()>,
    ledger: LedgerClient,
    clock: LedgerClock,
    evidence: (Eras, Continuity),
) -> Infallible {
    let mut reads = JoinSet::new();
    while let Some(io_request) = io_requests.recv().await {
        while reads.try_join_next().is_some() {}
        match io_request {
            IoRequest::Propose { epoch, command } => {
                propose(&replica, epoch, codec.encode(&command)).await;
            }
            IoRequest::ProposeForTable(entry) => {
                propose(&replica, entry.epoch, codec.encode_for_table(&entry)).await;
            }
            IoRequest::LookForBreak { epoch, since, era } => {
                let (replica, clock, core) = (replica.clone(), clock.clone(), core.clone());
                reads.spawn(look_for_break(
                    replica,
                    clock,
                    evidence.clone(),
                    (epoch, since, era),
                    core,
                ));
            }
            IoRequest::ReadInbox { from } => {
                reads.spawn(read_inbox(ledger.clone(), from, core.clone()));
            }
        }
    }
    std::future::pending().await
}

/// Any other failure than a full queue ends the epoch, which the core hears of.
async fn propose(replica: &Replica<()>, epoch: u64, entry: Bytes) {
    let propose = || replica.propose_in(epoch, entry.clone()).now_or_never();
    while matches!(propose(), Some(Err(ProposeError::Busy))) {
        tokio::time::sleep(BUSY_PAUSE).await;
    }
}

async fn look_for_break(
    replica: Replica<()>,
    clock: LedgerClock,
    (eras, continuity): (Eras, Continuity),
    (epoch, since, era): (u64, Option<u64>, Era),
    core: CoreHandle,
) {
    let (has_latest_disks, has_kept_running) = match since {
        None => (false, false),
        Some(index) => {
            let has_kept_running = either(continuity.is_kept(), eras.has_ledger_kept_running());
            let (has_memos, has_kept_running) =
                tokio::join!(replica.is_unbroken_since(index), has_kept_running);
            let is_latest = has_memos && eras.is_latest(era).await;
            let cause = match (has_memos, is_latest, has_kept_running) {
                (false, ..) => Some("no majority of sequencers kept running"),
                (_, false, _) => Some("the sequencers have run from other disks"),
                (.., false) => {
                    Some("neither the sequencers nor the ledger kept a running majority")
                }
                _ => None,
            };
            cause.inspect(|cause| tracing::warn!("{cause}, so any open orders are suspended"));
            (is_latest, has_kept_running)
        }
    };
    let is_unbroken = has_latest_disks && has_kept_running;
    let next_era = if is_unbroken {
        eras::after_loss(era)
    } else {
        let leads = || replica.leadership().borrow().leading == Some(epoch);
        let next_era = async {
            if !has_latest_disks {
                return eras.after_break(era, leads).await;
            }
            let suspended = core.read(|it| it.orders().table().suspended_rows()).await?;
            Some(eras::after_stop(era, suspended).await)
        };
        // The clock is read again, as this machine may have been suspended since the last reading.
        let (next_era, ()) = tokio::join!(next_era, clock.read());
        let Some(next_era) = next_era else { return };
        next_era
    };
    let time = clock.confirmed_time().await;
    core.send(Input::LookedForBreak { epoch, is_unbroken, time, next_era }).await;
}

/// It does not wait for the other once one is true.
async fn either(first: impl Future<Output = bool>, second: impl Future<Output = bool>) -> bool {
    tokio::select! {
        biased;
        true = first => true,
        true = second => true,
        else => false,
    }
}

async fn read_inbox(ledger: LedgerClient, from: u64, core: CoreHandle) {
    let read = ledger.inbox(from).await;
    let read = read.inspect_err(|error| tracing::warn!("cannot read the inbox: {error}"));
    let entries = read.into_iter().flatten().map(|arrival| arrival.entry).collect();
    core.send(Input::InboxRead { from, entries }).await;
}

/// Copies the markets' rules to `file` whenever the log's are later than those that it has. It forgets the copy
/// that the replica `found` at its start once that has turned out to be misdated.
pub async fn save_rules(
    core: CoreHandle,
    file: RulesFile,
    saved: watch::Sender<Time>,
    found: watch::Sender<Arc<SavedRules>>,
    clock: SteadyClock,
) -> Infallible {
    let copy = |ordering: &OrderingState| {
        let orders = ordering.orders();
        SavedRules { set_at: orders.record.rules_set_at, markets: orders.table().markets() }
    };
    let mut dates = CopyDates::new(*saved.borrow());
    loop {
        tokio::time::sleep(TICK).await;
        let now = Time(0) + clock.unix_time();
        let set_at = core.summary.borrow().as_ref().map(|summary| summary.table.rules_set_at);
        if dates.is_outdated(set_at.unwrap_or_default(), now)
            && let Some(rules) =
                core.read(copy).await.filter(|it| dates.is_outdated(it.set_at, now))
        {
            let (file, set_at) = (file.clone(), rules.set_at);
            let written = veil_host::blocking(move || file.write(rules)).await;
            // The log has the rules, so a failed copy holds up nobody.
            let is_first_try = saved.send_replace(set_at) != set_at;
            if let Ok(Err(error)) = written {
                if is_first_try {
                    tracing::warn!("cannot keep a copy of the markets' rules: {error}");
                }
                tokio::time::sleep(RULES_RETRY).await;
            } else if dates.note_written(set_at) {
                found.send_replace(Arc::default());
            }
        }
    }
}

/// The log and the last snapshot still hold the private data of settled batches. Load replaces
/// them soon, and this does so on a quiet replica. The log is cut one snapshot late, so it takes two, and a
/// third in case the first left part of its file uncovered.
pub async fn purge_settled(
    core: CoreHandle,
    replica: Replica<()>,
    block_time: Duration,
) -> Infallible {
    let (mut earlier, mut grown) = ([0; 3], 0.0);
    loop {
        tokio::time::sleep(block_time * PURGE_BLOCKS).await;
        let Some(now) = core.summary.borrow().as_ref().map(|it| it.final_batches) else { continue };
        let before = std::mem::replace(&mut grown, replica.log_growth());
        // Load has just set one off. Another would come on every replica at the same moment.
        if grown - before >= 1.0 {
            continue;
        }
        if now > earlier[0] {
            replica.erase_log().await;
        }
        earlier = [earlier[1], earlier[2], now];
    }
}
