//! An open order, as the table keeps it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Progress, RowId, Ticket, Time};
use veil_protocol::{
    Balances, Commitment, NoteHead, Nullifier, Salt, SignedStandingOrder, TicketHash,
};

use crate::traders::TraderHash;

/// The hash of the key that signs for a note. A line's notes share it, so fills leave it as it is. Of
/// all the notes under one key only one can be spent, so to hold the key is to hold that note.
pub type NoteKey = Nullifier;

/// The part of a shown row that never changes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub id: RowId,
    pub trader: TraderHash,
    pub ticket: Ticket,
    pub ticket_hash: TicketHash,
    pub salt: Salt,
    pub last_step: u32,
}

/// What answers show of a row, and all that is kept once it has ended. Clones are cheap.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Shown {
    pub listing: Arc<Listing>,
    pub progress: Progress,
    pub dated: Time,
    pub place: u64,
    pub is_triggered: bool,
    /// Notes are hashed together at the end of an entry. Until then `progress.note` is out of date,
    /// and this is the number of the leg that makes the note.
    #[borsh(skip)]
    pub unhashed: Option<u32>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub shown: Shown,
    /// It is above those of all earlier rows. A break or a sweep covers the rows below some serial.
    pub serial: u64,
    pub signed: Arc<SignedStandingOrder>,
    pub key: NoteKey,
    /// That of the last note that was hashed.
    pub hashed_nullifier: Nullifier,
    pub balances: Balances,
}

pub fn key_of(head: &NoteHead) -> NoteKey {
    Nullifier::of_key(&head.key)
}

impl Row {
    /// That of its note.
    pub fn nullifier(&self) -> Nullifier {
        match self.shown.unhashed {
            None => self.hashed_nullifier,
            Some(_) => self.signed.order.secrets().line.nullifier(self.shown.progress.step),
        }
    }

    pub fn ticket(&self) -> &Ticket {
        &self.shown.listing.ticket
    }
}

impl Shown {
    /// Its note, unless a fill of this entry has made that.
    pub fn note(&self) -> Option<&Commitment> {
        self.unhashed.is_none().then_some(&self.progress.note)
    }

    /// Takes its note from `successors`, which are those of the entry's legs.
    pub fn take_note(&mut self, successors: &[Commitment]) {
        if let Some(leg) = self.unhashed.take() {
            self.progress.note = successors[leg as usize];
        }
    }

    pub fn to_row(&self, is_suspended: bool) -> veil_market::Row {
        let Listing { ticket, ticket_hash, salt, last_step, .. } = *self.listing;
        let Self { mut progress, dated, place, is_triggered, .. } = *self;
        // Rule M37.
        if progress.fills == 0 && ticket.masks_note() {
            progress.note = Commitment::ZERO;
        }
        veil_market::Row {
            ticket,
            ticket_hash,
            salt,
            last_step,
            progress,
            dated,
            place,
            is_suspended,
            is_triggered,
        }
    }
}
