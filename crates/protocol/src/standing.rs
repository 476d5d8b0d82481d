//! A standing order as its owner signs it, and the leg of each of its fills (rules O1 to O6).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{read_with_addition, write_with_addition};
use crate::rules::ensure;
use crate::run::MaskSource;
use crate::{
    Balances, Breach, ChainId, Change, Commitment, Course, Digest, HEIGHT_LIMIT, KeyKind, Leg,
    Line, NoteHead, NoteSignature, Order, Pad, PostedLeg, RulesVersion, Run, RunSecrets, Salt,
    SignedOrder, Standing, Step, Terms, TicketHash, Trail, hidden_debug,
};

/// Permission to fill any number of times within `terms`, starting on one note.
#[derive(Clone, PartialEq, Eq)]
pub struct StandingOrder {
    /// The note that its first fill spends, which is plain or of a line.
    pub head: NoteHead,
    pub terms: Terms,
    pub trail: Trail,
    pub run: Run,
    /// No fill makes a note of a later step. It is below [`STEP_LIMIT`](crate::STEP_LIMIT).
    pub last_step: u32,
    /// The commitment of its first note (rule L16).
    pub pin: Option<Commitment>,
    pub pad: Pad,
    /// What its first fill posts.
    pub salt: Salt,
    pub ticket: TicketHash,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStandingOrder {
    pub order: StandingOrder,
    pub signature: NoteSignature,
}

hidden_debug!(StandingOrder, SignedStandingOrder);

impl StandingOrder {
    /// Checks all that depends on no balances and no state, but not the signature. Then any fill
    /// below the last step that keeps to [`Terms::fill`] is valid, if the order keeps rule L16.
    pub fn check(&self) -> Result<(), Breach> {
        ensure(self.last_step < crate::STEP_LIMIT, Breach::PastLastStep)?;
        ensure(self.terms.expiry < HEIGHT_LIMIT, Breach::ExpiryOutOfRange)?;
        // The signature does not cover this field, so it must have only one value.
        ensure(self.terms.counterparty.is_none(), Breach::WrongCounterparty)?;
        self.on(self.head, self.salt, Digest::ZERO).check_line_rules()
    }

    /// The earliest rules under which it can fill.
    pub fn least_rules(&self) -> RulesVersion {
        if self.pin.is_some() { RulesVersion::Sixth } else { RulesVersion::Fifth }
    }

    /// The step of its first note, which is zero if that is plain.
    pub fn first_step(&self) -> u32 {
        self.head.step()
    }

    pub fn secrets(&self) -> RunSecrets {
        let line = Line { owner: self.head.owner(), trail: self.trail };
        RunSecrets { line, run: self.run, pad: self.pad }
    }

    /// Its note at `step`, which is [`Self::first_step`] plus the number of fills so far.
    pub fn step(&self, step: u32) -> Step {
        if step == self.first_step() { Step::of(self.head) } else { self.secrets().step(step) }
    }

    /// [`Self::step`] for each, with the hashes in vector lanes.
    pub fn steps(wanted: &[(&Self, u32)]) -> Vec<Step> {
        let later = wanted.iter().filter(|(order, step)| *step != order.first_step());
        let later = Vec::from_iter(later.map(|(order, step)| (order.secrets(), *step)));
        let mut later = RunSecrets::steps(&later).into_iter();
        let firsts = wanted.iter().filter(|(order, step)| *step == order.first_step());
        let mut firsts = Step::of_each(firsts.map(|(order, _)| order.head)).into_iter();
        let step = |(order, step): &(&Self, u32)| match *step == order.first_step() {
            true => firsts.next().expect("each first step was worked out"),
            false => later.next().expect("each later step was worked out"),
        };
        wanted.iter().map(step).collect()
    }

    /// The salt that its fill of the note at `step` posts, at this time by the log's clock.
    pub fn salt_at(&self, step: u32, clock_ms: u64) -> Salt {
        if step == self.first_step() { self.salt } else { self.secrets().salt(step, clock_ms) }
    }

    /// What its fill posts, given the steps that it spends and makes, and their commitments.
    pub fn posted_leg(
        &self,
        [spent, made]: [&Step; 2],
        change: &Change,
        commitments: [Commitment; 2],
        clock_ms: u64,
    ) -> PostedLeg {
        let salt = self.salt_at(spent.head.step(), clock_ms);
        let source =
            MaskSource { is_pinned: self.pin.is_some(), successor_lock: made.lock, commitments };
        let ciphertext = change.encrypt(KeyKind::Schnorr, &self.secrets().fill_pad(source));
        PostedLeg::short(spent.posted_key, salt, commitments[1], ciphertext)
    }

    /// The order of its first fill, which is what its key signs.
    pub(crate) fn first(&self) -> Order {
        // A pin takes the id's place in all that is signed.
        self.on(self.head, self.salt, self.pin.unwrap_or_else(|| self.head.id()))
    }

    fn on(&self, head: NoteHead, salt: Salt, first_id: Digest) -> Order {
        let Self { terms, trail, run, last_step, pin, pad, ticket, .. } = *self;
        let standing = Some(Standing { first_id, first_salt: self.salt, ticket });
        Order {
            head,
            terms,
            next: Course { trail, run, last_step }.next(),
            pad,
            salt,
            standing,
            pin,
        }
    }
}

/// A pin comes before the pad, so other orders keep their encoding.
impl BorshSerialize for StandingOrder {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.head, self.terms, self.trail, self.run, self.last_step).serialize(writer)?;
        write_with_addition(self.pin, (self.pad, self.salt, self.ticket), writer)
    }
}

impl BorshDeserialize for StandingOrder {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (head, terms, trail, run, last_step) = BorshDeserialize::deserialize_reader(reader)?;
        let (pin, (pad, salt, ticket)) = read_with_addition(reader)?;
        Ok(Self { head, terms, trail, run, last_step, pin, pad, salt, ticket })
    }
}

impl SignedStandingOrder {
    /// Whether the key of its first note signed it for `chain`.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.first().is_signed(chain)
    }

    /// [`Self::is_signed`] for each, at a fraction of the cost.
    pub fn each_is_signed(orders: &[&Self], chain: &ChainId) -> Vec<bool> {
        let firsts = Vec::from_iter(orders.iter().map(|order| order.first()));
        SignedOrder::each_is_signed(&Vec::from_iter(&firsts), chain)
    }

    /// The leg that spends its note at `step`, which holds `balances`.
    pub fn leg(&self, step: u32, balances: Balances, clock_ms: u64) -> Leg {
        self.leg_on(self.order.step(step).head, self.order.head.id(), balances, clock_ms)
    }

    /// [`Self::leg`] with no Poseidon2 hash, given the [`Step::head`] of the note that it spends and
    /// the [`Step::id`] of its first note.
    pub fn leg_on(
        &self,
        head: NoteHead,
        first_id: Digest,
        balances: Balances,
        clock_ms: u64,
    ) -> Leg {
        let order = self.order.on(head, self.order.salt_at(head.step(), clock_ms), first_id);
        Leg { signed: SignedOrder { order, signature: self.signature }, balances }
    }

    pub(crate) fn first(&self) -> SignedOrder {
        SignedOrder { order: self.order.first(), signature: self.signature }
    }
}
