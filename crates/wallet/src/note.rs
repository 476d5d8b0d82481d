//! A note together with the keys that spend it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_protocol::{
    AccountId, Asset, Balances, ChainId, Change, Deposit, Elements, Followed, HeldNote, KeyKind,
    Line, Note, NoteHead, NoteKeys, Nullifier, Origin, PostedLeg, PublicKey, RunSecrets, Seed,
    SpentBy,
};

use crate::Rollup;

/// Base units by asset. Several notes can hold more than 2^64 between them.
pub type Totals = BTreeMap<Asset, u128>;

/// A note that its holder can spend. The keys are kept expanded, which halves the cost of a leg.
#[derive(Clone, Debug)]
pub struct OwnedNote {
    /// Signs for the note. All the notes of a line share these.
    pub keys: NoteKeys,
    /// The parent's nullifier, or the name of the deposit.
    pub origin: Origin,
    /// What it holds.
    pub balances: Balances,
    on_line: Option<Box<OnLine>>,
}

/// What a note has if a standing order's fill made it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct OnLine {
    run: RunSecrets,
    step: u32,
    posted_key: PublicKey,
}

impl OwnedNote {
    /// A note that is of no line.
    pub fn plain(keys: NoteKeys, origin: Origin, balances: Balances) -> Self {
        Self { keys, origin, balances, on_line: None }
    }

    /// The `index`th note of the deposit that the owner's `account` makes with `nonce`.
    pub fn to_deposit(
        seed: &Seed,
        rollup: &Rollup,
        (account, nonce, index): (&AccountId, u64, u32),
        balances: Balances,
    ) -> Self {
        let origin = Nullifier::of_deposit(account, nonce, index);
        Self::plain(seed.deposit_keys(rollup.chain(), rollup.key_kind(), &origin), origin, balances)
    }

    /// The note that `deposit` made, if its keys come from `seed`.
    pub fn deposited(seed: &Seed, chain: &ChainId, deposit: &Deposit) -> Option<Self> {
        let Deposit { origin, balances, lock, .. } = *deposit;
        let kinds = [KeyKind::Schnorr, KeyKind::Ed25519].into_iter();
        let mut keys = kinds.map(|kind| seed.deposit_keys(chain, kind, &origin));
        keys.find(|keys| keys.lock() == lock).map(|keys| Self::plain(keys, origin, balances))
    }

    /// The empty note that the owner's invoices with this `number` spend.
    pub(crate) fn invoiced(seed: &Seed, chain: &ChainId, number: u64) -> Self {
        Self::plain(seed.invoice_keys(chain, number), Nullifier::MIN, Balances::EMPTY)
    }

    /// The note that `leg` made out of this one, if the leg was signed from `seed`.
    pub fn successor(
        &self,
        seed: &Seed,
        chain: &ChainId,
        leg: &ScanLeg,
    ) -> Option<(Self, Change, SpentBy)> {
        Some(Self::made_by(leg, seed.follow(chain, &self.held_note(), &posted(leg))?))
    }

    /// The same for a leg that spent the empty note of a split.
    pub fn split_off(
        seed: &Seed,
        chain: &ChainId,
        leg: &ScanLeg,
    ) -> Option<(Self, Change, SpentBy)> {
        Some(Self::made_by(leg, seed.follow_plain_order(chain, &Balances::EMPTY, &posted(leg))?))
    }

    fn made_by(
        leg: &ScanLeg,
        Followed { successor, change, spent_by }: Followed,
    ) -> (Self, Change, SpentBy) {
        let Note { head, balances } = successor.note;
        let on_line = successor
            .run()
            .map(|run| Box::new(OnLine { run, step: head.step(), posted_key: head.posted_key() }));
        let origin = Nullifier::of_key(&leg.key);
        (Self { keys: successor.keys, origin, balances, on_line }, change, spent_by)
    }

    /// What the leg that spends it posts: its one-time key, or its name on its line.
    pub fn key(&self) -> PublicKey {
        self.on_line.as_ref().map_or_else(|| self.keys.key(), |on_line| on_line.posted_key)
    }

