//! One side of an action: a note spent under an order, and its successor.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::change::is_narrow;
use crate::rules::ensure;
use crate::run::MaskSource;
use crate::{
    Balances, Breach, Change, Commitment, Elements, Fee, HEIGHT_LIMIT, KeyKind, Note,
    NoteSignature, Nullifier, Pad, PostedLeg, RulesVersion, SignedOrder, Terms, hidden_debug,
};

/// A signed order with the balances of the note that it spends.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leg {
    pub signed: SignedOrder,
    pub balances: Balances,
}

/// The amounts that a leg ends up giving, getting and paying.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fill {
    pub give: u64,
    pub get: u64,
    pub fee: Fee,
}

/// The result of a fill that keeps to its order.
#[derive(Clone)]
pub struct FilledLeg {
    pub nullifier: Nullifier,
    pub change: Change,
    pub successor: Balances,
    pub posted: PostedLeg,
}

hidden_debug!(Leg, Fill, FilledLeg);

impl Terms {
    /// Checks `fill` against these terms and the note's `balances` (rules L3 to L8, L14 and L15).
    /// Returns the change and the successor's balances.
    pub fn fill(&self, balances: &Balances, fill: Fill) -> Result<(Change, Balances), Breach> {
        self.fill_under(RulesVersion::Sixth, balances, fill)
    }

    fn fill_under(
        &self,
        version: RulesVersion,
        balances: &Balances,
        fill: Fill,
    ) -> Result<(Change, Balances), Breach> {
        let Fill { give, get, fee } = fill;
        let Self { give_slot, get_slot, get_asset, .. } = *self;
        ensure(self.expiry < HEIGHT_LIMIT, Breach::ExpiryOutOfRange)?;
        ensure(!self.from_empty || *balances == Balances::EMPTY, Breach::NotEmpty)?;
        ensure(balances.can_hold(give_slot, self.give_asset), Breach::WrongSlot)?;
        let change = Change { give_slot, give, get_slot, get_asset, get, fee };
        let successor = change.apply(balances)?;

        let left = balances.slot(give_slot).amount - give;
        let total = balances.slot(get_slot).amount + get;
        ensure(self.price.allows(give, get), Breach::WorsePrice)?;
        ensure(left >= self.floor && total <= self.ceiling, Breach::Overfilled)?;
        // Without the checks for zero, a finished chain of orders could be run down for its fees.
        let finishes = (give > 0 && left == self.floor) || (get > 0 && total == self.ceiling);
        ensure(get >= self.least_get || finishes, Breach::Underfilled)?;
        // A sell has no ceiling, so it could otherwise be paid for nothing once it is sold out.
        let must_give = self.price.is_set() && version != RulesVersion::First;
        ensure(give > 0 || !must_give, Breach::GivesNothing)?;
        ensure(fee <= self.max_fee, Breach::FeeTooHigh)?;
        Ok((change, successor))
    }
}

impl FilledLeg {
    /// Rule O5, for a standing fill whose own pad is now known.
    pub(crate) fn encrypt_under(&mut self, pad: &Pad) {
        self.posted.ciphertext = self.change.encrypt(KeyKind::Schnorr, pad);
    }
}

impl Leg {
    pub fn stands(&self) -> bool {
        self.signed.order.standing.is_some()
    }

    pub fn terms(&self) -> &Terms {
        &self.signed.order.terms
    }

    pub fn note(&self) -> Note {
        Note { head: self.signed.order.head, balances: self.balances }
    }

    /// The commitment that must be in the tree (rule L1), or `None` for an empty note.
    pub fn input(&self) -> Option<Commitment> {
        (!self.terms().from_empty).then(|| self.note().commitment())
    }

    /// Applies `fill`, and works out what is posted (rules L11 to L13, O4 and O5).
    pub fn fill(&self, fill: Fill) -> Result<FilledLeg, Breach> {
        self.fill_under(RulesVersion::Sixth, fill)
    }

    pub(crate) fn fill_under(
        &self,
        version: RulesVersion,
        fill: Fill,
    ) -> Result<FilledLeg, Breach> {
        let (order, mut filled) = (&self.signed.order, self.fill_unhashed(version, fill)?);
        order.check_pin(|| self.note().commitment())?;
        if !filled.posted.is_short() {
            filled.posted.order = order.digest();
        }
        filled.posted.commitment = match order.next_step() {
            Some((run, step)) => {
                let made = run.step(step);
                let successor = made.commitment(&filled.successor);
                filled.encrypt_under(&run.fill_pad(MaskSource {
                    is_pinned: order.pin.is_some(),
                    successor_lock: made.lock,
                    commitments: [self.note().commitment(), successor],
                }));
                successor
            }
            None => order.next.commit(&filled.nullifier, &filled.successor),
        };
        Ok(filled)
    }

    /// Leaves the order's digest and the successor's commitment zero, for the caller to work out. A
    /// standing fill also waits for [`FilledLeg::encrypt_under`]. The caller must check any pin.
    pub(crate) fn fill_unhashed(
        &self,
        version: RulesVersion,
        fill: Fill,
    ) -> Result<FilledLeg, Breach> {
        let order = &self.signed.order;
        ensure(order.pin.is_none() || version.has_pins(), Breach::LineTooNew)?;
        if order.needs_lines() {
            ensure(version.has_standing_orders(), Breach::LineTooNew)?;
            order.check_line_rules()?;
        }
        let (change, successor) = order.terms.fill_under(version, &self.balances, fill)?;
        let key = order.head.posted_key();
        let (nullifier, kind) = (Nullifier::of_key(&key), key.kind());
        if kind == KeyKind::Schnorr {
            ensure(version.has_schnorr_keys(), Breach::KeyTooNew)?;
            ensure(order.standing.is_some() || is_narrow(&order.pad.0), Breach::WidePad)?;
        }
        let signature_point = match (kind, &self.signed.signature) {
            (KeyKind::Ed25519, NoteSignature::Ed25519(signature)) => signature.point,
            (KeyKind::Schnorr, NoteSignature::Schnorr(_)) => [0; 32],
            _ => return Err(Breach::Unsigned),
        };
        let posted = PostedLeg {
            key,
            salt: order.salt,
            order: Elements::ZERO,
            commitment: Elements::ZERO,
            ciphertext: match order.standing {
                Some(_) => Elements::ZERO,
                None => change.encrypt(kind, &order.pad),
            },
            signature_point,
        };
        Ok(FilledLeg { nullifier, change, successor, posted })
    }
}
