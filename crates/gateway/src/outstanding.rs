//! The parcels that are checked, and of which some action has no answer yet.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::gateway::proto::ActionAnswer;
use veil_api::limits::ANSWER_TIME_MAX;
use veil_api::sequencer::proto::{self, Contents, Request};
use veil_monitor::Stage;
use veil_protocol::Unavailable;

use crate::reply::ReplyTo;

pub struct Parcel {
    pub contents: Contents,
    /// One for each action, until it is answered.
    pub requests: Vec<Option<(Request, ReplyTo)>>,
    /// When it was checked, and then when it was last sent.
    pub since: Instant,
}

/// By the id of each parcel's first action, and so in order.
#[derive(Default)]
pub struct Outstanding {
    parcels: BTreeMap<u64, Parcel>,
    next_id: u64,
    /// The parcels from this id on have not been sent to the present leader.
    unsent_from: u64,
}

impl Outstanding {
    pub fn push(&mut self, parcel: Parcel) {
        let first_id = self.next_id;
        self.next_id += parcel.requests.len() as u64;
        self.parcels.insert(first_id, parcel);
    }

    /// Makes every parcel unsent, for a new stream.
    pub fn rewind(&mut self) {
        self.unsent_from = 0;
    }

    pub fn has_unsent(&self) -> bool {
        self.parcels.last_key_value().is_some_and(|(first_id, _)| *first_id >= self.unsent_from)
    }

    /// The message for the first unsent parcel. From now on each of its actions is a resend.
    pub fn send_next(&mut self, now: Instant) -> Option<proto::Parcel> {
        let (&first_id, parcel) = self.parcels.range_mut(self.unsent_from..).next()?;
        (self.unsent_from, parcel.since) = (first_id + 1, now);
        let send = |(request, _): &mut (Request, _)| {
            std::mem::replace(request, Request { resend: true, ..request.clone() })
        };
        let requests = parcel.requests.iter_mut().flatten().map(send).collect();
        Some(proto::Parcel { contents: Some(parcel.contents.clone()), first_id, requests })
    }

    /// Passes the leader's answer on to the client, and returns how long the leader took.
    pub fn deliver(&mut self, answer: ActionAnswer, now: Instant) -> Option<Duration> {
        let (&first_id, parcel) = self.parcels.range_mut(..=answer.id).next_back()?;
        let (_, reply_to) = parcel.requests.get_mut((answer.id - first_id) as usize)?.take()?;
        reply_to.pass_on(answer.outcome);
        let took = now - parcel.since;
        Stage::Leader.record(took, 1);
        // Answers mostly come in order, so this rarely looks far.
        if parcel.requests.iter().rev().all(Option::is_none) {
            self.parcels.remove(&first_id);
        }
        Some(took)
    }

    /// Turns away the actions that have waited for too long.
    pub fn give_up(&mut self, now: Instant, cause: Unavailable) {
        let is_late = |(_, reply_to): &(Request, ReplyTo)| now > reply_to.arrived + ANSWER_TIME_MAX;
        while let Some(oldest) = self.parcels.first_entry()
            && oldest.get().requests.iter().flatten().any(is_late)
        {
            for (request, reply_to) in oldest.remove().requests.into_iter().flatten() {
                reply_to.turn_away(cause, request.resend);
            }
        }
    }
}
