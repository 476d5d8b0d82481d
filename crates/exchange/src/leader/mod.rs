//! What a member does while it leads.

mod audience;
mod chores;
mod early_fills;
mod lost_rules;
mod matches;
mod proposer;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use veil_api::exchange::{ExchangeId, Rules, is_original};
use veil_replication::Replica;

#[cfg(test)]
pub use self::early_fills::EarlyFills;
use self::proposer::Proposer;
use crate::anchor::{Anchor, Findings};
use crate::engine::Command;
use crate::legacy::OldBook;
use crate::machine::{Applied, Entry, Shared};
use crate::operator::Operator;
use crate::saved_rules::SavedRules;
use crate::stopwatch::Stopwatch;
use crate::task::Lead;
use crate::{Error, original};

/// Inputs that wait for the leader. Past this, streams are not read.
const INPUTS_QUEUED: usize = 4096;
/// They all go into one entry.
const AHEAD_QUEUED: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(10);
const POLL: Duration = Duration::from_millis(50);
/// A member that has taken part in the election is running, but may be slow.
const ORIGINALS_PATIENCE: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_millis(250);

pub struct Member {
    pub replica: Replica<Applied>,
    pub identity: veil_rpc::Identity,
    pub shared: Arc<Shared>,
    pub operator: Operator,
    pub old_book: OldBook,
    pub lead: watch::Sender<Option<Lead>>,
    pub data_dir: PathBuf,
    /// Whether that was a copy at the start.
    pub is_copy: bool,
    pub anchor: Anchor,
    pub exchange: ExchangeId,
}

impl Member {
    /// Returns only if the member cannot go on.
    pub async fn run(self, saved: SavedRules) -> Error {
        tokio::select! {
            Err(error) = self.lead_when_elected(&saved) => error,
            Err(error) = self.old_book.remove_once_logged() => error,
            Err(error) = self.mark_once_trusted() => error,
            never = self.note_when_caught_up() => match never {},
        }
    }

    /// A leader that has served had the whole log, or else has ended every order.
    fn may_lack_cancels(&self) -> bool {
        self.is_copy && !self.shared.witness.lock().has_applied_new()
    }

    /// Whether the other members that have their own disks are a majority. The log is then whole.
    async fn most_are_originals(&self) -> bool {
        let members = self.replica.members();
        let ask = async |member: usize| {
            while !is_original(members[member].url(), self.exchange).await {
                sleep(ASK_AGAIN).await;
            }
        };
        let originals = FuturesUnordered::from_iter(self.replica.others().into_iter().map(ask));
        let majority = members.len() / 2 + 1;
        timeout(ORIGINALS_PATIENCE, originals.take(majority).count()).await == Ok(majority)
    }

    async fn mark_once_trusted(&self) -> Result<(), Error> {
        while self.may_lack_cancels() {
            sleep(POLL).await;
        }
        let dir = self.data_dir.clone();
        let marked = veil_host::blocking(move || original::mark(&dir)).await;
        Ok(marked.map_err(std::io::Error::other)??)
    }

    async fn note_when_caught_up(&self) -> Infallible {
        if let Ok(ready) = self.replica.leadership().wait_for(|it| it.ready).await.map(|it| *it) {
            let follows = ready.leader.is_some_and(|it| self.replica.others().contains(&it));
            self.shared.witness.lock().note_caught_up(follows);
        }
        std::future::pending().await
    }

