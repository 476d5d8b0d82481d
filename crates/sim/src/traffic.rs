//! Pairs of traders who swap with each other, and spend their proceeds before they have the receipt.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::TaskTracker;
use veil_api::gateway::{GatewayClient, Outcome};
use veil_faults::record::{Action, Answer, Intent, Request, Side, Sighting, Signer};
use veil_faults::{Holder, Probes, now_ms};
use veil_protocol::{Asset, Height, Refusal, Slot, Submission};
use veil_rpc::{NodeUrl, Role};
use veil_wallet::{OwnedNote, Rollup, Swap};

use crate::cluster::{Cluster, patience};
use crate::schedule::{Fault, Schedule};

const PAIRS: usize = 6;
const FUNDS: u64 = 1 << 62;
/// Too many bits to turn up by chance, so that one found in a file has leaked.
const AMOUNTS: Range<u64> = 1 << 50..1 << 51;
const ORDER_BLOCKS: Height = 40;
/// A burst offers this many times what the receipt path carries.
const OVERLOAD: u32 = 5;

/// Half a megabit.
pub(crate) const SLOW_BYTES_PER_S: u32 = 62_500;

/// The trades a second that such a link carries, at 1,250 bytes each.
pub const SLOW_CAPACITY: u32 = 50;

pub struct Traffic {
    rollup: Rollup,
    signer: Signer,
    pairs: Vec<Mutex<Pair>>,
    /// Each starts at another gateway.
    gateways: [GatewayClient; 2],
    /// Not in heavy traffic, where a trade may queue for longer than the leader lets its heir wait.
    may_overtake: bool,
    sightings: Arc<Mutex<Vec<Sighting>>>,
    answers: TaskTracker,
    requests: Mutex<Vec<Request>>,
    /// How long a resize, or any fault beside a burst, outlasted the storm. The run and the burst are that much longer.
    pub overrun: Mutex<Duration>,
}

struct Pair {
    traders: [Holder; 2],
    /// Its trades since the last receipt, each of which spends what the one before made.
    unanswered: Vec<Unanswered>,
    gateway: usize,
}

struct Unanswered {
    row: usize,
    spent: [OwnedNote; 2],
    /// Passes on the refusal of an earlier trade, which rules this one out.
    undo: oneshot::Sender<Refusal>,
}

impl Traffic {
    /// Returns once the traders' deposits can be spent. `sightings` tell them the ledger's height.
    pub async fn fund(
        schedule: &Schedule,
        cluster: &Cluster,
        probes: &Probes,
        sightings: Arc<Mutex<Vec<Sighting>>>,
    ) -> Result<Arc<Self>> {
        let pair = async |number: usize| {
            let traders =
                tokio::try_join!(probes.deposit_of(FUNDS), probes.deposit_of(FUNDS))?.into();
            anyhow::Ok(Mutex::new(Pair { traders, unanswered: Vec::new(), gateway: number % 2 }))
        };
        let urls = cluster.urls(Role::Gateway);
        let reversed: Vec<NodeUrl> = urls.iter().rev().cloned().collect();
        Ok(Arc::new(Self {
            rollup: probes.rollup.clone(),
            signer: Signer::of(&cluster.genesis),
            pairs: try_join_all((0..PAIRS).map(pair)).await?,
            gateways: [GatewayClient::new(&urls)?, GatewayClient::new(&reversed)?],
            may_overtake: !schedule
                .episodes
                .iter()
                .any(|it| matches!(it.fault, Fault::Burst | Fault::Flood)),
            sightings,
            answers: TaskTracker::new(),
            requests: Mutex::default(),
            overrun: Mutex::default(),
        }))
    }

