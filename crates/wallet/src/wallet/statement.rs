//! The history as its owner reads it: the rollup's entries and the ledger accounts' movements, by time.
//!
//! An action that the owner sent has the moment of its signing, and a fill that this directory saw has that
//! moment. Any other time is a block's, by the ledger's clock.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use veil_api::ledger::Clock;
use veil_chain::{Cause, DEPOSIT_NOTES_MAX, FINALITY_DEPTH, Movement};
use veil_protocol::{AccountId, Asset, DEADLINE_BLOCKS, Height, Nullifier};

use super::{Entry, Error, Status, Wallet};
use crate::Activity;
use crate::recovery::payout_key;

/// Which lines to list. The default is all but moves.
#[derive(Clone, Copy, Default)]
pub struct Selection {
    /// The earliest time.
    pub since: Option<SystemTime>,
    /// The first time that is too late.
    pub before: Option<SystemTime>,
    /// Also the moves between the wallet's own notes.
    pub moves: bool,
    /// Only the latest so many.
    pub last: Option<usize>,
}

/// One change of the wallet's funds.
#[derive(Clone)]
pub struct Line {
    /// `None` for what happened under a release before 0.4.0, or in no block.
    pub time: Option<SystemTime>,
    /// What it was.
    pub happening: Happening,
}

/// Where funds changed.
#[derive(Clone)]
pub enum Happening {
    /// In the rollup, or on the way into or out of it.
    Rollup {
        /// What happened.
        entry: Box<Entry>,
        /// What a deposit cost its ledger account, in base units of the fee token.
        gas: u64,
        /// The account of the wallet's own that a withdrawal or an exit paid.
        own_payee: Option<AccountId>,
    },
    /// In a ledger account, and no entry tells of it.
    Ledger(Movement),
}

/// Puts entries and movements together, a part of the history at a time.
struct Collator<'a> {
    wallet: &'a Wallet,
    clock: Clock,
    /// Those that have not been listed, oldest first.
    movements: VecDeque<Movement>,
    /// The block and the gas of each deposit, by the origins that its notes could have. Only the first has gas.
    deposits: HashMap<Nullifier, (Height, u64)>,
    /// The payments to own accounts that entries tell of, and whose movements are yet to come.
    explained: HashMap<Payment, usize>,
    /// When the last entry happened.
    block: Height,
}

/// The account, the block unless a claim paid, and the funds.
type Payment = (AccountId, Option<Height>, Asset, u128);

impl Wallet {
    /// Catches up, and shows `each` the chosen lines, oldest first and a few thousand at a time.
    pub async fn statement<E: From<Error>>(
        &mut self,
        selection: Selection,
        mut each: impl FnMut(Vec<Line>) -> Result<(), E>,
    ) -> Result<(), E> {
        let newest = selection.last.filter(|_| selection.before.is_none()).unwrap_or(usize::MAX);
        let view = self.sync_for_history(newest, selection.moves).await?;
        let (ledger, accounts) = (&self.connection.ledger, self.named_accounts());
        let asked = tokio::try_join!(ledger.clock(), ledger.statement(&accounts, view.height()));
        let (clock, mut movements) = asked.map_err(Error::from)?;
        // The scan has yet to say which of these are the wallet's own withdrawals.
        movements.retain(|it| {
            it.height <= view.height() && !(view.is_behind && it.cause == Cause::Payout)
        });
        let mut collator = Collator::new(self, clock, movements);
        let (first, segments) =
            (collator.skip_segments(&selection)?, self.state.history.segments());
        let mut latest = Vec::new();
        for segment in first..=segments {
            let mut lines = match segment < segments {
                true => {
                    collator.collate(self.history_segment(segment).map_err(Error::from)?, false)
                }
                false => collator.collate(
                    [self.state.history.recent(), &self.open_entries(&view)].concat(),
                    true,
                ),
            };
            lines.retain(|line| selection.has(line));
            match selection.last {
                None => each(lines)?,
                Some(last) => {
                    latest.append(&mut lines);
                    latest.drain(..latest.len().saturating_sub(last));
                }
            }
        }
        selection.last.map_or(Ok(()), |_| each(latest))
    }
}

impl Selection {
    fn has(&self, line: &Line) -> bool {
        let is_move = matches!(&line.happening, Happening::Rollup { entry, .. } if entry.event.activity == Activity::Move);
        (self.moves || !is_move) && self.covers(line.time)
    }

