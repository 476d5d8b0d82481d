//! What happened in a run, as plain numbers and bytes.
//!
//! Reading it takes the product's decoders, verifier and recovery scan. Judging it takes none of the
//! product. Times are Unix times in milliseconds.

mod chain;
mod clients;
mod commands;
mod leaks;
mod makers;
mod orders;
mod reading;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::clients::Signer;
pub(crate) use self::clients::{PhraseRow, ProbeRow};
pub use self::commands::{Asked, Command, Funds, Outcome, Printed, View};
pub use self::makers::{Making, SWITCH_MS};
pub(crate) use self::orders::MARKET;
pub use self::orders::{Fill, Found, Order, Vigil};
pub use self::reading::Record;
pub use crate::files::Sources;

const RATE_MIN: u64 = 50;

/// A trader's number.
pub type Owner = u64;
pub type Asset = u16;
pub(crate) const FEE_ASSET: Asset = 0;
pub type Nullifier = [u8; 28];

/// One copy of an action that a client sent.
#[derive(Clone, Debug)]
pub struct Request {
    /// Equal for the copies of one action.
    pub action: Action,
    pub intent: Intent,
    pub sent_ms: u64,
    pub answered_ms: u64,
    pub answer: Answer,
    /// When its sender saw it final.
    pub final_ms: Option<u64>,
}

/// Names an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// A row of the workload.
    Row(u64),
    Probe(u64),
    /// A match that an exchange made, by its batch and index.
    Match(u64, u32),
    /// What a wallet command reported, by its place among the commands.
    Command(u64),
}

/// What its sender meant an action to do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Intent {
    /// The maker and the taker.
    Swap([Side; 2]),
    /// The same, on an exchange.
    Fill([Side; 2]),
    Withdrawal(Side),
}

/// An owner, and what they give.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Side {
    pub owner: Owner,
    pub asset: Asset,
    pub amount: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Receipt(Receipt),
    /// The kind of an operator's refusal, such as `overloaded`, or else the sender's own reason.
    Refused(String),
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub batch: u64,
    pub index: u32,
    pub deadline: u32,
    pub legs: Vec<Leg>,
    /// Whether the receipt key in genesis signed it.
    pub signed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub nullifier: Nullifier,
    pub commitment: [u32; 8],
    pub position: u64,
}

/// The ledger's final blocks, and what the traders' phrases recover from them.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    pub genesis_root: [u8; 32],
    /// Those of the nullifiers in genesis whose notes can be opened.
    pub aged_nullifiers: Vec<Nullifier>,
    /// In hex, by height, from genesis.
    pub block_hashes: Vec<String>,
    pub batches: Vec<Batch>,
    /// Why the verifier stopped before the end of the export.
    pub rejected: Option<String>,
    /// Every amount that the ledger was paid for notes. The owner is `None` for a stranger.
    pub deposits: Vec<(Option<Owner>, Asset, u64)>,
    /// What each owner's ledger accounts hold together in the end.
    pub accounts: BTreeMap<(Owner, Asset), i128>,
    pub recovered: BTreeMap<(Owner, Asset), i128>,
}

#[derive(Clone, Debug)]
pub struct Batch {
    pub number: u64,
    pub parent_root: [u8; 32],
    pub root: [u8; 32],
    /// The block that settled it.
    pub included: u32,
    /// The nullifiers of its paid exits.
    pub exits: Vec<Nullifier>,
    pub actions: Vec<Settled>,
}

/// An action in a final batch.
#[derive(Clone, Debug)]
pub struct Settled {
    pub legs: Vec<Leg>,
    pub withdrawn: Option<(Asset, u64)>,
    pub parties: Parties,
}

/// Whose notes a settled action spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parties {
    /// A trade or withdrawal by this run's traders.
    Traders,
    /// A split or merge, which a wallet makes unasked.
    Alone(Owner),
    Strangers,
}

/// One answer from one ledger replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub at_ms: u64,
    pub replica: usize,
    pub head_height: u32,
    pub head_hash: String,
    pub final_height: u32,
    pub final_hash: String,
}

/// A time during which the cluster was not healthy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub start_ms: u64,
    pub end_ms: u64,
    #[serde(default)]
    pub kind: FaultKind,
    #[serde(default)]
    pub what: String,
    /// For an overload of the receipt path: the trades a second that the path can carry.
    #[serde(default)]
    pub capacity: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultKind {
    /// Trades may be refused, or wait for their answers.
    #[default]
    Fault,
    /// Trades may be refused, but promptly.
    Overload,
    /// Nothing can settle, so trades must be refused.
    Closed,
    /// Every replica of the ledger runs on a backup, so the blocks that they show do not count.
    Rewound,
    /// Every sequencer is down at once, so orders must be suspended. It excuses what any fault does.
    PowerCut,
    /// The sequencers go on from one disk, so every order must end. It excuses what any fault does.
    Recovered,
}

/// How one node fared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub name: String,
    pub peak_mib: u64,
    /// Panics, exits that no fault caused, and failures to rejoin.
    pub troubles: Vec<String>,
}
