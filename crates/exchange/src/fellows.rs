//! Asks the exchange's other members who has reached them and how far they are from the sequencers, and
//! decides whether this one gives way.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;
use veil_api::orders::OrdersClient;
use veil_api::trading::status_of;
use veil_market::{SignedListing, TABLE_ROWS_MAX};
use veil_rpc::{NodeUrl, Role};

use crate::config::{Config, Error};
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_secs(1);
/// A member that has moved must be found well before it takes itself for shut off, and a
/// leader's window must soon follow a log that has become slower.
const LISTING_INTERVAL: Duration = Duration::from_secs(1);

pub async fn compare(
    config: &Config,
    shared: &Shared,
    urls: watch::Sender<Vec<NodeUrl>>,
) -> Result<Infallible, Error> {
    let comparing = async {
        loop {
            let fellows = urls.borrow().clone();
            tokio::join!(compare_once(&fellows, config, shared), sleep(INTERVAL));
        }
    };
    tokio::select! {
        failed = find(config, shared, &urls) => failed,
        never = comparing => never,
    }
}

/// Keeps the other members' `urls` as the log's directory has them, and times the log.
async fn find(
    config: &Config,
    shared: &Shared,
    urls: &watch::Sender<Vec<NodeUrl>>,
) -> Result<Infallible, Error> {
    let sequencers = OrdersClient::new(&config.sequencers, &config.identity)?;
    let authority = config.sequencers.first().ok_or(veil_rpc::Error::NoUrls)?.authority();
    let own_name = config.identity.name()?;
    loop {
        let asked = Instant::now();
        if let Ok(SignedListing { listing, .. }) = sequencers.listing().await {
            *shared.log_round_trip.lock() = asked.elapsed();
            let exchanges = listing.directory.exchanges.len().max(1);
            shared.row_share.store(TABLE_ROWS_MAX as usize / exchanges, Relaxed);
            let members = listing.directory.exchanges.get(&config.exchange()).into_iter().flatten();
            let others = members.filter(|member| member.name != own_name);
            let found =
                others.flat_map(|other| NodeUrl::new(Role::Exchange, &other.address, authority));
            urls.send_replace(found.collect());
        }
        sleep(LISTING_INTERVAL).await;
    }
}

async fn compare_once(fellows: &[NodeUrl], config: &Config, shared: &Shared) {
    let asked = Instant::now();
    let answers = join_all(fellows.iter().map(|url| status_of(url, &config.identity))).await;
    let mut reach = shared.reach.lock();
    let (mut has_successor, mut nearer) = (false, Vec::new());
    for ready in answers.iter().flatten().filter(|status| status.waiting_for.is_none()) {
        reach.compare(ready, asked);
        has_successor |= !ready.is_shut_off;
        let round_trip = ready.round_trip_micros.map(Duration::from_micros);
        if !ready.is_shut_off
            && round_trip.is_some_and(|time| shared.distance.lock().is_beaten_by(time))
        {
            nearer.push(ready);
        }
    }
    let is_unreached = has_successor && reach.should_give_way(Instant::now());
    // A standby must claim again once a near member leads, or nobody would take over from that one.
    let is_far = !nearer.is_empty() && !nearer.iter().any(|member| member.is_leading);
    let gives_way = is_unreached || is_far;
    if gives_way && !shared.fitness.borrow().gives_way {
        match is_unreached {
            true => tracing::warn!(
                "callers reach other members and not this one, so it leaves the lead to them"
            ),
            false => {
                tracing::info!("leaving the lead to a member that is nearer to the sequencers")
            }
        }
    }
    shared.fitness.send_modify(|fitness| fitness.gives_way = gives_way);
}
