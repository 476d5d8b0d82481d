//! The result of an audit.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veil_chain::ChainState;
use veil_protocol::{Asset, Height, Token};
use veil_wallet::format_amount;

/// The late batches that a report lists.
const LATE_LISTED: usize = 20;

/// What was verified. The figures stop at the last good block.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    pub valid: bool,
    pub batches: u64,
    pub actions: u64,
    /// The size of the operator's posts, and the gas that they and their proofs cost.
    pub posted_bytes: u64,
    pub gas: u64,
    pub state_root: String,
    pub nullifiers: u64,
    pub frozen: bool,
    /// Batches with actions that were included after their deadline, and the latest of them.
    pub late_batches: u64,
    pub latest_late: Vec<LateBatch>,
    /// What is left of the operator's bond, and all that it has lost, as decimals of the fee token.
    pub bond: String,
    pub bond_burned: String,
    /// What the ledger holds for the rollup's notes.
    pub escrow: Vec<Escrowed>,
    /// The last good block. Blocks carry no signature, so its hash is what shows that an export is of
    /// the real ledger and not of some other valid history.
    pub height: Height,
    pub block_hash: String,
    pub bad_link: Option<BadLink>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct LateBatch {
    pub batch: u64,
    pub deadline: Height,
    pub block: Height,
}

/// One asset in escrow, in the form of a wallet's balances.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Escrowed {
    pub asset: String,
    pub amount: String,
    pub units: String,
}

/// The first place where the chain breaks a rule.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct BadLink {
    /// The block, or 0 for genesis.
    pub height: Height,
    /// The batch, if the fault is in one.
    pub batch: Option<u64>,
    pub reason: String,
}

impl Report {
    /// For a chain whose genesis cannot be had, so that nothing was verified.
    pub(crate) fn without_genesis(fault: impl ToString) -> Self {
        let bad_link = Some(BadLink { height: 0, batch: None, reason: fault.to_string() });
        Self { bad_link, bond: "0".into(), bond_burned: "0".into(), ..Self::default() }
    }

    /// `tokens` are those of genesis.
    pub(crate) fn new(
        chain: &ChainState,
        tokens: &[Token],
        late: &[LateBatch],
        bad_link: Option<BadLink>,
    ) -> Self {
        let last_good = chain.header();
        let funds = |&(asset, units): &(Asset, u128)| {
            let token = tokens.iter().chain(&chain.charter().listed).nth(asset.0.into());
            Escrowed {
                asset: token.map_or_else(|| format!("#{}", asset.0), |token| token.symbol.clone()),
                amount: format_amount(units, token.map_or(0, |token| token.decimals)),
                units: units.to_string(),
            }
        };
        Self {
            valid: bad_link.is_none(),
            batches: last_good.rollup.batches,
            actions: last_good.rollup.actions,
            posted_bytes: last_good.posted_bytes,
            gas: last_good.posting_gas,
            state_root: last_good.rollup.root().to_string(),
            nullifiers: last_good.rollup.nullifiers,
            frozen: last_good.frozen,
            late_batches: late.len() as u64,
            latest_late: late[late.len().saturating_sub(LATE_LISTED)..].to_vec(),
            bond: funds(&(Asset::FEE, last_good.bond.into())).amount,
            bond_burned: funds(&(Asset::FEE, chain.bond_burned().into())).amount,
            escrow: chain.escrow().as_slice().iter().map(funds).collect(),
            height: last_good.height,
            block_hash: last_good.hash().to_string(),
            bad_link,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict =
            if self.valid { "valid" } else { "INVALID; the figures stop at the last good block" };
        writeln!(f, "chain         {verdict}")?;
        writeln!(f, "block         {} ({})", self.height, self.block_hash)?;
        writeln!(f, "batches       {}", self.batches)?;
        writeln!(f, "actions       {}", self.actions)?;
        writeln!(f, "nullifiers    {}", self.nullifiers)?;
        writeln!(f, "posted bytes  {}", self.posted_bytes)?;
        writeln!(f, "gas           {}", self.gas)?;
        writeln!(f, "late batches  {}", self.late_batches)?;
        for LateBatch { batch, deadline, block } in &self.latest_late {
            writeln!(
                f,
                "              batch {batch} was due by block {deadline}, and is in {block}"
            )?;
        }
        writeln!(f, "bond          {} left, {} burned", self.bond, self.bond_burned)?;
        const ASSETS_SHOWN: usize = 5;
        let mut held: Vec<_> = self
            .escrow
            .iter()
            .take(ASSETS_SHOWN)
            .map(|it| format!("{} {}", it.amount, it.asset))
            .collect();
        let more = self.escrow.len() - held.len();
        held.extend((more > 0).then(|| format!("and {more} more assets that --json lists")));
        writeln!(
            f,
            "escrow        {}",
            if held.is_empty() { "empty".into() } else { held.join(", ") }
        )?;
        write!(f, "state root    {}{}", self.state_root, if self.frozen { " (frozen)" } else { "" })
    }
}

impl fmt::Display for BadLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.height, self.batch) {
            (0, _) => write!(f, "genesis: {}", self.reason),
            (height, None) => write!(f, "block {height}: {}", self.reason),
            (height, Some(batch)) => write!(f, "block {height}, batch {batch}: {}", self.reason),
        }
    }
}
