//! Puts a builder together.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_api::building::proto::BuilderReport;
use veil_api::building::proto::builder_server::BuilderServer;
use veil_api::ledger::LedgerClient;
use veil_disk::{Memory, owner};
use veil_monitor::Monitor;
use veil_node::{Custody, DiskWatch, FinalBlockWatch, KeyKind, LOST_FINAL_BLOCKS, LedgerTip};
use veil_protocol::{DEADLINE_BLOCKS, Genesis, RollupState};
use veil_rpc::{Identity, NodeUrl};
use veil_settlement::{Pipeline, ProofCheck};
use veil_store::Location;

use crate::copying::Peers;
use crate::feed::Sources;
use crate::final_batches::FinalBatches;
use crate::posting_lease::Shown;
use crate::recovery_room::RecoveryRoom;
use crate::relay::Relay;
use crate::rollback_evidence::RollbackEvidence;
use crate::sequencers::Sequencers;
use crate::service::Service;
use crate::stages::Stages;
use crate::{Error, leaves, metrics, room};

/// Witnesses, statements and proofs may take this much of the machine's memory. Later batches wait on
/// the sequencers' disks. A full batch takes 6.5 MB until it is proven and 2 MB until it is final, so
/// 50,000 trades a second need about 9 GB.
const UNSETTLED_MEMORY_PERCENT: u64 = 40;
const UNSETTLED_BYTES_MIN: u64 = 256 << 20;
/// A builder fetches this far ahead of its trees, and keeps as many for the next in line. It is more
/// than a busy second brings, and takes up to 200 MB.
const RELAYED_BATCHES: usize = 128;

/// The thread that owns a builder's trees.
pub type Building = veil_host::Thread<io::Result<()>>;

/// Where a builder runs.
pub enum Placement {
    At(NodeUrl),
    /// In the process of the sequencer at this position, and on its port.
    Inside(usize),
}

pub struct Setup<'a> {
    pub genesis: Arc<Genesis>,
    pub identity: &'a Identity,
    pub operator_key: &'a Path,
    pub ledgers: &'a [NodeUrl],
    pub sequencers: &'a [NodeUrl],
    pub placement: Placement,
    pub trees: Location,
    /// What must stay free on the trees' disks.
    pub reserve_mib: u64,
    pub verifier: ProofCheck,
}

/// A running builder. Clones share it.
#[derive(Clone)]
pub struct Builder {
    service: Service,
    sequencers: Arc<Sequencers>,
    disk_room: watch::Receiver<usize>,
    recovery_room: RecoveryRoom,
    unsettled_bytes_max: u64,
    built: watch::Receiver<Option<RollupState>>,
    rollback_evidence: RollbackEvidence,
}

