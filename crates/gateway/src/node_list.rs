//! The gateway's copy of the cluster's list of nodes. The operator's commands send each new one, and
//! the gateway tells wallets of the gateways in it.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use veil_api::nodes::nodes_server::{Nodes, NodesServer};
use veil_api::nodes::{NodeList, Stored};
use veil_explorer::Listing;
use veil_rpc::{Directory, Member, Role, require_role};

struct Service {
    path: PathBuf,
    /// Locked while the file is written.
    gateways: Arc<Mutex<watch::Sender<Vec<Member>>>>,
}

/// Adds the calls that store the list at `path`, and that tell of its gateways.
pub fn add_routes(path: PathBuf, routes: Routes) -> Routes {
    let stored = std::fs::read(&path).and_then(|json| Listing::parse(&json));
    let (gateways, told) = watch::channel(stored.unwrap_or_default().changed_gateways());
    let service = Service { path, gateways: Arc::new(gateways.into()) };
    Directory::add_routes(told, routes).add_service(NodesServer::new(service))
}

#[tonic::async_trait]
impl Nodes for Service {
    async fn store(&self, request: Request<NodeList>) -> Result<Response<Stored>, Status> {
        require_role(&request, &[Role::Admin])?;
        let (json, path) = (request.into_inner().json, self.path.clone());
        let malformed = |_| Status::invalid_argument("the list of nodes is malformed");
        let (listing, gateways) =
            (Listing::parse(&json).map_err(malformed)?, self.gateways.clone());
        let stored = veil_host::blocking(move || {
            let gateways = gateways.lock();
            veil_disk::durable::write(&path, &json)
                .map(|()| gateways.send_replace(listing.changed_gateways()))
        });
        stored.await.map_err(|crash| Status::internal(crash.to_string()))??;
        Ok(Response::new(Stored {}))
    }
}
