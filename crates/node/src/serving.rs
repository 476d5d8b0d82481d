//! The order in which a node stops.

use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_rpc::{Identity, Port};

/// Serves `routes` until `work` ends or `stop` is set, then runs `leave`, and then sets `stop`.
///
/// `work` should end when the node is asked to shut down. The server outlives it, because a replica
/// needs its server to hand over the lead. An error of the work is reported before the server's.
pub async fn serve_beside<E: From<veil_rpc::Error>>(
    port: impl Into<Port>,
    identity: &Identity,
    routes: Routes,
    stop: &CancellationToken,
    work: impl Future<Output = Result<(), E>>,
    leave: impl Future<Output = ()>,
) -> Result<(), E> {
    let working = async {
        let _stop_serving = stop.drop_guard_ref();
        let worked = stop.run_until_cancelled(work).await;
        leave.await;
        worked.unwrap_or(Ok(()))
    };
    let serving = async {
        let _stop_working = stop.drop_guard_ref();
        veil_rpc::serve_on(port, identity, routes, stop.clone()).await
    };
    let (worked, served) = tokio::join!(working, serving);
    worked.and(served.map_err(E::from))
}
