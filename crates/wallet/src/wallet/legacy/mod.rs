//! Reading the state that earlier releases saved.

mod first;
mod second;
mod third;

use super::state::State;
use crate::vault::Stored;
use crate::{Checkpoint, Rollup, Vault, VaultError};

pub(super) fn migrate(
    stored: Stored,
    vault: &Vault,
    rollup: &Rollup,
) -> Result<(Checkpoint, State), VaultError> {
    if stored.version == 1 {
        let ((cursor, notes), state) = stored.parse()?;
        let checkpoint = Checkpoint { cursor, notes, doubted: Default::default() };
        return Ok((checkpoint, first::migrate(state, vault, rollup)?));
    }
    if stored.version == 3 {
        let (checkpoint, state): (_, third::State) = stored.parse()?;
        return Ok((checkpoint, state.into()));
    }
    let (checkpoint, state): (_, second::State) = stored.parse()?;
    Ok((checkpoint, state.into()))
}
