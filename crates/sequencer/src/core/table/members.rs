//! The exchanges' members that lead or want to, and whose claim is granted next.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use veil_market::{Claim, ExchangeId};

use crate::core::calls::CallId;

/// A leader that has been silent for this long loses its term to a standby. So does one that has not
/// come to resume it.
const SILENCE_MAX: Duration = Duration::from_millis(300);
/// One that has been steady loses it sooner, but only once it has missed several pulses.
const SILENCE_MIN: Duration = Duration::from_millis(150);
/// A leader may be silent for this many times as long as it has lately been. A needless change of
/// leader costs every quote its place, so an unsteady machine gets all the time that there is.
const MARGIN: u32 = 3;
/// A silence is forgotten over this many times its length.
const MEMORY_TIMES: u32 = 300;
/// A new leader gets all of that time for this long.
const SETTLING: Duration = Duration::from_secs(3);
/// A longer gap between two steps is this replica's own pause, and no member's silence.
const STEP_GAP_MAX: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Members {
    exchanges: BTreeMap<ExchangeId, Exchange>,
    by_call: BTreeMap<CallId, ExchangeId>,
    stepped_at: Option<Instant>,
}

#[derive(Default)]
struct Exchange {
    leader: Option<Leader>,
    standbys: VecDeque<(CallId, Claim)>,
    /// How long they have waited for the member whose term the log has.
    awaited: Duration,
}

pub struct Leader {
    call: CallId,
    silence: Duration,
    /// The longest that it has lately been silent.
    longest_silence: Duration,
    /// Its inputs that the log has yet to judge. It may be silent because they fill its window.
    pub unjudged: usize,
    /// The log has yet to judge its claim, so the table's term is not its own.
    pub is_claiming: bool,
}

pub struct Grant {
    pub call: CallId,
    pub claim: Claim,
    pub deposed: Option<CallId>,
}

impl Members {
    pub fn calls(&self) -> impl Iterator<Item = CallId> {
        self.by_call.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.by_call.is_empty()
    }

    pub fn leaders(&self) -> usize {
        self.exchanges.values().filter(|exchange| exchange.leader.is_some()).count()
    }

    pub fn leader_of(&self, exchange: ExchangeId) -> Option<CallId> {
        Some(self.exchanges.get(&exchange)?.leader.as_ref()?.call)
    }

    /// `None` unless `call` is the stream of an exchange's leader.
    pub fn leader_mut(&mut self, call: CallId) -> Option<&mut Leader> {
        let exchange = self.exchanges.get_mut(self.by_call.get(&call)?)?;
        exchange.leader.as_mut().filter(|leader| leader.call == call)
    }

    pub fn join(&mut self, call: CallId, claim: Claim) {
        self.by_call.insert(call, claim.exchange);
        self.exchanges.entry(claim.exchange).or_default().standbys.push_back((call, claim));
    }

    /// For the table's term. Returns the call that leads no longer, which is `call` itself if a
    /// standby's claim is about to end that term.
    pub fn resume(&mut self, call: CallId, id: ExchangeId) -> Option<CallId> {
        let exchange = self.exchanges.entry(id).or_default();
        if exchange.leader.as_ref().is_some_and(|leader| leader.is_claiming) {
            return Some(call);
        }
        self.by_call.insert(call, id);
        exchange.seat(call, false)
    }

    pub fn leave(&mut self, call: CallId) {
        let exchange = self.by_call.remove(&call).and_then(|id| self.exchanges.get_mut(&id));
        if let Some(exchange) = exchange {
            exchange.leader.take_if(|leader| leader.call == call);
            exchange.standbys.retain(|(standby, _)| *standby != call);
        }
    }

    /// Returns the calls of those that led. They may resume their terms.
    pub fn depose_all(&mut self) -> Vec<CallId> {
        let depose = |exchange: &mut Exchange| {
            let leader = exchange.leader.take()?;
            exchange.awaited = Duration::ZERO;
            Some(leader.call)
        };
        self.exchanges.values_mut().filter_map(depose).collect()
    }

