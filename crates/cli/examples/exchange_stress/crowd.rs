//! Clients that all connect at one moment, as after a member's restart.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, sleep_until};
use tonic::Status;
use veil_api::trading::{Member, Traders};
use veil_protocol::{ChainId, SigningKey};

use crate::tally::Tally;

const ARRIVAL: Duration = Duration::from_secs(1);

/// They get threads of their own, so that the traders' waits are not this program's.
pub fn gather(
    count: usize,
    member: &Member,
    chain: ChainId,
    tally: &Arc<Tally>,
) -> std::io::Result<()> {
    let runtime = Box::leak(Box::new(
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?,
    ));
    for _ in 0..count {
        let keys = Arc::new([SigningKey::from_bytes(&rand::random())]);
        let traders = Traders { chain, keys, watch_prices: true };
        let member = member.clone();
        let tally = tally.clone();
        runtime.spawn(async move {
            sleep_until(tally.start + ARRIVAL).await;
            while watch(&member, &traders, &tally).await.is_err() {
                tally.count([("client dropped", ARRIVAL)]);
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
    Ok(())
}

async fn watch(member: &Member, traders: &Traders, tally: &Tally) -> Result<(), Status> {
    let (_outbound, mut inbound) = member.open(traders).await?;
    inbound.next().await?;
    tally.count([("client signed in", ARRIVAL)]);
    loop {
        inbound.next().await?;
    }
}
