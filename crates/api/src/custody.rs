//! Handing a running node a new key or certificate.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tonic::Status;
use veil_chain::encode;
use veil_protocol::{Approval, ChainId, Charter, SigningKey};
use veil_rpc::{Channel, Directory, Failover, Identity, NodeUrl};

pub use crate::generated::custody as proto;

const DELIVERY_DOMAIN: &str = "veil/custody/delivery";
/// Long enough for a node to restart.
const PATIENCE: Duration = Duration::from_secs(20);

/// The secret keys that nodes hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum KeyKind {
    Operator,
    Receipt,
    Unsealing,
    Data,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Delivery {
    /// Adds a key to those of its kind. The data key in use is the one that encrypts, so a new
    /// one is put to use only once every replica can decrypt with it.
    Key { kind: KeyKind, secret: [u8; 32], in_use: bool },
    /// Replaces the node's TLS key and certificates. Both are in PEM.
    Identity { key: Vec<u8>, certificates: Vec<u8> },
}

impl Delivery {
    pub fn approve(&self, chain: &ChainId, governor: [&SigningKey; 2]) -> Approval {
        governor.map(|key| (key.public(), key.sign(DELIVERY_DOMAIN, &(chain, self))))
    }

    pub fn is_approved(&self, charter: &Charter, approval: &Approval) -> bool {
        let signed = (charter.chain(), self);
        charter.governor.is_some_and(|it| it.has_approved(DELIVERY_DOMAIN, &signed, approval))
    }
}

/// What stands for a secret key in a backup.
pub fn hash_of_key(key: &[u8; 32]) -> Vec<u8> {
    veil_protocol::hash_of("veil/backup/key", key).into()
}

/// A client for one node.
pub struct CustodyClient(Failover<proto::custody_client::CustodyClient<Channel>>);

impl CustodyClient {
    pub fn new(url: &NodeUrl, admin: &Identity) -> Result<Self, veil_rpc::Error> {
        let stub = proto::custody_client::CustodyClient::new;
        Failover::over(Directory::fixed(std::slice::from_ref(url)), Some(admin), stub).map(Self)
    }

    pub async fn deliver(&self, delivery: &Delivery, approval: &Approval) -> Result<(), Status> {
        let (delivery, approval) = (encode(delivery).into(), encode(approval).into());
        let request = &proto::DeliverRequest { delivery, approval };
        let reply =
            self.0.call(PATIENCE, |mut stub| async move { stub.deliver(request.clone()).await });
        reply.await.map(drop)
    }

    /// The revision of the charter by which the node judges certificates.
    pub async fn revision(&self) -> Result<u64, Status> {
        let request = proto::RevisionRequest {};
        let reply =
            self.0.call(Duration::ZERO, |mut stub| async move { stub.get_revision(request).await });
        Ok(reply.await?.get_ref().revision)
    }

    /// The [hashes](hash_of_key) of the node's data keys.
    pub async fn data_keys(&self) -> Result<Vec<Vec<u8>>, Status> {
        let list = |mut stub: proto::custody_client::CustodyClient<Channel>| async move {
            let reply = stub.list_data_keys(proto::DataKeysRequest {}).await?;
            Ok(reply.get_ref().hashes.iter().map(|hash| hash.to_vec()).collect())
        };
        self.0.call(Duration::ZERO, list).await
    }
}
