//! Asks the sequencers what spent some nullifiers.
//!
//! Nearly every short look-up finds nothing spent, and a shared call shows that. The others then make
//! calls of their own, so that nobody waits while another's spend is fetched from an archive.

use tonic::Status;
use veil_api::gateway::Spend;
use veil_api::limits::{GATHERED_QUESTIONS_MAX, MESSAGE_ITEMS_MAX};
use veil_api::sequencer::SequencerClient;
use veil_protocol::Nullifier;

use crate::gatherer::Gatherer;

const SHORT_MAX: usize = MESSAGE_ITEMS_MAX / GATHERED_QUESTIONS_MAX;

type Spends = Vec<Option<Spend>>;

pub struct Lookups {
    sequencer: SequencerClient,
    short: Gatherer<Vec<Nullifier>, Option<Spends>>,
}

impl Lookups {
    pub fn start(sequencer: SequencerClient) -> Self {
        let shared = sequencer.clone();
        Self { sequencer, short: Gatherer::start(move |all| look_up_together(shared.clone(), all)) }
    }

    pub async fn look_up(&self, nullifiers: &[Nullifier]) -> Result<Spends, Status> {
        if (1..=SHORT_MAX).contains(&nullifiers.len())
            && let Some(spends) = self.short.ask(nullifiers.to_vec()).await?
        {
            return Ok(spends);
        }
        self.sequencer.lookup(nullifiers).await
    }
}

/// Gives `None` for each look-up that needs a call of its own.
async fn look_up_together(
    sequencer: SequencerClient,
    lookups: Vec<Vec<Nullifier>>,
) -> Result<Vec<Option<Spends>>, Status> {
    if let [only] = &lookups[..] {
        return Ok(vec![Some(sequencer.lookup(only).await?)]);
    }
    let mut are_spent = sequencer.are_spent(&lookups.concat()).await?.into_iter();
    let answer = |lookup: &Vec<Nullifier>| {
        let spent = are_spent.by_ref().take(lookup.len()).filter(|is_spent| *is_spent).count();
        (spent == 0).then(|| vec![None; lookup.len()])
    };
    Ok(lookups.iter().map(answer).collect())
}