    /// Its line and its step, unless it is plain.
    pub fn place(&self) -> Option<(Line, u32)> {
        self.on_line.as_ref().map(|on_line| (on_line.run.line, on_line.step))
    }

    /// All of it but its keys and balances.
    pub fn head(&self) -> NoteHead {
        match &self.on_line {
            Some(on_line) => on_line.run.step(on_line.step).head,
            None => self.keys.head(self.origin),
        }
    }

    /// The note as the desk keeps it.
    pub fn held_note(&self) -> HeldNote {
        let run_pad = self.on_line.as_ref().map(|on_line| on_line.run.pad);
        HeldNote { keys: self.keys.clone(), note: self.note(), run_pad }
    }

    /// What marks the note as spent.
    pub fn nullifier(&self) -> Nullifier {
        Nullifier::of_key(&self.key())
    }

    /// The opening of its commitment.
    pub fn note(&self) -> Note {
        Note { head: self.head(), balances: self.balances }
    }

    /// The base units of `asset` in it.
    pub fn held(&self, asset: Asset) -> u64 {
        self.balances.held().find(|slot| slot.asset == asset).map_or(0, |slot| slot.amount)
    }

    /// A wallet forgets an empty note: a split makes a new one at the same cost as reusing it.
    pub fn is_empty(&self) -> bool {
        self.balances == Balances::EMPTY
    }
}

/// A plain note has the bytes that every release gave it. In the place of its origin, a note of a
/// line first has [`Nullifier::MAX`], which is no origin.
impl BorshSerialize for OwnedNote {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.keys.serialize(writer)?;
        if let Some(on_line) = &self.on_line {
            (Nullifier::MAX, on_line).serialize(writer)?;
        }
        (self.origin, self.balances).serialize(writer)
    }
}

impl BorshDeserialize for OwnedNote {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let keys = NoteKeys::deserialize_reader(reader)?;
        let (on_line, origin) = match Origin::deserialize_reader(reader)? {
            Nullifier::MAX => (
                Some(OnLine::deserialize_reader(reader)?.into()),
                Origin::deserialize_reader(reader)?,
            ),
            origin => (None, origin),
        };
        Ok(Self { keys, origin, balances: Balances::deserialize_reader(reader)?, on_line })
    }
}

/// `leg` with zeros for its order and signature, which a scan drops and following a note does not read.
pub(crate) fn posted(&ScanLeg { key, salt, ciphertext, commitment }: &ScanLeg) -> PostedLeg {
    PostedLeg { key, salt, ciphertext, commitment, order: Elements::ZERO, signature_point: [0; 32] }
}

/// Whether both `legs` of an action are `seed`'s, as in a split or a merge. A short leg decrypts to
/// some change under any pad, but two changes mirror each other only under the right ones.
pub(crate) fn are_both_own(seed: &Seed, chain: &ChainId, legs: &[ScanLeg]) -> bool {
    let [first, second] = legs else { return false };
    let changes = decrypt(seed, chain, first).zip(decrypt(seed, chain, second));
    changes.is_some_and(|(first, second)| (first.give, first.get) == (second.get, second.give))
}

pub(crate) fn decrypt(seed: &Seed, chain: &ChainId, leg: &ScanLeg) -> Option<Change> {
    Change::decrypt(leg.key.kind(), &leg.ciphertext, &seed.pad(chain, &leg.key, &leg.salt))
}

/// Adds up what `notes` hold.
pub fn totals<'a>(notes: impl IntoIterator<Item = &'a OwnedNote>) -> Totals {
    let mut totals = Totals::new();
    for slot in notes.into_iter().flat_map(|note| note.balances.held()) {
        *totals.entry(slot.asset).or_default() += u128::from(slot.amount);
    }
    totals
}

pub(super) fn add(totals: &mut Totals, more: impl IntoIterator<Item = (Asset, u128)>) {
    more.into_iter().for_each(|(asset, units)| *totals.entry(asset).or_default() += units);
}
