//! People at the command line. Each pair has a market to itself, so every outcome can be predicted.

mod customer;
mod pair;
mod races;
mod terminal;

use std::fs;

use anyhow::Result;
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

pub(crate) use self::customer::Log;
use self::customer::{Customer, Token};
use self::pair::Pair;
use crate::cluster::Cluster;
use crate::probes::Probes;
use crate::record::{Asked, Funds};
use crate::{RunDir, Scenario, Schedule};

const PAIRS: u64 = 4;
/// Past the tokens of the load's trace.
const FIRST_TOKEN: u64 = 900;
/// In each account, and a tenth of it in the rollup. No run comes near spending that.
const PLENTY: u64 = 1_000_000_000;

/// Every pair, and one customer who leaves by a forced exit.
pub(crate) struct Customers<'a> {
    pairs: Vec<Pair<'a>>,
    leaver: Customer<'a>,
    are_racing: bool,
}

impl<'a> Customers<'a> {
    /// Returns once all of them can trade.
    pub async fn fund(
        cluster: &'a Cluster,
        probes: &Probes,
        run: &RunDir,
        log: &'a Log,
        schedule: &Schedule,
    ) -> Result<Self> {
        fs::create_dir(run.wallets())?;
        let tokens =
            |pair| [0, 1].map(|at| Token::new(&cluster.genesis, FIRST_TOKEN + 2 * pair + at));
        let mut rng = StdRng::seed_from_u64(schedule.seed);
        let are_racing = schedule.has(Scenario::RaceDevices);
        let funded = (0..=2 * PAIRS).map(|at| (at, StdRng::seed_from_u64(rng.random()))).map(
            async |(at, mut rng)| {
                let mut customer =
                    Customer::new(cluster, probes, &run.wallets(), log, &mut rng).await?;
                fund(&mut customer, &tokens(at / 2)).await?;
                if are_racing {
                    customer.start_daemon(cluster, &run.wallets()).await?;
                }
                anyhow::Ok(customer)
            },
        );
        let mut customers = try_join_all(funded).await?.into_iter();
        let mut next = || customers.next().expect("there are two for each pair, and one more");
        let pair = |at| Pair::new([next(), next()], tokens(at), rng.random());
        Ok(Self { pairs: (0..PAIRS).map(pair).collect(), leaver: next(), are_racing })
    }

    /// The exit is demanded at `storm`. The pairs trade until `end`.
    pub async fn trade(&mut self, storm: Instant, end: Instant) -> Result<()> {
        let exit = async {
            tokio::time::sleep_until(storm).await;
            self.leaver.devices[0].insist("exit --wait --force", Asked::Exit).await
        };
        let trade = async |pair: &mut Pair<'a>| match self.are_racing {
            true => pair.race(end).await,
            false => pair.trade(end).await,
        };
        tokio::try_join!(try_join_all(self.pairs.iter_mut().map(trade)), exit).map(drop)
    }

    /// Repeats every request id, and then takes each device's last word on its balance.
    pub async fn close(&mut self) -> Result<()> {
        let customers = self.pairs.iter_mut().flat_map(Pair::customers).chain([&mut self.leaver]);
        let closed = customers.map(async |customer| {
            for device in &mut customer.devices {
                device.ask_again().await?;
                device.look("balance --wait", Asked::Look).await?;
            }
            for device in &mut customer.devices {
                device.look("balance", Asked::LastBalance).await?;
            }
            anyhow::Ok(())
        });
        try_join_all(closed).await.map(drop)
    }
}

async fn fund(customer: &mut Customer<'_>, tokens: &[Token; 2]) -> Result<()> {
    let funds = |amount| {
        let text = tokens.each_ref().map(|token| format!("{amount} {}", token.symbol)).join(" ");
        (text, tokens.each_ref().map(|token| Funds { asset: token.asset, amount }).into())
    };
    let (device, (minted, in_account), (deposited, in_rollup)) =
        (&mut customer.devices[0], funds(PLENTY), funds(PLENTY / 10));
    device.insist(&format!("faucet {minted} 10000 FEE"), Asked::Faucet(in_account)).await?;
    device.insist(&format!("deposit {deposited} 1000 FEE"), Asked::Deposit(in_rollup)).await?;
    device.look("balance --wait", Asked::Look).await
}
