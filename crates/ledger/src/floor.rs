//! The floor under nonces, which ends every transaction from before a possible loss of data (rule T7).
//!
//! Like a refusal, it is kept outside the blocks. So a quiet chain makes the very blocks again that it
//! has lost, and those who saw them can go on.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::FLOOR_STEP;
use veil_replication::Replica;

/// In 2097. A clock that shows more is wrong, and would leave no room for later floors.
const UNIX_SECONDS_MAX: u64 = 0xf000_0000;

/// No transaction with a lower nonce is taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// The [reign](veil_replication::Replica::reign) that it was raised for.
    pub reign: u64,
    /// The entry of the log that raised it, or zero.
    pub entry: u64,
    pub nonce: u64,
}

impl Floor {
    /// Whether the group is known to have lost nothing since this floor, or since its first entry.
    pub async fn is_current<O: Send + Sync + 'static>(self, replica: &Replica<O>) -> bool {
        // A break does not show that the operator has given up every disk and founded the group again.
        self.reign == replica.reign() && replica.is_unbroken_since(self.entry.max(1)).await
    }
}

/// The leader's word that its group may have lost data.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Doubt {
    pub reign: u64,
    pub unix_ms: u64,
    pub draw: u16,
}

impl Doubt {
    /// A floor above the highest nonce that the state has `used`. The state was still made at `dated_ms`.
    /// The log has this word as its `entry`.
    ///
    /// The lost history may have had floors of its own, which this one must differ from. The time sees
    /// to that, and chance does if the clock is plainly wrong.
    pub fn floor(self, entry: u64, used: u64, dated_ms: u64) -> Floor {
        let known = (used / FLOOR_STEP).max((dated_ms / 1000).min(UNIX_SECONDS_MAX));
        let now = self.unix_ms / 1000;
        let is_plausible = known < now && now < UNIX_SECONDS_MAX;
        let steps = if is_plausible { now } else { known + 1 + u64::from(self.draw) };
        Floor { reign: self.reign, entry, nonce: steps.min(u32::MAX.into()) * FLOOR_STEP }
    }
}
