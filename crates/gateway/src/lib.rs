//! The front door: unseals and checks actions, and passes them to the sequencer in order.
//!
//! ```text
//! sessions ──► waiting line ──► checker ──► outstanding ──► link to the leader
//!     ▲                                  │
//!     └────────────── answers ◄──────────┘
//! ```
//!
//! A gateway is trusted with nothing that could stop settlement or cost the bond.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod broadcast;
mod checker;
mod config;
mod credit;
mod forwarder;
mod gatherer;
mod last_receipt;
mod link;
mod lookups;
mod node_list;
mod order_requests;
mod outstanding;
mod pauses;
mod reply;
mod service;
mod session;
mod signed_block;
mod tally;
mod waiting_line;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use veil_api::orders::OrdersClient;
use veil_api::sequencer::SequencerClient;
use veil_monitor::Monitor;
use veil_node::Custody;
pub use veil_node::Error;
use veil_protocol::Genesis;
use veil_rpc::Clients;

pub use crate::config::Config;
use crate::forwarder::{Forwarder, Outage};
pub use crate::last_receipt::LAST_RECEIPT;
use crate::last_receipt::LastReceipt;
use crate::link::Evidence;
use crate::lookups::Lookups;
use crate::order_requests::OrderRequests;
use crate::service::Service;
use crate::signed_block::SignedBlock;
use crate::tally::Tally;

const LEADER_POLL: Duration = Duration::from_millis(100);
/// The forwarder never waits for anything, so these are only what arrives while it works.
const QUEUED_MESSAGES: usize = 64;

/// Serves traders until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    let genesis = veil_api::read_genesis(&config.genesis)?;
    let mut custody = Custody::new(&config.identity, &config.ledgers)?;
    let unsealing_key = custody.unsealing_key(&config.unsealing_key)?;
    if !unsealing_key.borrow().opens(&genesis.sealing_key) {
        return Err(Error::WrongKey(config.unsealing_key));
    }

    let rules = genesis.rules();
    let sequencer = SequencerClient::new(&config.sequencers, &config.identity)?;
    let (forwarder, arrivals) = mpsc::channel(QUEUED_MESSAGES);
    let (cut_off, outage) = watch::channel(None);
    let block_file = config.data_dir.join("final-block");
    let is_emptied = matches!(block_file.try_exists(), Ok(false));
    let last_receipt = LastReceipt::load(&config.unsealing_key, is_emptied);
    let saving = last_receipt.keep_saved(rules.chain, custody.ledger_tips());
    let (final_block, comparing) = custody.final_block(Some(block_file));
    let (block, saving_block) = SignedBlock::load(config.data_dir.join("signed-block"));
    let (eras, era) = watch::channel(None);
    let forwarding = Forwarder::new(unsealing_key, final_block, cut_off, eras);
    let is_crowded = forwarding.is_crowded.clone();
    let forwarding = forwarding.run(
        sequencer.clone(),
        Evidence { receipt: last_receipt.clone(), block },
        arrivals,
    );
    let forwarding = AbortOnDropHandle::new(tokio::spawn(forwarding));
    let service = Service {
        clients: Clients::new(config.limits),
        quotas: veil_api::quotas::quotas(),
        is_crowded,
        tally: Arc::new(Tally::new()),
        shutdown: shutdown.clone(),
        lookups: Lookups::start(sequencer.clone()),
        sequencer,
        orders: OrderRequests::start(
            rules.chain,
            OrdersClient::new(&config.sequencers, &config.identity)?,
            config.limits,
        ),
        forwarder,
        last_receipt,
        outage,
        era,
    };
    let listener = veil_rpc::bind(config.listen).await?;
    let port = veil_rpc::Port { listener, per_client: config.limits.connections };
    let monitor = start_monitor(&config, genesis, &service);
    let readiness = become_ready(&monitor, service.sequencer.clone(), service.outage.clone());
    tracing::info!(listen = %config.listen, chain = %rules.chain, "gateway started");
    let routes = node_list::add_routes(listing_path(&config), custody.add_routes(service.routes()));
    let serving = veil_rpc::serve_on(port, &config.identity, routes, shutdown);
    tokio::select! {
        served = serving => Ok(served?),
        never = readiness => match never {},
        never = saving => match never {},
        never = saving_block => match never {},
        never = comparing => match never {},
        Err(crash) = forwarding => std::panic::resume_unwind(crash.into_panic()),
    }
}

fn listing_path(config: &Config) -> PathBuf {
    config.genesis.with_file_name(veil_explorer::LISTING_FILE)
}

fn start_monitor(config: &Config, genesis: Genesis, service: &Service) -> Monitor {
    let (replicas, tally) =
        ([&config.sequencers[..], &config.ledgers].concat(), service.tally.clone());
    let answers = move || tally.answers();
    let page = veil_explorer::routes(
        genesis,
        listing_path(config),
        &replicas,
        service.sequencer.clone(),
        service.orders.sequencers.clone(),
        &config.identity,
        answers,
    );
    let mut private = veil_explorer::targets(listing_path(config));
    if config.monitor.as_ref().is_some_and(|monitor| monitor.listen.ip().is_loopback()) {
        private = private.merge(veil_explorer::browser_wallet::routes(listing_path(config)));
    }
    let monitor =
        Monitor::start_with_private(config.monitor.clone(), &service.shutdown, page, private);
    service.tally.report_to(&monitor);
    monitor
}

/// An outage counts only after a while, so a new gateway must first see a leader.
async fn become_ready(
    monitor: &Monitor,
    sequencer: SequencerClient,
    outage: watch::Receiver<Outage>,
) -> Infallible {
    while !sequencer.status().await.is_ok_and(|status| status.leader) {
        tokio::time::sleep(LEADER_POLL).await;
    }
    monitor.ready_when(move || outage.borrow().map_or(Ok(()), |cause| Err(cause.into())));
    std::future::pending().await
}
