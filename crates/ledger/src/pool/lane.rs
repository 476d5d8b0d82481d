//! The kinds of transaction that each have room of their own in the pool.

use veil_chain::{Call, Signed};

/// With those that went to the front, remedies may fill this many times their room.
pub(super) const OVERFLOW: u64 = 2;
/// That limit under the fourth rules, which includes the winners of the lottery. Ordinary calls get
/// the same extra room.
pub(super) const OVERFLOW_BY_LOT: u64 = 4;

/// Each kind of transaction has its own room, so that a flood of one cannot keep another out.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    Pieces,
    /// What owners need against a dishonest operator, and a governor against a thief.
    Remedies,
    Ordinary,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub(super) count: u64,
    pub(super) bytes: u64,
}

impl Lane {
    pub(super) fn of(transaction: &Signed) -> Self {
        match transaction.call() {
            Call::Data(_) | Call::Group(_) | Call::Piece(_) => Self::Pieces,
            Call::CloseLines(_) | Call::CompensateLine(_) => Self::Remedies,
            Call::Exit(_) | Call::Revoke(_) | Call::Claim(..) | Call::ClaimParked(_) => {
                Self::Remedies
            }
            Call::BatchChallenge(_) | Call::Challenge(_) | Call::Compensate(_) => Self::Remedies,
            Call::Decree(_) => Self::Remedies,
            Call::Faucet(_) | Call::Transfer { .. } | Call::Deposit(_) => Self::Ordinary,
            Call::Bond(_) | Call::Upgrade(_) => Self::Ordinary,
        }
    }

    pub(super) fn room(self) -> Load {
        match self {
            Self::Pieces => Load { count: 1 << 16, bytes: 256 << 20 },
            Self::Remedies => Load { count: 1 << 14, bytes: 32 << 20 },
            Self::Ordinary => Load { count: 1 << 18, bytes: 64 << 20 },
        }
    }
}
