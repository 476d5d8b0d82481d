//! A lottery for the places in a pool that a flood of calls keeps full (rule K5).
//!
//! Accounts and gas are free, so no rank tells an owner from a flood, and whoever is quickest would
//! take every place that a block frees. So the last places go by lot, at odds that halve as they fill.
//! The pool then settles where it admits what blocks take, and every try has the same chance.

use veil_chain::Signed;
use veil_protocol::hash_of;

use super::lane::{Lane, Load, OVERFLOW_BY_LOT};

/// Drawn by the leader once it has the transactions, so that no sender can aim for a winning id.
pub type Luck = [u8; 16];

/// The odds when the spare room is empty, and when it is full, as powers of a half.
const HALVINGS: (u64, u64) = (2, 18);

pub(super) fn wins(transaction: &Signed, load: Load, luck: Luck) -> bool {
    let (room, spare) = (Lane::of(transaction).room(), Lane::Remedies.room());
    let count = load.count.saturating_sub(room.count);
    let bytes = (load.bytes + transaction.size()).saturating_sub(room.bytes);
    let steps = HALVINGS.1 - HALVINGS.0;
    let step =
        (count * steps / spare.count).max(bytes * steps / spare.bytes) / (OVERFLOW_BY_LOT - 1);
    let lot = hash_of("veil/ledger/lot", &(luck, transaction.id()));
    let halvings = u64::from_le_bytes(lot.as_chunks().0[0]).leading_zeros();
    step < steps && u64::from(halvings) >= HALVINGS.0 + step
}
