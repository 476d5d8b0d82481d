//! The engine as a replicated state machine. Its log entries and snapshots are encrypted.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use veil_api::exchange::{Event, OrderId, Rejection, Report};
use veil_disk::DataKey;
use veil_protocol::{ChainId, Encoded, Fee, Format, before_schnorr};
use veil_replication::{Saved, SnapshotJob, StateMachine, snapshot_job};

use crate::engine::{Command, Effects, Engine, EngineV2, EngineV3, OrderKey};
use crate::snapshot::Pieces;
use crate::stopwatch::{Stopwatch, Witness};

/// One entry of the log.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// With the leader's time of day, in milliseconds since 1970, which moves the engine's clock.
    Commands { wall_ms: u64, commands: Vec<Command> },
    /// [`Self::OldBook`], as release 0.3.0 encoded an engine.
    OldBookV2 { first: bool, last: bool, part: Vec<u8> },
    /// The same, as an entry of version 3 encoded one.
    OldBookV3 { first: bool, last: bool, part: Vec<u8> },
    /// Part of an encoded engine that holds the book of release 0.1.0 or 0.2.0.
    OldBook { first: bool, last: bool, part: Vec<u8> },
    /// With the engine's time as the leader has measured it. The time of day only dates fills.
    Timed { now: u64, wall_ms: u64, commands: Vec<Command> },
    /// The first of a run. Without `now`, the time of day moves the clock.
    Start { run: u64, now: Option<u64>, wall_ms: u64, commands: Vec<Command> },
}

/// All that the members replicate.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct State {
    pub engine: Engine,
    /// Whether the engine started from the book of an earlier release.
    pub has_old_book: bool,
    old_book_parts: Vec<u8>,
}

/// What one entry did.
#[derive(Default)]
pub struct Applied {
    /// One for each command.
    pub results: Vec<Result<Vec<OrderId>, Rejection>>,
    pub effects: Effects,
    /// The engine's clock.
    pub now: u64,
    /// Of the orders that it touched or asked about, those that have come to rest or ended.
    pub reports: Vec<(OrderKey, Result<Report, Rejection>)>,
}

/// What the machine shares with the rest of its member.
pub struct Shared {
    pub state: Mutex<State>,
    /// The engine's, for checks that should not wait for it.
    pub fee: Mutex<Fee>,
    /// The entries that this member has proposed lately, which its engine need not decrypt again.
    pub proposed: Mutex<VecDeque<(Bytes, Entry)>>,
    pub witness: Mutex<Witness>,
    pub chain: ChainId,
    pub key: DataKey,
    /// Since this member started.
    pub fills: AtomicU64,
    pub rejections: AtomicU64,
}

pub struct Machine {
    shared: Arc<Shared>,
    /// Encoded.
    initial: Vec<u8>,
    /// Stays empty.
    growing_dir: PathBuf,
}

impl Encoded for Entry {
    const FORMAT: Format = Format {
        name: "exchange's log entry",
        version: 4,
        bytes_max: veil_replication::COMMAND_BYTES_MAX,
    };

    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        match version {
            2 => borsh::to_vec(&before_schnorr(|| Self::try_from_slice(body)).ok()?).ok(),
            3 => Some(body.into()),
            _ => None,
        }
    }
}

impl Encoded for State {
    const FORMAT: Format = Format { name: "order book", version: 4, bytes_max: usize::MAX };

    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        match version {
            2 => borsh::to_vec(&before_schnorr(|| Self::stored_as::<EngineV2>(body))?).ok(),
            3 => borsh::to_vec(&Self::stored_as::<EngineV3>(body)?).ok(),
            _ => None,
        }
    }
}

impl Shared {
    pub fn new(engine: Engine, chain: ChainId, key: DataKey) -> Arc<Self> {
        let fee = engine.fee().into();
        let state = State { engine, has_old_book: false, old_book_parts: Vec::new() }.into();
        Arc::new(Self {
            state,
            fee,
            proposed: Mutex::default(),
            witness: Mutex::default(),
            chain,
            key,
            fills: 0.into(),
            rejections: 0.into(),
        })
    }

    pub fn encrypt(&self, entry: &Entry) -> Bytes {
        let length = 1 + borsh::object_length(entry).unwrap_or(0);
        let mut sealed = Vec::with_capacity(length + DataKey::OVERHEAD);
        self.key.seal_onto(&mut sealed, &self.context::<Entry>(), |it| entry.encode_onto(it));
        sealed.into()
    }

    fn decrypt(&self, bytes: &[u8]) -> io::Result<Entry> {
        Entry::decode(&self.open(&self.context::<Entry>(), bytes)?).map_err(io::Error::other)
    }

    /// A failure is not damage, which the checksums of the log or snapshot would have found first.
    fn open(&self, context: &[u8], bytes: &[u8]) -> io::Result<Vec<u8>> {
        let wrong_key = |error| format!("{error}; give every member the exchange's own data key");
        self.key.open(context, bytes).map_err(wrong_key).map_err(io::Error::other)
    }

    fn pieces<'a>(&'a self, dir: &'a Path) -> Pieces<'a> {
        Pieces { dir, key: &self.key, context: self.context::<State>() }
    }

