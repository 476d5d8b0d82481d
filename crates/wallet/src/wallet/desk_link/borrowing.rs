//! Getting from the desk the notes that a command is to spend.
//!
//! A command plans on the notes that the desk last called free, as it alone knows which of them can pay
//! without giving the owner away. It sends nothing until the desk has lent it those.

use std::time::Duration;

use veil_desk::{Effect, Failure, LoanId, Outcome, Wish};
use veil_protocol::{Nullifier, Slot};

use crate::wallet::notes::spendable::Notes;
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Outgoing, OwnedNote};

/// Orders may take a note between the plan and the loan.
const TRIES: usize = 16;
/// A command that has lost its notes this often queues for one, as orders do.
const TRIES_BEFORE_QUEUEING: usize = 2;
/// A command pays for at most a split and its own action, once one note holds its funds.
const FEES_WANTED: u64 = 2;

/// What a command needs on one note, besides [`FEES_WANTED`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Wanted {
    pub funds: Slot,
    /// Base units of the fee token that it hands to a payee.
    pub allowance: u64,
}

impl From<Slot> for Wanted {
    fn from(funds: Slot) -> Self {
        Self { funds, allowance: 0 }
    }
}

impl Wallet {
    /// Runs `plan` until the desk lends the notes that it lists. If open orders are in the way, the
    /// desk takes the `wanted` funds from what they can spare.
    pub(crate) async fn plan_on_loan<T>(
        &mut self,
        view: &mut View,
        wanted: Option<Wanted>,
        plan: impl Fn(&Self, &View, Notes) -> Result<(T, Vec<Nullifier>), Error>,
    ) -> Result<T, Error> {
        let (mut has_gathered, mut lent) = (false, None);
        for tries in 1..=TRIES {
            // Another device knows of no loan, and can put an order on the note that was gathered.
            has_gathered &= lent.is_none_or(|note| view.holds(&note) && !view.is_in_use(&note));
            let wanted = wanted.filter(|_| !has_gathered);
            let notes = self.spendable(view).await?;
            let should_gather = match plan(self, view, notes) {
                Ok((planned, notes)) => {
                    if self.borrow(view, notes).await {
                        return Ok(planned);
                    }
                    tries >= TRIES_BEFORE_QUEUEING
                }
                Err(Error::SetAside | Error::FeesSetAside) if wanted.is_some() => true,
                Err(Error::DepositArriving) if self.is_a_deposit_spent(view).await => break,
                Err(error) => return Err(error),
            };
            if let Some(wanted) = wanted.filter(|_| should_gather) {
                (has_gathered, lent) = (true, self.gather(view, wanted).await?);
            }
        }
        Err(Error::SpentElsewhere)
    }

    /// A deposit that another folder has spent since `view` is not live either.
    async fn is_a_deposit_spent(&self, view: &View) -> bool {
        let queued = view.notes().filter(|note| view.is_queued(note));
        let queued = Vec::from_iter(queued.map(OwnedNote::nullifier));
        !queued.is_empty()
            && self.connection.look_up(&queued).await.is_ok_and(|it| it.iter().any(Option::is_some))
    }

    /// Has the desk put the funds on one note and lend that, if so much is available. Returns the note.
    pub(crate) async fn gather(
        &mut self,
        view: &mut View,
        Wanted { funds, allowance }: Wanted,
    ) -> Result<Option<Nullifier>, Error> {
        if view.available(funds.asset) < funds.amount.into() {
            return Ok(None);
        }
        // The desk would wait for the notes that this command has borrowed so far.
        self.give_back().await;
        self.desk_link.loans.open();
        let fees = FEES_WANTED * self.rollup().fee() + allowance;
        let lent = match self.call_desk(Wish::Borrow { loan: LoanId::BRIEF, funds, fees }).await? {
            Outcome::Done(Effect::Lent(name)) => Some(Nullifier::of_key(&name)),
            Outcome::Failed(
                Failure::NoFunds | Failure::NoFees | Failure::FundsHeld | Failure::FeesHeld,
            ) => None,
            _ => return Err(Error::NotFreed),
        };
        self.desk_link.loans.add(lent.as_slice());
        self.confer(view, Duration::ZERO).await;
        Ok(lent)
    }

    /// Cancels every order of the phrase, since no other action can spend a note that one holds.
    pub(crate) async fn sweep_orders(&mut self, view: &mut View) -> Result<(), Error> {
        if !self.rollup().takes_orders() {
            return Ok(());
        }
        // A rerun decides anew, so each sweep has a name of its own.
        let name = format!("{:032x}", rand::random::<u128>());
        let (swept, _) =
            self.trader.call_desk(&name, Wish::Sweep { market: None, is_hard: false }).await?;
        let Outcome::Done(Effect::Swept { orders, .. }) = swept else {
            return Err(Error::Unknown);
        };
        self.intent_mut().ended_orders.extend(orders.iter().map(|order| order.id));
        self.confer(view, Duration::ZERO).await;
        self.save()
    }

    /// Returns whether no order has taken or spent any of `notes`.
    async fn borrow(&mut self, view: &mut View, mut notes: Vec<Nullifier>) -> bool {
        notes.retain(|note| view.holds(note));
        self.desk_link.loans.add(&notes);
        self.confer(view, Duration::ZERO).await;
        notes.iter().all(|note| view.holds(note) && !view.is_in_use(note))
    }

    /// Adds to the running intent's cost the moves that the desk made for a run which was killed.
    pub(crate) async fn count_desks_moves(&mut self) -> Result<(), Error> {
        self.call_desk(Wish::Reserve).await?;
        self.save()
    }

    /// The running intent pays for any moves, whichever of its runs they were made for.
    async fn call_desk(&mut self, wish: Wish) -> Result<Outcome, Error> {
        let (outcome, cost) = self.trader.call_desk(&self.intent().name, wish).await?;
        for receipt in cost.moves {
            if !self.intent().cost.moves.contains(&receipt) && self.stands(&receipt)? {
                let fee = self.rollup().fee_of(&receipt).units().unsigned_abs();
                let paid = &mut self.intent_mut().cost;
                paid.fee += fee;
                paid.moves.push(receipt);
            }
        }
        Ok(outcome)
    }
}

/// The notes that `actions` spend.
pub(crate) fn spent_by<'a>(actions: impl IntoIterator<Item = &'a Outgoing>) -> Vec<Nullifier> {
    actions.into_iter().flat_map(|action| &action.spends).copied().collect()
}
