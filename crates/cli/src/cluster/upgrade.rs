//! `veil cluster upgrade`: rewrites the folders of a cluster that an earlier release made.
//!
//! Every step can be repeated, and the last one marks the cluster as upgraded. So a run that is
//! interrupted is finished by the next.

use std::path::Path;

use anyhow::{Context, ensure};
use toml::Table;
use veil_api::orders::DIRECTORY_FILE;
use veil_chain::legacy::Upgrade;
use veil_chain::{Call, Transaction, encode};
use veil_disk::durable;
use veil_market::Rules;
use veil_protocol::SigningKey;
use veil_rpc::{Role, keyfile};

use super::dir::{ClusterDir, Node, UPGRADE};
use super::market_rules::{MARKET_RULES, SavedRules};
use super::node_files::{OPERATOR_KEY, RECEIPT_KEY};
use super::old_exchange;
use crate::node::CONFIG;
use crate::settings;

impl ClusterDir {
    pub fn ensure_upgraded(&self) -> anyhow::Result<()> {
        ensure!(!self.needs_upgrade(), "run `veil cluster upgrade` first");
        Ok(())
    }

    fn needs_upgrade(&self) -> bool {
        !self.path.join(DIRECTORY_FILE).exists()
    }

    /// Returns whether there was anything to do.
    pub fn upgrade(&self) -> anyhow::Result<bool> {
        let is_needed = self.needs_upgrade();
        if is_needed {
            self.upgrade_folders()?;
        }
        self.copy_listing()?;
        self.update_directory()?;
        let mut is_changed = is_needed;
        for node in self.with_role(Role::Prover) {
            is_changed |= self.upgrade_prover(node).with_context(|| format!("in {}", node.name))?;
        }
        Ok(is_changed)
    }

    /// Before release 0.4.0 a prover knew no ledger, so it heard of no revocation and no format level.
    /// Releases up to 0.6.0 left it so.
    fn upgrade_prover(&self, node: &Node) -> anyhow::Result<bool> {
        let path = self.node_dir(node).join(CONFIG);
        // Its folder may have been moved to its host, and the prover itself reports a faulty file.
        let Ok(mut file) = settings::read::<Table>(&path) else { return Ok(false) };
        let config = table_of(&mut file, node).ok().filter(|it| !it.contains_key("ledgers"));
        let Some(config) = config else { return Ok(false) };
        config.insert("ledgers".into(), toml::Value::try_from(self.urls(Role::Ledger))?);
        settings::write(&path, &file)?;
        Ok(true)
    }

    fn upgrade_folders(&self) -> anyhow::Result<()> {
        ensure!(
            self.nodes().iter().all(|node| self.pid(node).is_none()),
            "this cluster is of an earlier release, and old and new nodes cannot run together; \
             stop it with `veil cluster down`, and then run `veil cluster up`"
        );
        if self.genesis()?.governor.is_none() && !self.path.join(UPGRADE).exists() {
            self.add_governor()?;
        }
        for exchange in self.exchanges() {
            self.take_over_rules(exchange).with_context(|| format!("in {}", exchange.name))?;
        }
        for node in self.with_role(Role::Exchange) {
            self.upgrade_member(node).with_context(|| format!("in {}", node.name))?;
        }
        Ok(())
    }

    /// For a cluster that began under the first rules.
    fn add_governor(&self) -> anyhow::Result<()> {
        let upgrade = encode(&self.sign_upgrade()?);
        for node in self.nodes() {
            self.upgrade_node(node, &upgrade).with_context(|| format!("in {}", node.name))?;
        }
        durable::write(&self.path.join(UPGRADE), &upgrade)?;
        notice!(
            "Upgraded the cluster. Its governor's keys are {}/governor-*.key; keep them apart, \
             and off the servers.",
            self.keys_dir().display()
        );
        Ok(())
    }

    fn sign_upgrade(&self) -> anyhow::Result<Transaction> {
        let read = |path: &Path| keyfile::read(path).map(|key| SigningKey::from_bytes(&key));
        let operator = read(&self.keys_dir().join(OPERATOR_KEY))?;
        let admin = read(&self.admin_key_path())?;
        let chain = self.genesis()?.rules().chain;
        let upgrade = Upgrade::sign(&chain, self.new_governor()?, &operator, &admin);
        // The call is free, and a new account's nonce is known without asking the ledger.
        let sender = SigningKey::from_bytes(&rand::random());
        Ok(Transaction::sign(&sender, &chain, 0, Call::Upgrade(upgrade.into())))
    }

