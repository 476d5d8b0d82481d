//! Mandates: `mandate` for the owner, and `quote` for the machine that holds one.

use std::io::{BufRead, Read, stdin};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::mpsc;
use veil_disk::durable;
use veil_market::{Kind, OrderId, Rate, Side};
use veil_wallet::Rollup;
use veil_wallet::mandate::{Delegate, DelegateNews, Grant, MandateError};
use veil_wallet::trader::{Limit, OrderRequest};
use veil_wallet_api::order_rows;
use veil_wallet_api::order_terms::shown_size;
use veil_wallet_api::outcome::judge;
use veil_wallet_api::terms::lifetime_ms;

use super::line_printer::LinePrinter;
use super::orders::Dating;
use super::outcome::{self, Ended, Naming};
use super::{Session, passed_files};
use crate::describe;

const LINE_BYTES_MAX: u64 = 4096;

#[derive(clap::Args)]
pub struct Mandate {
    #[arg(value_parser = ["buy", "sell"])]
    side: String,
    /// The most of the base asset that may be traded in all.
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
    /// The worst price that may be quoted.
    #[arg(long, value_name = "PRICE", allow_negative_numbers = true)]
    limit: String,
    /// Where to write the mandate. Anyone who has the file can move the quote.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long the mandate lasts.
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = lifetime_ms)]
    expires: u64,
    /// Let anyone see this much at the quote's price, while that is the best [default: nothing].
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
    show: Option<String>,
    #[command(flatten)]
    naming: Naming,
    #[command(flatten)]
    dating: Dating,
}

#[derive(clap::Args)]
#[command(
    after_help = r#"Each line of input is like {"order": "ID", "price": "2010", "amount": "1"}."#
)]
pub struct Quote {
    /// Files that `veil wallet mandate` wrote.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

/// One line of `quote`'s input.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    order: String,
    /// With no price and no amount, the quote leaves the book.
    price: Option<String>,
    amount: Option<String>,
}

/// One line of its output.
#[derive(Serialize)]
struct QuoteRow {
    order: String,
    price: Option<String>,
    amount: String,
    filled: Option<String>,
    reason: Option<String>,
}

impl Mandate {
    pub async fn run(self, session: &Session) -> Ended {
        let verb = self.side.as_str();
        let unstarted = |cause| self.naming.unstarted(session, verb, cause);
        let path = passed_files::out_path(&self.out).map_err(unstarted)?;
        let exchange = session.target.named_exchange().map_err(unstarted)?;
        let trader = self.naming.trader(session, verb).await?.first_sent(self.dating.first_sent);
        let rollup = trader.rollup();
        // An earlier mandate's order stays among the owner's, so its file is no loss.
        if !passed_files::is_blank(&path).is_ok_and(|is_blank| is_blank)
            && read_grant(&path, &rollup).is_err()
        {
            return Err(unstarted(anyhow!(
                "{} holds something that is no mandate; give another --out",
                self.out.display()
            )));
        }
        let request = OrderRequest { exchange, ..self.request(&rollup)? };
        let placed = trader.place(request, self.naming.request_id.as_ref()).await;
        trader.release();
        let judged = judge(&rollup, placed, |order| {
            let grant = trader.grant(&order, Duration::from_millis(self.expires))?;
            let written = durable::write(&path, grant.to_text().as_bytes());
            written.context("the order is placed, but its mandate cannot be written")?;
            let mut shown = order_rows::with_fills(&rollup, &order);
            shown.text += &format!(
                "\nIt is off the book until `veil wallet quote {}` gives it a price.",
                self.out.display()
            );
            Ok(shown)
        });
        outcome::print(session, judged)
    }

    fn request(&self, rollup: &Rollup) -> anyhow::Result<OrderRequest> {
        let market = rollup.market(&self.market)?;
        let side = if self.side == "buy" { Side::Buy } else { Side::Sell };
        let size = rollup.funds(&self.amount, rollup.symbol(market.base))?.amount;
        let limit = rollup.price(&self.limit, market).context("--limit")?;
        Ok(OrderRequest {
            limit: Limit::Delegated(limit),
            kind: Kind::PostOnly,
            lifetime_ms: self.expires,
            show: shown_size(rollup, self.show.as_deref(), market)?,
            ..OrderRequest::limit(market, side, size, limit)
        })
    }
}

