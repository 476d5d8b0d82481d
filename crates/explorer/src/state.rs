//! All that `/api/state` reveals. `web/types.d.ts` describes the same for the page.

use serde::Serialize;
use veil_api::overview::Overview;
use veil_api::sequencer::SequencerStatus;
use veil_chain::{FINALITY_DEPTH, Header, gas};
use veil_protocol::{ChainId, DEADLINE_BLOCKS, Genesis, Height, Refusal, Unavailable};

use crate::health::Health;
use crate::listing::Listed;
use crate::nodes::{LedgerNews, Survey};
use crate::verdict::Verdict;

/// A gateway's refusals since it started. A live count of its receipts would show when trades are made.
#[derive(Serialize)]
pub struct Answers {
    pub refusals: Vec<Refused>,
}

/// The refusals of one [kind](veil_protocol::Refusal::kind).
#[derive(Serialize)]
pub struct Refused {
    pub kind: &'static str,
    pub count: u64,
    /// The time since the last such refusal.
    pub seconds_ago: u64,
}

#[derive(Serialize)]
pub struct Snapshot {
    chain: Chain,
    nodes: Vec<NodeState>,
    /// The names of retired nodes, which a builder may still list among its provers.
    removed: Vec<String>,
    /// Whether the gateway has the cluster's list of nodes. If not, the verdict covers no exchange.
    knows_every_node: bool,
    verdict: Verdict,
    /// Some of the batches that `ledger.late_batches` counts, the latest first.
    late: Vec<u64>,
    /// `None` if no replica answers.
    pub sequencer: Option<Sequencer>,
    /// The latest blocks, oldest first. `None` if the ledger has no quorum.
    pub blocks: Option<Vec<Block>>,
    /// `None` whenever `blocks` is.
    ledger: Option<Ledger>,
    gateway: Answers,
    #[serde(skip)]
    pub news: Option<LedgerNews>,
}

#[derive(Serialize)]
struct NodeState {
    name: String,
    condition: &'static str,
}

#[derive(Serialize)]
struct Ledger {
    late_batches: u64,
    /// What is left of the bond, in base units of the fee token.
    bond: u64,
    frozen: bool,
    stalled: bool,
}

#[derive(Serialize)]
struct Chain {
    id: String,
    block_time_ms: u32,
    deadline_blocks: Height,
    finality_blocks: Height,
    /// The flat fee of an action, in base units of the fee token. Only the ledger knows it.
    fee_units: Option<i64>,
    fee_symbol: String,
    fee_decimals: u8,
    gas_per_fee_unit: u64,
}

#[derive(Serialize)]
pub struct Sequencer {
    pub leads: bool,
    /// It leads, and nothing suggests that its log lacks a batch for which receipts were given.
    knows_every_receipt: bool,
    /// The kind of refusal that a valid trade would get.
    refusing: Option<&'static str>,
    final_batches: Option<u64>,
    /// Its fields are left out if no builder answers.
    #[serde(flatten)]
    pub overview: Option<Overview>,
}

/// All but the height and the size count from genesis.
#[derive(Serialize)]
pub struct Block {
    pub height: Height,
    bytes: u64,
    reorgs: u64,
    pub batches: u64,
    actions: u64,
    nullifiers: u64,
    posted_bytes: u64,
    posting_gas: u64,
}

impl Snapshot {
    pub fn new(
        genesis: &Genesis,
        id: ChainId,
        survey: Survey,
        late: Vec<u64>,
        gateway: Answers,
    ) -> Self {
        let fee_token = genesis.tokens.first();
        let status = survey.ledger.as_ref().map(|news| &news.status);
        let chain = Chain {
            id: id.to_string(),
            block_time_ms: genesis.ledger.block_time_ms,
            deadline_blocks: DEADLINE_BLOCKS,
            finality_blocks: FINALITY_DEPTH,
            fee_units: status.map(|status| status.rules().fee.units()),
            fee_symbol: fee_token.map(|token| token.symbol.clone()).unwrap_or_default(),
            fee_decimals: fee_token.map_or(0, |token| token.decimals),
            gas_per_fee_unit: gas::PER_FEE_UNIT,
        };
        let leader =
            survey.sequencer.as_ref().map(|(status, _)| status).filter(|status| status.leader);
        let level = Some(veil_rpc::release::format_level());
        let mut verdict =
            Verdict::of(&survey.nodes, leader, survey.table, status.map(Box::as_ref), level);
        if verdict.accepting && !survey.is_whole {
            // An exchange that the gateway has not heard of may be dead.
            verdict.trading = None;
        }
        Self {
            chain,
            verdict,
            nodes: survey.nodes.into_iter().map(NodeState::new).collect(),
            removed: survey.removed,
            knows_every_node: survey.is_whole,
            late,
            sequencer: survey.sequencer.map(|(status, overview)| Sequencer::new(status, overview)),
            blocks: survey.ledger.as_ref().map(|it| it.headers.iter().map(Block::new).collect()),
            ledger: status.map(|status| Ledger {
                late_batches: status.late_batches,
                bond: status.head.bond,
                frozen: status.head.frozen,
                stalled: status.settings.stalled,
            }),
            gateway,
            news: survey.ledger,
        }
    }
}

impl NodeState {
    fn new((node, health): (Listed, Health)) -> Self {
        let condition = match () {
            () if !health.up => "down",
            () if health.is_silent() => "silent",
            () if health.waiting_for.is_some() => "waiting",
            () if health.leader => "leader",
            () => "up",
        };
        Self { name: node.name, condition }
    }
}

impl Sequencer {
    fn new(status: SequencerStatus, overview: Option<Overview>) -> Self {
        use Unavailable::{BehindLedger, Fencing, LedgerRolledBack, NoBuilder};
        let is_in_doubt = matches!(
            status.refusing,
            Some(Refusal::Unavailable {
                cause: BehindLedger | Fencing | LedgerRolledBack | NoBuilder,
                ..
            })
        );
        Self {
            leads: status.leader,
            knows_every_receipt: status.leader && !is_in_doubt,
            refusing: status.refusing.map(|refusal| refusal.kind()),
            final_batches: status.batches.finalized,
            overview,
        }
    }
}

impl Block {
    fn new(header: &Header) -> Self {
        Self {
            height: header.height,
            bytes: header.bytes,
            reorgs: header.fork,
            batches: header.rollup.batches,
            actions: header.rollup.actions,
            nullifiers: header.rollup.nullifiers,
            posted_bytes: header.posted_bytes,
            posting_gas: header.posting_gas,
        }
    }
}
