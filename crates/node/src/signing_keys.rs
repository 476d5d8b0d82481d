use std::sync::Arc;

use arc_swap::ArcSwap;
use veil_protocol::{PublicKey, SigningKey};
use veil_rpc::keyfile::Secret;

/// The past, present and coming keys for one purpose. Clones share them.
#[derive(Clone, Default)]
pub struct SigningKeys(Arc<ArcSwap<Vec<Arc<SigningKey>>>>);

impl SigningKeys {
    /// `None` on a node that has missed the key's delivery.
    pub fn get(&self, public: &PublicKey) -> Option<Arc<SigningKey>> {
        self.0.load().iter().find(|key| key.public() == *public).cloned()
    }

    pub fn publics(&self) -> Vec<PublicKey> {
        self.0.load().iter().map(|key| key.public()).collect()
    }

    pub(crate) fn replace(&self, secrets: &[Secret]) {
        let keys = secrets.iter().map(|secret| Arc::new(SigningKey::from_bytes(secret)));
        self.0.store(Arc::new(keys.collect()));
    }
}

impl From<SigningKey> for SigningKeys {
    fn from(key: SigningKey) -> Self {
        Self(Arc::new(ArcSwap::from_pointee(vec![Arc::new(key)])))
    }
}
