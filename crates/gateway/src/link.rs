//! The gateway's stream to whichever sequencer leads.

use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Status, Streaming};
use veil_api::sequencer::proto::{Answers, Parcel};
use veil_api::sequencer::{EPOCH_HEADER, SequencerClient};

use crate::broadcast::Broadcast;

const DIAL_PAUSE: Duration = Duration::from_millis(25);
/// What may be in flight on a link that has shown nothing yet: about a second of 0.25 Mbit/s.
const UNPROVEN_WINDOW: usize = 32;
/// Beyond that, twice what it has cleared in about this time.
const PROOF_TIME: Duration = Duration::from_millis(250);

/// One open call to a leader, with the credit that it has granted.
pub struct Link {
    pub epoch: u64,
    pub beat: u32,
    member: usize,
    opened_at: Instant,
    wants_broadcast: bool,
    /// When it last answered, or owed nothing.
    heard_at: Instant,
    /// Bounded by the credit, and by what was outstanding when it opened.
    outbound: mpsc::UnboundedSender<Parcel>,
    inbound: Streaming<Answers>,
    sent: u64,
    cleared: u64,
    /// As of `heard_at`, each counting for less as it gets older.
    cleared_lately: f64,
    window: usize,
    _in_use: oneshot::Sender<()>,
}

impl Link {
    /// The actions that take up credit.
    pub fn in_flight(&self) -> usize {
        self.sent.saturating_sub(self.cleared) as usize
    }

    /// The leader's credit, as far as the link has been seen to carry it. The leader learns that a link
    /// is slow only when what was sent has crossed it.
    pub fn window(&self) -> usize {
        self.window.min(UNPROVEN_WINDOW + 2 * self.cleared_lately as usize)
    }

    /// For how long the leader has owed answers and said nothing.
    pub fn silent_for(&self, now: Instant) -> Duration {
        if self.in_flight() > 0 { now - self.heard_at } else { Duration::ZERO }
    }

    pub fn send(&mut self, mut parcel: Parcel, broadcast: &Broadcast) {
        let now = Instant::now();
        if self.in_flight() == 0 {
            self.hear(now);
        }
        if let Some(contents) = parcel.contents.as_mut().filter(|_| self.wants_broadcast) {
            broadcast.send(contents, self.member);
        }
        parcel.sent_us = (now - self.opened_at).as_micros() as u64;
        self.sent += parcel.requests.len() as u64;
        // A broken call also ends the answers, and is dealt with there.
        let _ = self.outbound.send(parcel);
    }

    /// `None` once the call has ended.
    pub async fn receive(&mut self) -> Option<Answers> {
        let answers = self.inbound.message().await.ok()??;
        self.hear(Instant::now());
        self.cleared_lately += answers.cleared.saturating_sub(self.cleared) as f64;
        (self.cleared, self.window) = (answers.cleared, answers.window as usize);
        self.beat = answers.beat;
        self.wants_broadcast = answers.wants_broadcast;
        Some(answers)
    }

    fn hear(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.heard_at, now);
        self.cleared_lately *= (-elapsed.div_duration_f64(PROOF_TIME)).exp();
    }
}

/// Keeps a call waiting at one replica, which takes it as soon as it leads. So a new leader is found
/// without polling, and without first noticing that the old one is gone.
pub async fn stand_by(sequencer: SequencerClient, member: usize, links: mpsc::Sender<Link>) {
    loop {
        if let Err(status) = lend(&sequencer, member, &links).await {
            tracing::debug!(member, "cannot submit to a sequencer: {}", status.message());
        }
        tokio::time::sleep(DIAL_PAUSE).await;
    }
}

/// Returns once the link is no longer in use.
async fn lend(
    sequencer: &SequencerClient,
    member: usize,
    links: &mpsc::Sender<Link>,
) -> Result<(), Status> {
    let (outbound, parcels) = mpsc::unbounded_channel();
    let mut replica = sequencer.replicas().nodes()[member].1.clone();
    let response = replica.order(UnboundedReceiverStream::new(parcels)).await?;
    let header = response.metadata().get(EPOCH_HEADER);
    let epoch = header.and_then(|epoch| epoch.to_str().ok()?.parse().ok());
    let epoch = epoch.ok_or_else(|| Status::internal("the leader named no epoch"))?;
    sequencer.replicas().prefer(member);

    let (inbound, heard_at) = (response.into_inner(), Instant::now());
    let (_in_use, finished) = oneshot::channel();
    let link = Link {
        epoch,
        beat: 0,
        member,
        opened_at: heard_at,
        wants_broadcast: false,
        heard_at,
        outbound,
        inbound,
        sent: 0,
        cleared: 0,
        cleared_lately: 0.0,
        window: 0,
        _in_use,
    };
    if links.send(link).await.is_ok() {
        let _ = finished.await;
    }
    Ok(())
}
