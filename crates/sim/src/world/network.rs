//! Links between machines, and the connections that share them. It behaves as TCP does: bytes arrive
//! in order or not at all, and those that meet a cut are sent again, at growing intervals.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;

use super::identity::MACHINES_MAX;
use super::{Machine, clock};

const WINDOW_BYTES: usize = 1 << 20;
const PACKET_BYTES: usize = 1448;
const FIRST_RETRY: Duration = Duration::from_millis(200);

pub(super) static NETWORK: Mutex<Network> = Mutex::new(Network {
    latency: Duration::ZERO,
    unpowered: [false; _],
    links: [const { [Link::OPEN; _] }; _],
    pipes: BTreeMap::new(),
    connections: 0,
});

pub(super) struct Network {
    latency: Duration,
    unpowered: [bool; MACHINES_MAX],
    links: [[Link; MACHINES_MAX]; MACHINES_MAX],
    pipes: BTreeMap<PipeId, Pipe>,
    connections: usize,
}

/// What a link carries in one direction, for all its connections together.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub bytes_per_s: u32,
    /// How long a queue each busy connection builds in front of it. All others wait in that queue too.
    pub queue: Duration,
}

impl Capacity {
    pub const GIGABIT: Self = Self { bytes_per_s: 125_000_000, queue: Duration::from_millis(10) };
}

/// From one machine to another.
struct Link {
    cuts: u32,
    capacity: Capacity,
    busy_until: Duration,
}

impl Link {
    const OPEN: Self = Self { cuts: 0, capacity: Capacity::GIGABIT, busy_until: Duration::ZERO };
}

/// The two directions of a connection differ in the lowest bit.
pub(super) type PipeId = usize;

/// One direction of a connection.
pub(super) struct Pipe {
    pub from: Machine,
    pub to: Machine,
    pub unsent: VecDeque<u8>,
    pub received: VecDeque<u8>,
    pub writer: Option<Waker>,
    pub reader: Option<Waker>,
    /// What the writer wants sent after the last byte.
    pub last_word: Option<End>,
    /// What has arrived of that.
    pub end: Option<End>,
    pub has_reader: bool,
    /// Whether a firewall has forgotten the connection, and drops its packets.
    pub is_forgotten: bool,
    on_the_way: VecDeque<(Duration, Result<Vec<u8>, End>)>,
    bytes_on_the_way: usize,
    retry_after: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Closed,
    Reset,
}

/// The time that a packet takes from any machine to any other, give or take a half.
pub fn set_latency(latency: Duration) {
    NETWORK.lock().latency = latency;
}

/// Adds or removes one cut of the way from `from` to `to`.
pub fn set_cut(from: Machine, to: Machine, is_cut: bool) {
    let cuts = &mut NETWORK.lock().links[from.0][to.0].cuts;
    *cuts = if is_cut { *cuts + 1 } else { *cuts - 1 };
}

pub fn set_capacity(from: Machine, to: Machine, capacity: Capacity) {
    NETWORK.lock().links[from.0][to.0].capacity = capacity;
}

/// Breaks the connections between the machines that `picks`, and loses what is on its way. Both ends
/// learn of it at once if `is_announced`, and otherwise never.
pub fn break_connections(mut picks: impl FnMut(Machine, Machine) -> bool, is_announced: bool) {
    let mut network = NETWORK.lock();
    let calls = network.pipes.iter().filter(|(id, pipe)| *id % 2 == 0 && picks(pipe.from, pipe.to));
    let picked: Vec<_> = calls.flat_map(|(id, _)| [*id, id ^ 1]).collect();
    for id in picked {
        network.pipe(id).is_forgotten = true;
        if is_announced {
            network.finish(id, End::Reset);
        }
    }
}

pub(super) fn set_powered(machine: Machine, is_powered: bool) {
    NETWORK.lock().unpowered[machine.0] = !is_powered;
}

impl Network {
    /// Returns the caller's direction.
    pub fn connect(&mut self, caller: Machine, callee: Machine) -> PipeId {
        let id = 2 * self.connections;
        self.connections += 1;
        self.pipes.extend([(id, Pipe::new(caller, callee)), (id ^ 1, Pipe::new(callee, caller))]);
        id
    }

    pub fn pipe(&mut self, id: PipeId) -> &mut Pipe {
        self.pipes.get_mut(&id).expect("a connection stays while either end is open")
    }

    pub fn is_passable(&self, from: Machine, to: Machine) -> bool {
        self.links[from.0][to.0].cuts == 0 && !self.unpowered[to.0]
    }

