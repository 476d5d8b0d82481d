//! Actions, and the one transition function that wallets, admission and provers all use.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::rules::ensure;
use crate::{
    Breach, Commitment, Encoded, Fee, Fill, FilledLeg, Format, Height, Leg, Nullifier,
    PostedAction, Rules, Signature, SignedItem, Withdrawal, hidden_debug,
};

/// A request to spend notes. `L` is a [`Leg`], or an envelope that holds one.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action<L = Leg> {
    /// A trade, split, merge or hard cancel. The second leg's fill mirrors the first's.
    Swap {
        legs: [L; 2],
        first: Fill,
    },
    Withdrawal {
        leg: L,
        withdrawal: Withdrawal,
    },
}

/// What the sequencer must look up for one leg.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spend {
    pub nullifier: Nullifier,
    /// `None` for an empty note.
    pub input: Option<Commitment>,
}

/// An action that obeys every rule that needs no state. Decode one only from a trusted node.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckedAction {
    action: Action,
    posted: PostedAction,
    spends: Vec<Spend>,
    /// It decides only whether the action is admitted, so it is not logged.
    #[borsh(skip)]
    until: Option<u64>,
    /// For each leg whose seal says so, the final height at which it was offered.
    #[borsh(skip)]
    made_at: [Option<Height>; 2],
}

hidden_debug!(Spend, CheckedAction);

impl Encoded for CheckedAction {
    const FORMAT: Format = Format { name: "checked action", version: 1, bytes_max: 4096 };
}

impl<L> std::fmt::Debug for Action<L> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Action(hidden)")
    }
}

impl<L> Action<L> {
    pub fn legs(&self) -> &[L] {
        match self {
            Self::Swap { legs, .. } => legs,
            Self::Withdrawal { leg, .. } => std::slice::from_ref(leg),
        }
    }

    pub fn try_map<M, E>(self, mut map: impl FnMut(L) -> Result<M, E>) -> Result<Action<M>, E> {
        Ok(match self {
            Self::Swap { legs: [a, b], first } => Action::Swap { legs: [map(a)?, map(b)?], first },
            Self::Withdrawal { leg, withdrawal } => {
                Action::Withdrawal { leg: map(leg)?, withdrawal }
            }
        })
    }
}

impl Action {
    /// Fills each leg. With [`Self::expiry`] and rule L1, this is exactly what the private
    /// statement proves under the latest rules.
    pub fn execute(&self, flat_fee: Fee) -> Result<Vec<FilledLeg>, Breach> {
        self.execute_with(flat_fee, Leg::fill)
    }

    /// [`Self::execute`] under any version of the rules.
    pub fn execute_under(&self, rules: &Rules) -> Result<Vec<FilledLeg>, Breach> {
        self.execute_with(rules.fee, |leg, fill| leg.fill_under(rules.version, fill))
    }

    /// Refuses a standing leg in an action that a client sends. Anyone who was shown the order could
    /// otherwise fill it after its cancel.
    pub fn check_submittable(&self) -> Result<(), Breach> {
        ensure(!self.legs().iter().any(Leg::stands), Breach::StandingSubmitted)
    }

    pub(crate) fn execute_with(
        &self,
        flat_fee: Fee,
        fill: impl Fn(&Leg, Fill) -> Result<FilledLeg, Breach>,
    ) -> Result<Vec<FilledLeg>, Breach> {
        match self {
            Self::Swap { legs: [a, b], first } => {
                let fee = first.fee.rest_of(flat_fee).ok_or(Breach::FeeTooHigh)?;
                let second = Fill { give: first.get, get: first.give, fee };
                let filled = vec![fill(a, *first)?, fill(b, second)?];
                check_against(a, first.give, b, &filled[1].nullifier)?;
                check_against(b, second.give, a, &filled[0].nullifier)?;
                Ok(filled)
            }
            Self::Withdrawal { leg, withdrawal } => {
                ensure(!leg.stands(), Breach::StandingWithdrawal)?;
                ensure(leg.terms().give_asset == withdrawal.asset, Breach::AssetMismatch)?;
                ensure(leg.terms().named().is_none(), Breach::WrongCounterparty)?;
                Ok(vec![fill(leg, Fill { give: withdrawal.amount, get: 0, fee: flat_fee })?])
            }
        }
    }

