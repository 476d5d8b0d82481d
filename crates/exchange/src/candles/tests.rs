use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use veil_market::{Era, Market, Pair, Prices, Rate, Term, Time};
use veil_protocol::Asset;

use super::candle::{Candle, DAY, HOUR, Minutes, midpoints, start_of};
use super::config::CandlesConfig;
use super::page::{Page, Wanted, find};
use super::record::Record;
use super::sampler::Sampler;
use super::sharing::{Question, Source, answer, copy};
use super::store::{PERIOD, Store};

const START: Minutes = 650 * PERIOD;
const ALL: Range<Minutes> = 0..Minutes::MAX;

struct Member {
    dir: TempDir,
    record: Arc<Record>,
    questions: AtomicUsize,
}

/// A time, and the price then.
type Sample = (Time, f64);

fn pair(base: u16) -> Pair {
    Market { base: Asset(base), quote: Asset(5000) }.pair()
}

fn at(minute: Minutes, second: u64) -> Time {
    Time((minute * 60 + second) * 1_000_000)
}

fn prices(bid: u128, ask: u128) -> Prices {
    Prices { bid: Rate::new(bid, 1), ask: Rate::new(ask, 1), ..Prices::default() }
}

/// In order, and in bursts with long gaps between them.
fn samples(seed: u64, days: u64) -> Vec<Sample> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut second = 0;
    let next = || {
        let pause = if random.random_ratio(1, 40) { 300_000 } else { 100 };
        second += random.random_range(1..pause);
        (second < days * DAY * 60).then(|| (at(START, second), random.random_range(1.0..2.0)))
    };
    std::iter::from_fn(next).collect()
}

/// The open, high, low and close of each interval, from the samples themselves.
fn model(samples: &[Sample], length: Minutes) -> Vec<(Minutes, [f64; 4])> {
    let mut candles = BTreeMap::new();
    for &(time, price) in samples {
        let start = start_of(time.0 / 60_000_000, length);
        let [open, high, low, _] = *candles.entry(start).or_insert([price; 4]);
        candles.insert(start, [open, high.max(price), low.min(price), price]);
    }
    candles.into_iter().collect()
}

impl Member {
    fn with_reserve(reserve_mib: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::new(&CandlesConfig { dir: dir.path().into(), reserve_mib });
        Self { dir, record: Record::new(store).into(), questions: AtomicUsize::new(0) }
    }

    fn having<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Self {
        let member = Self::with_reserve(0);
        member.hear(samples);
        member.record.save().unwrap();
        member
    }

    fn hear<'a>(&self, samples: impl IntoIterator<Item = &'a Sample>) {
        let candle = |&(time, price): &Sample| (pair(1), Candle::of_sample(time, [price; 2]));
        self.record.recent.lock().add(samples.into_iter().map(candle).collect(), None);
    }

    fn page(
        &self,
        length: Minutes,
        starts: Range<Minutes>,
        keeps_first: bool,
        limit: usize,
    ) -> Page {
        let unsaved = Vec::from_iter(self.record.recent.lock().of(pair(1)).iter().map(|it| it.1));
        let wanted = Wanted { pair: pair(1), length, starts, keeps_first, limit };
        self.record.with_store(|store| find(store, &wanted, &unsaved)).unwrap()
    }

    fn all(&self, length: Minutes) -> Vec<(Minutes, [f64; 4])> {
        rows(&self.page(length, ALL, true, usize::MAX))
    }
}

fn rows(page: &Page) -> Vec<(Minutes, [f64; 4])> {
    let row = |it: &Candle| [it.open[0], it.high[0], it.low[0], it.close[0]];
    page.candles.iter().map(|(start, candle)| (*start, row(candle))).collect()
}

impl Source for Member {
    async fn ask<T: BorshDeserialize>(&self, question: Question) -> io::Result<T> {
        self.questions.fetch_add(1, Relaxed);
        borsh::from_slice(&answer(&self.record, false, question).await?)
    }
}

#[test]
fn samples_from_the_future_are_dropped_before_real_ones_join_them() {
    let ahead = [(at(START + 9, 0), 7.0), (at(START + DAY, 5), 8.0), (at(START + 3 * DAY, 5), 9.0)];
    let real = [(at(START, 5), 1.0), (at(START + 9, 30), 2.0), (at(START + 3 * DAY, 9), 3.0)];
    let member = Member::having(&ahead);
    // Setting the date back starts a later cycle.
    for sample in &real.map(|(time, price)| (time.in_cycle(1), price)) {
        member.record.drop_after(sample.0 - Duration::from_secs(60)).unwrap();
        member.hear([sample]);
        member.record.save().unwrap();
    }
    for length in [1, HOUR, DAY] {
        assert_eq!(member.all(length), model(&real, length));
    }
    // A clock that is far behind erases nothing.
    member.record.drop_after(at(START - 5 * DAY, 0)).unwrap();
    assert_eq!(member.all(1), model(&real, 1));
}