impl Builder {
    /// The thread ends after `stop`, or else sets it by crashing. A failure of the disk ends nothing:
    /// the builder stands aside until it has its trees back.
    pub fn start(
        setup: Setup,
        custody: &mut Custody,
        stop: &CancellationToken,
    ) -> Result<(Self, Building), Error> {
        let Setup { genesis, identity, operator_key, verifier, .. } = setup;
        let operator_keys = custody.signing_keys(KeyKind::Operator, operator_key)?;
        // A key file keeps its first key for ever, so that tells which chain it is for.
        let first_key = operator_keys
            .get(&genesis.operator)
            .ok_or_else(|| Error::WrongKey(operator_key.into()))?;
        let owner = format!("a builder of chain {}", genesis.rules().chain);
        let dirs = [setup.trees.dir.clone(), setup.trees.cache_dir.clone()];
        dirs.iter().try_for_each(|dir| owner::claim(dir, &owner))?;
        let (measured, disk_room) = watch::channel(usize::MAX);
        let reserve_bytes = setup.reserve_mib.saturating_mul(1 << 20);
        let disks = DiskWatch::start(dirs.clone());
        let measuring = room::watch(dirs, disks.clone(), reserve_bytes, measured);
        tokio::spawn(stop.clone().run_until_cancelled_owned(measuring));
        let (url, own) = match setup.placement {
            Placement::At(url) => (url.to_string(), None),
            Placement::Inside(member) => (String::new(), Some(member)),
        };
        let (ledger, statuses) =
            (LedgerClient::new(setup.ledgers, Some(identity))?, custody.ledger_tips());
        let deadline = genesis.block_time() * DEADLINE_BLOCKS;
        let sequencers = Arc::new(Sequencers::new(setup.sequencers, identity, own, deadline)?);
        let settling = veil_settlement::Setup {
            genesis: genesis.clone(),
            operator_keys: operator_keys.clone(),
            ledger: ledger.clone(),
            statuses: statuses.clone(),
            leads_until: sequencers.leads_until(),
            clearance: sequencers.clearance(),
            verifier,
        };
        let pipeline = Pipeline::start(settling, stop.clone())?;

        let ((opener, leaf_requests), (trees_open, has_trees)) =
            (leaves::channel(), watch::channel(false));
        let dir = setup.trees.dir.with_file_name("final-batches");
        let (final_block, watching) =
            FinalBlockWatch::new(Some(dir.join("final-block")), ledger.clone(), statuses.clone());
        tokio::spawn(stop.clone().run_until_cancelled_owned(watching));
        let (final_batches, follower) = FinalBatches::new(dir, &first_key, reserve_bytes);
        let following = follower.run(ledger.clone(), statuses.clone(), has_trees.clone());
        veil_host::thread("final-batches", stop.clone().run_until_cancelled_owned(following))?;
        let memory = Memory::now().map_or(0, |memory| memory.total_bytes);
        let unsettled_bytes_max =
            (memory / 100 * UNSETTLED_MEMORY_PERCENT).max(UNSETTLED_BYTES_MIN);
        let relay = Relay::new(if own.is_some() { 1 } else { RELAYED_BATCHES });
        let rollback_evidence = RollbackEvidence::default();
        let sources = Sources {
            rollback_evidence: rollback_evidence.clone(),
            sequencers: sequencers.clone(),
            identity: identity.clone(),
            statuses: statuses.clone(),
            relay: relay.clone(),
        };
        let stages = Stages {
            genesis: genesis.clone(),
            location: setup.trees.clone(),
            ledger,
            peers: Peers { sequencers: setup.sequencers.to_vec(), identity: identity.clone() },
            sources,
            pipeline: pipeline.clone(),
            unsettled_bytes_max,
            leaf_requests,
            has_trees: trees_open,
            built: watch::Sender::default(),
        };
        let built = stages.built.subscribe();
        let (recovery_room, state) = (RecoveryRoom::of_a_builder(), built.clone());
        let nullifiers = move || state.borrow().as_ref().map(|state| state.nullifiers);
        let measuring =
            recovery_room.clone().watch(stages.location.clone(), disks.clone(), nullifiers);
        tokio::spawn(stop.clone().run_until_cancelled_owned(measuring));
        let working = veil_host::thread("trees", stages.run(stop.clone()))?;

        let service = Service {
            pipeline,
            relay,
            opener,
            final_batches,
            has_trees,
            statuses,
            operator_keys,
            disks,
            final_block,
            genesis,
            trees: setup.trees,
            built: built.clone(),
        };
        let builder = Self {
            service,
            sequencers,
            disk_room,
            recovery_room,
            unsettled_bytes_max,
            built,
            rollback_evidence,
        };
        let (reporter, id) = (builder.clone(), rand::random());
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            reporter
                .sequencers
                .keep_reporting(|| reporter.report(id, &url), || reporter.shown())
                .await
        }));
        Ok((builder, working))
    }

    /// Adds the services that provers, sequencers and other builders call.
    pub fn add_routes(&self, routes: Routes) -> Routes {
        let routes = routes.add_service(BuilderServer::new(self.service.clone()));
        self.service.pipeline.add_routes(routes)
    }

    pub fn report_to(&self, monitor: &Monitor) {
        let passed_on = &self.service.relay.passed_on;
        monitor.register("relayed_batches", "Batches passed on to another builder", passed_on);
        self.recovery_room.report_to(monitor);
        metrics::report_to(monitor, self.service.pipeline.clone(), self.sequencers.clone());
    }

    /// What it must wait for before it can take part.
    pub fn waiting_for(&self) -> Option<&'static str> {
        let is_cut_off = !self.sequencers.any_answers();
        self.own_need().or(is_cut_off.then_some("no sequencer answers"))
    }

    /// What it must wait for, other than a sequencer.
    pub fn own_need(&self) -> Option<&'static str> {
        self.service.need()
    }

    fn shown(&self) -> Shown {
        let tip = self.service.statuses.borrow();
        tip.as_ref().map_or(Shown::default(), |LedgerTip { status, .. }| Shown {
            batches: status.offered_batches.max(status.head.rollup.batches),
            final_batches: status.finalized.rollup.batches,
            reorgs: status.reorgs,
        })
    }

    fn report(&self, builder: u64, url: &str) -> BuilderReport {
        let (rebuilt_at, pipeline) = (self.sequencers.rebuilt_at(), &self.service.pipeline);
        let (disk_room, memory) = (*self.disk_room.borrow(), self.unsettled_bytes_max);
        let outlook = || pipeline.outlook().within(disk_room).within_memory(memory).encode();
        let outlook = self.service.waiting_for().is_none().then(outlook);
        let (url, outlook) = (url.into(), outlook.unwrap_or_default().into());
        let (posts, is_stuck) = (pipeline.leads(), pipeline.is_stuck());
        let encode = |built| borsh::to_vec(built).expect("writing to memory cannot fail");
        let built = self.built.borrow().clone().as_ref().map(encode).unwrap_or_default().into();
        let misses_blocks = self.service.final_block.need() == Some(LOST_FINAL_BLOCKS);
        BuilderReport {
            rollback_evidence: self.rollback_evidence.encode(),
            builder,
            url,
            misses_blocks,
            outlook,
            built,
            posts,
            is_stuck,
            lacks_bond: pipeline.lacks_bond(),
            rebuilt_at,
            stamp: None,
        }
    }
}
