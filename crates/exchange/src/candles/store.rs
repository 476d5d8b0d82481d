//! The candles on disk.
//!
//! A *period* of 32 days has a folder, with a sparse file for each market. That has a *slot* for each
//! day, then for each hour, then for each minute. Nothing is synced, as that would hold up the nodes
//! that share the disk. So each slot has a checksum, and a day or an hour has a digest of its minutes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable::at;
use veil_market::{Market, Pair, Term, Time};
use veil_protocol::Asset;

use super::candle::{Candle, DAY, HOUR, Minutes, minute_of, start_of};
use super::config::CandlesConfig;

pub const PERIOD: Minutes = 32 * DAY;
/// The current one, and a year before it.
pub const PERIODS_KEPT: usize = 13;
/// It holds the format's version.
const PERIOD_PREFIX: &str = "v1-";
/// It names the last term that this member led while it had all candles.
const LED: &str = "led";
const SLOT_BYTES: usize = 88;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Tier {
    Days,
    Hours,
    Minutes,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    pub candle: Candle,
    /// The sum of the CRC-32 of each of its minutes' candles.
    pub digest: u32,
}

/// `count` slots of one period.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub tier: Tier,
    pub start: Minutes,
    pub count: u16,
}

pub struct Store {
    dir: PathBuf,
    reserve_bytes: u64,
    /// Candles have been lost here, which another member may have.
    pub has_loss: bool,
    /// The day on which it last dropped samples from the future, and the latest that it may have since.
    swept: Option<(Minutes, Time)>,
}

impl Tier {
    pub fn length(self) -> Minutes {
        match self {
            Self::Days => DAY,
            Self::Hours => HOUR,
            Self::Minutes => 1,
        }
    }

    /// Its slots in the hour, day or period of this `length` that holds `minute`.
    pub fn around(self, minute: Minutes, length: Minutes) -> Span {
        Span { tier: self, start: start_of(minute, length), count: (length / self.length()) as u16 }
    }
}

impl Span {
    fn offset(self) -> SeekFrom {
        let earlier_tiers = match self.tier {
            Tier::Days => 0,
            Tier::Hours => PERIOD / DAY,
            Tier::Minutes => PERIOD / DAY + PERIOD / HOUR,
        };
        let slot = earlier_tiers + self.start % PERIOD / self.tier.length();
        SeekFrom::Start(slot * SLOT_BYTES as u64)
    }

    fn read_bytes(self, mut file: &File) -> io::Result<Vec<u8>> {
        let size = usize::from(self.count) * SLOT_BYTES;
        let mut bytes = Vec::with_capacity(size);
        file.seek(self.offset())?;
        file.take(size as u64).read_to_end(&mut bytes)?;
        bytes.resize(size, 0);
        Ok(bytes)
    }

    /// A damaged slot counts as empty.
    fn read(self, file: &File) -> io::Result<Vec<Option<Slot>>> {
        Ok(self.read_bytes(file)?.chunks(SLOT_BYTES).map(Slot::decode).collect())
    }

    fn write(self, mut file: &File, slots: &[Option<Slot>]) -> io::Result<()> {
        let mut bytes = vec![0; slots.len() * SLOT_BYTES];
        for (slot, place) in slots.iter().zip(bytes.chunks_mut(SLOT_BYTES)) {
            let Some(slot) = slot else { continue };
            let (body, checksum) = place.split_at_mut(SLOT_BYTES - 4);
            slot.serialize(&mut &mut *body)?;
            checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        }
        file.seek(self.offset())?;
        file.write_all(&bytes)
    }
}

impl Slot {
    fn of_minute(candle: Candle) -> io::Result<Self> {
        Ok(Self { candle, digest: crc32fast::hash(&borsh::to_vec(&candle)?) })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk().filter(|_| !is_empty(bytes))?;
        let is_whole = crc32fast::hash(body) == u32::from_le_bytes(*checksum);
        borsh::from_slice(body).ok().filter(|_| is_whole)
    }

