//! Asks the sequencers what spent some nullifiers.
//!
//! Nearly every short look-up finds nothing spent, and a shared call shows that. The others then make
//! calls of their own, so that nobody waits while another's spend is fetched from an archive.

use tonic::{Code, Status};
use veil_api::gateway::proto::{LookupReply, LookupRequest};
use veil_api::limits::{GATHERED_QUESTIONS_MAX, MESSAGE_ITEMS_MAX};
use veil_api::sequencer::SequencerClient;

use crate::gatherer::Gatherer;

const SHORT_MAX: usize = MESSAGE_ITEMS_MAX / GATHERED_QUESTIONS_MAX;

pub struct Lookups {
    sequencer: SequencerClient,
    short: Gatherer<LookupRequest, Option<LookupReply>>,
}

impl Lookups {
    pub fn start(sequencer: SequencerClient) -> Self {
        let shared = sequencer.clone();
        Self { sequencer, short: Gatherer::start(move |all| look_up_together(shared.clone(), all)) }
    }

    /// The request must be well formed, or it would fail those that share its call.
    pub async fn look_up(&self, request: &LookupRequest) -> Result<LookupReply, Status> {
        if (1..=SHORT_MAX).contains(&request.nullifiers.len())
            && let Some(reply) = self.short.ask(request.clone()).await?
        {
            return Ok(reply);
        }
        self.sequencer.relay_lookup(request).await
    }
}

/// Gives `None` for each look-up that needs a call of its own.
async fn look_up_together(
    sequencer: SequencerClient,
    requests: Vec<LookupRequest>,
) -> Result<Vec<Option<LookupReply>>, Status> {
    if let [only] = &requests[..] {
        return Ok(vec![Some(sequencer.relay_lookup(only).await?)]);
    }
    let count = requests.len();
    match sequencer.relay_lookups(requests).await {
        // Sequencers of 0.6.0 lack this call.
        Err(status) if status.code() == Code::Unimplemented => Ok(vec![None; count]),
        replies => replies,
    }
}
