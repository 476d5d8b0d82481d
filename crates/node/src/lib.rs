//! A node's keys and certificate, replaced while it runs.
//!
//! `veil operator rotate-key` hands a new key to every node that needs it, and only then names it in
//! the chain's charter. So a node holds several keys of a kind, and the charter says which is in force.
//! The charter also says which certificates no longer count.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod follower;
mod service;
mod signing_keys;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
pub use veil_api::custody::KeyKind;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_disk::DataKey;
use veil_protocol::{Charter, UnsealingKey};
use veil_rpc::keyfile::{self, Secret};
use veil_rpc::{Error, Identity, NodeUrl};

pub use crate::signing_keys::SigningKeys;

/// Reads a node's key files. What it returns for each follows every later change.
pub struct Custody {
    identity: Identity,
    ledger: LedgerClient,
    files: HashMap<KeyKind, KeyFile>,
    charter: watch::Sender<Option<Arc<Charter>>>,
    status: watch::Sender<Option<LedgerStatus>>,
}

struct KeyFile {
    path: PathBuf,
    /// Puts the file's keys to use. It is given at least one.
    apply: Apply,
}

type Apply = Box<dyn Fn(&[Secret]) + Send + Sync>;

impl Custody {
    pub fn new(identity: &Identity, ledgers: &[NodeUrl]) -> Result<Self, Error> {
        let ledger = LedgerClient::new(ledgers, Some(identity))?;
        Ok(Self {
            identity: identity.clone(),
            ledger,
            files: HashMap::new(),
            charter: Default::default(),
            status: Default::default(),
        })
    }

    /// The latest final charter, from some time after [`Self::serve`].
    pub fn charter(&self) -> watch::Receiver<Option<Arc<Charter>>> {
        self.charter.subscribe()
    }

    /// The ledger's latest status, from some time after [`Self::serve`].
    pub fn ledger_status(&self) -> watch::Receiver<Option<LedgerStatus>> {
        self.status.subscribe()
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

    /// Adds the service that takes deliveries, and follows the charter until `shutdown`.
    pub fn serve(self, routes: Routes, shutdown: &CancellationToken) -> Routes {
        let following = follower::follow(
            self.ledger.clone(),
            self.identity.clone(),
            self.charter.clone(),
            self.status.clone(),
        );
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(following));
        routes.add_service(service::server(self))
    }

    fn keep(
        &mut self,
        kind: KeyKind,
        path: &Path,
        apply: impl Fn(&[Secret]) + Send + Sync + 'static,
    ) -> Result<(), Error> {
        apply(&keyfile::read_all(path)?);
        self.files.insert(kind, KeyFile { path: path.into(), apply: Box::new(apply) });
        Ok(())
    }
}