    /// The slot that covers all of `slots`.
    pub fn over(slots: &[Option<Self>]) -> Option<Self> {
        slots.iter().flatten().copied().reduce(|one, other| Self {
            candle: one.candle.join(other.candle),
            digest: one.digest.wrapping_add(other.digest),
        })
    }
}

impl Store {
    pub fn new(config: &CandlesConfig) -> Self {
        let reserve_bytes = config.reserve_mib.saturating_mul(1 << 20);
        Self { dir: config.dir.clone(), reserve_bytes, has_loss: false, swept: None }
    }

    /// When each starts, oldest first.
    pub fn periods(&self) -> io::Result<Vec<Minutes>> {
        let start = |name: &str| name.strip_prefix(PERIOD_PREFIX)?.parse::<u32>().ok();
        let numbers = listed(&self.dir, start)?;
        Ok(numbers.into_iter().map(|number| Minutes::from(number) * PERIOD).collect())
    }

    pub fn pairs(&self, period: Minutes) -> io::Result<Vec<Pair>> {
        listed(&self.folder(period), |name| {
            let (base, quote) = name.split_once('-')?;
            let (base, quote) = (Asset(base.parse().ok()?), Asset(quote.parse().ok()?));
            Some(Market { base, quote }.pair())
        })
    }

    pub fn read(&self, pair: Pair, span: Span) -> io::Result<Vec<Option<Slot>>> {
        match self.open(pair, span.start)? {
            Some(file) => span.read(&file),
            None => Ok(vec![None; span.count.into()]),
        }
    }

    /// The days of a `period` that have candles. It mends any that is damaged.
    pub fn days(&mut self, pair: Pair, period: Minutes) -> io::Result<Vec<Slot>> {
        let Some(file) = self.open(pair, period)? else { return Ok(Vec::new()) };
        let span = Tier::Days.around(period, PERIOD);
        for (day, bytes) in (0..).zip(span.read_bytes(&file)?.chunks(SLOT_BYTES)) {
            if !is_empty(bytes) && Slot::decode(bytes).is_none() {
                self.mend(&file, span.start + day * DAY)?;
            }
        }
        Ok(span.read(&file)?.into_iter().flatten().collect())
    }

    /// A `day`'s slots of one `tier`. It mends the day if they do not add up to it.
    pub fn day(&mut self, pair: Pair, day: Minutes, tier: Tier) -> io::Result<Vec<Slot>> {
        let Some(file) = self.open(pair, day)? else { return Ok(Vec::new()) };
        let mut slots = tier.around(day, DAY).read(&file)?;
        if Tier::Days.around(day, DAY).read(&file)? != [Slot::over(&slots)] {
            self.mend(&file, day)?;
            slots = tier.around(day, DAY).read(&file)?;
        }
        Ok(slots.into_iter().flatten().collect())
    }

    /// Joins these candles of single minutes to those that it has. They come oldest first.
    pub fn add(&mut self, pair: Pair, candles: &[Candle]) -> io::Result<()> {
        let share =
            |length| move |a: &Candle, b: &Candle| a.minute() / length == b.minute() / length;
        for of_day in candles.chunk_by(share(DAY)) {
            let file = self.create(pair, of_day[0].minute())?;
            for of_hour in of_day.chunk_by(share(HOUR)) {
                let hour = Tier::Minutes.around(of_hour[0].minute(), HOUR);
                let mut slots = hour.read(&file)?;
                for candle in of_hour {
                    let slot = &mut slots[(candle.minute() % HOUR) as usize];
                    let joined = slot.map_or(*candle, |slot| slot.candle.join(*candle));
                    *slot = Some(Slot::of_minute(joined)?);
                    if let Some((_, latest)) = &mut self.swept {
                        *latest = candle.last_sample().date().max(*latest);
                    }
                }
                hour.write(&file, &slots)?;
                Tier::Hours.around(hour.start, HOUR).write(&file, &[Slot::over(&slots)])?;
            }
            sum_up_day(&file, of_day[0].minute())?;
        }
        Ok(())
    }

