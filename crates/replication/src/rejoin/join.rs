//! A member's way from starting to taking part: survey, promise, catch up. See `survey` for why.

use std::{io, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::breaks::{majority_running_since, parted_since};
use super::parting::Parting;
use super::survey::{ANSWER_TIMEOUT, Condition, Floor, Report, decide, reign_of};
use super::testimony::RunId;
use super::{founding, going_back, resumption, tail};
use crate::Error;
use crate::applier::{Applier, Raft};
use crate::disk::Damage;
use crate::membership::{Membership, Seating, Seats};
use crate::network::Network;
use crate::node::{Node, Standing};
use crate::port;
use crate::types::Position;

const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// What an [amended](crate::Amendment) member waits for.
pub const AMENDED: &str = "the operator, as its data was imported; start the other members on empty \
    directories, and run `veil cluster trust-disk` on this one. If they have later data, empty this one";

type Answer = Result<(Report, Option<RunId>), Status>;

pub(crate) struct Join<'a> {
    node: &'a Node,
    started: Instant,
    parting: Option<Parting>,
    past: Mutex<Past>,
}

/// What the answers that gave the latest floor said of the time before this start. It is true of
/// this member's log only once that has reached the floor.
#[derive(Clone, Copy, Default)]
struct Past {
    is_unbroken: bool,
    running_since: Option<u64>,
}

impl<'a> Join<'a> {
    pub fn new(node: &'a Node) -> Self {
        let parting = Parting::find(node);
        Self { node, started: Instant::now(), parting, past: Mutex::default() }
    }

    /// Waits until the other members have told enough, then starts Raft as a follower that votes
    /// only for complete logs and does not stand itself.
    pub async fn start_raft(&self, mut damage: Option<Damage>) -> Result<&'a Raft, Error> {
        let Node { config, disk, growth, applied_index, .. } = self.node;
        self.listen_if_alone().await;
        self.accept_amendment_if_alone().await?;
        let (floor, reports) = loop {
            let answers = self.ask_all().await;
            // A group that stops as an era begins has its command in most logs, and applied in few.
            let eras = answers.1.iter().flatten().filter_map(|(it, _)| Some((it.era, it.origin?)));
            let later = eras.max_by_key(|it| it.0).filter(|it| it.0 > disk.era.get().0);
            if let Some((era, origin)) = later {
                disk.adopt_era(era, origin).await?;
                if disk.era.get().0 == era {
                    continue;
                }
            }
            let reports = reports_in(&answers.1);
            let newest = reports.iter().flatten().map(|report| report.last).max();
            if disk.adopt_reign(newest.unwrap_or_default()).await? {
                continue;
            }
            match self.judge(answers) {
                Ok(floor) if tail::fetch(self.node, &reports, &floor).await? => {}
                Ok(floor) if self.end_survey(&reports).await? => break (floor, reports),
                Ok(_) => continue,
                Err(reason) => self.node.wait_for(reason),
            }
            sleep(RETRY_PAUSE).await;
        };
        going_back::check(self.node, &reports, &floor).await?;
        if self.node.report().is_before(&floor) {
            tracing::warn!(
                "the group has given up this data, so it will be copied from the others"
            );
            self.node.standing.lock().condition = Condition::Lost;
            damage = Some(Damage::State);
        }
        if let Some(damage) = damage {
            disk.discard(damage).await?;
        }
        disk.log()?.note_syncs_in(self.node.memo.clone());
        disk.adopt_founders(floor.lineup.founders).await?;
        self.leave_blank(&floor).await?;
        founding::mark(self.node).await;
        disk.prepare_for(floor.ballot).await?;
        disk.promise(floor.ballot).await?;
        self.regroup(&floor).await?;
        self.node.standing.lock().floor = Some(floor.last);
        self.node.standing.lock().joined_reign = reign_of(floor.ballot.term);
        // Before the first vote, or a power cut just after founding would look like lost disks.
        self.reach(floor.last).await?;

