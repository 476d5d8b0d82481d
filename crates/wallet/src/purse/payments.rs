//! Both halves of a private payment.

use veil_protocol::{Breach, Fee, Height, Lapse, Nullifier, Seed, Slot};

use super::exact::Exact;
use super::{Acceptance, Outgoing, Prepared, Purse, PurseError};
use crate::planner::{Move, Need};
use crate::{Invoice, OwnedNote, Rollup, Timing};

/// An invoice stays good until the fee has fallen by this factor. Beyond that, its allowance could
/// hide a second payment.
const FEE_FALL_MAX: u64 = 4;

impl Invoice {
    /// Signs one under the owner's invoice key `number`. It ends at the `expiry` height, and after
    /// the Unix second that goes with `lapse`.
    pub(crate) fn sign(
        seed: &Seed,
        rollup: &Rollup,
        number: u64,
        funds: Slot,
        expiry: Height,
        lapse: Option<(u64, Lapse)>,
    ) -> Result<Self, PurseError> {
        if funds.amount == 0 {
            return Err(PurseError::ZeroAmount);
        }
        let chain = *rollup.chain();
        let (until, lapse) = lapse.unzip();
        let fee =
            Fee::new(-(Self::ACTIONS_ALLOWED * rollup.fee()).cast_signed()).unwrap_or(Fee::MIN);
        let exact = Exact { get: Some(funds), lapse, ..Exact::paying(fee, expiry) };
        let note = OwnedNote::invoiced(seed, &chain, number);
        let draft = exact.draft(seed, rollup, &note)?.draft;
        let salt = draft.salt();
        let timing = Timing { until, ..draft.timing(seed, rollup) };
        // Unlike an offer, it outlasts a change of the fee, as the payer pays all of that.
        let leg = rollup.sealing_key().seal(&draft.sign(&chain)).ok_or(Breach::BadSeal)?;
        let allowance = fee.units().unsigned_abs() as u32;
        Ok(Self { chain, funds, allowance, expiry, timing, nullifier: note.nullifier(), salt, leg })
    }
}

impl Purse {
    /// Signs a move that spends the `empty` note of an invoice or a request, so that nothing else can.
    pub(crate) fn spend_empty(
        &mut self,
        rollup: &Rollup,
        empty: &OwnedNote,
        expiry: Height,
    ) -> Result<Prepared<Outgoing>, PurseError> {
        let need = Need { give: None, get: None, fee: rollup.fee() };
        self.prepare(rollup, need, expiry, |purse, from| {
            let step = Move { from, to: None, send: None, from_pays: rollup.flat_fee().units() };
            Ok(purse.move_into(rollup, (&step, empty), [None; 2], expiry)?.0)
        })
    }

    /// Signs the other half of `invoice`.
    pub fn pay(
        &mut self,
        rollup: &Rollup,
        invoice: &Invoice,
        expiry: Height,
    ) -> Result<Prepared<Outgoing>, PurseError> {
        if invoice.chain != *rollup.chain() {
            return Err(PurseError::WrongChain);
        }
        if invoice.nullifier == Nullifier::MIN {
            return Err(PurseError::NamesNoNote);
        }
        if invoice.funds.amount == 0 {
            return Err(PurseError::ZeroAmount);
        }
        if u64::from(invoice.allowance) > FEE_FALL_MAX * Invoice::ACTIONS_ALLOWED * rollup.fee() {
            return Err(PurseError::AllowanceTooHigh);
        }
        let fee = Fee::new(rollup.flat_fee().units() + i64::from(invoice.allowance));
        let exact = Exact {
            give: Some(invoice.funds),
            mark: Some(invoice.payment_mark()),
            ..Exact::paying(fee.ok_or(Breach::FeeTooHigh)?, expiry.min(invoice.expiry))
        };
        Ok(self.spend_one(rollup, exact, expiry)?.map(|(ticket, draft, fill)| {
            Acceptance { ticket, draft, fill }.join(rollup, invoice.nullifier, invoice.leg.clone())
        }))
    }
}
