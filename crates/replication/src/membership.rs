//! Which seats of a group vote, and what makes a majority of them. Pure.

use std::ops::{BitAnd, BitOr, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_rpc::{MEMBERS_MAX, Member, Stage};

/// A set of seats.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seats(u8);

impl Seats {
    pub const NONE: Self = Self(0);

    pub fn first(count: usize) -> Self {
        (0..count.min(MEMBERS_MAX)).collect()
    }

    pub fn only(seat: usize) -> Self {
        Self(1 << seat)
    }

    /// Those of `members` whose stage is `wanted`.
    pub fn at(members: &[Member], wanted: impl Fn(Stage) -> bool) -> Self {
        Self::first(members.len()).filter(|seat| wanted(members[seat].stage()))
    }

    pub fn has(self, seat: usize) -> bool {
        seat < MEMBERS_MAX && self.0 >> seat & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..MEMBERS_MAX).filter(move |seat| self.has(*seat))
    }

    pub fn filter(self, wanted: impl Fn(usize) -> bool) -> Self {
        self.iter().filter(|seat| wanted(*seat)).collect()
    }

    pub fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).map(Self).filter(move |subset| (*subset - self).is_empty())
    }

    pub fn len(self) -> usize {
        self.iter().count()
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    pub fn has_majority_of(self, others: Self) -> bool {
        (self & others).len() > others.len() / 2
    }
}

impl FromIterator<usize> for Seats {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        seats.into_iter().map(Self::only).fold(Self::default(), BitOr::bitor)
    }
}

impl BitOr for Seats {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Seats {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Seats {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl std::fmt::Debug for Seats {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

/// The members according to one entry of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Membership {
    pub voters: Seats,
    /// Halfway through a change, the voters from before it. A decision then needs a majority of each.
    pub outgoing: Seats,
    /// They are sent the log, and do not vote.
    pub learners: Seats,
}

impl Membership {
    pub fn of(voters: Seats) -> Self {
        Self { voters, ..Self::default() }
    }

    pub fn all_voters(self) -> Seats {
        self.voters | self.outgoing
    }

    pub fn members(self) -> Seats {
        self.all_voters() | self.learners
    }

    pub fn is_quorum(self, seats: Seats) -> bool {
        seats.has_majority_of(self.voters)
            && (self.outgoing.is_empty() || seats.has_majority_of(self.outgoing))
    }

    /// The greatest of the followers' `values` that enough of them reach to make a quorum with `leader`.
    pub fn reached_by_quorum(self, leader: usize, values: &[(usize, u64)]) -> Option<u64> {
        let is_reached = |least: &u64| {
            let seats = values.iter().filter(|(_, value)| value >= least).map(|(seat, _)| *seat);
            self.is_quorum(seats.chain([leader]).collect())
        };
        values.iter().map(|(_, value)| *value).filter(is_reached).max()
    }
}

/// The members according to the [roster](crate::roster), which can be later than an old disk's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seating {
    /// All that have not left.
    pub taken: Seats,
    /// Those that are known to have become voters, and are not leaving.
    pub established: Seats,
    /// Those that are not on the first machine that had their seat.
    pub moved: Seats,
}

impl Seating {
    pub fn of(members: &[Member]) -> Self {
        let taken = Seats::at(members, |stage| stage != Stage::Left);
        Self {
            taken,
            moved: taken.filter(|seat| !members[seat].former.is_empty()),
            established: Seats::at(members, |stage| {
                matches!(stage, Stage::Founding | Stage::Joined)
            }),
        }
    }

    #[cfg(test)]
    pub fn founding(size: usize) -> Self {
        Self { taken: Seats::first(size), established: Seats::first(size), moved: Seats::NONE }
    }

    /// Whether these could be the members of a new group. One that was added or moved starts empty, to
    /// copy data that is known to have existed.
    pub fn may_be_new(self) -> bool {
        self.established == self.taken && self.moved.is_empty()
    }

    /// The voters of `logged`, with the changes that it is known to lack.
    pub fn voters(self, logged: Membership) -> Seats {
        self.established | (logged.all_voters() & self.taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_counts_only_if_a_quorum_reaches_it() {
        let values = [(1, 10), (2, 20), (3, 900), (4, 1000)];
        let reached = |voters, outgoing| {
            let (voters, outgoing) = (Seats::first(voters), Seats::first(outgoing));
            Membership { voters, outgoing, learners: Seats::NONE }.reached_by_quorum(0, &values)
        };
        let found = [reached(1, 0), reached(3, 0), reached(5, 0), reached(5, 3)];
        assert_eq!(found, [1000, 20, 900, 20].map(Some));
    }
}
