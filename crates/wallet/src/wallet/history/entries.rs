//! The entries of a history, and the files that hold the older ones.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::BatchHead;
use veil_api::ledger::ScanLeg;
use veil_chain::final_height;
use veil_desk::Moment;
use veil_market::{Market, OrderId};
use veil_protocol::Withdrawal;
use veil_protocol::{
    DEADLINE_BLOCKS, Height, Nullifier, Origin, PublicKey, Receipt, ReceiptLeg, Salt,
};

use crate::recovery::Succession;
use crate::vault::Stored;
use crate::{Activity, Event, OwnedNote, Vault, VaultError};

/// Old entries go into files of this many, so that neither memory nor a save grows with the past.
pub(crate) const SEGMENT_ENTRIES: usize = 4096;

/// How far an entry has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    /// A deposit or exit that is final on the ledger, and in no final batch yet.
    Queued,
    /// Saved by the operator, and not final yet.
    Receipted,
    /// Not settled by its deadline. The receipt can be challenged.
    Overdue,
    /// In a final batch, or claimed.
    Final,
    /// Final, but after its deadline. The bond has paid for that.
    Late,
    /// It will never settle, and is not counted. The receipt can be challenged.
    Broken,
    /// A deposit that a reorg undid, and that the ledger then refused. The funds stayed in the account.
    Dropped,
    /// The receipt was false, and can be challenged. The action settled all the same, and has an
    /// entry of its own.
    Misplaced,
}

/// One line of history.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// What happened.
    pub event: Event,
    /// How far it has come.
    pub status: Status,
    /// The batch that holds it, or is promised to.
    pub batch: Option<u64>,
    /// The ledger block in which that batch settled.
    pub block: Option<Height>,
    /// The operator's receipt, if it is an action and the wallet has fetched one.
    pub receipt: Option<Receipt>,
    /// The height of that batch, which is the last final block at the time of the action.
    pub height: Option<Height>,
    /// The order that a trade filled, if this directory knew it.
    pub order: Option<OrderTag>,
    /// When it happened, if this directory was there to see it, or it is a fill that posts its time.
    pub unix_ms: Option<u64>,
    /// When the owner signed it, if it was sent at once. Every device reads the same.
    pub(crate) signed: Option<Moment>,
    /// If it has settled, and is a fill of an order on some exchange.
    pub(crate) link: Option<Link>,
}

/// What ties a fill to its order's other fills.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Link {
    pub key: PublicKey,
    pub salt: Salt,
}

impl Link {
    pub fn of(&ScanLeg { key, salt, .. }: &ScanLeg) -> Self {
        Self { key, salt }
    }
}

/// An order on an exchange.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct OrderTag {
    /// Its name there.
    pub id: OrderId,
    /// Its book.
    pub market: Market,
}

/// An entry as releases up to 0.3.0 saved it.
#[derive(BorshDeserialize)]
pub(crate) struct UndatedEntry(Event, Status, Option<u64>, Option<Height>, Option<Receipt>);

/// An entry in format version 3.
#[derive(BorshDeserialize)]
pub(crate) struct UnsignedEntry(UndatedEntry, Option<Height>, Option<OrderTag>, Option<u64>);

/// The entries whose status can no longer change.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct History<E = Entry> {
    segments: u32,
    pub(crate) recent: Vec<E>,
}

impl Default for History {
    fn default() -> Self {
        Self { segments: 0, recent: Vec::new() }
    }
}

impl<E: Into<Entry>> History<E> {
    pub(crate) fn migrated(self) -> History {
        History { segments: self.segments, recent: migrated(self.recent) }
    }
}

fn migrated(entries: Vec<impl Into<Entry>>) -> Vec<Entry> {
    entries.into_iter().map(Into::into).collect()
}

impl From<UnsignedEntry> for Entry {
    fn from(UnsignedEntry(entry, height, order, unix_ms): UnsignedEntry) -> Self {
        Self { height, order, unix_ms, ..entry.into() }.judged()
    }
}

impl From<UndatedEntry> for Entry {
    fn from(UndatedEntry(event, status, batch, block, receipt): UndatedEntry) -> Self {
        let height = receipt.as_ref().map(|receipt| receipt.promise.height());
        Self { batch, block, receipt, height, ..Self::new(event, status) }
    }
}

