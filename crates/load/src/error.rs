use std::io;
use std::path::PathBuf;
use std::time::Duration;

use veil_api::ledger::LedgerError;

/// Why a run could not be carried out. A broken promise is not an error: see [`crate::Summary::broken`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Url(#[from] veil_rpc::Error),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("cannot trade on the exchanges: {0}; check `veil cluster status`")]
    NoExchange(String),
    #[error(
        "this takes {wanted} tokens to trade, and the chain has {listed}; add some with `veil operator list-token`"
    )]
    TooFewTokens { wanted: usize, listed: usize },
    #[error("the ledger refused to fund a trader: {0}")]
    FundingRefused(#[from] veil_chain::Refusal),
    #[error("funding the traders made no progress for {0:?}; check `veil cluster status`")]
    FundingStuck(Duration),
    #[error(
        "the exchanges took no further order or client for {0:?}; check `veil cluster status` and their limits"
    )]
    OpeningStuck(Duration),
    #[error("cannot read a finished run from {}: {}; name the --out of each share", .0.display(), .1)]
    NoShare(PathBuf, io::Error),
    #[error("{} is named twice; name each share once", .0.display())]
    ShareRepeated(PathBuf),
    #[error("{} holds a run, which the totals would replace; give another --out", .0.display())]
    WouldReplaceRun(PathBuf),
    #[error("cannot write the results: {0}; check the output folder and its disk")]
    Output(#[from] io::Error),
}
