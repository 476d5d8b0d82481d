//! Makers' safety switches, and their feeds.

use std::collections::BTreeSet;

use crate::record::{Making, Record};

fn takes(record: &Record) -> impl Iterator<Item = (usize, u64, &[(u64, String)])> {
    record.making.iter().filter_map(|it| match it {
        Making::Took { daemon, sent_ms, fills } => Some((*daemon, *sent_ms, &fills[..])),
        _ => None,
    })
}

/// A switch that no taker came after, or that had nothing to end, shows nothing.
pub(super) fn fills_after_switches(record: &Record) -> Vec<String> {
    let asked_ms = |market, at| {
        record.making.iter().find_map(|it| match *it {
            Making::Asked { daemon, price, sent_ms } if (daemon, price) == (market, at) => {
                Some(sent_ms)
            }
            _ => None,
        })
    };
    let (mut breaches, mut judged) = (Vec::new(), false);
    for making in &record.making {
        let Making::Switch { daemon, what, fired_ms, due_ms } = making else { continue };
        let (mut was_trading, mut was_tried) = (false, false);
        for (market, sent_ms, fills) in
            takes(record).filter(|take| daemon.is_none_or(|it| it == take.0))
        {
            was_trading |= sent_ms < *fired_ms && !fills.is_empty();
            was_tried |= sent_ms > *due_ms;
            let is_stale =
                |(price, _): &(u64, _)| asked_ms(market, *price).is_none_or(|at| at < *fired_ms);
            if sent_ms > *due_ms && fills.iter().any(is_stale) {
                breaches
                    .push(format!("daemon {market} sold {} ms after {what}", sent_ms - fired_ms));
            }
        }
        judged |= was_trading && was_tried;
    }
    if !judged && !record.making.is_empty() {
        breaches.push("no switch was put to the test".into());
    }
    breaches
}

/// The daemons share a phrase, so each feed has the fills of all of them.
pub(super) fn wrong_feeds(record: &Record) -> Vec<String> {
    let traded: BTreeSet<_> = takes(record).flat_map(|take| take.2).map(|fill| &fill.1).collect();
    let mut breaches = Vec::new();
    for making in &record.making {
        let Making::Heard { daemon, fills } = making else { continue };
        let heard: BTreeSet<_> = fills.iter().map(|fill| &fill.1).collect();
        let counts = [
            (fills.iter().zip(1..).filter(|(fill, due)| fill.0 != *due).count(), "out of sequence"),
            (fills.len() - heard.len(), "twice"),
            (traded.difference(&heard).count(), "missing"),
            (heard.difference(&traded).count(), "that the taker has not"),
        ];
        let wrong = counts.into_iter().filter(|(count, _)| *count > 0);
        breaches.extend(wrong.map(|(count, how)| format!("feed {daemon} has {count} fills {how}")));
    }
    breaches
}
