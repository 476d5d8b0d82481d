//! What a wallet saves, beside the checkpoint of its scan. Each part has its rules in a file of its own.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_chain::{Movement, Refusal, Transaction};
use veil_desk::RequestTag;
use veil_protocol::Height;
use veil_protocol::{AccountId, Commitment, Nullifier, Withdrawal};
use veil_protocol::{Fee, Submission};

use super::desk_link::state::DeskState;
use super::exit::state::ExitState;
use super::history::entries::History;
use super::migrate::remains::Remains;
use super::notes::exposure::Exposures;
use super::requests::intent::Intent;
use super::sync::state::SyncState;
use crate::{Invoice, Offer, Rollup};

/// What is saved beside the scan's checkpoint, in one file, so that the two always agree.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub history: History,
    pub sync: SyncState,
    /// Actions that may have been sent, and have no answer yet.
    pub flight: Option<Flight>,
    /// Ledger transactions whose nonces are not final, each account's in order. A reorg may drop them.
    pub transactions: Vec<Sending>,
    /// Offers whose notes are unspent, until the block at which they expire.
    pub offers: Vec<OpenOffer>,
    /// The latest invoice that this directory has issued under each key, until a final batch spends that.
    pub invoices: Vec<Invoice>,
    pub exposures: Exposures,
    pub intents: Vec<Intent>,
    pub exit: ExitState,
    /// Payments that a gateway has refused, and that could still settle.
    pub doubts: Vec<Doubt>,
    pub reservations: Vec<Reservation>,
    /// Oldest first.
    pub payouts: Vec<Payout>,
    /// Final deposits and exits that wait in the inbox.
    pub queued: Vec<Sending>,
    /// What the legs of the flight and the doubts have made in final batches.
    pub landed: Vec<Commitment>,
    pub elsewhere: Elsewhere,
    pub desk: DeskState,
    /// What an earlier release has left of its orders, until the desk has taken that over.
    pub remains: Option<Remains>,
}

/// What other folders of the phrase have paid, perhaps under request ids.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Elsewhere {
    /// For each account, the first nonce that is neither this folder's nor listed, and a block before it.
    pub reviewed: BTreeMap<AccountId, (u64, Height)>,
    /// The final ones, with their blocks.
    pub transactions: Vec<(Height, Transaction)>,
    pub withdrawals: BTreeMap<Nullifier, WithdrawnElsewhere>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WithdrawnElsewhere {
    pub tag: RequestTag,
    pub leg: ScanLeg,
    pub withdrawal: Withdrawal,
    /// That of its batch.
    pub height: Height,
    pub is_final: bool,
}

/// One directory can serve several chains.
pub(super) fn chain_tag(rollup: &Rollup) -> String {
    tag_of(rollup.chain())
}

pub(super) fn tag_of(chain: &veil_protocol::ChainId) -> String {
    hex::encode(&chain.0[..8])
}

pub(super) fn state_file(rollup: &Rollup) -> String {
    format!("chain-{}", chain_tag(rollup))
}

/// An empty file that shows that the state has been saved, so that its loss is noticed.
pub(super) fn used_file(rollup: &Rollup) -> String {
    format!("used-{}", chain_tag(rollup))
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

/// A transaction whose nonce is not final.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Sending {
    pub transaction: Transaction,
    pub intent: Option<String>,
    /// Its place among the intent's calls.
    pub part: usize,
    pub signed_at: Height,
    /// Once it has one, it is never sent again.
    pub refusal: Option<Refusal>,
    /// Whether it was in a block when the ledger was last asked.
    #[borsh(skip)]
    pub included: bool,
}

/// Notes that other commands must leave alone while a withdrawal waits.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Reservation {
    pub intent: String,
    pub notes: Vec<Nullifier>,
    /// In Unix seconds.
    pub made_at: u64,
}

/// A final withdrawal to a fresh account.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payout {
    pub note: Nullifier,
    pub withdrawal: Withdrawal,
    /// The block that paid it.
    pub block: Height,
    /// The account has sent nothing up to this block. `None` once it may have.
    pub unused_to: Option<Height>,
    /// Where the scan has got to with the account's deposits.
    pub watched_from: u64,
    /// What else an unused account has been paid up to that block.
    pub received: Vec<Movement>,
}
