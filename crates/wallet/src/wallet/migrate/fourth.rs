//! The state of release 0.4.0. Every earlier one is brought to this first.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use veil_market::OrderId;
use veil_protocol::{Commitment, Nullifier};

use super::intent::Intent;
use super::orders::Tracked;
use super::remains::Remains;
use crate::wallet::accounts::state::AccountsState;
use crate::wallet::accounts::state::{Payout, Sending};
use crate::wallet::exit::leaving::Leaving;
use crate::wallet::exit::signed::Signatures;
use crate::wallet::exit::state::ExitState;
use crate::wallet::exit::state::Grievance;
use crate::wallet::history::entries::{History, Receipted};
use crate::wallet::notes::exposure::Exposures;
use crate::wallet::payments::state::PaymentsState;
use crate::wallet::payments::state::{Doubt, Flight, OpenOffer, Reservation};
use crate::wallet::requests::state::Elsewhere;
use crate::wallet::requests::state::RequestsState;
use crate::wallet::state::{self};
use crate::wallet::sync::state::SyncState;
use crate::wallet::sync::state::{Landmark, Unconfirmed};
use crate::{Cursor, Found, UnpaidKeys};

#[derive(BorshDeserialize)]
pub(super) struct Checkpoint {
    pub cursor: Cursor,
    pub notes: Vec<Found>,
    pub doubted: BTreeSet<Nullifier>,
}

impl From<Checkpoint> for crate::Checkpoint {
    fn from(Checkpoint { cursor, notes, doubted }: Checkpoint) -> Self {
        Self { cursor, notes, doubted, unpaid: UnpaidKeys::default() }
    }
}

#[derive(Default, BorshDeserialize)]
pub(super) struct State {
    pub history: History,
    pub landmark: Option<Landmark>,
    pub unconfirmed: Vec<Unconfirmed>,
    pub receipted: Vec<Receipted>,
    pub flight: Option<Flight>,
    pub transactions: Vec<Sending>,
    pub offers: Vec<OpenOffer>,
    pub orders: Vec<Tracked>,
    pub exposures: Exposures,
    pub intents: Vec<Intent>,
    pub signatures: Signatures,
    pub leaving: Option<Leaving>,
    pub grievances: Vec<Grievance>,
    pub doubts: Vec<Doubt>,
    pub reservations: Vec<Reservation>,
    pub payouts: Vec<Payout>,
    pub fills_taken: u64,
    pub queued: Vec<Sending>,
    pub landed: Vec<Commitment>,
    pub elsewhere: Elsewhere,
    pub _chains_elsewhere: Vec<[u8; 5]>,
    pub _unnamed_fill: Option<Nullifier>,
    pub _dead_orders: Vec<OrderId>,
}

impl From<State> for state::State {
    fn from(old: State) -> Self {
        Self {
            history: old.history,
            sync: SyncState::new(old.landmark, old.unconfirmed, old.receipted),
            payments: PaymentsState::new(
                old.flight,
                old.offers,
                Vec::new(),
                old.doubts,
                old.reservations,
                old.landed,
            ),
            accounts: AccountsState::new(old.transactions, old.payouts, old.queued),
            exposures: old.exposures,
            exit: ExitState::new(old.signatures, old.leaving, old.grievances),
            requests: RequestsState::new(
                old.intents.iter().filter_map(Intent::migrated).collect(),
                old.elsewhere,
            ),
            remains: Some(Remains {
                orders: old.orders,
                intents: old.intents,
                fills_taken: old.fills_taken,
            }),
            ..Self::default()
        }
    }
}
