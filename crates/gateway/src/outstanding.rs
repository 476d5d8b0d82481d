//! The parcels that are checked, and of which some action has no answer yet.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::gateway::proto::ActionAnswer;
use veil_api::sequencer::proto::{self, Contents, Request};
use veil_monitor::Stage;
use veil_protocol::Unavailable;

use crate::reply::ReplyTo;

/// Every action is answered within this time, if only with "unknown".
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

pub struct Parcel {
    pub contents: Contents,
    /// One for each action, until it is answered.
    pub requests: Vec<Option<(Request, ReplyTo)>>,
    pub checked_at: Instant,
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

    /// The messages for all that is unsent. From now on each of their actions is a resend.
    pub fn send(&mut self) -> impl Iterator<Item = proto::Parcel> {
        let from = std::mem::replace(&mut self.unsent_from, self.next_id);
        self.parcels.range_mut(from..).map(|(&first_id, parcel)| {
            let send = |(request, _): &mut (Request, _)| {
                std::mem::replace(request, Request { resend: true, ..request.clone() })
            };
            let requests = parcel.requests.iter_mut().flatten().map(send).collect();
            proto::Parcel {
                contents: Some(parcel.contents.clone()),
                first_id,
                requests,
                sent_us: 0,
            }
        })
    }

    /// Passes the leader's answer on to the client.
    pub fn deliver(&mut self, answer: ActionAnswer) {
        let Some((&first_id, parcel)) = self.parcels.range_mut(..=answer.id).next_back() else {
            return;
        };
        let request = parcel.requests.get_mut((answer.id - first_id) as usize);
        if let Some((_, reply_to)) = request.and_then(Option::take) {
            reply_to.pass_on(answer.outcome);
        }
        // Answers mostly come in order, so this rarely looks far.
        if parcel.requests.iter().rev().all(Option::is_none) {
            Stage::Leader.record_since(parcel.checked_at, parcel.requests.len());
            self.parcels.remove(&first_id);
        }
    }

    /// Turns away the actions that have waited for too long.
    pub fn give_up(&mut self, now: Instant, cause: Unavailable) {
        let is_late = |(_, reply_to): &(Request, ReplyTo)| now > reply_to.arrived + GIVE_UP_AFTER;
        while let Some(oldest) = self.parcels.first_entry()
            && oldest.get().requests.iter().flatten().any(is_late)
        {
            for (request, reply_to) in oldest.remove().requests.into_iter().flatten() {
                reply_to.turn_away(cause, request.resend);
            }
        }
    }
}