#[test]
fn each_way_round_has_its_own_midpoint_and_one_side_has_none() {
    assert_eq!(midpoints(prices(2, 8)), Some([5.0, 0.3125]));
    assert_eq!(midpoints(prices(2, 0)), None);
}

#[test]
fn a_standing_price_is_sampled_each_minute_and_a_doubtful_one_never() {
    let (start, mut taken) = (Instant::now(), Vec::new());
    let mut sampler = Sampler::of_term(Some(Term { began: at(START, 0), era: Era(1) }));
    for second in 0..420 {
        let now = start + Duration::from_secs(second);
        // The log is silent through the whole of the sixth minute.
        if !(290..365).contains(&second) {
            sampler.set_clock(at(START, second), now);
        }
        match second {
            0 => sampler.show(pair(1), prices(1, 11)),
            2 | 250 => sampler.show(pair(1), prices(9, 11)),
            70 => sampler.show(pair(1), prices(11, 13)),
            170 => sampler.show(pair(1), prices(11, 0)),
            _ => {}
        }
        taken.extend(sampler.sample(now).iter().map(|(_, it)| (second, it.close[0] as u64)));
    }
    assert_eq!(taken, [(4, 10), (60, 10), (70, 12), (120, 12), (250, 10), (365, 10)]);
}

#[test]
fn every_interval_matches_its_samples_whether_they_are_saved_or_not() {
    let samples = samples(1, 70);
    let member = Member::having(samples.iter().step_by(2));
    member.hear(samples.iter().rev().step_by(3));
    member.record.save().unwrap();
    member.hear(samples.iter().skip(1).step_by(2));
    for length in [1, 5, 30, HOUR, 8 * HOUR, DAY] {
        assert_eq!(member.all(length), model(&samples, length), "{length}");
    }
}

#[test]
fn pages_pass_over_gaps_in_both_directions() {
    let samples = samples(2, 70);
    let (member, all) = (Member::having(&samples), model(&samples, 15));
    let (mut forward, mut backward) = (Vec::<(Minutes, _)>::new(), Vec::<(Minutes, _)>::new());
    for nth in 1..=all.len().div_ceil(7) {
        let later = member.page(15, forward.last().map_or(0, |it| it.0 + 1)..ALL.end, true, 7);
        let earlier = member.page(15, 0..backward.first().map_or(ALL.end, |it| it.0), false, 7);
        assert_eq!([later.has_more, earlier.has_more], [7 * nth < all.len(); 2]);
        forward.extend(rows(&later));
        backward.splice(..0, rows(&earlier));
    }
    assert_eq!([&forward, &backward], [&all; 2]);
}

#[tokio::test]
async fn members_that_each_have_a_part_end_with_the_whole_and_then_compare_little() {
    let samples = samples(3, 70);
    let one = Member::having(samples.iter().step_by(2));
    let (other, empty) = (Member::with_reserve(0), Member::with_reserve(0));
    other.hear(samples.iter().skip(1).step_by(2));
    copy(&one.record, &other).await.unwrap();
    copy(&empty.record, &one).await.unwrap();
    for length in [1, HOUR, DAY] {
        assert_eq!(empty.all(length), model(&samples, length));
    }
    copy(&one.record, &empty).await.unwrap();
    assert_eq!(empty.questions.load(Relaxed), 1 + 3, "the periods, and each one's digests");
}

#[tokio::test]
async fn damage_is_noticed_shows_no_false_price_and_is_mended_from_another_member() {
    let samples = Vec::from_iter((0..3 * HOUR).map(|n| (at(START + n, 0), 1.0 + n as f64)));
    let whole = Member::having(&samples);
    // A day's slot, an hour's, a minute's, and minutes that a power cut has lost.
    for (slot, bytes, length) in [(0, 9, DAY), (33, 9, HOUR), (805, 9, 1), (805, 4096, 1)] {
        let member = Member::having(&samples);
        let path = member.dir.path().join("v1-650/1-5000");
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; bytes], slot * 88).unwrap();
        let right = model(&samples, length);
        assert!(member.all(length).iter().all(|candle| right.contains(candle)));
        assert_eq!(member.record.doubts(), 1, "{slot}");
        copy(&member.record, &whole).await.unwrap();
        assert_eq!(member.all(length), right);
        assert_eq!(member.record.doubts(), 1, "{slot}");
    }
}

#[test]
fn a_year_is_kept_and_older_periods_go() {
    let samples = Vec::from_iter((0..=20 * 32).map(|day| (at(START + day * DAY, 0), 1.0)));
    let member = Member::having(&samples);
    member.record.save().unwrap();
    assert_eq!(member.all(1), model(&samples[samples.len() - 385..], 1));
}

#[test]
fn candles_leave_the_reserve_alone_and_the_member_knows_that_it_lacks_them() {
    let member = Member::with_reserve(u64::MAX);
    member.hear(&[(at(START, 0), 1.0)]);
    assert_eq!(member.record.save().unwrap_err().kind(), io::ErrorKind::StorageFull);
    assert_eq!((member.all(1), member.record.recent.lock().has_dropped), (vec![], true));
}
