//! What is remembered of an id on disk.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Cause, Ended, OrderId, Time};
use veil_protocol::PublicKey;

/// Milliseconds in this many bits last until the year 2527.
const TIME_BITS: u32 = 44;
const TIME_MASK: u64 = (1 << TIME_BITS) - 1;

/// From the lowest bit up, it has the cause in 8 bits, the request's tag in 32, and the milliseconds of
/// the row's date and of its end in 44 each. An id that never opened has a date of zero.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome(pub [u8; 16]);

impl Outcome {
    /// `opening` is the date and the request's tag of the row that opened, if one did.
    pub(crate) fn new(cause: Cause, opening: Option<(Time, u32)>, ended: Time) -> Self {
        let millis = |time: Time| time.millis().clamp(1, TIME_MASK);
        let (dated, tag) = opening.map_or((0, 0), |(time, tag)| (millis(time), tag));
        let times = u128::from(dated) | u128::from(millis(ended)) << TIME_BITS;
        let mut bytes = (times << 40 | u128::from(tag) << 8).to_le_bytes();
        cause.serialize(&mut &mut bytes[..1]).expect("a cause is one byte");
        Self(bytes)
    }

    /// It fails only for bytes that [`Self::new`] did not make. It keeps only dates, so `now` gives their cycles.
    pub(crate) fn ended(self, trader: PublicKey, id: OrderId, now: Time) -> std::io::Result<Ended> {
        let bits = u128::from_le_bytes(self.0);
        let time = |shift: u32| Time(((bits >> shift) as u64 & TIME_MASK) * 1000);
        let dated = Some(time(40)).filter(|date| date.0 > 0).map(|date| date.last_by(now));
        Ok(Ended {
            trader,
            id,
            cause: borsh::from_slice(&self.0[..1])?,
            request_tag: dated.map(|_| (bits >> 8) as u32),
            dated,
            ended: time(40 + TIME_BITS).last_by(now),
            row: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_bytes_are_fixed_and_keep_times_to_the_millisecond() {
        let opening = Some((Time(0x0123_4567_89ab * 1000 + 999), 0xc0de_f00d));
        let outcome = Outcome::new(Cause::Replaced, opening, Time(0x0fed_cba9_8765 * 1000));
        assert_eq!(u128::from_le_bytes(outcome.0), 0xfedc_ba98_7651_2345_6789_abc0_def0_0d02);
        let ended = outcome.ended(PublicKey([1; 32]), OrderId(2), Time(0)).unwrap();
        assert_eq!((ended.cause, ended.request_tag), (Cause::Replaced, Some(0xc0de_f00d)));
        assert_eq!(ended.dated, Some(Time(0x0123_4567_89ab * 1000)));
        assert_eq!(ended.ended, Time(0x0fed_cba9_8765 * 1000));

        let barred = Outcome::new(Cause::Cancelled, None, Time(5000));
        let ended = barred.ended(PublicKey([1; 32]), OrderId(2), Time(0)).unwrap();
        assert_eq!((ended.dated, ended.request_tag, ended.ended), (None, None, Time(5000)));
    }

    #[test]
    fn its_times_stay_in_the_past_when_the_date_is_set_back() {
        let now = Time(7000).in_cycle(2);
        for at in [Time(9000).in_cycle(1), Time(5000).in_cycle(2)] {
            let outcome = Outcome::new(Cause::Filled, Some((at, 1)), at);
            let ended = outcome.ended(PublicKey([1; 32]), OrderId(2), now).unwrap();
            assert_eq!((ended.dated, ended.ended), (Some(at), at));
        }
    }
}
