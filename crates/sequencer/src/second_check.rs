//! Checks a gateway's parcel again, because one bad action would stop settlement for good.
//!
//! The leader signs the receipts, so it checks every signature itself and takes nobody's word. In
//! heavy traffic each follower executes its copy of a parcel as it arrives, and tells the leader unasked.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use futures::{Stream, StreamExt, future};
use parking_lot::Mutex;
use tokio::sync::{broadcast, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::BroadcastStream;
use tonic::Status;
use veil_api::limits::{DIAL_PAUSE, FOLLOWER_PATIENCE};
use veil_api::sequencer::Stub;
use veil_api::sequencer::proto::{Report, Reports, ReportsRequest};
use veil_protocol::Breach;
use veil_rpc::Route;

use crate::holders::Members;
use crate::parcel::{BadParcel, Contents, Parcel};
use crate::parcel_cache::{ParcelCache, Shelved};
use crate::peers::Peers;

/// A leader that reads none for this many loses the oldest, and sends those parcels whole.
const UNREAD_REPORTS_MAX: usize = 1024;

pub struct SecondCheck {
    parcel_cache: Arc<ParcelCache>,
    reports: broadcast::Sender<Report>,
    /// The replicas whose reports can be heard.
    heard: Arc<AtomicU8>,
    _listening: JoinSet<Infallible>,
}

/// The followers that keep up with one gateway's parcels. Only they are waited for, so a gateway
/// whose copies are late or lost holds up nobody else, and itself only once.
#[derive(Default)]
pub struct Punctual(Mutex<Option<Sample>>);

/// One parcel in each [`FOLLOWER_PATIENCE`] decides who is waited for in the next.
struct Sample {
    taken_at: Instant,
    word: watch::Receiver<Members>,
    punctual: Members,
}

impl SecondCheck {
    pub fn start(parcel_cache: Arc<ParcelCache>, peers: &Peers, own: usize) -> Self {
        let (heard, mut _listening) = (Arc::new(AtomicU8::new(0)), JoinSet::new());
        for (member, seat) in peers.other_seats() {
            let (route, client) = seat.clone();
            let (parcel_cache, heard) = (parcel_cache.clone(), heard.clone());
            _listening.spawn(Listener { client, own, member, parcel_cache, heard }.run(route));
        }
        let reports = broadcast::Sender::new(UNREAD_REPORTS_MAX);
        Self { parcel_cache, reports, heard, _listening }
    }

    /// On the leader. Waiting for every punctual follower also keeps them from falling behind.
    pub async fn check(
        &self,
        contents: Contents,
        punctual: &Punctual,
    ) -> Result<Arc<Parcel>, BadParcel> {
        let (id, is_broadcast) = (contents.id, contents.broadcast);
        let shelved = self.parcel_cache.put(contents, Instant::now());
        let if_signed = |opened: Result<Arc<Parcel>, _>| {
            opened.and_then(|it| it.is_signed().then_some(it).ok_or(Breach::Unsigned.into()))
        };
        let followers = async {
            if is_broadcast {
                let now = Instant::now();
                let mut word = self.parcel_cache.holders.follow(id, now);
                let awaited = punctual.members(&word, now) & self.heard.load(Relaxed);
                let all_have_it = word.wait_for(|holders| holders & awaited == awaited);
                drop(timeout(FOLLOWER_PATIENCE, all_have_it).await);
            }
        };
        future::join(self.parcel_cache.open_and(&shelved, if_signed), followers).await.0
    }

    /// On a follower.
    pub async fn take_copy(&self, contents: Contents) {
        let (parcel, arrived) = (Bytes::copy_from_slice(&contents.id), Instant::now());
        let shelved: Arc<Shelved> = self.parcel_cache.put(contents, arrived);
        self.parcel_cache.ahead.lock().add(&shelved.contents, arrived);
        drop(self.parcel_cache.open(&shelved).await);
        let _ = self.reports.send(Report { parcel });
    }

    /// This replica's reports from now on, for as long as each `is_wanted`.
    pub fn reports<F: Fn() -> bool>(&self, is_wanted: F) -> impl Stream<Item = Reports> + use<F> {
        BroadcastStream::new(self.reports.subscribe())
            .filter_map(move |report| future::ready(report.ok().filter(|_| is_wanted())))
            .ready_chunks(UNREAD_REPORTS_MAX / 8)
            .map(|reports| Reports { reports })
    }
}

impl Punctual {
    fn members(&self, word: &watch::Receiver<Members>, now: Instant) -> Members {
        let mut sample = self.0.lock();
        let punctual = match &*sample {
            Some(last) if now < last.taken_at + FOLLOWER_PATIENCE => return last.punctual,
            Some(last) => *last.word.borrow(),
            None => Members::MAX,
        };
        sample.insert(Sample { taken_at: now, word: word.clone(), punctual }).punctual
    }
}

/// Keeps a call open at one other replica, so that it is ready when this one comes to lead.
struct Listener {
    client: Stub,
    own: usize,
    member: usize,
    parcel_cache: Arc<ParcelCache>,
    heard: Arc<AtomicU8>,
}

impl Listener {
    async fn run(mut self, route: Route) -> Infallible {
        loop {
            route.until_taken().await;
            let _ = self.listen().await;
            self.heard.fetch_and(!(1 << self.member), Relaxed);
            sleep(10 * DIAL_PAUSE).await;
        }
    }

    async fn listen(&mut self) -> Result<(), Status> {
        let request = ReportsRequest { member: self.own as u32 };
        let mut messages = self.client.follow_reports(request).await?.into_inner();
        self.heard.fetch_or(1 << self.member, Relaxed);
        while let Some(Reports { reports }) = messages.message().await? {
            let now = Instant::now();
            for Report { parcel } in reports {
                let id = parcel[..].try_into().map_err(|_| Status::internal("no parcel's id"))?;
                self.parcel_cache.holders.note(id, self.member, now);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use veil_protocol::Action;

    use super::*;
    use crate::holders::Holders;
    use crate::testing::{Bench, contents};

    #[tokio::test]
    async fn an_unsigned_action_does_not_pass_whatever_the_followers_report() {
        let mut bench = Bench::new();
        let [a, b] = bench.deposit();
        let (mut action, _) = bench.owner.swap(&a, &b);
        let Action::Swap { legs, .. } = &mut action else { unreachable!() };
        legs[0].signed.order.salt.0[0] ^= 1;
        let contents = contents(&bench.genesis.rules(), &[action]);

        let parcel_cache = Arc::new(ParcelCache::new(Default::default(), watch::channel(None).1));
        parcel_cache.holders.note(contents.id, 1, Instant::now() + Duration::from_hours(1));
        let (reports, (heard, _listening)) = (broadcast::Sender::new(1), Default::default());
        let leader = SecondCheck { parcel_cache, reports, heard, _listening };
        let checked = leader.check(contents, &Punctual::default()).await;
        assert!(checked.is_err(), "an unsigned action was let through");
    }

    #[test]
    fn a_follower_is_waited_for_only_while_it_reports_a_gateways_parcels_in_time() {
        let (holders, punctual, start) = (Holders::default(), Punctual::default(), Instant::now());
        let awaited_then_reported_by = |number: u8, members: &[usize]| {
            let (id, now) = ([number; 32], start + FOLLOWER_PATIENCE * number.into());
            let awaited = punctual.members(&holders.follow(id, now), now);
            members.iter().for_each(|member| holders.note(id, *member, now));
            awaited & 0b110
        };
        let reports: [&[_]; _] = [&[1, 2], &[1], &[], &[], &[1, 2], &[]];
        let awaited = reports.iter().zip(0..).map(|(it, n)| awaited_then_reported_by(n, it));
        assert_eq!(Vec::from_iter(awaited), [0b110, 0b110, 0b010, 0, 0, 0b110]);
    }
}
