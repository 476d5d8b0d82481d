use std::io;

use veil_protocol::{DecodeError, Height};

/// Why a backup was not made, or cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("`{0}` is neither a folder nor an address of the form s3://BUCKET/PREFIX")]
    UnknownPlace(String),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Bucket(#[from] object_store::Error),
    #[error("it has no file named manifest-N, so it is no backup, or one that is not whole")]
    NoManifest,
    #[error("{0} is missing")]
    Missing(String),
    #[error("{0} is damaged")]
    Damaged(String),
    #[error(
        "{0} is damaged, or was made with a data key that this cluster's directory lacks; put back \
         the latest keys, or use another place"
    )]
    Unopened(String),
    #[error("it no longer has the backup that was written there, so its disk may be unmounted")]
    Vanished,
    #[error(
        "{0} is not signed with this cluster's ledger-admin.key, so it may be forged; use another \
         place, and replace the data key"
    )]
    Unsigned(String),
    #[error(transparent)]
    Format(#[from] DecodeError),
    #[error("another backup is being written there; give each its own place")]
    Contested,
    #[error(
        "the backup there has final block {0}, which this ledger lacks, so it was left as it is; \
         restore from it, or name a new place"
    )]
    LedgerWentBack(Height),
    #[error(
        "the sequencers' data is older than the backup there, so that was left as it is; restore \
         from it, or name a new place"
    )]
    SequencersWentBack,
    #[error("no {0} is up to date and answers ({1}); see `veil cluster status`")]
    NoReplica(&'static str, String),
    #[error("a replica did not give its data: {}", .0.message())]
    Unread(#[from] tonic::Status),
    #[error(
        "a replica's copy of {0} is damaged, so the backup was left as it is; run this again once \
         that has been mended, or name a new place"
    )]
    DamagedSource(String),
    #[error("blocks come faster than both groups answer; run this nearer to the cluster")]
    TooSlow,
    #[error(transparent)]
    Ledger(#[from] veil_api::ledger::LedgerError),
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    #[error(transparent)]
    Replication(#[from] veil_replication::Error),
}