impl Status {
    /// Whether the ledger would take some of the operator's bond for the entry's receipt.
    pub fn can_be_challenged(self) -> bool {
        matches!(self, Self::Overdue | Self::Broken | Self::Misplaced)
    }
}

impl Entry {
    pub(crate) fn new(event: Event, status: Status) -> Self {
        Self {
            event,
            status,
            batch: None,
            block: None,
            receipt: None,
            height: None,
            order: None,
            unix_ms: None,
            signed: None,
            link: None,
        }
    }

    /// Whether a scan found it in batch `from` or a later one.
    pub(crate) fn settled_since(&self, from: u64) -> bool {
        self.block.is_some() && self.batch >= Some(from)
    }

    /// An action is late by its batch alone, whether or not the wallet has its receipt.
    fn judged(self) -> Self {
        let is_action = !matches!(self.event.activity, Activity::Deposit(_) | Activity::Exit(_));
        let is_late = self.height.is_some_and(|height| self.block > Some(height + DEADLINE_BLOCKS));
        match self.status {
            Status::Final if is_action && is_late => Self { status: Status::Late, ..self },
            _ => self,
        }
    }

    pub(crate) fn promised(held: &Receipted, status: Status) -> Self {
        let (promise, receipt) = (&held.receipt.promise, Some(held.receipt.clone()));
        let (batch, height) = (Some(promise.batch), Some(promise.height()));
        let Receipted { order, unix_ms, .. } = *held;
        Self { batch, height, receipt, order, unix_ms, ..Self::new(held.event, status) }
    }
}

impl History {
    pub fn settled(&mut self, entry: Entry, head: &BatchHead) {
        let entry = Entry {
            batch: Some(head.number),
            block: Some(head.included),
            height: Some(head.height),
            ..entry
        };
        self.recent.push(entry.judged());
    }

    pub fn claimed(&mut self, event: Event) {
        self.recent.push(Entry::new(event, Status::Final));
    }

    pub fn broken(&mut self, held: &Receipted) {
        self.recent.push(Entry::promised(held, Status::Broken));
    }

    pub fn dropped(&mut self, deposit: &OwnedNote, signed_at: Height) {
        let event =
            Event { activity: Activity::Deposit(deposit.balances), fee: 0, id: deposit.origin };
        let height = Some(final_height(signed_at));
        self.recent.push(Entry { height, ..Entry::new(event, Status::Dropped) });
    }

    /// The number of files that hold the older entries.
    pub fn segments(&self) -> u32 {
        self.segments
    }

    /// The entries that are in memory.
    pub fn recent(&self) -> &[Entry] {
        &self.recent
    }

    /// Whether `receipt` is among those that the operator has lately broken.
    pub fn is_broken(&self, receipt: &Receipt) -> bool {
        let mut broken = self.recent.iter().filter(|entry| entry.status.can_be_challenged());
        broken.any(|entry| entry.receipt.as_ref() == Some(receipt))
    }

    /// These own legs have settled, so no broken receipt for one of them has undone anything.
    pub fn mend(&mut self, trail: &[Succession]) {
        let is_settled =
            |leg: &ReceiptLeg| trail.iter().any(|it| it.leg.commitment == leg.commitment);
        for entry in self.recent.iter_mut().filter(|entry| entry.status == Status::Broken) {
            if entry.receipt.iter().flat_map(|it| &it.promise.legs).any(is_settled) {
                entry.status = Status::Misplaced;
            }
        }
    }

    /// Gives `receipt` to the settled action that it is for, if that is recent.
    pub fn attach(&mut self, receipt: &Receipt, order: Option<OrderTag>, unix_ms: Option<u64>) {
        let promise = &receipt.promise;
        let named = |entry: &&mut Entry| promise.legs.iter().any(|l| l.nullifier == entry.event.id);
        let mut settled = self.recent.iter_mut().rev().filter(|entry| entry.block.is_some());
        if let Some(entry) = settled.find(named) {
            (entry.receipt, entry.order) = (Some(receipt.clone()), order.or(entry.order));
            entry.unix_ms = entry.unix_ms.or(unix_ms);
            if entry.block > Some(promise.deadline) {
                entry.status = Status::Late;
            }
        }
    }

