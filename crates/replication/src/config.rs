use std::{collections::HashSet, path::PathBuf, time::Duration};

use openraft::SnapshotPolicy;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use veil_rpc::{MEMBERS_MAX, Member, NodeUrl, Stage};

use crate::Error;
use crate::membership::Seats;

/// Checking and restoring a large state can take very long, and shows no progress.
pub(crate) const INSTALL_TIME_MAX: Duration = Duration::from_hours(24);

/// One member of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Holds the log and the snapshots, and nothing else.
    pub data_dir: PathBuf,
    /// The member in each seat, in the same order on each. Seats are only ever added.
    pub members: Vec<NodeUrl>,
    /// For each member, the addresses that it has moved from, oldest first. It may be empty if none has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_addresses: Vec<Vec<String>>,
    /// How each member stands. It may be empty if none has been added or removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stages: Vec<Stage>,
    /// This member's position in `members`.
    pub member: usize,
    /// Releases up to 0.4.0 wrote this key into every file. It has no effect, because a setting
    /// would also apply to later starts. [`trust_disk`](crate::trust_disk) has taken its place.
    #[serde(default, rename = "trust_disk", skip_serializing)]
    pub former_trust_disk: bool,
    /// Timings and sizes.
    #[serde(default)]
    pub tuning: Tuning,
    /// A directory in the machine's memory, which a reboot empties and no backup holds. With it, a
    /// member whose process restarts needs only a majority. Without, it needs every member of three.
    #[serde(skip)]
    pub memo_dir: Option<PathBuf>,
    /// A file outside the data for a second copy of who the members are. Without it, a member that has
    /// lost its disk knows only these settings, which may be from when it was alone.
    #[serde(skip)]
    pub roster_copy: Option<PathBuf>,
    /// A file outside the data that is made before the member first votes. With it, a group whose disks
    /// are all empty or unmounted waits for the operator. Without, it takes itself for new.
    #[serde(skip)]
    pub founded_mark: Option<PathBuf>,
    /// What the node keeps free on its disk by refusing work. The log is kept shorter as the disk nears that.
    #[serde(skip)]
    pub reserve_bytes: u64,
    /// Cancelled once the group has taken this member in, and it has caught up.
    #[serde(skip)]
    pub caught_up: CancellationToken,
}

/// Timings and sizes. The defaults suit round trips of up to about 50 ms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Tuning {
    /// How long a leader carries on without hearing from a majority. A silent leader is replaced
    /// after 1.5 to 2 times this.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    /// A snapshot is taken whenever the log has grown by between half this and all of it.
    /// After one that wrote over 256 MiB, it takes more in proportion.
    pub snapshot_every_bytes: u64,
    /// The leader keeps up to this much log for members that are away. For one that is catching up
    /// it keeps more. It keeps none that would fill its disk.
    pub log_bytes_max: u64,
    /// The pace of a snapshot transfer, which shares disks and links with the log.
    pub transfer_bytes_per_s: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            lease: Duration::from_millis(400),
            snapshot_every_bytes: 512 << 20,
            log_bytes_max: 4 << 30,
            transfer_bytes_per_s: 128_000_000,
        }
    }
}

impl Tuning {
    /// How long a member that answers pings may make no progress before its disk is taken to hang.
    pub(crate) fn hung_after(&self) -> Duration {
        self.lease * 50
    }

    /// How long bulk data may keep a heartbeat waiting for a link.
    pub(crate) fn queue_time(&self) -> Duration {
        self.lease / 4
    }

    /// The log is deleted a file at a time, so a file is only a part of what a snapshot covers.
    pub(crate) fn log_file_bytes(&self) -> u64 {
        (self.snapshot_every_bytes / 4).clamp(16 << 10, 32 << 20)
    }
}

impl Config {
    /// Member number `member` of `members`, with default tuning.
    pub fn new(data_dir: PathBuf, members: Vec<NodeUrl>, member: usize) -> Self {
        let (former_addresses, former_trust_disk, tuning, memo_dir, caught_up) = Default::default();
        Self {
            data_dir,
            members,
            former_addresses,
            stages: Vec::new(),
            roster_copy: None,
            founded_mark: None,
            reserve_bytes: 0,
            member,
            former_trust_disk,
            tuning,
            memo_dir,
            caught_up,
        }
    }

