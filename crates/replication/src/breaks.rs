//! Whether a majority of the members has kept running since an entry. Any other time is a *break*, in
//! which the group may have gone back to backups unnoticed.
//!
//! Each member knows the first entry that was committed while it ran, or while a majority of the
//! others did. So a rolling restart is no break. One member's word is never enough: it may have hung
//! while the others were restored.
//!
//! A member that shows that it has forgotten nothing counts as having run through its restart, if some
//! other member really has. So a stop of the whole group is always a break.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::membership::{Membership, Seats};
use crate::node::Node;
use crate::survey::{Report, reporting};

/// The entry since which a majority has run, by the `reports` that a starting member has gathered.
/// Its own has none yet, so it does not count itself.
pub(crate) fn majority_running_since(
    reports: &[Option<Report>],
    voters: Membership,
) -> Option<u64> {
    let entries = reports.iter().flatten().filter_map(|report| report.running_since);
    entries
        .filter(|index| voters.is_quorum(reporting(reports, |report| has_run(report, *index))))
        .min()
}

/// The same for a member that has forgotten nothing of a run since the entry `before`.
pub(crate) fn resumed_since(reports: &[Option<Report>], before: u64) -> Option<u64> {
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
    let asked =
        node.seating().taken.iter().map(|member| ask(member).map(move |report| (member, report)));
    let (mut reports, mut running) = (FuturesUnordered::from_iter(asked), Seats::default());
    while let Some((member, report)) = reports.next().await {
        if report.is_some_and(|report| has_run(&report, index)) {
            running = running | Seats::only(member);
        }
        if node.membership().is_quorum(running) {
            return true;
        }
    }
    false
}