    /// Puts `truth` in the place of what has settled from batch `from` on, and keeps what only this
    /// directory knew of each entry. Returns the notes that have been claimed, which no scan shows.
    pub fn resettle(
        &mut self,
        vault: &Vault,
        state_file: &str,
        from: u64,
        mut truth: Vec<Entry>,
    ) -> Result<Vec<Nullifier>, VaultError> {
        let is_earlier = |entry: &Entry| entry.block.is_some() && !entry.settled_since(from);
        while self.segments > 0 && !self.recent.iter().any(is_earlier) {
            self.recent.splice(..0, read_segment(vault, state_file, self.segments - 1)?);
            self.segments -= 1;
        }
        let places = HashMap::<_, _>::from_iter(truth.iter().map(|entry| entry.event.id).zip(0..));
        // A replica that hid an action made its receipt seem broken.
        let is_replaced = |entry: &mut Entry| {
            entry.settled_since(from)
                || (entry.status == Status::Broken && places.contains_key(&entry.event.id))
        };
        for old in self.recent.extract_if(.., is_replaced) {
            if let Some(new) = places.get(&old.event.id).map(|&place| &mut truth[place]) {
                let is_its = |receipt: &Receipt| Some(receipt.promise.batch) == new.batch;
                new.receipt = old.receipt.filter(is_its);
                (new.order, new.unix_ms) = (old.order, old.unix_ms);
            }
        }
        self.recent.append(&mut truth);
        let is_claim = |entry: &&Entry| entry.status == Status::Final && entry.batch.is_none();
        Ok(self.recent.iter().filter(is_claim).map(|entry| entry.event.id).collect())
    }

    /// Writes old entries out. A crash before the state is saved only means writing them again.
    pub fn spill(
        &mut self,
        vault: &Vault,
        state_file: &str,
        to_a_file: usize,
    ) -> Result<(), VaultError> {
        while self.recent.len() >= 2 * to_a_file {
            vault.save(&segment_file(state_file, self.segments), &&self.recent[..to_a_file])?;
            self.recent.drain(..to_a_file);
            self.segments += 1;
        }
        Ok(())
    }

    /// The wanted ones of the latest entries, oldest first. It holds one file at a time, until the
    /// oldest entry that has settled `is_too_old`.
    pub(crate) fn latest(
        &self,
        vault: &Vault,
        state_file: &str,
        is_too_old: impl Fn(&Entry) -> bool,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, VaultError> {
        let mut parts = Vec::new();
        let mut search = |entries: &[Entry]| {
            parts.push(Vec::from_iter(entries.iter().filter(|it| is_wanted(it)).cloned()));
            entries.iter().find(|it| it.block.is_some()).is_some_and(&is_too_old)
        };
        let (mut is_done, mut older) = (search(&self.recent), 0..self.segments);
        while !is_done && let Some(segment) = older.next_back() {
            is_done = search(&read_segment(vault, state_file, segment)?);
        }
        Ok(parts.into_iter().rev().flatten().collect())
    }
}

pub(super) fn read_segment(
    vault: &Vault,
    state_file: &str,
    segment: u32,
) -> Result<Vec<Entry>, VaultError> {
    let migrate = |old: Stored| match old.version {
        3 => old.parse::<Vec<UnsignedEntry>>().map(migrated),
        _ => old.parse::<Vec<UndatedEntry>>().map(migrated),
    };
    let name = segment_file(state_file, segment);
    vault.load_migrating(&name, migrate)?.ok_or_else(|| VaultError::Damaged(vault.dir().join(name)))
}

pub(super) fn segment_file(state_file: &str, segment: u32) -> String {
    format!("{state_file}-history-{segment}")
}

/// An action with a receipt, which the scan has not reached.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipted {
    pub receipt: Receipt,
    pub event: Event,
    /// At least the owner's legs, as they will be posted.
    pub legs: Vec<ScanLeg>,
    pub withdrawal: Option<Withdrawal>,
    pub spent: Spent,
    /// The operator says that its note is unspent, as it would after going back to a backup.
    pub disowned: bool,
    pub order: Option<OrderTag>,
    /// As in [`crate::wallet::Entry`].
    pub unix_ms: Option<u64>,
}

impl Receipted {
    /// The one that its event is named after.
    pub fn own_leg(&self) -> Option<&ScanLeg> {
        self.legs.iter().find(|leg| Nullifier::of_key(&leg.key) == self.event.id)
    }
}

/// The owner's notes that an action spends. They stay encoded, as making their keys again would be
/// most of the work of loading a busy wallet.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Spent {
    /// That of the note, if there is just one.
    pub origin: Option<Origin>,
    encoded: Vec<u8>,
}

