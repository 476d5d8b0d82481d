//! The world's parts, and the queue of what is to happen to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use veil_desk::{CallId, Chain, Desk, Input, Outcome, Stream};
use veil_market::{
    Entry, ExchangeId, FromExchange, GatewayRequest, Parcel, SentOpen, SignedAnswer, SignedRequest,
    Time, ToExchange,
};
use veil_orders::testing::{Backup, MemoryLog};
use veil_protocol::{Action, Asset, Nullifier, PublicKey, Seed};

use crate::disk::Disk;
use crate::member::Member;
use crate::referee::Referee;
use crate::testimony::{Asked, Testimony};

/// The time that a message takes, in either direction.
pub(super) const HOP: Duration = Duration::from_millis(1);

pub struct World {
    pub(super) rng: StdRng,
    pub(super) now: Duration,
    pub(super) queue: BTreeMap<(Duration, u64), Happening>,
    pub(super) counter: u64,
    pub weather: Weather,
    pub(super) chain: Chain,
    pub(super) log: Sequencers,
    pub(super) exchanges: BTreeMap<ExchangeId, Exchange>,
    pub(super) traders: Vec<Trader>,
    pub(super) devices: Vec<Host>,
    pub(super) calls: BTreeMap<CallId, Made>,
    /// Those that any device has used, by their orders' ids.
    pub(super) request_ids: std::collections::BTreeSet<(PublicKey, veil_market::OrderId)>,
    pub(super) referee: Referee,
    pub(super) testimony: Testimony,
}

/// The chances, from 0 to 1, of what befalls each message to or from a desk.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    /// It is held for up to 300 ms, so that others pass it.
    pub delay: f64,
}

/// A folder of a phrase, and the program that runs its desk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Device(pub(super) usize);

#[derive(Clone)]
pub struct Answered {
    pub outcome: Outcome,
    pub is_repeat: bool,
    /// How many moves it lists.
    pub moves: usize,
    pub may_lack_moves: bool,
    /// How long after the call's arrival.
    pub after: Duration,
}

pub(super) struct Sequencers {
    pub memory: MemoryLog,
    /// The log's clock when the world began.
    pub began: Time,
    pub is_up: bool,
    /// What the next entry will have, and the exchange and term of each parcel among it.
    pub inbox: Vec<veil_orders::Input>,
    pub parcels: Vec<(ExchangeId, veil_market::Term)>,
    pub backup: Option<Backup>,
    pub are_gateways_up: bool,
    pub refuses_trades: bool,
    /// The gateways answer every look-up as if nothing had been spent.
    pub hides_spends: bool,
    pub spoils_receipts: bool,
    /// A look-up of more nullifiers gets no answer, as on a slow link.
    pub lookup_max: usize,
    /// How long the gateways take over a look-up.
    pub lookup_time: Duration,
    /// How many of the next fills that exchanges push are lost.
    pub lost_pushes: usize,
    /// The look-ups that have found a spend.
    pub fruitful_lookups: usize,
}

#[derive(Default)]
pub(super) struct Exchange {
    /// `None` is a member that is down.
    pub members: Vec<Option<Member>>,
    /// The member that last claimed a term, and when.
    pub claimant: Option<(usize, Duration)>,
    pub lies: Option<Lies>,
}

/// What a dishonest exchange has kept, to use against its traders.
#[derive(Default)]
pub(super) struct Lies {
    pub opens: Vec<SentOpen>,
    pub requests: Vec<Arc<SignedRequest>>,
    pub messages: Vec<(Device, FromExchange)>,
}

pub(super) struct Trader {
    pub seed: Seed,
    pub key: PublicKey,
    /// How a wallet hands each of them to its desk.
    pub deposits: Vec<Input>,
    /// What has come in by deposits, less what has been withdrawn.
    pub funds: BTreeMap<Asset, i128>,
    /// The first nullifier of each move or withdrawal that its devices have signed.
    pub actions: BTreeSet<Nullifier>,
}

