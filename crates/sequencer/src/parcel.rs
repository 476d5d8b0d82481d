//! A gateway's actions, with all that ordering needs of them worked out beforehand on any core.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use tonic::Status;
use veil_api::ledger::ScanLeg;
use veil_api::limits::PARCEL_ACTIONS_MAX;
use veil_api::sequencer::proto;
use veil_protocol::{
    Action, Breach, CheckedAction, Commitment, Encoded, Fee, FilledLeg, Height, Lapse, Nullifier,
    PostedAction, PostedLeg, Rules, Submission, hash_of,
};

use crate::history::{History, Probe};

/// The hash of a parcel's contents.
pub type ParcelId = [u8; 32];

/// Equal for an action and its retries, whatever fee each was checked under.
pub type ActionId = [u8; 32];

/// A parcel as it arrived. Nothing is known of it yet but its hash.
#[derive(Default)]
pub struct Contents {
    pub id: ParcelId,
    pub rules: Bytes,
    pub actions: Vec<Bytes>,
    /// The gateway says that the followers have it too.
    pub broadcast: bool,
}

/// Actions that keep every rule that needs no state, but for their signatures.
pub struct Parcel {
    /// Empty for actions that were read from the log.
    pub contents: Arc<Contents>,
    pub rules: Rules,
    pub actions: Vec<Prepared>,
}

/// What ordering reads of an action, in a few cache lines, and the action itself for the builder.
pub struct Prepared {
    pub checked: Arc<CheckedAction>,
    pub id: ActionId,
    pub expiry: Height,
    pub lapses: [Option<Lapse>; 2],
    legs: [LegHeader; 2],
    leg_count: usize,
}

#[derive(Clone, Copy)]
pub struct LegHeader {
    pub nullifier: Nullifier,
    pub probe: Probe,
    /// Names the key that signs for its note, which an order may hold.
    pub key: Nullifier,
    /// `None` for an empty note.
    pub input: Option<Commitment>,
    pub successor: Commitment,
}

/// One action of a parcel. Clones are cheap.
#[derive(Clone)]
pub struct ActionRef {
    pub parcel: Arc<Parcel>,
    pub index: usize,
}

/// What a sound gateway never sends.
#[derive(Debug, Clone, thiserror::Error)]
pub enum BadParcel {
    #[error("it is malformed")]
    Malformed,
    #[error(transparent)]
    Invalid(#[from] Breach),
}

impl TryFrom<proto::Contents> for Contents {
    type Error = Status;

    fn try_from(contents: proto::Contents) -> Result<Self, Status> {
        let proto::Contents { rules, actions, broadcast } = contents;
        let fits = |piece: &Bytes| piece.len() <= Submission::FORMAT.bytes_max;
        if !(1..=PARCEL_ACTIONS_MAX).contains(&actions.len())
            || !actions.iter().chain([&rules]).all(fits)
        {
            return Err(Status::invalid_argument("a parcel is empty or too large"));
        }
        let pieces: Vec<&[u8]> = actions.iter().map(Deref::deref).collect();
        Ok(Self { id: hash_of("veil/parcel", &(&rules[..], pieces)), rules, actions, broadcast })
    }
}

impl Parcel {
    /// Takes nothing on trust: each action is executed again, and its nullifiers are looked up.
    pub fn open(contents: Arc<Contents>, history: Option<&History>) -> Result<Self, BadParcel> {
        let rules = borsh::from_slice(&contents.rules).map_err(|_| BadParcel::Malformed)?;
        let actions = contents.actions.iter().map(|bytes| borsh::from_slice(bytes));
        let actions = actions.collect::<Result<_, _>>().map_err(|_| BadParcel::Malformed)?;
        Ok(Self { contents, ..Self::execute(rules, actions, history)? })
    }

    pub fn execute(
        rules: Rules,
        actions: Vec<Action>,
        history: Option<&History>,
    ) -> Result<Self, Breach> {
        let checked =
            Action::execute_submitted(actions, &rules).into_iter().collect::<Result<_, _>>()?;
        Ok(Self::of_checked(rules, checked, history))
    }

    pub fn of_checked(
        rules: Rules,
        checked: Vec<CheckedAction>,
        history: Option<&History>,
    ) -> Self {
        let spends = checked.iter().flat_map(CheckedAction::spends);
        let nullifiers: Vec<_> = spends.map(|spend| spend.nullifier).collect();
        let mut probes = history.map_or(Vec::new(), |it| it.probe_all(&nullifiers)).into_iter();
        let actions = checked.into_iter().map(|it| Prepared::new(it, &mut probes)).collect();
        Self { contents: Arc::default(), rules, actions }
    }

