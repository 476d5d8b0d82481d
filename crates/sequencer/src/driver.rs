//! The thread that owns the core: it feeds it the inputs that have come, and posts each output to the
//! shell that carries it out. It waits only for its inbox and for the log's next actions.

use std::collections::HashMap;
use std::io;
use std::time::Instant;

use futures::future::BoxFuture;
use tokio::sync::{mpsc, oneshot, watch};
use veil_market::{Era, ExchangeId, Moment};
use veil_monitor::{Histogram, Stage};
use veil_orders::FrozenTable;

use crate::clerk::{self, Filed};
use crate::core::{Core, Input, Output, Reply, StreamId, Summary};
use crate::finality::{Finality, Progress};
use crate::keeper::{Job, Kept};
use crate::ordering::{Command, OrderingState, State, TableEntry, TableRecord};
use crate::recent_entries::WholeEntry;
use crate::subscription::{Post, Posts};

/// Each holds up to a few hundred actions.
const INBOX_MESSAGES: usize = 256;
/// Under load one step takes several, which makes entries and replies fewer and fuller.
const STEP_MESSAGES_MAX: usize = 16;

/// What the core wants of the log or the ledger.
pub enum IoRequest {
    Propose { epoch: u64, command: Command },
    ProposeForTable(TableEntry),
    LookForBreak { epoch: u64, since: Option<u64>, era: Era },
    ReadInbox { from: u64 },
}

/// An entry of the log that is still on a worker.
pub type Reading = BoxFuture<'static, io::Result<Input>>;

/// The core's state now, and what the keeper and the clerk hold once they have come as far.
pub struct Saving {
    pub state: State,
    pub table: FrozenTable,
    pub record: TableRecord,
    pub kept: oneshot::Receiver<Kept>,
    pub filed: oneshot::Receiver<Filed>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every message is an input")]
enum Message {
    Input(Input, Instant),
    Together(Vec<Input>),
    Committed(Reading),
    Join { stream: StreamId, epoch: u64, replies: mpsc::UnboundedSender<Reply> },
    Read(Box<dyn FnOnce(&OrderingState) + Send>),
    ForClerk(Box<dyn FnOnce(&OrderingState) -> clerk::Job + Send>),
    Save(oneshot::Sender<Saving>),
    Load(Option<Box<Loaded>>),
}

struct Loaded {
    core: Core,
    keeper: mpsc::UnboundedSender<Job>,
    clerk: mpsc::UnboundedSender<clerk::Job>,
}

/// The way to the core. Messages reach it in the order sent, from whichever clones.
#[derive(Clone)]
pub struct CoreHandle {
    inbox: mpsc::Sender<Message>,
    /// `None` while the replica is loading its state.
    pub summary: watch::Receiver<Option<Summary>>,
    /// The epoch in which the core takes gateways' streams.
    pub leading: watch::Receiver<Option<u64>>,
    pub posts: Posts,
    pub final_seconds: Histogram,
}

pub struct Driver {
    inbox: mpsc::Receiver<Message>,
    loaded: Option<Box<Loaded>>,
    /// A session reads no more from its gateway until it has written these.
    streams: HashMap<StreamId, mpsc::UnboundedSender<Reply>>,
    /// The core bounds what it has in the log's hands.
    io_requests: mpsc::UnboundedSender<IoRequest>,
    summary: watch::Sender<Option<Summary>>,
    leading: watch::Sender<Option<u64>>,
    posts: Posts,
    finality: Finality,
}

impl CoreHandle {
    /// Waits while the inbox is full. Without a state, the core ignores it.
    pub async fn send(&self, input: Input) {
        self.post(Message::Input(input, Instant::now())).await;
    }

    /// Like [`Self::send`], for inputs that one step is to take, so that they can share an entry.
    pub async fn send_together(&self, inputs: Vec<Input>) {
        self.post(Message::Together(inputs)).await;
    }

    /// Like [`Self::send`], for a committed entry that is still on a worker.
    pub async fn commit(&self, entry: Reading) {
        self.post(Message::Committed(entry)).await;
    }

