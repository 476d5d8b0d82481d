//! Feeds an auditor from an export or from a running ledger.
//!
//! Reading blocks, replaying them, and checking their proofs and their nullifiers all overlap.

use std::io::{self, Read};
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use veil_api::ledger::{LedgerClient, LedgerError};
use veil_chain::{Block, Header, export};
use veil_protocol::Height;
use veil_store::Location;

use crate::auditor::{AHEAD_BLOCKS, Findings, Replayed, Replayer};
use crate::{Auditor, Error, FrozenSet, Report, StateDir};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// When an audit of a running ledger ends, if it finds no bad link first.
#[derive(Debug, Clone)]
pub enum Until {
    /// At the block that was final when it began.
    CaughtUp,
    /// When the token is cancelled. It waits for new blocks, and outlasts the ledger's outages.
    Cancelled(CancellationToken),
}

/// Where an audit of a running ledger has its nullifier set.
pub enum Storage {
    /// It leaves nothing behind.
    Scratch(Location),
    /// It keeps its place there, and goes on from it.
    Kept(StateDir),
}

/// What an audit tells its caller as it goes.
#[derive(Debug)]
pub enum Progress {
    /// The report after one more block.
    Checked(Box<Report>),
    /// The rollup that is being followed is frozen, so its owners need this to claim their notes.
    Frozen(FrozenSet),
    /// The ledger that is being followed does not answer. The audit will try again.
    Waiting(LedgerError),
}

/// Audits what `veil ledger export` wrote. Give it a buffered source.
pub fn audit_export(
    source: impl Read + Send,
    scratch: &Location,
    mut progress: impl FnMut(Progress),
) -> Result<Report, Error> {
    let (genesis, mut blocks) = match export::Reader::new(source) {
        Err(fault @ (export::Error::CutShort | export::Error::Malformed(_))) => {
            return Ok(Report::without_genesis(fault));
        }
        read => read?,
    };
    let Auditor { mut replayer, mut findings } = Auditor::new(&genesis, scratch)?;
    std::thread::scope(|scope| {
        let ((to_replay, read), (to_check, replayed)) =
            (sync_channel(0), sync_channel(AHEAD_BLOCKS));
        scope.spawn(move || blocks.try_for_each(|block| to_replay.send(block).ok()));
        scope.spawn(move || {
            let replay = |block: Result<Block, _>| match block {
                Ok(block) => Ok(replayer.replay(&block)),
                Err(error @ export::Error::Io(_)) => Err(error),
                Err(fault) => Ok(Err(fault.to_string())),
            };
            read.into_iter().map(replay).try_for_each(|block| to_check.send(block).ok())
        });
        while findings.is_valid()
            && let Ok(block) = replayed.recv()
        {
            findings.take(block?)?;
            progress(Progress::Checked(findings.report().into()));
        }
        Ok(findings.report())
    })
}

