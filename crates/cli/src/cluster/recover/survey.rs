//! What is known of a group at one moment, and the next step of its recovery. Pure.

use std::fmt;

use veil_replication::{Recency, Status};
use veil_rpc::Role;

pub(super) struct Survey {
    pub role: Role,
    pub members: Vec<Member>,
    /// Another node that a majority of the group still serves.
    pub client: Option<String>,
}

pub(super) struct Member {
    pub name: String,
    /// `None` if it does not answer.
    pub status: Option<Status>,
    /// `None` also if its release does not say.
    pub recency: Option<Recency>,
    /// Whether it had data when it last answered a recovery. Its silence then gives up nothing.
    pub is_survivor: bool,
    /// Whether it has refused to be trusted, as a damaged one does.
    pub is_unfit: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Done,
    /// These members must answer, or enough of them for a majority.
    Start(Vec<String>),
    Wait(String),
    /// The others are being filled from this member, which takes as long as it takes.
    Copy(String),
    /// The one step that cannot be undone.
    Trust(String),
}

impl Member {
    pub fn has_data(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.last_index > 0)
    }

    pub fn is_silent(&self) -> bool {
        self.status.is_none()
    }

    pub fn is_awaited(&self) -> bool {
        self.is_silent() && self.is_survivor
    }

    /// Whether `--yes` confirms that its machine is off.
    pub fn is_given_up(&self) -> bool {
        self.is_silent() && !self.is_survivor
    }
}

impl Survey {
    pub fn next_step(&self) -> Step {
        let (role, has_majority) = (self.role, self.is_majority(|it| !it.is_silent()));
        if self.serves() {
            return Step::Done;
        }
        if self.has_leader() {
            return Step::Wait(match has_majority {
                true => "waiting for a new replica to copy the data".into(),
                // The first successor to start ends every old machine, so this majority will not last.
                false => format!(
                    "lost {role} replicas have come back; stop them, and then start the new ones"
                ),
            });
        }
        if !has_majority {
            return Step::Start(self.names(Member::is_silent));
        }
        if let Some((member, _)) = self.answers().find(|(_, status)| status.is_disk_trusted) {
            return Step::Copy(member.name.clone());
        }
        if self.members.iter().any(Member::is_awaited) {
            return Step::Start(self.names(Member::is_awaited));
        }
        if let Some(client) = &self.client {
            return Step::Wait(format!(
                "{client} is served by a majority of the {role} replicas; stop any that are cut off"
            ));
        }
        // Once every member answers, such a group goes on by itself, or says that it cannot.
        if self.is_majority(Member::has_data) && !self.answers().any(|it| it.1.has_lost_majority())
        {
            return match self.names(Member::is_silent) {
                silent if silent.is_empty() => Step::Wait(format!("waiting for a {role} to lead")),
                silent => Step::Start(silent),
            };
        }
        // The members that are filled next may not hear of any later log than the trusted one.
        let fit = self.answers().filter(|(member, _)| member.has_data() && !member.is_unfit);
        let all_say = self.answers().all(|(member, _)| member.recency.is_some());
        match fit.max_by_key(|(it, status)| (it.recency.filter(|_| all_say), status.last_index)) {
            Some((latest, _)) => Step::Trust(latest.name.clone()),
            None => Step::Wait(format!("no {role} replica that answers has whole data")),
        }
    }

    /// Why no recovery may begin from `kept`, if so. It `has_moves` to make, or an earlier run `has_moved` members.
    pub fn objection(&self, kept: &str, has_moves: bool, has_moved: bool) -> Option<String> {
        let is_alive = |witness: &str| {
            format!(
                "{witness} is still served by a majority of the {} replicas. So those are running, \
                 and only the links to them have failed",
                self.role
            )
        };
        if self.has_leader() {
            let is_under_way = has_moved || self.is_majority(|it| !it.is_silent());
            let (follower, _) = self.answers().find(|(_, status)| status.leadership.ready)?;
            return (has_moves || !is_under_way).then(|| is_alive(&follower.name));
        }
        let kept = self.members.iter().find(|member| member.name == kept)?;
        let name = &kept.name;
        match &self.client {
            Some(client) => Some(is_alive(client)),
            None if kept.is_silent() => {
                Some(format!("{name} does not answer; start it, and run this again"))
            }
            None => (!kept.has_data()).then(|| {
                format!(
                    "{name} has no data; keep a replica that has. If none has, see docs/recovery.md"
                )
            }),
        }
    }

    /// Whether a replica leads, or all that have caught up hear from one that does not answer here. A leader
    /// that has lost its majority knows so, but its remaining followers do not.
    pub fn has_leader(&self) -> bool {
        let views = self.answers().map(|(_, status)| status.leadership);
        let views = Vec::from_iter(views.filter(|it| it.ready));
        views.iter().any(|it| it.leading.is_some())
            || (!views.is_empty() && views.iter().all(|it| it.leader.is_some()))
    }

    /// Whether it has a leader, and a majority on the machines that the cluster's files name.
    pub fn serves(&self) -> bool {
        self.has_leader() && self.is_majority(Member::has_data)
    }

    pub fn is_all_empty(&self) -> bool {
        self.members.iter().all(|member| !member.is_silent() && !member.has_data())
    }

    pub fn is_majority(&self, wanted: fn(&Member) -> bool) -> bool {
        self.names(wanted).len() > self.members.len() / 2
    }

    pub fn names(&self, wanted: fn(&Member) -> bool) -> Vec<String> {
        self.members.iter().filter(|it| wanted(it)).map(|it| it.name.clone()).collect()
    }

    fn answers(&self) -> impl Iterator<Item = (&Member, &Status)> {
        self.members.iter().filter_map(|member| Some((member, member.status.as_ref()?)))
    }
}

impl fmt::Display for Survey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.members.iter().try_for_each(|member @ Member { name, .. }| match &member.status {
            None if member.is_survivor => writeln!(f, "  {name} had data, and does not answer now"),
            None => writeln!(f, "  {name} does not answer"),
            Some(_) if !member.has_data() => writeln!(f, "  {name} has no data"),
            Some(status) => writeln!(f, "  {name} has the log up to entry {}", status.last_index),
        })
    }
}
