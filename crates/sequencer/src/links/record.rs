//! Judges whether a link loses too many packets to be of use. It has no I/O.
//!
//! A link that is only slow or busy neither stalls nor resends much, so the verdict does not depend
//! on who leads.

use std::collections::VecDeque;
use std::time::Duration;

use veil_host::TcpState;

/// The verdict goes by this many checks, which take 13 s.
const CHECKS: usize = 64;
/// A link is lossy if it was stalled at one in so many checks, or if one in so many packets was a resend.
const PARTS: u32 = 4;
/// An idle link sends about twenty packets in that time, and may lose a few by chance.
const RESENT_MIN: u32 = 6;
/// A caller answers a ping after each quiet second, unless its own end has stalled.
const QUIET_MAX: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub struct Record {
    checks: VecDeque<Check>,
    last: TcpState,
    /// Whether the present connection has stalled or resent anything.
    has_faltered: bool,
}

#[derive(Clone, Copy, Default)]
struct Check {
    stalls: u32,
    sent: u32,
    resent: u32,
}

impl Record {
    /// For the same caller's next connection. The past counts against that one only once it falters
    /// too, so a link that has been mended is sound at once.
    pub fn handed_on(&self) -> Self {
        Self { checks: self.checks.clone(), ..Self::default() }
    }

    /// The `state` is `None` once the connection has closed.
    pub fn check(&mut self, state: Option<TcpState>) {
        let check = state.map_or(Check::default(), |state| {
            let last = std::mem::replace(&mut self.last, state);
            Check {
                stalls: (state.timeouts > 0 || state.age_of_last_data > QUIET_MAX).into(),
                sent: state.packets_sent.saturating_sub(last.packets_sent),
                resent: state.packets_resent.saturating_sub(last.packets_resent),
            }
        });
        self.has_faltered |= check.stalls > 0 || check.resent > 0;
        self.checks.truncate(CHECKS - 1);
        self.checks.push_front(check);
    }

    pub fn is_lossy(&self) -> bool {
        let sum =
            |part: fn(&Check) -> u32| self.checks.iter().map(part).fold(0, u32::saturating_add);
        let stalls_often = sum(|check| check.stalls) >= CHECKS as u32 / PARTS;
        let resends_much =
            sum(|check| check.resent) >= RESENT_MIN.max(sum(|check| check.sent) / PARTS);
        self.has_faltered && (stalls_often || resends_much)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A connection that sends and resends so many packets every `period` checks, and never stalls.
    fn play(record: &mut Record, checks: u32, period: u32, [sent, resent]: [u32; 2]) {
        for periods in (1..=checks).map(|check| check / period) {
            let (packets_sent, packets_resent) = (periods * sent, periods * resent);
            record.check(Some(TcpState { packets_sent, packets_resent, ..TcpState::default() }));
        }
    }

    #[test]
    fn a_link_is_judged_by_the_share_that_it_resends_however_little_it_sends() {
        for (period, packets, is_lossy) in
            [(10, [3, 1], true), (1, [900, 400], true), (1, [900, 90], false), (32, [3, 1], false)]
        {
            let mut record = Record::default();
            play(&mut record, 200, period, packets);
            assert_eq!(record.is_lossy(), is_lossy, "{packets:?} in {period} checks");
        }
    }

    #[test]
    fn a_record_outlasts_its_connection_until_it_has_aged_or_the_link_is_mended() {
        let mut closed = Record::default();
        (0..25).for_each(|_| closed.check(Some(TcpState { timeouts: 1, ..TcpState::default() })));
        (0..25).for_each(|_| closed.check(None));
        assert!(closed.is_lossy());
        for resent in [0, 1] {
            let mut next = closed.handed_on();
            play(&mut next, 1, 1, [5, resent]);
            assert_eq!(next.is_lossy(), resent > 0);
        }
        (0..25).for_each(|_| closed.check(None));
        assert!(!closed.is_lossy());
    }
}
