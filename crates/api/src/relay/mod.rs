//! A client's ordered stream of actions, which outlives its connections to gateways.
//!
//! It sends in order, matches answers to senders, and after a break sends everything unanswered
//! again, marked as a resend.
//!
//! An overloaded gateway can refuse a first copy at once, but a resend has to reach the leader. So
//! the relay lets few actions become resends, and lets those go first.

mod backlog;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Status, Streaming};
use veil_protocol::Unavailable;

use self::backlog::Backlog;
use crate::gateway::{MESSAGE_ITEMS_MAX, proto};
use crate::outcome::Outcome;

const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
const UNANSWERED_MAX: usize = 1 << 20;
/// After this long with no link, actions of which no copy exists are refused.
const OUTAGE: Duration = Duration::from_secs(2);
/// A gateway answers every action within 5 s, so one that is silent for this long is replaced.
const SILENCE: Duration = Duration::from_secs(7);
/// A gateway that has owed answers for this long may be gone, and is left owing at most so many.
const DOUBT: Duration = Duration::from_millis(500);
const OWED_IN_DOUBT_MAX: usize = 64;
/// The longest that a first copy waits behind a backlog of resends.
const BACKLOG_WAIT: Duration = Duration::from_secs(1);
/// A link of 0.5 Mbit/s carries a message of this many actions in a second, so it is never silent.
const MESSAGE_ACTIONS: usize = MESSAGE_ITEMS_MAX / 8;

/// One open submit call.
pub(crate) struct Link {
    outbound: mpsc::Sender<proto::SubmitRequest>,
    inbound: Streaming<proto::SubmitReply>,
    _in_use: oneshot::Sender<()>,
}

/// Opens a submit call, offers it to a relay, and returns once the relay has finished with it.
pub(crate) async fn lend_link<F>(
    links: &mpsc::Sender<Link>,
    call: impl FnOnce(ReceiverStream<proto::SubmitRequest>) -> F,
) -> Result<(), Status>
where
    F: Future<Output = Result<Streaming<proto::SubmitReply>, Status>>,
{
    let (outbound, requests) = mpsc::channel(16);
    let inbound = tokio::select! {
        opened = call(ReceiverStream::new(requests)) => opened?,
        () = links.closed() => return Ok(()),
    };
    let (_in_use, finished) = oneshot::channel();
    if links.send(Link { outbound, inbound, _in_use }).await.is_ok() {
        let _ = finished.await;
    }
    Ok(())
}

struct Entry {
    action: Bytes,
    /// Whether a copy may already be somewhere downstream.
    resend: bool,
    queued_at: Instant,
    reply: oneshot::Sender<Outcome>,
    _room: OwnedSemaphorePermit,
}

/// The sending side of a relay. Its task ends once every clone is dropped and nothing is owed.
#[derive(Clone)]
pub(crate) struct Relay {
    entries: mpsc::UnboundedSender<Entry>,
    /// Bounds the channel above and the task's table together.
    room: Arc<Semaphore>,
}

impl Relay {
    /// Starts the task, and returns where to offer it links.
    pub fn start() -> (Self, mpsc::Sender<Link>) {
        let (entries, new_entries) = mpsc::unbounded_channel();
        let (links, new_links) = mpsc::channel(1);
        tokio::spawn(Task::new().run(new_entries, new_links));
        (Self { entries, room: Arc::new(Semaphore::new(UNANSWERED_MAX)) }, links)
    }

    /// Queues an action behind all those queued before.
    pub fn send(&self, action: Bytes, resend: bool) -> impl Future<Output = Outcome> + use<> {
        let (reply, outcome) = oneshot::channel();
        if let Ok(_room) = self.room.clone().try_acquire_owned() {
            let _ = self.entries.send(Entry {
                action,
                resend,
                queued_at: Instant::now(),
                reply,
                _room,
            });
        } else {
            let _ = reply.send(Outcome::turned_away(Unavailable::Overloaded, resend));
        }
        async { outcome.await.unwrap_or(Outcome::Unknown) }
    }
}

struct Task {
    link: Option<Link>,
    /// When the link last changed, answered, or owed nothing.
    last_progress: Instant,
    next_id: u64,
    unanswered: BTreeMap<u64, Entry>,
    to_send: VecDeque<u64>,
    /// Its rounds start only at a sweep, so that resends cannot spin.
    backlog: Backlog,
}

enum Traffic {
    Writable(mpsc::OwnedPermit<proto::SubmitRequest>),
    Answers(proto::SubmitReply),
    Broken,
}

impl Task {
    fn new() -> Self {
        Self {
            link: None,
            last_progress: Instant::now(),
            next_id: 0,
            unanswered: BTreeMap::new(),
            to_send: VecDeque::new(),
            backlog: Backlog::default(),
        }
    }

