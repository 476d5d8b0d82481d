//! The maker of `veil cluster up --maker`, which gives a newcomer something to trade against.

use std::fs;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::ensure;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;
use veil_market::Side;
use veil_rpc::{Role, keyfile};
use veil_wallet::trader::{Failure, OrderRequest, ReplaceRequest, Status, TradeError, can_show};
use veil_wallet::{Command, Connection, Error, Phrase, Request, Rollup, Vault, Wallet};

use super::dir::{ClusterDir, Node};
use super::up::POLL;
use crate::node::pid_file;

/// Each market, the size of its orders, and its bid and ask.
const QUOTES: [(&str, &str, [&str; 2]); 3] = [
    ("ETH/USDC", "100", ["1990", "2010"]),
    ("BTC/USDC", "10", ["59700", "60300"]),
    ("FEE/USDC", "100", ["0.99", "1.01"]),
];
/// An order shows one part in this many of its size.
const SHOWN_PARTS: u64 = 10;
const FUNDS: [(&str, &str); 4] =
    [("100000000", "USDC"), ("10000", "ETH"), ("1000", "BTC"), ("1000", "FEE")];
const ROUND: Duration = Duration::from_secs(1);
/// A file in its folder that holds one of the two words below.
const PROGRESS: &str = "progress";
const DEPOSITED: &str = "deposited";
const QUOTING: &str = "quoting";
/// With longer blocks, `up` returns once the maker's deposit is in one. A deposit that comes later
/// cannot be traded before the maker's, so a newcomer waits only once.
const SHORT_BLOCK_TIME: Duration = Duration::from_secs(4);
/// How long `up` waits beyond ten blocks, since a halt or a market's rule can refuse a quote for ever.
const PATIENCE: Duration = Duration::from_secs(120);

impl ClusterDir {
    /// It is no node, but has a folder, a process and a log like one.
    pub(super) fn maker(&self) -> Option<Node> {
        Some(as_node()).filter(|maker| self.node_dir(maker).is_dir())
    }

