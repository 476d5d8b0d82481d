//! The exchanges' members that lead or want to, and whose claim is granted next.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use veil_market::{Claim, ExchangeId};

use crate::core::calls::CallId;

/// A leader that has been silent for this long loses its term to a standby.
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
}

pub struct Leader {
    call: CallId,
    pub silence: Duration,
    /// Its inputs that the log has yet to judge. It may be silent because they fill its window.
    pub unjudged: usize,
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

    pub fn leave(&mut self, call: CallId) {
        let exchange = self.by_call.remove(&call).and_then(|id| self.exchanges.get_mut(&id));
        if let Some(exchange) = exchange {
            exchange.leader.take_if(|leader| leader.call == call);
            exchange.standbys.retain(|(standby, _)| *standby != call);
        }
    }

    /// Returns the calls of those that led.
    pub fn depose_all(&mut self) -> Vec<CallId> {
        let leaders = self.exchanges.values_mut().filter_map(|exchange| exchange.leader.take());
        leaders.map(|leader| leader.call).collect()
    }

    /// The claims to log now. The standby that has waited longest goes first.
    pub fn grant(&mut self, now: Instant) -> Vec<Grant> {
        let gap = (now - self.stepped_at.replace(now).unwrap_or(now)).min(STEP_GAP_MAX);
        let grant = |exchange: &mut Exchange| {
            if let Some(leader) = &mut exchange.leader {
                leader.silence += if leader.unjudged == 0 { gap } else { Duration::ZERO };
                if leader.silence < SILENCE_MAX {
                    return None;
                }
            }
            let (call, claim) = exchange.standbys.pop_front()?;
            let deposed =
                exchange.leader.replace(Leader { call, silence: Duration::ZERO, unjudged: 1 });
            Some(Grant { call, claim, deposed: deposed.map(|leader| leader.call) })
        };
        self.exchanges.values_mut().filter_map(grant).collect()
    }
}
