//! The exchanges on which a directory may have orders, in a file of their own. A cancel or a timer
//! needs them, and waits neither for the ledger nor for the directory's lock.

use veil_protocol::ChainId;

use super::Venue;
use crate::wallet::state::tag_of;
use crate::wallet::view::View;
use crate::{Error, Vault, VaultError, Wallet};

/// `None` if only an earlier release has used the directory, so that its state alone can tell.
pub(in crate::wallet) fn saved_venues(
    vault: &Vault,
    chain: &ChainId,
) -> Result<Option<Vec<Venue>>, VaultError> {
    let is_unused = || !vault.dir().join(format!("chain-{}", tag_of(chain))).exists();
    Ok(vault.load(&file_name(chain))?.or_else(|| is_unused().then(Vec::new)))
}

impl Wallet {
    /// One that the connection names stays after its last order, so that the file seldom changes.
    pub(super) fn save_venues(&self, view: &View) -> Result<(), Error> {
        let name = file_name(self.rollup().chain());
        // It follows from the state, so a damaged one is simply written again.
        let saved: Option<Vec<Venue>> = self.vault.load(&name).ok().flatten();
        let named = view.visits.iter().take(self.connection.exchanges.len());
        let is_named = |venue: &&Venue| named.clone().any(|visit| visit.is_at(venue));
        let open = self.state.orders.iter().filter(|order| order.state().is_open());
        let mut venues = Vec::from_iter(open.map(|order| &order.venue));
        let quoted = self.quoted_at().as_ref().map(Venue::of);
        venues.extend(&quoted);
        let keeps_all = self.needs_earlier_exchanges(view);
        venues.extend(saved.iter().flatten().filter(|it| keeps_all || is_named(it)));
        venues.sort_by_key(|venue| venue.id);
        venues.dedup_by(|one, other| one == other || (one.id.is_some() && one.id == other.id));
        let venues = Vec::from_iter(venues.into_iter().cloned());
        if saved.as_ref() != Some(&venues) {
            self.vault.save(&name, &venues)?;
        }
        Ok(())
    }
}

fn file_name(chain: &ChainId) -> String {
    format!("venues-{}", tag_of(chain))
}
