//! Rule I6: a block's inbox entries pay the operator for the batches that they force it to post.
//!
//! One entry can force a batch of its own, and thousands can share one. So a transaction pays as if
//! none came after it, and gets the difference back when the block ends.

use veil_protocol::{AccountId, Asset, BATCH_INBOX_MAX, RulesVersion};

use crate::accounts::Payment;
use crate::{Account, Limits, Refusal, Transaction, gas};

/// The most that a batch of inbox entries takes to post, with a proof that it shares with no other.
pub const LONE_BATCH_BYTES: u64 = 144 << 10;
/// That size under earlier rules. It is smaller, because proofs answer more queries from the third
/// rules on.
const EARLIER_LONE_BATCH_BYTES: u64 = 96 << 10;

/// What the open block's entries have paid.
pub(crate) struct Postage {
    /// In base units of the fee token.
    batch_cost: u64,
    entries: u64,
    advances: Vec<Advance>,
}

struct Advance {
    payer: AccountId,
    /// The number of its transaction's movement in the block.
    movement: usize,
    entries: u64,
    paid: u64,
}

/// What it costs to post and check a batch of inbox entries, in base units of the fee token.
pub fn lone_batch_cost(version: RulesVersion, limits: &Limits) -> u64 {
    let bytes =
        if version < RulesVersion::Third { EARLIER_LONE_BATCH_BYTES } else { LONE_BATCH_BYTES };
    let piece_bytes = limits.max_post_bytes.max(Limits::POST_BYTES.0) - Transaction::PIECE_OVERHEAD;
    let pieces = 1 + bytes.div_ceil(piece_bytes.into());
    let framing = gas::TRANSACTION + gas::BYTE * u64::from(Transaction::PIECE_OVERHEAD);
    gas::cost(gas::of_batch(0) + gas::BYTE * bytes + framing * pieces)
}

impl Postage {
    pub fn new(version: RulesVersion, limits: &Limits) -> Self {
        Self { batch_cost: lone_batch_cost(version, limits), entries: 0, advances: Vec::new() }
    }

    /// Charges `account` in advance the most postage that this many more `entries` can cost.
    pub fn advance(
        &mut self,
        (payer, movement): (AccountId, usize),
        account: &mut Account,
        entries: u64,
    ) -> Result<(), Refusal> {
        if entries > 0 {
            let paid = share(self.batch_cost, entries, self.entries + entries);
            account.pay(paid)?;
            self.entries += entries;
            self.advances.push(Advance { payer, movement, entries, paid });
        }
        Ok(())
    }

    /// What each movement's sender gets back.
    pub fn refunds(&self) -> impl Iterator<Item = (usize, u64)> {
        let due = |advance: &Advance| share(self.batch_cost, advance.entries, self.entries);
        self.advances.iter().map(move |advance| (advance.movement, advance.paid - due(advance)))
    }

    /// Pays `operator` each transaction's share, and refunds the rest.
    pub fn close(&self, operator: AccountId) -> impl Iterator<Item = Payment> {
        self.advances.iter().flat_map(move |&Advance { payer, entries, paid, .. }| {
            let due = share(self.batch_cost, entries, self.entries);
            [(operator, due), (payer, paid - due)].map(|(to, amount)| Payment {
                to,
                asset: Asset::FEE,
                amount: amount.into(),
            })
        })
    }
}

/// The most that a transaction with this many entries must advance, under any rules.
pub fn postage_max(entries: u64, limits: &Limits) -> u64 {
    share(lone_batch_cost(RulesVersion::Third, limits), entries, entries.max(1))
}

/// All the block's entries share the first batch, and each pays for the room that it takes.
fn share(batch_cost: u64, entries: u64, block_entries: u64) -> u64 {
    let cost = batch_cost * entries;
    cost.div_ceil(block_entries) + cost.div_ceil(BATCH_INBOX_MAX as u64)
}
