//! Candles of each market's midpoint. See `docs/internals/candles.md`.
//!
//! They are made from the bulletin, as any onlooker could make them, and the matcher knows nothing of them.
//!
//! | Files | Do |
//! |---|---|
//! | `candle`, `sampler` | Turn the best prices into candles |
//! | `record`, `recent`, `store` | Keep them, in memory and then on disk |
//! | `sharing` | Copies them between the exchange's members |
//! | `page`, `service` | Answer callers |

mod candle;
mod config;
mod page;
mod recent;
mod record;
mod sampler;
mod service;
mod sharing;
mod store;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_market::FromExchange;
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_rpc::{Identity, NodeUrl};

pub use self::config::CandlesConfig;
use self::record::Record;
use self::sampler::Sampler;
use self::service::Service;
use self::sharing::Sharing;
use self::store::Store;
use crate::bulletin::Reader;
use crate::shared::Shared;

const SAMPLE_EVERY: Duration = Duration::from_millis(100);
/// After the date has gone back, the samples from the future must go before real ones join them.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// If all members die at once, they lose this much.
const SAVE_EVERY: Duration = Duration::from_secs(30);

pub struct Candles {
    shared: Arc<Shared>,
    record: Arc<Record>,
    sharing: Arc<Sharing>,
}

impl Candles {
    pub fn new(config: &CandlesConfig, shared: Arc<Shared>) -> Self {
        let record = Arc::new(Record::new(Store::new(config)));
        let sharing = Arc::new(Sharing::new(shared.clone(), record.clone()));
        Self { shared, record, sharing }
    }

    pub fn add_routes(&self, routes: Routes) -> Routes {
        let Self { shared, record, sharing } = self;
        routes.add_service(Service::server(shared.clone(), record.clone(), sharing.clone()))
    }

    /// Samples, shares and saves until `leave`. It never fails, as trades must go on without candles.
    pub async fn keep(
        self,
        identity: Identity,
        fellows: watch::Receiver<Vec<NodeUrl>>,
        leave: CancellationToken,
    ) {
        let keeping = async {
            while format_level() < THIRD_LEVEL {
                sleep(SAMPLE_EVERY).await;
            }
            let saving = async {
                loop {
                    sleep(SAVE_EVERY).await;
                    self.save().await;
                }
            };
            let tidying = async {
                loop {
                    if let Some(now) = self.sharing.present() {
                        // A disk that fails says so at the next save.
                        let _ = self.record.on_disk(move |it| it.drop_after(now)).await;
                    }
                    sleep(TIDY_EVERY).await;
                }
            };
            tokio::join!(self.sample(), saving, tidying, self.sharing.run(&identity, fellows))
        };
        leave.run_until_cancelled(keeping).await;
        self.save().await;
        self.sharing.note_lead().await;
    }

    async fn sample(&self) {
        let (mut reader, mut sampler) = (Reader::new(true), Sampler::default());
        loop {
            sleep(SAMPLE_EVERY).await;
            let news = reader.read(&self.shared.bulletin.borrow());
            let now = Instant::now();
            for message in news {
                match message {
                    FromExchange::Leading(term) => sampler = Sampler::of_term(term),
                    FromExchange::Prices(pair, prices) => sampler.show(pair, prices),
                    FromExchange::Clock(clock) => sampler.set_clock(clock.moment.time, now),
                    _ => {}
                }
            }
            self.record.recent.lock().add(sampler.sample(now), Some(now));
        }
    }

    async fn save(&self) {
        if let Err(error) = self.record.on_disk(Record::save).await {
            tracing::warn!(%error, "cannot save the latest candles");
        }
        // A comparison saves too, so if any save raised a doubt, two full disks would compare for ever.
        if std::mem::take(&mut self.record.recent.lock().has_dropped) {
            self.record.doubt();
        }
    }
}
