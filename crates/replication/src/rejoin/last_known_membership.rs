//! Tells that a member's whole folder has gone back to before its group grew. Pure.
//!
//! Both stored copies of the [roster](crate::roster) are in that folder, so the member would take the
//! smaller group for the real one. Its [memo](super::memo) therefore keeps who was in each seat.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_rpc::{MEMBERS_MAX, Member};

use crate::membership::{Seating, Seats};

/// The seats that were taken when a member last took part.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastKnownMembership {
    reign: u64,
    /// How many machines have had each seat. It is 0 for a seat that is vacant.
    machines: [u32; MEMBERS_MAX],
}

impl LastKnownMembership {
    pub fn of(roster: &[Member], reign: u64) -> Self {
        let taken = Seating::of(roster).taken;
        let count = |seat| if taken.has(seat) { machines_in(roster, seat) } else { 0 };
        Self { reign, machines: std::array::from_fn(count) }
    }

    /// The seats that were taken after `roster` was written, and that it shows as vacant.
    ///
    /// There are none in a later `reign`, as the operator has then given up the earlier group.
    pub fn unknown_to(&self, roster: &[Member], reign: u64) -> Seats {
        let vacant = Seats::first(MEMBERS_MAX) - Seating::of(roster).taken;
        vacant.filter(|seat| reign <= self.reign && self.machines[seat] > machines_in(roster, seat))
    }
}

fn machines_in(roster: &[Member], seat: usize) -> u32 {
    roster.get(seat).map_or(0, |member| member.addresses().count() as u32)
}

#[cfg(test)]
mod tests {
    use veil_rpc::Stage;

    use super::*;

    /// A founder, and a second seat that `machines` have had.
    fn roster(machines: usize, stage: Stage) -> [Member; 2] {
        let former = vec![String::new(); machines - 1];
        [Member::default(), Member { former, stage: stage.into(), ..Member::default() }]
    }

    #[test]
    fn only_a_roster_from_before_a_seat_was_taken_lacks_it() {
        let membership = LastKnownMembership::of(&roster(2, Stage::Joining), 5);
        assert_eq!(membership.unknown_to(&[Member::default()], 5), Seats::only(1));
        assert_eq!(membership.unknown_to(&roster(1, Stage::Left), 0), Seats::only(1));
        assert_eq!(membership.unknown_to(&roster(2, Stage::Joined), 5), Seats::NONE);
        assert_eq!(membership.unknown_to(&roster(2, Stage::Left), 5), Seats::NONE);
    }

    #[test]
    fn nobody_is_missed_who_has_left_or_whom_the_operator_has_given_up() {
        let alone = [Member::default()];
        assert_eq!(
            LastKnownMembership::of(&roster(1, Stage::Left), 5).unknown_to(&alone, 5),
            Seats::NONE
        );
        assert_eq!(
            LastKnownMembership::of(&roster(1, Stage::Joined), 5).unknown_to(&alone, 6),
            Seats::NONE
        );
    }
}
