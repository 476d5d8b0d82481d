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

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use veil_chain::{Block, Verifier, export};
use veil_load::workload::Workload;
use veil_protocol::{Genesis, Seed};

pub(crate) use self::clients::PhraseRow;
pub use self::clients::Signer;
pub use self::commands::{Asked, Command, Funds, Outcome, Printed};
use self::leaks::Secrets;
pub use self::makers::{Making, SWITCH_MS};
pub use self::orders::{Fill, Order};
use crate::RunDir;
use crate::files::{open, read_csv, read_lines};

const RATE_MIN: u64 = 50;

/// A trader's number.
pub type Owner = u64;
pub type Asset = u16;
pub type Nullifier = [u8; 28];

/// The files of a run.
pub struct Sources {
    /// What `veil load` was told to send.
    pub workload: Workload,
    /// Its `--out` folder.
    pub load: PathBuf,
    /// From `veil ledger export`, made after the load had ended.
    pub export: PathBuf,
    /// A CSV file of [`Fault`]s.
    pub faults: Option<PathBuf>,
    /// Logs and data to search for secrets.
    pub node_files: Option<PathBuf>,
    /// What only this crate's own runs have: probes, orders, commands, sightings and reports on nodes.
    pub harness: Option<RunDir>,
}

/// All that the checks go by.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub block_ms: u64,
    /// The flat fee of an action.
    pub fee: u64,
    /// The trades a second below which the run shows too little.
    pub rate_min: u64,
    pub requests: Vec<Request>,
    pub making: Vec<Making>,
    pub orders: Vec<Order>,
    pub commands: Vec<Command>,
    pub chain: Chain,
    pub sightings: Vec<Sighting>,
    pub faults: Vec<Fault>,
    pub nodes: Vec<NodeReport>,
    /// Each place where a secret was readable.
    pub leaks: Vec<String>,
}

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
}

/// How one node fared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub name: String,
    pub peak_mib: u64,
    /// Panics, exits that no fault caused, and failures to rejoin.
    pub troubles: Vec<String>,
}

impl Record {
    /// Verifies every proof in the export on the way.
    pub fn read(sources: Sources) -> Result<Self> {
        let Sources { workload, load, export, faults, node_files, harness } = sources;
        let (genesis, blocks) = export::Reader::new(open(&export)?)?;
        let keys = harness.as_ref().map(|run| read_lines(&run.receipt_keys())).transpose()?;
        let signer = Signer::of(&genesis).with(keys.unwrap_or_default());
        let mut requests = clients::read_history((&genesis, &signer), workload, &load)?;
        let mut phrases: Vec<PhraseRow> = read_csv(&load.join("phrases.csv"))?;
        let (mut sightings, mut nodes, mut orders, mut commands, mut making) = Default::default();
        if let Some(run) = harness {
            requests.extend(clients::read_probes(&signer, &run)?);
            making = read_lines(&run.making())?;
            orders = orders::read(&genesis, &run)?;
            requests.extend(orders::matches(&orders));
            commands = commands::read(&genesis, &run)?;
            requests.extend(commands::reported(&genesis, &commands)?);
            phrases.extend(read_csv(&run.probe_phrases())?);
            (sightings, nodes) = (read_lines(&run.sightings())?, read_lines(&run.nodes())?);
        }
        let owners = phrases.iter().map(PhraseRow::owner).collect::<Result<Vec<_>>>()?;
        let faults = faults.map_or(Ok(Vec::new()), |path| read_csv(&path))?;
        let seen = Self {
            rate_min: RATE_MIN,
            requests,
            making,
            orders,
            commands,
            sightings,
            faults,
            nodes,
            ..Self::default()
        };
        let verifier = Verifier::new(veil_proof::verify_posted)?;
        seen.with_ledger(&genesis, blocks, &verifier, &owners, node_files.as_deref())
    }

    /// Adds to what clients saw: the final `blocks`, what `owners` recover from them, and any secret
    /// in them or in the nodes' files.
    pub fn with_ledger(
        self,
        genesis: &Genesis,
        blocks: impl Iterator<Item = Result<Block, export::Error>>,
        verifier: &Verifier,
        owners: &[(Owner, Seed)],
        node_files: Option<&Path>,
    ) -> Result<Self> {
        let mut secrets = Secrets::new(&self.requests, &self.commands, owners);
        let chain = chain::read(genesis, blocks, verifier, owners, &mut secrets)?;
        node_files.map_or(Ok(()), |dir| secrets.search_files(dir))?;
        let (block_ms, fee) =
            (genesis.ledger.block_time_ms.into(), genesis.fee.units().unsigned_abs());
        Ok(Self { block_ms, fee, chain, leaks: secrets.leaks, ..self })
    }

    /// Every request that got a receipt.
    pub fn receipts(&self) -> impl Iterator<Item = (&Request, &Receipt)> {
        self.requests.iter().filter_map(|request| match &request.answer {
            Answer::Receipt(receipt) => Some((request, receipt)),
            _ => None,
        })
    }
}
