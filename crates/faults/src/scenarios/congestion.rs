//! Makes the receipt path so slow that a small machine can offer ten times what it carries.

use veil_rpc::Role;

use crate::Scenario;
use crate::cluster::Cluster;
use crate::schedule::SLOW_CAPACITY;

/// A swap on its way to the leader or to a follower, with its framing.
const SWAP_BYTES: u32 = 1200;

/// Slows the links that `scenario` names, if any, to [`SLOW_CAPACITY`], for the rest of the run.
pub(super) fn slow_path(cluster: &Cluster, scenario: Scenario) {
    let (caller, sharing) = match scenario {
        Scenario::SlowLink => (Role::Gateway, cluster.with_role(Role::Gateway).len() as u32),
        // Heartbeats have a connection of their own, so the leader goes on leading.
        Scenario::SlowLog => (Role::Sequencer, 1),
        _ => return,
    };
    let links = cluster.links.iter().filter(|link| link.joins(caller, Role::Sequencer));
    links.for_each(|link| link.proxy.throttle(SLOW_CAPACITY * SWAP_BYTES / sharing));
}
