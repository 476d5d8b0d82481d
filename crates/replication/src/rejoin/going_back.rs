//! Notices that a group has gone back to old copies of its disks.
//!
//! A starting member compares the group's longest log with what each member's memo says was applied. The
//! first election hides that gap. So the member marks its disk before it votes, and the mark stays until
//! the machine has [dealt with the loss](crate::Replica::mark_unbroken). It is on the old copy, so a group
//! that is then started on its latest data has none.

use std::io;

use veil_disk::durable;

use super::founding;
use super::memo::Memo;
use super::recollection::Recollection;
use super::survey::{Floor, Report};
use crate::Config;
use crate::files::blocking;
use crate::node::Node;

const MARK: &str = "gone-back";

pub(crate) fn recollect(config: &Config, memo: &Memo) -> io::Result<Recollection> {
    let is_marked = config.data_dir.join(MARK).try_exists()?;
    Ok(Recollection {
        applied: memo.applied(),
        is_marked,
        was_founded: founding::is_marked(config)?,
    })
}

/// What it tells the others. One that ends its survey after the first election finds no gap by itself.
pub(crate) fn testimony(node: &Node) -> Recollection {
    let is_marked = node.recollection.is_marked || node.standing.lock().has_gone_back;
    Recollection { is_marked, ..node.recollection }
}

/// For a member whose survey has ended with these `reports`.
pub(crate) async fn check(
    node: &Node,
    reports: &[Option<Report>],
    floor: &Floor,
) -> io::Result<()> {
    if reports.iter().flatten().any(|report| report.is_unbroken) {
        // The group has dealt with all that its running members knew.
        let is_news = !node.report().is_before(floor) && floor.last < node.recollection.applied;
        node.standing.lock().has_gone_back = is_news;
        return forget(node).await;
    }
    let shows_loss = |(member, report): (usize, &Option<Report>)| {
        report.is_some_and(|report| !report.is_before(floor))
            && node.recollection_of(member).shows_loss(floor.last)
    };
    if !reports.iter().enumerate().any(shows_loss) {
        return Ok(());
    }
    tracing::warn!("no member's disk has all that the group had applied, so they are old copies");
    node.standing.lock().has_gone_back = true;
    node.memo.hold_applied(true);
    let mark = node.config.data_dir.join(MARK);
    blocking(move || durable::write(&mark, &[])).await
}

/// For a group that has dealt with its loss, if it had one.
pub(crate) async fn forget(node: &Node) -> io::Result<()> {
    node.memo.hold_applied(false);
    if !node.recollection.is_marked && !node.standing.lock().has_gone_back {
        return Ok(());
    }
    let mark = node.config.data_dir.join(MARK);
    blocking(move || durable::remove(&mark)).await
}
