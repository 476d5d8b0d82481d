//! An entry of the log for the order table.

use std::any::Any;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{OperatorCommand, Time};
use veil_orders::{Input, Prepared};

use super::looked_up::LookedUp;

/// What a leader logs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct TableEntry {
    /// The leader's, so that it knows its own entries.
    pub epoch: u64,
    pub time: Time,
    /// Every exchange is told of a beat. It is told of another entry only if that concerns it, as the
    /// times of entries would show when others trade.
    pub is_beat: bool,
    pub inputs: Vec<Input>,
}

/// A [`TableEntry`] that is committed, with all that needs no state worked out.
pub struct CommittedEntry {
    /// Its index in the log.
    pub index: u64,
    pub epoch: u64,
    pub time: Time,
    pub is_beat: bool,
    /// Whether it has a break, and if so whether the sequencers know that they lost entries.
    pub break_has_lost: Option<bool>,
    pub sets_rules: bool,
    pub inputs: Vec<Prepared>,
    pub looked_up: LookedUp,
    /// Its share of the memory for entries, which is given back once every thread is done with it.
    pub _room: Box<dyn Any + Send + Sync>,
}

impl TableEntry {
    pub fn committed(self, index: u64, room: impl Any + Send + Sync) -> CommittedEntry {
        let Self { epoch, time, is_beat, inputs } = self;
        let losses = inputs.iter().filter_map(|input| match input {
            Input::Break { has_lost, .. } => Some(*has_lost),
            _ => None,
        });
        let break_has_lost = losses.max();
        let sets_rules =
            inputs.iter().any(|input| matches!(input, Input::Operator(OperatorCommand::Rules(_))));
        let inputs = Prepared::all(inputs);
        CommittedEntry {
            index,
            epoch,
            time,
            is_beat,
            break_has_lost,
            sets_rules,
            inputs,
            looked_up: LookedUp::default(),
            _room: Box::new(room),
        }
    }
}
