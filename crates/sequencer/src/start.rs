//! Puts a replica together.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use veil_api::ledger::LedgerClient;
use veil_disk::durable;
use veil_host::Workers;
use veil_node::{Custody, KeyKind, SigningKeys};
use veil_protocol::{Charter, PublicKey, SigningKey};
use veil_replication::Replica;
use veil_settlement::{Pipeline, ProofCheck, Setup};

use crate::archive::Archive;
use crate::driver::Driver;
use crate::guide::LeafRequests;
use crate::io_requests::{self, Senses, Settle};
use crate::log::Codec;
use crate::machine::Machine;
use crate::node::Node;
use crate::parcel_cache::ParcelCache;
use crate::receipt_signer::ReceiptSigner;
use crate::resources::{Resources, unbuilt_batches_max};
use crate::second_check::SecondCheck;
use crate::witnesses::Witnesses;
use crate::{Config, Error, ledger_tip};

/// A replica whose state is loaded.
pub struct Started {
    pub node: Arc<Node>,
    /// Ends if the core fails.
    pub driver: veil_host::Thread<io::Result<()>>,
    /// They end only by a crash, or when this is dropped.
    pub shells: JoinSet<Infallible>,
}

pub async fn start(
    config: &Config,
    custody: &mut Custody,
    verifier: ProofCheck,
    stop: &CancellationToken,
) -> Result<Started, Error> {
    let genesis = Arc::new(veil_api::read_genesis(&config.genesis)?);
    let (genesis_rules, block_time) = (genesis.rules(), genesis.block_time());
    let codec = Codec { key: custody.data_key(&config.data_key)?, genesis_rules };
    let receipt_keys = custody.signing_keys(KeyKind::Receipt, &config.receipt_key)?;
    let first_key = key_of_genesis(&receipt_keys, &genesis.receipt_key, &config.receipt_key)?;
    let operator_keys = custody.signing_keys(KeyKind::Operator, &config.operator_key)?;
    key_of_genesis(&operator_keys, &genesis.operator, &config.operator_key)?;
    let ledger = LedgerClient::new(&config.ledgers, Some(&config.identity))?;
    let mut shells = JoinSet::new();

    let ((tips, tip), (observed, statuses)) = (watch::channel(None), watch::channel(None));
    shells.spawn(ledger_tip::follow(ledger.clone(), tips, observed));
    let witnesses = Arc::new(Witnesses::new(config.data_dir.join("witnesses"), codec.key.clone()));
    let (leads, leading) = watch::channel(false);
    let setup = Setup {
        genesis: genesis.clone(),
        operator_keys: operator_keys.clone(),
        ledger: ledger.clone(),
        witnesses: witnesses.clone(),
        leading,
        statuses,
        verifier,
    };
    let pipeline = Pipeline::start(setup, stop.clone())?;

    let (driver, core, to_run) = Driver::new();
    let driver = veil_host::thread("core", driver.run())?;
    let (workers, (loaded, history)) = (Workers::new(), watch::channel(None));
    let parcel_cache = Arc::new(ParcelCache::new(workers.clone(), history.clone()));
    let receipt_signer = ReceiptSigner {
        keys: receipt_keys,
        first_key,
        first_charter: Charter::at_genesis(&genesis).into(),
        ledger: tip.clone(),
        summary: core.summary.clone(),
    };
    let leaf_requests = LeafRequests::default();
    let machine = Machine {
        genesis,
        codec: codec.clone(),
        nullifiers: config.nullifier_location(),
        witnesses,
        parcel_cache: parcel_cache.clone(),
        core: core.clone(),
        audience: Arc::new(Settle { pipeline: pipeline.clone(), core: core.clone() }),
        unbuilt_batches_max: unbuilt_batches_max(),
        history: loaded,
        leaf_requests: leaf_requests.clone(),
        builder: None,
    };
    durable::create_dir(&machine.nullifiers.dir)?;
    let group = format!("chain {}", genesis_rules.chain);
    let replica =
        Replica::start(config.replication.clone(), &config.identity, &group, machine).await?;

    let resources = Resources {
        dirs: vec![config.data_dir.clone(), config.replication.data_dir.clone()],
        reserves: config.reserves,
        summary: core.summary.clone(),
        history: history.clone(),
        has_keys: keys_check(receipt_signer.clone(), operator_keys),
    };
    let (refuse, short_of_room) = watch::channel(resources.shortage().is_some());
    let member = replica.clone();
    shells.spawn(resources.watch(move |is_fit| member.set_fit_to_lead(is_fit), refuse));
    let (leadership, outlook) = (replica.leadership(), pipeline.outlooks());
    shells.spawn(
        Senses { leadership, ledger: tip.clone(), outlook, short_of_room }
            .tick(core.clone(), leads),
    );
    shells.spawn(io_requests::run(to_run, core.clone(), codec, replica.clone(), ledger.clone()));
    shells.spawn(io_requests::purge_settled(core.clone(), replica.clone(), block_time));

    let own = config.replication.member;
    let node = Node {
        second_check: SecondCheck::start(parcel_cache, &replica, own, &config.identity)?,
        chain: genesis_rules.chain,
        archive: Archive::new(ledger),
        bad_parcels: Default::default(),
        block_time,
        core,
        replica,
        pipeline,
        ledger: tip,
        history,
        leaf_requests,
        workers,
        receipt_signer,
    };
    tracing::info!(listen = %config.listen, "sequencer started");
    Ok(Started { node: Arc::new(node), driver, shells })
}

/// A key file keeps its first key for ever, so that tells which chain it is for.
fn key_of_genesis(
    keys: &SigningKeys,
    named: &PublicKey,
    path: &Path,
) -> Result<Arc<SigningKey>, Error> {
    keys.get(named).ok_or_else(|| Error::WrongKey(path.into()))
}

fn keys_check(
    receipt_signer: ReceiptSigner,
    operator_keys: SigningKeys,
) -> Arc<dyn Fn() -> bool + Send + Sync> {
    Arc::new(move || {
        let charter = receipt_signer.charter();
        receipt_signer
            .keys
            .get(&charter.receipt_key)
            .and(operator_keys.get(&charter.operator))
            .is_some()
    })
}
