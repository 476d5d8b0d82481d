//! The addresses of the gateways that the operator has added. Wallets get them with the genesis, so one
//! that was away while all of its own were removed still finds another.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use veil_api::nodes::nodes_server::{Nodes, NodesServer};
use veil_api::nodes::{NodeList, Stored};
use veil_rpc::{Role, require_role};

/// It is beside the replica's genesis file, and has an address on each line.
pub const GATEWAYS_FILE: &str = "added-gateways";

#[derive(Clone)]
pub(crate) struct Gateways {
    path: PathBuf,
    addresses: Arc<Mutex<Vec<String>>>,
    writing: Arc<Mutex<()>>,
}

impl Gateways {
    pub fn beside(genesis: &Path) -> Self {
        let path = genesis.with_file_name(GATEWAYS_FILE);
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let addresses = Arc::new(Mutex::new(text.lines().map(String::from).collect()));
        Self { path, addresses, writing: Arc::default() }
    }

    pub fn addresses(&self) -> Vec<String> {
        self.addresses.lock().clone()
    }

    pub fn add_routes(self, routes: Routes) -> Routes {
        routes.add_service(NodesServer::new(self))
    }
}

#[tonic::async_trait]
impl Nodes for Gateways {
    async fn store(&self, request: Request<NodeList>) -> Result<Response<Stored>, Status> {
        require_role(&request, &[Role::Admin])?;
        let (addresses, gateways) = (request.into_inner().added_gateways, self.clone());
        let stored = veil_host::blocking(move || {
            let _alone = gateways.writing.lock();
            veil_disk::durable::write(&gateways.path, addresses.join("\n").as_bytes())
                .map(|()| *gateways.addresses.lock() = addresses)
        });
        stored.await.map_err(|crash| Status::internal(crash.to_string()))??;
        Ok(Response::new(Stored {}))
    }
}
