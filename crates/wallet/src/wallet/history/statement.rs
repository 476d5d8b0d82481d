//! The history as its owner reads it: the rollup's entries and the ledger accounts' movements, by time.
//!
//! An action that the owner sent has the moment of its signing, and a fill that this directory saw has that
//! moment. Any other time is a block's, by the ledger's clock.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use veil_api::ledger::Clock;
use veil_chain::{Cause, DEPOSIT_NOTES_MAX, FINALITY_DEPTH, Movement, final_height};
use veil_desk::Moment;
use veil_protocol::{AccountId, Asset, DEADLINE_BLOCKS, Height, Nullifier, RulesVersion};

use super::claims::{Claimed, claimed_funds, take_claims};
use crate::Activity;
use crate::recovery::payout_key;
use crate::wallet::payments::offer_times::OfferTimes;
use crate::wallet::view::View;
use crate::wallet::{Entry, Error, Notice, Status, Wallet};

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
    /// `None` for what happened under a release before 0.4.0.
    pub time: Option<SystemTime>,
    /// It happened at that time or up to some blocks later, and the wallet cannot know when.
    pub is_approximate: bool,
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
    Ledger {
        /// What happened.
        movement: Movement,
        /// It is one side of a transfer between the wallet's own accounts.
        is_internal: bool,
    },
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
    /// The same for the transfers between own accounts.
    transferred: HashMap<Payment, usize>,
    /// The claims that have not been listed, oldest first. They go by their blocks, wherever their entries are.
    claims: VecDeque<Claimed>,
    /// The notes of all those, listed or not.
    claimed: HashSet<Nullifier>,
    accounts: HashSet<AccountId>,
    /// The block of the latest exit, revocation or claim that the wallet's accounts sent.
    last_demand: Option<Height>,
    /// When the last entry happened.
    block: Height,
    /// When the owner signed the last action that was sent at once. No later entry happened before that.
    last_signed: Option<SystemTime>,
    offer_times: OfferTimes,
}

/// What is known of when an entry happened, beyond its batch.
#[derive(Clone, Copy)]
enum Seen {
    At(SystemTime),
    NotBefore(SystemTime),
}

/// The account, the block and the funds.
type Payment = (AccountId, Height, Asset, u128);

impl Wallet {
    /// Catches up, and shows `each` the chosen lines, oldest first and a few thousand at a time.
    /// Other commands can use the directory meanwhile, as `each` may wait for a reader.
    pub async fn statement<E: From<Error>>(
        &mut self,
        selection: Selection,
        each: impl FnMut(Vec<Line>) -> Result<(), E>,
    ) -> Result<(), E> {
        let view = self.sync_for_history(selection.newest(), selection.moves).await?;
        self.statement_in(&view, selection, each).await
    }

    /// Catches up, and returns the chosen lines, and whether the operator has vouched that none is missing.
    pub(crate) async fn lines(&mut self, selection: Selection) -> Result<(Vec<Line>, bool), Error> {
        let view = self.sync_for_history(selection.newest(), selection.moves).await?;
        let up_to_date = view.operator.is_ok() && view.knows_orders && !view.is_behind;
        Ok((self.lines_in(&view, selection).await?, up_to_date))
    }

    pub(crate) async fn lines_in(
        &mut self,
        view: &View,
        selection: Selection,
    ) -> Result<Vec<Line>, Error> {
        let mut lines = Vec::new();
        let keep = |part| {
            lines.extend(part);
            Ok::<_, Error>(())
        };
        self.statement_in(view, selection, keep).await.map(|()| lines)
    }

