//! Reading an exchange's prices once, without signing in.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use tokio::time::timeout;
use tonic::Status;
use veil_market::{FromExchange, Pair, Prices};

use super::stream::{Member, Traders};

/// It outlasts a change of the exchange's leader, and one of the sequencers'.
const LEADER_PATIENCE: Duration = Duration::from_secs(4);

/// The best prices of each market that has a resting order, as [`Pair::market`] names it, from
/// whichever of one exchange's `members` leads. Fails at once if none of them is running.
pub async fn prices(members: &[Member]) -> Result<BTreeMap<Pair, Prices>, Status> {
    if members.is_empty() {
        return Err(Status::not_found("the operator lists no such exchange"));
    }
    let first = select_ok(Vec::from_iter(members.iter().map(|member| read(member).boxed())));
    let no_leader = |_| Status::unavailable("no member leads; the sequencers may be down");
    Ok(timeout(LEADER_PATIENCE, first).await.map_err(no_leader)??.0)
}

/// Waits until the member leads.
async fn read(member: &Member) -> Result<BTreeMap<Pair, Prices>, Status> {
    let (_outbound, mut inbound) = member.open(&Traders::onlooker()).await?;
    let mut shown = None;
    loop {
        let heard = inbound.next().await?;
        for news in heard.news {
            match (news, &mut shown) {
                (FromExchange::Leading(term), _) => shown = term.map(|_| BTreeMap::new()),
                (FromExchange::Prices(pair, prices), Some(shown)) => _ = shown.insert(pair, prices),
                _ => {}
            }
        }
        if let Some(mut shown) = shown.take_if(|_| !heard.has_more_prices) {
            shown.retain(|_, prices| *prices != Prices::default());
            return Ok(shown);
        }
    }
}
