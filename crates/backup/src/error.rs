use std::io;

use veil_protocol::{DecodeError, Height, Unavailable};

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
        "the ledger has lost final blocks that the sequencers saw, so the backup was left as it is; \
         see docs/recovery.md"
    )]
    BlocksLost,
    #[error(
        "the sequencers' data is older than the backup there or the ledger, so the backup was left as it is; restore \
         from it, or name a new place"
    )]
    SequencersWentBack,
    #[error(
        "the sequencers cannot tell yet whether they have lost data ({0}), so the backup was left as it is"
    )]
    SequencersInDoubt(Unavailable),
    #[error("no {0} is up to date and answers ({1}); see `veil cluster status`")]
    NoReplica(&'static str, String),
    #[error("{0}. Nothing was saved, as the place has no whole copy of the sequencers either")]
    NoStandIn(String),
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

/// What the operator should see to, although the backup goes on.
#[derive(Debug, thiserror::Error)]
pub enum Warning {
    #[error("the replica at {address} gave no sound copy ({cause}), so another is read")]
    PassedOver { address: String, cause: String },
    #[error("the bucket withholds {0} pieces, so they are copied again; let no rule archive them")]
    Withheld(usize),
    #[error(
        "backup {0} stays too, as nothing shows that the sequencers still have all its receipts: they \
         have deleted its last entries, and are not known to have run without a break since; if none \
         of them went back to an older disk, delete kept-{0} there"
    )]
    Kept(u64),
}

/// An error, with the group whose member was being read.
pub(crate) struct Failure(pub Option<crate::Group>, pub Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(None, error)
    }
}
