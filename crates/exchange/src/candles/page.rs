//! Finding the candles that a caller asks for.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use veil_market::Pair;

use super::candle::{Candle, DAY, Minutes, start_of};
use super::store::{PERIOD, Store, Tier};

pub struct Wanted {
    pub pair: Pair,
    /// Each candle's, which divides a day.
    pub length: Minutes,
    /// When they may start.
    pub starts: Range<Minutes>,
    /// Whether the `limit` keeps the first or the last.
    pub keeps_first: bool,
    pub limit: usize,
}

pub struct Page {
    /// By their starts.
    pub candles: BTreeMap<Minutes, Candle>,
    pub has_more: bool,
}

/// It reads only days that have candles, so a gap costs nothing. The `unsaved` ones are of single minutes.
pub fn find(store: &mut Store, wanted: &Wanted, unsaved: &[Candle]) -> io::Result<Page> {
    let Wanted { pair, length, ref starts, keeps_first, limit } = *wanted;
    let overlaps = |start: Minutes, span| start < starts.end && start + span > starts.start;
    let mut days = BTreeMap::from_iter(unsaved.iter().map(|it| (start_of(it.minute(), DAY), None)));
    for period in store.periods()?.into_iter().filter(|period| overlaps(*period, PERIOD)) {
        let slots = store.days(pair, period)?.into_iter();
        days.extend(slots.map(|slot| (start_of(slot.candle.minute(), DAY), Some(slot))));
    }
    days.retain(|day, _| overlaps(*day, DAY));

    let tier = [Tier::Days, Tier::Hours].into_iter().find(|tier| length % tier.length() == 0);
    let mut candles = BTreeMap::<Minutes, Candle>::new();
    while candles.len() <= limit
        && let Some((day, whole)) = if keeps_first { days.pop_first() } else { days.pop_last() }
    {
        let slots = match tier.unwrap_or(Tier::Minutes) {
            Tier::Days => Vec::from_iter(whole),
            tier => store.day(pair, day, tier)?,
        };
        let unsaved = unsaved.iter().filter(|candle| start_of(candle.minute(), DAY) == day);
        for part in slots.iter().map(|slot| &slot.candle).chain(unsaved) {
            let start = start_of(part.minute(), length);
            if starts.contains(&start) {
                candles.entry(start).and_modify(|it| *it = it.join(*part)).or_insert(*part);
            }
        }
    }
    let has_more = candles.len() > limit;
    while candles.len() > limit {
        _ = if keeps_first { candles.pop_last() } else { candles.pop_first() };
    }
    Ok(Page { candles, has_more })
}
