//! Reads what earlier releases saved, and hands their orders to the desk.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Remains | The orders of release 0.4.0 or earlier, and their intents, until the desk has taken them over |
//! | Chain | The series of signed links by which an order of those releases filled |
//!
//! # Invariants
//!
//! 1. The layouts here never change. Each old state is brought to that of [`fourth`], and from there to today's.
//! 2. Each step of [`handing_over`] can be repeated, and the remains stay until the desk has saved them all.

mod fills;
mod first;
mod fourth;
mod handing_over;
mod intent;
mod orders;
pub(crate) mod quote_calls;
pub(super) mod remains;
pub(crate) mod rests;
mod second;
mod third;
mod traded_chains;
pub(crate) mod traded_orders;
mod unnumbered;
mod withdrawals;

use super::desk_link::state::DeskState;
use super::requests::intent::Intent;
use super::state::State;
use super::{Error, Wallet};
use crate::vault::Stored;
use crate::{Checkpoint, Rollup, Vault, VaultError};

pub(super) fn migrate(
    stored: Stored,
    vault: &Vault,
    rollup: &Rollup,
) -> Result<(Checkpoint, State), VaultError> {
    let (checkpoint, state): (fourth::Checkpoint, fourth::State) = match stored.version {
        1 => {
            let ((cursor, notes), state) = stored.parse()?;
            let checkpoint = fourth::Checkpoint { cursor, notes, doubted: Default::default() };
            (checkpoint, first::migrate(state, vault, rollup)?)
        }
        2 => {
            let (checkpoint, state): (_, second::State) = stored.parse()?;
            (checkpoint, state.into())
        }
        3 => {
            let (checkpoint, state): (_, third::State) = stored.parse()?;
            (checkpoint, state.into())
        }
        _ => stored.parse()?,
    };
    let checkpoint = Checkpoint::from(checkpoint);
    let mut state = State::from(state);
    state.desk = DeskState::new(handing_over::sightings_of(&checkpoint, &state), 0);
    Ok((checkpoint, state))
}

impl Wallet {
    /// The intent that any release has put away in the file `name`.
    pub(super) fn saved_intent(&self, name: &str) -> Result<Option<Intent>, Error> {
        self.vault.load_migrating(name, |stored| {
            stored.parse::<intent::Intent>()?.migrated().ok_or(Error::OtherTerms)
        })
    }
}
