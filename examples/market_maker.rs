//! A small market maker: it keeps one bid and one ask around a price that leans against its position.
//!
//! With a wallet that has deposited ETH, USDC and FEE:
//!
//! ```sh
//! VEIL_PASSPHRASE=... cargo run --release --example market_maker -- \
//!     --cluster cluster --wallet maker ETH/USDC --price 2000 --size 1 --show 0.5
//! ```

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use veil::Target;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;
use veil_market::{ExchangeId, Kind, Market, Rate, Side};
use veil_wallet::trader::{Cancel, Order, OrderRequest, ReplaceRequest, Status};
use veil_wallet::{Connection, Vault, Wallet};

const ROUND: Duration = Duration::from_millis(500);
/// Short, so that the quotes of a bot that has died soon go.
const LIFETIME_MS: u64 = 600_000;
const BASIS_POINTS: i128 = 10_000;

/// Quotes both sides of a market until it is interrupted.
#[derive(Parser)]
pub struct Options {
    /// The market, as in ETH/USDC.
    market: String,
    /// The middle price while the bot has bought as much as it has sold.
    #[arg(long)]
    price: String,
    /// The amount of each quote.
    #[arg(long)]
    size: String,
    /// How much of that anyone may see [default: nothing].
    #[arg(long)]
    show: Option<String>,
    /// How far each quote is from the middle, in hundredths of a percent.
    #[arg(long, default_value_t = 50)]
    spread: u16,
    /// The wallet's directory.
    #[arg(long)]
    wallet: PathBuf,
    /// The wallet's passphrase.
    #[arg(long, env = "VEIL_PASSPHRASE", hide_env_values = true)]
    passphrase: String,
    #[command(flatten)]
    target: Target,
}

struct Bot {
    wallet: Wallet,
    market: Market,
    /// `None` is the market's home.
    exchange: Option<ExchangeId>,
    middle: Rate,
    size: u64,
    show: Option<NonZeroU64>,
    spread: i128,
    /// The base units that the wallet held at the start.
    neutral: u128,
}

#[tokio::main]
pub async fn main() -> anyhow::Result<()> {
    run(Options::parse(), async { drop(tokio::signal::ctrl_c().await) }).await
}

/// Quotes until `stop`, and then takes its orders off the book.
pub async fn run(options: Options, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let mut bot = Bot::open(options).await?;
    let mut stop = std::pin::pin!(stop);
    loop {
        // A fill or an outage can spoil a round. The next starts from what is then true.
        if let Err(error) = bot.quote().await {
            eprintln!("{error}");
        }
        if tokio::time::timeout(ROUND, &mut stop).await.is_ok() {
            break;
        }
    }
    for order in bot.open_orders().await? {
        let cancel = Cancel { order: Some(order.id.into()), ..Cancel::default() };
        bot.wallet.trader().cancel(&cancel, None).await.into_result()?;
    }
    Ok(())
}

impl Bot {
    async fn open(options: Options) -> anyhow::Result<Self> {
        let ledger = LedgerClient::new(&options.target.ledger_urls()?, None)?;
        let gateway = GatewayClient::new(&options.target.gateway_urls()?)?;
        let mut connection =
            Connection::open(ledger, Some(gateway), |notice| eprintln!("{notice}")).await?;
        if options.target.has_exchange_urls() {
            connection = connection.with_exchange(options.target.exchange_urls()?);
        }
        let vault = Vault::open(&options.wallet, &options.passphrase)?;
        let mut wallet = Wallet::open(vault, connection).await?;
        let market = wallet.rollup().market(&options.market)?;
        let neutral = held(&mut wallet, market).await?;
        let rollup = wallet.rollup();
        let units =
            |amount: &str| rollup.funds(amount, rollup.symbol(market.base)).map(|it| it.amount);
        Ok(Self {
            middle: rollup.price(&options.price, market)?,
            size: units(&options.size)?,
            show: options.show.as_deref().map(units).transpose()?.and_then(NonZeroU64::new),
            spread: options.spread.into(),
            exchange: options.target.named_exchange()?,
            market,
            neutral,
            wallet,
        })
    }

    /// Places the quotes that are missing, and moves those that are at the wrong price.
    async fn quote(&mut self) -> anyhow::Result<()> {
        let bought = held(&mut self.wallet, self.market).await? as i128 - self.neutral as i128;
        let lean = self.spread * bought / i128::from(self.size);
        let open = self.open_orders().await?;
        for (side, offset) in [(Side::Buy, -self.spread), (Side::Sell, self.spread)] {
            let price = self.price_at(offset - lean).context("the position is too large")?;
            let trader = self.wallet.trader();
            let outcome = match open.iter().find(|order| order.terms.side == side) {
                Some(order) if order.terms.price == price && order.status != Status::Suspended => {
                    continue;
                }
                Some(order) => {
                    let moved = ReplaceRequest { order: order.id, size: None, price: Some(price) };
                    trader.replace(moved, None).await
                }
                None => trader.place(self.request(side, price), None).await,
            };
            outcome.into_result()?;
        }
        Ok(())
    }

    async fn open_orders(&mut self) -> anyhow::Result<Vec<Order>> {
        let mut orders = self.wallet.trader().orders(false).await?.orders;
        orders.retain(|order| order.terms.market == self.market);
        Ok(orders)
    }

    fn price_at(&self, offset: i128) -> Option<Rate> {
        let scaled = |term: u64, points: i128| (i128::from(term) * points).try_into().ok();
        let quote = scaled(self.middle.lot_value(), BASIS_POINTS + offset)?;
        Rate::new(quote, scaled(self.middle.lot(), BASIS_POINTS)?)
    }

    fn request(&self, side: Side, price: Rate) -> OrderRequest {
        OrderRequest {
            kind: Kind::PostOnly,
            lifetime_ms: LIFETIME_MS,
            show: self.show,
            exchange: self.exchange,
            ..OrderRequest::limit(self.market, side, self.size, price)
        }
    }
}

async fn held(wallet: &mut Wallet, market: Market) -> anyhow::Result<u128> {
    Ok(wallet.balance().await?.total.get(&market.base).copied().unwrap_or(0))
}
