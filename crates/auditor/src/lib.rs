//! Replays the base ledger and checks every block and batch. It needs no key.
//!
//! Blocks go through the ledger's own rules, which verify every proof. The auditor also keeps the
//! whole nullifier set, which the ledger does not, so a double spend would be found even if the
//! proof system let one through.

mod auditor;
mod report;
mod source;
mod spent;
mod state_dir;

use std::io;
use std::path::PathBuf;

use veil_protocol::Height;

pub use auditor::Auditor;
pub use report::{BadLink, Escrowed, LateBatch, Report};
pub use source::{Progress, Storage, Until, audit_export, audit_ledger};
pub use spent::FrozenSet;
pub use state_dir::StateDir;

/// Why an audit could not be carried out. A chain that is invalid is a [`Report`], not an error.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Export(#[from] veil_chain::export::Error),
    #[error(transparent)]
    Ledger(#[from] veil_api::ledger::LedgerError),
    #[error("stopped before the ledger answered, so nothing was audited")]
    NeverAnswered,
    #[error("the auditor's own nullifier set failed")]
    Store(#[from] veil_store::Error),
    #[error("cannot run the auditor's threads: {0}")]
    Threads(io::Error),
    #[error("cannot keep the audit's state: {0}")]
    State(io::Error),
    #[error("another audit is using {}; stop it, or give this one its own directory", .0.display())]
    StateInUse(PathBuf),
    #[error("cannot go on from {}: {cause}; remove that directory to audit from genesis", dir.display())]
    UnusableState { dir: PathBuf, cause: String },
    #[error(
        "the ledger's final block is {ledger}, and this audit has seen block {audited} final; if the \
         ledger does not catch up, it has lost final blocks"
    )]
    LedgerBehind { ledger: Height, audited: Height },
}
