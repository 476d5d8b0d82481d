//! Why a desk signs moves, for those who measure it.

use crate::planner::Move;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum MoveCause {
    /// A note keeps all but some FEE, as a deposit does before its first order, or for a hard cancel.
    Renewal,
    /// An order gets a note of its own.
    Split,
    /// An order's note gets more funds.
    TopUp,
    /// An open order gives up funds that it can spare.
    TakeBack,
    /// A note is split to have more of them, as when many orders wait.
    Spread,
    /// Funds or fees are gathered in one note.
    Merge,
}

impl MoveCause {
    /// For a move that goes with an order, which stands on its sending note or else on the other.
    pub(crate) fn with_order(step: &Move, is_on_sender: bool, replaces_row: bool) -> Self {
        match (is_on_sender, Self::alone(step)) {
            (true, Self::Renewal) => Self::Renewal,
            (true, _) if replaces_row => Self::TakeBack,
            (false, Self::Merge) if replaces_row => Self::TopUp,
            (false, Self::Spread | Self::Renewal) => Self::Split,
            (_, cause) => cause,
        }
    }

    pub(crate) fn alone(step: &Move) -> Self {
        match (step.to, step.send) {
            (Some(_), _) => Self::Merge,
            (None, Some(_)) => Self::Spread,
            (None, None) => Self::Renewal,
        }
    }
}
