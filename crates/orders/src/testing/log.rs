//! A log that commits each entry at once, gives receipts and signs answers.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use veil_market::{
    Answer, AnswerTree, Entry, Era, Event, ExchangeId, GatewayRequest, MoveKey, Parcel, RowId,
    SignedAnswer, SignedMoment, Time,
};
use veil_protocol::{
    Action, ChainId, Note, NoteHead, Nullifier, PostedAction, Promise, PublicKey, Receipt, Refusal,
    Rules, SigningKey,
};

use super::rollup::MemoryRollup;
use crate::{
    Audience, BoundedParcel, Fault, FinalRow, Input, Limits, Outcome, Prepared, Sender, Table,
    VerifiedParcel, VerifiedRequest,
};

pub struct MemoryLog {
    pub table: Table,
    pub rollup: MemoryRollup,
    /// The time of the next entry, unless the last one's was as late.
    pub now: Time,
    pub move_key: MoveKey,
    receipt_key: SigningKey,
}

/// What one entry did.
pub struct Committed {
    pub stamp: SignedMoment,
    pub events: Vec<(Audience, Event)>,
    /// Each comes with the position of its input in the entry.
    pub faults: Vec<(usize, Fault)>,
    tree: AnswerTree,
}

/// The table and the ids at one time. The notes are left out, as if all later fills had settled.
#[derive(Clone)]
pub struct Backup {
    table: Vec<u8>,
    outcomes: HashMap<RowId, Outcome>,
    rows: HashMap<RowId, FinalRow>,
}

/// Why a plain action gets no receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rejection {
    Refused(Refusal),
    /// A row holds this leg's note.
    Held {
        leg: u8,
    },
}

impl Default for MemoryLog {
    fn default() -> Self {
        Self::new(MemoryRollup::default(), Limits::default())
    }
}

impl MemoryLog {
    /// It starts in era 1, early in 2027, with one empty entry.
    pub fn new(rollup: MemoryRollup, limits: Limits) -> Self {
        let (table, now) = (Table::new(Era(1), limits), Time(1_800_000_000_000_000));
        let receipt_key = SigningKey::from_bytes(&[9; 32]);
        let mut log = Self { table, rollup, now, move_key: MoveKey::of(&receipt_key), receipt_key };
        log.commit([]);
        log
    }

    pub fn rules(&self) -> Rules {
        self.rollup.rules
    }

    pub fn chain(&self) -> ChainId {
        self.rollup.rules.chain
    }

    pub fn receipt_key(&self) -> PublicKey {
        self.receipt_key.public()
    }

    pub fn receipt(&self, promise: &Promise) -> Receipt {
        promise.clone().sign(&self.chain(), &self.receipt_key)
    }

    /// Applies one entry. One with no inputs gives a signed clock, and ends the rows that have lapsed.
    pub fn commit(&mut self, inputs: impl IntoIterator<Item = Input>) -> Committed {
        let inputs = Prepared::all(inputs.into_iter().collect());
        let mut applied =
            self.table.apply(&mut self.rollup, self.now, &inputs).expect("memory works");
        let (moment, faults) = (applied.moment, std::mem::take(&mut applied.faults));
        let events = applied.into_events();
        let tree =
            AnswerTree::new(answers(&events).map(|(_, answer)| answer), moment, &self.receipt_key);
        let stamp = tree.sign(moment, &self.chain(), &self.receipt_key);
        self.now = moment.time;
        Committed { stamp, events, faults, tree }
    }

    /// Lets time pass, and then commits an entry with no inputs.
    pub fn wait(&mut self, span: Duration) -> Committed {
        self.now = self.now + span;
        self.commit([])
    }

    /// Verifies a parcel, and commits it in an entry of its own.
    pub fn send(&mut self, parcel: Parcel) -> Result<Committed, Fault> {
        self.send_together([parcel])
    }

    /// The same for parcels that are verified together, and share an entry.
    pub fn send_together(
        &mut self,
        parcels: impl IntoIterator<Item = Parcel>,
    ) -> Result<Committed, Fault> {
        let parcels = parcels.into_iter().map(BoundedParcel::new).collect::<Result<_, _>>()?;
        let verified = VerifiedParcel::each(parcels, self.rules(), &self.move_key);
        Ok(self.commit(verified.into_iter().map(Input::Parcel)))
    }

