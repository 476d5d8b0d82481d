//! Drives one exchange's leader with no wallet in between, so that it can be offered more than it carries.
//!
//! Its immediate orders are signed ahead, and meet nothing, so they need no prover. `benches/exchange.sh` runs it.

mod crowd;
mod dealer;
mod options;
mod tally;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until};
use veil_api::gateway::GatewayClient;
use veil_api::ledger::{LedgerClient, Until};
use veil_api::trading::{Member, Traders};
use veil_market::{ExchangeId, FromExchange};

use crate::dealer::Dealer;
use crate::options::Options;
use crate::tally::{Tally, Threads};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let options = Arc::new(Options::parse());
    let ledger = LedgerClient::new(&options.target.ledger_urls()?, None)?;
    let urls = options.target.gateway_urls()?;
    let gateway = GatewayClient::new(&urls)?;
    let chain = ledger.genesis().await?.rules().chain;

    let mut dealers =
        Vec::from_iter((0..options.traders).map(|at| Dealer::new(at, chain, &options)));
    let deposits = Vec::from_iter(dealers.iter_mut().flat_map(Dealer::deposit));
    for height in ledger.commit(&deposits, Until::Final).await? {
        height?;
    }
    for dealer in &dealers {
        while gateway.are_live(&[dealer.last_note()]).await? != [true] {
            sleep(Duration::from_millis(200)).await;
        }
    }

    let listing = gateway.listing().await?.listing;
    let leader =
        leader_of(Member::all(&listing.directory, ExchangeId(0), urls[0].authority())).await?;
    let sign = |dealer: Dealer| tokio::task::spawn_blocking(move || dealer.sign(listing.moment));
    let signed = try_join_all(dealers.into_iter().map(sign)).await?;
    let mut seated = Vec::new();
    for dealer in signed {
        seated.push(dealer.open_quotes(&leader).await?);
    }

    let start = Instant::now() + Duration::from_secs(2);
    let tally = Arc::new(Tally::new(start));
    for dealer in seated {
        tokio::spawn(dealer.play(tally.clone()));
    }
    crowd::gather(options.crowd, &leader, chain, &tally)?;
    sleep_until(start).await;
    let before = Threads::of(&options.pids)?;
    sleep(Duration::from_secs(options.orders.len() as u64)).await;
    let after = Threads::of(&options.pids)?;
    sleep(Duration::from_millis(1500)).await;
    tally.print();
    after.print_since(&before, options.orders.len());
    Ok(())
}

async fn leader_of(members: Vec<Member>) -> Result<Member> {
    let mut leader = None;
    for member in members {
        let (_outbound, mut inbound) = member.open(&Traders::onlooker()).await?;
        if let Some(FromExchange::Leading(Some(_))) = inbound.next().await?.news.first() {
            leader = Some(member);
        }
    }
    leader.context("no member leads")
}
