use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    AbsenceProof, AccountId, Asset, Balances, Batch, ChainId, Charter, CompensationClaim, Encoded,
    Exit, KeyKind, LineClosure, LineCompensationClaim, Lock, PostedGroup, PublicKey, Revocation,
    RulesVersion, Signature, SigningKey,
};

use crate::legacy::{BatchChallenge, Upgrade};
use crate::{
    Challenge, Hash, Limits, Piece, REVOCATIONS_MAX, Refusal, SignedDecree, encoded_len, ensure,
};

/// Rule T7. A floor under nonces is a multiple of this, which no account reaches by counting.
pub const FLOOR_STEP: u64 = 1 << 32;

const SIGNATURE_DOMAIN: &str = "veil/ledger/transaction";

/// What a transaction asks the ledger to do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// Mints these amounts and a gas allowance for the sender. An asset may be listed many times.
    Faucet(Vec<(Asset, u64)>),
    Transfer {
        to: AccountId,
        asset: Asset,
        amount: u128,
    },
    /// Pays for new notes. The `index`th has the origin `Nullifier::of_deposit(sender, nonce, index)`.
    Deposit(Vec<NewNote>),
    /// Puts a forced exit in the inbox.
    Exit(Box<Exit>),
    /// Takes a note's funds out of a frozen rollup.
    Claim(Box<Exit>, AbsenceProof),
    /// Only in blocks under the first rules.
    BatchChallenge(Box<BatchChallenge>),
    /// Part of the next batch with a proof of its own. Only in blocks under the first rules.
    Piece(Piece),
    /// Ends the first rules.
    Upgrade(Box<Upgrade>),
    /// Puts each key's nullifier in the inbox, unless it has been there before.
    Revoke(Vec<Revocation>),
    /// Pays out a note whose key was revoked before it could be spent.
    ClaimParked(Box<Exit>),
    Challenge(Box<Challenge>),
    /// Pays an owner what challenges have set aside.
    Compensate(CompensationClaim),
    /// Adds the sender's fee tokens to the operator's bond, for good.
    Bond(u64),
    Decree(Box<SignedDecree>),
    /// Part of a batch that has not settled. Made by [`Transaction::data_pieces`].
    Data(Piece),
    /// Part of the proof of the next batches. Made by [`Transaction::group_pieces`].
    Group(Piece),
    /// Puts each line's closure in the inbox, unless it has been there before.
    CloseLines(Vec<LineClosure>),
    /// [`Self::Compensate`] for a leg that spent a note of a line.
    CompensateLine(Box<LineCompensationClaim>),
}

impl Call {
    /// Whether a block under `charter` may hold it (rule U2).
    pub(crate) fn is_known(&self, charter: &Charter) -> bool {
        let under_first_rules = charter.version() == RulesVersion::First;
        match self {
            Self::Faucet(_) | Self::Transfer { .. } | Self::Deposit(_) => true,
            Self::Exit(_) | Self::Claim(..) => true,
            Self::BatchChallenge(_) | Self::Piece(_) | Self::Upgrade(_) => under_first_rules,
            _ => !under_first_rules,
        }
    }

    /// Rule U8: release 0.6.0 cannot decode such a call.
    pub fn is_of_seventh_rules(&self) -> bool {
        use crate::Decree::{NextCycle, SeventhRules};
        matches!(self, Self::Decree(signed) if matches!(signed.decree, SeventhRules | NextCycle))
    }

    /// Rules U4 and U6: no call may name a Schnorr key before the third rules, or a line before the fifth.
    pub fn check_keys_and_lines(&self, charter: &Charter) -> Result<(), Refusal> {
        let knows = |key: &PublicKey| {
            key.kind() == KeyKind::Ed25519 || charter.version().has_schnorr_keys()
        };
        let has_lines = charter.version().has_standing_orders();
        let are_known = match self {
            Self::Exit(exit) | Self::Claim(exit, _) | Self::ClaimParked(exit) => {
                knows(&exit.note.head.key) && (exit.note.head.place().is_none() || has_lines)
            }
            Self::Revoke(keys) => keys.iter().all(|revocation| knows(&revocation.key)),
            Self::Compensate(claim) => knows(&claim.key),
            Self::CloseLines(_) | Self::CompensateLine(_) => has_lines,
            _ => true,
        };
        ensure(are_known, Refusal::OtherRules)
    }
}

/// One note of a deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewNote {
    pub lock: Lock,
    pub balances: Balances,
}

/// A call with its sender's signature. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction(Arc<Inner>);

#[derive(Debug, PartialEq, Eq)]
struct Inner {
    body: Body,
    signature: Signature,
    id: Hash,
    size: u64,
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Body {
    sender: AccountId,
    nonce: u64,
    call: Call,
}

/// A transaction whose signature has been checked.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Signed(Transaction);

impl Transaction {
    /// The same key, nonce and call always give the same transaction.
    pub fn sign(key: &SigningKey, chain: &ChainId, nonce: u64, call: Call) -> Self {
        let body = Body { sender: key.public(), nonce, call };
        Self::new(body, |id| key.sign(SIGNATURE_DOMAIN, &(chain, id)))
    }

