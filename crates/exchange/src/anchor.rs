//! Telling that the whole exchange has gone back to a snapshot, which nothing on its own disks can show.
//!
//! The leader keeps telling the gateways how far the log's clock has come. The mark is encrypted and
//! sent at a steady pace, so it shows nothing of when orders come, and a gateway cannot make one up.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use veil_api::anchor::anchor_client::AnchorClient;
use veil_api::anchor::{FindRequest, KeepRequest};
use veil_api::exchange::ExchangeId;
use veil_disk::DataKey;
use veil_rpc::{Identity, NodeUrl};

const CONTEXT: &[u8] = b"anchor";
const INTERVAL: Duration = Duration::from_millis(500);
/// Cancels must work while the operator is down.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Anchor {
    gateways: Vec<AnchorClient<Channel>>,
    exchange: Bytes,
    key: DataKey,
}

impl Anchor {
    pub fn new(
        gateways: &[NodeUrl],
        identity: &Identity,
        exchange: ExchangeId,
        key: DataKey,
    ) -> Result<Self, veil_rpc::Error> {
        let connect = |url| veil_rpc::channel(url, Some(identity)).map(AnchorClient::new);
        let gateways = gateways.iter().map(connect).collect::<Result<_, _>>()?;
        Ok(Self { gateways, exchange: exchange.0.to_vec().into(), key })
    }

    /// Whether a gateway knows that the log has come further than the engine's time `now`.
    pub async fn is_past(&self, now: u64) -> bool {
        let find = async |mut gateway: AnchorClient<Channel>| {
            let request = FindRequest { exchange: self.exchange.clone() };
            let reply = timeout(PATIENCE, gateway.find(request)).await.ok()?.ok()?;
            let time = self.key.open(CONTEXT, &reply.get_ref().mark).ok()?;
            Some(u64::from_le_bytes(time.try_into().ok()?))
        };
        join_all(self.gateways.iter().cloned().map(find)).await.into_iter().any(|it| it > Some(now))
    }

    /// `now` is the engine's time, which only committed entries move.
    pub async fn keep_up(&self, now: impl Fn() -> u64) -> Infallible {
        let tell = async |mut gateway: AnchorClient<Channel>| {
            loop {
                let mark = self.key.seal(CONTEXT, &now().to_le_bytes()).into();
                let request = KeepRequest { exchange: self.exchange.clone(), mark };
                let _ = tokio::join!(timeout(PATIENCE, gateway.keep(request)), sleep(INTERVAL));
            }
        };
        let _: Vec<Infallible> = join_all(self.gateways.iter().cloned().map(tell)).await;
        std::future::pending().await
    }
}
