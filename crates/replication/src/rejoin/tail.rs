//! Fetching the end of the log from a member with no vote.
//!
//! A leader sends entries before it has synced them. After a power cut, such a member may be the only
//! one to hold them, and it can never lead. The voters cannot tell those entries from commits that old
//! disks lack. So a voter copies them as it starts, as if the leader's last call had only now arrived.

use std::io;

use tokio::time::timeout;
use tonic::Status;

use super::survey::{Condition, Floor, Report, reporting};
use crate::node::Node;
use crate::types::{Payload, Position};
use crate::wire::{APPEND_BYTES, FRAME_BYTES_MAX, Frame, Tail};

type Entries = Vec<(Position, Payload)>;

/// Copies some of the entries up to `floor`, if no voter has them. Returns whether to survey again.
pub(crate) async fn fetch(
    node: &Node,
    reports: &[Option<Report>],
    floor: &Floor,
) -> io::Result<bool> {
    let own = node.report();
    let is_whole =
        !matches!(own.condition, Condition::Blank | Condition::Lost) && !own.is_before(floor);
    let is_needed = floor.last_of_voters(reports) < floor.last
        && floor.lineup.latest.all_voters().has(node.config.member);
    let holder =
        reporting(reports, |it| it.last == floor.last && !it.is_before(floor)).iter().next();
    let Some(holder) = holder.filter(|_| is_whole && is_needed) else { return Ok(false) };

    node.wait_for(format!("the log up to entry {}, from member {holder}", floor.last.index));
    let mut client = node.peers[holder].log.clone().max_decoding_message_size(FRAME_BYTES_MAX);
    let call = client.read_tail(Frame::of(&Tail { after: own.last, through: floor.last }));
    let Ok(reply) = timeout(node.config.tuning.hung_after(), call).await else { return Ok(true) };
    let entries = match reply.and_then(|reply| reply.get_ref().open::<Entries>()) {
        Ok(entries) if entries.is_empty() => return Ok(false),
        Ok(entries) => entries,
        Err(_) => return Ok(true),
    };
    node.disk.promise(reports[holder].map(|it| it.ballot).unwrap_or_default()).await?;
    node.disk.log()?.append_synced(entries).await?;
    Ok(true)
}

/// The first of the entries that are asked for. There are none unless this log continues the caller's.
pub(crate) async fn read(node: &Node, Tail { after, through }: Tail) -> Result<Entries, Status> {
    let log = node.disk.log()?;
    let before = log.extent();
    let next = after.index.saturating_add(1);
    let joint = log.read(after.index..next, 1).await?.first().map(|(at, _)| *at).or(before.purged);
    let entries = log.read(next..through.index.saturating_add(1), APPEND_BYTES as u64).await?;
    let is_joined = joint == Some(after) && entries.first().is_some_and(|(at, _)| at.index == next);
    // A log that changes has a leader, which will send the caller its entries.
    let is_at_rest = [before.last, log.extent().last] == [Some(through); 2];
    Ok(if is_joined && is_at_rest { entries } else { Vec::new() })
}
