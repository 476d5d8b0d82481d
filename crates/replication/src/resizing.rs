//! The leader's work of making the log's membership follow the [roster](crate::roster).
//!
//! A new member becomes a learner, and a voter once it has caught up. Each step is worked out afresh
//! from the roster and the log, so any later leader finishes a change that was interrupted.

#[cfg(test)]
mod model;

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use veil_rpc::{Member, Stage};

use crate::Error;
use crate::applier::Raft;
use crate::membership::{Membership, Seats};
use crate::node::{Node, metrics};
use crate::rejoin::survey::{ANSWER_TIMEOUT, Condition, Report, reign_of, reporting};

const INTERVAL: Duration = Duration::from_millis(250);

/// Runs until the disk fails, or the group turns out to have gone on without this leader.
pub(crate) async fn run(node: &Node, raft: &Raft) -> Result<(), Error> {
    loop {
        sleep(INTERVAL).await;
        let (Some(epoch), lineup) = (node.leadership.borrow().leading, node.disk.lineup()) else {
            continue;
        };
        let is_committed = metrics(raft).last_applied.map(Into::into) >= Some(lineup.since);
        let (seating, logged) = (node.seating(), lineup.latest);
        let is_done =
            logged == Membership::of(seating.taken) && seating.established == seating.taken;
        let members = node.roster.members.borrow().clone();
        let has_ever_changed = members.iter().any(|member| member.stage() != Stage::Founding);
        if !is_committed || (is_done && !has_ever_changed) {
            continue;
        }
        // Asking hands the roster on, even to a member that takes itself to be alone. A quorum must have
        // it before a step, or a later leader could undo that.
        let reports = ask_all(node).await;
        let answering = reporting(&reports, |_| true);
        if !is_done && logged.is_quorum(answering) && *node.roster.members.borrow() == members {
            take_step(node, epoch, logged, &members, &reports).await?;
        }
    }
}

async fn take_step(
    node: &Node,
    epoch: u64,
    logged: Membership,
    members: &[Member],
    reports: &[Option<Report>],
) -> Result<(), Error> {
    let (answering, wanted) = (reporting(reports, |_| true), Seats::at(members, Stage::is_staying));
    let own = node.report();
    let votes_elsewhere = |seat: usize| {
        reports[seat].is_some_and(|other| {
            let is_given_up =
                (other.era, reign_of(other.ballot.term)) < (own.era, reign_of(own.ballot.term));
            let has_caught_up = other.is_ready || other.condition == Condition::Current;
            has_caught_up && other.lineup.latest.voters.has(seat) && !is_given_up
        })
    };
    // It may have lost the lead while it asked, and then knows nothing of what has been logged since.
    if node.read_barrier().await.is_err() || node.leadership.borrow().leading != Some(epoch) {
        return Ok(());
    }
    if ((answering & wanted) - logged.members()).iter().any(votes_elsewhere) {
        return Err(Error::LeftBehind);
    }
    let at = |stage: Stage| Seats::at(members, |reached| reached == stage);
    node.roster.advance(members, at(Stage::Joining) & logged.voters, Stage::Joined).await?;
    node.roster.advance(members, at(Stage::Leaving) - logged.members(), Stage::Left).await?;

    let ready = reporting(reports, |report| report.is_ready);
    let next = next_step(logged, wanted, answering, ready);
    // A leader that is to go hands over first.
    if let Some(next) = next.filter(|next| next.voters.has(node.config.member)) {
        tracing::info!(?next, "changing the membership");
        node.proposer.change_membership(epoch, next).await;
    }
    Ok(())
}

/// By seat.
pub(crate) async fn ask_all(node: &Node) -> Vec<Option<Report>> {
    let ask = async |seat: usize| match seat == node.config.member {
        true => Some(node.report()),
        false => timeout(ANSWER_TIMEOUT, node.peers[seat].report()).await.ok()?.ok(),
    };
    join_all((0..node.peers.len()).map(ask)).await
}

/// The next membership on the way to one in which just the `wanted` vote. It never has voters of which
/// no majority is `ready`.
fn next_step(now: Membership, wanted: Seats, answering: Seats, ready: Seats) -> Option<Membership> {
    if !now.outgoing.is_empty() {
        return Some(Membership { outgoing: Seats::default(), ..now });
    }
    let learners = ((now.learners | answering) & wanted) - now.voters;
    if learners != now.learners {
        return Some(Membership { learners, ..now });
    }
    let grown = now.voters | (learners & ready);
    // An even number of voters bears no more failures than one fewer, so it waits for the next newcomer.
    let grows = grown != now.voters && (grown.len() % 2 == 1 || (wanted - grown).is_empty());
    let voters = if grows { grown } else { now.voters & wanted };
    let next = Membership { voters, outgoing: now.voters, learners: learners - voters };
    (voters != now.voters && ready.has_majority_of(voters)).then_some(next)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of voters after each step, while the first `up` members work.
    fn sizes(from: usize, to: usize, up: usize) -> Vec<usize> {
        let (wanted, up) = (Seats::first(to), Seats::first(up));
        let first = Membership::of(Seats::first(from));
        let steps = std::iter::successors(Some(first), |now| next_step(*now, wanted, up, up));
        steps.skip(1).take(9).map(|step| step.all_voters().len()).collect()
    }

    #[test]
    fn newcomers_vote_only_together_and_no_step_leaves_the_voters_without_a_majority() {
        assert_eq!(sizes(1, 3, 3), [1, 3, 3]);
        assert_eq!(sizes(1, 3, 2), [1]);
        assert_eq!(sizes(3, 4, 4), [3, 4, 4]);
        assert_eq!(sizes(5, 3, 3), [5, 3]);
        assert_eq!(sizes(5, 3, 1), [0; 0]);
    }
}
