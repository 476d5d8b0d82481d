//! Accounts at the head, and what the blocks that are not final did to them.

use std::collections::HashSet;

use veil_api::ledger::{AccountStatus, Dealings, PAGE_BYTES, Present};
use veil_protocol::AccountId;

use super::Ledger;

/// The most movements whose dealings fit in a page.
const DEALINGS_MAX: usize = PAGE_BYTES / 64;

impl Ledger {
    /// As many of the first accounts as fit in a page.
    pub fn accounts(&self, ids: &[AccountId]) -> Vec<AccountStatus> {
        let mut bytes = 0;
        let fitting = ids.iter().map(|id| self.account(id)).take_while(|account| {
            bytes += size_of_val(account.balances.as_slice());
            bytes <= PAGE_BYTES
        });
        fitting.collect()
    }

    pub fn present(&self, ids: &[AccountId], with_dealings: bool) -> Present {
        let accounts = self.accounts(ids);
        let ids: HashSet<_> = ids[..accounts.len()].iter().collect();
        let movements = || self.recent.iter().flat_map(|block| &block.movements);
        let crossings =
            movements().filter(|it| Present::is_crossing(it) && ids.contains(&it.account));
        let dealings = (with_dealings && movements().count() <= DEALINGS_MAX).then(|| {
            let mut dealings = Dealings::default();
            movements().for_each(|movement| dealings.add(movement));
            dealings
        });
        Present {
            revision: self.controls.revision,
            finalized: self.finalized.header().height,
            accounts,
            crossings: crossings.cloned().collect(),
            dealings,
        }
    }
}
