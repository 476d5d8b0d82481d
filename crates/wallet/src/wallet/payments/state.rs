//! What the wallet saves of the payments that it has signed or may sign.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_protocol::{Commitment, Fee, Height, Nullifier, Submission, Withdrawal};

use crate::{Invoice, Offer};

type Parts<'a> = (
    &'a Option<Flight>,
    &'a [OpenOffer],
    &'a [Invoice],
    &'a [Doubt],
    &'a [Reservation],
    &'a [Commitment],
);

#[derive(Default)]
pub(crate) struct PaymentsState {
    /// Actions that may have been sent, and have no answer yet.
    pub(super) flight: Option<Flight>,
    /// Offers whose notes are unspent, until the block at which they expire.
    pub(super) offers: Vec<OpenOffer>,
    /// The latest invoice that this directory has issued under each key, until a final batch spends that.
    pub(super) invoices: Vec<Invoice>,
    /// Payments that a gateway has refused, and that could still settle.
    pub(super) doubts: Vec<Doubt>,
    pub(super) reservations: Vec<Reservation>,
    /// What the legs of the flight and the doubts have made in final batches.
    pub(super) landed: Vec<Commitment>,
}

impl PaymentsState {
    pub fn new(
        flight: Option<Flight>,
        offers: Vec<OpenOffer>,
        invoices: Vec<Invoice>,
        doubts: Vec<Doubt>,
        reservations: Vec<Reservation>,
        landed: Vec<Commitment>,
    ) -> Self {
        Self { flight, offers, invoices, doubts, reservations, landed }
    }

    /// The arguments of [`Self::new`], for saving.
    pub fn parts(&self) -> Parts<'_> {
        let Self { flight, offers, invoices, doubts, reservations, landed } = self;
        (flight, offers, invoices, doubts, reservations, landed)
    }

    pub fn flight(&self) -> Option<&Flight> {
        self.flight.as_ref()
    }

    /// Whether the flight or a doubt belongs to the intent with this name.
    pub fn awaits_answer_for(&self, intent: &str) -> bool {
        let is_its = |name: &Option<String>| name.as_deref() == Some(intent);
        self.flight.as_ref().is_some_and(|flight| is_its(&flight.intent))
            || self.doubts.iter().any(|doubt| is_its(&doubt.intent))
    }

    pub fn has_reservation_for(&self, intent: &str) -> bool {
        self.reservations.iter().any(|kept| kept.intent == intent)
    }

    /// Stops waiting for the flight's answers, and keeps its payments as doubts.
    pub fn doubt_flight(&mut self) {
        if let Some(flight) = self.flight.take() {
            self.doubts
                .extend(flight.actions.iter().filter_map(|action| Doubt::of(&flight, action)));
        }
    }

    /// Follows payments that another folder has sent, of which those that made `landed` are final.
    pub fn adopt(&mut self, doubts: Vec<Doubt>, landed: Vec<Commitment>) {
        self.doubts.extend(doubts);
        self.landed.extend(landed);
    }

    /// Ends the doubts of `intent` that have not landed, and whose notes the wallet no longer `holds`.
    pub fn drop_doubts_without_notes(
        &mut self,
        intent: Option<&String>,
        holds: impl Fn(&Nullifier) -> bool,
    ) {
        self.doubts.retain(|doubt| {
            doubt.intent.as_ref() != intent
                || holds(&doubt.note())
                || self.landed.contains(&doubt.leg.commitment)
        });
    }
}

/// Actions that may have been sent, in order.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Flight {
    pub actions: Vec<Submission>,
    /// The flat fee that they were signed for.
    pub fee: Fee,
    pub intent: Option<String>,
}

/// An offer that this directory made.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenOffer {
    pub offer: Offer,
    /// The Unix second after which the operator refuses it.
    pub until: Option<u64>,
}

/// A trade or a withdrawal that was sent and got no receipt.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Doubt {
    pub intent: Option<String>,
    pub leg: ScanLeg,
    pub withdrawal: Option<Withdrawal>,
    /// The note of the offer that it takes.
    pub counterparty: Option<Nullifier>,
    pub expiry: Height,
}

/// Notes that other commands must leave alone while a withdrawal waits.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Reservation {
    pub intent: String,
    pub notes: Vec<Nullifier>,
    /// In Unix seconds.
    pub made_at: u64,
}
