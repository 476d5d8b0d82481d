//! All that goes into the core, and all that comes out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_api::orders::TableStatus;
use veil_api::sequencer::LeaderTerms;
use veil_chain::Hash;
use veil_market::{Era, Time};
use veil_node::LedgerTip;
use veil_orders::Told;
use veil_protocol::{
    Charter, CheckedAction, Height, InboxEntry, PublicKey, Refusal, RollupState, Rules, Unavailable,
};
use veil_settlement::Outlook;

use super::calls::{Bulletin, Call, CallId};
use crate::ordering::{
    BuilderName, Command, CommittedEntry, Draft, Frontiers, Placement, Spender, TableEntry, ToFile,
};
use crate::parcel::ActionRef;
use crate::saved_rules::SavedRules;

/// The hashes of a tip's final block and of some of its ancestors.
pub type FinalBlocks = Arc<BTreeMap<Height, Hash>>;

/// Names one gateway's stream to this replica.
pub type StreamId = u64;

#[expect(clippy::large_enum_variant, reason = "the inbox holds only a few hundred")]
pub enum Input {
    /// Comes every few milliseconds, and whenever the lead or the ledger changes.
    Tick(Surroundings),
    /// The next command of the log.
    Committed(Command),
    /// The same for the order table.
    Table(CommittedEntry),
    /// A message about orders, for the leader of `epoch`.
    Call {
        call: CallId,
        epoch: u64,
        message: Call,
    },
    /// The reply to [`Output::LookForBreak`], with a name for the next era.
    LookedForBreak {
        epoch: u64,
        is_unbroken: bool,
        /// Both this machine's clock and the ledger's have reached it.
        time: Time,
        next_era: Era,
    },
    /// The keeper has stored the next batch.
    Stored(Frontiers),
    /// The reply to [`Output::ReadInbox`]. It is empty after a failure.
    InboxRead {
        from: u64,
        entries: Vec<InboxEntry>,
    },
    /// A gateway has opened a stream to the leader of `epoch`.
    Joined {
        stream: StreamId,
        epoch: u64,
    },
    /// Actions whose signatures a sequencer has checked.
    Requests {
        stream: StreamId,
        requests: Vec<Request>,
    },
    /// The actions of a parcel that failed the second check.
    Rejected {
        stream: StreamId,
        ids: Vec<u64>,
    },
    Left {
        stream: StreamId,
    },
}

/// What the core knows of the world outside the log.
#[derive(Clone)]
pub struct Surroundings {
    /// The epoch in which this replica leads. Every earlier command has been given to the core.
    pub leading: Option<u64>,
    pub ledger: Option<LedgerTip>,
    pub final_blocks: FinalBlocks,
    /// See [`veil_replication::Replica::reign`].
    pub reign: u64,
    /// See [`veil_replication::Replica::is_unbroken`].
    pub is_unbroken: bool,
    /// See [`veil_replication::Replica::has_gone_back`].
    pub has_gone_back: bool,
    /// `None` until the first builder has reported.
    pub holdings: Option<Vec<Holding>>,
    pub testimony: Testimony,
    /// That of the builder that posts. `None` if no builder is working.
    pub outlook: Option<Outlook>,
    pub short_of_room: bool,
    pub holds_receipt_key: KeyCheck,
    pub unix_time: Duration,
    /// These two were in this replica's folder when it started.
    pub directory: Arc<veil_api::orders::DirectoryCopy>,
    pub saved_rules: Arc<SavedRules>,
}

/// Whether this replica can sign with a key.
pub type KeyCheck = Arc<dyn Fn(&PublicKey) -> bool + Send + Sync>;

/// What the receipts and blocks that gateways and exchanges have shown say of the log.
#[derive(Clone, Copy, Default)]
pub struct Testimony {
    pub latest: Option<ShownReceipt>,
    /// The greatest height of one whose place the log has given to something else.
    pub displaced: Option<Height>,
    /// A height that a leader has logged, and that this log was last found to lack.
    pub logged_height: Option<Height>,
    /// How many nodes now show a final block that the ledger lacks.
    pub missed_blocks: usize,
}

/// Where a receipt has put its action. The later of two is the greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ShownReceipt {
    pub height: Height,
    /// Of its first successor in the note tree.
    pub position: u64,
}

/// What one builder has lately reported.
#[derive(Clone)]
pub struct Holding {
    /// Names its run.
    pub builder: u64,
    /// `None` for one inside a sequencer.
    pub name: Option<BuilderName>,
    /// The state that it has built to, if it has its trees.
    pub built: Option<Arc<RollupState>>,
    /// Whether the ledger lacks a final block that it has seen.
    pub misses_blocks: bool,
    /// The batches that it proves some log to have sealed.
    pub rollback_evidence: Arc<[EndorsedBatch]>,
}

