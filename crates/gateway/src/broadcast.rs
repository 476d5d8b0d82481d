//! The streams on which parcels go straight to the followers.
//!
//! They are only a short cut. A follower that misses a parcel gets its actions from the leader.

use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use veil_api::sequencer::proto::Contents;
use veil_api::sequencer::{SequencerClient, Stub};

/// Twice the widest credit, in full parcels. A follower that is further behind is passed over.
const QUEUED_PARCELS: usize = 256;
const DIAL_PAUSE: Duration = Duration::from_millis(100);

type Line = Option<mpsc::Sender<Contents>>;

pub struct Broadcast {
    /// One for each replica.
    lines: Vec<watch::Receiver<Line>>,
    _dialling: JoinSet<()>,
}

impl Broadcast {
    pub fn start(sequencer: &SequencerClient) -> Self {
        let mut _dialling = JoinSet::new();
        let lines = sequencer.replicas().nodes().iter().map(|(_, replica)| {
            let (opened, line) = watch::channel(None);
            _dialling.spawn(keep_open(replica.clone(), opened));
            line
        });
        Self { lines: lines.collect(), _dialling }
    }

    /// Sends `contents` to every replica but `leader`, and marks them if any has taken them.
    pub fn send(&self, contents: &mut Contents, leader: usize) {
        let followers = self.lines.iter().enumerate().filter(|(member, _)| *member != leader);
        for (_, line) in followers {
            if let Some(Ok(room)) = line.borrow().as_ref().map(mpsc::Sender::try_reserve) {
                contents.broadcast = true;
                room.send(contents.clone());
            }
        }
    }
}

async fn keep_open(mut replica: Stub, opened: watch::Sender<Line>) {
    loop {
        let (line, parcels) = mpsc::channel(QUEUED_PARCELS);
        if let Ok(mut end) = replica.shelve(ReceiverStream::new(parcels)).await {
            opened.send_replace(Some(line));
            let _ = end.get_mut().message().await;
            opened.send_replace(None);
        }
        tokio::time::sleep(DIAL_PAUSE).await;
    }
}
