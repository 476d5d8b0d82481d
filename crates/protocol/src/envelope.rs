//! Legs sealed to the operator, so that the other side of a swap need not see the note.

use borsh::{BorshDeserialize, BorshSerialize};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};

use crate::bulk::Unhashed;
#[cfg(unix)]
use crate::kem::DhKem;
#[cfg(target_family = "wasm")]
use crate::portable::DhKem;
use crate::{
    Action, Breach, CheckedAction, Encoded, Format, Height, Leg, Rules, hex_display, hidden_debug,
};

const LEG_INFO: &[u8] = b"veil/sealed-leg";
const ACTION_INFO: &[u8] = b"veil/sealed-action";

/// The operator's HPKE public key, from the chain's charter.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealingKey(pub [u8; 32]);

/// The secret half of a [`SealingKey`], and then those of any others that offers may be sealed to.
/// Gateways hold it.
#[derive(Clone)]
pub struct UnsealingKey(pub(crate) Vec<<DhKem as Kem>::PrivateKey>);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedLeg(Seal);

/// A whole action, which passes through a party that may not read it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedAction(Seal);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Seal {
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

/// What a seal holds for an offer, which ends at any later rise of the fee.
#[derive(BorshSerialize, BorshDeserialize)]
struct DatedLeg {
    leg: Leg,
    made_at: Height,
}

/// What an action's seals say beside their legs.
#[derive(Default)]
struct Sealed {
    until: Option<u64>,
    made_at: [Option<Height>; 2],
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

impl Encoded for DatedLeg {
    const FORMAT: Format = Format { version: 3, ..Leg::FORMAT };
}

impl SealingKey {
    /// Clamping clears the cofactor, so only a key of small order gives the shared secret zero.
    pub fn is_strong(&self) -> bool {
        curve25519_dalek::MontgomeryPoint(self.0).mul_clamped([1; 32]).0 != [0; 32]
    }

    /// `None` if this is not a usable X25519 key.
    pub fn seal(&self, leg: &Leg) -> Option<SealedLeg> {
        self.seal_bytes(LEG_INFO, &leg.encode()).map(SealedLeg)
    }

    /// Also asks the operator to refuse the leg after `until`, in Unix seconds. The leg's own
    /// expiry is a block height, which stands still while the ledger is halted.
    pub fn seal_until(&self, leg: &Leg, until: u64) -> Option<SealedLeg> {
        self.seal_bytes(LEG_INFO, &TimedLeg { leg: leg.clone(), until }.encode()).map(SealedLeg)
    }

    /// Also asks the operator to refuse the leg for good, once a fee that it could not pay has been
    /// in force after the final height `made_at`.
    pub fn seal_offer(&self, leg: &Leg, made_at: Height) -> Option<SealedLeg> {
        self.seal_bytes(LEG_INFO, &DatedLeg { leg: leg.clone(), made_at }.encode()).map(SealedLeg)
    }

    pub fn seal_action(&self, action: &Action) -> Option<SealedAction> {
        let plain = borsh::to_vec(action).expect("writing to memory cannot fail");
        self.seal_bytes(ACTION_INFO, &plain).map(SealedAction)
    }

    fn seal_bytes(&self, info: &[u8], plain: &[u8]) -> Option<Seal> {
        let recipient = Deserializable::from_bytes(&self.0).ok()?;
        let (encapsulated, ciphertext) = hpke::single_shot_seal::<
            ChaCha20Poly1305,
            HkdfSha256,
            DhKem,
        >(&OpModeS::Base, &recipient, info, plain, &[])
        .ok()?;
        Some(Seal { encapsulated: encapsulated.to_bytes().into(), ciphertext })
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

    /// Unseals and checks each submission, as [`Action::check_all`] does, and refuses standing legs.
    ///
    /// With a sealed leg, every bad fill is a [`Breach::Mismatch`]. Which rule it breaks first depends
    /// on the sealed balances, so its sender could otherwise find them in a few dozen tries.
    pub fn check_all(
        &self,
        submissions: Vec<Submission>,
        rules: &Rules,
    ) -> Vec<Result<CheckedAction, Breach>> {
        let mut dates = vec![[None; 2]; submissions.len()];
        let fill = |(submission, date): (Submission, &mut _)| {
            let sealed = submission.legs().iter().any(|leg| matches!(leg, Envelope::Sealed(_)));
            let (action, Sealed { until, made_at }) = self.open_timed(submission)?;
            *date = made_at;
            action.check_submittable()?;
            let hide = |breach| if sealed { Breach::Mismatch } else { breach };
            Unhashed::new(action, rules, until).map_err(hide)
        };
        let filled = submissions.into_iter().zip(&mut dates).map(fill).collect();
        let checked = CheckedAction::confirm_all(Unhashed::finish_all(filled), rules);
        checked.into_iter().zip(dates).map(|(action, date)| Ok(action?.dated(date))).collect()
    }

    /// Unseals the legs, and checks nothing.
    pub fn open(&self, submission: Submission) -> Result<Action, Breach> {
        self.open_timed(submission).map(|(action, _)| action)
    }

    /// Of two times, the earlier counts.
    fn open_timed(&self, submission: Submission) -> Result<(Action, Sealed), Breach> {
        let (mut said, mut sides) = (Sealed::default(), 0..);
        let action = submission.try_map(|envelope| {
            let side = sides.next().expect("it is endless");
            let sealed = match envelope {
                Envelope::Open(leg) => return Ok(*leg),
                Envelope::Sealed(sealed) => sealed,
            };
            let plain = self.unseal(LEG_INFO, &sealed.0).ok_or(Breach::BadSeal)?;
            let leg = match plain.first() {
                Some(&version) if version == TimedLeg::FORMAT.version => TimedLeg::decode(&plain)
                    .map(|TimedLeg { leg, until }| {
                        said.until = said.until.into_iter().chain([until]).min();
                        leg
                    }),
                Some(&version) if version == DatedLeg::FORMAT.version => DatedLeg::decode(&plain)
                    .map(|DatedLeg { leg, made_at }| {
                        said.made_at[side] = Some(made_at);
                        leg
                    }),
                _ => Leg::decode(&plain),
            };
            leg.map_err(|_| Breach::BadSeal)
        })?;
        Ok((action, said))
    }

    /// It checks nothing but the seal.
    pub fn unseal_action(&self, sealed: &SealedAction) -> Result<Action, Breach> {
        let plain = self.unseal(ACTION_INFO, &sealed.0).ok_or(Breach::BadSeal)?;
        borsh::from_slice(&plain).map_err(|_| Breach::BadSeal)
    }

    fn unseal(&self, info: &[u8], sealed: &Seal) -> Option<Vec<u8>> {
        let encapsulated = Deserializable::from_bytes(&sealed.encapsulated).ok()?;
        let open = |key| {
            hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, DhKem>(
                &OpModeR::Base,
                key,
                &encapsulated,
                info,
                &sealed.ciphertext,
                &[],
            )
        };
        self.0.iter().find_map(|key| open(key).ok())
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