pub(super) struct Host {
    pub trader: usize,
    pub folder: u64,
    pub disk: Disk,
    pub desk: Option<Desk>,
    /// Names this start. Messages for an earlier one are lost.
    pub start: u64,
    pub poll_at: Option<Duration>,
    pub is_online: bool,
    /// It is paused or asleep until then, and what comes for it lies unread.
    pub wakes: Duration,
    pub last_told_fill: u64,
    pub sync_time: Duration,
    /// How long its messages take, in either direction.
    pub distance: Duration,
    /// The processor time that its desk has taken.
    pub busy: Duration,
    pub messages: usize,
    pub gateway_requests: usize,
}

pub(super) struct Made {
    pub device: Device,
    pub asked: Asked,
    pub arrived: Duration,
    /// A pause puts it off.
    pub deadline: Duration,
    pub answered: Option<Answered>,
}

#[derive(Clone)]
pub(super) enum Happening {
    /// It reaches this start of the device.
    AtDesk(Device, u64, Box<Input>),
    Poll(Device),
    /// Its machine wakes, and its links come back.
    Wake(Device),
    Sync(Device, u64, u64),
    AtMember(Stream, Device, ToExchange),
    /// An entry reaches this start of a member, with the answers that it is to pass on.
    Follow(
        Stream,
        veil_market::MemberId,
        Arc<(Entry, Vec<SignedAnswer>, veil_market::SignedMoment)>,
    ),
    Parcel(Parcel),
    Request(GatewayRequest),
    Submit(Device, Box<Action>),
    LookUp(Device, u64, Vec<Nullifier>),
    Commit,
    Tick,
}

impl World {
    pub(super) fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    pub(super) fn after(&mut self, delay: Duration, happening: Happening) {
        let number = self.next_number();
        self.queue.insert((self.now + delay, number), happening);
    }

    /// Sends a message to or from `device`, through the weather.
    pub(super) fn send(&mut self, device: Device, happening: Happening) {
        let Weather { loss, repeat, delay } = self.weather;
        if !self.devices[device.0].is_online || self.rng.random_bool(loss) {
            return;
        }
        let again = self.rng.random_bool(repeat).then(|| happening.clone());
        for (happening, delay) in
            [(happening, delay)].into_iter().chain(again.map(|again| (again, 1.0)))
        {
            let held =
                if self.rng.random_bool(delay) { self.rng.random_range(0..300_000) } else { 0 };
            self.after(self.devices[device.0].distance + Duration::from_micros(held), happening);
        }
    }

    pub(super) fn send_to_desk(&mut self, device: Device, input: Input) {
        if self.log.lost_pushes > 0 && matches!(input, Input::Exchange(_, FromExchange::Fill(..))) {
            self.log.lost_pushes -= 1;
            return;
        }
        self.send(device, Happening::AtDesk(device, self.devices[device.0].start, Box::new(input)));
    }

    /// A stream's own state is never lost or passed, since the stream would break instead.
    pub(super) fn tell_desk(&mut self, device: Device, input: Input) {
        let Host { distance, start, .. } = self.devices[device.0];
        self.after(distance, Happening::AtDesk(device, start, Box::new(input)));
    }

    pub(super) fn devices_of(&self, trader: Option<&PublicKey>) -> Vec<Device> {
        let is_listening = |host: &Host| {
            host.desk.is_some()
                && host.is_online
                && trader.is_none_or(|key| self.traders[host.trader].key == *key)
        };
        (0..self.devices.len()).filter(|at| is_listening(&self.devices[*at])).map(Device).collect()
    }

    pub(super) fn trader_of(&self, device: Device) -> &Trader {
        &self.traders[self.devices[device.0].trader]
    }

    pub(super) fn member(&mut self, stream: Stream) -> Option<&mut Member> {
        self.exchanges.get_mut(&stream.exchange)?.members.get_mut(stream.member)?.as_mut()
    }

    pub(super) fn streams(&self) -> Vec<Stream> {
        let members = |(exchange, group): (&ExchangeId, &Exchange)| {
            let exchange = *exchange;
            (0..group.members.len()).map(move |member| Stream { exchange, member })
        };
        self.exchanges.iter().flat_map(members).collect()
    }

    /// What the log's clock shows now.
    pub(super) fn time(&self) -> Time {
        self.log.began + self.now
    }
}
