//! Keeps a group from being founded twice.
//!
//! Disks that are all empty or unmounted look like a first start. So a member leaves a
//! [mark](crate::Config::founded_mark) outside its data before it first votes. While any member has a mark
//! and no data, the group is founded only on an order.

use std::io;

use veil_disk::durable::{self, at};

use super::survey::{Condition, Floor, Report, Waiting, reporting};
use crate::Config;
use crate::files::blocking;
use crate::node::Node;
use crate::types::Position;

pub(crate) fn is_marked(config: &Config) -> io::Result<bool> {
    config.founded_mark.as_ref().map_or(Ok(false), |path| path.try_exists().map_err(at(path)))
}

/// A full folder must not keep a sound member from working, so a failure waits for the next start.
pub(crate) async fn mark(node: &Node) {
    let path = node.config.founded_mark.clone().filter(|_| !node.recollection.was_founded);
    let Some(path) = path else { return };
    if let Err(error) = blocking(move || durable::write(&path, &[])).await {
        tracing::error!(%error, "cannot note that this member's group has been founded");
    }
}

/// A founder takes its seat before it leaves its mark, so a first start that was cut short goes on by itself.
pub(crate) fn refuse_empty(
    node: &Node,
    floor: Floor,
    reports: &[Option<Report>],
) -> Result<Floor, Waiting> {
    let members = |wanted| reporting(reports, |report| report.condition == wanted);
    let emptied = members(Condition::Blank).filter(|it| node.recollection_of(it).was_founded);
    let may_found = emptied.is_empty() || !members(Condition::Vouched).is_empty();
    (floor.last != Position::default() || may_found).then_some(floor).ok_or(Waiting::AllEmpty)
}
