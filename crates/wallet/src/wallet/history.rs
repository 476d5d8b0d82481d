//! Everything that has happened to a wallet, and how far each thing has come.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Market, OrderId};
use veil_api::gateway::Spend;
use veil_api::ledger::BatchHead;
use veil_protocol::{Height, Nullifier, Receipt, ReceiptLeg};

use super::connection::ask;
use super::receipts::Receipted;
use super::sync::View;
use super::{Error, State, Wallet, state_file};
use crate::recovery::Succession;
use crate::vault::Stored;
use crate::{Activity, Event, OwnedNote, Swap, Vault, VaultError};

/// Old entries go into files of this many, so that neither memory nor a save grows with the past.
const SEGMENT_ENTRIES: usize = if cfg!(test) { 4 } else { 4096 };
/// The operator rebuilds a settled receipt from its batch, so ask for few at a time.
const RECEIPTS_A_LOOKUP: usize = 16;
const FETCH_RECEIPTS_FOR: Duration = Duration::from_secs(3);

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
    /// When it happened by this machine's clock, if this directory was there to see it.
    pub unix_ms: Option<u64>,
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
pub(super) struct UndatedEntry(Event, Status, Option<u64>, Option<Height>, Option<Receipt>);

/// The entries whose status can no longer change.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct History<E = Entry> {
    segments: u32,
    recent: Vec<E>,
}

impl Default for History {
    fn default() -> Self {
        Self { segments: 0, recent: Vec::new() }
    }
}

impl From<History<UndatedEntry>> for History {
    fn from(History { segments, recent }: History<UndatedEntry>) -> Self {
        Self { segments, recent: recent.into_iter().map(Entry::from).collect() }
    }
}

impl From<UndatedEntry> for Entry {
    fn from(UndatedEntry(event, status, batch, block, receipt): UndatedEntry) -> Self {
        let height = receipt.as_ref().map(|receipt| receipt.promise.height());
        Self { event, status, batch, block, receipt, height, order: None, unix_ms: None }
    }
}

impl Status {
    /// Whether the ledger would take some of the operator's bond for the entry's receipt.
    pub fn can_be_challenged(self) -> bool {
        matches!(self, Self::Overdue | Self::Broken | Self::Misplaced)
    }
}

impl Entry {
    fn new(event: Event, status: Status) -> Self {
        Self {
            event,
            status,
            batch: None,
            block: None,
            receipt: None,
            height: None,
            order: None,
            unix_ms: None,
        }
    }

    fn promised(held: &Receipted, status: Status) -> Self {
        let (promise, receipt) = (&held.receipt.promise, Some(held.receipt.clone()));
        let (batch, height) = (Some(promise.batch), Some(promise.height()));
        let Receipted { order, unix_ms, .. } = *held;
        Self { batch, height, receipt, order, unix_ms, ..Self::new(held.event, status) }
    }
}

impl History {
    pub fn settled(&mut self, event: Event, head: &BatchHead) {
        let (batch, block, height) = (Some(head.number), Some(head.included), Some(head.height));
        self.recent.push(Entry { batch, block, height, ..Entry::new(event, Status::Final) });
    }

    pub fn claimed(&mut self, event: Event) {
        self.recent.push(Entry::new(event, Status::Final));
    }

    pub fn broken(&mut self, held: &Receipted) {
        self.recent.push(Entry::promised(held, Status::Broken));
    }

