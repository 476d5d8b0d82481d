//! The notes that one standing order makes, and what its fills post (rules O4, O5 and O9).

use std::array::from_fn;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;

use crate::encoding::keyed_stream;
use crate::field::{block_from, compress};
use crate::lanes::{compress_each, compress_pairs};
use crate::line::posted_key_of;
use crate::{
    Balances, CIPHERTEXT_BITS, Commitment, Digest, Element, Elements, Line, LinePlace, Lock,
    NoteHead, NoteOrigin, Nullifier, Order, Pad, PublicKey, Run, Salt, Secret, hash_of,
    hidden_debug,
};

/// Rule O5. Only so many low bits of an element are close to uniform, as `p = 127 · 2^24 + 1`.
pub const UNIFORM_BITS: u32 = 24;
/// What follows the order's pad in the two hashes of rule O4.
const MASK_TAG: Element = Element::ZERO;
const SECRET_TAG: Element = Element::ONE;

/// What gives every note of a run, whatever its fills are. It signs nothing.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunSecrets {
    pub line: Line,
    pub run: Run,
    /// The order's own pad, from which each fill's follows.
    pub pad: Pad,
}

/// What a fill's mask is hashed from (rule O4).
#[derive(Clone, Copy)]
pub(crate) struct MaskSource {
    pub is_pinned: bool,
    pub successor_lock: Lock,
    /// Those of the note that is spent, and of its successor.
    pub commitments: [Commitment; 2],
}

/// A note without its balances, and the hashes of it that depend on no amount.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Step {
    pub head: NoteHead,
    /// What the leg that spends it posts.
    pub posted_key: PublicKey,
    pub nullifier: Nullifier,
    pub lock: Lock,
    pub id: Digest,
}

hidden_debug!(RunSecrets, Step);

impl RunSecrets {
    /// The note that the run's fill makes at `step`.
    pub fn step(&self, step: u32) -> Step {
        let lock = self.line.lock(step);
        let head = self.head(step, &compress(&self.key_block(SECRET_TAG), &lock));
        Step::hashed(head, Lock(lock), compress(&lock, &head.origin_block()))
    }

    /// [`Self::step`] for each, with the hashes in vector lanes.
    pub fn steps(wanted: &[(Self, u32)]) -> Vec<Step> {
        let locks = compress_pairs(wanted.iter().map(|(run, step)| run.line.lock_blocks(*step)));
        let keys = wanted.iter().map(|(run, _)| run.key_block(SECRET_TAG));
        let secrets = compress_pairs(keys.zip(&locks).map(|(key, lock)| [key, *lock]));
        let heads =
            wanted.iter().zip(&secrets).map(|((run, step), secret)| run.head(*step, secret));
        let heads = Vec::from_iter(heads);
        let ids = compress_pairs(
            locks.iter().zip(&heads).map(|(lock, head)| [*lock, head.origin_block()]),
        );
        (0..wanted.len()).map(|n| Step::hashed(heads[n], Lock(locks[n]), ids[n])).collect()
    }

    /// Rules O4 and O5.
    pub(crate) fn fill_pad(&self, source: MaskSource) -> Pad {
        let [key, block] = self.mask_blocks(source);
        Pad::of_mask(&compress(&key, &block))
    }

    /// A step can be filled again after a restore, and only the commitments tell the two fills apart.
    pub(crate) fn mask_blocks(&self, source: MaskSource) -> [Digest; 2] {
        let MaskSource { is_pinned, successor_lock, commitments: [spent, made] } = source;
        let both = Elements(from_fn(|i| spent.0[i] + made.0[i]));
        [self.key_block(MASK_TAG), if is_pinned { both } else { successor_lock.0 }]
    }

    fn key_block(&self, tag: Element) -> Digest {
        block_from(self.pad.0.0.into_iter().chain([tag]))
    }

