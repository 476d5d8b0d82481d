//! `token`: the daemon's limited tokens.

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use serde_json::json;
use veil_wallet::trader::{MarketPermit, Meter, Trader};
use veil_wallet::{LimitedToken, Rollup};
use veil_wallet_api::funds::Funds;

use super::Session;

const TOKENS_MAX: usize = 256;
const NAME_BYTES_MAX: usize = 64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token that can read, and perhaps trade within limits. It is shown only once.
    #[command(group = clap::ArgGroup::new("access").required(true).args(["read_only", "market"]))]
    Add {
        /// Your own name for it.
        #[arg(value_parser = name)]
        name: String,
        /// It can change nothing.
        #[arg(long)]
        read_only: bool,
        /// A market that it may trade in, as in ETH/USDC,max-buy=2100,min-sell=1900,volume=10.
        ///
        /// It can trade only on a side that has a price. The volume is how much of the base asset it may
        /// ever buy and sell together, by default without limit. Give the flag once for each market.
        #[arg(long, value_name = "MARKET,LIMITS")]
        market: Vec<String>,
    },
    /// List the tokens, their limits and the volume that they have used.
    List,
    /// End a token at once, even while the wallet is served. Its open orders stay.
    Revoke { name: String },
}

#[derive(Serialize)]
struct TokenRow {
    name: String,
    read_only: bool,
    markets: Vec<MarketRow>,
}

#[derive(Serialize)]
struct MarketRow {
    market: String,
    max_buy: Option<String>,
    min_sell: Option<String>,
    volume: Option<String>,
    /// What it has traded, and what its open orders still may.
    volume_used: Option<String>,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let trader = session.trader_now().await?;
        match self {
            Self::Add { name, market, .. } => add(session, &trader, name, &market),
            Self::List => list(session, &trader).await,
            Self::Revoke { name } => {
                let mut revoked = Vec::new();
                trader.tokens().change(|tokens| {
                    revoked.extend(tokens.extract_if(.., |token| token.name == name));
                    ensure!(
                        !revoked.is_empty(),
                        "there is no such token; see `veil wallet token list`"
                    );
                    Ok(())
                })?;
                for token in revoked.iter().filter(|token| !token.permit.markets.is_empty()) {
                    trader.revoke_permit(token.permit.id).await;
                }
                trader.release();
                let text = "The token is revoked. `veil wallet cancel --all` ends any order that it has left.";
                session.output.print(&json!({ "revoked": name }), text)
            }
        }
    }
}

fn add(session: &Session, trader: &Trader, name: String, markets: &[String]) -> anyhow::Result<()> {
    let mut permits: Vec<MarketPermit> = Vec::new();
    for text in markets {
        let new = market_permit(&trader.rollup(), text).context("--market")?;
        let is_new = permits.iter().all(|known| known.market.pair() != new.market.pair());
        ensure!(is_new, "name each market once");
        permits.push(new);
    }
    let (token, secret) = LimitedToken::new(name.clone(), permits);
    trader.tokens().change(|tokens| {
        let is_new = tokens.iter().all(|known| known.name != name);
        ensure!(is_new, "a token has that name already; revoke it, or choose another");
        ensure!(tokens.len() < TOKENS_MAX, "there are {TOKENS_MAX} tokens already; revoke one");
        tokens.push(token);
        Ok(())
    })?;
    session.output.print(&json!({ "name": name, "token": secret }), format!("Token: {secret}"))
}

async fn list(session: &Session, trader: &Trader) -> anyhow::Result<()> {
    let mut rows = Vec::new();
    let mut lines = Vec::new();
    for LimitedToken { name, permit, .. } in trader.tokens().list()? {
        let mut markets = Vec::new();
        for allowed in &permit.markets {
            let used = trader.volume_used(Meter { permit: permit.id, market: allowed.market });
            markets.push(MarketRow::new(&trader.rollup(), allowed, used.await?));
        }
        lines.extend(markets.is_empty().then(|| format!("{name}: only reads")));
        lines.extend(markets.iter().map(|market| format!("{name}: {}", market.text())));
        rows.push(TokenRow { name, read_only: markets.is_empty(), markets });
    }
    trader.release();
    lines.extend(rows.is_empty().then(|| "No tokens.".into()));
    session.output.print(&json!({ "tokens": rows }), lines.join("\n"))
}

fn name(text: &str) -> anyhow::Result<String> {
    let is_plain = text.bytes().all(|byte| byte.is_ascii_graphic());
    ensure!(
        is_plain && (1..=NAME_BYTES_MAX).contains(&text.len()),
        "a name is 1 to {NAME_BYTES_MAX} ASCII characters, with no spaces"
    );
    Ok(text.into())
}

fn market_permit(rollup: &Rollup, text: &str) -> anyhow::Result<MarketPermit> {
    let mut parts = text.split(',').map(str::trim);
    let market = rollup.market(parts.next().unwrap_or_default())?;
    let mut permit = MarketPermit { market, max_buy: None, min_sell: None, volume: None };
    for part in parts {
        let was_given = match part.split_once('=') {
            Some(("max-buy", price)) => {
                permit.max_buy.replace(rollup.price(price, market)?).is_some()
            }
            Some(("min-sell", price)) => {
                permit.min_sell.replace(rollup.price(price, market)?).is_some()
            }
            Some(("volume", amount)) => {
                let funds = rollup.funds(amount, rollup.symbol(market.base))?;
                permit.volume.replace(funds.amount).is_some()
            }
            _ => bail!("its limits are max-buy=PRICE, min-sell=PRICE and volume=AMOUNT"),
        };
        ensure!(!was_given, "give each limit once");
    }
    ensure!(
        permit.max_buy.or(permit.min_sell).is_some(),
        "give max-buy=PRICE, min-sell=PRICE or both"
    );
    Ok(permit)
}

impl MarketRow {
    fn new(rollup: &Rollup, allowed: &MarketPermit, used: u128) -> Self {
        let MarketPermit { market, max_buy, min_sell, volume } = *allowed;
        Self {
            market: rollup.show_market(market),
            max_buy: max_buy.map(|price| rollup.show_price(price, market)),
            min_sell: min_sell.map(|price| rollup.show_price(price, market)),
            volume: volume.map(|units| rollup.decimal(market.base, units)),
            volume_used: volume.map(|_| Funds::new(rollup, market.base, used).amount),
        }
    }

    fn text(&self) -> String {
        let mut parts = vec![self.market.clone()];
        parts.extend(self.max_buy.iter().map(|price| format!("buys at up to {price}")));
        parts.extend(self.min_sell.iter().map(|price| format!("sells at {price} or more")));
        let volume = self.volume_used.iter().zip(&self.volume);
        parts.extend(volume.map(|(used, all)| format!("has used {used} of its volume of {all}")));
        parts.join(", ")
    }
}
