//! The gateway's stream to whichever sequencer leads.

use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Request, Status, Streaming};
use veil_api::limits::DIAL_PAUSE;
use veil_api::sequencer::proto::{Answers, Parcel};
use veil_api::sequencer::{EPOCH_HEADER, SequencerClient};

use crate::broadcast::Broadcast;
use crate::last_receipt::LastReceipt;
use crate::signed_block::SignedBlock;

/// What each call shows of the past, in case the sequencers have gone back to a backup.
#[derive(Clone)]
pub struct Evidence {
    pub receipt: LastReceipt,
    pub block: SignedBlock,
}

/// One open call to a leader.
pub struct Link {
    pub epoch: u64,
    member: usize,
    wants_broadcast: bool,
    /// When it last spoke, or owed nothing.
    heard_at: Instant,
    /// Bounded by the credit.
    outbound: mpsc::UnboundedSender<Parcel>,
    inbound: Streaming<Answers>,
    unanswered: usize,
    set_aside: usize,
    evidence: Evidence,
    _in_use: oneshot::Sender<()>,
}

impl Link {
    /// The actions that take up credit.
    pub fn in_flight(&self) -> usize {
        self.unanswered.saturating_sub(self.set_aside)
    }

    /// For how long the leader has owed answers and said nothing.
    pub fn silent_for(&self, now: Instant) -> Duration {
        if self.unanswered > 0 { now - self.heard_at } else { Duration::ZERO }
    }

    pub fn send(&mut self, mut parcel: Parcel, broadcast: &mut Broadcast, now: Instant) {
        if self.unanswered == 0 {
            self.heard_at = now;
        }
        if let Some(contents) = parcel.contents.as_mut().filter(|_| self.wants_broadcast) {
            broadcast.send(contents, self.member);
        }
        self.unanswered += parcel.requests.len();
        // A broken call also ends the answers, and is dealt with there.
        let _ = self.outbound.send(parcel);
    }

    /// `None` once the call has ended.
    pub async fn receive(&mut self) -> Option<Answers> {
        let message = self.inbound.message().await.ok()??;
        self.unanswered = self.unanswered.saturating_sub(message.answers.len());
        (self.heard_at, self.set_aside) = (Instant::now(), message.set_aside as usize);
        self.wants_broadcast = message.wants_broadcast;
        self.evidence.receipt.note(&message);
        self.evidence.block.note(&message);
        Some(message)
    }
}

/// Keeps a call waiting at one replica, which takes it as soon as it leads. So a new leader is found
/// without polling, and without first noticing that the old one is gone.
pub async fn stand_by(
    sequencer: SequencerClient,
    member: usize,
    links: mpsc::Sender<Link>,
    evidence: Evidence,
) {
    loop {
        sequencer.replicas().directory().routes()[member].until_taken().await;
        if let Err(status) = lend(&sequencer, member, &links, evidence.clone()).await {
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
    evidence: Evidence,
) -> Result<(), Status> {
    let (outbound, parcels) = mpsc::unbounded_channel();
    let mut replica = sequencer.replicas().clients()[member].clone();
    let mut request = Request::new(UnboundedReceiverStream::new(parcels));
    evidence.receipt.show_in(request.metadata_mut()).await;
    evidence.block.show_in(request.metadata_mut());
    let response = replica.order(request).await?;
    let header = response.metadata().get(EPOCH_HEADER);
    let epoch = header.and_then(|epoch| epoch.to_str().ok()?.parse().ok());
    let epoch = epoch.ok_or_else(|| Status::internal("the leader named no epoch"))?;
    sequencer.replicas().prefer(member);

    let (inbound, heard_at) = (response.into_inner(), Instant::now());
    let (_in_use, finished) = oneshot::channel();
    let link = Link {
        epoch,
        member,
        wants_broadcast: false,
        heard_at,
        outbound,
        inbound,
        unanswered: 0,
        set_aside: 0,
        evidence,
        _in_use,
    };
    if links.send(link).await.is_ok() {
        let _ = finished.await;
    }
    Ok(())
}
