//! A node's keys and certificate, replaced while it runs.
//!
//! `veil operator rotate-key` hands a new key to every node that needs it, and only then names it in
//! the chain's charter. So a node holds several keys of a kind, and the charter says which is in force.
//! The charter also says which certificates no longer count.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use veil_api::custody::proto::custody_server::{self, CustodyServer};
use veil_api::custody::proto::{
    DataKeysReply, DataKeysRequest, DeliverRequest, Delivered, RevisionReply, RevisionRequest,
};
use veil_api::custody::{Delivery, KeyKind, hash_of_key};
use veil_api::ledger::LedgerClient;
use veil_disk::DataKey;
use veil_protocol::UnsealingKey;
use veil_rpc::keyfile::{self, Secret};
use veil_rpc::{Credentials, Error, Identity, NodeUrl, Role, require_role};

use crate::final_block::FinalBlockWatch;
use crate::follower::{LedgerTip, follow};
use crate::signing_keys::SigningKeys;

/// Reads a node's key files. The keys that it returns are updated whenever a new one is delivered.
pub struct Custody {
    identity: Identity,
    ledger: LedgerClient,
    files: HashMap<KeyKind, KeyFile>,
    tips: watch::Receiver<Option<LedgerTip>>,
    _following: AbortOnDropHandle<Infallible>,
}

struct KeyFile {
    path: PathBuf,
    /// Puts the file's keys to use. It is given at least one.
    apply: Apply,
    /// Those that it was last given.
    held: Mutex<Vec<Secret>>,
}

type Apply = Box<dyn Fn(&[Secret]) + Send + Sync>;

impl Custody {
    /// Follows the ledger for as long as this, or the routes that it is added to, last.
    pub fn new(identity: &Identity, ledgers: &[NodeUrl]) -> Result<Self, Error> {
        let (ledger, identity) = (LedgerClient::new(ledgers, Some(identity))?, identity.clone());
        let (sender, tips) = watch::channel(None);
        let following = tokio::spawn(follow(ledger.clone(), identity.clone(), sender));
        let _following = AbortOnDropHandle::new(following);
        Ok(Self { identity, ledger, files: HashMap::new(), tips, _following })
    }

    /// The ledger's latest status, once it has answered.
    pub fn ledger_tips(&self) -> watch::Receiver<Option<LedgerTip>> {
        self.tips.clone()
    }

    /// See [`FinalBlockWatch::new`].
    pub fn final_block(
        &self,
        path: Option<PathBuf>,
    ) -> (FinalBlockWatch, impl Future<Output = Infallible> + use<>) {
        FinalBlockWatch::new(path, self.ledger.clone(), self.ledger_tips())
    }

    pub fn signing_keys(&mut self, kind: KeyKind, path: &Path) -> Result<SigningKeys, Error> {
        let keys = SigningKeys::default();
        let shared = keys.clone();
        self.keep(kind, path, move |secrets| shared.replace(secrets)).map(|()| keys)
    }

    pub fn unsealing_key(&mut self, path: &Path) -> Result<watch::Receiver<UnsealingKey>, Error> {
        let (sender, key) = watch::channel(UnsealingKey::from_bytes(&*keyfile::read(path)?));
        let apply = move |secrets: &[Secret]| {
            let all = secrets.iter().map(|secret| UnsealingKey::from_bytes(secret));
            sender.send_replace(all.reduce(UnsealingKey::or).expect("a key file has a key"));
        };
        self.keep(KeyKind::Unsealing, path, apply).map(|()| key)
    }

    pub fn data_key(&mut self, path: &Path) -> Result<DataKey, Error> {
        let key = DataKey::new(*keyfile::read(path)?);
        let shared = key.clone();
        let apply = move |secrets: &[Secret]| {
            shared.replace(&secrets[0], secrets[1..].iter().map(|secret| &**secret));
        };
        self.keep(KeyKind::Data, path, apply).map(|()| key)
    }

    /// Adds the service that takes deliveries.
    pub fn add_routes(self, routes: Routes) -> Routes {
        let service = Service { custody: self.into(), writing: Arc::default() };
        routes.add_service(CustodyServer::new(service))
    }

    fn keep(
        &mut self,
        kind: KeyKind,
        path: &Path,
        apply: impl Fn(&[Secret]) + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let held = keyfile::read_all(path)?;
        apply(&held);
        self.files
            .insert(kind, KeyFile { path: path.into(), apply: Box::new(apply), held: held.into() });
        Ok(())
    }
}

