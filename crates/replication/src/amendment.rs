//! Changing a stopped member's state from outside its log, as when history is recovered from elsewhere.
//!
//! The result agrees with no other member's data. So an amended member answers no survey until the
//! operator [trusts](crate::trust_disk) its disk, which it allows only beside empty ones. One that finds
//! itself alone when it starts needs no order.

use std::io;
use std::time::SystemTime;

use veil_rpc::Stage;

use crate::disk::Disk;
use crate::growth::Growth;
use crate::log::READ_BYTES;
use crate::membership::{Membership, Seating, Seats};
use crate::rejoin::survey::next_reign;
use crate::roster::Roster;
use crate::types::{Lineup, Position, to_entry};
use crate::{Config, Error, StateMachine};

/// A stopped member's directory, with its machine at the end of its log.
///
/// Change the machine through whatever it shares, and [`save`](Self::save). Until then nothing lasts.
pub struct Amendment {
    disk: Disk,
    member: usize,
    founders: Seats,
    is_alone: bool,
}

impl Amendment {
    /// Takes the directory as [`Replica::start`](crate::Replica::start) would. It may be empty.
    pub async fn open(
        config: &Config,
        group: &str,
        machine: impl StateMachine,
    ) -> Result<Self, Error> {
        config.check()?;
        // The settings may be from before the group was resized.
        let members = Roster::open(config, group).await?.members.borrow().clone();
        let amendment = Self {
            disk: Disk::lock(config, group, machine)?,
            member: config.member,
            founders: Seats::at(&members, Stage::is_staying),
            is_alone: Seating::of(&members).taken.len() == 1,
        };
        match amendment.replay().await {
            Ok(()) => Ok(amendment),
            Err(error) => {
                amendment.close().await;
                Err(error)
            }
        }
    }

    /// Whether its settings and its folder name no other member.
    pub fn is_alone(&self) -> bool {
        self.is_alone
    }

    async fn replay(&self) -> Result<(), Error> {
        let disk = &self.disk;
        disk.open(self.is_alone)
            .await?
            .map_err(|_| Error::Damaged("its log or its snapshot".into()))?;
        let (log, end) = (disk.log()?, disk.last().index + 1);
        let mut next = disk.snapshots.last().map_or(0, |last| last.index + 1);
        while next < end {
            let entries = log.read(next..end, READ_BYTES).await?;
            let (last, _) = entries.last().ok_or_else(|| io::Error::other("the log has a gap"))?;
            next = last.index + 1;
            let entries = entries.into_iter().map(|entry| (to_entry(entry), None));
            disk.machine.apply(entries.collect()).await?;
        }
        Ok(())
    }

    /// Makes the machine's state the member's own, in place of its log. It ranks above every copy of
    /// the group's earlier data.
    pub async fn save(&self) -> Result<(), Error> {
        if !self.founders.has(self.member) {
            return Err(Error::Removed);
        }
        let disk = &self.disk;
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let ballot = next_reign(disk.extent().ballot.unwrap_or_default(), self.member, unix_time);
        let last =
            Position { term: ballot.term, leader: self.member, index: disk.last().index + 1 };
        // First, so that no crash leaves a changed state that looks like an ordinary one.
        // A member that seems alone is marked too, as its whole folder may be from before its group grew.
        disk.set_amended(true).await?;
        disk.promise(ballot).await?;
        disk.mark_whole().await?;
        let (job, snapshots) = (disk.machine.snapshot().await?, disk.snapshots.clone());
        let lineup = Lineup::founding(self.founders).after((last, Membership::of(self.founders)));
        let build =
            async move { snapshots.build(last, lineup, job, &Growth::new(1)).await.map(drop) };
        Ok(veil_host::thread("snapshot", build)?.await??)
    }

    /// Drops the machine, and releases the directory.
    pub async fn close(self) {
        self.disk.machine.stop().await;
        self.disk.release().await;
    }
}
