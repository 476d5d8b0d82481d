//! `veil load`: sends traffic to a cluster and checks every answer.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::builder::ArgPredicate;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::watch;
use veil_api::ledger::LedgerClient;
use veil_load::brokerage::Venues;
use veil_load::workload::{Burst, Contest, Reference, Share, Workload, read_trace};
use veil_load::{DEFAULT_PATIENCE, Options, Progress, Summary, tradable_assets};
use veil_wallet::Rollup;

use crate::{Output, Target};

pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The most files and connections that a run has open beside those of its idle clients.
const OTHER_FILES: u64 = 256;

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    target: Target,
    /// The folder for history.jsonl, summary.json, series.csv and phrases.csv.
    #[arg(long, value_name = "OUT", required = false, required_unless_present = "merge")]
    #[arg(default_value_if("merge", ArgPredicate::IsPresent, "merged"))]
    out: PathBuf,
    /// Send nothing, but write one summary and one series for these shares of a run, to --out or else to `merged`.
    #[arg(long, value_name = "OUT", num_args = 1..)]
    #[arg(conflicts_with_all = ["Traffic", "Book", "trace", "through", "patience", "start_at"])]
    merge: Vec<PathBuf>,
    /// Send the trades in this folder's funding.csv and trades.csv, not the reference traffic.
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["Traffic", "Book"])]
    trace: Option<PathBuf>,
    /// How the trades are made.
    #[arg(long, value_enum, value_name = "WAY", default_value_t = Through::Swaps)]
    through: Through,
    /// Give up, and fail, when nothing has advanced for this long.
    #[arg(long, default_value_t = DEFAULT_PATIENCE.into())]
    #[arg(value_parser = |text: &str| veil_wallet_api::times::duration(text).map(humantime::Duration::from))]
    patience: humantime::Duration,
    /// Fund the traders now, but trade no sooner than this time in UTC, such as 2027-01-31T14:30:00Z.
    #[arg(long, value_name = "TIME")]
    start_at: Option<humantime::Timestamp>,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    book: Book,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Through {
    /// Direct swaps between two wallets.
    Swaps,
    /// Makers' quotes and takers' orders, at each market's home or on the exchange of --exchange.
    Exchange,
    /// The same, but makers and takers act independently, and the book decides who trades.
    Book,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Reference traffic")]
struct Traffic {
    /// Trades a second. About one second a minute has three times as many.
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// Traders, the 20 makers included.
    #[arg(long, default_value_t = 1000)]
    traders: u32,
    /// How long to send for.
    #[arg(long, default_value = "60", value_parser = seconds)]
    seconds: Duration,
    /// Chooses the traders' funds and their trades.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Trade the 100 tokens from this one on. Runs that share an exchange must share no token.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..1000))]
    first_token: u16,
    /// Send only this part of the run, such as 2/4, while other copies send the other markets.
    #[arg(long, value_name = "PART/PARTS", default_value = "1/1")]
    share: Share,
    /// Trades a second during one burst.
    #[arg(long, value_name = "RATE")]
    burst: Option<f64>,
    /// When the burst starts [default: a quarter of the way through].
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "burst")]
    burst_at: Option<Duration>,
    /// How long the burst lasts.
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds, requires = "burst")]
    burst_seconds: Duration,
}

