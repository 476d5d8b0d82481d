//! What a note is needed for, and the steps that lead to one.

use veil_protocol::Asset;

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
