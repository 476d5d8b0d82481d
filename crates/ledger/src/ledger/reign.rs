//! Going on after a restore, an import or a trusted disk, each of which may have lost refusals.

use std::io;

use super::Ledger;
use crate::barred::Barred;
use crate::dropped::Dropped;
use crate::floor::NewReign;

impl Ledger {
    /// The reign that the floor was raised for, if the chain's rules have floors.
    pub fn reign(&self) -> Option<u64> {
        self.head().charter().version().has_nonce_floors().then_some(self.floor.reign)
    }

    /// Rule T7. It makes the head final too, so that every lower nonce is final at once.
    pub fn raise_floor(&mut self, new: NewReign) -> io::Result<()> {
        if self.reign().is_none_or(|reign| reign == new.reign) {
            return Ok(());
        }
        let used = self.head().highest_nonce().max(self.floor.nonce);
        self.floor = new.floor(used, self.clock.latest().map_or(0, |mark| mark.unix_ms));
        tracing::info!(floor = self.floor.nonce, "raised the floor under nonces");
        self.pool.retain(|waiting| waiting.piece().is_some());
        (self.barred, self.dropped) = (Barred::default(), Dropped::default());
        self.bury_head()
    }
}
