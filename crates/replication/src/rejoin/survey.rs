//! The rule by which a member that has just started may take part again. Pure.
//!
//! An old copy of a disk cannot be told from one that only lost power, so any start may have
//! forgotten votes and acknowledgements. Each of those was given to a candidate or a leader that
//! still has it on record. The member therefore asks the others for their ballots and logs, and then
//! behaves as if it had promised the greatest of each: the [`Floor`].

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::era::Origin;
use super::testimony::Released;
use crate::membership::{Membership, Seating, Seats};
use crate::needs::Lacks;
use crate::types::{Ballot, Incarnations, Lineup, Position};

/// A candidate of release 0.6.0 does not [confirm its votes](crate::election), but ignores those that arrive
/// later than this after it first asked. So a member must have been up for this long to rely on a majority.
const ELECTION_TIME_MAX: Duration = Duration::from_secs(2);
/// A member that takes longer to answer counts as silent.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// What the members of a group that is not new wait for if none has any data.
pub const ALL_EMPTY: &str = "the group's data, as every member is empty, though the group is not new; \
    mount or bring back a disk, or give up all of it by running `veil cluster trust-disk` on one member";

/// How the wait of a member begins if all have answered it, and too few have whole data.
pub(crate) const DATA_OF_MEMBERS: &str = "the data of members";

/// How far a member's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Condition {
    /// Empty: a new group, or a wiped disk.
    Blank,
    /// Damaged, or not yet filled with the entries that the member has heard of.
    Lost,
    /// Looks whole, but may be an old copy.
    Restarted,
    /// Has all that its [memo](super::memo) names, and may [resume](super::resumption).
    Resuming,
    /// Looks whole, and the operator says that it is.
    Vouched,
    /// Has caught up since it started.
    Current,
    /// Was [changed from outside its log](crate::Amendment). It takes no part until it is vouched for.
    Amended,
}

/// A member's answer to a survey.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    pub condition: Condition,
    pub ballot: Ballot,
    pub last: Position,
    pub lineup: Lineup,
    /// Whether it has caught up, and still keeps up.
    pub is_ready: bool,
    /// See [`crate::StateMachine::era`].
    pub era: u64,
    pub origin: Option<Origin>,
    /// Whether it would make a good leader, which has no bearing on the floor.
    pub fit: bool,
    pub lacks: Lacks,
    /// See [`crate::Replica::is_unbroken`].
    pub is_unbroken: bool,
    /// See [`super::breaks`]. `None` until the member has resumed, or its log has reached its floor.
    pub running_since: Option<u64>,
    pub incarnations: Incarnations,
    pub released: Released,
}

impl Report {
    #[cfg(test)]
    pub fn of(condition: Condition, ballot: Ballot, last: Position) -> Self {
        Self {
            condition,
            ballot,
            last,
            lineup: Lineup::default(),
            is_ready: false,
            era: 0,
            origin: None,
            fit: true,
            lacks: Lacks::default(),
            is_unbroken: false,
            running_since: None,
            incarnations: Incarnations::default(),
            released: Released::default(),
        }
    }

    /// Whether the member votes like any other.
    pub fn has_joined(&self) -> bool {
        matches!(self.condition, Condition::Current | Condition::Vouched)
    }

    /// Whether the group has given up all that the member's disk holds.
    pub fn is_before(&self, floor: &Floor) -> bool {
        let (reign, own) =
            (reign_of(floor.last.term), [self.last.term, self.ballot.term].map(reign_of));
        (self.era < floor.era || (own[0] < reign && own[1] != reign))
            && !matches!(self.condition, Condition::Blank | Condition::Current)
            && (self.condition, self.last) != (Condition::Lost, Position::default())
    }
}

/// The seats that have given a report that is `wanted`.
pub(crate) fn reporting(reports: &[Option<Report>], wanted: impl Fn(&Report) -> bool) -> Seats {
    Seats::first(reports.len()).filter(|seat| reports[seat].as_ref().is_some_and(&wanted))
}

