//! Puts a replica together.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use veil_api::ledger::LedgerClient;
use veil_builder::{Builder, Building, Placement, RecoveryRoom};
use veil_disk::durable;
use veil_host::Workers;
use veil_node::{Custody, DiskWatch, KeyKind, SteadyClock};
use veil_protocol::{Charter, Genesis};
use veil_replication::Replica;
use veil_settlement::ProofCheck;

use crate::archive::Archive;
use crate::batch_files::BatchFiles;
use crate::batch_reader::BatchReader;
use crate::builders::Builders;
use crate::continuity::Continuity;
use crate::driver::Driver;
use crate::eras::Eras;
use crate::io_requests::{self, Senses};
use crate::ledger_clock::LedgerClock;
use crate::links::{self, Callers};
use crate::log::Codec;
use crate::machine::Machine;
use crate::node::Node;
use crate::orders::Publisher;
use crate::parcel_cache::ParcelCache;
use crate::peers::Peers;
use crate::receipt_signer::ReceiptSigner;
use crate::resources::{Resources, unstored_batches_max};
use crate::saved_rules::RulesFile;
use crate::second_check::SecondCheck;
use crate::subscription::Posts;
use crate::witnesses::Witnesses;
use crate::{Config, Error, final_blocks, self_check};

/// A replica whose state is loaded.
pub struct Started {
    pub node: Arc<Node>,
    /// Ends if the core fails.
    pub driver: veil_host::Thread<io::Result<()>>,
    /// They end only by a crash, or when this is dropped.
    pub shells: JoinSet<Infallible>,
}

/// The builder inside this sequencer and its thread, if it is to have one.
pub fn start_builder(
    config: &Config,
    genesis: Arc<Genesis>,
    custody: &mut Custody,
    verifier: ProofCheck,
    stop: &CancellationToken,
) -> Result<Option<(Builder, Building)>, Error> {
    let Some(operator_key) = &config.operator_key else { return Ok(None) };
    let setup = veil_builder::Setup {
        genesis,
        identity: &config.identity,
        operator_key,
        ledgers: &config.ledgers,
        sequencers: &config.replication.members,
        placement: Placement::Inside(config.replication.member),
        trees: config.builder_location(),
        reserve_mib: config.reserves.disk_mib,
        verifier,
    };
    Ok(Some(Builder::start(setup, custody, stop)?))
}

