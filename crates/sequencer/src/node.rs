//! The parts of a running replica that its services share.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::watch;
use tonic::Status;
use veil_api::ledger::LedgerClient;
use veil_api::sequencer::{BatchCounts, SequencerStatus};
use veil_builder::{Builder, RecoveryRoom};
use veil_host::Workers;
use veil_monitor::Counter;
use veil_node::{DiskWatch, LedgerTip, SteadyClock};
use veil_protocol::{ChainId, Height, PostedAction, Receipt, Unavailable};
use veil_replication::Replica;

use crate::archive::Archive;
use crate::batch_reader::BatchReader;
use crate::builders::Builders;
use crate::continuity::Continuity;
use crate::driver::CoreHandle;
use crate::eras::Eras;
use crate::history::History;
use crate::links::{Callers, ExchangeLinks};
use crate::log::Codec;
use crate::ordering::Placement;
use crate::peers::Peers;
use crate::receipt_signer::{LacksKey, ReceiptSigner};
use crate::second_check::SecondCheck;
use crate::witnesses::Witnesses;

const LOADING_WAIT: Duration = Duration::from_secs(1);

pub struct Node {
    pub chain: ChainId,
    pub block_time: Duration,
    pub clock: SteadyClock,
    pub codec: Codec,
    pub core: CoreHandle,
    pub replica: Replica<()>,
    pub peers: Peers,
    pub continuity: Continuity,
    pub eras: Eras,
    pub batches: Arc<BatchReader>,
    pub builders: Arc<Builders>,
    /// The one that runs inside it, once that has started.
    pub own_builder: OnceLock<Builder>,
    pub gateways: Callers,
    pub exchanges: ExchangeLinks,
    /// Those of its batches and its index. The replica watches its log.
    pub disks: DiskWatch,
    pub recovery_room: RecoveryRoom,
    pub ledger: watch::Receiver<Option<LedgerTip>>,
    pub ledger_client: LedgerClient,
    pub history: watch::Receiver<Option<History>>,
    pub second_check: SecondCheck,
    pub workers: Workers,
    pub receipt_signer: ReceiptSigner,
    pub archive: Archive,
    /// The parcels that failed the second check.
    pub bad_parcels: Counter,
    pub witnesses: Witnesses,
    /// The time of the markets' rules that were last copied beside the genesis file.
    pub rules_saved_at: watch::Receiver<veil_market::Time>,
    /// The ledger's height when a rebuild was first ordered, until it begins.
    pub rebuild_asked_at: parking_lot::Mutex<Option<Height>>,
}

impl Node {
    pub fn loading() -> Status {
        Status::unavailable("this sequencer is loading its state")
    }

    pub fn not_leading() -> Status {
        Status::unavailable("this sequencer does not lead")
    }

    /// Waits until this replica has applied all that any replica has answered for.
    pub async fn catch_up(&self) -> Result<(), Status> {
        let caught_up = self.replica.read_barrier().await;
        caught_up.map_err(|error| Status::unavailable(error.to_string()))
    }

    pub fn check_has_no_doubt(&self) -> Result<(), Status> {
        match self.core.summary.borrow().as_ref().ok_or_else(Self::loading)?.doubt {
            Some(cause) => Err(Status::unavailable(format!("the sequencers cannot tell: {cause}"))),
            None => Ok(()),
        }
    }

    /// Waits until this replica no longer leads in `epoch`.
    pub async fn end_of_epoch(&self, epoch: u64) -> Status {
        drop(self.core.leading.clone().wait_for(|leading| *leading != Some(epoch)).await);
        Self::not_leading()
    }

    /// The receipt of an action that was placed earlier. It may be the first that anyone gets, as the
    /// leader may have died before it answered.
    pub fn past_receipt(
        &self,
        placement: Placement,
        action: &PostedAction,
    ) -> Result<Receipt, LacksKey> {
        let receipt = self.receipt_signer.receipt(placement, action)?;
        self.witnesses.spread_if_later(&receipt);
        Ok(receipt)
    }

    /// Why it could not store a batch, or the builder inside it settle one. A ledger that has yet to be
    /// heard does not count, as that may be waiting for this node to be ready.
    pub fn settling_need(&self) -> Option<String> {
        if self.disks.hangs() {
            return Some("its disk, which does not answer".into());
        }
        self.ledger.borrow().as_ref()?;
        Some(format!("its builder, as {}", self.own_builder.get()?.own_need()?))
    }

    pub fn status(&self) -> SequencerStatus {
        let replication = self.replica.status();
        let ledger = self.ledger.borrow().as_ref().map(|tip| tip.status.clone());
        let included = ledger.as_ref().map(|it| it.head.rollup.batches);
        let proven = self.builders.outlook().map(|it| it.proven);
        let summary = self.core.summary.borrow().clone();
        let summary = summary.as_ref();
        let loading = Some(Unavailable::NoQuorum.retry_after(LOADING_WAIT));
        SequencerStatus {
            leader: summary.is_some_and(|it| it.leading.is_some()),
            waiting_for: replication
                .waiting_for
                .or_else(|| summary.is_none().then(|| "its state to be loaded".into()))
                .or_else(|| self.settling_need()),
            refusing: summary.map_or(loading, |it| it.refusing.clone()),
            lacks_bond: self.builders.lack_bond(),
            batches: BatchCounts {
                sealed: summary.map(|it| it.sealed_batches),
                proven: included.and(included.max(proven)),
                included,
                finalized: ledger.map(|it| it.finalized.rollup.batches),
            },
            nullifiers: summary.map_or(0, |it| it.nullifiers),
            height: summary.map_or(0, |it| it.height),
            chain: self.chain,
            unix_ms: self.clock.unix_time().as_millis() as u64,
            era: summary.map_or(veil_market::Era(0), |it| it.table.status.era),
        }
    }
}