    /// The same for a request that comes through a gateway.
    pub fn request(&mut self, request: GatewayRequest) -> Result<Committed, Fault> {
        Ok(self.commit([Input::Request(VerifiedRequest::new(request, &self.chain())?)]))
    }

    /// Takes a plain action, as from a gateway. A retry gets the same receipt.
    pub fn submit(&mut self, action: Action) -> Result<Receipt, Rejection> {
        let checked = action.check_submittable().and_then(|()| action.check(&self.rules()));
        let checked = checked.map_err(|breach| Rejection::Refused(breach.into()))?;
        if let Some((posted, receipt)) = self.spender(&checked.spends()[0].nullifier)
            && posted == *checked.posted()
        {
            return Ok(receipt);
        }
        if let Some(refusal) = self.rollup.refusal(&checked) {
            return Err(Rejection::Refused(refusal));
        }
        let mut legs = checked.action().legs().iter();
        if let Some(leg) = legs.position(|leg| self.table.holds(&leg.signed.order.head)) {
            return Err(Rejection::Held { leg: leg as u8 });
        }
        let promise = self.rollup.place(Arc::new(checked));
        Ok(self.receipt(&promise))
    }

    /// What a gateway says of `nullifier`, if an action has spent it.
    pub fn spender(&self, nullifier: &Nullifier) -> Option<(PostedAction, Receipt)> {
        self.rollup.spender(nullifier).map(|(posted, promise)| (*posted, self.receipt(promise)))
    }

    pub fn deposit(&mut self, note: &Note) {
        self.rollup.create(note.commitment());
    }

    /// Spends the note by an exit, and tells the table.
    pub fn exit(&mut self, note: &NoteHead) -> Committed {
        self.rollup.revoke(note.nullifier());
        self.commit([Input::Exited(Nullifier::of_key(&note.key))])
    }

    pub fn back_up(&self) -> Backup {
        Backup {
            table: borsh::to_vec(&self.table).expect("memory works"),
            outcomes: self.rollup.outcomes.clone(),
            rows: self.rollup.rows.clone(),
        }
    }

    /// Loads the table from its own snapshot, and logs a break, as after a power cut.
    pub fn cut_power(&mut self, era: Era) -> Committed {
        self.restore(&self.back_up(), era)
    }

    /// Goes back to `backup` without noticing, and logs a break.
    pub fn restore(&mut self, backup: &Backup, era: Era) -> Committed {
        self.load(backup);
        self.commit([Input::Break { era, has_lost: false }])
    }

    /// Loads the table and the ids, and logs nothing.
    pub fn load(&mut self, backup: &Backup) {
        self.table = borsh::from_slice(&backup.table).expect("the snapshot is sound");
        self.rollup.outcomes = backup.outcomes.clone();
        self.rollup.rows = backup.rows.clone();
    }
}

impl Committed {
    pub fn events_for(&self, sender: Sender) -> impl Iterator<Item = &Event> {
        let heard = self.events.iter().filter(move |(audience, _)| audience.includes(sender));
        heard.map(|(_, event)| event)
    }

    /// What the members of `exchange` follow.
    pub fn entry_for(&self, exchange: ExchangeId) -> Entry {
        let events = self.events_for(Sender::Exchange(exchange)).cloned().collect();
        Entry { moment: self.stamp.moment, events }
    }

    /// The answers that `sender` may pass on, each to its [`Answer::trader`].
    pub fn answers_for(&self, sender: Sender) -> Vec<SignedAnswer> {
        let heard =
            answers(&self.events).zip(0..).filter(|((audience, _), _)| audience.includes(sender));
        heard
            .map(|((_, answer), index)| self.tree.attach(index, answer.clone(), self.stamp))
            .collect()
    }
}

fn answers(events: &[(Audience, Event)]) -> impl Iterator<Item = (Audience, &Answer)> {
    events.iter().filter_map(|(audience, event)| match event {
        Event::Answer(answer) => Some((*audience, answer)),
        _ => None,
    })
}
