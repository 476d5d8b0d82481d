//! Decides which note pays for an order, and which splits, merges and fee top-ups come first.
//!
//! A leg spends one note, so that note must hold what is given and the fee, and have a slot for what
//! is received. When no note does, the wallet first moves funds between its own notes, at one action
//! a move. The planner sees only balances, and remembers nothing between calls.
//! `journal/note-slots.md` compares this policy with others.

mod layout;
mod mover;
mod need;
#[cfg(test)]
mod tests;
mod view;

use veil_protocol::Slot;

pub use layout::{deposit_layout, deposit_layout_within};
use mover::Mover;
use view::{View, Want};

pub use self::need::{Move, Need, Shortfall, Step};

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
