//! Keeps what a node or a wallet has learned of the nodes of one role, so that it finds them after a
//! restart even if none of those that it was given is left.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use veil_rpc::{Directory, Identity, MEMBERS_MAX, NodeUrl};

use crate::settings;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KnownNodes {
    #[serde(skip)]
    path: PathBuf,
    /// The list that was given. If its owner gives another, what was learned no longer counts.
    given: Vec<NodeUrl>,
    pub latest: Vec<NodeUrl>,
    /// Covers `latest`. Releases up to 0.5.0 neither write nor read it.
    checksum: Option<String>,
}

impl KnownNodes {
    /// What `folder` knows of the nodes that were `given`.
    pub fn recall(folder: &Path, given: Vec<NodeUrl>) -> Self {
        let role = given.first().map_or("node", |url| url.role().name());
        let path = Self::path_in(folder, role);
        let stored = Self::read(&path).unwrap_or_else(|error| {
            tracing::warn!("starting from the configured nodes: {error:#}");
            None
        });
        let stored = stored.filter(|stored| stored.given == given);
        let latest = stored.map_or_else(|| given.clone(), |stored| stored.latest);
        Self { path, latest, given, checksum: None }
    }

    fn read(path: &Path) -> anyhow::Result<Option<Self>> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let stored = settings::read::<Self>(path)?;
        let is_sound = stored.checksum.as_ref().is_none_or(|sum| *sum == stored.sum());
        anyhow::ensure!(is_sound, "{} is damaged", path.display());
        Ok(Some(stored))
    }

    fn write(&self) -> anyhow::Result<()> {
        settings::write(&self.path, &Self { checksum: Some(self.sum()), ..self.clone() })
    }

    fn sum(&self) -> String {
        let urls = Vec::from_iter(self.latest.iter().map(NodeUrl::to_string)).join(" ");
        blake3::hash(urls.as_bytes()).to_string()
    }

    pub fn path_in(folder: &Path, role: &str) -> PathBuf {
        folder.join(format!("known-{role}s.toml"))
    }

    /// For a node, which believes whatever a member of the group says.
    pub fn follow(self, identity: &Identity) {
        // The node itself reports URLs and keys that are of no use.
        let Ok(directory) = Directory::follow(&self.latest, Some(identity)) else { return };
        tokio::spawn(async move { self.store(directory.urls(), <[NodeUrl]>::to_vec).await });
    }

    /// For a wallet. It keeps only the new nodes, because one replica's false word that another has
    /// moved or left must not outlast this process.
    pub fn keep_newcomers(self, directory: &Directory) {
        let earlier = self.latest.clone();
        let with_earlier = move |found: &[NodeUrl]| found_first(found, &earlier);
        tokio::spawn(self.store(directory.newcomers(), with_earlier));
    }

    /// Puts those at `addresses` first that are new, and returns whether any is.
    pub fn take_in(&mut self, addresses: &[String]) -> bool {
        let Some(like) = self.latest.first() else { return false };
        let urls = addresses
            .iter()
            .take(MEMBERS_MAX)
            .flat_map(|address| NodeUrl::new(like.role(), address, like.authority()));
        let found = Vec::from_iter(urls.filter(|url| !self.latest.contains(url)));
        if !found.is_empty() {
            self.latest = found_first(&found, &self.latest);
            // A folder that cannot keep them is told again by the next command.
            let _ = self.write();
        }
        !found.is_empty()
    }

    async fn store(
        mut self,
        mut news: watch::Receiver<Vec<NodeUrl>>,
        listed: impl Fn(&[NodeUrl]) -> Vec<NodeUrl>,
    ) {
        news.mark_changed();
        while news.changed().await.is_ok() {
            let latest = listed(&news.borrow_and_update());
            if std::mem::replace(&mut self.latest, latest) == self.latest {
                continue;
            }
            let known = self.clone();
            if let Ok(Err(error)) = veil_host::blocking(move || known.write()).await {
                tracing::warn!("after a restart, new nodes may not be found: {error:#}");
            }
        }
    }
}

/// The oldest of a long list make room.
fn found_first(found: &[NodeUrl], earlier: &[NodeUrl]) -> Vec<NodeUrl> {
    let rest = earlier.iter().filter(|url| !found.contains(url));
    found.iter().chain(rest).take(earlier.len().max(2 * MEMBERS_MAX)).cloned().collect()
}
