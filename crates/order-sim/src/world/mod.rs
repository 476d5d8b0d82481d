//! Builds a world, and lets time pass in it.

mod devices;
mod exchanges;
mod funds;
mod lying;
mod sequencers;
mod settling;
mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use veil_desk::Chain;
use veil_market::{Directory, ExchangeId};
use veil_protocol::RollupState;

pub use self::state::{Answered, Device, Weather, World};
use self::state::{Exchange, Happening, Sequencers};
use crate::chain::{BLOCK_TIME, log_and_charter};

/// The log writes an entry and the books look at their clocks at least this often.
const TICK: Duration = Duration::from_millis(100);

impl World {
    /// A world whose `exchanges`, numbered from 0, each have a leader and a standby. One seed in four
    /// stays at the first format level.
    pub fn new(seed: u64, exchanges: u32) -> Self {
        Self::at_level(seed, exchanges, if seed % 4 == 3 { 1 } else { 2 })
    }

    pub fn at_level(seed: u64, exchanges: u32, level: u32) -> Self {
        Self::within(veil_orders::Limits::default(), seed, exchanges, level)
    }

    pub fn within(limits: veil_orders::Limits, seed: u64, exchanges: u32, level: u32) -> Self {
        let (mut memory, charter) = log_and_charter(level, limits);
        memory.commit((level > 1).then_some(veil_orders::Input::Level(level)));
        let ids = Vec::from_iter((0..exchanges).map(ExchangeId));
        let mut world = Self {
            rng: StdRng::seed_from_u64(seed),
            now: Duration::ZERO,
            queue: BTreeMap::new(),
            counter: 0,
            weather: Weather::default(),
            chain: Chain {
                charter: charter.into(),
                height: memory.rollup.height,
                height_max: None,
                settled: RollupState::empty(),
                block_time: BLOCK_TIME,
                directory: Directory { spread: ids.clone(), ..Directory::default() },
                exchanges: ids.clone(),
                rules: Vec::new(),
                decimals: memory.rollup.decimals.clone(),
                move_key: Some(memory.move_key.public()),
            },
            log: Sequencers {
                began: memory.now,
                memory,
                is_up: true,
                inbox: Vec::new(),
                parcels: Vec::new(),
                backup: None,
                are_gateways_up: true,
                refuses_trades: false,
                hides_spends: false,
                spoils_receipts: false,
                lookup_max: usize::MAX,
                lookup_time: Duration::ZERO,
                lost_pushes: 0,
                fruitful_lookups: 0,
            },
            exchanges: BTreeMap::new(),
            traders: Vec::new(),
            devices: Vec::new(),
            calls: BTreeMap::new(),
            request_ids: Default::default(),
            referee: Default::default(),
            testimony: Default::default(),
        };
        for id in ids {
            world
                .exchanges
                .insert(id, Exchange { members: vec![None, None], ..Exchange::default() });
        }
        world.streams().into_iter().for_each(|stream| world.start_member(stream));
        world.after(Duration::ZERO, Happening::Tick);
        world.run(TICK / 2);
        world
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.queue.first_key_value().is_some_and(|((time, _), _)| *time <= end) {
            self.step();
        }
        self.now = end;
    }

    /// Lets the next thing happen. There always is one.
    pub fn step(&mut self) {
        let ((time, _), happening) = self.queue.pop_first().expect("a tick is always due");
        self.now = time;
        match happening {
            Happening::AtDesk(device, start, input) => self.at_desk(device, start, *input),
            Happening::Poll(device) => self.poll(device),
            Happening::Wake(device) => self.set_online(device, true),
            Happening::Sync(device, start, number) => self.finish_sync(device, start, number),
            Happening::AtMember(stream, device, message) => self.at_member(stream, device, message),
            Happening::Follow(stream, member, news) => self.follow(stream, member, &news),
            Happening::Parcel(parcel) => self.take_parcel(parcel),
            Happening::Request(signed) => self.take_request(signed),
            Happening::Submit(device, action) => self.submit(device, *action),
            Happening::LookUp(device, number, nullifiers) => {
                self.look_up(device, number, &nullifiers)
            }
            Happening::Commit => {
                self.commit();
            }
            Happening::Tick => {
                self.after(TICK, Happening::Tick);
                self.tend_exchanges();
                self.tell_lies();
                self.commit();
            }
        }
    }
}
