//! Spreads actions evenly over a cluster's gateways.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::{sleep, timeout};
use veil_rpc::NodeUrl;

use crate::gateway::GatewayClient;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// A stream to each gateway. Each fails over to the others.
#[derive(Clone)]
pub struct Gateways(Vec<Arc<RwLock<GatewayClient>>>);

impl Gateways {
    /// Starts connecting. Must be called inside a Tokio runtime.
    pub fn connect(urls: &[NodeUrl]) -> Result<Self, veil_rpc::Error> {
        let starting_at = |first| {
            let urls = [&urls[first..], &urls[..first]].concat();
            let client = Arc::new(RwLock::new(GatewayClient::new(&urls)?));
            tokio::spawn(renew(Arc::downgrade(&client), urls));
            Ok(client)
        };
        // With no URLs, the one client says what is wrong.
        (0..urls.len().max(1)).map(starting_at).collect::<Result<_, _>>().map(Self)
    }

    /// One of the streams, at random.
    pub fn any(&self) -> GatewayClient {
        self.route(rand::random())
    }

    /// The stream for all that has this `key`.
    pub fn route(&self, key: u64) -> GatewayClient {
        self.0[key as usize % self.0.len()].read().clone()
    }
}

/// A client stays with the gateway that it failed over to, so one that restarted would stay idle.
/// A replaced client still sees its own actions through.
async fn renew(client: Weak<RwLock<GatewayClient>>, urls: Vec<NodeUrl>) {
    loop {
        sleep(RENEWAL_INTERVAL).await;
        let (Some(client), Ok(fresh)) = (client.upgrade(), GatewayClient::new(&urls)) else {
            return;
        };
        if let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, fresh.status()).await {
            *client.write() = fresh;
        }
    }
}