    /// [`Self::sign`] with a signature for each `variant`. Two holders of a key may sign the same call
    /// with the same nonce, and the signature in the block then shows whose took effect.
    pub fn sign_variant(
        (key, variant): (&SigningKey, [u8; 32]),
        chain: &ChainId,
        nonce: u64,
        call: Call,
    ) -> Self {
        let body = Body { sender: key.public(), nonce, call };
        Self::new(body, |id| key.sign_variant(variant, SIGNATURE_DOMAIN, &(chain, id)))
    }

    /// Whether [`Self::sign_variant`] made it with this key and variant.
    pub fn is_variant(&self, (key, variant): (&SigningKey, [u8; 32]), chain: &ChainId) -> bool {
        key.sign_variant(variant, SIGNATURE_DOMAIN, &(chain, self.id())) == *self.signature()
    }

    /// The posts of a batch's data. They are the same whoever makes them, with the same key and limit.
    pub fn data_pieces(
        operator: &SigningKey,
        chain: &ChainId,
        batch: &Batch,
        limit: u32,
    ) -> Vec<Self> {
        Self::pieces(operator, chain, Call::Data, batch.number, &batch.encode(), limit)
    }

    /// The posts of the proof of a group that starts with batch `first`.
    pub fn group_pieces(
        operator: &SigningKey,
        chain: &ChainId,
        first: u64,
        group: &PostedGroup,
        limit: u32,
    ) -> Vec<Self> {
        Self::pieces(operator, chain, Call::Group, first, &group.encode(), limit)
    }

    /// Cuts `encoded` into posts of at most `max_post_bytes`, and makes a `call` of each.
    ///
    /// Pieces need no nonce, and may be sent in any order, any number of times.
    pub fn pieces(
        operator: &SigningKey,
        chain: &ChainId,
        call: fn(Piece) -> Call,
        batch: u64,
        encoded: &[u8],
        max_post_bytes: u32,
    ) -> Vec<Self> {
        let piece_bytes = max_post_bytes.max(Limits::POST_BYTES.0) - Self::PIECE_OVERHEAD;
        let pieces = Piece::cut(batch, encoded, piece_bytes as usize).into_iter();
        pieces.map(|piece| Self::sign(operator, chain, 0, call(piece))).collect()
    }

    /// The bytes of a piece's transaction that are not the encoding's.
    pub(crate) const PIECE_OVERHEAD: u32 = 157;

    fn new(body: Body, sign: impl FnOnce(&Hash) -> Signature) -> Self {
        let id = Hash::of("veil/ledger/transaction-id", &body);
        let signature = sign(&id);
        let size = encoded_len(&(&body, &signature));
        Self(Arc::new(Inner { body, signature, id, size }))
    }

    /// The hash of everything but the signature.
    pub fn id(&self) -> Hash {
        self.0.id
    }

    /// The length of the encoding, which is what the size limits count.
    pub fn size(&self) -> u64 {
        self.0.size
    }

    pub fn signature(&self) -> &Signature {
        &self.0.signature
    }

    pub fn sender(&self) -> AccountId {
        self.0.body.sender
    }

    pub fn nonce(&self) -> u64 {
        self.0.body.nonce
    }

    pub fn call(&self) -> &Call {
        &self.0.body.call
    }

    pub fn piece(&self) -> Option<&Piece> {
        match self.call() {
            Call::Data(piece) | Call::Group(piece) | Call::Piece(piece) => Some(piece),
            _ => None,
        }
    }

    /// Rules T1, R1 and R4. A refusal is free, so a list of revocations or closures is checked here, where the
    /// sender's rate limit covers the work, and never while a block is being made.
    pub fn check_signature(&self, chain: &ChainId) -> Result<Signed, Refusal> {
        let signed =
            self.sender().has_signed(SIGNATURE_DOMAIN, &(chain, self.id()), &self.0.signature);
        ensure(signed, Refusal::Unsigned)?;
        if let Call::Revoke(keys) = self.call() {
            let sized = (1..=REVOCATIONS_MAX).contains(&keys.len());
            ensure(sized && Revocation::are_signed(keys, chain), Refusal::MalformedRevocation)?;
        }
        if let Call::CloseLines(closures) = self.call() {
            let sized = (1..=REVOCATIONS_MAX).contains(&closures.len());
            let is_good = sized && LineClosure::are_signed(closures, chain);
            ensure(is_good, Refusal::MalformedClosure)?;
        }
        Ok(Signed(self.clone()))
    }

    /// For one that passed [`Self::check_signature`] before a replica stored it.
    pub fn checked_before(self) -> Signed {
        Signed(self)
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.0.body, &self.0.signature).serialize(writer)
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (body, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(body, |_| signature))
    }
}

impl Deref for Signed {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.0
    }
}
