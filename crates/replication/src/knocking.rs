//! Tries the other members' [ports](crate::port).

use std::convert::Infallible;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use veil_rpc::Identity;

use crate::node::Node;
use crate::port::{INTERVAL, PATIENCE};
use crate::wire::Frame;
use crate::wire::proto::replication_client::ReplicationClient;

/// Keeps calling each other member, each time on a new connection. That also keeps every
/// member's knowledge of its incarnation up to date.
pub(crate) async fn keep_knocking(node: &Node, identity: &Identity) -> Infallible {
    let (roster, own) = (&node.roster, node.config.member);
    let others = roster.routes.iter().enumerate().filter(|(at, _)| *at != own);
    join_all(others.map(|(_, route)| async move {
        loop {
            route.until_taken().await;
            sleep(INTERVAL).await;
            if let Ok(channel) = veil_rpc::channel(&route.url(), Some(identity)) {
                let mut client = ReplicationClient::with_interceptor(channel, roster.stamp());
                let news = Frame::of(&(node.memo.introduction(), node.memo.milestone()));
                let _ = timeout(PATIENCE, client.knock(news)).await;
            }
        }
    }))
    .await;
    std::future::pending().await
}