/// A batch that the receipt key has endorsed.
#[derive(Clone, Copy)]
pub struct EndorsedBatch {
    pub number: u64,
    pub height: Height,
    /// This replica has stored another batch under that number.
    pub is_replaced: bool,
}

/// A gateway's wish to have one action ordered.
pub struct Request {
    /// The gateway's name for it.
    pub id: u64,
    pub action: ActionRef,
    pub resend: bool,
    /// The Unix time in seconds after which it must not be accepted.
    pub until: Option<u64>,
    /// Its refusal, unless it has a receipt already.
    pub decline: Option<Refusal>,
    /// The only era in which it may take effect, if its client has named one.
    pub era: Option<Era>,
    /// The log's fence when the client opened its stream. It was sent no earlier.
    pub fence: Height,
}

pub enum Output {
    /// For the log, behind all proposed before. If one is lost, so are the rest, and the epoch ends.
    Propose {
        epoch: u64,
        command: Command,
    },
    /// Like [`Self::Propose`].
    ProposeForTable(TableEntry),
    /// Asks whether a majority has kept running since the entry that began the era, if there is one.
    LookForBreak {
        epoch: u64,
        since: Option<u64>,
        era: Era,
    },
    Publish(Bulletin),
    /// These two are for the clerk.
    File(Arc<CommittedEntry>, Arc<Told>, ToFile),
    Free(Vec<Arc<Draft>>),
    Reply {
        stream: StreamId,
        reply: Reply,
    },
    /// The stream's epoch is over.
    Close {
        stream: StreamId,
    },
    Store(Arc<Draft>, Rules),
    /// A block has become final, and with it this many batches in all.
    Final(u64),
    /// Asks for the ledger's inbox entries from this number on.
    ReadInbox {
        from: u64,
    },
}

/// What a gateway is told in one message.
pub struct Reply {
    pub decisions: Vec<(u64, Decision)>,
    pub standing: StreamStanding,
    /// Only when they are new to it. The era is left out until any break has been logged.
    pub terms: Option<(LeaderTerms, Option<Era>)>,
    pub made_at: Instant,
}

pub enum Decision {
    Placed(Placement, ActionRef),
    Refused(Refusal),
    /// If the spender is this very action it gets that receipt, and otherwise a refusal.
    Retry(Arc<CheckedAction>, Spender),
    Unknown,
    /// It names another era than this one.
    OtherEra(Era),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StreamStanding {
    /// Its actions that wait for their inputs. They take up none of the gateway's credit.
    pub parked: usize,
    /// Whether it should send its parcels to the followers too.
    pub wants_broadcast: bool,
    /// Whether it should hold its clients to their quotas.
    pub is_crowded: bool,
}

/// The core's state in brief, for status, metrics and the shells' own limits.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Summary {
    pub leading: Option<u64>,
    /// The refusal that a valid new action would get.
    pub refusing: Option<Refusal>,
    /// Why this state may not be the chain's, if it may not. Nothing is answered from it then.
    pub doubt: Option<Unavailable>,
    /// The ledger has a batch that the log lacks.
    pub lacks_batches: bool,
    /// A gateway has a receipt that the log lacks, and has not given up.
    pub lacks_receipt: bool,
    /// The builders whose batches cannot break a receipt of this log.
    pub cleared_builders: Arc<[u64]>,
    /// Until it is set, a deposit that is not live may have been before.
    pub has_earlier_deposits: bool,
    /// The height of the block that the ledger must be seen to have.
    pub anchor: Option<Height>,
    /// The height that the log had before that one, or zero.
    pub previous_height: Height,
    pub height: Height,
    pub charter: Arc<Charter>,
    /// Those of the open batch.
    pub rules: Rules,
    pub table: TableSummary,
    pub sealed_batches: u64,
    pub final_batches: u64,
    /// The blocks that the oldest sealed receipt that is in no block has used of its deadline.
    pub deadline_used: Option<Height>,
    pub unstored_batches: usize,
    /// Of the sealed batches. A live count would tell anyone when each trade was made.
    pub nullifiers: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TableSummary {
    pub status: TableStatus,
    /// Whether this replica leads, and has logged any break that was due.
    pub is_settled: bool,
    /// Of its latest entry.
    pub time: Time,
    pub rules_set_at: Time,
    pub usage: veil_orders::Usage,
}
