//! A market maker, who moves its ladders by the clock and knows nothing of the takers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use tokio_util::task::TaskTracker;
use veil_desk::{Effect, Outcome, QUOTE_CHANGES_MAX, Wish};
use veil_market::Market;

use super::ladder::{Ladder, QUOTES};
use crate::brokerage::{Brokerage, new_request_id};
use crate::events::{Changed, Event, Events};
use crate::workload::{Contest, Trader};

const LADDERS_A_CALL: usize = QUOTE_CHANGES_MAX / QUOTES;
/// A maker sends the changes of this long a time together.
const TICK: Duration = Duration::from_millis(5);
/// One change of a ladder in this many cancels it, and the next must then sign it anew.
const CANCEL_ODDS: u32 = 50;
/// A ladder has one change under way at a time, so a maker tries this many to find an idle one.
const DRAWS: usize = 8;

pub(super) struct Maker {
    pub trader: Trader,
    pub markets: Vec<Market>,
    pub ladders: Mutex<BTreeMap<Market, Ladder>>,
    popularity: WeightedIndex<f64>,
    brokerage: Arc<Brokerage>,
}

impl Maker {
    /// Each market comes with its weight. `None` if there is none.
    pub fn new(
        trader: Trader,
        markets: &[(Market, f64)],
        brokerage: Arc<Brokerage>,
    ) -> Option<Self> {
        let popularity = WeightedIndex::new(markets.iter().map(|(_, weight)| weight)).ok()?;
        let markets = Vec::from_iter(markets.iter().map(|(market, _)| *market));
        let ladders = markets.iter().map(|market| (*market, Ladder::new(*market))).collect();
        Some(Self { trader, markets, ladders: Mutex::new(ladders), popularity, brokerage })
    }

    /// Changes so many quotes a second for ever. Each call is one of the `tasks`.
    pub async fn quote(
        self: Arc<Self>,
        per_s: f64,
        contest: Contest,
        events: Events,
        tasks: TaskTracker,
    ) {
        let send = |markets: &[Market], price, due: Instant| {
            for markets in markets.chunks(LADDERS_A_CALL) {
                let changing = self.change(markets, price);
                let asked = (markets.len() * QUOTES) as u64;
                let events = events.clone();
                tasks.spawn(async move {
                    let done = changing.await;
                    let is_cancel = price.is_none();
                    let changed =
                        Changed { is_cancel, done, failed: asked - done, wait: due.elapsed() };
                    events.send(Event::Changed(changed));
                });
            }
        };
        let mut price = contest.price_at(Duration::ZERO);
        let mut time = TICK.mul_f64(rand::random());
        let mut owed = 0.0;
        loop {
            let due = events.start + time;
            tokio::time::sleep_until(due.into()).await;
            if std::mem::replace(&mut price, contest.price_at(time)) != price {
                send(&self.markets, None, due);
            }
            owed += per_s * TICK.as_secs_f64() / QUOTES as f64;
            let idle = self.draw_idle(owed as usize).into_iter();
            let (cancelled, moved): (Vec<_>, Vec<_>) =
                idle.partition(|_| rand::random_ratio(1, CANCEL_ODDS));
            send(&cancelled, None, due);
            send(&moved, Some(price), due);
            owed = owed.fract();
            time += TICK;
        }
    }

    /// Makes one call, and returns how many of its changes were done.
    pub fn change(
        self: &Arc<Self>,
        markets: &[Market],
        price: Option<u64>,
    ) -> impl Future<Output = u64> + use<> {
        let mut changes = Vec::new();
        self.each_ladder(markets, |ladder| changes.extend(ladder.change(price)));
        let called = self
            .brokerage
            .work(self.trader, |session| session.call(new_request_id(), Wish::Quotes(changes)));
        let this = self.clone();
        let markets = markets.to_vec();
        async move {
            let parts = match called.await.await {
                Outcome::Done(Effect::Quotes(parts)) => parts,
                _ => vec![Outcome::Unknown],
            };
            let is_known = !parts.contains(&Outcome::Unknown);
            this.each_ladder(&markets, |ladder| ladder.answer(is_known, Instant::now()));
            parts.iter().filter(|part| matches!(part, Outcome::Done(_))).count() as u64
        }
    }

    fn each_ladder(&self, markets: &[Market], mut visit: impl FnMut(&mut Ladder)) {
        let mut ladders = self.ladders.lock();
        markets
            .iter()
            .for_each(|market| visit(ladders.get_mut(market).expect("it is the maker's own")));
    }

    fn draw_idle(&self, count: usize) -> Vec<Market> {
        let ladders = self.ladders.lock();
        let mut drawn = Vec::new();
        for _ in 0..count.min(self.markets.len()) {
            let mut draws = (0..DRAWS).map(|_| self.markets[rand::rng().sample(&self.popularity)]);
            drawn.extend(
                draws.find(|market| !ladders[market].is_changing() && !drawn.contains(market)),
            );
        }
        drawn
    }
}
