//! Finding the keys that can claim for broken receipts which the wallet has not followed.

use std::collections::{BTreeSet, HashMap, HashSet};

use futures::TryStreamExt;
use veil_protocol::{Height, Line, NoteKeys, Nullifier, Receipt, STEP_LIMIT, Trail};

use crate::wallet::loading::first_checkpoint;
use crate::wallet::{Error, Wallet};
use crate::{OwnedNote, Scanner};

/// Each line is searched this far at a time, as the wanted steps are usually its next few.
const STEPS_AT_ONCE: u32 = 256;
/// A stranger's receipt is on none of the lines, so the search must end somewhere.
const UNSETTLED_STEPS_MAX: u32 = 1 << 16;

/// What signs the claim for one leg.
#[derive(Clone)]
pub(crate) struct Claimant {
    pub keys: NoteKeys,
    pub step: Option<(Trail, u32)>,
}

impl From<&OwnedNote> for Claimant {
    fn from(note: &OwnedNote) -> Self {
        Self { keys: note.keys.clone(), step: note.place().map(|(line, step)| (line.trail, step)) }
    }
}

impl Wallet {
    /// At least the owner's notes that the `wanted` receipts spend. The `broken` ones may have made those. It
    /// reads the whole chain.
    pub(super) async fn claimants(
        &self,
        mut wanted: Vec<&Receipt>,
        broken: &[Receipt],
    ) -> Result<HashMap<Nullifier, Claimant>, Error> {
        let mut found = self.notes_held_before(&wanted).await?;
        let made = HashSet::<_>::from_iter(
            broken.iter().flat_map(|it| &it.promise.legs).map(|leg| leg.commitment),
        );
        let first = broken.iter().map(|it| it.promise.batch).min().unwrap_or(u64::MAX);
        for spend in self.spends_since(first).await?.iter().filter(|spend| spend.order.is_none()) {
            let legs = spend.legs.iter().filter(|leg| made.contains(&leg.commitment));
            let chain = self.rollup().chain();
            for keys in
                legs.flat_map(|leg| self.seed.possible_successors(chain, &leg.key, &leg.salt))
            {
                found.insert(Nullifier::of_key(&keys.key()), Claimant { keys, step: None });
            }
        }
        let starts = Vec::from_iter(found.values().cloned());
        for skipped in (0..UNSETTLED_STEPS_MAX).step_by(STEPS_AT_ONCE as usize) {
            wanted
                .retain(|it| it.promise.legs.iter().all(|leg| !found.contains_key(&leg.nullifier)));
            let notes = spent_by(&wanted);
            for start in starts.iter().filter(|_| !notes.is_empty()) {
                found.extend(self.steps_after(start, skipped, &notes));
            }
        }
        Ok(found)
    }

    /// The owner's final notes that `receipts` spend, and all others that were unspent at their heights.
    async fn notes_held_before(
        &self,
        receipts: &[&Receipt],
    ) -> Result<HashMap<Nullifier, Claimant>, Error> {
        let start = first_checkpoint(self.rollup());
        let mut batches = self.connection.ledger.scan(start.cursor.batch);
        let mut scanner = Scanner::new(self.rollup(), vec![self.seed.clone()], start);
        scanner.watch_invoices();
        let mut heights = BTreeSet::from_iter(receipts.iter().map(|it| it.promise.height()));
        let (spent, mut found) = (spent_by(receipts), HashMap::new());
        loop {
            let batch = batches.try_next().await?;
            let next = batch.as_ref().map_or(Height::MAX, |batch| batch.head().height);
            let is_due = heights.extract_if(..=next, |_| true).count() > 0;
            let notes =
                scanner.inputs().filter(|it| spent.contains(it) || (is_due && scanner.holds(it)));
            found.extend(notes.filter_map(|it| Some((it, Claimant::from(&scanner.input(&it)?)))));
            let Some(batch) = batch else { return Ok(found) };
            scanner.scan(&batch, |_, _| ());
        }
    }

    /// Those of `notes` that are among the next steps of the line which `start` is on, or could begin.
    fn steps_after(
        &self,
        start: &Claimant,
        skipped: u32,
        notes: &HashSet<Nullifier>,
    ) -> Vec<(Nullifier, Claimant)> {
        let key = start.keys.key();
        let Some(owner) = key.name() else { return Vec::new() };
        let (trail, step) =
            start.step.unwrap_or_else(|| (self.seed.trail(self.rollup().chain(), &key), 0));
        let steps = (step + 1 + skipped..STEP_LIMIT).take(STEPS_AT_ONCE as usize);
        let on_line = Line { owner, trail }.nullifiers(steps.clone()).into_iter().zip(steps);
        let claimant = |step| Claimant { keys: start.keys.clone(), step: Some((trail, step)) };
        on_line
            .filter(|(it, _)| notes.contains(it))
            .map(|(it, step)| (it, claimant(step)))
            .collect()
    }
}

fn spent_by(receipts: &[&Receipt]) -> HashSet<Nullifier> {
    receipts.iter().flat_map(|it| &it.promise.legs).map(|leg| leg.nullifier).collect()
}