    /// What it is doing, if the cluster has one.
    pub(super) fn maker_state(&self) -> Option<&'static str> {
        Some(match (self.pid(&self.maker()?), fs::read_to_string(self.maker_progress())) {
            (None, _) => "down",
            (_, Ok(progress)) if progress == QUOTING => QUOTING,
            _ => "funding",
        })
    }

    /// Restarts the maker with the program `veil`, if it is running.
    pub(super) async fn restart_maker(&self, veil: &Path) -> anyhow::Result<()> {
        let Some(maker) = self.maker().filter(|it| self.pid(it).is_some()) else { return Ok(()) };
        notice!("Restarting {}", maker.name);
        self.stop(&maker).await?;
        self.start_maker(veil, true).await
    }

    pub(super) async fn start_maker(&self, veil: &Path, detach: bool) -> anyhow::Result<()> {
        let (maker, rollup) = (as_node(), Rollup::new(self.genesis()?));
        let has_markets = QUOTES.iter().all(|(market, ..)| rollup.market(market).is_ok());
        ensure!(
            has_markets && self.exchanges().next().is_some(),
            "--maker needs an exchange, and the tokens ETH, BTC and USDC"
        );
        veil_disk::durable::create_dir(&self.node_dir(&maker))?;
        if self.pid(&maker).is_none() {
            fs::write(self.maker_progress(), "")?;
        }
        let arguments =
            ["cluster".as_ref(), "maker".as_ref(), "--dir".as_ref(), self.path().as_os_str()];
        self.launch(veil, &maker, &arguments, detach).await?;
        let ledger = LedgerClient::new(&self.urls(Role::Ledger), None)?;
        if !ledger.status().await?.charter.version().has_pins() {
            notice!("warning: the maker cannot quote until you run `veil operator upgrade`");
            return Ok(());
        }
        let (started, block_time) = (Instant::now(), rollup.genesis().block_time());
        let is_quick = block_time <= SHORT_BLOCK_TIME;
        while started.elapsed() < 10 * block_time + PATIENCE {
            let progress = fs::read_to_string(self.maker_progress())?;
            if progress == QUOTING || (progress == DEPOSITED && !is_quick) {
                return Ok(());
            }
            ensure!(self.pid(&maker).is_some(), self.stopped(&maker));
            tokio::time::sleep(POLL).await;
        }
        let folder = self.node_dir(&maker);
        notice!("warning: the maker is not quoting yet; its log is in {}", folder.display());
        Ok(())
    }

    /// Quotes until the process is stopped. Its orders stay on the book.
    pub(super) async fn run_maker(&self) -> anyhow::Result<()> {
        pid_file::hold(&self.node_dir(&as_node())).await?;
        let mut wallet = self.makers_wallet().await?;
        let funds = FUNDS.iter().map(|(amount, symbol)| wallet.rollup().funds(amount, symbol));
        let fund = Request::Fund(funds.collect::<Result<_, _>>()?);
        let first = Command { request: fund.clone(), id: Some("start".parse()?), wait: false };
        wallet.run(first).await.into_result()?;
        if wallet.balance().await?.total.is_empty() {
            fs::write(self.maker_progress(), DEPOSITED)?;
        }
        wallet.await_usable_deposits().await?;
        loop {
            match quote(&mut wallet).await.map_err(anyhow::Error::downcast) {
                Ok(()) => fs::write(self.maker_progress(), QUOTING)?,
                Err(Ok(
                    Error::NoFunds
                    | Error::NoFeeTokens
                    | Error::Trade(TradeError::Desk(Failure::FundsHeld | Failure::FeesHeld))
                    | Error::SetAside
                    | Error::FeesSetAside,
                )) => {
                    let more = Command { wait: true, ..fund.clone().into() };
                    wallet.run(more).await.into_result().err().inspect(|error| notice!("{error}"));
                }
                Err(Ok(error)) => notice!("{error}"),
                Err(Err(error)) => return Err(error),
            }
            tokio::time::sleep(ROUND).await;
        }
    }

    async fn makers_wallet(&self) -> anyhow::Result<Wallet> {
        let dir = self.node_dir(&as_node()).join("wallet");
        let key = self.keys_dir().join("maker.key");
        if !key.exists() {
            keyfile::add_or_create(&key, &keyfile::Secret::new(rand::random()))?;
        }
        let passphrase = hex::encode(*keyfile::read(&key)?);
        let vault = match Vault::exists(&dir) {
            true => Vault::open(&dir, &passphrase)?,
            false => Vault::create(&dir, &passphrase, &Phrase::generate().to_string())?,
        };
        let ledger = LedgerClient::new(&self.urls(Role::Ledger), None)?;
        let gateway =
            GatewayClient::over(veil_rpc::Directory::follow(&self.urls(Role::Gateway), None)?)?;
        let connection = Connection::open(ledger, Some(gateway), |it| notice!("{it}")).await?;
        Ok(Wallet::open(vault, connection).await?)
    }

    fn maker_progress(&self) -> PathBuf {
        self.node_dir(&as_node()).join(PROGRESS)
    }
}

fn as_node() -> Node {
    Node { name: "maker".into(), role: Role::Admin, url: None, monitor: String::new(), joins: None }
}

/// Places each order that has ended or never been there, and replaces each that is suspended.
async fn quote(wallet: &mut Wallet) -> anyhow::Result<()> {
    wallet.catch_up().await?;
    let trader = wallet.trader();
    let rollup = trader.rollup();
    let open = trader.orders(false).await?.orders;
    for (market, size, prices) in QUOTES {
        let market = rollup.market(market)?;
        let size = rollup.funds(size, rollup.symbol(market.base))?.amount;
        let show = NonZeroU64::new(size / SHOWN_PARTS).filter(|_| can_show(&rollup.charter()));
        for (side, price) in [Side::Buy, Side::Sell].into_iter().zip(prices) {
            let standing =
                open.iter().find(|order| order.terms.market == market && order.terms.side == side);
            let outcome = match standing {
                None => {
                    let price = rollup.price(price, market)?;
                    let request = OrderRequest::limit(market, side, size, price);
                    trader.place(OrderRequest { show, ..request }, None).await
                }
                Some(order) if order.status == Status::Suspended => {
                    let anew = ReplaceRequest { order: order.id, size: Some(size), price: None };
                    trader.replace(anew, None).await
                }
                Some(_) => continue,
            };
            outcome.into_result()?;
        }
    }
    Ok(())
}