/// The upper half of a term. It rises only when the operator vouches for a disk, as the disks that
/// are given up then may have any later terms of the same reign, and may have applied other entries.
pub(crate) fn reign_of(term: u64) -> u64 {
    term >> 32
}

/// What a member promises when it is vouched for. The time ranks it above reigns that it never saw.
pub(crate) fn next_reign(own: Ballot, member: usize, unix_time: Duration) -> Ballot {
    let reign = (reign_of(own.term) + 1).max(unix_time.as_secs().min(u64::from(u32::MAX) - 1));
    Ballot { term: reign << 32, candidate: member, elected: false }
}

/// An upper bound on what a member may have promised before it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Floor {
    /// The member refuses smaller ballots.
    pub ballot: Ballot,
    /// A log that reaches this holds every committed entry. The member votes for no other.
    pub last: Position,
    pub era: u64,
    /// The members according to the log that ends at `last`.
    pub lineup: Lineup,
}

impl Floor {
    /// Where the newest log of a voter ends. A leader sends entries before it has synced them, so a
    /// member that can never lead may be the only one to hold the rest.
    pub fn last_of_voters(&self, reports: &[Option<Report>]) -> Position {
        let voters =
            self.lineup.latest.all_voters().iter().filter_map(|seat| *reports.get(seat)?);
        voters.filter(|it| !it.is_before(self)).map(|it| it.last).max().unwrap_or_default()
    }
}

/// Why the answers are not enough.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Waiting {
    Silent(Vec<usize>),
    TooManyLost(Vec<usize>),
    AllEmpty,
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Silent(members) => write!(
                f,
                "an answer from members {members:?}, which may hold commands that the others lack; \
                 start them, on an empty disk if theirs is lost. If a majority is running on its own, \
                 latest disks, `veil cluster trust-disk` goes on without them"
            ),
            Self::TooManyLost(members) => write!(
                f,
                "{DATA_OF_MEMBERS} {members:?}, a majority, which is gone, damaged or given up; bring back \
                 a disk, or accept possible loss by running `veil cluster recover` or `veil cluster trust-disk` \
                 for an intact member (the setting trust_disk has no effect)"
            ),
            Self::AllEmpty => f.write_str(ALL_EMPTY),
        }
    }
}

/// Decides from one report or silence per seat, the asker's own included, all gathered after the
/// asker had been up for `uptime`. One that `is_witnessed`, as by a [parting](super::parting), has
/// forgotten nothing.
///
/// Majorities are those of the newest log that is heard of. A change that it lacks was committed by a
/// majority of its voters, so each rule would have heard of that change like any other commit.
pub(crate) fn decide(
    reports: &[Option<Report>],
    seating: Seating,
    uptime: Duration,
    is_witnessed: bool,
) -> Result<Floor, Waiting> {
    let era = reports.iter().flatten().map(|report| report.era).max().unwrap_or_default();
    let of_this_era = reports.iter().flatten().filter(|report| report.era == era);
    let last = of_this_era.map(|report| report.last).max().unwrap_or_default();
    let newest = Floor { era, last, ballot: Ballot::default(), lineup: Lineup::default() };
    let weigh = |report: Report| match report.is_before(&newest) {
        true => {
            let (ballot, last) = Default::default();
            Report { condition: Condition::Lost, ballot, last, ..report }
        }
        false => report,
    };
    let reports = Vec::from_iter(reports.iter().map(|report| report.map(weigh)));
    let answers = || reports.iter().flatten();
    let is_empty = |report: &Report| matches!(report.condition, Condition::Blank | Condition::Lost);
    // A log that has only its first entry names the members by a guess, until it has joined.
    let used = answers().filter(|report| !is_empty(report) || report.last != Position::default());
    let lineup = used.max_by_key(|report| report.last).map(|report| report.lineup);
    let floor = Floor {
        era,
        ballot: answers().map(|report| report.ballot).max().unwrap_or_default(),
        last: answers().map(|report| report.last).max().unwrap_or_default(),
        lineup: lineup.unwrap_or(Lineup::founding(seating.taken)),
    };
    let members = |wanted| reporting(&reports, |report| report.condition == wanted);
    let (logged, answering) = (floor.lineup.latest, reporting(&reports, |_| true));

    let vouched = members(Condition::Vouched);
    if !vouched.is_empty() && answering.has_majority_of(seating.voters(logged) | vouched) {
        return Ok(floor);
    }
    if is_witnessed && is_quorum(answering, seating, logged) {
        return Ok(floor);
    }
    // A majority that has forgotten nothing knows of every finished election, and its leader knows
    // of every entry that the asker may have acknowledged.
    let current = members(Condition::Current);
    // So a greater ballot of any other member is that of a candidate that was never elected.
    let latest = current.iter().filter_map(|member| Some(reports[member]?.ballot)).max();
    let led = latest.is_some_and(|ballot| ballot.elected && current.has(ballot.candidate));
    if led && logged.is_quorum(current) && uptime >= ELECTION_TIME_MAX {
        return Ok(floor);
    }
    // Otherwise any one member may be the only one to remember a commit.
    let silent = seating.taken - answering;
    if !silent.is_empty() {
        return Err(Waiting::Silent(silent.iter().collect()));
    }
    let never_used = floor.last == Position::default() && members(Condition::Lost).is_empty();
    let intact = reporting(&reports, |report| !is_empty(report));
    if !has_every_commit(intact, seating, logged) && !never_used {
        let lost = (seating.voters(logged) | logged.all_voters()) - intact;
        return Err(Waiting::TooManyLost(lost.iter().collect()));
    }
    if intact.is_empty() && !seating.may_be_new() {
        return Err(Waiting::AllEmpty);
    }
    Ok(floor)
}

