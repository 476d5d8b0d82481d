//! Rebuilding notes from a seed and what the ledger shows to everyone.
//!
//! A deposit names its account, and a leg posts the key of the note that it spends. So the scan
//! looks each one up in a table, and does real work only for its own. Only settled legs
//! move it on, which is why refused trades and second devices cannot lead it astray.

mod accounts;
mod event;
#[cfg(test)]
mod generated;
pub(crate) mod guided;
mod ledger;
#[cfg(test)]
mod payment_tests;
#[cfg(test)]
mod tests;
mod unpaid;
pub(crate) mod unseen;

use std::collections::{BTreeSet, HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::{BatchHead, Excerpt, Item, ScanAction, ScanBatch, ScanLeg};
use veil_protocol::{
    AccountId, Balances, ChainId, Change, Deposit, Nullifier, PublicKey, Seed, SpentBy, Withdrawal,
};

pub use self::accounts::{exit_key, payout_key};
pub(crate) use self::accounts::{is_payout, main_accounts, payout_slot};
pub use self::event::{Activity, Event};
pub use self::ledger::recover_all;
pub(crate) use self::ledger::{add_unsettled, off_thread};
pub use self::unpaid::UnpaidKeys;
use crate::{OwnedNote, Rollup};

/// An unspent note.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Found {
    /// The index of its owner's seed.
    pub owner: usize,
    /// The note and its keys.
    pub note: OwnedNote,
    /// Its place in the note tree, once it is in a final batch.
    pub position: Option<u64>,
}

/// An own leg that a scan has followed.
#[derive(Clone, Copy)]
pub(crate) struct Succession {
    pub leg: ScanLeg,
    /// The other leg of a swap, if the scan has it.
    pub other: Option<ScanLeg>,
    pub successor: Nullifier,
    pub spent_by: SpentBy,
}

/// How far a scan has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// The number of the next batch.
    pub batch: u64,
    /// The number of the first inbox entry that no scanned batch has consumed.
    pub inbox: u64,
}

/// All that it takes to resume a scan with the same seeds. It holds spending keys.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// Where to go on.
    pub cursor: Cursor,
    /// The notes that were unspent there.
    pub notes: Vec<Found>,
    /// Those of them whose keys are or may be revoked. No batch shows that one has been claimed.
    pub doubted: BTreeSet<Nullifier>,
    /// The keys of the first owner's invoices, if the scan [watches those](Scanner::watch_invoices).
    pub unpaid: UnpaidKeys,
}

/// Follows the notes of any number of seeds. Its memory depends only on their unspent notes.
#[derive(Clone)]
pub struct Scanner {
    chain: ChainId,
    cursor: Cursor,
    seeds: Vec<Seed>,
    accounts: HashMap<AccountId, usize>,
    /// For those that a withdrawal has made, the first position at which a deposit would be news.
    payouts: HashMap<AccountId, u64>,
    notes: HashMap<PublicKey, Box<Found>>,
    /// An exit shows a nullifier and not a key.
    keys: HashMap<Nullifier, PublicKey>,
    /// The notes of lines, by the key that signs for each, which is what a closure shows.
    lines: HashMap<PublicKey, Nullifier>,
    doubted: BTreeSet<Nullifier>,
    unpaid: UnpaidKeys,
    /// The notes that can be claimed, and anyone's revocations that wait, as [`add_unsettled`] found them.
    parked: HashSet<Nullifier>,
    revoking: HashSet<Nullifier>,
    /// The same for the keys of the lines whose closures wait.
    closing: HashSet<PublicKey>,
    /// The legs followed since it was last taken, if anyone has asked for them.
    trail: Option<Vec<Succession>>,
}

impl Succession {
    /// When it filled a standing order, in Unix milliseconds. A first fill does not say.
    pub fn filled_at(&self) -> Option<u64> {
        if let SpentBy::LaterFill { clock_ms } = self.spent_by { Some(clock_ms) } else { None }
    }
}