    fn context<T: Encoded>(&self) -> Vec<u8> {
        [&self.chain.0, T::FORMAT.name.as_bytes()].concat()
    }
}

impl State {
    fn stored_as<Stored: BorshDeserialize + Into<Engine>>(body: &[u8]) -> Option<Self> {
        let (engine, has_old_book, old_book_parts) =
            borsh::from_slice::<(Stored, _, _)>(body).ok()?;
        Some(Self { engine: engine.into(), has_old_book, old_book_parts })
    }

    fn for_saving(&self) -> Self {
        let (engine, old_book_parts) = (self.engine.for_saving(), self.old_book_parts.clone());
        Self { engine, old_book_parts, ..*self }
    }

    fn apply(&mut self, commands: Vec<Command>) -> Applied {
        let engine = &mut self.engine;
        let results = commands.into_iter().map(|command| engine.apply(command)).collect();
        let mut effects = engine.take_effects();
        let mut asked = std::mem::take(&mut effects.touched);
        asked.sort_unstable_by(|a, b| a.id.cmp(&b.id).then_with(|| a.trader.cmp(&b.trader)));
        asked.dedup();
        let reports = asked.into_iter().filter_map(|key| Some((key, engine.report(&key)?)));
        Applied { results, effects, now: engine.now(), reports: reports.collect() }
    }

    /// A leader that dies midway leaves some parts behind, and the next starts again.
    fn add_old_book<Stored: BorshDeserialize + Into<Engine>>(
        &mut self,
        first: bool,
        last: bool,
        part: &[u8],
    ) -> io::Result<Applied> {
        if first {
            self.old_book_parts.clear();
        }
        self.old_book_parts.extend(part);
        if last {
            self.engine =
                borsh::from_slice::<Stored>(&std::mem::take(&mut self.old_book_parts))?.into();
            self.has_old_book = true;
        }
        Ok(Applied::default())
    }
}

impl Machine {
    pub fn new(shared: Arc<Shared>, growing_dir: PathBuf) -> Self {
        let initial = shared.state.lock().encode();
        Self { shared, initial, growing_dir }
    }
}

impl StateMachine for Machine {
    type Output = Applied;

    async fn apply(&mut self, _index: u64, entry: Bytes) -> io::Result<Applied> {
        let own = self.shared.proposed.lock().pop_front_if(|(sealed, _)| *sealed == entry);
        let entry = own.map_or_else(|| self.shared.decrypt(&entry), |(_, own)| Ok(own))?;
        let mut state = self.shared.state.lock();
        let applied = match entry {
            Entry::Commands { wall_ms, commands } => {
                state.engine.pass_time(wall_ms);
                state.apply(commands)
            }
            Entry::Timed { now, wall_ms, commands } => {
                state.engine.set_time(now, wall_ms);
                state.apply(commands)
            }
            Entry::Start { run, now, wall_ms, commands } => {
                state.engine.start_run(run);
                match now {
                    Some(now) => state.engine.set_time(now, wall_ms),
                    None => state.engine.pass_time(wall_ms),
                }
                state.apply(commands)
            }
            Entry::OldBookV3 { first, last, part } => {
                state.add_old_book::<EngineV3>(first, last, &part)?
            }
            Entry::OldBookV2 { first, last, part } => {
                before_schnorr(|| state.add_old_book::<EngineV2>(first, last, &part))?
            }
            Entry::OldBook { first, last, part } => {
                state.add_old_book::<Engine>(first, last, &part)?
            }
        };
        *self.shared.fee.lock() = state.engine.fee();
        let time = Stopwatch { ms: state.engine.now(), at: Instant::now() };
        self.shared.witness.lock().note_applied(time);
        let sides =
            applied.effects.events.iter().filter(|(_, event)| matches!(event, Event::Filled(_)));
        self.shared.fills.fetch_add(sides.count() as u64 / 2, Relaxed);
        let rejected = applied.results.iter().filter(|result| result.is_err()).count()
            + applied.effects.steps.iter().filter(|result| result.is_err()).count();
        self.shared.rejections.fetch_add(rejected as u64, Relaxed);
        Ok(applied)
    }

    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        let (shared, state) = (self.shared.clone(), self.shared.state.lock().for_saving());
        Ok(snapshot_job(move |dir| async move {
            shared.pieces(&dir).write(&state)?;
            Ok(Saved::default())
        }))
    }

    async fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        let open = |context: &[u8], piece: &[u8]| self.shared.open(context, piece);
        let saved = snapshot.map(|dir| self.shared.pieces(dir).read(open)).transpose()?;
        let state =
            State::decode(saved.as_ref().unwrap_or(&self.initial)).map_err(io::Error::other)?;
        *self.shared.fee.lock() = state.engine.fee();
        let time = Stopwatch { ms: state.engine.now(), at: Instant::now() };
        self.shared.witness.lock().note_applied(time);
        *self.shared.state.lock() = state;
        Ok(())
    }

    fn growing_dir(&self) -> PathBuf {
        self.growing_dir.clone()
    }
}