impl Quote {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let connection = session.connect().await?;
        let rollup = connection.rollup();
        let grants = self.files.iter().map(|path| read_grant(path, rollup));
        let grants = grants.collect::<anyhow::Result<Vec<_>>>()?;
        let mut delegate = Delegate::open(&connection, grants.clone()).await?;
        let mut lines = input_lines();
        let mut printer = LinePrinter::start();
        loop {
            tokio::select! {
                news = delegate.next() => {
                    printer.print(Some(news.quote), QuoteRow::new(rollup, &grants, news)?);
                }
                line = lines.recv() => {
                    let Some(line) = line else { break };
                    if let Err(error) = set(&mut delegate, rollup, &grants, &line) {
                        printer.print(None, json!({ "error": describe(&error), "line": line.trim() }));
                    }
                }
                () = printer.failed() => break,
            }
        }
        delegate.close().await;
        printer.finish().await
    }
}

impl QuoteRow {
    fn new(rollup: &Rollup, grants: &[Grant], news: DelegateNews) -> Result<Self, MandateError> {
        let order = news.quote.to_string();
        let market = grant_for(grants, &order)?.terms.market;
        let (price, amount) = news.standing.ok().flatten().unzip();
        Ok(Self {
            order,
            price: price.map(|price| rollup.show_price(price, market)),
            amount: rollup.decimal(market.base, amount.unwrap_or(0)),
            filled: news.filled.map(|filled| rollup.decimal(market.base, filled)),
            reason: news.standing.err().map(|reason| reason.to_string()),
        })
    }
}

fn set(
    delegate: &mut Delegate,
    rollup: &Rollup,
    grants: &[Grant],
    line: &str,
) -> anyhow::Result<()> {
    let line = line.trim_start_matches('\u{feff}').trim();
    if line.is_empty() {
        return Ok(());
    }
    match read_line(rollup, grants, line) {
        Ok((quote, price, amount)) => Ok(delegate.set(quote, price, amount)?),
        Err(error) => {
            // A bot that meant to move its quote must not be left with the old price.
            for grant in meant_by(grants, line) {
                delegate.set(grant.quote(), grant.terms.price, 0)?;
            }
            Err(error)
        }
    }
}

/// The mandates whose ids a refused `line` has. One that has none may have been meant for any.
fn meant_by<'a>(grants: &'a [Grant], line: &str) -> Vec<&'a Grant> {
    let line = line.to_ascii_lowercase();
    let (named, others): (Vec<_>, Vec<_>) =
        grants.iter().partition(|grant| line.contains(&grant.quote().to_string()));
    if named.is_empty() { others } else { named }
}

/// The quote that `line` sets, with its price and its amount.
fn read_line(
    rollup: &Rollup,
    grants: &[Grant],
    line: &str,
) -> anyhow::Result<(OrderId, Rate, u64)> {
    let Line { order, price, amount } = serde_json::from_str(line)?;
    let grant = grant_for(grants, &order)?;
    let market = grant.terms.market;
    ensure!(price.is_some() == amount.is_some(), "give both a price and an amount, or neither");
    let Some((price, amount)) = price.zip(amount) else {
        return Ok((grant.quote(), grant.terms.price, 0));
    };
    Ok((
        grant.quote(),
        rollup.price(&price, market)?,
        rollup.funds(&amount, rollup.symbol(market.base))?.amount,
    ))
}

fn grant_for<'a>(grants: &'a [Grant], order: &str) -> Result<&'a Grant, MandateError> {
    grants.iter().find(|grant| grant.quote().to_string() == order).ok_or(MandateError::NoSuchQuote)
}

fn read_grant(path: &Path, rollup: &Rollup) -> anyhow::Result<Grant> {
    Grant::from_text(&passed_files::read(path, "mandate")?, rollup)
        .with_context(|| path.display().to_string())
}

/// The runtime would wait for a read of its own when it stops, so this has a plain thread.
fn input_lines() -> mpsc::Receiver<String> {
    let (sender, lines) = mpsc::channel(1);
    std::thread::spawn(move || {
        let mut line = Vec::new();
        while let Ok(1..) = stdin().lock().take(LINE_BYTES_MAX).read_until(b'\n', &mut line) {
            if sender.blocking_send(String::from_utf8_lossy(&line).into()).is_err() {
                return;
            }
            // The rest of a line that is too long is no line of its own.
            if !line.ends_with(b"\n") && stdin().lock().skip_until(b'\n').is_err() {
                return;
            }
            line.clear();
        }
    });
    lines
}
