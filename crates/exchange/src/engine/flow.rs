//! What is under way in one market. Markets share none of it, so none waits for another.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Leg, Refusal};

use super::Serial;
use super::command::{MatchId, Receipted, Swap};
use super::deal::Deal;
use super::queue::Pair;

/// An action whose answer has not been taken in.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Match {
    pub number: u64,
    pub orders: [Serial; 2],
    pub legs: [Leg; 2],
    pub deal: Deal,
    /// Which of the two is the action's first leg.
    pub first: usize,
    /// It waits here for those of the matches before it, on which it may build.
    pub answer: Option<Result<Box<Receipted>, Refusal>>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Flow {
    pub in_flight: VecDeque<Box<Match>>,
    /// Orders to match, by arrival.
    pub waiting: BTreeMap<u64, Serial>,
    /// Orders to match once the operator accepts trades again, by arrival.
    pub held: BTreeMap<u64, Serial>,
    /// A match was refused. No other is made until all in flight, which may build on it, are answered.
    pub draining: bool,
    /// Why the operator takes no trades.
    pub paused: Option<Refusal>,
}

impl Match {
    pub fn swap(&self, pair: Pair) -> Swap {
        let sides = [self.first, 1 - self.first];
        Swap {
            id: MatchId { pair, number: self.number },
            legs: sides.map(|side| self.legs[side].clone()),
            fills: sides.map(|side| self.deal.fills[side]),
            parties: None,
        }
    }
}

impl Flow {
    pub fn backlog(&self) -> usize {
        self.in_flight.len() + self.waiting.len() + self.held.len()
    }

    pub fn is_idle(&self) -> bool {
        self.backlog() == 0 && !self.draining && self.paused.is_none()
    }

    pub fn forget(&mut self, arrival: u64) {
        self.waiting.remove(&arrival);
        self.held.remove(&arrival);
    }
}
