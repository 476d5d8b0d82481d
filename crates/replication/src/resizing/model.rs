//! Every set of answers that a starting member can get while a group goes from one member to five and
//! on to another one, judged by the real steps and the real rule for a survey.
//!
//! The rule goes only by the newest log that it hears of, and by each member's condition. So the model
//! need not play orders of events. It asks whether later entries could have been committed by members
//! that are silent or have forgotten them.

use std::time::Duration;

use super::next_step;
use crate::membership::{Membership, Seating, Seats};
use crate::rejoin::resumption;
use crate::rejoin::survey::{Condition, Report, decide};
use crate::types::{Ballot, Incarnation, Lineup, Position};

const SEATS: usize = 5;
const GOALS: [&[usize]; 5] = [&[0, 1, 2], &[0, 1, 2, 3, 4], &[2, 3, 4], &[4], &[3]];

#[derive(Clone, Copy, PartialEq)]
enum State {
    Silent,
    Running,
    OnItsOwnDisk,
    OnAnOldDisk,
    OnAnEmptyDisk,
}

const STATES: [State; 5] =
    [State::Silent, State::Running, State::OnItsOwnDisk, State::OnAnOldDisk, State::OnAnEmptyDisk];

/// Each entry's membership, and the roster that a quorum had stored before it was logged.
fn history() -> Vec<(Membership, Seating)> {
    let mut now = Membership::of(Seats::first(1));
    let mut entries = vec![(now, Seating::founding(1))];
    for wanted in GOALS.map(|goal| Seats::from_iter(goal.iter().copied())) {
        let roster = Seating {
            taken: now.voters | wanted,
            established: now.voters & wanted,
            moved: Seats::NONE,
        };
        while let Some(next) = next_step(now, wanted, wanted, wanted) {
            now = next;
            // A command follows each change.
            entries.extend([(now, roster); 2]);
        }
    }
    entries
}

fn report(state: State, index: usize, latest: Membership, leader: usize) -> Option<Report> {
    let (condition, index) = match state {
        State::Silent => return None,
        State::Running => (Condition::Current, index + 1),
        State::OnItsOwnDisk | State::OnAnOldDisk => (Condition::Restarted, index + 1),
        State::OnAnEmptyDisk => (Condition::Blank, 0),
    };
    let ballot = Ballot { term: 1, candidate: leader, elected: true };
    let last = Position { index: index as u64, ..Position::default() };
    Some(Report {
        lineup: Lineup { latest, ..Lineup::default() },
        ..Report::of(condition, ballot, last)
    })
}

/// The number of cases in which the rule lets a member go on, or `None` if one of them lacks a commit.
fn explore(roster_outlasts_the_disk: bool) -> Option<usize> {
    let (history, mut cases) = (history(), 0);
    for number in 0..STATES.len().pow(SEATS as u32) {
        let state = |seat: usize| STATES[number / STATES.len().pow(seat as u32) % STATES.len()];
        let being = |wanted| Seats::first(SEATS).filter(|seat| state(seat) == wanted);
        let forgetful = being(State::OnAnOldDisk) | being(State::OnAnEmptyDisk);
        let unheard = being(State::Silent) | forgetful;
        let untold = if roster_outlasts_the_disk { being(State::Silent) } else { unheard };
        let leader = being(State::Running).iter().next().unwrap_or(0);
        let pairs = (0..history.len()).flat_map(|last| (0..=last).map(move |heard| (heard, last)));
        for (heard, committed) in pairs {
            let (now, _) = history[committed];
            let mut missed = heard + 1..=committed;
            let told = missed.clone().rfind(|entry| !history[entry - 1].0.is_quorum(untold));
            if !now.is_quorum(now.all_voters() - forgetful)
                || !missed.all(|entry| history[entry].0.is_quorum(unheard))
            {
                continue;
            }
            let (_, roster) = history[told.unwrap_or(heard)];
            let answer = |seat| {
                report(state(seat), heard, history[heard].0, leader)
                    .filter(|_| roster.taken.has(seat))
            };
            let reports = Vec::from_iter((0..SEATS).map(answer));
            if decide(&reports, roster, Duration::MAX, false).is_ok() {
                cases = (heard == committed).then_some(cases + 1)?;
            }
        }
    }
    Some(cases)
}

#[test]
fn no_member_goes_on_without_a_commit_while_only_a_minority_of_the_voters_has_forgotten() {
    let cases = explore(true).expect("a commit is lost");
    assert!(cases > 1000, "the rule lets a member go on in only {cases} cases");
    println!("{cases} cases");
}

#[test]
fn a_commit_is_lost_if_the_roster_goes_back_with_the_disk() {
    assert_eq!(explore(false), None);
}

#[test]
fn no_step_of_a_change_lets_empty_members_found_a_group() {
    for (latest, roster) in history().into_iter().skip(1) {
        let answer =
            |seat| report(State::OnAnEmptyDisk, 0, latest, 0).filter(|_| roster.taken.has(seat));
        let reports = Vec::from_iter((0..SEATS).map(answer));
        assert!(decide(&reports, roster, Duration::MAX, false).is_err(), "{roster:?}");
    }
}

/// All members have their memos. A quorum holds the last commit, and any of it the entry after that.
#[test]
fn the_floor_of_a_member_that_resumes_has_every_commit_and_some_voter_has_reached_it() {
    let (history, all, mut cases) = (history(), Seats::first(SEATS), 0);
    for committed in 1..history.len() - 1 {
        let roster = history[committed + 1].1;
        let holders = all.subsets().filter(|seats| history[committed].0.is_quorum(*seats));
        for (holding, ahead) in holders.flat_map(|it| it.subsets().map(move |ahead| (it, ahead))) {
            let resuming = |seat: usize| {
                let index =
                    committed - 1 + usize::from(holding.has(seat)) + usize::from(ahead.has(seat));
                Some(Report {
                    condition: Condition::Resuming,
                    incarnations: std::array::from_fn(|_| {
                        Some(Incarnation { id: 0, resumptions: 0 })
                    }),
                    ..report(State::OnItsOwnDisk, index, history[index].0, 0)?
                })
            };
            for answering in roster.taken.subsets() {
                let reports =
                    Vec::from_iter(all.iter().map(|it| resuming(it).filter(|_| answering.has(it))));
                let resume = |own| resumption::decide(&reports, roster, own, Seats::NONE);
                for floor in answering.iter().filter_map(resume) {
                    assert!(floor.last.index > committed as u64, "a commit is lost");
                    let mut voters =
                        floor.lineup.latest.all_voters().iter().filter_map(|it| reports[it]);
                    assert!(voters.any(|it| it.last >= floor.last), "nobody can be elected");
                    cases += 1;
                }
            }
        }
    }
    assert!(cases > 1000, "the rule lets a member resume in only {cases} cases");
}
