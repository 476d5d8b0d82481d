//! Keeps a group from being founded twice.
//!
//! Disks that are all empty or unmounted look like a first start. So a member that has once caught up
//! leaves a [mark](crate::Config::founded_mark) outside its data, and then founds a group only on an order.

use std::io;

use veil_disk::durable::{self, at};

use crate::Config;
use crate::files::blocking;
use crate::survey::{Condition, Floor, Report, Waiting};
use crate::types::Position;

pub(crate) fn is_marked(config: &Config) -> io::Result<bool> {
    config.founded_mark.as_ref().map_or(Ok(false), |path| path.try_exists().map_err(at(path)))
}

/// A full folder must not keep a sound member from working, so a failure waits for the next start.
pub(crate) async fn mark(config: &Config) {
    let Some(path) = config.founded_mark.clone() else { return };
    if let Err(error) = blocking(move || durable::write(&path, &[])).await {
        tracing::error!(%error, "cannot note that this member's group has been founded");
    }
}

/// For a member that is marked.
pub(crate) fn refuse_empty(floor: Floor, reports: &[Option<Report>]) -> Result<Floor, Waiting> {
    let is_ordered = reports.iter().flatten().any(|it| it.condition == Condition::Vouched);
    (floor.last != Position::default() || is_ordered).then_some(floor).ok_or(Waiting::AllEmpty)
}