/// Audits a ledger's final blocks.
pub async fn audit_ledger(
    ledger: &LedgerClient,
    storage: Storage,
    until: Until,
    mut progress: impl FnMut(Progress),
) -> Result<Report, Error> {
    let (last, stop) = match until {
        Until::CaughtUp => {
            (Some(ledger.status().await?.finalized.height), CancellationToken::new())
        }
        Until::Cancelled(stop) => (None, stop),
    };
    let genesis = loop {
        match stop.run_until_cancelled(ledger.genesis()).await.ok_or(Error::NeverAnswered)? {
            Err(error @ LedgerError::Unavailable(_)) if last.is_none() => {
                progress(Progress::Waiting(error));
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Err(LedgerError::Genesis(fault)) => return Ok(Report::without_genesis(fault)),
            answer => break answer?,
        }
    };
    let start = move || match storage {
        Storage::Scratch(scratch) => Auditor::new(&genesis, &scratch),
        Storage::Kept(dir) => Auditor::open(&genesis, dir),
    };
    let Auditor { replayer, mut findings } = blocking(start).await?;
    let audited = findings.last_good().height;
    if audited > 0 {
        let header = loop {
            let asked = stop.run_until_cancelled(final_header(ledger, audited)).await;
            match asked.ok_or(Error::NeverAnswered)? {
                Err(Error::Ledger(error @ LedgerError::Unavailable(_))) if last.is_none() => {
                    progress(Progress::Waiting(error));
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                answer => break answer?,
            }
        };
        findings.compare(&header);
        tell(&findings, &mut progress);
    }

    let (to_replay, fetched) = mpsc::channel(1);
    let (to_check, mut replayed) = mpsc::channel(AHEAD_BLOCKS);
    let fetching =
        AbortOnDropHandle::new(tokio::spawn(fetch(ledger.clone(), audited + 1, last, to_replay)));
    let replaying = AbortOnDropHandle::new(tokio::spawn(replay(replayer, fetched, to_check)));
    while findings.is_valid()
        && let Some(next) = stop.run_until_cancelled(replayed.recv()).await
    {
        match next {
            Some(Ok(block)) => {
                findings = blocking(move || findings.take(block).map(|()| findings)).await?;
                tell(&findings, &mut progress);
            }
            Some(Err(error @ LedgerError::Unavailable(_))) if last.is_none() => {
                progress(Progress::Waiting(error));
            }
            Some(Err(error)) => return Err(error.into()),
            None => {
                // A stage that has crashed must not pass for the end of the chain.
                replaying.await.map_err(crashed)??;
                fetching.await.map_err(crashed)?;
                break;
            }
        }
    }
    blocking(move || findings.save().map(|()| findings.report())).await
}

fn tell(findings: &Findings, progress: &mut impl FnMut(Progress)) {
    findings.frozen_set().into_iter().for_each(|set| progress(Progress::Frozen(set)));
    progress(Progress::Checked(findings.report().into()));
}

async fn final_header(ledger: &LedgerClient, audited: Height) -> Result<Header, Error> {
    let finalized = ledger.status().await?.finalized.height;
    if finalized < audited {
        return Err(Error::LedgerBehind { ledger: finalized, audited });
    }
    Ok(next_block(ledger, &mut None, audited).await?.header)
}

/// Passes on the final blocks from `first` to `last`, and each failure to get the next.
async fn fetch(
    ledger: LedgerClient,
    first: Height,
    last: Option<Height>,
    to_replay: mpsc::Sender<Result<Block, LedgerError>>,
) {
    let (mut height, mut blocks) = (first, None);
    while last.is_none_or(|last| height <= last)
        && let Ok(place) = to_replay.reserve().await
    {
        let block = next_block(&ledger, &mut blocks, height).await;
        let has_failed = block.is_err();
        place.send(block);
        if has_failed { tokio::time::sleep(RETRY_PAUSE).await } else { height += 1 }
    }
}

async fn replay(
    mut replayer: Replayer,
    mut fetched: mpsc::Receiver<Result<Block, LedgerError>>,
    to_check: mpsc::Sender<Result<Replayed, LedgerError>>,
) -> Result<(), Error> {
    while let Ok(place) = to_check.reserve().await
        && let Some(block) = fetched.recv().await
    {
        let replay = move || Ok((block.map(|block| replayer.replay(&block)), replayer));
        let replayed;
        (replayed, replayer) = blocking(replay).await?;
        place.send(replayed);
    }
    Ok(())
}

type Blocks = futures::stream::BoxStream<'static, Result<Block, LedgerError>>;

/// Waits for the final block at `height`. `open` keeps a stream that has read ahead between calls.
async fn next_block(
    ledger: &LedgerClient,
    open: &mut Option<Blocks>,
    height: Height,
) -> Result<Block, LedgerError> {
    if let Some(mut blocks) = open.take()
        && let Some(block) = blocks.try_next().await?
    {
        *open = Some(blocks);
        return Ok(block);
    }
    let mut status = ledger.status().await?;
    while status.finalized.height < height {
        status = ledger.next_status(&status).await?;
    }
    let mut blocks = ledger.blocks(height);
    let withheld =
        || io::Error::other(format!("it calls block {height} final, and does not send it"));
    let block = blocks.try_next().await?.ok_or_else(withheld)?;
    *open = Some(Box::pin(blocks));
    Ok(block)
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(crashed)?
}

fn crashed(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Threads(io::Error::other(cause))
}