    /// Rule S2.
    pub fn is_signed(&self) -> bool {
        CheckedAction::are_signed(self.actions.iter().map(|it| &*it.checked), &self.rules)
    }

    pub fn action(self: &Arc<Self>, index: usize) -> ActionRef {
        ActionRef { parcel: self.clone(), index }
    }
}

impl Prepared {
    pub fn new(checked: CheckedAction, probes: &mut impl Iterator<Item = Probe>) -> Self {
        let heads = checked.action().legs().iter().map(|leg| &leg.signed.order.head);
        let legs = checked.spends().iter().zip(checked.posted().legs()).zip(heads);
        let mut legs = legs.map(|((spend, leg), head)| {
            let (nullifier, input) = (spend.nullifier, spend.input);
            let probe = probes.next().unwrap_or_default();
            let key = if head.place().is_some() { Nullifier::of_key(&head.key) } else { nullifier };
            LegHeader { nullifier, probe, key, input, successor: leg.commitment }
        });
        let first = legs.next().expect("an action has a leg");
        Self {
            legs: [first, legs.next().unwrap_or(first)],
            leg_count: checked.spends().len(),
            id: action_id(checked.posted()),
            expiry: checked.action().expiry(),
            lapses: checked.action().lapses(),
            checked: Arc::new(checked),
        }
    }

    pub fn legs(&self) -> &[LegHeader] {
        &self.legs[..self.leg_count]
    }
}

impl LegHeader {
    pub fn notes(&self) -> impl Iterator<Item = &Commitment> + Clone {
        self.input.iter().chain([&self.successor])
    }
}

impl Deref for ActionRef {
    type Target = Prepared;

    fn deref(&self) -> &Prepared {
        &self.parcel.actions[self.index]
    }
}

/// The last leg pays the rest of the fee, so its successor is left out. All else fixes it. Snapshots
/// hold these, so the formula must never change.
fn action_id(posted: &PostedAction) -> ActionId {
    let (last, earlier) = posted.legs().split_last().expect("an action has a leg");
    hash_of("veil/action-id", &(earlier, last.key, last.salt, last.order, posted.withdrawal()))
}

/// Whether `action` is the one that was posted as `spender`, in a batch with this flat fee.
///
/// It goes by what a scan shows, as no more is kept of a final action. The last leg pays the rest
/// of the fee, so a retry from after a change of fee has to be filled again.
pub fn is_retry_of(action: &CheckedAction, spender: &PostedAction, fee: Fee) -> bool {
    let is_same = |legs: &[PostedLeg]| {
        legs.iter().map(ScanLeg::from).eq(spender.legs().iter().map(ScanLeg::from))
    };
    let refilled = || action.action().execute(fee).ok();
    let posted = |filled: Vec<FilledLeg>| Vec::from_iter(filled.iter().map(|leg| leg.posted));
    action.posted().withdrawal() == spender.withdrawal()
        && (is_same(action.posted().legs()) || refilled().is_some_and(|it| is_same(&posted(it))))
}

#[cfg(test)]
mod tests {
    use veil_sample::Owner;

    use super::*;

    #[test]
    fn a_rival_spend_under_the_same_salt_is_no_retry_and_a_retry_at_another_fee_is() {
        let rules = veil_testkit::chain::genesis().rules();
        let mut owner = Owner::new(rules, 1);
        let (_, note) = owner.deposit();
        let (action, _) = owner.withdraw(&note);
        let Action::Withdrawal { mut leg, withdrawal } = action.clone() else { unreachable!() };
        let order = veil_protocol::Order { next: note.keys.lock(), ..leg.signed.order };
        leg.signed = note.keys.sign(&rules.chain, order, Some(&withdrawal));
        let rival = Action::Withdrawal { leg, withdrawal };

        let spender = *action.clone().check(&rules).unwrap().posted();
        for now in [rules, Rules { fee: Fee::ZERO, ..rules }] {
            let is_retry = |it: Action| is_retry_of(&it.check(&now).unwrap(), &spender, rules.fee);
            assert_eq!([action.clone(), rival.clone()].map(is_retry), [true, false]);
        }
    }

    #[test]
    fn an_actions_id_is_what_earlier_releases_stored() {
        let [first, last] = [1, 2].map(|byte| [byte; 152]);
        let leg = |bytes: &[u8]| borsh::from_slice::<PostedLeg>(bytes).unwrap();
        // One whole leg, then the key, salt and order of the last, and no withdrawal.
        let stored = (1_u32, first, <[u8; 60]>::try_from(&last[..60]).unwrap(), false);
        let swap = PostedAction::Swap([leg(&first), leg(&last)]);
        assert_eq!(action_id(&swap), hash_of("veil/action-id", &stored));
    }
}