impl Checkpoint {
    /// The start of a chain, or any later `state` before which the seeds were never used.
    pub fn at(state: &veil_protocol::RollupState) -> Self {
        let cursor = Cursor { batch: state.batches, inbox: state.inbox_cursor };
        Self { cursor, notes: Vec::new(), doubted: BTreeSet::new(), unpaid: UnpaidKeys::default() }
    }
}

impl Scanner {
    /// Scans for `seeds`, which must differ, from `checkpoint` on.
    pub fn new(rollup: &Rollup, seeds: Vec<Seed>, checkpoint: Checkpoint) -> Self {
        let own = |(seed, owner): (&Seed, _)| main_accounts(seed).map(|account| (account, owner));
        let accounts = seeds.iter().zip(0..).flat_map(own).collect();
        let (chain, cursor) = (*rollup.chain(), checkpoint.cursor);
        let ((notes, keys, parked, revoking), doubted) = (Default::default(), checkpoint.doubted);
        let mut scanner = Self {
            chain,
            cursor,
            seeds,
            accounts,
            payouts: HashMap::new(),
            notes,
            keys,
            doubted,
            unpaid: checkpoint.unpaid,
            parked,
            revoking,
            lines: HashMap::new(),
            closing: HashSet::new(),
            trail: None,
        };
        checkpoint.notes.into_iter().for_each(|found| scanner.keep(found));
        scanner
    }

    /// Also finds the payments of the first owner's invoices.
    pub fn watch_invoices(&mut self) {
        self.unpaid.fill(&self.seeds[0], &self.chain);
    }

    pub(crate) fn unpaid(&self) -> &UnpaidKeys {
        &self.unpaid
    }

    /// [`Self::note`], or else the empty note of an invoice.
    pub(crate) fn input(&self, nullifier: &Nullifier) -> Option<OwnedNote> {
        let invoiced = |number| OwnedNote::invoiced(&self.seeds[0], &self.chain, number);
        self.note(nullifier).cloned().or_else(|| self.unpaid.number_of(nullifier).map(invoiced))
    }

    /// The nullifier of each [input](Self::input).
    pub(crate) fn inputs(&self) -> impl Iterator<Item = Nullifier> {
        self.nullifiers().chain(self.unpaid.nullifiers())
    }

    /// The legs that it has followed since the last call. It keeps none before the first.
    pub(crate) fn take_trail(&mut self) -> Vec<Succession> {
        self.trail.replace(Vec::new()).unwrap_or_default()
    }