    /// A line with no time counts as older than any other.
    fn covers(&self, time: Option<SystemTime>) -> bool {
        time >= self.since && self.before.is_none_or(|before| time < Some(before))
    }
}

impl<'a> Collator<'a> {
    fn new(wallet: &'a Wallet, clock: Clock, movements: Vec<Movement>) -> Self {
        let mut deposits = HashMap::new();
        for Movement { account, height, cause, fee, .. } in &movements {
            let Cause::Deposit { nonce } = *cause else { continue };
            deposits.extend((0..DEPOSIT_NOTES_MAX as u32).map(|index| {
                let gas = if index == 0 { *fee } else { 0 };
                (Nullifier::of_deposit(account, nonce, index), (*height, gas))
            }));
        }
        Self {
            wallet,
            clock,
            movements: movements.into(),
            deposits,
            explained: HashMap::new(),
            block: 0,
        }
    }

    /// Passes over the files that `selection` cannot need, and returns the number of the first that it may.
    fn skip_segments(&mut self, selection: &Selection) -> Result<u32, Error> {
        if selection.last.is_none() && selection.since.is_none() {
            return Ok(0);
        }
        let history = &self.wallet.state.history;
        let (mut entries, mut wanted) =
            (history.recent().to_vec(), selection.last.unwrap_or(usize::MAX));
        for segment in (1..=history.segments()).rev() {
            // An earlier file's withdrawal may have been paid as late as this.
            let start = entries.iter().find_map(|entry| entry.block).unwrap_or(Height::MAX);
            let is_chosen = |(entry, seen): &(&Entry, Option<SystemTime>)| {
                happened_in(entry) > Some(start)
                    && (selection.moves || entry.event.activity != Activity::Move)
                    && selection.covers(seen.or(self.time_of(happened_in(entry))))
            };
            let chosen = entries.iter().zip(self.seen_times(&entries)).filter(is_chosen);
            wanted = wanted.saturating_sub(chosen.count());
            if wanted == 0 || self.time_of(Some(start)) < selection.since {
                self.movements.retain(|movement| movement.height > start);
                return Ok(segment);
            }
            entries = self.wallet.history_segment(segment - 1)?;
        }
        Ok(0)
    }

    fn collate(&mut self, entries: Vec<Entry>, is_last: bool) -> Vec<Line> {
        let deposited: HashSet<_> = entries.iter().map(|entry| entry.event.id).collect();
        let seen = self.seen_times(&entries);
        let mut lines =
            Vec::from_iter(entries.into_iter().zip(seen).map(|(it, seen)| self.of_entry(it, seen)));
        // A deposit's entry may be in the next part, but never in one after the last.
        let refunded = self.movements.iter().any(|movement| movement.cause == Cause::Refund);
        let end = if is_last { Height::MAX } else { self.block };
        while let Some(mut movement) =
            self.movements.pop_front_if(|movement| movement.height <= end)
        {
            let is_shown = match movement.cause {
                Cause::Deposit { nonce } => {
                    movement.funds.clear();
                    is_last
                        && refunded
                        && !deposited.contains(&Nullifier::of_deposit(&movement.account, nonce, 0))
                }
                Cause::Refund => false,
                Cause::Payout | Cause::Claim => !self.is_explained(&movement),
                _ => true,
            };
            let (block, time) = (movement.height, self.time_of(Some(movement.height)));
            lines.extend(
                is_shown
                    .then_some(((block, 0), Line { time, happening: Happening::Ledger(movement) })),
            );
        }
        lines.sort_by_key(|(place, _)| *place);
        lines.into_iter().map(|(_, line)| line).collect()
    }

    /// When each entry was seen to happen. One that was not is no older than those before it in its batch.
    fn seen_times(&self, entries: &[Entry]) -> Vec<Option<SystemTime>> {
        let mut last = None;
        let seen_time = |entry: &Entry| {
            let earlier = last.filter(|(batch, _)| *batch == entry.batch).map(|(_, time)| time);
            let deadline = entry.height.map(|height| height + DEADLINE_BLOCKS);
            let from = self.time_of(entry.height);
            let (own, until) = match entry.signed {
                Some(signed) => (from.map(|it| signed.first_from(it)), entry.block.or(deadline)),
                None => {
                    (entry.unix_ms.map(|ms| UNIX_EPOCH + Duration::from_millis(ms)), entry.block)
                }
            };
            let own = own.filter(|&it| is_in_life(it, from, self.time_of(until)));
            let time = own.or(earlier)?;
            last = Some((entry.batch, time));
            Some(time)
        };
        entries.iter().map(seen_time).collect()
    }

