//! Keeps following the exchange's rows, from whichever replica serves them.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tonic::Status;
use veil_api::orders::{FollowStream, OrdersClient};
use veil_market::{Image, Moment, Time};

use super::news::{Followed, News};
use crate::shared::Shared;

const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// A replica that is paused or cut off closes nothing. Another is tried once it has been silent for
/// this long while it lacks the entry that gave this member a term.
const SUSPICIOUS_LAG: Duration = Duration::from_millis(250);
/// The sequencers' leader is the busiest node. So a member that has had this many events from it tries
/// another replica, and again each time that number has doubled.
const EVENTS_FROM_LEADER: usize = 1 << 14;

pub struct Follower<'a> {
    pub sequencers: OrdersClient,
    /// The claim's client, which stays with the sequencers' leader.
    pub leader: OrdersClient,
    pub shared: &'a Shared,
    pub news: &'a mpsc::Sender<News>,
    /// The time of the entry that granted the present claim, or zero.
    pub granted: &'a watch::Sender<Time>,
}

/// It has no image if it goes on from the last stream's last entry.
type Opened = (Option<Image>, FollowStream);

/// Where the member stands.
struct Place {
    replica: usize,
    reached: Option<Moment>,
}

impl Follower<'_> {
    pub async fn run(self) -> Infallible {
        let mut place = Place { replica: rand::random::<u16>().into(), reached: None };
        let mut opened = self.open(&mut place).await;
        let (mut from_leader, mut leave_at) = (0, EVENTS_FROM_LEADER);
        loop {
            let (image, mut stream) = opened;
            let mut next = image.map(|image| Followed::Image(Box::new(image)));
            self.note(None);
            opened = loop {
                if let Some(followed) = next.take() {
                    place.reached = Some(followed.moment());
                    let _ = self.news.send(News::Followed(followed)).await;
                }
                if from_leader >= leave_at {
                    leave_at *= 2;
                    if let Ok(other) = self.try_next(&mut place).await {
                        break other;
                    }
                }
                tokio::select! {
                    biased;
                    received = stream.receive() => match received {
                        Ok(entry) => {
                            match self.leader.uses_one_of_several(stream.seat) {
                                true => from_leader += entry.events.len(),
                                false => (from_leader, leave_at) = (0, EVENTS_FROM_LEADER),
                            }
                            next = Some(Followed::Entry(entry));
                        }
                        Err(failure) => {
                            self.note(Some(&failure));
                            break self.open(&mut place).await;
                        }
                    },
                    other = self.replace_if_behind(&mut place) => break other,
                }
            };
        }
    }

    async fn open(&self, place: &mut Place) -> Opened {
        loop {
            match self.try_next(place).await {
                Ok(opened) => return opened,
                Err(failure) => self.note(Some(&failure)),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn replace_if_behind(&self, place: &mut Place) -> Opened {
        let reached = place.reached.map(|moment| moment.time).unwrap_or_default();
        loop {
            let _ = self.granted.subscribe().wait_for(|granted| *granted > reached).await;
            sleep(SUSPICIOUS_LAG).await;
            if let Ok(opened) = self.try_next(place).await {
                return opened;
            }
        }
    }

    async fn try_next(&self, place: &mut Place) -> Result<Opened, Status> {
        place.replica += 1;
        self.sequencers.follow(self.shared.exchange, place.replica, place.reached).await
    }

    fn note(&self, failure: Option<&Status>) {
        let cause = failure.map(|status| status.message().to_owned());
        self.shared.fitness.send_modify(|fitness| fitness.not_following = cause);
    }
}