    /// Rule O9: the salt of a fill that continues the run on the note of `step`.
    pub fn salt(&self, step: u32, clock_ms: u64) -> Salt {
        Salt((clock_ms ^ self.clock_mask(step)).to_le_bytes())
    }

    /// The time that [`Self::salt`] hid. Only the operator vouches for it.
    pub fn clock_ms(&self, step: u32, salt: &Salt) -> u64 {
        u64::from_le_bytes(salt.0) ^ self.clock_mask(step)
    }

    fn clock_mask(&self, step: u32) -> u64 {
        let mut mask = [0; 8];
        keyed_stream(&hash_of("veil/run-salt", &self.pad), "veil/step", &step).fill(&mut mask);
        u64::from_le_bytes(mask)
    }

    fn head(&self, step: u32, secret: &Digest) -> NoteHead {
        NoteHead {
            key: PublicKey::of_name(&self.line.owner),
            secret: Secret(secret.start()),
            origin: NoteOrigin::Line(LinePlace { trail: self.line.trail, step, run: self.run }),
        }
    }
}

impl Step {
    pub fn of(head: NoteHead) -> Self {
        let lock = head.lock();
        Self::hashed(head, lock, compress(&lock.0, &head.origin_block()))
    }

    /// [`Self::of`] for each, with the hashes in vector lanes.
    pub fn of_each(heads: impl Iterator<Item = NoteHead>) -> Vec<Self> {
        let heads = Vec::from_iter(heads);
        // Only a plain note's lock has its nullifier, which is that of its key.
        let blocks = |head: &NoteHead| head.id_blocks(&Nullifier::of_key(&head.key));
        let blocks = Vec::from_iter(heads.iter().map(blocks));
        let locks = compress_each(heads.len(), |n| [&blocks[n][0], &blocks[n][1]]);
        let ids = compress_each(heads.len(), |n| [&locks[n], &blocks[n][2]]);
        (0..heads.len()).map(|n| Self::hashed(heads[n], Lock(locks[n]), ids[n])).collect()
    }

    fn hashed(head: NoteHead, lock: Lock, id: Digest) -> Self {
        let posted_key = if head.place().is_some() { posted_key_of(&lock.0) } else { head.key };
        let nullifier = Nullifier::of_key(&posted_key);
        Self { head, posted_key, nullifier, lock, id }
    }

    pub fn commitment(&self, balances: &Balances) -> Commitment {
        crate::field::compress_chain(self.id, &balances.blocks())
    }

    /// [`Self::commitment`] for each note's id and balances, with the hashes in vector lanes.
    pub fn commitments(notes: &[(Digest, Balances)]) -> Vec<Commitment> {
        let blocks = Vec::from_iter(notes.iter().map(|(_, balances)| balances.blocks()));
        (0..3).fold(notes.iter().map(|(id, _)| *id).collect(), |states: Vec<_>, n| {
            compress_pairs(states.into_iter().zip(&blocks).map(|(state, of)| [state, of[n]]))
        })
    }
}

impl Pad {
    /// Rule O5: the pad of a standing fill. The mask's last element gives the bits above the 24th.
    pub fn of_mask(mask: &Digest) -> Self {
        let words = mask.words();
        let mut spare = words[7];
        Self(Elements(from_fn(|i| {
            let low_bits = CIPHERTEXT_BITS[i].min(UNIFORM_BITS);
            let high_bits = CIPHERTEXT_BITS[i] - low_bits;
            let high = spare % (1 << high_bits);
            spare >>= high_bits;
            Element::new(words[i] % (1 << low_bits) + (high << low_bits))
        })))
    }
}

impl Order {
    /// The run that it fills, and the step of the note that this fill makes. `None` unless it stands.
    pub fn next_step(&self) -> Option<(RunSecrets, u32)> {
        let course = self.course()?;
        let line = Line { owner: self.head.key.name()?, trail: course.trail };
        Some((RunSecrets { line, run: course.run, pad: self.pad }, self.head.step() + 1))
    }
}