    /// Each member, with the addresses that it has had.
    pub fn roster(&self) -> Vec<Member> {
        let member = |(position, url): (usize, &NodeUrl)| Member {
            address: url.address().into(),
            former: self.former_addresses.get(position).cloned().unwrap_or_default(),
            stage: self.stages.get(position).copied().unwrap_or_default().into(),
        };
        self.members.iter().enumerate().map(member).collect()
    }

    /// Makes `roster` the group. A new seat's URL names the same authority as the first one's.
    pub fn set_roster(&mut self, roster: &[Member]) -> Result<(), veil_rpc::Error> {
        let url = |(seat, member): (usize, &Member)| {
            let like = self.members.get(seat).unwrap_or(&self.members[0]);
            NodeUrl::new(like.role(), &member.address, like.authority())
        };
        self.members = roster.iter().enumerate().map(url).collect::<Result<_, _>>()?;
        self.former_addresses = roster.iter().map(|member| member.former.clone()).collect();
        self.stages = roster.iter().map(Member::stage).collect();
        Ok(())
    }

    /// The voters of a group that starts afresh from these settings.
    pub(crate) fn founders(&self) -> Seats {
        Seats::at(&self.roster(), Stage::is_staying)
    }

    /// Notes that `member` is at `url` from now on.
    pub fn move_member(&mut self, member: usize, url: NodeUrl) {
        let old = std::mem::replace(&mut self.members[member], url);
        self.former_addresses.resize(self.members.len(), Vec::new());
        self.former_addresses[member].push(old.address().into());
    }

    pub(crate) fn own_url(&self) -> &NodeUrl {
        &self.members[self.member]
    }

    /// Each member has its own, so that a majority's disks are rarely busy with snapshots at once.
    pub(crate) fn snapshot_interval(&self) -> u64 {
        let longest = self.tuning.snapshot_every_bytes;
        longest - longest / (2 * self.members.len() as u64) * self.member as u64
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let (size, tuning) = (self.members.len(), &self.tuning);
        let addresses: HashSet<_> = self.members.iter().map(NodeUrl::address).collect();
        let leases = Duration::from_millis(40)..=Duration::from_secs(60);
        let rules = [
            (
                size <= MEMBERS_MAX && (size % 2 == 1 || !self.stages.is_empty()),
                "`members` must list 1, 3, 5 or 7 URLs",
            ),
            ([0, size].contains(&self.stages.len()), "`stages` must have one for each member"),
            (addresses.len() == size, "`members` must not list an address twice"),
            (
                [0, size].contains(&self.former_addresses.len()),
                "`former_addresses` must have a list for each member",
            ),
            (self.member < size, "`member` must be a position in `members`, counted from 0"),
            (leases.contains(&tuning.lease), "`lease` must be between 40ms and 60s"),
            (tuning.snapshot_every_bytes > 0, "`snapshot_every_bytes` must not be 0"),
            (tuning.transfer_bytes_per_s > 0, "`transfer_bytes_per_s` must not be 0"),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, rule)) => Err(Error::Config(rule)),
            None => Ok(()),
        }
    }

    pub(crate) fn for_raft(&self) -> openraft::Config {
        let lease_ms = self.tuning.lease.as_millis() as u64;
        openraft::Config {
            cluster_name: self.own_url().role().to_string(),
            heartbeat_interval: lease_ms / 8,
            election_timeout_min: lease_ms / 2,
            election_timeout_max: lease_ms,
            enable_pre_vote: Some(true),
            // A leader that can send but not hear must fall silent, or nobody can replace it.
            quorum_loss_probe_interval: Some(2 * lease_ms),
            backoff: Some("20ms 40ms ...100ms".into()),
            // Elections are switched on once the member has caught up.
            enable_elect: false,
            enable_leader_restore: Some(false),
            // Safe only because a member that lost entries cannot vote them away; see `survey`.
            allow_log_reversion: Some(true),
            // The library counts entries. `compaction` counts bytes, and triggers both of these.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            install_snapshot_timeout: INSTALL_TIME_MAX.as_millis() as u64,
            max_payload_entries: 4096,
            broadcast_submitted_on_append: Some(true),
            // A slow state machine must not hold up heartbeats. What queues is index ranges.
            enable_unbounded_state_machine_buffer: Some(true),
            ..Default::default()
        }
    }
}
