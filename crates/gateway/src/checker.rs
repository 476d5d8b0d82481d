//! Decodes, unseals and checks actions, on every core.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use veil_api::gateway::proto::SubmittedAction;
use veil_protocol::{DecodeError, Encoded, PostedAction, Refusal, Rules, Submission, UnsealingKey};

use crate::backlog::Backlog;

/// Signatures are cheaper to check together, but a few are finished sooner. So a worker takes its
/// share of what is waiting, from any streams, within this range.
const JOB_ACTIONS: usize = 4;
const SHARE_MAX: usize = 32;

/// An action that obeys every rule that needs no state.
pub struct Valid {
    pub posted: PostedAction,
    /// An encoded [`veil_protocol::CheckedAction`].
    pub encoded: Vec<u8>,
}

/// The verdict on one submitted action.
pub struct Verdict {
    pub id: u64,
    pub resend: bool,
    pub result: Result<Valid, Refusal>,
}

/// The verdicts to come on a few actions, in their order.
pub type Checking = oneshot::Receiver<Vec<Verdict>>;

type Job = (Vec<SubmittedAction>, oneshot::Sender<Vec<Verdict>>);

/// The queue and the workers that all streams share.
pub struct Checker {
    rules: Rules,
    key: UnsealingKey,
    cores: usize,
    work: Mutex<Work>,
}

struct Work {
    backlog: Backlog<Job>,
    workers: usize,
}

impl Checker {
    pub fn new(rules: Rules, key: UnsealingKey) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let work = Mutex::new(Work { backlog: Backlog::new(Instant::now()), workers: 0 });
        Self { rules, key, cores, work }
    }

    /// Starts on as many of the first `actions` as there is room for, and leaves the rest.
    pub fn start(self: &Arc<Self>, actions: &mut Vec<SubmittedAction>) -> Vec<Checking> {
        let (now, mut started) = (Instant::now(), Vec::new());
        let mut waiting = std::mem::take(actions).into_iter();
        let mut work = self.work.lock();
        while waiting.len() > 0 && work.backlog.has_room(now) {
            let job: Vec<_> = waiting.by_ref().take(JOB_ACTIONS).collect();
            let (count, (verdicts, checking)) = (job.len(), oneshot::channel());
            work.backlog.push((job, verdicts), count);
            started.push(checking);
        }
        let new_workers = started.len().min(self.cores - work.workers);
        work.workers += new_workers;
        drop(work);

        for _ in 0..new_workers {
            let checker = self.clone();
            tokio::task::spawn_blocking(move || checker.work_until_idle());
        }
        actions.extend(waiting);
        started
    }

    fn work_until_idle(&self) {
        while let Some(jobs) = self.next_share() {
            // A crash ends the streams of these jobs. It must not cost the gateway a worker too.
            let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| self.answer(jobs)));
        }
    }

    fn next_share(&self) -> Option<Vec<Job>> {
        let mut work = self.work.lock();
        let share = work.backlog.actions().div_ceil(self.cores).min(SHARE_MAX);
        if share == 0 {
            work.workers -= 1;
            return None;
        }
        Some(work.backlog.take(share, Instant::now()))
    }

    fn answer(&self, jobs: Vec<Job>) {
        let mut verdicts = self.check(jobs.iter().flat_map(|(actions, _)| actions)).into_iter();
        for (actions, reply) in jobs {
            let _ = reply.send(verdicts.by_ref().take(actions.len()).collect());
        }
    }

    fn check<'a>(&self, submitted: impl Iterator<Item = &'a SubmittedAction>) -> Vec<Verdict> {
        let mut actions = Vec::new();
        let mut decode = |bytes| Submission::decode(bytes).map(|action| actions.push(action));
        let decoded: Vec<_> = submitted.map(|it| (it.id, it.resend, decode(&it.action))).collect();
        let mut checked = self.key.check_all(actions, &self.rules).into_iter();
        let judge = |(id, resend, decoded): (_, _, Result<(), DecodeError>)| {
            let result = decoded.map_err(Refusal::from).and_then(|()| {
                let action = checked.next().expect("one for each that was decoded")?;
                Ok(Valid { posted: *action.posted(), encoded: action.encode() })
            });
            Verdict { id, resend, result }
        };
        decoded.into_iter().map(judge).collect()
    }
}
