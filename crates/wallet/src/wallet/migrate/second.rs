//! The state of release 0.3.0.

use borsh::BorshDeserialize;
use veil_api::ledger::ScanLeg;
use veil_protocol::{Receipt, Withdrawal};

use super::fourth;
use super::intent::Intent;
use super::orders::Tracked;
use crate::wallet::accounts::state::Sending;
use crate::wallet::exit::leaving::Leaving;
use crate::wallet::exit::signed::Signatures;
use crate::wallet::exit::state::Grievance;
use crate::wallet::history::entries;
use crate::wallet::history::entries::{History, UndatedEntry};
use crate::wallet::notes::exposure::Exposures;
use crate::wallet::payments::state::{Flight, OpenOffer};
use crate::wallet::sync::state::{Landmark, Unconfirmed};
use crate::{Event, OwnedNote};

#[derive(BorshDeserialize)]
pub(super) struct State {
    history: History<UndatedEntry>,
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
}

#[derive(BorshDeserialize)]
pub(super) struct Receipted {
    receipt: Receipt,
    event: Event,
    legs: Vec<ScanLeg>,
    withdrawal: Option<Withdrawal>,
    spent: Vec<OwnedNote>,
    disowned: bool,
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
            ..Self::default()
        }
    }
}

impl From<Receipted> for entries::Receipted {
    fn from(Receipted { receipt, event, legs, withdrawal, spent, disowned }: Receipted) -> Self {
        let spent = entries::Spent::new(&spent);
        Self { receipt, event, legs, withdrawal, spent, disowned, order: None, unix_ms: None }
    }
}
