//! The governor's three keys. No node needs them, so they belong on separate machines or offline.

use std::path::{Path, PathBuf};

use veil_protocol::{Governor, SigningKey};
use veil_rpc::keyfile;

use super::dir::ClusterDir;

impl ClusterDir {
    /// Where the keys are written. Their owner may have taken them elsewhere since.
    pub fn governor_key_paths(&self) -> [PathBuf; 3] {
        [1, 2, 3].map(|number| self.keys_dir().join(format!("governor-{number}.key")))
    }

    /// Makes the keys, unless a run that was interrupted already has.
    pub(super) fn new_governor(&self) -> anyhow::Result<Governor> {
        let [a, b, c] = self.governor_key_paths().map(|path| signing_key_at(&path));
        Ok(Governor([a?.public(), b?.public(), c?.public()]))
    }
}

fn signing_key_at(path: &Path) -> anyhow::Result<SigningKey> {
    let secret = if path.exists() { keyfile::read(path) } else { keyfile::generate(path) };
    Ok(SigningKey::from_bytes(&*secret?))
}