/// Whether `seats` are a majority by the log, and also by the roster, which may be later.
pub(crate) fn is_quorum(seats: Seats, seating: Seating, logged: Membership) -> bool {
    logged.is_quorum(seats) && seats.has_majority_of(seating.voters(logged))
}

/// Whether every majority includes one of `seats`.
fn has_every_commit(seats: Seats, seating: Seating, logged: Membership) -> bool {
    let groups = [logged.voters, logged.outgoing, seating.voters(logged) - logged.learners];
    !groups.into_iter().any(|voters| (voters - seats).has_majority_of(voters))
}

#[cfg(test)]
mod tests {
    use super::Condition::*;
    use super::*;

    const LONG: Duration = ELECTION_TIME_MAX;

    /// A member whose log ends at `index`, under member 0's leadership if that is not 0.
    fn at(condition: Condition, index: u64) -> Option<Report> {
        let term = index.min(1);
        let ballot = Ballot { term, candidate: 0, elected: term > 0 };
        Some(Report::of(condition, ballot, Position { term, leader: 0, index }))
    }

    /// The rule for a group that has never changed.
    fn decide(
        reports: &[Option<Report>],
        uptime: Duration,
        is_witnessed: bool,
    ) -> Result<Floor, Waiting> {
        let seating = Seating::founding(reports.len());
        let founded = |report: Report| Report { lineup: Lineup::founding(seating.taken), ..report };
        let reports = Vec::from_iter(reports.iter().map(|report| report.map(founded)));
        super::decide(&reports, seating, uptime, is_witnessed)
    }

    fn floor_index(reports: &[Option<Report>], uptime: Duration) -> Result<u64, Waiting> {
        decide(reports, uptime, false).map(|floor| floor.last.index)
    }

    #[test]
    fn a_group_is_founded_only_when_every_member_is_unused() {
        assert_eq!(floor_index(&[at(Blank, 0)], LONG), Ok(0));
        assert_eq!(floor_index(&[at(Blank, 0), at(Blank, 0), at(Current, 0)], LONG), Ok(0));
        let one_silent = [at(Blank, 0), at(Blank, 0), None];
        assert_eq!(floor_index(&one_silent, LONG), Err(Waiting::Silent(vec![2])));
        let one_damaged = [at(Blank, 0), at(Blank, 0), at(Lost, 0)];
        assert_eq!(floor_index(&one_damaged, LONG), Err(Waiting::TooManyLost(vec![0, 1, 2])));
    }

