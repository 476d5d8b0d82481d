//! The directory of exchanges and homes, which the sequencers' log gives to wallets.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Context, anyhow};
use veil_api::orders::{DIRECTORY_FILE, read_directory};
use veil_disk::durable;
use veil_market::{Directory, ExchangeId, Member, Pair};
use veil_protocol::Encoded;
use veil_rpc::Role;

use super::dir::{ClusterDir, GENESIS, Node};

impl Node {
    /// The exchange of which it is a member.
    pub fn exchange(&self) -> anyhow::Result<ExchangeId> {
        let name = self.group().filter(|_| self.role == Role::Exchange);
        let name = name.with_context(|| format!("{} is not an exchange", self.name))?;
        name.parse().map_err(|rule| anyhow!("cluster.toml names {name}, but {rule}"))
    }
}

impl ClusterDir {
    /// As it was last saved.
    pub(super) fn directory(&self) -> anyhow::Result<Directory> {
        Ok(read_directory(&self.path.join(GENESIS))?)
    }

    /// Brings the directory up to date with the list of nodes.
    pub(super) fn update_directory(&self) -> anyhow::Result<()> {
        let mut exchanges = BTreeMap::<_, Vec<_>>::new();
        for node in self.with_role(Role::Exchange) {
            let address = node.url.as_ref().context("an exchange has no address")?.address().into();
            let member = Member { name: node.name.clone(), address };
            exchanges.entry(node.exchange()?).or_default().push(member);
        }
        let mut directory = self.directory()?;
        directory.chosen.retain(|_, home| exchanges.contains_key(home));
        directory.spread.retain(|exchange| exchanges.contains_key(exchange));
        if directory.spread.is_empty() {
            directory.spread.extend(exchanges.keys());
        }
        self.save_directory(Directory { exchanges, ..directory })
    }

    /// Makes `home` the market's home, here. The caller tells the sequencers.
    pub fn choose_home(&self, market: Pair, home: ExchangeId) -> anyhow::Result<()> {
        let mut directory = self.directory()?;
        directory.chosen.insert(market, home);
        self.save_directory(directory)
    }

    fn save_directory(&self, mut directory: Directory) -> anyhow::Result<()> {
        if directory != self.directory()? || directory.revision == 0 {
            // A count alone would fall behind the log's if this folder came back from a backup.
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            directory.revision = now.max(directory.revision + 1);
            durable::write(&self.path.join(DIRECTORY_FILE), &directory.encode())?;
        }
        self.copy_to_folders(Role::Sequencer, DIRECTORY_FILE, &directory.encode())
    }
}