    /// Drops the minutes of today and tomorrow that have a sample after `now`, before real ones are
    /// joined to them. Later days stay until their turn, so a clock that is far behind erases little.
    pub fn drop_after(&mut self, now: Time) -> io::Result<()> {
        // Setting the date back starts a later cycle, so only dates show what lies ahead.
        let now = now.date();
        let today = start_of(minute_of(now), DAY);
        if self.swept.is_some_and(|(day, latest)| day == today && latest <= now) {
            return Ok(());
        }
        let is_future = |slot: &Slot| slot.candle.last_sample().date() > now;
        for day in [today, today + DAY] {
            for pair in self.pairs(day)? {
                let Some(file) = self.open(pair, day)? else { continue };
                if Tier::Days.around(day, DAY).read(&file)?.iter().flatten().any(is_future) {
                    let span = Tier::Minutes.around(day, DAY);
                    let mut minutes = span.read(&file)?;
                    minutes.iter_mut().for_each(|slot| _ = slot.take_if(|it| is_future(it)));
                    span.write(&file, &minutes)?;
                    self.mend(&file, day)?;
                }
            }
        }
        self.swept = Some((today, now));
        Ok(())
    }

    pub fn last_led(&self) -> io::Result<Term> {
        borsh::from_slice(&fs::read(self.dir.join(LED))?)
    }

    pub fn note_led(&self, term: Term) -> io::Result<()> {
        fs::create_dir_all(&self.dir)?;
        fs::write(self.dir.join(LED), borsh::to_vec(&term)?)
    }

    /// It counts periods and reads no clock, so one that jumps ahead erases no more than one.
    pub fn prune(&self) -> io::Result<()> {
        let old = self.periods()?.into_iter().rev().skip(PERIODS_KEPT);
        old.map(|period| self.folder(period)).try_for_each(fs::remove_dir_all)
    }

    /// Makes a day's and its hours' slots anew from the minutes that are left. Its digest then
    /// differs from another member's, whose candles fill the gaps.
    fn mend(&mut self, file: &File, day: Minutes) -> io::Result<()> {
        self.has_loss = true;
        let minutes = Tier::Minutes.around(day, DAY).read(file)?;
        let hours = Vec::from_iter(minutes.chunks(HOUR as usize).map(Slot::over));
        Tier::Hours.around(day, DAY).write(file, &hours)?;
        sum_up_day(file, day)
    }

    fn open(&self, pair: Pair, minute: Minutes) -> io::Result<Option<File>> {
        let path = self.path(pair, minute);
        match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => file.map(Some).map_err(at(&path)),
        }
    }

    /// Opens a file that is about to grow.
    fn create(&self, pair: Pair, minute: Minutes) -> io::Result<File> {
        let (folder, path) = (self.folder(minute), self.path(pair, minute));
        fs::create_dir_all(&folder).map_err(at(&folder))?;
        if veil_disk::free_disk_bytes(&folder)? < self.reserve_bytes {
            let cause = "their disk has less free than `candles.reserve_mib`";
            return Err(io::Error::new(ErrorKind::StorageFull, cause));
        }
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        file.map_err(at(&path))
    }

    fn folder(&self, minute: Minutes) -> PathBuf {
        self.dir.join(format!("{PERIOD_PREFIX}{}", minute / PERIOD))
    }

    fn path(&self, pair: Pair, minute: Minutes) -> PathBuf {
        let Market { base, quote } = pair.market();
        self.folder(minute).join(format!("{}-{}", base.0, quote.0))
    }
}

fn is_empty(slot: &[u8]) -> bool {
    slot == [0; SLOT_BYTES]
}

fn sum_up_day(file: &File, day: Minutes) -> io::Result<()> {
    let hours = Tier::Hours.around(day, DAY).read(file)?;
    Tier::Days.around(day, DAY).write(file, &[Slot::over(&hours)])
}

/// What the names in `dir` stand for, in order.
fn listed<T: Ord>(dir: &Path, parse: impl Fn(&str) -> Option<T>) -> io::Result<Vec<T>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.map_err(at(dir))?,
    };
    let mut found = Vec::new();
    for entry in entries {
        found.extend(entry?.file_name().to_str().and_then(&parse));
    }
    found.sort();
    Ok(found)
}
