//! A run from start to finish.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant, SystemTime};

use rayon::prelude::*;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use veil_api::gateways::Gateways;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_protocol::{HeldNote, Seed};
use veil_rpc::NodeUrl;
use veil_wallet::{OwnedNote, Phrase, Purse, Rollup, recover_all};

use crate::blocking::off_runtime;
use crate::brokerage::{Brokerage, Route, Venues};
use crate::checks::{Model, Payer, Settled, count_exact};
use crate::crowd::Crowd;
use crate::follower::Follower;
use crate::funding::{Deposits, Funder};
use crate::recorder::Recorder;
use crate::report::OutDir;
use crate::through_book::Books;
use crate::tokens::Tokens;
use crate::trading::{Floor, Way};
use crate::workload::{Making, Workload};
use crate::{Error, Phase, Progress, Summary};

/// Longer than a receipt has to become final.
pub const DEFAULT_PATIENCE: Duration = Duration::from_secs(15 * 60);

const WRONG_BALANCES: &str =
    "a trader's balances on the ledger are not what their receipts add up to";
const NOT_RECOVERED: &str = "balances could not be recovered from the ledger";

/// Where to send a workload, and where to write the results.
#[derive(Clone, Debug)]
pub struct Options {
    pub ledgers: Vec<NodeUrl>,
    /// Trades are spread evenly over all of them.
    pub gateways: Vec<NodeUrl>,
    /// Where the trades are made as orders. With `None`, they are direct swaps.
    pub exchanges: Option<Venues>,
    pub out: PathBuf,
    /// How long to go on waiting while nothing advances. What is unanswered or not final by then is
    /// reported as a broken promise.
    pub patience: Duration,
    /// Trading starts no sooner, so that several runs can keep in step.
    pub start_at: Option<SystemTime>,
}

/// Sends `workload` and checks the results. The run is good if [`Summary::broken`] is empty.
///
/// Every run has new traders, so a cluster can take any number of runs. Dropping the future stops it.
pub async fn run(
    options: &Options,
    workload: Workload,
    progress: &watch::Sender<Progress>,
) -> Result<Summary, Error> {
    let run = Run::connect(options, workload.tokens, progress).await?;
    let route = run.find_route(options).await?;

    let began = Instant::now();
    let purses = run.fund(&workload).await?;
    let funding_s = began.elapsed().as_secs_f64();
    // The moves that fill the books are checked with the trades.
    let status = run.ledger.status().await?;
    let brokerage = route.map(|route| Brokerage::open(route, purses.iter().map(deposits_of)));
    let opening =
        Progress::unless_stuck(progress, run.patience, run.open(brokerage, &workload.making));
    let (way, crowd) = opening.await.ok_or(Error::OpeningStuck(run.patience))?;
    if let Some(Ok(wait)) = options.start_at.map(|at| at.duration_since(SystemTime::now())) {
        tokio::time::sleep(wait).await;
    }

    let (traders, names) = (purses.len(), workload.traders.clone());
    let (summary, model) = run.trade(workload, purses, way, crowd, status).await?;
    let mut summary = Summary { traders, funding_s, ..summary };
    run.out.write_balances(&names, &model)?;

    let began = Instant::now();
    // The other figures are kept even if the ledger can no longer be read.
    let failure = match run.recover(&model).await {
        Ok(exact) => {
            summary.recovered_exactly = exact;
            WRONG_BALANCES.into()
        }
        Err(error) => format!("{NOT_RECOVERED}: {error}"),
    };
    summary.recovery_s = began.elapsed().as_secs_f64();
    if summary.recovered_exactly < traders {
        summary.broken.insert(failure, (traders - summary.recovered_exactly) as u64);
    }
    run.out.write_summary(&summary)?;
    Ok(summary)
}

struct Run<'a> {
    ledger: LedgerClient,
    gateways: Gateways,
    rollup: Arc<Rollup>,
    tokens: Tokens,
    out: OutDir,
    patience: Duration,
    progress: &'a watch::Sender<Progress>,
}

impl<'a> Run<'a> {
    async fn connect(
        options: &Options,
        tokens: usize,
        progress: &'a watch::Sender<Progress>,
    ) -> Result<Self, Error> {
        let out = OutDir::create(&options.out)?;
        let gateways = Gateways::connect(&options.gateways)?;
        // Only this first request gives up soon, because a cluster that is down should be reported.
        let ledger = LedgerClient::new(&options.ledgers, None)?;
        let rollup = Rollup::fetch(&ledger).await?;
        Ok(Self {
            ledger: ledger.with_patience(options.patience),
            gateways,
            tokens: Tokens::find(&rollup, tokens)?,
            rollup: Arc::new(rollup),
            out,
            patience: options.patience,
            progress,
        })
    }

