//! Whether a majority of the members has kept running since an entry. Any other time is a *break*, in
//! which the group may have gone back to backups unnoticed.
//!
//! Each member knows the first entry that was committed while it ran, or while a majority of the
//! others did. So a rolling restart is no break. One member's word is never enough: it may have hung
//! while the others were restored.
//!
//! A member that [resumes](super::resumption) from its memo has only paused, so it counts as having run. One
//! that is known to have stopped in order counts only if some other member really has run meanwhile.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::survey::{Report, reporting};
use crate::membership::{Membership, Seats};
use crate::node::Node;

/// How often the members that could still make up a majority are asked, once a majority has answered.
const SURVEYS: usize = 3;
const SURVEY_PAUSE: Duration = Duration::from_millis(25);

/// The entry since which a majority has run, by the `reports` that a starting member has gathered.
pub(crate) fn majority_running_since(
    reports: &[Option<Report>],
    voters: Membership,
) -> Option<u64> {
    let entries = reports.iter().flatten().filter_map(|report| report.running_since);
    entries
        .filter(|index| voters.is_quorum(reporting(reports, |report| has_run(report, *index))))
        .min()
}

/// The same for a member that has [parted](super::parting) after a run since the entry `before`.
pub(crate) fn parted_since(reports: &[Option<Report>], before: u64) -> Option<u64> {
    Some(reports.iter().flatten().filter_map(|report| report.running_since).min()?.max(before))
}

fn has_run(report: &Report, index: u64) -> bool {
    report.running_since.is_some_and(|since| since <= index)
}

/// See [`crate::Replica::is_unbroken_since`].
pub(crate) async fn is_unbroken_since(node: &Node, index: u64) -> bool {
    let ask = async |member: usize| match member == node.config.member {
        true => Some(node.report()),
        false => node.peers[member].settled_report().await,
    };
    let mut surveys = 0;
    while surveys < SURVEYS {
        let (members, voters) = (node.seating().taken, node.membership());
        let asked = members.iter().map(|member| ask(member).map(move |report| (member, report)));
        let mut reports = FuturesUnordered::from_iter(asked);
        let (mut running, mut stopped) = (Seats::NONE, Seats::NONE);
        while let Some((member, report)) = reports.next().await {
            // A member can vote a moment before it knows since when it has run.
            match report.and_then(|report| report.running_since) {
                Some(since) if since <= index => running = running | Seats::only(member),
                Some(_) => stopped = stopped | Seats::only(member),
                None => {}
            }
            if voters.is_quorum(running) || !voters.is_quorum(voters.all_voters() - stopped) {
                return voters.is_quorum(running);
            }
        }
        surveys += usize::from(voters.is_quorum(running | stopped));
        sleep(SURVEY_PAUSE).await;
    }
    false
}
