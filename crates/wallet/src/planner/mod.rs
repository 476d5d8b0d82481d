//! Decides which note pays for an order, and which splits, merges and fee top-ups come first.
//!
//! A leg spends one note, so that note must hold what is given and the fee, and have a slot for what
//! is received. When no note does, the wallet first moves funds between its own notes, at one action
//! a move. The planner sees only balances, and remembers nothing between calls.
//! `journal/note-slots.md` compares this policy with others.

mod layout;
mod mover;
#[cfg(test)]
mod tests;
mod view;

use veil_protocol::{Asset, Slot};

pub use layout::{deposit_layout, deposit_layout_within};
use mover::Mover;
use view::{View, Want};

/// What one leg asks of its note. The two assets differ.
#[derive(Clone, Copy)]
pub struct Need {
    /// The most that it gives.
    pub give: Option<(Asset, u64)>,
    /// What it gets. A withdrawal gets nothing.
    pub get: Option<(Asset, u64)>,
    /// What it pays of the action's fee.
    pub fee: u64,
}

/// What to do next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// This note meets the need. An asset goes in the slot that holds it, or else in an empty one.
    Use(usize),
    /// Do this, then ask again.
    Move(Move),
}

/// One action between two of the wallet's own notes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Move {
    pub from: usize,
    /// `None` splits off a new note.
    pub to: Option<usize>,
    /// Goes from `from` to `to`. It may be the fee token.
    pub send: Option<(Asset, u64)>,
    /// The fee paid by `from`. The other note pays the rest of the action's fee, or gets the excess.
    pub from_pays: i64,
}

/// Why no arrangement of the notes meets a need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortfall {
    #[error("the wallet does not hold enough of the asset to give")]
    Funds,
    #[error("the wallet does not hold enough fee tokens")]
    Fees,
}

/// The next step towards a note that meets `need`, given the notes that are free to use.
///
/// A shortfall of fees may only show after some moves, so plan to the end before sending any.
pub fn next_step<'a>(
    notes: impl Iterator<Item = (usize, &'a [Slot])> + Clone,
    need: &Need,
    action_fee: u64,
) -> Result<Step, Shortfall> {
    let want = Want::new(need);
    let notes = notes.map(|(index, slots)| View::new(index, slots, &want));
    // Empty slots are what runs out, so a note that already holds both assets goes first.
    let ready = notes.clone().filter(|note| note.is_ready(&want));
    match ready.max_by_key(|note| (note.get > 0, note.give)) {
        Some(note) => Ok(Step::Use(note.index)),
        None => Mover { notes: notes.collect(), want, action_fee }.next_move().map(Step::Move),
    }
}
