//! Finds what spent a nullifier, however long ago: in the ordering state, a batch's file, or a builder's
//! copy of the final batches, or else the ledger. The ledger is never told which batch is wanted.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use tonic::Status;
use veil_api::building::SealedBatch;
use veil_api::guide::SpendPlace;
use veil_api::ledger::{Excerpt, Item, LedgerClient, ProvenExcerpt, ScanBatch, WINDOW_BATCHES};
use veil_node::LedgerTip;
use veil_protocol::{Action, Breach, Digest, Encoded, Nullifier, PostedAction};

use crate::batch_reader::BatchReader;
use crate::builders::Builders;
use crate::ordering::{Placement, Spender};

/// Retries come in runs from the same few batches. This many take about 100 MB.
const CACHED_BATCHES: usize = 32;
const PATIENCE: Duration = Duration::from_secs(3);
/// A builder is often a moment behind the ledger, and asking that instead tells it a window.
const BUILDER_GRACE: Duration = Duration::from_secs(5);
/// Tries that are further apart than this say nothing of the time between them.
const TRIES_APART_MAX: Duration = Duration::from_secs(60);

/// The action that spent a nullifier. `None` stands for an exit, or for aged history.
pub type Found = Option<(Placement, PostedAction)>;

/// Answers lookups and retries.
pub struct Archive {
    batches: Arc<BatchReader>,
    builders: Arc<Builders>,
    ledger: LedgerClient,
    tip: watch::Receiver<Option<LedgerTip>>,
    /// The root of so many final batches, as the ledger last gave it.
    batch_root: parking_lot::Mutex<Option<(u64, Digest)>>,
    /// A number names one batch only between two rebuilds. It stays locked while a file
    /// is read, so that a flood of retries reads one at a time.
    cached: Mutex<VecDeque<((u64, u64), SealedBatch)>>,
    /// The final batches that were read from the ledger, while no builder gave them.
    fetched: Arc<Mutex<VecDeque<ScanBatch>>>,
    drought: parking_lot::Mutex<Drought>,
}

/// The first and the last try since a builder last gave an excerpt. One that reports may still be
/// unable to, as with a full disk.
#[derive(Default)]
struct Drought(Option<(Instant, Instant)>);

impl Drought {
    /// Notes one more try, and returns whether those before it have failed for long.
    fn is_long(&mut self, now: Instant) -> bool {
        let recent = self.0.filter(|(_, last)| now - *last < TRIES_APART_MAX);
        let (first, _) = *self.0.insert((recent.map_or(now, |(first, _)| first), now));
        now - first >= BUILDER_GRACE
    }
}

impl Archive {
    pub fn new(
        batches: Arc<BatchReader>,
        builders: Arc<Builders>,
        ledger: LedgerClient,
        tip: watch::Receiver<Option<LedgerTip>>,
    ) -> Self {
        Self {
            batches,
            builders,
            ledger,
            tip,
            batch_root: Default::default(),
            cached: Mutex::default(),
            fetched: Arc::default(),
            drought: Default::default(),
        }
    }

    pub async fn find(&self, spender: Spender) -> Result<Found, Status> {
        let (place, nullifier) = match spender {
            Spender::Other => return Ok(None),
            Spender::Recent(placement, action) => {
                return Ok(Some((placement, *action.checked().posted())));
            }
            Spender::Stored(place, nullifier) => (place, nullifier),
        };
        if self.batches.files.stored().contains(&place.batch) {
            match self.in_file(place).await {
                Ok(Some(found)) => return Ok(found),
                Err(damage) if place.batch >= self.final_batches() => return Err(damage),
                Ok(None) | Err(_) => {}
            }
        }
        let found = timeout(PATIENCE, self.in_final_batch(place, nullifier)).await;
        found.map_err(|_| unavailable("a final batch is slow to come"))?
    }

    /// `None` if the file has just been deleted.
    async fn in_file(&self, place: SpendPlace) -> Result<Option<Found>, Status> {
        let name = (self.batches.files.rebuilt_at(), place.batch);
        let mut cached = self.cached.lock().await;
        if let Some((_, batch)) = cached.iter().find(|(other, _)| *other == name) {
            return spender(batch, place).map(Some).map_err(unavailable);
        }
        let Some(encoded) = self.batches.read(place.batch).await.map_err(unavailable)? else {
            return Ok(None);
        };
        let decoded = veil_host::blocking(move || SealedBatch::decode(&encoded)).await;
        let batch = decoded.map_err(unavailable)?.map_err(unavailable)?;
        cached.truncate(CACHED_BATCHES - 1);
        cached.push_front((name, batch));
        spender(&cached[0].1, place).map(Some).map_err(unavailable)
    }

