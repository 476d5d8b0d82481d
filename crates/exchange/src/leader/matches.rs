//! Sends matches to the operator, and works out what its answers mean.

use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::time::sleep;
use veil_api::exchange::Fill;
use veil_api::gateway::{GatewayClient, Pending, Spend};
use veil_api::gateways::Gateways;
use veil_monitor::Stage;
use veil_protocol::{PostedAction, PostedLeg, PublicKey, Receipt, Refusal};

use crate::engine::{MatchId, Receipted, Swap};

const LOOKUP_PAUSE: Duration = Duration::from_millis(100);

pub struct Answered {
    pub id: MatchId,
    pub answer: Result<Box<Receipted>, Refusal>,
    /// Each side's trader and fill, if the receipt is for just what the engine expects.
    pub fills: Vec<(PublicKey, Fill)>,
}

pub fn submit(gateways: &Gateways, swap: Swap) -> BoxFuture<'static, Answered> {
    let gateway = gateways.route(swap.id.pair.route());
    Box::pin(answer(gateway.submit(&swap.action().into()), gateway, swap))
}

/// For a match that an earlier leader may have sent.
pub fn resubmit(gateways: &Gateways, swap: Swap) -> BoxFuture<'static, Answered> {
    let gateway = gateways.route(swap.id.pair.route());
    Box::pin(answer(gateway.resubmit(&swap.action().into()), gateway, swap))
}

async fn answer(pending: Pending, gateway: GatewayClient, swap: Swap) -> Answered {
    // While the match is on its way.
    let (sent, legs, mut fills) = (Instant::now(), swap.posted(), Vec::new());
    let answer = match (pending.await, legs) {
        (Ok(receipt), Ok(legs)) if is_for(&receipt, &legs) => {
            fills = swap.foreseen(&receipt, legs);
            Ok(Receipted { receipt, legs }.into())
        }
        (Ok(receipt), Ok(legs)) => Ok(as_posted(&gateway, receipt, legs).await.into()),
        (Err(refusal), _) => Err(refusal),
        (_, Err(breach)) => Err(breach.into()),
    };
    Stage::Leader.record_since(sent, 1);
    Answered { id: swap.id, answer, fills }
}

fn is_for(receipt: &Receipt, legs: &[PostedLeg; 2]) -> bool {
    receipt.promise.legs.iter().map(|leg| leg.commitment).eq(legs.map(|leg| leg.commitment))
}

/// The receipt promises other `legs` if the flat fee fell meanwhile, and the operator then has those.
async fn as_posted(gateway: &GatewayClient, receipt: Receipt, legs: [PostedLeg; 2]) -> Receipted {
    loop {
        if let Ok(mut spends) = gateway.lookup(&[legs[0].nullifier()]).await
            && let Some(Some(Spend::Action { posted: PostedAction::Swap(legs), .. })) = spends.pop()
        {
            return Receipted { receipt, legs };
        }
        sleep(LOOKUP_PAUSE).await;
    }
}