        let (memo, applied_index) = (self.node.memo.clone(), applied_index.clone());
        let applier = Applier::new(config.member, disk, memo, growth.clone(), applied_index)?;
        let network = Network::new(self.node)?;
        let settings = Arc::new(config.for_raft().validate().map_err(Error::halted)?);
        let raft = Raft::new(config.member, settings, network, disk.log()?, applier).await;
        let raft = raft.map_err(Error::halted)?;
        Ok(self.node.raft.get_or_init(|| raft))
    }

    /// A lone member whose memo does not vouch for its disk may have had its whole folder restored or set up
    /// afresh, as it was before the group grew. The others then call it.
    async fn listen_if_alone(&self) {
        let is_in_doubt = self.node.standing.lock().condition != Condition::Resuming;
        if is_in_doubt && self.node.others().is_empty() && self.node.config.roster_copy.is_some() {
            sleep(port::INTERVAL).await;
        }
    }

    /// A member that nobody has called, and whose machine remembers no other, has nobody to disagree with.
    async fn accept_amendment_if_alone(&self) -> io::Result<()> {
        let Node { disk, memo, roster, standing, is_surveying, .. } = self.node;
        let _no_order_meanwhile = is_surveying.lock().await;
        let remembered = memo.membership().unknown_to(&roster.members.borrow(), 0);
        let is_amended = standing.lock().condition == Condition::Amended;
        if is_amended && (self.node.others() | remembered).is_empty() {
            disk.set_amended(false).await?;
            standing.lock().condition = Condition::Restarted;
        }
        Ok(())
    }

    /// An empty member that has heard of entries must never again pass for one of a new group. After a
    /// restart, a promise with no seat shows that. So a founder takes its seat before it promises.
    async fn leave_blank(&self, floor: &Floor) -> io::Result<()> {
        if floor.last == Position::default() {
            return self.node.disk.mark_whole().await;
        }
        let mut standing = self.node.standing.lock();
        if standing.condition == Condition::Blank {
            standing.condition = Condition::Lost;
        }
        Ok(())
    }

    /// A disk that the operator trusts may be from before the last change of members.
    async fn regroup(&self, floor: &Floor) -> io::Result<()> {
        let (disk, own) = (&self.node.disk, self.node.config.member);
        let voters = self.node.seating().voters(floor.lineup.latest) | Seats::only(own);
        let is_vouched = self.node.standing.lock().condition == Condition::Vouched;
        if is_vouched && disk.last() >= floor.last && floor.lineup.latest != Membership::of(voters)
        {
            disk.impose(voters, own).await?;
        }
        Ok(())
    }

    /// For `reports` that give a floor. False if the member must ask again, as the others have not heard
    /// of the incarnation under which it joins.
    async fn end_survey(&self, reports: &[Option<Report>]) -> io::Result<bool> {
        let Node { config, memo, standing, .. } = self.node;
        let mut is_surveying = self.node.is_surveying.lock().await;
        let condition = standing.lock().condition;
        if reports[config.member].is_some_and(|own| own.condition != condition) {
            return Ok(false);
        }
        if condition == Condition::Resuming {
            if self.resumed_floor(reports).is_none() {
                memo.renounce();
                standing.lock().condition = Condition::Restarted;
                return Ok(false);
            }
            memo.confirm()?;
            standing.lock().running_since = memo.running_since();
        }
        *is_surveying = false;
        Ok(true)
    }

    fn resumed_floor(&self, reports: &[Option<Report>]) -> Option<Floor> {
        let is_released =
            |run: &u64| reports.iter().flatten().any(|report| report.released.contains(run));
        let witnesses = self.node.memo.witnesses(is_released);
        resumption::decide(reports, self.node.seating(), self.node.config.member, witnesses)
    }

    /// Waits for the log to reach the floor, and then for the machine to reach the leader's state.
    pub async fn catch_up(&self, raft: &Raft) -> Result<(), Error> {
        let floor = || self.node.standing.lock().floor;
        while let Some(last) = floor() {
            self.node.wait_for(format!("the log up to entry {}, from a leader", last.index));
            sleep(RETRY_PAUSE).await;
            if self.reach(last).await? {
                break;
            }
            // The floor may be an uncommitted entry that its only holder has since lost.
            let newer = self.judge(self.ask_all().await).map_or(last, |floor| floor.last);
            self.node.standing.lock().floor = Some(last.min(newer));
        }
        raft.runtime_config().elect(true);
        if self.node.is_only_voter() {
            raft.trigger().elect(false).await.map_err(Error::halted)?;
        }

        self.node.wait_for("a leader to confirm that this member is up to date".into());
        while self.node.read_barrier().await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        self.node.disk.drop_abandoned_transfer().await;
        {
            let mut standing = self.node.standing.lock();
            (standing.condition, standing.waiting_for) = (Condition::Current, None);
        }
        self.node.leadership.send_modify(|leadership| leadership.ready = true);
        self.node.config.caught_up.cancel();
        tracing::info!("caught up with the group");
        // Members that started together with this one may have resumed since it surveyed them.
        let reports = reports_in(&self.ask_all().await.1);
        if let Some(index) = majority_running_since(&reports, self.node.membership()) {
            self.note_running_since(&mut self.node.standing.lock(), index)?;
        }
        Ok(())
    }

    /// Lifts the floor if the member's own log has reached it.
    async fn reach(&self, floor: Position) -> io::Result<bool> {
        if self.node.disk.last() < floor {
            return Ok(false);
        }
        self.node.disk.mark_whole().await?;
        self.node.memo.keep().await?;
        let (mut standing, past) = (self.node.standing.lock(), *self.past.lock());
        standing.floor = None;
        standing.is_unbroken |= past.is_unbroken;
        self.note_running_since(&mut standing, past.running_since.unwrap_or(floor.index + 1))?;
        // A vouched disk must stay so until the members that rely on it have joined.
        if standing.condition != Condition::Vouched {
            standing.condition = Condition::Current;
        }
        Ok(true)
    }

    fn note_running_since(&self, standing: &mut Standing, index: u64) -> io::Result<()> {
        let earliest = standing.running_since.map_or(index, |known| known.min(index));
        self.node.memo.note_running_since(earliest)?;
        standing.running_since = Some(earliest);
        Ok(())
    }

    /// Also returns for how long the member had been up when it asked.
    async fn ask_all(&self) -> (Duration, Vec<Answer>) {
        let uptime = self.started.elapsed();
        (uptime, join_all((0..self.node.peers.len()).map(|member| self.ask(member))).await)
    }

    /// Returns the floor, or what it waits for.
    fn judge(&self, (uptime, answers): (Duration, Vec<Answer>)) -> Result<Floor, String> {
        let is_amended = |(report, _): &(Report, _)| report.condition == Condition::Amended;
        if answers.iter().flatten().any(is_amended) {
            return Err(AMENDED.into());
        }
        if !self.node.roster.is_settled() {
            return Err("the news of a member's move to spread".into());
        }
        let reports = reports_in(&answers);
        let members = self.node.roster.members.borrow().clone();
        let is_witnessed = self.parting.as_ref().is_some_and(|parting| {
            let speaks = |witness: usize| {
                matches!(&answers[witness], Ok((_, parted)) if *parted == Some(parting.run))
            };
            parting.roster == members && parting.witnesses.iter().all(speaks)
        });
        let mut failures = answers.iter().filter_map(|answer| answer.as_ref().err());
        let floor = decide(&reports, Seating::of(&members), uptime, is_witnessed);
        let floor = floor.or_else(|waiting| self.resumed_floor(&reports).ok_or(waiting));
        let floor = floor.and_then(|floor| founding::refuse_empty(self.node, floor, &reports));
        if let Ok(Floor { lineup, ballot, .. }) = floor {
            let is_vouched = self.node.standing.lock().condition == Condition::Vouched;
            let unknown = self.node.memo.membership().unknown_to(&members, reign_of(ballot.term));
            if !unknown.is_empty() && !is_vouched {
                return Err(format!(
                    "a call from members {unknown:?}, as its folder is a copy from before they were \
                     added; start them, or give them up with `veil cluster trust-disk`"
                ));
            }
            // Until then its log could show it as the voter that once had its seat.
            if !lineup.latest.members().has(self.node.config.member) && !is_vouched {
                return Err("the group's leader to take it in".into());
            }
            let is_unbroken = reports.iter().flatten().any(|report| report.is_unbroken);
            let parting = self.parting.as_ref().filter(|_| is_witnessed);
            let own = parting.and_then(|parting| parted_since(&reports, parting.running_since?));
            let running_since =
                majority_running_since(&reports, lineup.latest).into_iter().chain(own).min();
            *self.past.lock() = Past { is_unbroken, running_since };
        }
        floor.map_err(|waiting| match failures.find(|status| !veil_rpc::is_transient(status)) {
            Some(refusal) => format!("a member that refuses to answer: {}", refusal.message()),
            None => waiting.to_string(),
        })
    }

    async fn ask(&self, member: usize) -> Answer {
        if member == self.node.config.member {
            return Ok((self.node.report(), None));
        }
        if !self.node.others().has(member) {
            return Err(Status::unavailable("the seat is vacant"));
        }
        let reply = timeout(ANSWER_TIMEOUT, self.node.peers[member].survey()).await;
        reply.map_err(|_| Status::deadline_exceeded("no answer"))?
    }
}

fn reports_in(answers: &[Answer]) -> Vec<Option<Report>> {
    answers.iter().map(|answer| Some(answer.as_ref().ok()?.0)).collect()
}
