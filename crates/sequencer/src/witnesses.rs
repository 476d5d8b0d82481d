//! Gateways as witnesses of how far the log has been. Each is told of new receipts, and shows the
//! latest when it calls. So any one of them can reveal that the group has gone back to a backup.
//! So can the sequencers' own machines, which keep the latest one's place in memory until they reboot.

use bytes::Bytes;
use tokio::sync::watch;
use veil_api::gateway::proto::{ActionAnswer, action_answer::Outcome};
use veil_api::sequencer::recency;
use veil_protocol::{Encoded, Receipt};
use veil_replication::Replica;

use crate::core::Testimony;

/// One lost receipt is enough to stop trading, and one that finds no room is shown again.
const DISPUTED_MAX: usize = 16;

pub struct Witnesses {
    replica: Replica<()>,
    pub testimony: watch::Sender<Testimony>,
    /// The receipt that this replica gave last, encoded.
    pub latest: watch::Sender<Bytes>,
    /// The receipts that were shown, and that the log has not been found to keep.
    pub disputed: watch::Sender<Vec<Receipt>>,
}

impl Witnesses {
    pub fn new(replica: Replica<()>) -> Self {
        let (testimony, latest, disputed) = Default::default();
        Self { replica, testimony, latest, disputed }
    }

    fn note_in_memo(&self, receipt: &Receipt) {
        if let Some(leg) = receipt.promise.legs.first() {
            self.replica.note_milestone([receipt.promise.height().into(), leg.position]);
        }
    }

    /// Keeps `receipt` to be compared again, and shown to the other replicas.
    pub fn dispute(&self, receipt: &Receipt) {
        self.disputed.send_if_modified(|disputed| {
            let is_taken = disputed.len() < DISPUTED_MAX && !disputed.contains(receipt);
            if is_taken {
                disputed.push(receipt.clone());
            }
            is_taken
        });
    }

    /// Has the other gateways told of the last receipt in `answers`. Returns whether there is one.
    pub fn spread(&self, answers: &[ActionAnswer]) -> bool {
        let receipt = answers.iter().rev().find_map(|answer| match &answer.outcome {
            Some(Outcome::Accepted(bytes)) => Some(bytes.clone()),
            _ => None,
        });
        receipt
            .iter()
            .flat_map(|bytes| Receipt::decode(bytes))
            .for_each(|last| self.note_in_memo(&last));
        receipt.map(|it| self.latest.send_replace(it)).is_some()
    }

    /// Has the gateways told of `receipt`, unless they are told of a later one.
    pub fn spread_if_later(&self, receipt: &Receipt) {
        self.note_in_memo(receipt);
        self.latest.send_if_modified(|latest| {
            let is_later =
                !Receipt::decode(latest).is_ok_and(|it| recency(&it) >= recency(receipt));
            if is_later {
                *latest = receipt.encode().into();
            }
            is_later
        });
    }
}
