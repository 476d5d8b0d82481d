//! Sends matches to the operator, and turns its answers into commands.

use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::sleep;
use veil_api::gateway::{GatewayClient, Pending, Spend};
use veil_api::gateways::Gateways;
use veil_protocol::{PostedAction, PostedLeg, Receipt};

use crate::engine::{Command, Receipted, Swap};

const LOOKUP_PAUSE: Duration = Duration::from_millis(100);

pub fn submit(gateways: &Gateways, swap: Swap) -> BoxFuture<'static, Command> {
    let gateway = gateways.route(swap.id.pair.route());
    Box::pin(answer(gateway.submit(&swap.action().into()), gateway, swap))
}

/// For a match that an earlier leader may have sent.
pub fn resubmit(gateways: &Gateways, swap: Swap) -> BoxFuture<'static, Command> {
    let gateway = gateways.route(swap.id.pair.route());
    Box::pin(answer(gateway.resubmit(&swap.action().into()), gateway, swap))
}

async fn answer(pending: Pending, gateway: GatewayClient, swap: Swap) -> Command {
    // While the match is on its way.
    let legs = swap.posted();
    let answer = match (pending.await, legs) {
        (Ok(receipt), Ok(legs)) => Ok(as_promised(&gateway, receipt, legs).await.into()),
        (Err(refusal), _) => Err(refusal),
        (_, Err(breach)) => Err(breach.into()),
    };
    Command::Answer(swap.id, answer)
}

/// The receipt promises other `legs` if the flat fee fell meanwhile, and the operator then has those.
async fn as_promised(gateway: &GatewayClient, receipt: Receipt, legs: [PostedLeg; 2]) -> Receipted {
    let promised = receipt.promise.legs.iter().map(|leg| leg.commitment);
    if promised.eq(legs.map(|leg| leg.commitment)) {
        return Receipted { receipt, legs };
    }
    loop {
        if let Ok(mut spends) = gateway.lookup(&[legs[0].nullifier()]).await
            && let Some(Some(Spend::Action { posted: PostedAction::Swap(legs), .. })) = spends.pop()
        {
            return Receipted { receipt, legs };
        }
        sleep(LOOKUP_PAUSE).await;
    }
}
