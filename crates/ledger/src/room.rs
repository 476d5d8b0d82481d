//! Watches the group's disks, so that the ledger refuses writes before a failed one stops it.
//!
//! Every replica stores the same blocks, so equal disks fill at the same moment. As they fill, the
//! operator stops taking trades, then posts are refused, and only then owners' transactions. The
//! gaps let batches in flight settle, and owners leave.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tonic::Status;
use veil_api::ledger::proto::{self, RoomReply, RoomRequest};
use veil_chain::Transaction;
use veil_disk::{least_free_disk_bytes, total_disk_bytes};
use veil_replication::Need;

use crate::break_count::BreakCount;
use crate::group_time::GroupTime;
use crate::peers::{Peers, Stub};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Half of it holds several of the largest blocks, and a snapshot with a full pool.
const RESERVE_BYTES: u64 = 2 << 30;

/// The percentage of the reserve below which each thing stops.
const TRADES_PERCENT: u32 = 100;
const POSTS_PERCENT: u32 = 50;
const WRITES_PERCENT: u32 = 25;

/// How much of the reserve is left, in percent. Clones share it.
#[derive(Clone)]
pub struct Room {
    own: Arc<AtomicU32>,
    group: Arc<AtomicU32>,
}

impl Room {
    pub fn new() -> Self {
        let whole = || Arc::new(AtomicU32::new(TRADES_PERCENT));
        Self { own: whole(), group: whole() }
    }

    pub fn own_percent(&self) -> u32 {
        self.own.load(Relaxed)
    }

    /// Whether the operator should take no more trades.
    pub fn is_short(&self) -> bool {
        self.group.load(Relaxed) < TRADES_PERCENT
    }

    /// The answer is "unavailable", because the same write may be taken once there is room.
    pub fn admit(&self, transactions: &[Transaction]) -> Result<(), Status> {
        let has_post = transactions.iter().any(|transaction| transaction.piece().is_some());
        if self.group.load(Relaxed) < if has_post { POSTS_PERCENT } else { WRITES_PERCENT } {
            return Err(Status::unavailable(
                "the ledger is short of disk, until its operator frees some",
            ));
        }
        Ok(())
    }

    /// Keeps the figures current. With no `reserve_mib`, a small disk gets a smaller reserve.
    /// Only the disks, clocks and `breaks` of the `voters` count.
    pub async fn watch(
        &self,
        dirs: [PathBuf; 2],
        reserve_mib: Option<u64>,
        peers: &Peers,
        breaks: &BreakCount,
        voters: impl Fn() -> Vec<usize>,
        set_lacking: impl Fn(Need, bool),
    ) -> Infallible {
        loop {
            let dirs = dirs.clone();
            let measure =
                move || dirs.iter().filter_map(|dir| percent_left(dir, reserve_mib)).min();
            let own = veil_host::blocking(measure).await.ok().flatten();
            let own = own.unwrap_or(TRADES_PERCENT);
            self.own.store(own, Relaxed);
            set_lacking(Need::Room, own < TRADES_PERCENT);
            set_lacking(Need::RoomForPosts, own < POSTS_PERCENT);

            let members = peers.at(voters());
            peers.time.retain(|seat| members.iter().any(|(member, _)| *member == seat));
            let leader = members.iter().position(|(member, _)| Some(*member) == peers.leader());
            let answers =
                join_all(members.into_iter().map(|peer| self.ask(peer, &peers.time))).await;
            let left = answers.iter().map(|reply| percent_of(reply.as_ref()?)).collect();
            let (was_short, group) = (self.is_short(), of_group(left, leader));
            self.group.store(group, Relaxed);
            match (was_short, self.is_short()) {
                (false, true) => tracing::warn!("short of disk: trades stop, and posts will soon"),
                (true, false) => tracing::info!("there is enough disk again"),
                _ => {}
            }
            // Release 0.7.0 says nothing of them, and runs beside this one during an upgrade.
            let said = answers.into_iter().map(|reply| Some(reply?.breaks.unwrap_or_default()));
            breaks.inherit(said.collect()).await;
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn ask(
        &self,
        (member, peer): (usize, Option<Stub>),
        time: &GroupTime,
    ) -> Option<RoomReply> {
        let Some(mut peer) = peer else {
            let breaks = Some(proto::BreakCount { count: 0, is_unvouched: true });
            return Some(RoomReply {
                reserve_percent: self.own_percent(),
                breaks,
                ..RoomReply::default()
            });
        };
        let reply = timeout(CHECK_INTERVAL, peer.get_room(RoomRequest {})).await;
        let reply = reply.ok()?.ok()?.into_inner();
        time.hear(member, reply.unix_ms);
        Some(reply)
    }
}

/// The room of a member that is behind is of no help yet, but the group may be waiting for one that is short.
fn percent_of(reply: &RoomReply) -> Option<u32> {
    Some(reply.reserve_percent).filter(|left| !reply.is_behind || *left < TRADES_PERCENT)
}

/// What is to stay free on the disk of `dir`.
pub fn reserve_bytes(dir: &Path, reserve_mib: Option<u64>) -> u64 {
    match reserve_mib {
        Some(mib) => mib.saturating_mul(1 << 20),
        None => total_disk_bytes(dir).map_or(RESERVE_BYTES, |total| RESERVE_BYTES.min(total / 4)),
    }
}

/// Returns `None` if no reserve is to be kept.
fn percent_left(dir: &Path, reserve_mib: Option<u64>) -> Option<u32> {
    let reserve = reserve_bytes(dir, reserve_mib);
    let percent = least_free_disk_bytes(&[dir]).saturating_mul(100).checked_div(reserve)?;
    Some(percent.min(TRADES_PERCENT.into()) as u32)
}

/// What the leader and the best majority of the working members all have. A minority that
/// fills up stops by itself, and the ledger goes on without it.
fn of_group(members: Vec<Option<u32>>, leader: Option<usize>) -> u32 {
    let mut answers: Vec<_> = members.iter().flatten().copied().collect();
    answers.sort_unstable_by(|a, b| b.cmp(a));
    answers.truncate(members.len() / 2 + 1);
    answers.extend(leader.and_then(|leader| members[leader]));
    answers.into_iter().min().unwrap_or(TRADES_PERCENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_cannot_be_measured_counts_as_full() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(percent_left(dir.path(), Some(1)), Some(100));
        assert_eq!(percent_left(&dir.path().join("gone"), Some(1)), Some(0));
        assert_eq!(percent_left(&dir.path().join("gone"), None), Some(0));
    }

    #[test]
    fn a_member_that_is_behind_makes_no_majority_with_room() {
        let left = [(100, false), (100, true), (5, false)].map(|(reserve_percent, is_behind)| {
            percent_of(&RoomReply { reserve_percent, is_behind, ..RoomReply::default() })
        });
        assert_eq!(of_group(left.into(), Some(0)), 5);
    }

    #[test]
    fn the_group_has_the_room_that_its_leader_and_a_majority_have() {
        assert_eq!(of_group(vec![Some(100), Some(100), Some(5)], Some(0)), 100);
        assert_eq!(of_group(vec![Some(100), Some(100), Some(5)], Some(2)), 5);
        assert_eq!(of_group(vec![Some(100), Some(40), Some(5)], Some(0)), 40);
        assert_eq!(of_group(vec![Some(100), None, Some(5)], Some(0)), 5);
        assert_eq!(of_group(vec![Some(100), None, None], None), 100);
    }
}
