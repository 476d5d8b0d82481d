//! A private limit-order book, replicated on a group. It matches signed orders, and sends each
//! match to a gateway.
//!
//! ```text
//! traders ──► sessions ──► leader ──► log ──► engine ──► matches, to a gateway
//!             (checks)       ▲                (every member)        │
//!                            └──────────── receipts and refusals ───┘
//! ```
//!
//! The engine is a pure function of the log, and nobody hears of an order or a match before a
//! majority has it on disk. So a new leader finds the very same matches unanswered and sends them
//! again, and the sequencer answers each with the receipt that it gave before.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod anchor;
mod config;
mod engine;
mod leader;
mod legacy;
mod machine;
mod metrics;
mod operator;
mod original;
mod outbox;
mod patience;
mod saved_rules;
mod session;
mod snapshot;
mod stopwatch;
mod task;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use veil_api::exchange::ExchangeId;
use veil_api::exchange::proto::Group;
use veil_api::gateways::Gateways;
use veil_api::ledger::LedgerClient;
use veil_disk::DataKey;
use veil_monitor::Monitor;
use veil_node::{Custody, serve_beside};
use veil_protocol::hash_of;
use veil_replication::{Need, Replica, erase_old_keys};
use veil_rpc::{Clients, NodeUrl, keyfile};

use crate::anchor::Anchor;
pub use crate::config::{Config, Error};
use crate::engine::Engine;
use crate::leader::Member;
use crate::legacy::OldBook;
use crate::machine::{Machine, Shared};
use crate::operator::Operator;
use crate::original::Found;
pub use crate::saved_rules::SavedRules;
use crate::session::{Checker, Service, describe_group};

/// Runs one member until `shutdown`, or until it fails.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    let genesis = veil_api::read_genesis(&config.genesis)?;
    let mut custody = Custody::new(&config.identity, &config.ledgers)?;
    let (chain, key) = (genesis.rules().chain, custody.data_key(&config.data_key)?);
    let replication = config.replication()?;
    let listener = veil_rpc::bind(config.listen).await?;
    let port = veil_rpc::Port { listener, per_client: config.limits.connections };
    let monitor = Monitor::start(config.monitor.clone(), &shutdown);
    monitor.watch_disks([replication.data_dir.clone()]);
    let gateways = Gateways::connect(&config.gateways)?;
    let ledger = LedgerClient::new(&config.ledgers, Some(&config.identity))?;
    let authority = config.ledgers.first().map(NodeUrl::authority);
    let (operator, asking) = Operator::new(&genesis, gateways, custody.ledger_tips(), authority);

    let oldest_key = keyfile::read_oldest(&config.data_key)?;
    let id = ExchangeId(hash_of("veil/exchange", &*oldest_key));
    let (exchange, found) = (id.0.to_vec().into(), original::examine(&config.data_dir)?);
    let (described, group) =
        watch::channel(Group { exchange, chain: chain.0.to_vec().into(), ..Group::default() });

    let rules_path = SavedRules::path(&config.data_key);
    let saved_rules = SavedRules::read_for_member(&rules_path)?;
    let shared = Shared::new(Engine::new(&genesis), chain, key.clone());
    let mark_key = DataKey::new(hash_of("veil/exchange/marks", &*oldest_key));
    let anchor = Anchor::new(&config.gateways, &config.identity, id, mark_key, shared.clone())?;
    let machine = Machine::new(shared.clone(), config.data_dir.join("growing"));
    let name = format!("exchange {} on chain {chain}", hex::encode(&group.borrow().exchange));
    let replica = Replica::start(replication, &config.identity, &name, machine).await?;
    replica.report_to(&monitor);
    let served = shared.clone();
    monitor.ready_when(move || {
        // If it came to lead before that, it would doubt the book as after a start of the whole group.
        let has_served = served.witness.lock().has_applied_new();
        let is_ready = has_served || !served.state.lock().engine.has_live_orders();
        is_ready.then_some(()).ok_or_else(|| "waiting for a leader that serves".into())
    });
    metrics::report_to(&monitor, shared.clone(), replica.leadership(), &group.borrow().exchange);
    tracing::info!(listen = %config.listen, %chain, "exchange started");

    let (lead, leads) = watch::channel(None);
    let checker = Checker::new(shared.clone(), operator.clone());
    let clients = Arc::new(Clients::new(config.limits));
    let service = Service {
        chain,
        group,
        clients,
        rules_path: rules_path.clone(),
        checker,
        leads,
        replica: replica.clone(),
    };
    let routes = replica.add_routes(service.routes());
    let routes = custody.add_routes(routes);
    let member = Member {
        replica: replica.clone(),
        identity: config.identity.clone(),
        shared: shared.clone(),
        operator: operator.clone(),
        old_book: OldBook::new(config.data_dir.clone(), shared.clone()),
        lead,
        anchor,
        is_copy: found == Found::Copy,
        exchange: id,
        data_dir: config.data_dir,
    };

    let stop = CancellationToken::new();
    let _stop_on_return = stop.clone().drop_guard();
    let leading = stop.clone().run_until_cancelled_owned(member.run(saved_rules.clone()));
    let leading = veil_host::thread("leader", leading)?;
    let reaches_ledger = || async { ledger.status().await.is_ok() };
    // Until a leader has served, the log may be from a backup, and the file newer.
    let rules_in_force = || {
        let has_served = shared.witness.lock().has_applied_new();
        if has_served { shared.state.lock().engine.all_rules() } else { Vec::new() }
    };
    let overdue = async {
        shutdown.cancelled().await;
        tokio::time::sleep(saved_rules::LAST_WRITE_MAX).await;
    };
    let working = async {
        tokio::select! {
            failure = replica.failed() => Err(failure.into()),
            ended = leading => ended.map_err(Error::Io).and_then(|it| it.map_or(Ok(()), Err)),
            never = describe_group(described, replica.members(), &shared, found) => match never {},
            never = replica.watch_link(Need::Gateway, || operator.is_in_reach()) => match never {},
            never = replica.watch_link(Need::Ledger, reaches_ledger) => match never {},
            () = saved_rules.follow(rules_path, rules_in_force, &shutdown) => Ok(()),
            never = erase_old_keys(key, replica.clone(), genesis.block_time()) => match never {},
            () = asking => Ok(()),
            () = overdue => Ok(()),
        }
    };
    serve_beside(port, &config.identity, routes, &stop, working, replica.shutdown()).await
}
