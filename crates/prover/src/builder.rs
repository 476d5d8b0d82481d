//! The connections to one builder.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::Status;
use tonic::transport::Channel;
use veil_api::proving::proto::proving_client::ProvingClient;
use veil_api::proving::{JobId, LEASE, proto};
use veil_rpc::{Identity, Route};

/// A download is given up when nothing arrives for this long, however long it has taken so far.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// Above the largest witness, and the statements and proofs of the largest group.
const INPUT_BYTES_MAX: usize = 256 << 20;
/// Added to a download's size, so that a small one's round trip does not pass for a slow link.
const ROUND_TRIP_BYTES: usize = 1 << 20;
/// Even the slowest builder is tried this often beside the quickest, so that its recovery is seen.
const LEAST_SHARE: f64 = 1.0 / 32.0;

/// One builder, as a prover calls it.
pub struct Builder {
    route: Route,
    control: ProvingClient<Channel>,
    /// A connection of its own, so that no check-in waits behind megabytes.
    bulk: ProvingClient<Channel>,
    /// Its answer to the last check-in, once there has been one.
    heard: Mutex<Option<Heard>>,
    /// The stamp of its last answer.
    stamp: Mutex<Option<u64>>,
    /// The bytes a second of the last download from it, if there has been one.
    speed: Mutex<Option<f64>>,
    /// Its place among the builders that answer, and their number.
    place: Mutex<(u64, u64)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Heard {
    Nothing,
    Follower,
    Leader,
}

impl Builder {
    pub fn new(route: &Route, identity: &Identity) -> Result<Self, veil_rpc::Error> {
        let connect = || route.channel(Some(identity)).map(ProvingClient::new);
        Ok(Self {
            route: route.clone(),
            control: connect()?,
            bulk: connect()?,
            heard: Mutex::default(),
            stamp: Mutex::default(),
            speed: Mutex::default(),
            place: Mutex::new((0, 1)),
        })
    }

    pub fn is_answering(&self) -> bool {
        self.heard.lock().is_some_and(|heard| heard != Heard::Nothing)
    }

    pub fn is_leading(&self) -> bool {
        *self.heard.lock() == Some(Heard::Leader)
    }

    pub async fn check_in(&self, report: proto::Report) -> Option<proto::Instructions> {
        let report = proto::Report { stamp: *self.stamp.lock(), ..report };
        let reply = within(LEASE, self.control.clone().check_in(report)).await;
        let reply = reply.map(|reply| reply.into_inner());
        let heard = match &reply {
            Ok(instructions) if instructions.leading => Heard::Leader,
            Ok(_) => Heard::Follower,
            Err(_) => Heard::Nothing,
        };
        let is_news = self.heard.lock().replace(heard) != Some(Heard::Nothing);
        if let (true, Err(status)) = (is_news, &reply) {
            tracing::warn!(builder = ?self.route.url(), reason = status.message(), "cannot check in");
        }
        reply.ok().inspect(|instructions| *self.stamp.lock() = Some(instructions.stamp))
    }

    /// What `job` works on.
    pub async fn fetch(&self, job: JobId) -> Result<Vec<u8>, Status> {
        let since = Instant::now();
        let input = self.download(job).await;
        let bytes = input.as_ref().map_or(0, |input| input.len() + ROUND_TRIP_BYTES);
        let took = since.elapsed().max(Duration::from_millis(1));
        *self.speed.lock() = Some(bytes as f64 / took.as_secs_f64());
        input
    }

    async fn download(&self, job: JobId) -> Result<Vec<u8>, Status> {
        let (request, mut input) = (proto::Job::from(job), Vec::new());
        let mut chunks = within(SILENCE_MAX, self.bulk.clone().fetch(request)).await?.into_inner();
        while let Some(chunk) = within(SILENCE_MAX, chunks.message()).await? {
            if input.len() + chunk.bytes.len() > INPUT_BYTES_MAX {
                return Err(Status::out_of_range("the job's input is too large"));
            }
            input.extend_from_slice(&chunk.bytes);
        }
        Ok(input)
    }

    /// Returns the builder's voucher, which may be empty.
    pub async fn deliver(&self, delivery: proto::Delivery) -> Result<Bytes, Status> {
        Ok(self.bulk.clone().deliver(delivery).await?.into_inner().voucher)
    }

    pub(crate) fn set_place(&self, place: usize, builders: usize) {
        *self.place.lock() = (place as u64, builders as u64);
    }

    /// How many builders come before this one to verify the proof of `job`. They take the batches in turn.
    pub(crate) fn ahead_for(&self, job: JobId) -> u32 {
        let (place, builders) = *self.place.lock();
        ((job.first + place) % builders) as u32
    }
}

/// The builders that answer, in the order to ask them for a job's input. Each comes first in
/// proportion to its speed, so downloads spread over all of their links, and avoid one that lags.
pub(crate) fn in_turn(mut builders: Vec<Arc<Builder>>) -> Vec<Arc<Builder>> {
    builders.retain(|builder| builder.is_answering());
    let speeds: Vec<_> = builders.iter().map(|builder| *builder.speed.lock()).collect();
    draw_order(&speeds).into_iter().map(|index| builders[index].clone()).collect()
}

/// Shuffles by weight: each builder draws an exponential time, at a rate that is its speed.
fn draw_order(speeds: &[Option<f64>]) -> Vec<usize> {
    let best = speeds.iter().flatten().copied().fold(1.0, f64::max);
    let time = |speed: &Option<f64>| {
        -rand::random::<f64>().ln() / speed.unwrap_or(best).max(best * LEAST_SHARE)
    };
    let mut times: Vec<_> = speeds.iter().map(time).zip(0..).collect();
    times.sort_by(|a, b| a.0.total_cmp(&b.0));
    times.into_iter().map(|(_, index)| index).collect()
}

pub(crate) async fn within<T>(
    patience: Duration,
    call: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    timeout(patience, call).await.unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn downloads_spread_by_speed_and_no_builder_is_given_up() {
        let mut firsts = [0; 4];
        for _ in 0..100_000 {
            firsts[draw_order(&[Some(8e7), None, Some(2e7), Some(0.0)])[0]] += 1;
        }
        for (found, expected) in firsts.into_iter().zip([43_836_i32, 43_836, 10_959, 1370]) {
            assert!(expected.abs_diff(found) < 1000, "{firsts:?}");
        }
    }
}