/// Takes the keys and certificates that the governor sends.
struct Service {
    custody: Arc<Custody>,
    /// Two deliveries at once could each write a file without the other's key.
    writing: Arc<Mutex<()>>,
}

#[tonic::async_trait]
impl custody_server::Custody for Service {
    async fn deliver(
        &self,
        request: Request<DeliverRequest>,
    ) -> Result<Response<Delivered>, Status> {
        require_role(&request, &[Role::Admin])?;
        let malformed = |_| Status::invalid_argument("the delivery is malformed");
        let DeliverRequest { delivery, approval } = request.get_ref();
        let delivery: Delivery = borsh::from_slice(delivery).map_err(malformed)?;
        let approval = borsh::from_slice(approval).map_err(malformed)?;
        let status = self.custody.ledger.status().await;
        let charter = status.map_err(|error| Status::unavailable(error.to_string()))?.charter;
        if !delivery.is_approved(&charter, &approval) {
            return Err(Status::permission_denied("two of the governor's keys must approve this"));
        }
        let (custody, writing) = (self.custody.clone(), self.writing.clone());
        let taken = veil_host::blocking(move || {
            let _alone = writing.lock();
            custody.take(delivery)
        });
        taken.await.map_err(|crash| Status::internal(crash.to_string()))??;
        Ok(Response::new(Delivered {}))
    }

    async fn get_revision(
        &self,
        request: Request<RevisionRequest>,
    ) -> Result<Response<RevisionReply>, Status> {
        require_role(&request, &[Role::Admin])?;
        let revision = self.custody.identity.trust().map_err(unusable)?.revision;
        Ok(Response::new(RevisionReply { revision }))
    }

    async fn list_data_keys(
        &self,
        request: Request<DataKeysRequest>,
    ) -> Result<Response<DataKeysReply>, Status> {
        require_role(&request, &[Role::Admin])?;
        let custody = self.custody.clone();
        // A delivery holds the lock while it writes to the disk.
        let held = veil_host::blocking(move || {
            custody.files.get(&KeyKind::Data).map_or(Vec::new(), |file| file.held.lock().clone())
        });
        let held = held.await.map_err(|crash| Status::internal(crash.to_string()))?;
        let hashes = held.iter().map(|key| hash_of_key(key).into()).collect();
        Ok(Response::new(DataKeysReply { hashes }))
    }
}

impl Custody {
    fn take(&self, delivery: Delivery) -> Result<(), Status> {
        match delivery {
            Delivery::Key { kind, secret, in_use } => {
                let unwanted = || Status::invalid_argument("this role holds no such key");
                let file = self.files.get(&kind).ok_or_else(unwanted)?;
                file.add(&secret, in_use)?;
                tracing::info!(?kind, in_use, "took a new key");
            }
            Delivery::Identity { key, certificates } => {
                let credentials = Credentials { key: key.into(), certificates };
                self.identity.renew(&credentials).map_err(unusable)?;
                tracing::info!("took a new certificate");
            }
        }
        Ok(())
    }
}

impl KeyFile {
    /// An old key has no checksum. A leader that went on with a damaged one would commit entries that no
    /// other replica can read.
    fn add(&self, secret: &[u8; 32], in_use: bool) -> Result<(), Status> {
        let (mut held, stored) =
            (self.held.lock(), keyfile::read_all(&self.path).map_err(unusable)?);
        if !held.iter().all(|key| stored.contains(key)) {
            return Err(Status::failed_precondition(format!(
                "{} has lost a key since the node started; copy it from the cluster's directory",
                self.path.display()
            )));
        }
        *held = keyfile::add(&self.path, secret, in_use).map_err(unusable)?;
        (self.apply)(&held);
        Ok(())
    }
}

fn unusable(error: veil_rpc::Error) -> Status {
    Status::failed_precondition(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_does_not_put_a_damaged_key_to_use() {
        let dir = tempfile::tempdir().unwrap();
        let (path, in_use) = (dir.path().join("data.key"), Arc::new(Mutex::new([1; 32])));
        let (held, shown) =
            (keyfile::add_or_create(&path, &[1; 32]).unwrap().into(), in_use.clone());
        let apply = Box::new(move |keys: &[Secret]| *shown.lock() = *keys[0]);
        let file = KeyFile { path: path.clone(), apply, held };
        file.add(&[2; 32], true).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, text.replacen('2', "3", 1)).unwrap();
        assert!(file.add(&[4; 32], false).unwrap_err().message().contains("has lost a key"));
        assert_eq!(*in_use.lock(), [2; 32]);
    }
}
