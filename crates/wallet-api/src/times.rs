//! Dates and times as people type and read them.

use std::time::{Duration, SystemTime};

use anyhow::Context;
use humantime::{DurationError, parse_duration};
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use veil_protocol::Height;
use veil_wallet::Rollup;

/// In RFC 3339, to the second.
pub fn shown(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time).to_string()
}

/// The earlier of an order's signed `expiry` and its deadline.
pub fn ends_at(rollup: &Rollup, expiry: Height, deadline_ms: Option<u64>) -> Option<String> {
    let signed = rollup.expires_at(expiry)?;
    let deadline = deadline_ms.map(|ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
    Some(shown(deadline.map_or(signed, |deadline| deadline.min(signed))))
}

/// In RFC 3339, to the millisecond.
pub fn shown_exactly(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms))
        .to_string()
}

/// `None` only while the ledger has made no block.
pub fn expires_at(rollup: &Rollup, expiry: Height) -> Option<String> {
    rollup.expires_at(expiry).map(shown)
}

/// Reads a span such as `90s` or `1h 30m`.
pub fn duration(text: &str) -> Result<Duration, DurationError> {
    // The library can panic when it adds the parts up, so it is given one at a time.
    let mut rest = text.trim();
    let mut total = Duration::ZERO;
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let end = rest[unit..].find(|c: char| c.is_ascii_digit());
        let (part, later) = rest.split_at(end.map_or(rest.len(), |end| unit + end));
        total = total.checked_add(parse_duration(part)?).ok_or(DurationError::NumberOverflow)?;
        if later.is_empty() {
            return Ok(total);
        }
        rest = later;
    }
}

/// When the day or the second in `text` starts.
pub fn start_of(text: &str) -> anyhow::Result<SystemTime> {
    Ok(period(text)?.0.into())
}

/// When the day or the second in `text` is over.
pub fn end_of(text: &str) -> anyhow::Result<SystemTime> {
    let (start, length) = period(text)?;
    Ok(start.saturating_add(length)?.into())
}

/// The start and the end that a call's `since` and `until` give.
pub fn range(
    since: Option<&str>,
    until: Option<&str>,
) -> anyhow::Result<(Option<SystemTime>, Option<SystemTime>)> {
    let since = since.map(start_of).transpose().context("since")?;
    let before = until.map(end_of).transpose().context("until")?;
    anyhow::ensure!(before.is_none() || since < before, "`until` is before `since`");
    Ok((since, before))
}

fn period(text: &str) -> anyhow::Result<(Timestamp, SignedDuration)> {
    let (text, second) = (text.trim(), SignedDuration::from_secs(1));
    // Programs write 9999-12-31 for "no end", which is a day past the last timestamp.
    let in_utc = |time: DateTime| {
        TimeZone::UTC.to_timestamp(time).ok().or((time.year() > 0).then_some(Timestamp::MAX))
    };
    let civil = || text.strip_suffix('Z').unwrap_or(text).parse().ok();
    let period = match text.contains(':') {
        true => text.parse().ok().or_else(|| in_utc(civil()?)).map(|it| (it, second)),
        false => {
            text.parse::<Date>().ok().and_then(|day| Some((in_utc(day.into())?, 86_400 * second)))
        }
    };
    period.context("write a day in UTC as 2027-01-31, or a time as 2027-01-31T14:30:00+01:00")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_included_whole_and_one_that_could_be_read_two_ways_is_refused() {
        let span = |text| [start_of(text), end_of(text)].map(|time| shown(time.unwrap()));
        assert_eq!(span(" 2027-01-31"), ["2027-01-31T00:00:00Z", "2027-02-01T00:00:00Z"]);
        for text in ["2027-01-31T14:30:00+01:00", "2027-01-31 13:30", "2027-01-31T13:30:00Z"] {
            assert_eq!(span(text), ["2027-01-31T13:30:00Z", "2027-01-31T13:30:01Z"]);
        }
        assert!(["01/02/2027", "2027-02-30", ""].iter().all(|text| start_of(text).is_err()));
    }

    #[test]
    fn a_span_is_read_as_the_library_reads_it_and_none_panics() {
        for text in ["90s", " 1h 30m ", "2h37min", "1.5 h", "1y 2M 3w", "5µs 1s", "0"] {
            assert_eq!(duration(text).unwrap(), parse_duration(text.trim()).unwrap());
        }
        let longest = format!("{}s", u64::MAX);
        for more in ["1000000000ns", "500ms 500ms", "0.5s 0.5s", "1s"] {
            assert_eq!(duration(&format!("{longest} {more}")), Err(DurationError::NumberOverflow));
        }
        assert!(
            ["", "h", "1", "1h 2", "-1s", "1 fortnight"].iter().all(|it| duration(it).is_err())
        );
    }

    #[test]
    fn a_range_may_end_on_the_last_day_that_can_be_written() {
        for until in ["9999-12-30", "9999-12-31", "9999-12-31T23:59:59Z"] {
            let (_, before) = range(Some("1970-01-01"), Some(until)).unwrap();
            assert!(shown(before.unwrap()).starts_with("9999-12-30"));
        }
    }
}
