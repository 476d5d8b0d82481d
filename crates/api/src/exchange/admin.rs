//! What an exchange's operator can ask of it.

use std::time::Duration;

use tonic::Status;
use veil_chain::encode;
use veil_rpc::{Failover, Identity, NodeUrl};

use super::proto::RulesRequest;
use super::proto::exchange_client::ExchangeClient as Stub;
use super::{RuleChange, Rules};

const PATIENCE: Duration = Duration::from_secs(10);

/// Returns the market's rules once the exchange that has these `members` has saved the change.
pub async fn change_rules(
    members: &[NodeUrl],
    admin: &Identity,
    change: RuleChange,
) -> Result<Rules, Status> {
    let members = Failover::new(members, Some(admin), Stub::new);
    let members = members.map_err(|error| Status::invalid_argument(error.to_string()))?;
    let request = &RulesRequest { change: encode(&change).into() };
    let ask = |mut stub: Stub<_>| async move { stub.change_rules(request.clone()).await };
    Ok(borsh::from_slice(&members.call(PATIENCE, ask).await?.get_ref().rules)?)
}
