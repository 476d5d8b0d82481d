//! The directory of exchanges and homes, which the sequencers' log gives to wallets.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Context, anyhow, ensure};
use veil_api::orders::{DIRECTORY_FILE, DirectoryCopy, UNHEARD_FILE};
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
        Ok(self.directory_copy()?.directory)
    }

    fn directory_copy(&self) -> anyhow::Result<DirectoryCopy> {
        Ok(DirectoryCopy::read(&self.path.join(GENESIS))?)
    }

    /// Those in the list of nodes, with their members.
    pub(super) fn listed_exchanges(&self) -> anyhow::Result<BTreeMap<ExchangeId, Vec<Member>>> {
        let mut exchanges = BTreeMap::<_, Vec<_>>::new();
        for node in self.with_role(Role::Exchange) {
            let address = node.url.as_ref().context("an exchange has no address")?.address().into();
            let member = Member { name: node.name.clone(), address };
            exchanges.entry(node.exchange()?).or_default().push(member);
        }
        Ok(exchanges)
    }

    /// Takes the log's directory, if that is later. With no file of its own, it takes any exchanges.
    pub fn adopt_directory(&self, logged: Directory) -> anyhow::Result<()> {
        let (copy, path) = (self.directory_copy()?, self.path.join(DIRECTORY_FILE));
        let own = &copy.directory;
        if copy.supersedes(&logged) || logged == *own {
            return Ok(());
        }
        ensure!(
            own.revision == 0 || logged.exchanges == self.listed_exchanges()?,
            "the exchanges have changed since this copy of the cluster's directory was made, so use the \
             latest copy. To go back to this one's exchanges, delete {} and run `veil cluster publish`",
            path.display()
        );
        Ok(durable::write(&path, &logged.encode())?)
    }

    /// Gives each exchange's markets to the one in the same place among `successors`.
    pub(super) fn renumber_exchanges(&self, successors: &[ExchangeId]) -> anyhow::Result<()> {
        let old = self.directory()?;
        if old.revision == 0 {
            return Ok(());
        }
        let successors = BTreeMap::from_iter(old.exchanges.keys().copied().zip(successors));
        let new = |exchange| successors.get(&exchange).map(|it| **it);
        self.save_directory(Directory {
            revision: old.revision,
            exchanges: old
                .exchanges
                .into_iter()
                .filter_map(|(id, it)| Some((new(id)?, it)))
                .collect(),
            spread: old.spread.into_iter().filter_map(new).collect(),
            chosen: old.chosen.into_iter().filter_map(|(it, id)| Some((it, new(id)?))).collect(),
        })
    }

    /// Brings the directory up to date with the list of nodes.
    pub(super) fn update_directory(&self) -> anyhow::Result<()> {
        let exchanges = self.listed_exchanges()?;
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
        let DirectoryCopy { directory: own, mut unheard } = self.directory_copy()?;
        if directory != own || directory.revision == 0 {
            // A count passes the revision that this copy has, and not the date of one that it has missed.
            directory.revision += 1;
            if self.may_be_outdated {
                unheard.pop();
                unheard.extend([own, directory.clone()]);
                durable::write(&self.path.join(UNHEARD_FILE), &borsh::to_vec(&unheard)?)?;
            } else {
                // A count alone would fall behind the log's if this folder came back from a backup.
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
                directory.revision = directory.revision.max(now);
            }
            durable::write(&self.path.join(DIRECTORY_FILE), &directory.encode())?;
        }
        // This comes first, so that no sequencer has an unheard change without knowing that.
        if !unheard.is_empty() {
            self.copy_to_folders(Role::Sequencer, UNHEARD_FILE, &borsh::to_vec(&unheard)?)?;
        }
        self.copy_to_folders(Role::Sequencer, DIRECTORY_FILE, &directory.encode())
    }
}
