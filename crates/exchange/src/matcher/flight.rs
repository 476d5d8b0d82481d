//! Keeps what a leader has in flight within the sequencers' credit, and within its own window.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veil_api::limits::worth_sending;
use veil_market::{Command, PARCEL_WEIGHT_MAX, Parcel};
use veil_monitor::Stage;

use super::window::Window;
use crate::overload::Overload;

/// Declines and requests need no credit, so this bounds their weight.
const FREE_WEIGHT_MAX: usize = 2 * PARCEL_WEIGHT_MAX;
/// This many commands never wait for more. Their signatures would get no cheaper.
const GATHERED_MAX: usize = 64;

/// The parcels of a term that the log has not judged.
#[derive(Default)]
pub struct Flight {
    parcels: VecDeque<Sent>,
    /// The weight of their declines and requests.
    free_weight: usize,
    commands: usize,
    orders: usize,
    window: Window,
}

struct Sent {
    /// The number that follows its last command's.
    end: u64,
    commands: usize,
    orders: usize,
    free_weight: usize,
    at: Instant,
}

/// Hands the unused credit to the streams, which take it before they check an `Open`.
pub struct Permits {
    semaphore: Arc<Semaphore>,
    /// Those that are in the semaphore, or that streams hold.
    issued: usize,
}

impl Flight {
    pub fn has_room(&self) -> bool {
        self.free_weight < FREE_WEIGHT_MAX
    }

    /// Orders that are turned away may take only half of the room, so that they crowd nothing out.
    pub fn has_room_to_spare(&self) -> bool {
        self.free_weight < FREE_WEIGHT_MAX / 2
    }

    /// How many more orders its window allows.
    pub fn room_for_orders(&mut self, round_trip: Duration, now: Instant) -> usize {
        self.window.size(round_trip, now).saturating_sub(self.orders)
    }

    /// A small parcel costs the sequencers several times as much for each command, so parcels grow
    /// as they fall behind.
    pub fn is_worth_sending(&self, commands: usize) -> bool {
        commands >= worth_sending(self.commands).min(GATHERED_MAX)
    }

    pub fn send(&mut self, parcel: &Parcel, now: Instant) {
        let is_free = |command: &&Command| {
            matches!(command, Command::Decline { .. }) || command.request().is_some()
        };
        let free_weight = parcel.commands.iter().filter(is_free).map(Command::weight).sum();
        let commands = parcel.commands.len();
        let is_order = |command: &&Command| matches!(command, Command::Open(_));
        let orders = parcel.commands.iter().filter(is_order).count();
        let end = parcel.first + commands as u64;
        self.parcels.push_back(Sent { end, commands, orders, free_weight, at: now });
        self.free_weight += free_weight;
        self.commands += commands;
        self.orders += orders;
    }

    /// The commands below the number `next` have been judged.
    pub fn land(&mut self, next: u64, overload: &mut Overload, now: Instant) {
        while let Some(sent) = self.parcels.pop_front_if(|sent| sent.end <= next) {
            self.free_weight -= sent.free_weight;
            self.commands -= sent.commands;
            self.orders -= sent.orders;
            self.window.note_judged(sent.orders, now - sent.at, now);
            Stage::Leader.record_since(sent.at, sent.commands);
            overload.note_judged(sent.orders, now - sent.at, now);
        }
    }
}

impl Permits {
    pub fn new(semaphore: Arc<Semaphore>) -> Self {
        Self { semaphore, issued: 0 }
    }

    pub fn spend(&mut self, permit: OwnedSemaphorePermit) {
        self.issued -= permit.num_permits();
        permit.forget();
    }

    pub fn set_unused(&mut self, unused: usize) {
        if unused > self.issued {
            self.semaphore.add_permits(unused - self.issued);
            self.issued = unused;
        } else {
            self.issued -= self.semaphore.forget_permits(self.issued - unused);
        }
    }
}
