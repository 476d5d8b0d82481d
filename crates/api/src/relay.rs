//! An ordered stream of actions that outlives its connections.
//!
//! Both hops, wallet to gateway and gateway to sequencer, need the same thing: send in order, match
//! answers to senders, and after a break send everything unanswered again, marked as a resend.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Status, Streaming};
use veil_protocol::{Encoded, Unavailable};
use veil_rpc::Valve;

use crate::gateway::{MESSAGE_ITEMS_MAX, proto};
use crate::outcome::Outcome;

const SWEEP_INTERVAL: Duration = Duration::from_millis(50);

/// How long a relay waits, and how much it holds meanwhile.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// The most actions without an answer.
    pub capacity: usize,
    /// After this long with no link, actions of which no copy exists are refused.
    pub outage: Duration,
    pub outage_cause: Unavailable,
    /// A link that owes answers and gives none for this long is replaced.
    pub silence: Duration,
    /// Actions older than this are handed back. `None` resends while anyone waits.
    pub give_up: Option<Duration>,
    /// Whether to turn actions away while more come than the other side answers.
    pub sheds: bool,
}

/// One open submit call.
pub(crate) struct Link {
    /// A link replaces the one in use unless its rank is lower.
    rank: u64,
    outbound: mpsc::Sender<proto::SubmitRequest>,
    inbound: Streaming<proto::SubmitReply>,
    _in_use: oneshot::Sender<()>,
}

/// Opens a submit call, offers it to a relay, and returns once the relay has finished with it.
/// `call` gives the link's rank and its answers.
pub(crate) async fn lend_link<F>(
    links: &mpsc::Sender<Link>,
    call: impl FnOnce(ReceiverStream<proto::SubmitRequest>) -> F,
) -> Result<(), Status>
where
    F: Future<Output = Result<(u64, Streaming<proto::SubmitReply>), Status>>,
{
    let (outbound, requests) = mpsc::channel(4);
    let (rank, inbound) = tokio::select! {
        opened = call(ReceiverStream::new(requests)) => opened?,
        () = links.closed() => return Ok(()),
    };
    let (_in_use, finished) = oneshot::channel();
    if links.send(Link { rank, outbound, inbound, _in_use }).await.is_ok() {
        let _ = finished.await;
    }
    Ok(())
}

struct Entry<T> {
    action: Bytes,
    /// Whether a copy may already be somewhere downstream.
    resend: bool,
    since: Instant,
    reply: oneshot::Sender<Outcome<T>>,
    _room: OwnedSemaphorePermit,
}

/// The sending side of a relay. Its task ends once every clone is dropped and nothing is owed.
#[derive(Clone)]
pub(crate) struct Relay<T> {
    entries: mpsc::UnboundedSender<Entry<T>>,
    /// Bounds the channel above and the task's table together.
    room: Arc<Semaphore>,
    pub in_outage: watch::Receiver<bool>,
}

impl<T: Encoded + Send + 'static> Relay<T> {
    /// Starts the task, and returns where to offer it links.
    pub fn start(limits: Limits) -> (Self, mpsc::Sender<Link>) {
        let (entries, new_entries) = mpsc::unbounded_channel();
        let (links, new_links) = mpsc::channel(1);
        let task = Task::new(limits);
        let in_outage = task.in_outage.subscribe();
        tokio::spawn(task.run(new_entries, new_links));
        (Self { entries, room: Arc::new(Semaphore::new(limits.capacity)), in_outage }, links)
    }

    /// Queues an action behind all those queued before.
    pub fn send(&self, action: Bytes, resend: bool) -> impl Future<Output = Outcome<T>> + use<T> {
        let (reply, outcome) = oneshot::channel();
        if let Ok(_room) = self.room.clone().try_acquire_owned() {
            let since = Instant::now();
            let _ = self.entries.send(Entry { action, resend, since, reply, _room });
        } else {
            let _ = reply.send(Outcome::turned_away(Unavailable::Overloaded, resend));
        }
        async { outcome.await.unwrap_or(Outcome::Unknown) }
    }
}

struct Task<T> {
    limits: Limits,
    link: Option<Link>,
    /// When the link last changed, answered, or owed nothing.
    last_progress: Instant,
    in_outage: watch::Sender<bool>,
    next_id: u64,
    unanswered: BTreeMap<u64, Entry<T>>,
    to_send: BTreeSet<u64>,
    /// Answered "unknown". They wait for the next sweep, so that resends cannot spin.
    resting: Vec<u64>,
    /// Those that the other side has neither answered nor set aside: the queue behind the valve.
    in_line: BTreeSet<u64>,
    valve: Valve,
}

enum Traffic {
    Writable(mpsc::OwnedPermit<proto::SubmitRequest>),
    Answers(proto::SubmitReply),
    Broken,
}

impl<T: Encoded> Task<T> {
    fn new(limits: Limits) -> Self {
        Self {
            limits,
            link: None,
            last_progress: Instant::now(),
            in_outage: watch::Sender::new(false),
            next_id: 0,
            unanswered: BTreeMap::new(),
            to_send: BTreeSet::new(),
            resting: Vec::new(),
            in_line: BTreeSet::new(),
            valve: Valve::new(Instant::now().into_std()),
        }
    }