    /// With its place: within a block, movements come first.
    fn of_entry(&mut self, entry: Entry, mut seen: Option<SystemTime>) -> ((Height, u8), Line) {
        let (wallet, id) = (self.wallet, entry.event.id);
        let (mut block, mut gas) = (happened_in(&entry), 0);
        let (own_payee, paid) = match entry.event.activity {
            Activity::Withdrawal(paid) => {
                let is_own = paid.payee == wallet.account()
                    || paid.payee == payout_key(&wallet.seed, &id).public();
                (is_own.then_some(paid.payee), vec![(paid.asset, paid.amount)])
            }
            Activity::Exit(note) => {
                let paid = Vec::from_iter(note.held().map(|it| (it.asset, it.amount)));
                (Some(self.exit_payee(&entry, &paid)), paid)
            }
            _ => (None, Vec::new()),
        };
        if let Some(&(height, fee)) =
            self.deposits.get(&id).filter(|_| entry.status != Status::Dropped)
        {
            (block, gas, seen) = (Some(height), fee, None);
        }
        if let Some(payee) =
            own_payee.filter(|_| matches!(entry.status, Status::Final | Status::Late))
        {
            let payments = Vec::from_iter(
                paid.into_iter().map(|(asset, units)| (payee, entry.block, asset, units.into())),
            );
            let claim =
                || self.movements.iter().find(|it| payments.first().copied() == payment_in(it));
            block = block.or_else(|| claim().map(|movement| movement.height));
            payments
                .into_iter()
                .for_each(|payment| *self.explained.entry(payment).or_default() += 1);
        }
        self.block = self.block.max(block.or(entry.block).unwrap_or(0));
        // Its batch may have opened while the ledger's clock was ahead.
        let settled = self.time_of(entry.block);
        let time =
            seen.or(self.time_of(block).map(|it| settled.map_or(it, |settled| it.min(settled))));
        let happening = Happening::Rollup { entry: entry.into(), gas, own_payee };
        ((block.unwrap_or(self.block), 1), Line { time, happening })
    }

    /// Exits that a release before 0.4.0 sent pay the first account.
    fn exit_payee(&self, entry: &Entry, paid: &[(Asset, u64)]) -> AccountId {
        let account = self.wallet.exit_account();
        let payment =
            paid.first().map(|&(asset, units)| (account, entry.block, asset, units.into()));
        let is_paid = self.movements.iter().any(|movement| payment_in(movement) == payment);
        if is_paid || entry.status == Status::Queued { account } else { self.wallet.account() }
    }

    fn is_explained(&mut self, movement: &Movement) -> bool {
        let count = payment_in(movement).and_then(|payment| self.explained.get_mut(&payment));
        count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    fn time_of(&self, block: Option<Height>) -> Option<SystemTime> {
        self.clock.time_of(block?, self.wallet.rollup().genesis().block_time())
    }
}

/// The ledger's head when the entry's batch was opened.
fn happened_in(entry: &Entry) -> Option<Height> {
    entry.height.map(|height| height.saturating_add(FINALITY_DEPTH))
}

fn payment_in(movement: &Movement) -> Option<Payment> {
    let block = match movement.cause {
        Cause::Payout => Some(movement.height),
        Cause::Claim => None,
        _ => return None,
    };
    movement.funds.first().map(|&(asset, units)| (movement.account, block, asset, units))
}

/// A time outside the life of its batch is that of a wrong clock. But if that life ends before it
/// begins, it is the ledger's clock that went back.
fn is_in_life(time: SystemTime, from: Option<SystemTime>, until: Option<SystemTime>) -> bool {
    Some(time) >= from && until.is_none_or(|until| time <= until || Some(until) < from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wallets_own_time_stands_when_the_ledgers_clock_goes_back_and_not_when_it_is_wrong_itself()
    {
        let at = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let fits = |time, until| is_in_life(at(time), Some(at(5000)), Some(at(until)));
        assert_eq!([4999, 5010, 5091].map(|time| fits(time, 5090)), [false, true, false]);
        assert!(fits(5010, 5090 - 3600));
    }
}
