//! Which cluster a command talks to.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use veil_rpc::{NodeUrl, Role};

use crate::cluster::ClusterDir;

/// A cluster's directory, or the URLs of a remote one.
#[derive(Clone, Default, clap::Args)]
pub struct Target {
    /// The directory of a cluster.
    #[arg(long, value_name = "DIR", env = "VEIL_CLUSTER", global = true)]
    pub cluster: Option<PathBuf>,
    /// A ledger node of a remote cluster. Repeat it, or separate URLs with commas, for failover.
    #[arg(long, value_name = "URL", value_delimiter = ',', global = true)]
    pub ledger: Vec<NodeUrl>,
    /// A gateway of a remote cluster. Repeat it, or separate URLs with commas, for failover.
    #[arg(long, value_name = "URL", value_delimiter = ',', global = true)]
    pub gateway: Vec<NodeUrl>,
    /// An exchange's URL, or its name in the cluster [default: the cluster's first].
    #[arg(long, value_name = "URL", global = true)]
    pub exchange: Option<String>,
}

impl Target {
    pub fn ledger_urls(&self) -> anyhow::Result<Vec<NodeUrl>> {
        self.urls(Role::Ledger, &self.ledger)
    }

    pub fn gateway_urls(&self) -> anyhow::Result<Vec<NodeUrl>> {
        self.urls(Role::Gateway, &self.gateway)
    }

    /// Each exchange has its own book, so there is no failover between them.
    pub fn exchange_url(&self) -> anyhow::Result<NodeUrl> {
        let given = match (&self.exchange, &self.cluster) {
            (Some(name), Some(dir)) if !name.contains(':') => {
                ClusterDir::open(dir)?.node(name)?.url.clone()
            }
            (given, _) => given.as_deref().map(str::parse).transpose().context("--exchange")?,
        };
        let first = self.urls(Role::Exchange, given.as_slice())?.into_iter().next();
        first.context("the cluster has no exchange; add one with `veil cluster add`")
    }

    /// The members of one exchange.
    pub fn exchange_urls(&self) -> anyhow::Result<Vec<NodeUrl>> {
        Ok(vec![self.exchange_url()?])
    }

    /// The key file that signs the ledger's admin calls.
    pub fn admin_key_path(&self) -> anyhow::Result<PathBuf> {
        let dir = self
            .cluster
            .as_ref()
            .context("this needs the ledger's admin key: give --cluster DIR")?;
        Ok(ClusterDir::open(dir)?.admin_key_path())
    }

    fn urls(&self, role: Role, given: &[NodeUrl]) -> anyhow::Result<Vec<NodeUrl>> {
        ensure!(given.iter().all(|url| url.role() == role), "--{role} needs the URL of a {role}");
        if !given.is_empty() {
            return Ok(given.to_vec());
        }
        let dir =
            self.cluster.as_ref().with_context(|| format!("give --cluster DIR or --{role} URL"))?;
        Ok(ClusterDir::open(dir)?.urls(role))
    }
}