    /// The replies for a new stream. They end when `epoch` does.
    pub async fn join(&self, stream: StreamId, epoch: u64) -> mpsc::UnboundedReceiver<Reply> {
        let (replies, received) = mpsc::unbounded_channel();
        self.post(Message::Join { stream, epoch, replies }).await;
        received
    }

    /// Looks at the ordering state after all that was sent before. `None` if there is none.
    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&OrderingState) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, seen) = oneshot::channel();
        self.post(Message::Read(Box::new(|ordering| drop(reply.send(look(ordering)))))).await;
        seen.await.ok()
    }

    /// It covers every entry that the core has applied.
    pub async fn catch_member_up(
        &self,
        exchange: ExchangeId,
        reached: Option<Moment>,
    ) -> Option<clerk::CatchUp> {
        let (to, messages) = oneshot::channel();
        let job = move |ordering: &OrderingState| {
            clerk::Job::CatchUp(exchange, reached, ordering.orders().table().freeze().into(), to)
        };
        self.post(Message::ForClerk(Box::new(job))).await;
        messages.await.ok()
    }

    /// The entries for `exchange` that the core has applied after `reached`, if that is recent.
    pub async fn recall(&self, exchange: ExchangeId, reached: Moment) -> Option<Vec<WholeEntry>> {
        let (to, entries) = oneshot::channel();
        self.post(Message::ForClerk(Box::new(move |_| clerk::Job::Recall(exchange, reached, to))))
            .await;
        entries.await.ok()?
    }

    pub async fn save(&self) -> Option<Saving> {
        let (to, saving) = oneshot::channel();
        self.post(Message::Save(to)).await;
        saving.await.ok()
    }

    pub async fn load(
        &self,
        core: Core,
        keeper: mpsc::UnboundedSender<Job>,
        clerk: mpsc::UnboundedSender<clerk::Job>,
    ) {
        self.post(Message::Load(Some(Box::new(Loaded { core, keeper, clerk })))).await;
        self.read(|_| ()).await;
    }

    /// Returns once the core is gone, with its hold on the nullifier set.
    pub async fn unload(&self) {
        self.post(Message::Load(None)).await;
        self.read(|_| ()).await;
    }

    /// Fails only once the driver has, which stops the replica.
    async fn post(&self, message: Message) {
        let _ = self.inbox.send(message).await;
    }
}

impl Loaded {
    fn save(&self) -> Saving {
        let (to, kept) = oneshot::channel();
        let _ = self.keeper.send(Job::Save(to));
        let (to, filed) = oneshot::channel();
        let _ = self.clerk.send(clerk::Job::Save(to));
        let ordering = self.core.ordering();
        Saving {
            state: ordering.state().clone(),
            table: ordering.orders().table().freeze(),
            record: ordering.orders().record.clone(),
            kept,
            filed,
        }
    }
}

impl Driver {
    pub fn new(posts: Posts) -> (Self, CoreHandle, mpsc::UnboundedReceiver<IoRequest>) {
        let (to_inbox, inbox) = mpsc::channel(INBOX_MESSAGES);
        let (io_requests, to_run) = mpsc::unbounded_channel();
        let (summary, leading) = (watch::Sender::new(None), watch::Sender::new(None));
        let finality = Finality::new();
        let handle = CoreHandle {
            inbox: to_inbox,
            summary: summary.subscribe(),
            leading: leading.subscribe(),
            posts: posts.clone(),
            final_seconds: finality.seconds.clone(),
        };
        let streams = HashMap::new();
        (
            Self { inbox, loaded: None, streams, io_requests, summary, leading, posts, finality },
            handle,
            to_run,
        )
    }

    /// Returns when the last handle is gone, or the core fails.
    pub async fn run(mut self) -> io::Result<()> {
        veil_host::run_promptly();
        let (mut messages, mut inputs) = (Vec::new(), Vec::new());
        while self.inbox.recv_many(&mut messages, STEP_MESSAGES_MAX).await > 0 {
            for message in messages.drain(..) {
                if !matches!(message, Message::Input(..) | Message::Committed(_)) {
                    self.step(&mut inputs)?;
                }
                self.take(message, &mut inputs).await?;
            }
            self.step(&mut inputs)?;
        }
        Ok(())
    }

