//! The streams on which parcels go straight to the followers.
//!
//! They are only a short cut. A follower that misses a parcel gets its actions from the leader.

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use veil_api::limits::{CREDIT_MAX, DIAL_PAUSE, PARCEL_ACTIONS_MAX};
use veil_api::sequencer::proto::{Contents, ParcelCopy};
use veil_api::sequencer::{SequencerClient, Stub};
use veil_rpc::Route;

/// Twice the widest credit, in full parcels. A follower that is further behind is passed over.
const QUEUED_PARCELS: usize = 2 * CREDIT_MAX / PARCEL_ACTIONS_MAX;

type Line = Option<mpsc::Sender<ParcelCopy>>;

pub struct Broadcast {
    /// One for each replica.
    lines: Vec<watch::Receiver<Line>>,
    _dialling: JoinSet<()>,
}

impl Broadcast {
    pub fn start(sequencer: &SequencerClient) -> Self {
        let mut _dialling = JoinSet::new();
        let replicas = sequencer.replicas();
        let lines =
            replicas.directory().routes().iter().zip(replicas.clients()).map(|(route, replica)| {
                let (opened, line) = watch::channel(None);
                _dialling.spawn(keep_open(route.clone(), replica.clone(), opened));
                line
            });
        Self { lines: lines.collect(), _dialling }
    }

    /// Sends `contents` to every replica but `leader`, and marks them if any has taken them.
    pub fn send(&self, contents: &mut Contents, leader: usize) {
        let followers = self.lines.iter().enumerate().filter(|(member, _)| *member != leader);
        let open = followers.filter_map(|(_, line)| line.borrow().clone());
        let rooms = Vec::from_iter(open.filter_map(|line| line.try_reserve_owned().ok()));
        contents.broadcast = !rooms.is_empty();
        for room in rooms {
            room.send(ParcelCopy { contents: Some(contents.clone()) });
        }
    }
}

async fn keep_open(route: Route, mut replica: Stub, opened: watch::Sender<Line>) {
    loop {
        route.until_taken().await;
        let (line, parcels) = mpsc::channel(QUEUED_PARCELS);
        if let Ok(mut end) = replica.shelve(ReceiverStream::new(parcels)).await {
            opened.send_replace(Some(line));
            let _ = end.get_mut().message().await;
            opened.send_replace(None);
        }
        tokio::time::sleep(5 * DIAL_PAUSE).await;
    }
}