    async fn run(
        mut self,
        mut entries: mpsc::UnboundedReceiver<Entry<T>>,
        mut links: mpsc::Receiver<Link>,
    ) {
        let mut sweeps = tokio::time::interval(SWEEP_INTERVAL);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut arrived = Vec::new();
        let mut open = true;
        while open || !self.unanswered.is_empty() {
            tokio::select! {
                count = entries.recv_many(&mut arrived, MESSAGE_ITEMS_MAX), if open => {
                    open = count > 0;
                    arrived.drain(..).for_each(|entry| self.queue(entry));
                }
                Some(link) = links.recv() => {
                    if self.link.as_ref().is_none_or(|current| link.rank >= current.rank) {
                        self.set_link(Some(link));
                    }
                }
                traffic = traffic(&mut self.link, !self.to_send.is_empty()) => match traffic {
                    Traffic::Writable(permit) => drop(permit.send(self.next_message())),
                    Traffic::Answers(reply) => self.deliver(reply),
                    Traffic::Broken => self.set_link(None),
                },
                _ = sweeps.tick() => self.sweep(),
            }
        }
    }

    fn queue(&mut self, entry: Entry<T>) {
        if self.limits.sheds && !self.valve.admits(self.in_line.len(), entry.since.into_std()) {
            let _ = entry.reply.send(Outcome::turned_away(Unavailable::Overloaded, entry.resend));
            return;
        }
        if self.link.is_some() && self.unanswered.is_empty() {
            self.last_progress = Instant::now();
        }
        self.unanswered.insert(self.next_id, entry);
        self.to_send.insert(self.next_id);
        self.in_line.insert(self.next_id);
        self.next_id += 1;
    }

    /// Answers on the old link are never read, so the refusal of an earlier copy cannot be taken
    /// for the fate of a later one.
    fn set_link(&mut self, link: Option<Link>) {
        self.link = link;
        self.last_progress = Instant::now();
        self.set_outage(false);
        self.resting.clear();
        self.to_send = self.unanswered.keys().copied().collect();
        self.in_line = self.to_send.clone();
    }

    fn set_outage(&self, now: bool) {
        self.in_outage.send_if_modified(|before| std::mem::replace(before, now) != now);
    }

    fn next_message(&mut self) -> proto::SubmitRequest {
        let mut actions = Vec::new();
        while actions.len() < MESSAGE_ITEMS_MAX
            && let Some(id) = self.to_send.pop_first()
        {
            if let Some(entry) = self.unanswered.get_mut(&id) {
                let resend = std::mem::replace(&mut entry.resend, true);
                actions.push(proto::SubmittedAction { id, action: entry.action.clone(), resend });
            }
        }
        proto::SubmitRequest { actions }
    }

    fn deliver(&mut self, reply: proto::SubmitReply) {
        let (now, were_in_line) = (Instant::now(), self.in_line.len());
        self.last_progress = now;
        for answer in reply.answers {
            let was_in_line = self.in_line.remove(&answer.id);
            match Outcome::of_answer(&answer) {
                Outcome::Unknown if answer.set_aside => {}
                Outcome::Unknown => self.resting.push(answer.id),
                outcome => {
                    let Some(entry) = self.unanswered.remove(&answer.id) else { continue };
                    // Refusals and retries skip the log, so they would make the way seem shorter.
                    if was_in_line && matches!(outcome, Outcome::Receipted(_)) {
                        self.valve.took(now - entry.since, now.into_std());
                    }
                    let _ = entry.reply.send(outcome);
                }
            }
        }
        self.valve.served(were_in_line - self.in_line.len(), self.in_line.len(), now.into_std());
    }

    fn sweep(&mut self) {
        self.in_line.extend(&self.resting);
        self.to_send.extend(self.resting.drain(..));
        let Limits { outage, outage_cause, silence, give_up, .. } = self.limits;
        let now = Instant::now();
        let stalled_for = now - self.last_progress;
        if self.link.is_some() && !self.unanswered.is_empty() && stalled_for > silence {
            return self.set_link(None);
        }
        let in_outage = self.link.is_none() && stalled_for > outage;
        let is_over = |_: &u64, entry: &mut Entry<T>| {
            (if entry.resend { entry.reply.is_closed() } else { in_outage })
                || give_up.is_some_and(|limit| now - entry.since > limit)
        };
        let cause = if self.link.is_some() { Unavailable::Overloaded } else { outage_cause };
        for (id, entry) in self.unanswered.extract_if(.., is_over) {
            self.to_send.remove(&id);
            self.in_line.remove(&id);
            let _ = entry.reply.send(Outcome::turned_away(cause, entry.resend));
        }
        self.set_outage(in_outage);
    }
}

async fn traffic(link: &mut Option<Link>, want_to_send: bool) -> Traffic {
    let Some(link) = link else { return std::future::pending().await };
    tokio::select! {
        permit = link.outbound.clone().reserve_owned(), if want_to_send => {
            permit.map_or(Traffic::Broken, Traffic::Writable)
        }
        message = link.inbound.message() => match message {
            Ok(Some(reply)) => Traffic::Answers(reply),
            Ok(None) | Err(_) => Traffic::Broken,
        },
    }
}
