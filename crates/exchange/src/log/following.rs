//! Keeps following the exchange's rows, from whichever replica serves them.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tonic::Status;
use veil_api::orders::{FollowStream, OrdersClient};
use veil_market::{Image, Time};

use super::news::{Followed, News};
use crate::shared::Shared;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A replica that is paused or cut off closes nothing. Another is tried once it has been silent for
/// this long while it lacks the entry that gave this member a term.
const SUSPICIOUS_LAG: Duration = Duration::from_millis(250);

pub struct Follower<'a> {
    pub sequencers: OrdersClient,
    pub shared: &'a Shared,
    pub news: &'a mpsc::Sender<News>,
    /// The time of the entry that granted the present claim, or zero.
    pub granted: &'a watch::Sender<Time>,
}

impl Follower<'_> {
    pub async fn run(self) -> Infallible {
        let mut replica = usize::from(rand::random::<u16>());
        let mut opened = self.open(&mut replica).await;
        loop {
            let (image, mut stream) = opened;
            let mut followed = Followed::Image(Box::new(image));
            self.note(None);
            opened = loop {
                let reached = followed.moment().time;
                let _ = self.news.send(News::Followed(followed)).await;
                tokio::select! {
                    biased;
                    received = stream.receive() => match received {
                        Ok(entry) => followed = Followed::Entry(entry),
                        Err(failure) => {
                            self.note(Some(&failure));
                            break self.open(&mut replica).await;
                        }
                    },
                    other = self.replace_if_behind(reached, &mut replica) => break other,
                }
            };
        }
    }

    async fn open(&self, replica: &mut usize) -> (Image, FollowStream) {
        loop {
            match self.try_next(replica).await {
                Ok(opened) => return opened,
                Err(failure) => self.note(Some(&failure)),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn replace_if_behind(&self, reached: Time, replica: &mut usize) -> (Image, FollowStream) {
        loop {
            let _ = self.granted.subscribe().wait_for(|granted| *granted > reached).await;
            sleep(SUSPICIOUS_LAG).await;
            if let Ok(opened) = self.try_next(replica).await {
                return opened;
            }
        }
    }

    async fn try_next(&self, replica: &mut usize) -> Result<(Image, FollowStream), Status> {
        *replica += 1;
        self.sequencers.follow(self.shared.exchange, *replica).await
    }

    fn note(&self, failure: Option<&Status>) {
        let cause = failure.map(|status| status.message().to_owned());
        self.shared.fitness.send_modify(|fitness| fitness.not_following = cause);
    }
}