    async fn run(
        mut self,
        mut entries: mpsc::UnboundedReceiver<Entry>,
        mut links: mpsc::Receiver<Link>,
    ) {
        let mut sweeps = tokio::time::interval(SWEEP_INTERVAL);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut arrived = Vec::new();
        let mut open = true;
        while open || !self.unanswered.is_empty() {
            let owed = self.unanswered.len().saturating_sub(self.to_send.len());
            let has_room = owed < OWED_IN_DOUBT_MAX || self.last_progress.elapsed() < DOUBT;
            let may_send = has_room && self.is_next_due();
            tokio::select! {
                count = entries.recv_many(&mut arrived, MESSAGE_ITEMS_MAX), if open => {
                    open = count > 0;
                    arrived.drain(..).for_each(|entry| self.queue(entry));
                }
                Some(link) = links.recv() => self.set_link(Some(link)),
                traffic = traffic(&mut self.link, may_send) => match traffic {
                    Traffic::Writable(permit) => drop(permit.send(self.next_message())),
                    Traffic::Answers(reply) => self.deliver(reply),
                    Traffic::Broken => self.set_link(None),
                },
                _ = sweeps.tick() => self.sweep(),
            }
        }
    }

    fn queue(&mut self, entry: Entry) {
        if self.link.is_some() && self.unanswered.is_empty() {
            self.last_progress = Instant::now();
        }
        self.unanswered.insert(self.next_id, entry);
        self.to_send.push_back(self.next_id);
        self.next_id += 1;
    }

    /// Answers on the old link are never read, so the refusal of an earlier copy cannot be taken
    /// for the fate of a later one.
    fn set_link(&mut self, link: Option<Link>) {
        self.link = link;
        self.last_progress = Instant::now();
        self.backlog = Backlog::default();
        self.to_send = self.unanswered.keys().copied().collect();
    }

    /// Whether the next action may go. A first copy would take the backlog's place at the gateway, and
    /// may spend the successor of an action in it.
    fn is_next_due(&self) -> bool {
        let is_held = self.backlog.is_long();
        let is_first_copy = |id| self.unanswered.get(id).is_some_and(|entry| !entry.resend);
        self.to_send.front().is_some_and(|id| !(is_held && is_first_copy(id)))
    }

    fn next_message(&mut self) -> proto::SubmitRequest {
        let mut actions = Vec::new();
        while actions.len() < MESSAGE_ACTIONS
            && self.is_next_due()
            && let Some(id) = self.to_send.pop_front()
        {
            if let Some(entry) = self.unanswered.get_mut(&id) {
                let resend = std::mem::replace(&mut entry.resend, true);
                actions.push(proto::SubmittedAction { id, action: entry.action.clone(), resend });
            }
        }
        proto::SubmitRequest { actions }
    }

    fn deliver(&mut self, reply: proto::SubmitReply) {
        self.last_progress = Instant::now();
        for answer in reply.answers {
            match Outcome::of_answer(&answer) {
                Outcome::Unknown if self.unanswered.contains_key(&answer.id) => {
                    self.backlog.add(answer.id);
                }
                outcome => {
                    self.backlog.resolve(answer.id);
                    let Some(entry) = self.unanswered.remove(&answer.id) else { continue };
                    let _ = entry.reply.send(outcome);
                }
            }
        }
    }

    fn sweep(&mut self) {
        let next = self.to_send.front().and_then(|id| self.unanswered.get(id));
        let waits_too_long = next.is_some_and(|entry| entry.queued_at.elapsed() > BACKLOG_WAIT);
        let is_overloaded = waits_too_long && !self.is_next_due();
        // Each goes before the later actions, which may spend its successors.
        for id in self.backlog.next_round(Instant::now().into()) {
            self.to_send.insert(self.to_send.partition_point(|earlier| *earlier < id), id);
        }

        let stalled_for = self.last_progress.elapsed();
        if self.link.is_some() && !self.unanswered.is_empty() && stalled_for > SILENCE {
            return self.set_link(None);
        }
        let in_outage = self.link.is_none() && stalled_for > OUTAGE;
        let is_over = |_: &u64, entry: &mut Entry| {
            if entry.resend { entry.reply.is_closed() } else { in_outage || is_overloaded }
        };
        let cause = if in_outage { Unavailable::Unreachable } else { Unavailable::Overloaded };
        for (id, entry) in self.unanswered.extract_if(.., is_over) {
            self.backlog.resolve(id);
            let _ = entry.reply.send(Outcome::turned_away(cause, entry.resend));
        }
        if in_outage {
            self.to_send = self.unanswered.keys().copied().collect();
        }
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