    async fn find_route(&self, options: &Options) -> Result<Option<Route>, Error> {
        let Some(venues) = options.exchanges.clone() else { return Ok(None) };
        let ledger = LedgerClient::new(&options.ledgers, None)?;
        let authority = options.gateways[0].authority();
        Route::find(ledger, self.gateways.clone(), authority, venues).await.map(Some)
    }

    async fn fund(&self, workload: &Workload) -> Result<Vec<Purse>, Error> {
        let (tokens, out) = (self.tokens.clone(), self.out.clone());
        let (traders, funding) = (workload.traders.clone(), workload.funding.clone());
        let fee_tokens = workload.fee_tokens;
        let deposits = off_runtime(move || {
            let phrases: Vec<_> = traders.par_iter().map(|_| Phrase::generate()).collect();
            out.write_phrases(&traders, &phrases)?;
            Ok(Deposits::new(&tokens, &phrases, &funding, fee_tokens))
        });
        let funder = Funder {
            ledger: &self.ledger,
            gateway: &self.gateways.any(),
            rollup: &self.rollup,
            patience: self.patience,
            progress: self.progress,
        };
        funder.fund(deposits.await?).await
    }

    /// Puts the orders and the clients in place that are to be there when the run starts.
    async fn open(&self, brokerage: Option<Brokerage>, making: &Making) -> (Way, Option<Crowd>) {
        let Some(brokerage) = brokerage else { return (Way::Swaps, None) };
        let Making::Independent(arena) = making else { return (Way::Steered(brokerage), None) };
        let mut crowd =
            Crowd::new(&arena.contest, &brokerage.leaders().await, *self.rollup.chain());
        let books = Books::new(arena.clone(), brokerage, &self.tokens);
        books
            .fill(|done, total| Progress::prepare(self.progress, Phase::Placing, done, total))
            .await;
        let total = arena.contest.connections;
        crowd.dial(|done| Progress::prepare(self.progress, Phase::Connecting, done, total)).await;
        (Way::Matched(books), Some(crowd))
    }

    /// Returns once every trade is refused or final.
    async fn trade(
        &self,
        workload: Workload,
        purses: Vec<Purse>,
        way: Way,
        crowd: Option<Crowd>,
        status: LedgerStatus,
    ) -> Result<(Summary, Model), Error> {
        let payer = if matches!(way, Way::Swaps) { Payer::Both } else { Payer::Taker };
        let rollup = Rollup::clone(&self.rollup);
        let model = Model::new(purses.len(), &workload.funding, workload.fee_tokens, payer, rollup);
        let settled =
            Settled::new(status.finalized.rollup.batches, self.rollup.genesis().block_time());
        let mut recorder =
            Recorder::new(self.out.clone(), workload.traders.clone(), model, settled)?;
        if matches!(way, Way::Matched(_)) {
            recorder.count_fills();
        }

        let final_height = Arc::new(AtomicU32::new(status.finalized.height));
        let floor = Floor {
            operator: self.gateways.clone(),
            way,
            rollup: self.rollup.clone(),
            tokens: self.tokens.clone(),
            purses,
            final_height: final_height.clone(),
        };
        let (_trading, events, received) = floor.trade(workload)?;
        let _idling =
            crowd.map(|crowd| AbortOnDropHandle::new(tokio::spawn(crowd.idle(events.clone()))));
        let follower = Follower {
            ledger: self.ledger.clone(),
            rollup: self.rollup.clone(),
            events,
            final_height,
        };
        let _following = AbortOnDropHandle::new(tokio::spawn(follower.run(status)));

        let (patience, progress) = (self.patience, self.progress.clone());
        Ok(off_runtime(move || recorder.run(&received, patience, &progress)).await?)
    }

    /// Starts from the file of phrases, as an owner would, and returns how many traders are exact.
    async fn recover(&self, model: &Model) -> Result<usize, Error> {
        self.progress.send_modify(|progress| progress.phase = Phase::Recovering);
        let out = self.out.clone();
        let seeds = off_runtime(move || {
            let seed = |text: String| Ok(text.parse::<Phrase>().map_err(io::Error::other)?.seed());
            out.read_phrases()?.into_par_iter().map(seed).collect::<io::Result<Vec<_>>>()
        });
        let recovered = recover_all(&self.ledger, &self.rollup, seeds.await?).await?;
        Ok(count_exact(&recovered, model, &self.tokens))
    }
}

fn deposits_of(purse: &Purse) -> (Seed, Vec<HeldNote>) {
    (purse.seed().clone(), purse.notes().iter().map(OwnedNote::held_note).collect())
}
