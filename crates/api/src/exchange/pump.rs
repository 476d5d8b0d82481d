//! The task behind a client. It gathers requests into messages, hands answers back, and after a
//! change of leader sends everything unanswered again, in its first order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use veil_protocol::Encoded;

use super::error::{ExchangeError, closed, unreachable};
use super::group::{Addresses, Group, Keys, Stream};
use super::proto::{ExchangeMessage, Tagged, TraderMessage};
use super::{
    Answer, Event, MESSAGE_BYTES_FULL, MESSAGE_ITEMS_MAX, Market, Rejection, Reply, Request,
};

const EVENTS_QUEUED: usize = 1 << 16;
const SWEEPS_KEPT: usize = 64;
/// A leader that is paused or cut off closes nothing, so after this long without a word from one
/// that owes answers, the other members are asked whether it has been replaced.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(250);

/// A trader's fills and endings, as they happen. Drop it if they are of no interest: the stream is
/// closed when too many lie unread.
pub type Events = mpsc::Receiver<Event>;

/// The numbers of the trader's sweeps.
pub(super) struct Heard {
    /// The latest when the client signed in.
    pub first: u64,
    /// The last few, each with the time at which it was heard of.
    lately: VecDeque<(Instant, u64)>,
}

impl Heard {
    /// The latest that had been heard of at `time`.
    pub fn by(&self, time: Instant) -> Option<u64> {
        self.lately.iter().find(|(heard, _)| *heard <= time).map(|(_, number)| *number)
    }
}

pub(super) struct Asked {
    /// Without its tag.
    pub request: Tagged,
    /// The market that it has its stream, and so every later one, watch.
    pub watched: Option<Market>,
    pub reply: oneshot::Sender<Result<Answered, ExchangeError>>,
}

pub(super) struct Answered {
    pub result: Result<Reply, Rejection>,
    /// Whether an earlier stream carried the request too.
    pub resent: bool,
}

/// Why a stream is no longer used.
enum Stop {
    Broken(ExchangeError),
    /// Another stream would not help.
    ForGood(ExchangeError),
}

struct Pump {
    /// Each has a caller who waits for it.
    queue: mpsc::UnboundedReceiver<Asked>,
    events: mpsc::Sender<Event>,
    unanswered: BTreeMap<u64, Asked>,
    next_tag: u64,
    /// The first tag that this stream has not carried.
    unsent: u64,
    /// The first tag that no earlier stream carried.
    fresh: u64,
    watched: BTreeSet<Market>,
    addresses: Option<Addresses>,
    sweeps: watch::Sender<Option<Heard>>,
}

/// With no `group`, the pump ends with its first stream.
pub(super) fn start(
    stream: Stream,
    keys: Keys,
    group: Option<Group>,
    sweeps: watch::Sender<Option<Heard>>,
) -> (mpsc::UnboundedSender<Asked>, Events) {
    let (requests, queue) = mpsc::unbounded_channel();
    let (events, unread) = mpsc::channel(EVENTS_QUEUED);
    let (unanswered, next_tag, unsent, fresh, watched) = Default::default();
    let addresses = group.as_ref().map(Group::addresses);
    let mut pump =
        Pump { queue, events, unanswered, next_tag, unsent, fresh, watched, addresses, sweeps };
    tokio::spawn(async move {
        let error = pump.run(stream, &keys, group).await;
        pump.queue.close();
        let queued = std::iter::from_fn(|| pump.queue.try_recv().ok());
        for asked in pump.unanswered.into_values().chain(queued) {
            let _ = asked.reply.send(Err(error.clone()));
        }
    });
    (requests, unread)
}

impl Pump {
    async fn run(
        &mut self,
        mut stream: Stream,
        keys: &Keys,
        mut group: Option<Group>,
    ) -> ExchangeError {
        loop {
            let (term, (owed, is_owed)) = (stream.term, watch::channel(false));
            let ended = tokio::select! {
                stop = self.serve(stream, keys, owed) => Err(stop),
                Some(next) = async { successor(group.as_mut()?, term, is_owed).await } => Ok(next),
            };
            stream = match (ended, &mut group) {
                (Ok(next), _) => next,
                (Err(Stop::Broken(_)), Some(group)) => match group.find_leader(None).await {
                    Ok(next) => next,
                    Err(error) => return error,
                },
                (Err(Stop::Broken(error) | Stop::ForGood(error)), _) => return error,
            };
            if let Err(error) = self.start_over() {
                return error;
            }
        }
    }

