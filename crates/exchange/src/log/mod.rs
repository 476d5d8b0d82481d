//! A member's two streams to the sequencers: one that follows any replica, and one that claims the
//! lead at theirs.

mod claiming;
mod following;
mod news;
mod tenure;
mod witnessing;

use std::convert::Infallible;
use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use veil_api::orders::OrdersClient;
use veil_market::Time;

use self::claiming::Claimer;
use self::following::Follower;
pub use self::news::{Candidacy, Followed, News};
use crate::config::{Config, Error};
use crate::distance;
use crate::shared::Shared;

pub async fn run(
    config: Config,
    shared: Arc<Shared>,
    news: mpsc::Sender<News>,
) -> Result<Infallible, Error> {
    let client = || OrdersClient::new(&config.sequencers, &config.identity);
    let granted = watch::Sender::new(Time::default());
    // An image is large, so it must not share a connection with a term's parcels.
    let (sequencers, leader) = (client()?, client()?);
    let claimer =
        Claimer { sequencers: leader.clone(), shared: &shared, news: &news, granted: &granted };
    let follower = Follower { sequencers, leader, shared: &shared, news: &news, granted: &granted };
    let measuring =
        distance::measure(claimer.sequencers.clone(), &config.identity, &shared.distance);
    let witnessing = witnessing::run(claimer.sequencers.clone(), &shared.block_signed);
    tokio::select! {
        failed = measuring => Ok(failed?),
        never = follower.run() => Ok(never),
        never = claimer.run() => Ok(never),
        never = witnessing => Ok(never),
    }
}