    #[test]
    fn empty_members_found_no_group_if_one_was_added_or_moved() {
        let (reports, founders) = ([at(Blank, 0); 3], Seating::founding(3));
        let grown = Seating { established: Seats::only(0), ..founders };
        for seating in [grown, Seating { moved: Seats::only(0), ..founders }] {
            assert_eq!(super::decide(&reports, seating, LONG, false), Err(Waiting::AllEmpty));
        }
    }

    #[test]
    fn after_a_power_cut_the_longest_log_is_the_floor() {
        let reports = [at(Restarted, 7), at(Restarted, 9), at(Blank, 0)];
        assert_eq!(floor_index(&reports, Duration::ZERO), Ok(9));
    }

    #[test]
    fn one_running_member_of_three_is_not_enough_even_if_it_led() {
        let reports = [at(Current, 9), at(Restarted, 9), None];
        assert_eq!(floor_index(&reports, LONG), Err(Waiting::Silent(vec![2])));
    }

    #[test]
    fn three_of_five_are_enough_with_their_leader_once_old_elections_are_over() {
        let mut reports = [at(Current, 9), at(Current, 8), at(Current, 8), at(Blank, 0), None];
        assert_eq!(floor_index(&reports, LONG), Ok(9));
        assert_eq!(floor_index(&reports, LONG / 2), Err(Waiting::Silent(vec![4])));
        reports.swap(0, 4);
        assert_eq!(floor_index(&reports, LONG), Err(Waiting::Silent(vec![0])));
    }

    #[test]
    fn a_member_that_died_as_a_candidate_rejoins_three_of_five_and_keeps_its_promise() {
        let ballot = Ballot { term: 2, candidate: 3, elected: false };
        let candidate = at(Restarted, 8).map(|report| Report { ballot, ..report });
        let reports = [at(Current, 9), at(Current, 9), at(Current, 9), candidate, None];
        let floor = decide(&reports, LONG, false).unwrap();
        assert_eq!((floor.ballot, floor.last.index), (ballot, 9));
    }

    #[test]
    fn a_disk_of_an_earlier_era_counts_as_lost_however_long_its_log() {
        let rebuilt = at(Restarted, 9).map(|report| Report { era: 1, ..report });
        assert_eq!(floor_index(&[rebuilt, rebuilt, at(Vouched, 99)], LONG), Ok(9));
        let mostly_old = [rebuilt, at(Restarted, 99), at(Restarted, 99)];
        assert_eq!(floor_index(&mostly_old, LONG), Err(Waiting::TooManyLost(vec![1, 2])));
        assert_eq!(floor_index(&[rebuilt, rebuilt, at(Current, 10)], LONG), Ok(10));
    }

    #[test]
    fn a_disk_that_was_given_up_for_a_vouched_one_counts_as_lost_once_the_group_has_gone_on() {
        let old = at(Restarted, 99);
        let ballot = next_reign(old.unwrap().ballot, 0, Duration::ZERO);
        let vouched = at(Vouched, 9).map(|report| Report { ballot, ..report });
        assert_eq!(floor_index(&[vouched, at(Blank, 0), old], LONG), Ok(99));

        let promised = at(Restarted, 9).map(|report| Report { ballot, ..report });
        let last = Position { term: ballot.term, leader: 0, index: 10 };
        let gone_on = promised.map(|report| Report { last, ..report });
        let floor = decide(&[gone_on, promised, old], LONG, false).unwrap();
        assert_eq!(floor.last, last);
        assert_eq!([promised, old].map(|it| it.unwrap().is_before(&floor)), [false, true]);
    }

    #[test]
    fn a_majority_of_lost_disks_needs_the_operator() {
        let mut reports = [at(Current, 9), at(Lost, 3), at(Blank, 0)];
        assert_eq!(floor_index(&reports, LONG), Err(Waiting::TooManyLost(vec![1, 2])));
        reports[0] = at(Vouched, 9);
        assert_eq!(floor_index(&reports, LONG), Ok(9));
    }
}
