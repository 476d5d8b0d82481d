//! Gives each call what the table's entries say to it, in order. It never waits for a caller.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::mpsc;
use veil_api::orders::{FromLog, Packed};
use veil_market::{Answer, Ask, ExchangeId, Reply, Request, SignedAnswer, Time};
use veil_monitor::Stage;

use super::edition::{Edition, Leaf, Readers, Signed};
use crate::core::{AppliedEntry, Bulletin, CallId, CallVerdict};
use crate::node::Node;
use crate::subscription::{Interest, Post, Subscriber};

/// The entries that are written out side by side.
const AT_ONCE: usize = 64;
/// The posts that may wait among those. Each request brings two, and they must not keep entries back.
const BEGUN_MAX: usize = 4096;
/// Waking a worker costs as much as writing this many events.
const WRITTEN_IN_PLACE_MAX: usize = 8;

pub struct Publisher {
    node: Arc<Node>,
    subscribers: BTreeMap<CallId, Subscriber>,
    /// Those of them that follow an exchange, and those that have or want its term.
    members: BTreeSet<CallId>,
    /// Those that wait for a sweep, by their trader.
    sweepers: BTreeSet<([u8; 32], CallId)>,
    /// The call that has claimed or resumed each exchange's term.
    leaders: BTreeMap<ExchangeId, CallId>,
}

/// A post, once any writing for it has begun.
enum Begun {
    Writing(BoxFuture<'static, Edition>),
    Other(Post, Arc<Readers>),
}

impl Publisher {
    pub fn new(node: Arc<Node>) -> Self {
        Self {
            node,
            subscribers: BTreeMap::new(),
            members: BTreeSet::new(),
            sweepers: BTreeSet::new(),
            leaders: BTreeMap::new(),
        }
    }

    pub async fn run(mut self, mut posted: mpsc::UnboundedReceiver<Post>) -> Infallible {
        let (mut posts, mut begun) = (Vec::new(), VecDeque::new());
        loop {
            let room = room_after(&begun);
            tokio::select! {
                biased;
                edition = first_edition(&mut begun) => {
                    begun.pop_front();
                    self.deliver(edition);
                }
                1.. = posted.recv_many(&mut posts, room) => {
                    let readers = Arc::new(self.readers(&begun, &posts));
                    begun.extend(posts.drain(..).map(|post| self.begin(post, &readers)));
                }
            }
            while let Some(Begun::Other(post, readers)) =
                begun.pop_front_if(|first| matches!(first, Begun::Other(..)))
            {
                self.take(post, &readers);
            }
        }
    }

    fn begin(&self, post: Post, readers: &Arc<Readers>) -> Begun {
        match post {
            Post::Bulletin(Bulletin::Applied(entry))
                if entry.applied.event_count() > WRITTEN_IN_PLACE_MAX =>
            {
                Begun::Writing(self.write_on_worker(*entry, readers.clone()))
            }
            post => Begun::Other(post, readers.clone()),
        }
    }

    /// It counts those who subscribe in `begun` or `posts`.
    fn readers(&self, begun: &VecDeque<Begun>, posts: &[Post]) -> Readers {
        let waiting = begun.iter().filter_map(|begun| match begun {
            Begun::Other(post, _) => Some(post),
            Begun::Writing(_) => None,
        });
        let joining = waiting.chain(posts).filter_map(|post| match post {
            Post::Subscribe(_, subscriber) => Some(subscriber),
            _ => None,
        });
        let mut readers = Readers::default();
        for subscriber in self.members.iter().map(|call| &self.subscribers[call]).chain(joining) {
            match subscriber.interest {
                Interest::Follow(exchange) => _ = readers.following.insert(exchange),
                Interest::Lead { exchange, .. } => _ = readers.leading.insert(exchange),
                Interest::Answers(_) | Interest::Result => {}
            }
        }
        readers
    }

    fn write_on_worker(
        &self,
        entry: AppliedEntry,
        readers: Arc<Readers>,
    ) -> BoxFuture<'static, Edition> {
        let (node, since) = (self.node.clone(), Instant::now());
        self.node.workers.run_first(move || write(&node, entry, &readers, since)).boxed()
    }

    fn take(&mut self, post: Post, readers: &Readers) {
        match post {
            Post::Bulletin(Bulletin::Applied(entry)) => {
                self.deliver(write(&self.node, *entry, readers, Instant::now()));
            }
            Post::Bulletin(Bulletin::Tell(call, news)) => {
                self.send(call, Packed::new(&news), Time(0))
            }
            Post::Bulletin(Bulletin::Resumed(call, exchange)) => {
                self.leaders.insert(exchange, call);
            }
            Post::Bulletin(Bulletin::Close(call)) => self.close(call),
            Post::Subscribe(call, subscriber) => {
                match &subscriber.interest {
                    Interest::Follow(_) | Interest::Lead { .. } => _ = self.members.insert(call),
                    Interest::Answers(signed) if matches!(signed.request.ask, Ask::Sweep(_)) => {
                        _ = self.sweepers.insert((signed.request.trader.0, call))
                    }
                    Interest::Answers(_) | Interest::Result => {}
                }
                self.subscribers.insert(call, subscriber);
            }
            Post::Reset => *self = Self::new(self.node.clone()),
        }
    }

