//! The exchanges' members that lead or want to, and whose claim is granted next.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use veil_market::{Claim, ExchangeId};

use crate::core::calls::CallId;

/// A leader that has been silent for this long loses its term to a standby. So does one that has not
/// come to resume it.
const SILENCE_MAX: Duration = Duration::from_millis(300);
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
    pub silence: Duration,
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
            let silence = match &mut exchange.leader {
                Some(leader) => {
                    leader.silence += if leader.unjudged == 0 { gap } else { Duration::ZERO };
                    leader.silence
                }
                None if can_resume(*id) => {
                    exchange.awaited += gap;
                    exchange.awaited
                }
                None => SILENCE_MAX,
            };
            let (call, claim) = exchange.standbys.pop_front_if(|_| silence >= SILENCE_MAX)?;
            Some(Grant { call, claim, deposed: exchange.seat(call, true) })
        };
        self.exchanges.iter_mut().filter_map(grant).collect()
    }
}

impl Exchange {
    /// Returns the call that led before. Nobody is awaited once the new one leaves.
    fn seat(&mut self, call: CallId, is_claiming: bool) -> Option<CallId> {
        self.awaited = SILENCE_MAX;
        let unjudged = is_claiming.into();
        let leader = Leader { call, silence: Duration::ZERO, unjudged, is_claiming };
        self.leader.replace(leader).map(|old| old.call)
    }
}