#[derive(Default, PartialEq, clap::Args)]
#[command(next_help_heading = "With --through book")]
struct Book {
    /// Markets in which makers keep ladders [default: 100].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=4950))]
    markets: Option<u16>,
    /// Quotes that makers change for each taker's order [default: 100].
    #[arg(long, value_name = "N")]
    changes: Option<u16>,
    /// When every price jumps by 2%, so that all makers cancel while takers race them.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    jump_at: Option<Duration>,
    /// Orders that are placed first, and rest far from the price.
    #[arg(long, value_name = "N")]
    resting: Option<u32>,
    /// Idle clients, each with a connection of its own to an exchange's leader.
    #[arg(long, value_name = "N")]
    connections: Option<u16>,
    /// When those clients all hang up and dial again.
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "connections")]
    reconnect_at: Option<Duration>,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        let (summary, histories) = if self.merge.is_empty() {
            (self.send().await?, self.out.join("history.jsonl").display().to_string())
        } else {
            (veil_load::merge(&self.merge, &self.out)?, "its share's history.jsonl".into())
        };
        output.print(&summary, &summary)?;
        let broken: Vec<_> = summary.broken.into_keys().collect();
        ensure!(
            broken.is_empty(),
            "the cluster broke a promise: {}. Each trade is in {histories}",
            broken.join("; "),
        );
        Ok(())
    }

    async fn send(&self) -> Result<Summary> {
        crate::allocator::keep_freed_memory(Duration::from_hours(1));
        allow_connections(self.book.connections.unwrap_or(0))?;
        let is_book = self.through == Through::Book;
        ensure!(is_book || self.book == Book::default(), "those options need --through book");
        let is_whole = self.trace.is_none() && self.traffic.share == Share::WHOLE;
        ensure!(is_whole || !is_book, "--through book takes neither --trace nor --share");
        let mut times = self.book.jump_at.into_iter().chain(self.book.reconnect_at);
        ensure!(
            times.all(|time| time < self.traffic.seconds),
            "--jump-at and --reconnect-at must come before the run ends"
        );
        let workload = match &self.trace {
            Some(folder) => read_trace(folder)?,
            None => {
                let rollup =
                    Rollup::fetch(&LedgerClient::new(&self.target.ledger_urls()?, None)?).await?;
                let first = self.traffic.first_token;
                let tokens = tradable_assets(&rollup).len().saturating_sub(first.into());
                let reference = self.traffic.reference();
                let workload = match is_book {
                    true => self.book.contest().workload(&reference, tokens)?,
                    false => reference.share_over(tokens, self.traffic.share)?,
                };
                workload.starting_at(first)
            }
        };
        let options = Options {
            ledgers: self.target.ledger_urls()?,
            gateways: self.target.gateway_urls()?,
            exchanges: match self.through {
                Through::Swaps => None,
                Through::Exchange | Through::Book => Some(venues(&self.target)?),
            },
            out: self.out.clone(),
            patience: self.patience.into(),
            start_at: self.start_at.map(Into::into),
        };
        run_showing_progress(&options, workload, &watch::Sender::default(), PROGRESS_INTERVAL).await
    }
}

impl Book {
    fn contest(&self) -> Contest {
        Contest {
            markets: self.markets.unwrap_or(100).into(),
            changes: self.changes.unwrap_or(100).into(),
            jump_at: self.jump_at,
            resting: self.resting.unwrap_or(0),
            connections: self.connections.unwrap_or(0).into(),
            reconnect_at: self.reconnect_at,
        }
    }
}

impl Traffic {
    fn reference(&self) -> Reference {
        let start = self.burst_at.unwrap_or(self.seconds / 4);
        let burst = self.burst.map(|rate| Burst { rate, start, length: self.burst_seconds });
        Reference {
            rate: self.rate,
            traders: self.traders,
            length: self.seconds,
            seed: self.seed,
            burst,
        }
    }
}

/// Each idle client takes a descriptor, and one that gets none would dial for ever.
fn allow_connections(count: u16) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let needed = u64::from(count) + OTHER_FILES;
    ensure!(
        count == 0 || needed <= limit,
        "{count} connections need {needed} open files, and the limit is {limit}. \
         Raise `ulimit -Hn`, or divide them among several runs"
    );
    Ok(())
}

/// The exchange that `target` names, or else each market's home.
pub fn venues(target: &Target) -> Result<Venues> {
    if target.has_exchange_urls() {
        return Ok(Venues::At(target.exchange_urls()?));
    }
    Ok(target.named_exchange()?.map_or(Venues::Homes, Venues::Named))
}

/// [`veil_load::run`], with a line on standard error for each phase and each `interval`.
pub async fn run_showing_progress(
    options: &Options,
    workload: Workload,
    progress: &watch::Sender<Progress>,
    interval: Duration,
) -> Result<Summary> {
    let (began, mut changes) = (Instant::now(), progress.subscribe());
    let mut running = std::pin::pin!(veil_load::run(options, workload, progress));
    loop {
        let shown = changes.borrow_and_update().clone();
        notice!("[{:4} s] {shown}", began.elapsed().as_secs());
        let next_phase = async { drop(changes.wait_for(|now| now.phase != shown.phase).await) };
        tokio::select! {
            summary = &mut running => return Ok(summary?),
            _ = tokio::time::timeout(interval, next_phase) => {}
        }
    }
}

/// Reads `90`, `1.5` or `10m`.
fn seconds(text: &str) -> Result<Duration> {
    Ok(match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => veil_wallet_api::times::duration(text)?,
    })
}