    /// Sets `owed` to whether answers are due, and marks it as changed whenever a message comes.
    async fn serve(&mut self, stream: Stream, keys: &Keys, owed: watch::Sender<bool>) -> Stop {
        let Stream { challenge, binding, outbound, mut inbound, .. } = stream;
        let _ = outbound.send(keys.sign_in(challenge, binding)).await;
        loop {
            let resending = self.unanswered.range(self.unsent..).next().is_some();
            let sendable = async {
                let room = outbound.reserve().await.ok()?;
                Some((room, if resending { None } else { self.queue.recv().await }))
            };
            let received = tokio::select! {
                Some((room, first)) = sendable => {
                    if first.is_none() && !resending {
                        return Stop::ForGood(closed());
                    }
                    room.send(self.gather(first));
                    owed.send_if_modified(|owed| !std::mem::replace(owed, true));
                    continue;
                }
                received = inbound.message() => received,
            };
            let delivered = match received {
                Ok(Some(message)) => self.deliver(message),
                Ok(None) => return Stop::Broken(closed()),
                Err(status) if veil_rpc::is_transient(&status) => {
                    return Stop::Broken(status.into());
                }
                Err(status) => Err(status.into()),
            };
            if let Err(error) = delivered {
                return Stop::ForGood(error);
            }
            owed.send_replace(!self.unanswered.is_empty());
        }
    }

    fn gather(&mut self, first: Option<Asked>) -> TraderMessage {
        first.into_iter().for_each(|asked| self.add(asked));
        let (mut requests, mut bytes) = (Vec::new(), 0);
        while requests.len() < MESSAGE_ITEMS_MAX && bytes < MESSAGE_BYTES_FULL {
            if let Some((tag, asked)) = self.unanswered.range(self.unsent..).next() {
                bytes += asked.request.body.len();
                requests.push(Tagged { tag: *tag, ..asked.request.clone() });
                self.unsent = tag + 1;
            } else if let Ok(asked) = self.queue.try_recv() {
                self.add(asked);
            } else {
                break;
            }
        }
        TraderMessage { requests, ..Default::default() }
    }

    fn add(&mut self, asked: Asked) {
        self.watched.extend(asked.watched);
        self.unanswered.insert(self.next_tag, asked);
        self.next_tag += 1;
    }

    fn deliver(&mut self, message: ExchangeMessage) -> Result<(), ExchangeError> {
        if let (Some(group), Some(addresses)) = (message.group, &self.addresses) {
            addresses.learn(&group.members, true)?;
        }
        if let Some(latest) = message.sweep {
            self.sweeps.send_modify(|heard| {
                let heard = heard.get_or_insert(Heard { first: latest, lately: VecDeque::new() });
                heard.lately.push_front((Instant::now(), latest));
                heard.lately.truncate(SWEEPS_KEPT);
            });
        }
        for event in message.events {
            self.tell(Event::decode(&event)?)?;
        }
        for Tagged { tag, body, .. } in message.answers {
            let Answer(result) = Answer::decode(&body)?;
            if let Some(asked) = self.unanswered.remove(&tag) {
                let _ = asked.reply.send(Ok(Answered { result, resent: tag < self.fresh }));
            }
        }
        Ok(())
    }

    fn tell(&self, event: Event) -> Result<(), ExchangeError> {
        match self.events.try_send(event) {
            Err(mpsc::error::TrySendError::Full(_)) => {
                Err(unreachable("too many events lie unread"))
            }
            _ => Ok(()),
        }
    }

    /// Prepares for a new stream.
    fn start_over(&mut self) -> Result<(), ExchangeError> {
        (self.fresh, self.unsent) = (self.next_tag, 0);
        for market in self.watched.clone() {
            let request =
                Tagged { body: Request::Watch(market).encode().into(), ..Tagged::default() };
            self.add(Asked { request, watched: None, reply: oneshot::channel().0 });
        }
        self.tell(Event::Reconnected)
    }
}

/// A stream to a leader that has replaced the silent one of `term`.
async fn successor(
    group: &mut Group,
    term: u64,
    mut is_owed: watch::Receiver<bool>,
) -> Option<Stream> {
    loop {
        is_owed.wait_for(|owed| *owed).await.ok()?;
        if timeout(SUSPICIOUS_SILENCE, is_owed.changed()).await.is_err() {
            tokio::select! {
                found = group.find_leader(Some(term)) => if found.is_ok() {
                    return found.ok();
                },
                _ = is_owed.changed() => {}
            }
        }
    }
}