    /// Whether its legs were signed for each other, and to pay exactly this flat fee between them.
    pub fn is_made_for(&self, flat_fee: Fee) -> bool {
        match self {
            Self::Withdrawal { leg, .. } => leg.terms().max_fee == flat_fee,
            Self::Swap { legs, first } => {
                let shares = legs.each_ref().map(|leg| leg.terms().max_fee);
                let is_move = legs.iter().all(|leg| leg.terms().named().is_some());
                let is_offer =
                    legs[0].terms().named().is_some() && shares[1] == flat_fee.halves()[0];
                (is_move || is_offer) && first.fee.rest_of(flat_fee) == Some(shares[1])
            }
        }
    }

    /// Rule L9: the greatest height of a batch that may hold this action.
    pub fn expiry(&self) -> Height {
        self.legs().iter().map(|leg| leg.terms().expiry).fold(Height::MAX, Height::min)
    }

    /// Checks every rule that needs no state, signatures included.
    pub fn check(self, rules: &Rules) -> Result<CheckedAction, Breach> {
        let filled = self.execute_under(rules)?;
        let inputs = self.legs().iter().map(Leg::input).collect();
        CheckedAction::confirm_all(vec![self.check_keys(&filled, inputs)], rules).remove(0)
    }

    /// [`Self::check`] for each action, at about half the cost when all signatures are good.
    pub fn check_all(actions: Vec<Self>, rules: &Rules) -> Vec<Result<CheckedAction, Breach>> {
        CheckedAction::confirm_all(Self::execute_all(actions, rules), rules)
    }

    /// The checks between [`Self::execute`], which gave `filled`, and those of the signatures.
    pub(crate) fn check_keys(
        self,
        filled: &[FilledLeg],
        inputs: Vec<Option<Commitment>>,
    ) -> Result<CheckedAction, Breach> {
        let is_key =
            |leg: &FilledLeg| leg.posted.key.name().is_some() || leg.posted.key.is_strong();
        ensure(filled.iter().all(is_key), Breach::WeakKey)?;
        let posted = match &self {
            Self::Swap { .. } => {
                ensure(filled[0].nullifier != filled[1].nullifier, Breach::SameNoteTwice)?;
                PostedAction::Swap([filled[0].posted, filled[1].posted])
            }
            Self::Withdrawal { withdrawal, .. } => {
                PostedAction::Withdrawal(filled[0].posted, *withdrawal)
            }
        };
        let spends = (inputs.into_iter().zip(filled))
            .map(|(input, filled)| Spend { nullifier: filled.nullifier, input })
            .collect();
        Ok(CheckedAction { action: self, posted, spends, until: None, made_at: [None; 2] })
    }
}

/// Rules A1 and L10, for a leg that gives `amount` to `other`.
fn check_against(
    leg: &Leg,
    amount: u64,
    other: &Leg,
    other_nullifier: &Nullifier,
) -> Result<(), Breach> {
    ensure(
        amount == 0 || leg.terms().give_asset == other.terms().get_asset,
        Breach::AssetMismatch,
    )?;
    ensure(
        leg.signed.order.named().is_none_or(|named| named == *other_nullifier),
        Breach::WrongCounterparty,
    )
}

impl CheckedAction {
    pub fn action(&self) -> &Action {
        &self.action
    }

    pub fn posted(&self) -> &PostedAction {
        &self.posted
    }

    pub fn spends(&self) -> &[Spend] {
        &self.spends
    }

    /// The Unix second after which a sealed leg asks not to be filled.
    pub fn until(&self) -> Option<u64> {
        self.until
    }

    pub(crate) fn lapsing(self, until: Option<u64>) -> Self {
        Self { until, ..self }
    }

    pub(crate) fn dated(self, made_at: [Option<Height>; 2]) -> Self {
        Self { made_at, ..self }
    }

    /// Whether the fee has risen since a leg was offered. The `fees` are all that have been in force, in order.
    pub fn was_priced_out(&self, fees: &[(Height, Fee)]) -> bool {
        self.action.legs().iter().zip(self.made_at).any(|(leg, made_at)| {
            let Some(made_at) = made_at else { return false };
            let (earlier, later) = fees.split_at(fees.partition_point(|it| it.0 <= made_at));
            // A rise by one unit can leave the maker's share as it was.
            let signed = (leg.terms().max_fee, earlier.last().map(|&(_, fee)| fee));
            later.iter().any(|&(_, fee)| (fee.halves()[0], Some(fee)) > signed)
        })
    }

    pub fn into_action(self) -> Action {
        self.action
    }

    /// Each Ed25519 signature, with what it must be on.
    pub(crate) fn ed25519_signatures(
        &self,
        rules: &Rules,
    ) -> impl Iterator<Item = (SignedItem, Signature)> {
        let signatures = self.action.legs().iter().filter_map(|leg| leg.signed.signature.ed25519());
        self.posted.signed_items(&rules.chain).zip(signatures.copied())
    }
}
