//! What a member tells the operator's own nodes of itself.

use std::time::Duration;

use tokio::time::timeout;
use veil_rpc::{Identity, NodeUrl};

use super::proto::trading_client::TradingClient;
use super::proto::{MemberStatus, StatusRequest};

const PATIENCE: Duration = Duration::from_secs(2);

/// Asks on a new connection. `None` if the member does not answer.
pub async fn status_of(url: &NodeUrl, identity: &Identity) -> Option<MemberStatus> {
    let mut member = TradingClient::new(veil_rpc::channel(url, Some(identity)).ok()?);
    Some(timeout(PATIENCE, member.get_status(StatusRequest {})).await.ok()?.ok()?.into_inner())
}