    async fn in_final_batch(
        &self,
        place: SpendPlace,
        nullifier: Nullifier,
    ) -> Result<Found, Status> {
        let is_dry = self.drought.lock().is_long(Instant::now());
        let Excerpt { head, items } = match self.builders.working() {
            0 => self.on_ledger(place.batch, nullifier).await?,
            _ if is_dry => match timeout(PATIENCE / 2, self.with_builder(place)).await {
                Ok(Ok(excerpt)) => excerpt,
                _ => self.on_ledger(place.batch, nullifier).await?,
            },
            _ => self.with_builder(place).await?,
        };
        match items.into_iter().find(|(_, item)| item.spent().any(|it| it == nullifier)) {
            Some((_, Item::Action { index, position, action })) => Ok(Some((
                Placement { batch: head.number, index, height: head.height, position },
                action.into(),
            ))),
            Some(_) => Ok(None),
            None => Err(unavailable("the final batch that came lacks the action")),
        }
    }

    /// A receipt is signed for this, so the builder is believed only as far as the ledger bears it out.
    async fn with_builder(&self, place: SpendPlace) -> Result<Excerpt, Status> {
        let (batches, root) = self.batch_root().await?;
        let mut proven: Vec<ProvenExcerpt> =
            self.builders.excerpts(&[place], batches).await?.parse()?;
        let excerpt = proven.pop().and_then(|proven| proven.open(batches, &root));
        let excerpt = excerpt.ok_or_else(|| unavailable("a builder gave a false proof"))?;
        *self.drought.lock() = Drought::default();
        Ok(excerpt)
    }

    /// Reads the batch's whole window, which hides the one that is wanted. That may outlast the
    /// caller, whose next try then finds the batch here.
    async fn on_ledger(&self, number: u64, nullifier: Nullifier) -> Result<Excerpt, Status> {
        let (first, ledger) = (number - number % WINDOW_BATCHES as u64, self.ledger.clone());
        let count = self.final_batches().saturating_sub(first).min(WINDOW_BATCHES as u64);
        let mut fetched = self.fetched.clone().lock_owned().await;
        let reading = tokio::spawn(async move {
            if number < first + count && !fetched.iter().any(|batch| batch.number == number) {
                let mut window = ledger.scan(first).take(count as usize);
                while let Some(batch) = window.try_next().await.map_err(unavailable)? {
                    if batch.number == number {
                        fetched.truncate(CACHED_BATCHES - 1);
                        fetched.push_front(batch);
                    }
                }
            }
            let batch = fetched.iter().find(|batch| batch.number == number);
            let batch = batch.ok_or_else(|| unavailable("the batch is not final here yet"))?;
            Ok(batch.excerpt(|item| item.spent().any(|it| it == nullifier)))
        });
        reading.await.map_err(unavailable)?
    }

    fn final_batches(&self) -> u64 {
        self.tip.borrow().as_ref().map_or(0, |tip| tip.status.finalized.rollup.batches)
    }

    /// Always of all the final batches, or the ledger could tell which are wanted.
    async fn batch_root(&self) -> Result<(u64, Digest), Status> {
        let batches = self.final_batches();
        if let Some(known) = self.batch_root.lock().filter(|known| known.0 == batches) {
            return Ok(known);
        }
        let root = self.ledger.summary(batches).await.map_err(unavailable)?.batch_root;
        Ok(*self.batch_root.lock().insert((batches, root)))
    }
}

/// The action at this `place` of the batch. Only that one is executed again, as a busy leader is
/// asked about nearly every batch.
pub fn spender(batch: &SealedBatch, place: SpendPlace) -> Result<Found, Breach> {
    let Some(nth) = place.nth.checked_sub(batch.paid_exits) else { return Ok(None) };
    let mut position = batch.first_leg_position;
    for (action, index) in batch.actions.iter().zip(0..) {
        let end = position + action.legs().len() as u64;
        if batch.first_leg_position + nth < end {
            let checked = Action::execute_all(vec![action.clone()], &batch.rules).remove(0)?;
            let height = batch.outline.height;
            let placement = Placement { batch: place.batch, index, height, position };
            return Ok(Some((placement, *checked.posted())));
        }
        position = end;
    }
    unreachable!("a batch has a leg for each nullifier after its exits")
}

fn unavailable(cause: impl ToString) -> Status {
    Status::unavailable(cause.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ledger_is_asked_only_once_builders_have_kept_failing() {
        let (mut drought, start) = (Drought::default(), Instant::now());
        let is_long = |second| drought.is_long(start + Duration::from_secs(second));
        assert_eq!([0, 4, 5, 60, 600].map(is_long), [false, false, true, true, false]);
    }
}