    async fn statement_in<E: From<Error>>(
        &mut self,
        view: &View,
        selection: Selection,
        mut each: impl FnMut(Vec<Line>) -> Result<(), E>,
    ) -> Result<(), E> {
        // The files of older entries never change, so they can be read without the lock.
        self.release();
        let (ledger, accounts) = (&self.connection.ledger, self.named_accounts());
        let asked =
            tokio::try_join!(ledger.clock(), ledger.statement(&accounts, (0, view.height())));
        let (clock, mut movements) = asked.map_err(Error::from)?;
        let unused = self.state.accounts.payouts().iter().filter(|payout| payout.is_unused());
        movements.extend(unused.flat_map(|payout| payout.movements()));
        movements.sort_by_key(|movement| movement.height);
        // The scan has yet to say which of these are the wallet's own withdrawals.
        movements.retain(|it| {
            it.height <= view.height() && !(view.is_behind && it.cause == Cause::Payout)
        });
        let mut collator = Collator::new(self, clock, movements)?;
        let (first, segments) =
            (collator.skip_segments(&selection)?, self.state.history.segments());
        let (mut latest, mut has_undated) = (Vec::new(), false);
        for segment in first..=segments {
            let mut lines = match segment < segments {
                true => {
                    collator.collate(self.history_segment(segment).map_err(Error::from)?, false)
                }
                false => collator.collate(
                    [self.state.history.recent(), &self.open_entries(view)].concat(),
                    true,
                ),
            };
            has_undated |= lines.iter().any(|line| line.time.is_none());
            lines.retain(|line| selection.has(line));
            match selection.last {
                None => each(lines)?,
                Some(last) => {
                    latest.append(&mut lines);
                    latest.drain(..latest.len().saturating_sub(last));
                }
            }
        }
        if has_undated && selection.since.or(selection.before).is_some() {
            self.connection.notify(Notice::Undated);
        }
        selection.last.map_or(Ok(()), |_| each(latest))
    }
}

impl Seen {
    fn time(self) -> SystemTime {
        let (Self::At(time) | Self::NotBefore(time)) = self;
        time
    }
}

