//! Which cluster a command talks to.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use veil_market::ExchangeId;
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
    /// An exchange's name in the cluster, or its members' URLs with commas between them [default:
    /// each market's home].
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

    pub fn has_exchange_urls(&self) -> bool {
        self.exchange.as_ref().is_some_and(|exchange| exchange.contains(':'))
    }

    /// The exchange that was given by its name, or by that of one of its members.
    pub fn named_exchange(&self) -> anyhow::Result<Option<ExchangeId>> {
        let Some(name) = self.exchange.as_deref().filter(|_| !self.has_exchange_urls()) else {
            return Ok(None);
        };
        let cluster = self.cluster.as_deref().map(ClusterDir::open).transpose()?;
        let node = cluster.as_ref().map(|cluster| cluster.node(name)).transpose()?;
        let first_member = node.and_then(|node| node.joins.as_deref()).unwrap_or(name);
        Ok(Some(first_member.parse().ok().with_context(|| format!("{name} is not an exchange"))?))
    }

    /// The members of one exchange. Each exchange has its own book, so there is no failover between them.
    pub fn exchange_urls(&self) -> anyhow::Result<Vec<NodeUrl>> {
        let urls = match (self.exchange.as_deref(), &self.cluster) {
            (given, Some(dir)) if given.is_none_or(|name| !name.contains(':')) => {
                let cluster = ClusterDir::open(dir)?;
                let node = given.map(|name| cluster.node(name)).transpose()?;
                let node = node.or(cluster.exchanges().next());
                let node =
                    node.context("the cluster has no exchange; add one with `veil cluster add`")?;
                ensure!(node.role == Role::Exchange, "{} is not an exchange", node.name);
                cluster.member_urls(node)
            }
            (given, _) => {
                let urls = given.into_iter().flat_map(|urls| urls.split(','));
                urls.map(|url| url.trim().parse())
                    .collect::<Result<_, _>>()
                    .context("--exchange")?
            }
        };
        self.urls(Role::Exchange, &urls)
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