impl Spent {
    pub fn new(notes: &[OwnedNote]) -> Self {
        let origin = if let [note] = notes { Some(note.origin) } else { None };
        Self { origin, encoded: borsh::to_vec(notes).expect("writing to memory cannot fail") }
    }

    pub fn notes(&self) -> Vec<OwnedNote> {
        borsh::from_slice(&self.encoded).expect("the file that it was in is authenticated")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Operator, seed, swap};
    use crate::wallet::sync::receipts::keeps;
    use crate::{Checkpoint, Scanner};
    use veil_api::ledger::ScanBatch;

    /// An operator after `trades` trades, and their receipts.
    fn traded(trades: u64) -> (Operator, Vec<Receipt>) {
        let mut operator = Operator::new();
        let mut maker = operator.purse(1, 1000, &[(1, 500)]);
        let mut taker = operator.purse(2, 1000, &[(2, 500)]);
        let trade = |n| (*operator.trade(&mut maker, &mut taker, swap((1, n), (2, 1)))).clone();
        let receipts = (1..=trades).map(trade).collect();
        (operator, receipts)
    }

    fn history_of_maker(operator: &Operator) -> History {
        let start = Checkpoint::at(&operator.rollup.genesis().state);
        let mut scanner = Scanner::new(&operator.rollup, vec![seed(1)], start);
        let mut history = History::default();
        for batch in &operator.batches {
            scanner.scan(batch, |_, event| {
                history.settled(Entry::new(event, Status::Final), &batch.head())
            });
        }
        history
    }

    #[test]
    fn a_receipt_is_kept_only_by_its_own_action_in_its_own_place() {
        let (operator, receipts) = traded(2);
        let batch = &operator.batches[2];
        let keeps = |batch: &ScanBatch, receipt| keeps(&batch.excerpt(|_| true), receipt);
        assert!(keeps(batch, &receipts[0]));
        assert!(!keeps(&ScanBatch { number: 2, ..operator.batches[3].clone() }, &receipts[0]));
        assert!(!keeps(&ScanBatch { height: batch.height + 1, ..batch.clone() }, &receipts[0]));
        let mut renumbered = receipts[0].clone();
        (renumbered.promise.batch, renumbered.promise.index) = (7, 7);
        assert!(crate::wallet::sync::receipts::keeps(&batch.excerpt(|_| true), &renumbered));
        assert!(!keeps(&ScanBatch { first_position: 9, ..batch.clone() }, &receipts[0]));
        assert!(!keeps(&ScanBatch { actions: Vec::new(), ..batch.clone() }, &receipts[0]));
    }

    #[test]
    fn an_action_is_late_only_past_its_deadline() {
        let (mut operator, receipts) = traded(2);
        operator.batches[2].included = receipts[0].promise.deadline;
        operator.batches[3].included = receipts[1].promise.deadline + 1;
        let mut history = history_of_maker(&operator);
        let statuses =
            |history: &History| Vec::from_iter(history.recent.iter().map(|it| it.status));
        assert_eq!(statuses(&history), [Status::Final, Status::Final, Status::Late]);

        receipts.iter().for_each(|receipt| history.attach(receipt, None, None));
        assert_eq!(statuses(&history), [Status::Final, Status::Final, Status::Late]);
        assert_eq!(history.recent[1].receipt.as_ref(), Some(&receipts[0]));
    }

    #[test]
    fn old_entries_leave_memory_and_come_back_in_order() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let mut history = history_of_maker(&traded(18).0);
        let events = |entries: &[Entry]| entries.iter().map(|e| e.event).collect::<Vec<_>>();
        let before = events(&history.recent);

        history.spill(&vault, "chain", 4).unwrap();
        assert_eq!((history.segments, history.recent.len()), (3, 7));
        assert_eq!(events(&history.latest(&vault, "chain", |_| false, |_| true).unwrap()), before);
        let one = history.latest(&vault, "chain", |_| false, |entry| entry.event == before[2]);
        assert_eq!(events(&one.unwrap()), [before[2]]);

        // A question about a recent batch opens no older file.
        std::fs::remove_file(dir.path().join(segment_file("chain", 1))).unwrap();
        let is_enough = |oldest: &Entry| oldest.batch < Some(12);
        assert_eq!(
            events(&history.latest(&vault, "chain", is_enough, |_| true).unwrap()),
            before[8..]
        );
    }
}