pub async fn start(
    config: &Config,
    genesis: Arc<Genesis>,
    custody: &mut Custody,
) -> Result<Started, Error> {
    let (genesis_rules, block_time) = (genesis.rules(), genesis.block_time());
    let codec = Codec { key: custody.data_key(&config.data_key)?, genesis_rules };
    let receipt_keys = custody.signing_keys(KeyKind::Receipt, &config.receipt_key)?;
    // A key file keeps its first key for ever, so that tells which chain it is for.
    if receipt_keys.get(&genesis.receipt_key).is_none() {
        return Err(Error::WrongKey(config.receipt_key.clone()));
    }
    let ledger = LedgerClient::new(&config.ledgers, Some(&config.identity))?;
    let mut shells = JoinSet::new();

    let tip = custody.ledger_tips();
    let files = Arc::new(BatchFiles::new(config.data_dir.join("batches"), codec.key.clone()));
    files.keep_spares(config.replication.members.len() == 1);
    // Up to release 0.3.0, this folder had copies of a snapshot's witnesses.
    let _ = std::fs::remove_dir_all(config.data_dir.join("witnesses"));

    let directory = Arc::new(veil_api::orders::DirectoryCopy::read(&config.genesis)?);
    let (posts, posted) = Posts::new();
    let (driver, core, to_run) = Driver::new(posts);
    let driver = veil_host::thread("core", driver.run())?;
    let (workers, (loaded, history)) = (Workers::new(), watch::channel(None));
    let parcel_cache = Arc::new(ParcelCache::new(workers.clone(), history.clone()));
    let receipt_signer = ReceiptSigner {
        keys: receipt_keys,
        move_key: Arc::default(),
        first_charter: Charter::at_genesis(&genesis).into(),
        ledger: tip.clone(),
        summary: core.summary.clone(),
    };
    let machine = Machine {
        genesis,
        codec: codec.clone(),
        nullifiers: config.nullifier_location(),
        files: files.clone(),
        parcel_cache: parcel_cache.clone(),
        core: core.clone(),
        unstored_batches_max: unstored_batches_max(),
        history: loaded,
        keeper: None,
        table_feed: Default::default(),
        ledger: ledger.clone(),
        old_notes: None,
        snapshot_rebuilt_at: 0,
        era: 0,
        due_rebuild: None,
    };
    durable::create_dir(&machine.nullifiers.dir)?;
    let group = format!("chain {}", genesis_rules.chain);
    let reserve_bytes = config.reserves.disk_mib.saturating_mul(1 << 20);
    let replication = veil_replication::Config { reserve_bytes, ..config.replication.clone() };
    let replica = Replica::start(replication, &config.identity, &group, machine).await?;

    let disks = DiskWatch::start([config.data_dir.clone(), config.nullifier_location().cache_dir]);
    let resources = Resources {
        disks: disks.clone(),
        dirs: vec![config.data_dir.clone(), config.replication.data_dir.clone()],
        reserves: config.reserves,
        summary: core.summary.clone(),
        history: history.clone(),
        has_keys: keys_check(receipt_signer.clone()),
    };
    let (refuse, short_of_room) = watch::channel(resources.shortage(0).is_some());
    shells.spawn(resources.watch(replica.clone(), refuse));
    let own_builder = config.operator_key.as_ref().map(|_| config.replication.member);
    let builders =
        Arc::new(Builders::new(config.identity.clone(), replica.members(), own_builder)?);
    let (leadership, (traced, ledger_tip)) =
        (replica.leadership(), watch::channel(Default::default()));
    shells.spawn(final_blocks::follow(ledger.clone(), tip.clone(), core.summary.clone(), traced));
    let witnesses = Witnesses::new(replica.clone());
    let rules_file = RulesFile::beside(&config.genesis, genesis_rules.chain);
    let (found, saved_rules) = watch::channel(Arc::new(rules_file.read()));
    let (saved, rules_saved_at) = watch::channel(saved_rules.borrow().set_at);
    let held_keys = receipt_signer.keys.clone();
    let veil_replication::Config { memo_dir, data_dir, .. } = &config.replication;
    let clock = SteadyClock::open(memo_dir.as_deref(), &genesis_rules.chain.to_string(), data_dir);
    shells.spawn(clock.clone().keep());
    shells.spawn(io_requests::save_rules(core.clone(), rules_file, saved, found, clock.clone()));
    let senses = Senses {
        clock: clock.clone(),
        testimony: witnesses.testimony.subscribe(),
        replica: replica.clone(),
        leadership,
        ledger: ledger_tip,
        builders: builders.clone(),
        short_of_room,
        holds_receipt_key: Arc::new(move |key| held_keys.get(key).is_some()),
        directory,
        saved_rules,
    };
    shells.spawn(senses.tick(core.clone()));
    let ledger_clock = LedgerClock::new(ledger.clone(), clock.clone());
    shells.spawn(ledger_clock.clone().keep_reading());
    let own = config.replication.member;
    let peers = Peers::new(replica.members(), own, &config.identity)?;
    let continuity = Continuity::new(replica.clone(), own, peers.clone());
    shells.spawn(continuity.clone().watch(core.clone()));
    let eras = Eras::new(ledger.clone());
    shells.spawn(eras.clone().keep_telling(core.summary.clone()));
    shells.spawn(io_requests::run(
        to_run,
        core.clone(),
        codec.clone(),
        replica.clone(),
        ledger.clone(),
        ledger_clock,
        (eras.clone(), continuity.clone()),
    ));
    shells.spawn(io_requests::purge_settled(core.clone(), replica.clone(), block_time));
    shells.spawn(veil_replication::erase_old_keys(codec.key.clone(), replica.clone(), block_time));

    let (gateways, member, asked) = (Callers::default(), replica.clone(), ledger.clone());
    shells.spawn(links::watch(member, asked, builders.clone(), gateways.clone()));
    let exchanges = links::ExchangeLinks::default();
    shells.spawn(links::watch_exchanges(replica.clone(), core.clone(), exchanges.clone()));
    shells.spawn(self_check::watch(
        replica.clone(),
        workers.clone(),
        history.clone(),
        core.clone(),
    ));

    let batches = Arc::new(BatchReader::new(files, replica.clone(), peers.clone()));
    shells.spawn(batches.clone().keep_checking(core.summary.clone(), block_time));
    let (recovery_room, summary) = (RecoveryRoom::of_a_sequencer(), core.summary.clone());
    let nullifiers = move || summary.borrow().as_ref().map(|summary| summary.nullifiers);
    shells.spawn(recovery_room.clone().watch(
        config.nullifier_location(),
        disks.clone(),
        nullifiers,
    ));
    let node = Arc::new(Node {
        second_check: SecondCheck::start(parcel_cache, &peers, own),
        chain: genesis_rules.chain,
        archive: Archive::new(batches.clone(), builders.clone(), ledger.clone(), tip.clone()),
        bad_parcels: Default::default(),
        witnesses,
        rules_saved_at,
        rebuild_asked_at: Default::default(),
        block_time,
        clock,
        codec,
        core,
        replica,
        builders,
        own_builder: Default::default(),
        gateways,
        exchanges,
        disks,
        ledger: tip,
        ledger_client: ledger,
        history,
        workers,
        receipt_signer,
        peers,
        continuity,
        eras,
        batches,
        recovery_room,
    });
    shells.spawn(Publisher::new(node.clone()).run(posted));
    shells.spawn(node.clone().pursue_disputes());
    tracing::info!(listen = %config.listen, "sequencer started");
    Ok(Started { node, driver, shells })
}

fn keys_check(signer: ReceiptSigner) -> Arc<dyn Fn() -> bool + Send + Sync> {
    Arc::new(move || signer.keys.get(&signer.charter().receipt_key).is_some())
}
