//! The state in format version 3.

use borsh::BorshDeserialize;
use veil_protocol::{Height, Nullifier, Withdrawal};

use super::fourth;
use super::intent::Intent;
use super::orders::Tracked;
use super::second;
use crate::wallet::accounts::state::Sending;
use crate::wallet::exit::leaving::Leaving;
use crate::wallet::exit::signed::Signatures;
use crate::wallet::exit::state::Grievance;
use crate::wallet::history::entries;
use crate::wallet::history::entries::{History, UnsignedEntry};
use crate::wallet::notes::exposure::Exposures;
use crate::wallet::payments::state::{Doubt, Flight, OpenOffer, Reservation};
use crate::wallet::sync::state::{Landmark, Unconfirmed};
use crate::wallet::{OrderTag, accounts};

#[derive(BorshDeserialize)]
pub(super) struct State {
    history: History<UnsignedEntry>,
    landmark: Option<Landmark>,
    unconfirmed: Vec<Unconfirmed>,
    receipted: Vec<Receipted>,
    flight: Option<Flight>,
    transactions: Vec<Sending>,
    offers: Vec<OpenOffer>,
    orders: Vec<Tracked>,
    exposures: Exposures,
    intents: Vec<Intent>,
    signatures: Signatures,
    leaving: Option<Leaving>,
    grievances: Vec<Grievance>,
    doubts: Vec<Doubt>,
    reservations: Vec<Reservation>,
    payouts: Vec<Payout>,
}

#[derive(BorshDeserialize)]
struct Receipted {
    held: second::Receipted,
    order: Option<OrderTag>,
    unix_ms: Option<u64>,
}

#[derive(BorshDeserialize)]
struct Payout {
    note: Nullifier,
    withdrawal: Withdrawal,
    block: Height,
    /// The account had no other movement up to this block.
    unused_to: Option<Height>,
    watched_from: u64,
}

impl From<State> for fourth::State {
    fn from(old: State) -> Self {
        Self {
            history: old.history.migrated(),
            landmark: old.landmark,
            unconfirmed: old.unconfirmed,
            receipted: old.receipted.into_iter().map(Into::into).collect(),
            flight: old.flight,
            transactions: old.transactions,
            offers: old.offers,
            orders: old.orders,
            exposures: old.exposures,
            intents: old.intents,
            signatures: old.signatures,
            leaving: old.leaving,
            grievances: old.grievances,
            doubts: old.doubts,
            reservations: old.reservations,
            payouts: old.payouts.into_iter().map(Into::into).collect(),
            ..Self::default()
        }
    }
}

impl From<Receipted> for entries::Receipted {
    fn from(Receipted { held, order, unix_ms }: Receipted) -> Self {
        Self { order, unix_ms, ..held.into() }
    }
}

impl From<Payout> for accounts::state::Payout {
    fn from(Payout { note, withdrawal, block, unused_to, watched_from }: Payout) -> Self {
        Self { note, withdrawal, block, unused_to, watched_from, received: Vec::new() }
    }
}
