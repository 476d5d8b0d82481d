//! Going on after the group may have gone back to older data, and so lost refusals.

use std::io;

use veil_chain::export::{Refused, RefusedKey};

use super::Ledger;
use crate::barred::Barred;
use crate::dropped::Dropped;
use crate::floor::{Doubt, Floor};

impl Ledger {
    /// `None` unless the chain's rules have floors.
    pub fn floor(&self) -> Option<Floor> {
        self.head().charter().version().has_nonce_floors().then_some(self.floor)
    }

    /// A page of refusals for an export. They show who was refused and why, so there are none once the
    /// export's blocks would bring a floor.
    pub fn refusals_after(&self, after: Option<RefusedKey>) -> Vec<Refused> {
        match self.finalized.charter().version().has_nonce_floors() {
            true => Vec::new(),
            false => self.barred.page_after(after),
        }
    }

    /// Rule T7. It makes the head final too, so that every lower nonce is final at once.
    pub fn raise_floor(&mut self, entry: u64, doubt: Doubt) -> io::Result<()> {
        if self.floor().is_none() {
            return Ok(());
        }
        let used = self.head().highest_nonce().max(self.floor.nonce);
        self.floor = doubt.floor(entry, used, self.clock.latest().map_or(0, |mark| mark.unix_ms));
        tracing::info!(floor = self.floor.nonce, "raised the floor under nonces");
        self.pool.retain(|waiting| waiting.piece().is_some());
        (self.barred, self.dropped) = (Barred::default(), Dropped::default());
        self.bury_head()
    }
}