    /// The claims to log now. The standby that has waited longest goes first.
    pub fn grant(&mut self, now: Instant, can_resume: impl Fn(ExchangeId) -> bool) -> Vec<Grant> {
        let gap = (now - self.stepped_at.replace(now).unwrap_or(now)).min(STEP_GAP_MAX);
        let grant = |(id, exchange): (&ExchangeId, &mut Exchange)| {
            let is_vacant = match &mut exchange.leader {
                Some(leader) => leader.is_lost_after(gap),
                None if can_resume(*id) => {
                    exchange.awaited += gap;
                    exchange.awaited >= SILENCE_MAX
                }
                None => true,
            };
            let (call, claim) = exchange.standbys.pop_front_if(|_| is_vacant)?;
            Some(Grant { call, claim, deposed: exchange.seat(call, true) })
        };
        self.exchanges.iter_mut().filter_map(grant).collect()
    }
}

impl Leader {
    pub fn hear(&mut self) {
        let silence = std::mem::take(&mut self.silence);
        self.longest_silence = self.longest_silence.max(silence.min(SILENCE_MAX));
    }

    /// Lets the time of one step pass.
    fn is_lost_after(&mut self, gap: Duration) -> bool {
        self.silence += if self.unjudged == 0 { gap } else { Duration::ZERO };
        self.longest_silence = self.longest_silence.saturating_sub(gap / MEMORY_TIMES);
        self.silence >= (self.longest_silence * MARGIN).clamp(SILENCE_MIN, SILENCE_MAX)
    }
}

impl Exchange {
    /// Returns the call that led before. Nobody is awaited once the new one leaves.
    fn seat(&mut self, call: CallId, is_claiming: bool) -> Option<CallId> {
        self.awaited = SILENCE_MAX;
        let unjudged = is_claiming.into();
        // A new leader has the most to do, and has yet to show that it is steady.
        let (silence, longest_silence) =
            (Duration::ZERO, SILENCE_MAX / MARGIN + SETTLING / MEMORY_TIMES);
        let leader = Leader { call, silence, longest_silence, unjudged, is_claiming };
        self.leader.replace(leader).map(|old| old.call)
    }
}

#[cfg(test)]
mod tests {
    use veil_market::MemberId;

    use super::*;

    const STEP_MS: u64 = 5;

    /// For how many milliseconds a leader has been silent when it is deposed. It is heard after each of these `gaps`.
    fn silence_at_its_end(gaps: impl IntoIterator<Item = u64>) -> u64 {
        let (mut members, mut now) = (Members::default(), Instant::now());
        for call in [0, 1] {
            members.join(call, Claim { exchange: ExchangeId(0), member: MemberId(call) });
        }
        members.grant(now, |_| false);
        members.leader_mut(0).unwrap().unjudged = 0;
        for gap in gaps.into_iter().chain([1000]) {
            for silence in (1..=gap / STEP_MS).map(|steps| steps * STEP_MS) {
                now += Duration::from_millis(STEP_MS);
                if !members.grant(now, |_| false).is_empty() {
                    return silence;
                }
            }
            members.leader_mut(0).unwrap().hear();
        }
        panic!("it is never deposed");
    }

    #[test]
    fn a_steady_leader_is_replaced_sooner_than_a_new_or_unsteady_one() {
        let steady = |seconds: usize| std::iter::repeat_n(50, 20 * seconds);
        let hiccup = || steady(20).chain([140]);
        assert_eq!(silence_at_its_end(steady(20)), 150);
        assert_eq!(silence_at_its_end(steady(2)), 300);
        assert_eq!(
            silence_at_its_end(hiccup().chain(steady(10)).chain([290]).chain(steady(50))),
            300
        );
        assert_eq!(silence_at_its_end(hiccup().chain(steady(30))), 150);
    }
}