    /// Trades from `start` for as long as the schedule says, and waits for the answers.
    pub async fn run(self: &Arc<Self>, schedule: &Schedule, start: Instant) -> Result<()> {
        let mut at = Duration::ZERO;
        while at < schedule.trading_time() + *self.overrun.lock() {
            sleep_until(start + at).await;
            self.trade()?;
            let overrun = *self.overrun.lock();
            let in_burst =
                schedule.burst().is_some_and(|it| it.start <= at && at < it.end + overrun);
            let rate = if in_burst { OVERLOAD * SLOW_CAPACITY } else { schedule.options.rate };
            at += (Duration::from_secs(2) / rate).mul_f64(rand::random());
        }
        self.answers.close();
        self.answers.wait().await;
        Ok(())
    }

    /// Sends one trade now.
    pub fn trade(self: &Arc<Self>) -> Result<()> {
        let number = rand::random_range(0..PAIRS);
        let mut pair = self.pairs[number].lock();
        let spent = pair.traders.each_ref().map(|trader| trader.note.clone());
        let (submission, intent) = self.swap(&mut pair.traders)?;
        // Now and then a trade overtakes the one whose proceeds it spends.
        pair.gateway ^= usize::from(self.may_overtake && rand::random_ratio(1, 10));
        let mut pending = self.gateways[pair.gateway].submit(&submission);

        let (mut requests, (undo, undone)) = (self.requests.lock(), oneshot::channel());
        let (row, sent_ms, answer) = (requests.len(), now_ms(), Answer::Unknown);
        let action = Action::Row(row as u64);
        requests.push(Request {
            action,
            intent,
            sent_ms,
            answered_ms: sent_ms,
            answer,
            final_ms: None,
        });
        pair.unanswered.push(Unanswered { row, spent, undo });
        let traffic = self.clone();
        self.answers.spawn(async move {
            let outcome = tokio::select! {
                outcome = pending.wait(patience()) => outcome,
                Ok(refusal) = undone => Outcome::Refused(refusal),
            };
            traffic.pairs[number].lock().settle(row, &outcome);
            traffic.record(row, outcome);
        });
        Ok(())
    }

    pub fn requests(&self) -> Vec<Request> {
        self.requests.lock().clone()
    }

    /// Signs both legs, and gives the traders the notes that they will then have.
    fn swap(&self, [maker, taker]: &mut [Holder; 2]) -> Result<(Submission, Intent)> {
        let assets = [[1, 2], [2, 1]].choose(&mut rand::rng()).expect("there are two");
        let [give, get] =
            assets.map(|asset| Slot { asset: Asset(asset), amount: rand::random_range(AMOUNTS) });
        let expiry =
            self.sightings.lock().last().map_or(0, |seen| seen.final_height) + ORDER_BLOCKS;
        let (mut making, mut taking) = (maker.purse(), taker.purse());
        let (_, offer) = making.offer(&self.rollup, Swap { give, get }, expiry)?.then;
        let submission = taking.accept(&self.rollup, &offer, expiry)?.then.submission;
        (maker.note, taker.note) = (making.notes()[0].clone(), taking.notes()[0].clone());
        Ok((submission, Intent::Swap([Side::new(maker.owner, give), Side::new(taker.owner, get)])))
    }

    fn record(&self, row: usize, outcome: Outcome) {
        let request = &mut self.requests.lock()[row];
        request.answered_ms = now_ms();
        request.answer = match outcome {
            Outcome::Receipted(receipt) => Answer::Receipt(self.signer.check(receipt)),
            Outcome::Refused(refusal) => Answer::Refused(refusal.kind().into()),
            Outcome::Unknown | Outcome::OtherEra(_) => Answer::Unknown,
        };
    }
}

impl Pair {
    fn settle(&mut self, row: usize, outcome: &Outcome) {
        let Some(place) = self.unanswered.iter().position(|trade| trade.row == row) else { return };
        match outcome {
            Outcome::Receipted(_) => drop(self.unanswered.drain(..=place)),
            Outcome::Refused(refusal) => {
                for (trader, note) in self.traders.iter_mut().zip(&self.unanswered[place].spent) {
                    trader.note = note.clone();
                }
                self.unanswered.drain(place..).for_each(|heir| _ = heir.undo.send(refusal.clone()));
            }
            Outcome::Unknown | Outcome::OtherEra(_) => {}
        }
    }
}