    pub fn dropped(&mut self, deposit: &OwnedNote) {
        let event =
            Event { activity: Activity::Deposit(deposit.balances), fee: 0, id: deposit.origin };
        self.recent.push(Entry::new(event, Status::Dropped));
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

    /// Writes old entries out. A crash before the state is saved only means writing them again.
    pub fn spill(&mut self, vault: &Vault, state_file: &str) -> Result<(), VaultError> {
        while self.recent.len() >= 2 * SEGMENT_ENTRIES {
            vault
                .save(&segment_file(state_file, self.segments), &&self.recent[..SEGMENT_ENTRIES])?;
            self.recent.drain(..SEGMENT_ENTRIES);
            self.segments += 1;
        }
        Ok(())
    }

    /// The latest entries, oldest first. It reads one more file at a time, until the oldest entry
    /// that has settled `is_too_old`.
    fn latest(
        &self,
        vault: &Vault,
        state_file: &str,
        is_too_old: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, VaultError> {
        let mut parts = vec![self.recent.clone()];
        for segment in (0..self.segments).rev() {
            if parts[parts.len() - 1].iter().find(|it| it.block.is_some()).is_some_and(&is_too_old)
            {
                break;
            }
            parts.push(read_segment(vault, state_file, segment)?);
        }
        Ok(parts.into_iter().rev().flatten().collect())
    }
}

impl Wallet {
    /// Catches up, and lists all that has happened in the rollup, oldest first.
    pub async fn history(&mut self) -> Result<Vec<Entry>, Error> {
        let view = self.sync_for_history().await?;
        Ok([self.closed_since(|_| false)?, self.open_entries(&view)].concat())
    }

    pub(super) async fn sync_for_history(&mut self) -> Result<View, Error> {
        let view = self.sync_to_read().await?;
        if view.operator.is_ok() {
            self.fetch_receipts().await?;
        }
        Ok(view)
    }

    /// The entries that come after the history's own, as their status may still change.
    pub(super) fn open_entries(&self, view: &View) -> Vec<Entry> {
        let status = if view.ledger.finalized.frozen { Status::Final } else { Status::Queued };
        let receipted = self.state.receipted.iter().map(|held| {
            let status = match held.disowned {
                true => Status::Broken,
                false if view.is_overdue(&held.receipt) => Status::Overdue,
                false => Status::Receipted,
            };
            Entry::promised(held, status)
        });
        view.unsettled.iter().map(|&event| Entry::new(event, status)).chain(receipted).collect()
    }

    /// The entries of one of the history's files.
    pub(super) fn history_segment(&self, segment: u32) -> Result<Vec<Entry>, VaultError> {
        read_segment(&self.vault, &state_file(self.rollup()), segment)
    }

    /// Records which order each trade filled, for those of `orders` by the note that it spent.
    pub(super) fn attribute(&mut self, orders: &HashMap<Nullifier, OrderTag>) {
        let State { receipted, history, .. } = &mut self.state;
        let receipted = receipted.iter_mut().map(|held| (&held.event, &mut held.order));
        let closed = history.recent.iter_mut().map(|entry| (&entry.event, &mut entry.order));
        for (event, order) in receipted.chain(closed).filter(|(_, order)| order.is_none()) {
            *order = orders.get(&event.id).copied();
        }
    }

    /// Records when each of `times` happened, by the note that it spent, unless that is known.
    pub(super) fn date(&mut self, times: &HashMap<Nullifier, u64>) {
        let State { receipted, history, .. } = &mut self.state;
        let receipted = receipted.iter_mut().map(|held| (&held.event, &mut held.unix_ms));
        let closed = history.recent.iter_mut().map(|entry| (&entry.event, &mut entry.unix_ms));
        for (event, unix_ms) in receipted.chain(closed).filter(|(_, unix_ms)| unix_ms.is_none()) {
            *unix_ms = times.get(&event.id).copied();
        }
    }

    /// This wallet's side of each trade that stands, by the note that it spent. Those before
    /// `batch` may be left out.
    pub(super) fn own_trades_since(&self, batch: u64) -> Result<HashMap<Nullifier, Swap>, Error> {
        let closed = self.closed_since(|entry| entry.batch < Some(batch))?;
        let settled = closed.iter().filter(|entry| entry.block.is_some()).map(|it| &it.event);
        let receipted = self.state.receipted.iter().filter(|held| !held.disowned);
        let trade = |event: &Event| match event.activity {
            Activity::Trade(swap) => Some((event.id, swap)),
            _ => None,
        };
        Ok(settled.chain(receipted.map(|held| &held.event)).filter_map(trade).collect())
    }

    /// The closed entries, at least as far back as the last settled one that `is_too_old`.
    pub(super) fn closed_since(
        &self,
        is_too_old: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, VaultError> {
        self.state.history.latest(&self.vault, &state_file(self.rollup()), is_too_old)
    }

    /// Gets receipts for actions that the wallet first saw on the ledger, the newest first.
    async fn fetch_receipts(&mut self) -> Result<(), Error> {
        let lacking = self.state.history.recent.iter().rev().filter(|entry| {
            let action =
                matches!(entry.event.activity, Activity::Trade(_) | Activity::Withdrawal(_));
            action && entry.receipt.is_none()
        });
        let lacking: Vec<Nullifier> = lacking.map(|entry| entry.event.id).collect();
        let started = Instant::now();
        for some in lacking.chunks(RECEIPTS_A_LOOKUP) {
            // They are final without one, so a missing receipt can wait for the next call.
            let Ok(spends) = ask(self.connection.gateway()?.lookup(some)).await else { break };
            for spend in spends.into_iter().flatten() {
                if let Spend::Action { receipt, .. } = spend {
                    self.state.history.attach(
                        &*self.connection.rollup.verify(receipt)?,
                        None,
                        None,
                    );
                }
            }
            if started.elapsed() > FETCH_RECEIPTS_FOR {
                break;
            }
        }
        self.save()
    }
}

fn read_segment(vault: &Vault, state_file: &str, segment: u32) -> Result<Vec<Entry>, VaultError> {
    let migrate =
        |old: Stored| Ok(old.parse::<Vec<UndatedEntry>>()?.into_iter().map(Entry::from).collect());
    let name = segment_file(state_file, segment);
    vault.load_migrating(&name, migrate)?.ok_or_else(|| VaultError::Damaged(vault.dir().join(name)))
}

fn segment_file(state_file: &str, segment: u32) -> String {
    format!("{state_file}-history-{segment}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Operator, seed, swap};
    use crate::wallet::receipts::keeps;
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
            scanner.scan(batch, |_, event| history.settled(event, &batch.head()));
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
        assert!(super::super::receipts::keeps(&batch.excerpt(|_| true), &renumbered));
        assert!(!keeps(&ScanBatch { first_position: 9, ..batch.clone() }, &receipts[0]));
        assert!(!keeps(&ScanBatch { actions: Vec::new(), ..batch.clone() }, &receipts[0]));
    }

    #[test]
    fn an_action_is_late_only_past_its_deadline() {
        let (mut operator, receipts) = traded(2);
        operator.batches[2].included = receipts[0].promise.deadline;
        operator.batches[3].included = receipts[1].promise.deadline + 1;
        let mut history = history_of_maker(&operator);
        receipts.iter().for_each(|receipt| history.attach(receipt, None, None));

        let statuses: Vec<_> = history.recent.iter().map(|entry| entry.status).collect();
        assert_eq!(statuses, [Status::Final, Status::Final, Status::Late]);
        assert_eq!(history.recent[1].receipt.as_ref(), Some(&receipts[0]));
    }

    #[test]
    fn old_entries_leave_memory_and_come_back_in_order() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let mut history = history_of_maker(&traded(18).0);
        let events = |entries: &[Entry]| entries.iter().map(|e| e.event).collect::<Vec<_>>();
        let before = events(&history.recent);

        history.spill(&vault, "chain").unwrap();
        assert_eq!((history.segments, history.recent.len()), (3, 7));
        assert_eq!(events(&history.latest(&vault, "chain", |_| false).unwrap()), before);

        // A question about a recent batch opens no older file.
        std::fs::remove_file(dir.path().join(segment_file("chain", 1))).unwrap();
        let is_enough = |oldest: &Entry| oldest.batch < Some(12);
        assert_eq!(events(&history.latest(&vault, "chain", is_enough).unwrap()), before[8..]);
    }
}