    /// Edits the configuration and does not write it anew, so that its owner's settings stay.
    fn upgrade_node(&self, node: &Node, upgrade: &[u8]) -> anyhow::Result<()> {
        let folder = self.node_dir(node);
        let mut file: Table = settings::read(&folder.join(CONFIG))?;
        let config = table_of(&mut file, node)?;
        let ledgers = toml::Value::try_from(self.urls(Role::Ledger))?;
        match node.role {
            Role::Ledger => {
                durable::write(&folder.join(UPGRADE), upgrade)?;
                config.insert("upgrade".into(), UPGRADE.into());
            }
            Role::Sequencer => {
                let operator_key = config.get("operator_key").and_then(toml::Value::as_str);
                let operator_key = operator_key.context("its operator_key is not set")?;
                let path = Path::new(operator_key).with_file_name(RECEIPT_KEY);
                if !folder.join(&path).exists() {
                    let key = keyfile::read(&self.keys_dir().join(RECEIPT_KEY))?;
                    keyfile::write(&folder.join(&path), &key)?;
                }
                config.insert("receipt_key".into(), path.to_string_lossy().as_ref().into());
            }
            Role::Gateway => {
                config.insert("ledgers".into(), ledgers);
                let Some(path) = config.remove("receipt_key") else { return Ok(()) };
                let path = folder.join(path.as_str().context("its receipt_key is not a path")?);
                // An owner may have pointed it at the cluster's own copy.
                let own_copy = self.keys_dir().join(RECEIPT_KEY).canonicalize()?;
                if path.canonicalize().is_ok_and(|path| path != own_copy) {
                    durable::remove(&path)?;
                }
            }
            Role::Exchange => drop(config.insert("ledgers".into(), ledgers)),
            _ => return Ok(()),
        }
        settings::write(&folder.join(CONFIG), &file)
    }

    /// Up to release 0.4.0, an exchange had a log of its own, and sent its matches to gateways.
    fn upgrade_member(&self, node: &Node) -> anyhow::Result<()> {
        let folder = self.node_dir(node);
        let mut file: Table = settings::read(&folder.join(CONFIG))?;
        let config = table_of(&mut file, node)?;
        for setting in ["data_dir", "data_key", "gateways", "replication"] {
            config.remove(setting);
        }
        config.insert("exchange".into(), node.exchange()?.0.into());
        config.insert("sequencers".into(), toml::Value::try_from(self.urls(Role::Sequencer))?);
        settings::write(&folder.join(CONFIG), &file)
    }

    /// From the members' own copies, as 0.4.0 kept them, or else from the latest of their logs.
    fn old_rules(&self, exchange: &Node) -> anyhow::Result<Vec<Rules>> {
        let chain = self.genesis()?.rules().chain;
        let (mut copies, mut logs, mut failure) = (Vec::new(), Vec::new(), None);
        for member in self.members(exchange) {
            let folder = self.node_dir(member);
            let mut file: Table = settings::read(&folder.join(CONFIG))?;
            let config = table_of(&mut file, member)?;
            let Some(data_key) = config.get("data_key").and_then(toml::Value::as_str) else {
                continue;
            };
            let copy = folder.join(data_key).with_file_name(MARKET_RULES);
            if copy.exists() {
                copies.push(SavedRules::read(&copy)?.as_set());
            } else if config.contains_key("replication") {
                match old_exchange::read(&folder, config.clone().try_into()?, chain) {
                    Ok(found) => logs.push(found),
                    Err(error) => failure = Some((copy, error)),
                }
            }
        }
        copies.extend(logs.into_iter().max_by_key(|found| found.wall_ms).map(|found| found.rules));
        if let Some((copy, error)) = failure.filter(|_| copies.is_empty()) {
            notice!(
                "warning: there is no {}, and the exchange's data gave no rules ({error:#}); check each \
                 market that had rules or a halt with `veil operator market`, before `veil operator upgrade`",
                copy.display()
            );
        }
        Ok(copies.concat())
    }

    /// A rule could be set for one exchange alone. A market that was halted anywhere stays halted.
    fn take_over_rules(&self, exchange: &Node) -> anyhow::Result<()> {
        let old = self.old_rules(exchange)?;
        if old.is_empty() {
            return Ok(());
        }
        let mut saved = SavedRules::read(&self.market_rules_path())?.as_set();
        for rules in old {
            match saved.iter_mut().find(|known| known.market.pair() == rules.market.pair()) {
                Some(known) => known.halted |= rules.halted,
                None => saved.push(rules),
            }
        }
        Ok(SavedRules::undated(saved).write(&self.market_rules_path())?)
    }
}

fn table_of<'a>(file: &'a mut Table, node: &Node) -> anyhow::Result<&'a mut Table> {
    let table = file.get_mut(node.role.name()).and_then(toml::Value::as_table_mut);
    table.with_context(|| format!("{CONFIG} has no [{}] table", node.role))
}
