//! The answers that clients have yet to read, bounded for each client and in all.
//!
//! A stream past a bound is ended, and its client resends what it has no answer for. To stop reading
//! from it instead would only move the pile into the connection's buffers.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic::Status;
use veil_api::gateway::MESSAGE_ITEMS_MAX;
use veil_api::gateway::proto::{ActionAnswer, SubmitReply};
use veil_rpc::Client;

/// An answer takes up to about 400 bytes, so these are 26 MB and 200 MB.
const CLIENT_ANSWERS_MAX: usize = 1 << 16;
const ALL_ANSWERS_MAX: usize = 1 << 19;
/// A stream that keeps up never holds many more, and is spared when all the room is taken.
const SPARED_ANSWERS: usize = 64;
/// How long a stream may take nothing. The second applies while half of all the room is taken.
const PATIENCE: Duration = Duration::from_secs(60);
const CROWDED_PATIENCE: Duration = Duration::from_secs(1);

/// The counts of unread answers.
#[derive(Default)]
pub struct Unread {
    all: Arc<AtomicUsize>,
    /// By the address of each client's allowance, which its streams keep alive.
    by_client: Mutex<HashMap<usize, Weak<AtomicUsize>>>,
}

/// One stream's unread answers.
pub struct Outbox {
    answers: VecDeque<ActionAnswer>,
    /// When the stream last took any, or had none to take.
    taken_at: Instant,
    of_client: Arc<AtomicUsize>,
    of_all: Arc<AtomicUsize>,
}

impl Unread {
    pub fn outbox(&self, client: &Arc<Client>, now: Instant) -> Outbox {
        let mut by_client = self.by_client.lock();
        if by_client.len() == by_client.capacity() {
            by_client.retain(|_, count| count.strong_count() > 0);
        }
        let known = by_client.entry(Arc::as_ptr(client).addr()).or_default();
        let of_client = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&of_client);
        Outbox { answers: VecDeque::new(), taken_at: now, of_client, of_all: self.all.clone() }
    }
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn extend(&mut self, answers: impl ExactSizeIterator<Item = ActionAnswer>, now: Instant) {
        if self.is_empty() {
            self.taken_at = now;
        }
        for count in [&self.of_client, &self.of_all] {
            count.fetch_add(answers.len(), Relaxed);
        }
        self.answers.extend(answers);
    }

    pub fn take(&mut self, now: Instant) -> SubmitReply {
        let count = self.answers.len().min(MESSAGE_ITEMS_MAX);
        self.release(count);
        self.taken_at = now;
        let answers = self.answers.drain(..count).collect();
        self.answers.shrink_to(2 * self.answers.len() + SPARED_ANSWERS);
        SubmitReply { answers }
    }

    /// Fails if the stream must end.
    pub fn check(&self, now: Instant) -> Result<(), Status> {
        let (of_client, of_all) = (self.of_client.load(Relaxed), self.of_all.load(Relaxed));
        let is_full = of_client > CLIENT_ANSWERS_MAX || of_all > ALL_ANSWERS_MAX;
        let patience = if of_all > ALL_ANSWERS_MAX / 2 { CROWDED_PATIENCE } else { PATIENCE };
        let is_stuck = !self.is_empty() && now > self.taken_at + patience;
        if is_stuck || (is_full && self.answers.len() > SPARED_ANSWERS) {
            let advice = "too many answers are unread; read them as they come, and resend";
            return Err(Status::resource_exhausted(advice));
        }
        Ok(())
    }

    fn release(&self, answers: usize) {
        for count in [&self.of_client, &self.of_all] {
            count.fetch_sub(answers, Relaxed);
        }
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.release(self.answers.len());
    }
}

#[cfg(test)]
mod tests {
    use veil_rpc::Clients;

    use super::*;

    struct Gateway {
        clients: Clients,
        unread: Unread,
        now: Instant,
    }

    impl Gateway {
        fn new() -> Self {
            let clients = Clients::new(Default::default());
            Self { clients, unread: Unread::default(), now: Instant::now() }
        }

        fn stream(&self, client: u8, unread: usize) -> Outbox {
            let client = self.clients.get([10, 0, 0, client].into(), self.now).unwrap();
            let mut outbox = self.unread.outbox(&client, self.now);
            outbox.extend((0..unread).map(|_| ActionAnswer::default()), self.now);
            outbox
        }
    }

    #[test]
    fn one_clients_streams_share_a_bound_that_leaves_other_clients_alone() {
        let gateway = Gateway::new();
        let [mut first, second] = [(); 2].map(|()| gateway.stream(1, CLIENT_ANSWERS_MAX / 2));
        assert!(second.check(gateway.now).is_ok());
        let (third, other) = (gateway.stream(1, 100), gateway.stream(2, 100));
        assert!(third.check(gateway.now).is_err() && other.check(gateway.now).is_ok());
        first.take(gateway.now);
        assert!(third.check(gateway.now).is_ok());
    }

    #[test]
    fn many_clients_that_do_not_read_are_ended_and_one_that_reads_is_not() {
        let gateway = Gateway::new();
        let hoarders: Vec<_> = (0..9).map(|it| gateway.stream(it, CLIENT_ANSWERS_MAX)).collect();
        assert!(hoarders[8].check(gateway.now).is_err());
        assert!(gateway.stream(99, SPARED_ANSWERS).check(gateway.now).is_ok());

        let mut hoarders = hoarders;
        hoarders.truncate(5);
        let (mut reader, later) = (gateway.stream(99, 5000), gateway.now + 2 * CROWDED_PATIENCE);
        reader.take(later);
        assert!(hoarders[0].check(later).is_err() && reader.check(later).is_ok());
        drop((hoarders, reader));
        assert_eq!(gateway.unread.all.load(Relaxed), 0);
    }
}