    fn deliver(&mut self, Edition { time, for_followers, signed }: Edition) {
        match signed {
            Some(Ok(signed)) => self.deliver_signed(signed, time),
            Some(Err(calls)) => calls.into_iter().for_each(|call| self.close(call)),
            None => {}
        }
        let message_for = |call: &CallId| match &self.subscribers[call].interest {
            Interest::Follow(exchange) => Some((*call, for_followers.get(exchange)?.clone())),
            _ => None,
        };
        for (call, message) in Vec::from_iter(self.members.iter().filter_map(message_for)) {
            self.send(call, message, time);
        }
    }

    fn deliver_signed(&mut self, signed: Signed, time: Time) {
        signed.verdicts.iter().for_each(|verdict| self.report(verdict, time));
        self.answer_askers(&signed, time);
        for (exchange, message) in signed.for_leaders {
            if let Some(&leader) = self.leaders.get(&exchange) {
                self.send(leader, message, time);
            }
        }
        if let Some((calls, listing)) = signed.listing {
            calls.into_iter().for_each(|call| self.send(call, listing.clone(), time));
        }
        if let Some(receipt) = &signed.last_receipt {
            self.node.witnesses.spread_if_later(receipt);
        }
    }

    fn report(&mut self, &CallVerdict { call, weight, fault, .. }: &CallVerdict, time: Time) {
        match self.subscribers.get(&call).map(|subscriber| &subscriber.interest) {
            Some(&Interest::Lead { exchange, ref window }) => {
                window.add_permits(weight);
                let was_claim = self.leaders.get(&exchange) != Some(&call);
                match fault {
                    Some(fault) => self.send(call, Packed::new(&FromLog::Fault(fault)), time),
                    None => _ = self.leaders.insert(exchange, call),
                }
                if was_claim && fault.is_some() {
                    self.close(call);
                }
            }
            Some(Interest::Result) => self.send(call, Packed::new(&fault), time),
            _ => {}
        }
    }

    fn answer_askers(&mut self, signed: &Signed, time: Time) {
        let mut due = BTreeMap::<CallId, Vec<SignedAnswer>>::new();
        let is_reply = |signed: &SignedAnswer| matches!(signed.answer, Answer::Replied { .. });
        for leaf in &signed.answers {
            let trader = leaf.answer.trader().0;
            let sweepers = self.sweepers.range((trader, 0)..=(trader, CallId::MAX));
            let others = sweepers.map(|(_, call)| call).filter(|call| leaf.call != Some(**call));
            for call in leaf.call.iter().chain(others) {
                let interest = self.subscribers.get(call).map(|subscriber| &subscriber.interest);
                let Some(Interest::Answers(asked)) = interest else { continue };
                let has_reply =
                    due.get(call).and_then(|answers| answers.last()).is_some_and(is_reply);
                if !has_reply && (leaf.call == Some(*call) || reports_on(leaf, &asked.request)) {
                    let answer = signed.tree.attach(leaf.index, leaf.answer.clone(), signed.stamp);
                    due.entry(*call).or_default().push(answer);
                }
            }
        }
        for (call, answers) in due {
            self.send(call, Packed::new(&answers), time);
            if answers.last().is_some_and(is_reply) {
                self.close(call);
            }
        }
    }

    fn send(&mut self, call: CallId, message: Packed, time: Time) {
        if self.subscribers.get(&call).is_some_and(|subscriber| !subscriber.send(message, time)) {
            self.close(call);
        }
    }

    fn close(&mut self, call: CallId) {
        self.members.remove(&call);
        if let Some(Subscriber { interest: Interest::Answers(signed), .. }) =
            self.subscribers.remove(&call)
        {
            self.sweepers.remove(&(signed.request.trader.0, call));
        }
    }
}

fn write(node: &Node, entry: AppliedEntry, readers: &Readers, since: Instant) -> Edition {
    let signed = entry.callers.as_ref().map_or(0, |_| entry.applied.event_count());
    let edition = Edition::write(entry, readers, &node.receipt_signer);
    Stage::Signing.record_since(since, signed);
    edition
}

/// How many more posts can be begun, even if all are entries.
fn room_after(begun: &VecDeque<Begun>) -> usize {
    let writing = begun.iter().filter(|it| matches!(it, Begun::Writing(_))).count();
    (AT_ONCE - writing).min(BEGUN_MAX - begun.len())
}

async fn first_edition(begun: &mut VecDeque<Begun>) -> Edition {
    match begun.front_mut() {
        Some(Begun::Writing(edition)) => edition.await,
        _ => std::future::pending().await,
    }
}

/// Whether `leaf` reports the work of `sweep`. That may take several entries, and an earlier copy of
/// the request may have begun it.
fn reports_on(leaf: &Leaf, sweep: &Request) -> bool {
    match (&sweep.ask, &leaf.answer) {
        (_, Answer::Replied { nonce, reply: Reply::Swept { .. }, .. }) => *nonce == sweep.nonce,
        (Ask::Sweep(market), Answer::Ended(ended)) if leaf.call.is_none() => {
            let pair = ended.row.as_ref().map(|row| row.ticket.order.market.pair());
            market.is_none() || pair == *market
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_come_and_go_keep_no_entry_from_the_workers() {
        let entry = || Begun::Writing(std::future::pending().boxed());
        let close = |call| Begun::Other(Post::Bulletin(Bulletin::Close(call)), Arc::default());
        let mut begun = VecDeque::from_iter([entry()].into_iter().chain((0..1000).map(close)));
        assert_eq!(room_after(&begun), AT_ONCE - 1);
        begun.extend((1..AT_ONCE).map(|_| entry()));
        assert_eq!(room_after(&begun), 0);
    }
}