impl Selection {
    /// How many of the latest lines it can reach.
    fn newest(&self) -> usize {
        self.last.filter(|_| self.before.is_none()).unwrap_or(usize::MAX)
    }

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
    fn new(wallet: &'a Wallet, clock: Clock, mut movements: Vec<Movement>) -> Result<Self, Error> {
        let mut deposits = HashMap::new();
        for Movement { account, height, cause, fee, .. } in &movements {
            let Cause::Deposit { nonce } = *cause else { continue };
            deposits.extend((0..DEPOSIT_NOTES_MAX as u32).map(|index| {
                let gas = if index == 0 { *fee } else { 0 };
                (Nullifier::of_deposit(account, nonce, index), (*height, gas))
            }));
        }
        let (history, mut exits) = (&wallet.state.history, Vec::new());
        if movements.iter().any(|movement| movement.cause == Cause::Claim) {
            for segment in 0..history.segments() {
                let entries = wallet.history_segment(segment)?.into_iter();
                exits.extend(entries.filter(|entry| claimed_funds(entry).is_some()));
            }
            exits.extend_from_slice(history.recent());
        }
        let claims = take_claims(&mut movements, exits);
        Ok(Self {
            wallet,
            clock,
            last_demand: movements.iter().rfind(|it| it.cause == Cause::Call).map(|it| it.height),
            movements: movements.into(),
            deposits,
            explained: HashMap::new(),
            transferred: HashMap::new(),
            claimed: claims.iter().map(|claim| claim.entry.event.id).collect(),
            claims: claims.into(),
            accounts: wallet.all_accounts().collect(),
            block: 0,
            last_signed: None,
            offer_times: wallet.offer_times()?,
        })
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
            let is_chosen = |(entry, seen): &(&Entry, Option<Seen>)| {
                happened_in(entry) > Some(start)
                    && (selection.moves || entry.event.activity != Activity::Move)
                    && selection.covers(seen.map(Seen::time).or(self.time_of(happened_in(entry))))
            };
            let chosen = entries.iter().zip(self.seen_times(&entries)).filter(is_chosen);
            wanted = wanted.saturating_sub(chosen.count());
            if wanted == 0 || self.time_of(Some(start)) < selection.since {
                self.movements.retain(|movement| movement.height > start);
                self.claims.retain(|claim| claim.block > start);
                return Ok(segment);
            }
            entries = self.wallet.history_segment(segment - 1)?;
        }
        Ok(0)
    }

    fn collate(&mut self, mut entries: Vec<Entry>, is_last: bool) -> Vec<Line> {
        entries.retain(|it| claimed_funds(it).is_none() || !self.claimed.contains(&it.event.id));
        place_undated(&mut entries);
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
                Cause::Payout => !use_up(&mut self.explained, &movement),
                _ => true,
            };
            let is_internal = self.is_internal(&movement);
            let (block, time) = (movement.height, self.time_of(Some(movement.height)));
            lines.extend(is_shown.then_some((
                (block, 0),
                Line {
                    time,
                    is_approximate: false,
                    happening: Happening::Ledger { movement, is_internal },
                },
            )));
        }
        while let Some(Claimed { entry, payee, block }) =
            self.claims.pop_front_if(|it| it.block <= end)
        {
            let happening =
                Happening::Rollup { entry: entry.into(), gas: 0, own_payee: Some(payee) };
            lines.push((
                (block, 1),
                Line { time: self.time_of(Some(block)), is_approximate: false, happening },
            ));
        }
        lines.sort_by_key(|(place, _)| *place);
        lines.into_iter().map(|(_, line)| line).collect()
    }

    /// When each entry was seen to happen. One that was not is no older than those before it in its batch.
    fn seen_times(&self, entries: &[Entry]) -> Vec<Option<Seen>> {
        let mut last = None;
        let seen_time = |entry: &Entry| {
            let earlier = last.filter(|(batch, _)| *batch == entry.batch).map(|(_, time)| time);
            let deadline = entry.height.map(|height| height + DEADLINE_BLOCKS);
            let from = self.time_of(entry.height);
            let (own, until) = match self.moment_of(entry) {
                Some(signed) => (from.map(|it| signed.first_from(it)), entry.block.or(deadline)),
                None => (self.saved_time(entry), entry.block),
            };
            let own = own.filter(|&it| is_in_life(it, from, self.time_of(until)));
            let time = own.or(earlier)?;
            last = Some((entry.batch, time));
            Some(if own.is_some() { Seen::At(time) } else { Seen::NotBefore(time) })
        };
        entries.iter().map(seen_time).collect()
    }

    /// Release 0.5.0 guessed the time of some actions that it found by their receipts, and did not say which.
    fn saved_time(&self, entry: &Entry) -> Option<SystemTime> {
        let rules = entry.height.map(|height| self.wallet.rollup().charter().version_at(height));
        let may_be_guess = rules == Some(RulesVersion::Fifth) && entry.receipt.is_some();
        entry.unix_ms.filter(|_| !may_be_guess).map(|ms| UNIX_EPOCH + Duration::from_millis(ms))
    }

    /// When the entry was signed, as everyone who can read that shows it.
    fn moment_of(&self, entry: &Entry) -> Option<Moment> {
        let signed = entry.signed?;
        if self.wallet.rollup().charter().version_at(entry.height?) < RulesVersion::Fifth {
            // Those moments are masked under the phrase, so a view key reads noise.
            return (!self.wallet.is_watch_only()).then_some(signed);
        }
        let has_other_side = matches!(entry.event.activity, Activity::Trade(_) | Activity::Paid(_));
        Some(if has_other_side { signed.as_told() } else { signed })
    }

    /// With its place: within a block, movements come first.
    fn of_entry(&mut self, entry: Entry, mut seen: Option<Seen>) -> ((Height, u8), Line) {
        let id = entry.event.id;
        let (mut block, mut gas, mut is_approximate) = (happened_in(&entry), 0, true);
        let (own_payee, paid) = match entry.event.activity {
            Activity::Withdrawal(paid) => {
                // A fresh account is on no list if the withdrawal's receipt was broken.
                let is_own = self.accounts.contains(&paid.payee)
                    || paid.payee == payout_key(&self.wallet.seed, &id).public();
                (is_own.then_some(paid.payee), vec![(paid.asset, paid.amount)])
            }
            Activity::Exit(note) => {
                let paid = Vec::from_iter(note.held().map(|it| (it.asset, it.amount)));
                // A parked note has left the inbox, which had the block of its demand.
                block = block.or(self.last_demand.filter(|_| entry.status == Status::Queued));
                (Some(self.exit_payee(&entry, &paid)), paid)
            }
            _ => (None, Vec::new()),
        };
        if let Some(&(height, fee)) =
            self.deposits.get(&id).filter(|_| entry.status != Status::Dropped)
        {
            (block, gas, seen, is_approximate) = (Some(height), fee, None, false);
        }
        if let Some((payee, paid_in)) = own_payee.zip(entry.block) {
            for (asset, units) in paid {
                *self.explained.entry((payee, paid_in, asset, units.into())).or_default() += 1;
            }
        }
        self.block = self.block.max(block.or(entry.block).unwrap_or(0));
        // Its batch may have opened while the ledger's clock was ahead.
        let settled = self.time_of(entry.block);
        let by_settlement = |time: SystemTime| settled.map_or(time, |settled| time.min(settled));
        let mut time = seen.map(Seen::time).or(self.time_of(block).map(by_settlement));
        match (seen, entry.event.activity) {
            (Some(Seen::At(own)), _) => {
                is_approximate = false;
                self.last_signed = entry.signed.map(|_| own).or(self.last_signed);
            }
            (_, Activity::Trade(_)) => {
                let offered =
                    self.offer_times.get(&id).map(|&ms| UNIX_EPOCH + Duration::from_millis(ms));
                let earliest = self.last_signed.max(offered).map(by_settlement);
                time = time.map(|time| earliest.map_or(time, |earliest| time.max(earliest)));
            }
            _ => {}
        }
        let happening = Happening::Rollup { entry: entry.into(), gas, own_payee };
        (
            (block.unwrap_or(self.block), 1),
            Line { time, is_approximate: is_approximate && time.is_some(), happening },
        )
    }

    /// Exits that a release before 0.4.0 sent pay the first account.
    fn exit_payee(&self, entry: &Entry, paid: &[(Asset, u64)]) -> AccountId {
        let account = self.wallet.exit_account();
        let payment = paid.first().zip(entry.block);
        let payment = payment.map(|(&(asset, units), block)| (account, block, asset, units.into()));
        let mut payouts = self.movements.iter().filter(|movement| movement.cause == Cause::Payout);
        let is_paid = payouts.any(|movement| payment_in(movement) == payment);
        if is_paid || entry.status == Status::Queued { account } else { self.wallet.account() }
    }

    /// A transfer's movement comes before that of its payment.
    fn is_internal(&mut self, movement: &Movement) -> bool {
        match movement.cause {
            Cause::Transfer { to } if self.accounts.contains(&to) => {
                for &(asset, units) in &movement.funds {
                    *self.transferred.entry((to, movement.height, asset, units)).or_default() += 1;
                }
                true
            }
            Cause::Payment => use_up(&mut self.transferred, movement),
            _ => false,
        }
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
    movement.funds.first().map(|&(asset, units)| (movement.account, movement.height, asset, units))
}

