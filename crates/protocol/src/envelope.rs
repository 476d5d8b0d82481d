//! Legs sealed to the operator, so that the other side of a swap need not see the note.

use borsh::{BorshDeserialize, BorshSerialize};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};

use crate::bulk::Unhashed;
use crate::kem::DhKem;
use crate::{
    Action, Breach, CheckedAction, Encoded, Format, Leg, Rules, hex_display, hidden_debug,
};

const INFO: &[u8] = b"veil/sealed-leg";

/// The operator's HPKE public key, from the chain's charter.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealingKey(pub [u8; 32]);

/// The secret half of a [`SealingKey`], and then those of any others that offers may be sealed to.
/// Gateways hold it.
#[derive(Clone)]
pub struct UnsealingKey(Vec<<DhKem as Kem>::PrivateKey>);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedLeg {
    encapsulated: [u8; 32],
    ciphertext: Vec<u8>,
}

/// A leg on its way to a gateway. The sender's own leg needs no seal inside TLS.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Envelope {
    Open(Box<Leg>),
    Sealed(SealedLeg),
}

/// What a seal holds in place of a bare leg, if the leg also ends by the clock.
#[derive(BorshSerialize, BorshDeserialize)]
struct TimedLeg {
    leg: Leg,
    until: u64,
}

/// An action as a client sends it.
pub type Submission = Action<Envelope>;

hex_display!(SealingKey);
hidden_debug!(UnsealingKey);

impl Encoded for Submission {
    const FORMAT: Format = Format { name: "action", version: 1, bytes_max: 2048 };
}

impl Encoded for Leg {
    const FORMAT: Format = Format { name: "leg", version: 1, bytes_max: 1024 };
}

impl Encoded for TimedLeg {
    const FORMAT: Format = Format { version: 2, ..Leg::FORMAT };
}

impl SealingKey {
    /// Clamping clears the cofactor, so only a key of small order gives the shared secret zero.
    pub fn is_strong(&self) -> bool {
        curve25519_dalek::MontgomeryPoint(self.0).mul_clamped([1; 32]).0 != [0; 32]
    }

    /// `None` if this is not a usable X25519 key.
    pub fn seal(&self, leg: &Leg) -> Option<SealedLeg> {
        self.seal_bytes(&leg.encode())
    }

    /// Also asks the operator to refuse the leg after `until`, in Unix seconds. The leg's own
    /// expiry is a block height, which stands still while the ledger is halted.
    pub fn seal_until(&self, leg: &Leg, until: u64) -> Option<SealedLeg> {
        self.seal_bytes(&TimedLeg { leg: leg.clone(), until }.encode())
    }

    fn seal_bytes(&self, plain: &[u8]) -> Option<SealedLeg> {
        let recipient = Deserializable::from_bytes(&self.0).ok()?;
        let (encapsulated, ciphertext) = hpke::single_shot_seal::<
            ChaCha20Poly1305,
            HkdfSha256,
            DhKem,
        >(&OpModeS::Base, &recipient, INFO, plain, &[])
        .ok()?;
        Some(SealedLeg { encapsulated: encapsulated.to_bytes().into(), ciphertext })
    }
}

impl UnsealingKey {
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(vec![DhKem::derive_keypair(bytes).0])
    }

    /// Also opens what is sealed to `other`.
    pub fn or(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    pub fn public(&self) -> SealingKey {
        SealingKey(DhKem::sk_to_pk(&self.0[0]).to_bytes().into())
    }

    pub fn opens(&self, sealed_to: &SealingKey) -> bool {
        self.0.iter().any(|key| DhKem::sk_to_pk(key).to_bytes()[..] == sealed_to.0)
    }

    /// Unseals and checks each submission, as [`Action::check_all`] does.
    ///
    /// With a sealed leg, every bad fill is a [`Breach::Mismatch`]. Which rule it breaks first depends
    /// on the sealed balances, so its sender could otherwise find them in a few dozen tries.
    pub fn check_all(
        &self,
        submissions: Vec<Submission>,
        rules: &Rules,
    ) -> Vec<Result<CheckedAction, Breach>> {
        let fill = |submission: Submission| {
            let sealed = submission.legs().iter().any(|leg| matches!(leg, Envelope::Sealed(_)));
            let (action, until) = self.open_timed(submission)?;
            let hide = |breach| if sealed { Breach::Mismatch } else { breach };
            Unhashed::new(action, rules, until).map_err(hide)
        };
        let checked = Unhashed::finish_all(submissions.into_iter().map(fill).collect());
        CheckedAction::confirm_all(checked, rules)
    }

    /// Unseals the legs, and checks nothing.
    pub fn open(&self, submission: Submission) -> Result<Action, Breach> {
        self.open_timed(submission).map(|(action, _)| action)
    }

    /// Also returns the earliest time that a seal names.
    fn open_timed(&self, submission: Submission) -> Result<(Action, Option<u64>), Breach> {
        let mut earliest = None;
        let action = submission.try_map(|envelope| match envelope {
            Envelope::Open(leg) => Ok(*leg),
            Envelope::Sealed(sealed) => {
                let (leg, until) = self.unseal(&sealed).ok_or(Breach::BadSeal)?;
                earliest = earliest.into_iter().chain(until).min();
                Ok::<_, Breach>(leg)
            }
        })?;
        Ok((action, earliest))
    }

    fn unseal(&self, sealed: &SealedLeg) -> Option<(Leg, Option<u64>)> {
        let encapsulated = Deserializable::from_bytes(&sealed.encapsulated).ok()?;
        let open = |key| {
            hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, DhKem>(
                &OpModeR::Base,
                key,
                &encapsulated,
                INFO,
                &sealed.ciphertext,
                &[],
            )
        };
        let plain = self.0.iter().find_map(|key| open(key).ok())?;
        if plain.first() == Some(&TimedLeg::FORMAT.version) {
            TimedLeg::decode(&plain).ok().map(|timed| (timed.leg, Some(timed.until)))
        } else {
            Leg::decode(&plain).ok().map(|leg| (leg, None))
        }
    }
}

impl From<Leg> for Envelope {
    fn from(leg: Leg) -> Self {
        Self::Open(Box::new(leg))
    }
}

impl From<SealedLeg> for Envelope {
    fn from(sealed: SealedLeg) -> Self {
        Self::Sealed(sealed)
    }
}

impl From<Action> for Submission {
    fn from(action: Action) -> Self {
        let Ok(submission) = action.try_map(|leg| Ok::<_, std::convert::Infallible>(leg.into()));
        submission
    }
}