    /// What [`Self::new`] needs to go on from here.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            cursor: self.cursor,
            notes: self.notes().cloned().collect(),
            doubted: self.doubted.clone(),
            unpaid: self.unpaid.clone(),
        }
    }

    /// How far the scan has come.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Every unspent note, in no order.
    pub fn notes(&self) -> impl Iterator<Item = &Found> {
        self.notes.values().map(Box::as_ref)
    }

    /// The unspent note that has this nullifier.
    pub fn note(&self, nullifier: &Nullifier) -> Option<&OwnedNote> {
        Some(&self.notes[self.keys.get(nullifier)?].note)
    }

    /// Whether an unspent note has this nullifier.
    pub fn holds(&self, nullifier: &Nullifier) -> bool {
        self.keys.contains_key(nullifier)
    }

    /// Takes the next final batch, and shows `seen` each owner's index and what happened to them.
    pub fn scan(&mut self, batch: &ScanBatch, seen: impl FnMut(usize, Event)) {
        self.scan_items(&batch.head(), batch.items(), seen);
    }

    /// [`Self::scan`] for an excerpt that has all of the owners' items.
    pub(crate) fn scan_excerpt(&mut self, excerpt: &Excerpt, seen: impl FnMut(usize, Event)) {
        self.scan_items(&excerpt.head, excerpt.items.iter().map(|&(_, item)| item), seen);
    }

    /// Passes over batches that hold nothing of the owners'.
    pub(crate) fn advance(&mut self, to: Cursor) {
        if to.batch > self.cursor.batch {
            self.cursor = to;
        }
    }

    /// Takes a note out with no successor. Returns whether it was there.
    pub(crate) fn forget(&mut self, nullifier: &Nullifier) -> bool {
        self.keys.get(nullifier).copied().and_then(|key| self.take(&key)).is_some()
    }

    /// Adds an unsettled note of the first owner's.
    pub(crate) fn assume(&mut self, note: OwnedNote) {
        self.keep(Found { owner: 0, note, position: None });
    }

    pub(crate) fn nullifiers(&self) -> impl Iterator<Item = Nullifier> {
        self.keys.keys().copied()
    }

    /// Notes that the keys of those of `notes` that are held may be revoked.
    pub(crate) fn doubt(&mut self, notes: impl IntoIterator<Item = Nullifier>) {
        self.doubted.extend(notes.into_iter().filter(|note| self.keys.contains_key(note)));
    }

    /// A batch may come again, to be searched for spends that were missed.
    fn scan_items(
        &mut self,
        head: &BatchHead,
        items: impl Iterator<Item = Item>,
        mut seen: impl FnMut(usize, Event),
    ) {
        let (is_new, mut void) = (head.number >= self.cursor.batch, HashSet::new());
        for item in items {
            match item {
                Item::Deposit { position, deposit } if self.is_news(&deposit, position, is_new) => {
                    self.payouts.entry(deposit.account).and_modify(|next| *next = position + 1);
                    self.deposit(&deposit, Some(position), &mut seen)
                }
                Item::Deposit { .. } => {}
                Item::Exit { exit, paid: false } => drop(void.insert(exit.nullifier)),
                Item::Exit { exit, .. } if exit.is_revocation() => self.doubt([exit.nullifier]),
                Item::Exit { exit, .. } => self.exit(&exit.nullifier, &mut seen),
                Item::Action { position, action, .. } => {
                    let withdrawal = match &action {
                        ScanAction::Swap(_) => None,
                        ScanAction::Withdrawal(_, withdrawal) => Some(withdrawal),
                    };
                    self.action(action.legs(), withdrawal, Some(position), &mut seen);
                }
            }
        }
        self.doubt_successors(&void);
        self.advance(Cursor { batch: head.number + 1, inbox: head.inbox_cursor });
    }

    /// Follows one action. For one that has not settled, the owner's own `legs` are enough.
    pub(crate) fn action(
        &mut self,
        legs: &[ScanLeg],
        withdrawal: Option<&Withdrawal>,
        first_position: Option<u64>,
        seen: &mut impl FnMut(usize, Event),
    ) {
        let mut inputs = [0, 1].map(|side| self.take_input(&legs.get(side)?.key));
        let Some(some_owner) = inputs.iter().flatten().map(|input| input.owner).next() else {
            return;
        };
        if let Some(Withdrawal { payee, .. }) = withdrawal
            && is_payout(&self.seeds[some_owner], &self.chain, &legs[0], payee)
        {
            self.accounts.insert(*payee, some_owner);
            self.payouts.entry(*payee).or_insert(0);
        }
        let sides = [0, 1].map(|side| {
            let leg = legs.get(side)?;
            // Rule L1 lets the second leg spend the successor of the first.
            let input = inputs[side].take().or_else(|| self.take(&leg.key));
            let input = input.as_ref();
            // An unknown leg beside a known one may be the empty note of that owner's split.
            let (owner, before) =
                input.map_or((some_owner, Balances::EMPTY), |i| (i.owner, i.note.balances));
            let position = first_position.map(|first| first + side as u64);
            let change = self.follow(
                owner,
                input.map(|input| &input.note),
                leg,
                legs.get(1 - side),
                position,
            );
            let event = || Event::of_leg(leg, &before, change, withdrawal);
            (input.is_some() || change.is_some()).then(|| (owner, event()))
        });
        match sides {
            [Some((owner, first)), Some((other, second))] if owner == other => {
                seen(owner, first.with_own(second));
            }
            sides => sides.into_iter().flatten().for_each(|(owner, event)| seen(owner, event)),
        }
    }

    /// Also follows the deposits of the first owner's `account` from this position on.
    pub(crate) fn watch_payout(&mut self, account: AccountId, from: u64) {
        self.accounts.insert(account, 0);
        self.payouts.insert(account, from);
    }

    /// What [`Self::watch_payout`] needs to go on from here.
    pub(crate) fn watched_from(&self, account: &AccountId) -> u64 {
        self.payouts.get(account).map_or(0, |from| *from)
    }

    /// A batch that comes again has no new deposit, but from an account whose withdrawal was missed.
    fn is_news(&self, deposit: &Deposit, position: u64, is_new_batch: bool) -> bool {
        self.payouts.get(&deposit.account).map_or(is_new_batch, |next| position >= *next)
    }

    fn deposit(
        &mut self,
        deposit: &Deposit,
        position: Option<u64>,
        seen: &mut impl FnMut(usize, Event),
    ) {
        let Some(&owner) = self.accounts.get(&deposit.account) else { return };
        if let Some(note) = OwnedNote::deposited(&self.seeds[owner], &self.chain, deposit) {
            self.keep(Found { owner, note, position });
            seen(owner, Event::free(Activity::Deposit(deposit.balances), deposit.origin));
        }
    }

    /// A key can be revoked before it has a note. The scan cannot remember everyone's, but then the
    /// owner's revocation of the key before it turns out void.
    fn doubt_successors(&mut self, void: &HashSet<Nullifier>) {
        if !void.is_empty() {
            let outran = self.notes.values().filter(|found| void.contains(&found.note.origin));
            self.doubted.extend(outran.map(|found| found.note.nullifier()));
        }
    }

    fn exit(&mut self, nullifier: &Nullifier, seen: &mut impl FnMut(usize, Event)) {
        if let Some(found) = self.keys.get(nullifier).copied().and_then(|key| self.take(&key)) {
            seen(found.owner, Event::free(Activity::Exit(found.note.balances), *nullifier));
        }
    }

    fn follow(
        &mut self,
        owner: usize,
        spent: Option<&OwnedNote>,
        leg: &ScanLeg,
        other: Option<&ScanLeg>,
        position: Option<u64>,
    ) -> Option<Change> {
        let (note, change, spent_by) = match spent {
            Some(spent) => spent.successor(&self.seeds[owner], &self.chain, leg)?,
            None => OwnedNote::split_off(&self.seeds[owner], &self.chain, leg)?,
        };
        if let Some(trail) = &mut self.trail {
            trail.push(Succession {
                leg: *leg,
                other: other.copied(),
                successor: note.nullifier(),
                spent_by,
            });
        }
        self.keep(Found { owner, note, position });
        Some(change)
    }

    /// An empty note is not worth following: were it ever spent, it would be found as a split.
    fn keep(&mut self, found: Found) {
        if !found.note.is_empty() {
            let nullifier = found.note.nullifier();
            self.keys.insert(nullifier, found.note.key());
            self.lines.extend(found.note.place().map(|_| (found.note.keys.key(), nullifier)));
            self.notes.insert(found.note.key(), Box::new(found));
        }
    }

    fn take_input(&mut self, key: &PublicKey) -> Option<Box<Found>> {
        self.take(key).or_else(|| {
            let seed = self.seeds.first()?;
            let number = self.unpaid.spend(seed, &self.chain, key)?;
            let note = OwnedNote::invoiced(seed, &self.chain, number);
            Some(Box::new(Found { owner: 0, note, position: None }))
        })
    }

    fn take(&mut self, key: &PublicKey) -> Option<Box<Found>> {
        let found = self.notes.remove(key)?;
        let nullifier = found.note.nullifier();
        self.keys.remove(&nullifier);
        self.lines.remove(&found.note.keys.key());
        self.doubted.remove(&nullifier);
        Some(found)
    }
}