    async fn take(&mut self, message: Message, inputs: &mut Vec<Input>) -> io::Result<()> {
        match (message, &self.loaded) {
            (Message::Load(loaded), _) => {
                self.loaded = loaded;
                self.streams.clear();
                self.posts.send(Post::Reset);
                self.publish(Instant::now());
            }
            (_, None) => {}
            (Message::Input(input, sent), _) => {
                if let Input::Requests { requests, .. } = &input {
                    Stage::Inbox.record_since(sent, requests.len());
                }
                inputs.push(input);
            }
            (Message::Together(together), _) => inputs.extend(together),
            (Message::Committed(entry), _) => {
                inputs.push(entry.await?);
                // The table's entries take milliseconds each. Held back until a step's end, they
                // would pass every stage in one bunch, and leave all others idle.
                if matches!(inputs.last(), Some(Input::Table(_))) {
                    self.step(inputs)?;
                }
            }
            (Message::Join { stream, epoch, replies }, _) => {
                self.streams.retain(|_, replies| !replies.is_closed());
                self.streams.insert(stream, replies);
                inputs.push(Input::Joined { stream, epoch });
            }
            (Message::Read(look), Some(loaded)) => look(loaded.core.ordering()),
            (Message::ForClerk(job), Some(loaded)) => {
                drop(loaded.clerk.send(job(loaded.core.ordering())))
            }
            (Message::Save(to), Some(loaded)) => drop(to.send(loaded.save())),
        }
        Ok(())
    }

    fn step(&mut self, inputs: &mut Vec<Input>) -> io::Result<()> {
        let Some(loaded) = self.loaded.as_mut().filter(|_| !inputs.is_empty()) else {
            return Ok(());
        };
        let now = Instant::now();
        let outputs = loaded.core.step(now, inputs.drain(..))?;
        // First, so that whoever has an answer finds it in the status too.
        self.publish(now);
        outputs.into_iter().for_each(|output| self.post(output));
        Ok(())
    }

    fn publish(&mut self, now: Instant) {
        let summary = self.loaded.as_mut().map(|loaded| loaded.core.summary(now));
        let leading = summary.as_ref().and_then(|summary| summary.leading);
        let state = leading.and(self.loaded.as_ref()).map(|loaded| loaded.core.ordering().state());
        let progress = state.map(|State { open, final_batches, .. }| Progress {
            begun: open.number + u64::from(!open.actions.is_empty()),
            finalized: *final_batches,
        });
        self.finality.note(progress, now);
        self.summary.send_replace(summary);
        self.leading.send_if_modified(|before| std::mem::replace(before, leading) != leading);
    }

    /// A shell that has gone has failed or is stopping, and says so itself.
    fn post(&mut self, output: Output) {
        let keep = |job| drop(self.loaded.as_ref().map(|loaded| loaded.keeper.send(job)));
        let file = |job| drop(self.loaded.as_ref().map(|loaded| loaded.clerk.send(job)));
        match output {
            Output::Propose { epoch, command } => {
                let _ = self.io_requests.send(IoRequest::Propose { epoch, command });
            }
            Output::ProposeForTable(entry) => {
                let _ = self.io_requests.send(IoRequest::ProposeForTable(entry));
            }
            Output::LookForBreak { epoch, since, era } => {
                let _ = self.io_requests.send(IoRequest::LookForBreak { epoch, since, era });
            }
            Output::Publish(bulletin) => self.posts.send(Post::Bulletin(bulletin)),
            Output::File(entry, told, to_file) => file(clerk::Job::File(entry, told, to_file)),
            Output::Free(drafts) => file(clerk::Job::Free(drafts)),
            Output::ReadInbox { from } => {
                drop(self.io_requests.send(IoRequest::ReadInbox { from }))
            }
            Output::Reply { stream, reply } => {
                let _ = self.streams.get(&stream).map(|replies| replies.send(reply));
            }
            Output::Close { stream } => drop(self.streams.remove(&stream)),
            Output::Store(draft, rules) => keep(Job::Store(draft, rules, Instant::now())),
            Output::Final(batches) => keep(Job::Final(batches)),
        }
    }
}