    /// Queues `bytes` on a link, and returns when they reach its other end.
    pub fn transmit(&mut self, from: Machine, to: Machine, bytes: usize) -> Duration {
        let link = &mut self.links[from.0][to.0];
        let sending = Duration::from_secs(bytes as u64) / link.capacity.bytes_per_s;
        link.busy_until = link.busy_until.max(clock::now()) + sending;
        link.busy_until + self.latency.mul_f64(rand::random_range(0.5..1.5))
    }

    /// Closes the end that writes to pipe `id`.
    pub fn close(&mut self, id: PipeId) {
        self.pipe(id).last_word = Some(End::Closed);
        self.send(id);
        self.pipe(id ^ 1).has_reader = false;
        if !self.pipe(id).has_reader {
            self.pipes.remove(&id);
            self.pipes.remove(&(id ^ 1));
        }
    }

    /// Sends as much of pipe `id` as its windows allow.
    pub fn send(&mut self, id: PipeId) {
        let Pipe { from, to, .. } = *self.pipe(id);
        if self.unpowered[from.0] {
            let pipe = self.pipe(id);
            (pipe.unsent, pipe.last_word) = Default::default();
        }
        let Capacity { bytes_per_s, queue } = self.links[from.0][to.0].capacity;
        let queue_bytes = (queue + 2 * self.latency).as_secs_f64() * f64::from(bytes_per_s);
        // A millisecond's worth at a time, to keep the number of events down.
        let most = PACKET_BYTES.max(bytes_per_s as usize / 1000);
        loop {
            let pipe = self.pipe(id);
            let window = WINDOW_BYTES.saturating_sub(pipe.received.len()).min(queue_bytes as usize);
            let packet = match pipe.unsent.len().min(most) {
                0 if pipe.last_word.is_some() => pipe.last_word.take().map(Err),
                length @ 1.. if pipe.bytes_on_the_way < window => {
                    Some(Ok(pipe.unsent.drain(..length).collect::<Vec<_>>()))
                }
                _ => None,
            };
            let Some(packet) = packet else { return };
            let length = packet.as_ref().map_or(0, Vec::len);
            let arrival = self.transmit(from, to, length);
            let pipe = self.pipe(id);
            if pipe.on_the_way.is_empty() {
                clock::at(arrival, move || NETWORK.lock().deliver(id));
            }
            pipe.on_the_way.push_back((arrival, packet));
            pipe.bytes_on_the_way += length;
            pipe.wake_writer();
        }
    }

    fn deliver(&mut self, id: PipeId) {
        let Some(&Pipe { from, to, is_forgotten: false, .. }) = self.pipes.get(&id) else { return };
        let (now, is_passable) = (clock::now(), self.is_passable(from, to));
        let pipe = self.pipe(id);
        if !is_passable {
            clock::at(now + pipe.retry_after, move || NETWORK.lock().deliver(id));
            pipe.retry_after *= 2;
            return;
        }
        pipe.retry_after = FIRST_RETRY;
        while let Some((_, packet)) = self.pipe(id).on_the_way.pop_front_if(|(at, _)| *at <= now) {
            match packet {
                Ok(bytes) => self.take_in(id, bytes),
                Err(end) => self.finish(id, end),
            }
        }
        if let Some((next, _)) = self.pipe(id).on_the_way.front() {
            clock::at(*next, move || NETWORK.lock().deliver(id));
        }
        self.send(id);
    }

    fn take_in(&mut self, id: PipeId, bytes: Vec<u8>) {
        let pipe = self.pipe(id);
        pipe.bytes_on_the_way -= bytes.len();
        if pipe.has_reader {
            pipe.received.extend(bytes);
            return pipe.wake_reader();
        }
        let back = self.pipe(id ^ 1);
        (back.unsent, back.last_word) = (VecDeque::new(), Some(End::Reset));
        self.send(id ^ 1);
    }

    fn finish(&mut self, id: PipeId, end: End) {
        let pipe = self.pipe(id);
        pipe.end = pipe.end.filter(|earlier| *earlier == End::Reset).or(Some(end));
        pipe.wake_reader();
        self.pipe(id ^ 1).wake_writer();
    }
}

impl Pipe {
    fn wake_reader(&mut self) {
        self.reader.take().inspect(|_| self.to.wake()).into_iter().for_each(Waker::wake);
    }

    fn wake_writer(&mut self) {
        self.writer.take().inspect(|_| self.from.wake()).into_iter().for_each(Waker::wake);
    }

    fn new(from: Machine, to: Machine) -> Self {
        Self {
            from,
            to,
            unsent: VecDeque::new(),
            received: VecDeque::new(),
            writer: None,
            reader: None,
            last_word: None,
            end: None,
            has_reader: true,
            is_forgotten: false,
            on_the_way: VecDeque::new(),
            bytes_on_the_way: 0,
            retry_after: FIRST_RETRY,
        }
    }
}
