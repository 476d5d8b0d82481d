//! Feeds an auditor from an export or from a running ledger.

use std::io::{self, Read};
use std::time::Duration;

use futures::TryStreamExt;
use tokio_util::sync::CancellationToken;
use veil_api::ledger::{LedgerClient, LedgerError};
use veil_chain::{Block, export};
use veil_protocol::Height;
use veil_store::Location;

use crate::{Auditor, Error, Report};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// When an audit of a running ledger ends, if it finds no bad link first.
#[derive(Debug, Clone)]
pub enum Until {
    /// At the block that was final when it began.
    CaughtUp,
    /// When the token is cancelled. It waits for new blocks, and outlasts the ledger's outages.
    Cancelled(CancellationToken),
}

/// What an audit tells its caller as it goes.
#[derive(Debug)]
pub enum Progress {
    /// The report after one more block.
    Checked(Box<Report>),
    /// The ledger that is being followed does not answer. The audit will try again.
    Waiting(LedgerError),
}

/// Audits what `veil ledger export` wrote. Give it a buffered source.
pub fn audit_export(
    source: impl Read,
    scratch: &Location,
    mut progress: impl FnMut(Progress),
) -> Result<Report, Error> {
    let (genesis, mut blocks) = export::Reader::new(source)?;
    let mut auditor = Auditor::new(&genesis, scratch)?;
    while auditor.next_height().is_some() {
        match blocks.next() {
            None => break,
            Some(Ok(block)) => auditor.check(&block)?,
            Some(Err(error @ export::Error::Io(_))) => return Err(error.into()),
            Some(Err(fault)) => auditor.reject(None, &fault),
        }
        progress(Progress::Checked(auditor.report().into()));
    }
    Ok(auditor.report())
}

/// Audits a ledger's final blocks.
pub async fn audit_ledger(
    ledger: &LedgerClient,
    scratch: &Location,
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
            answer => break answer?,
        }
    };
    let scratch = scratch.clone();
    let mut auditor = blocking(move || Auditor::new(&genesis, &scratch)).await?;

    let mut blocks = None;
    while let Some(height) = auditor.next_height()
        && last.is_none_or(|last| height <= last)
    {
        let next = next_block(ledger, &mut blocks, height);
        match stop.run_until_cancelled(next).await {
            None => break,
            Some(Ok(block)) => {
                auditor = blocking(move || auditor.check(&block).map(|()| auditor)).await?;
                progress(Progress::Checked(auditor.report().into()));
            }
            Some(Err(error @ LedgerError::Unavailable(_))) if last.is_none() => {
                progress(Progress::Waiting(error));
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Some(Err(error)) => return Err(error.into()),
        }
    }
    Ok(auditor.report())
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
    tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| Error::Threads(io::Error::other(error)))?
}