/// Whether `movement` is one of the `expected` payments, which it then takes off.
fn use_up(expected: &mut HashMap<Payment, usize>, movement: &Movement) -> bool {
    let count = payment_in(movement).and_then(|payment| expected.get_mut(&payment));
    count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
}

/// Up to release 0.3.0 only a receipt kept a batch's height. An entry without one is no later than
/// its settlement, nor than the entries that settled after it.
fn place_undated(entries: &mut [Entry]) {
    let mut later = Height::MAX;
    for entry in entries.iter_mut().rev().filter(|entry| entry.batch.is_some()) {
        let settled = entry.block.map(|block| final_height(block).min(later));
        entry.height = entry.height.or(settled);
        later = entry.height.unwrap_or(later);
    }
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
    fn a_deposit_that_an_earlier_release_saved_comes_before_the_action_that_spent_it() {
        let event = crate::Event { activity: Activity::Move, fee: 0, id: Nullifier::MIN };
        let entry = |(batch, block, height)| Entry {
            batch: Some(batch),
            block: Some(block),
            height,
            ..Entry::new(event, Status::Final)
        };
        let mut entries = [(0, 8, None), (1, 20, None), (2, 21, Some(10))].map(entry);
        place_undated(&mut entries);
        assert_eq!(entries.map(|entry| happened_in(&entry)), [8, 13, 13].map(Some));
    }

    #[test]
    fn a_wallets_own_time_stands_when_the_ledgers_clock_goes_back_and_not_when_it_is_wrong_itself()
    {
        let at = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let fits = |time, until| is_in_life(at(time), Some(at(5000)), Some(at(until)));
        assert_eq!([4999, 5010, 5091].map(|time| fits(time, 5090)), [false, true, false]);
        assert!(fits(5010, 5090 - 3600));
    }
}
