//! Two market makers' daemons on one phrase, and a taker who keeps buying from both.

mod bot;

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use veil_wallet::Phrase;

pub(crate) use self::bot::Log;
use self::bot::{Bot, market};
use crate::RunDir;
use crate::cluster::{Cluster, POLL};
use crate::daemon::{Daemon, Directory};
use crate::files::now_ms;
use crate::record::Making;

const BOTS: usize = 2;
const TAKE_EVERY: Duration = Duration::from_millis(250);
/// Past the tokens of the load's trace and of the customers.
const FUNDS: &str = "100000000 T950 100000000 T951 100000000 T952 1000 FEE";

pub(crate) struct Makers<'a> {
    bots: Vec<Bot<'a>>,
    taker: Daemon,
    log: &'a Log,
}

impl<'a> Makers<'a> {
    /// Returns once all of them can trade.
    pub async fn fund(cluster: &'a Cluster, run: &RunDir, log: &'a Log, seed: u64) -> Result<Self> {
        std::fs::create_dir_all(run.wallets())?;
        let directory = |name: String| Directory { cluster, path: run.wallets().join(name) };
        let (makers, taker) = (
            Vec::from_iter((0..BOTS).map(|it| directory(format!("maker-{it}")))),
            directory("taker".into()),
        );
        let fund = async |directories: &[Directory]| {
            let phrase = Phrase::generate().to_string();
            try_join_all(directories.iter().map(|it| it.run("restore", &phrase))).await?;
            directories[0].run(&format!("faucet {FUNDS}"), "").await?;
            directories[0].run(&format!("deposit {FUNDS} --wait"), "").await
        };
        tokio::try_join!(fund(&makers), fund(std::slice::from_ref(&taker)))?;
        let mut rng = StdRng::seed_from_u64(seed);
        let bots = makers.into_iter().enumerate().map(|(number, directory)| {
            Bot::start(directory, number, log, StdRng::seed_from_u64(rng.random()))
        });
        Ok(Self { bots: try_join_all(bots).await?, taker: taker.serve().await?, log })
    }

    /// Trades until `end`, and then waits for the feeds to catch up.
    pub async fn trade(mut self, end: Instant) -> Result<()> {
        let making = try_join_all(self.bots.iter_mut().map(|bot| bot.trade(end)));
        let taking = try_join_all((0..BOTS).map(|daemon| take(&self.taker, daemon, end, self.log)));
        let fills = tokio::try_join!(making, taking)?.1.into_iter().sum();
        try_join_all(self.bots.iter_mut().map(|bot| bot.finish(fills))).await.map(drop)
    }
}

/// Buys one unit at a time at any price, and repeats each call until it has an outcome. Returns its fills.
async fn take(taker: &Daemon, daemon: usize, end: Instant, log: &Log) -> Result<usize> {
    let mut count = 0;
    while Instant::now() < end {
        let (sent_ms, id) = (now_ms(), rand::random::<u64>().to_string());
        let call = json!({
            "request_id": id, "market": market(daemon), "side": "buy", "amount": "1", "price": "10000", "ioc": true,
        });
        let answer = loop {
            match taker.call("POST /orders", &call).await? {
                (503 | 504, _) => sleep(POLL).await,
                (status, answer) => break (status == 200).then_some(answer),
            }
        };
        if let Some(answer) = answer {
            let fill = |it: &Value| {
                Some((it["price"].as_str()?.parse().ok()?, it["receipt"].as_str()?.into()))
            };
            let fills: Option<Vec<_>> =
                answer["fills"].as_array().into_iter().flatten().map(fill).collect();
            let fills = fills.context("a fill lacks its price or its receipt")?;
            count += fills.len();
            log.lock().push(Making::Took { daemon, sent_ms, fills });
        }
        sleep(TAKE_EVERY).await;
    }
    Ok(count)
}