    async fn lead_when_elected(&self, saved: &SavedRules) -> Result<Infallible, Error> {
        let mut leadership = self.replica.leadership();
        loop {
            let elected =
                leadership.wait_for(|it| it.leading.is_some()).await.ok().and_then(|it| it.leading);
            if let Some(term) = elected {
                let deposed = leadership.wait_for(|it| it.leading != Some(term)).map(drop);
                tokio::select! {
                    led = self.lead(term, saved) => led?,
                    () = deposed => {}
                }
                self.lead.send_replace(None);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns when the log fails to confirm something.
    async fn lead(&self, term: u64, saved: &SavedRules) -> Result<(), Error> {
        // The last of these comes after every entry of an earlier attempt in this term, so the
        // engine then knows all the matches that those have made.
        self.operator.raise_revision(self.shared.state.lock().engine.revision());
        let settings = self.operator.settings(self.shared.state.lock().engine.settings());
        let revision = Command::Revision(self.operator.raise_revision(0));
        let reign = self.replica.reign();
        // After a stop of the whole group it may have gone back to a snapshot.
        let is_start = !self.shared.witness.lock().has_applied_new();
        let is_in_doubt = self.shared.state.lock().engine.is_in_doubt();
        let must_ask = is_start || is_in_doubt || self.anchor.is_out_of_touch();
        let findings = if must_ask { Some(self.anchor.ask_all().await) } else { None };
        let is_whole = findings.as_ref().and_then(Findings::is_whole);
        let is_copy = is_whole == Some(false)
            || (self.may_lack_cancels() && !self.most_are_originals().await);
        if is_copy {
            tracing::warn!(
                "the data directory is a copy that may lack cancels, so every order ends"
            );
        }
        let mut commands =
            vec![Command::Lead { reign, is_copy }, revision, Command::Configure(settings)];
        // A silent gateway would show the loss only once the log's rules have replaced the saved ones.
        let is_lifted = |it: &Rules| {
            it.halted
                && !self.shared.state.lock().engine.rules(it.market).is_some_and(|it| it.halted)
        };
        let lacks_halt = is_start && is_whole.is_none() && saved.all().iter().any(is_lifted);
        // In the same entry, as the next leader will not find the log new.
        if is_copy || lacks_halt || self.shared.state.lock().engine.settings().is_none() {
            commands.extend(self.lost_rules(saved).await);
        }
        if is_whole == Some(true) {
            commands.push(Command::Verdict { is_whole: true });
        }
        let (wall_ms, at) = (proposer::wall_ms(), Instant::now());
        let first = match self.shared.witness.lock().time(at) {
            Some(now) if !is_start => Entry::Timed { now, wall_ms, commands },
            now => Entry::Start { run: rand::random(), now, wall_ms, commands },
        };
        let mut clock = Stopwatch { ms: 0, at };
        for entry in self.old_book.entries()?.iter().chain([&first]) {
            match self.replica.propose_in(term, self.shared.encrypt(entry)).await {
                Ok(applied) => clock.ms = applied.now,
                Err(_) => return Ok(()),
            }
        }
        // A folder from the cluster's directory may have rules that this exchange has never had.
        let lacking =
            saved.changes().filter(|it| !self.shared.state.lock().engine.has_rules(it.market));
        let commands = Vec::from_iter(lacking.map(Command::ChangeRules));
        if !commands.is_empty() {
            let entry = Entry::Timed { now: clock.ms, wall_ms, commands };
            if self.replica.propose_in(term, self.shared.encrypt(&entry)).await.is_err() {
                return Ok(());
            }
        }
        // So that no cancel of this run comes before its first mark.
        if let Some(findings) = &findings {
            self.anchor.tell_heard(findings).await;
        }
        let (inputs, queue) = mpsc::channel(INPUTS_QUEUED);
        let (ahead, first) = mpsc::channel(AHEAD_QUEUED);
        let proposer = Proposer::new(&self.replica, &self.shared, &self.operator, term, clock);
        self.lead.send_replace(Some(Lead { term, inputs: inputs.clone(), ahead }));
        // They wait for the engine's lock, which the proposer's thread must not do for them.
        let (shared, operator) = (self.shared.clone(), self.operator.clone());
        let chores = chores::run(shared, operator, (self.anchor.clone(), findings), inputs);
        let chores = veil_host::thread("chores", chores)?;
        tokio::select! {
            () = proposer.run([first, queue]) => Ok(()),
            ended = chores => Ok(ended?),
        }
    }
}
