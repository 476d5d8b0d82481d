//! The rule by which a member goes on as if it had only paused. Pure.
//!
//! Its [memo](super::memo) shows that its disk has all that it has promised on this machine. It may
//! still have run on another machine since, from a copy. Such a start has no memo, so it takes a new
//! [`Incarnation`](crate::types::Incarnation), and the members that it surveys note that. A member therefore resumes only within
//! a majority in which nobody knows of a later incarnation of anyone.

#[cfg(test)]
mod model;

use std::time::Duration;

use super::survey::{self, Condition, Floor, Report};
use crate::membership::{Seating, Seats};

/// The floor of the member `own`, if it can resume. The majority must include one of its `witnesses`, who
/// would otherwise still [speak for](super::parting) a copy of its disk.
pub(crate) fn decide(
    reports: &[Option<Report>],
    seating: Seating,
    own: usize,
    witnesses: Seats,
) -> Option<Floor> {
    reports[own].filter(|report| report.condition == Condition::Resuming)?;
    let floor = survey::decide(reports, seating, Duration::ZERO, true).ok()?;
    let has_forgotten_nothing = |member: usize| {
        reports[member].filter(|report| {
            matches!(report.condition, Condition::Resuming | Condition::Current)
                && !report.is_before(&floor)
        })
    };
    let confirms = |hearer: usize, member: usize| {
        let known = has_forgotten_nothing(hearer).and_then(|report| report.incarnations[member]);
        let stated = has_forgotten_nothing(member).and_then(|report| report.incarnations[member]);
        known.zip(stated).is_some_and(|(known, stated)| {
            known.id == stated.id && known.resumptions <= stated.resumptions
        })
    };
    let agree = |members: &Seats| {
        members.iter().all(|hearer| members.iter().all(|member| confirms(hearer, member)))
    };
    let is_enough = |members: &Seats| {
        survey::is_quorum(*members, seating, floor.lineup.latest)
            && members.has(own)
            && (witnesses.is_empty() || !(witnesses - (seating.taken - *members)).is_empty())
    };
    // Such a majority holds every commit, so what only a member with no vote has is not needed.
    let last = floor.last_of_voters(reports);
    seating.taken.subsets().filter(is_enough).find(agree).map(|_| Floor { last, ..floor })
}
