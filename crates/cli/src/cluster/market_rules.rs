//! The markets' rules in a cluster's directory, from which a new or moved exchange takes them.

use std::path::PathBuf;

use veil_api::custody::KeyKind;
use veil_api::exchange::Rules;
use veil_exchange::SavedRules;
use veil_rpc::Role;

use super::dir::ClusterDir;

impl ClusterDir {
    /// For the exchanges that are added later.
    pub(super) fn market_rules_path(&self) -> PathBuf {
        SavedRules::path(&self.key_path(KeyKind::Data))
    }

    pub fn save_rules_for_new_exchanges(&self, rules: Rules) -> anyhow::Result<()> {
        add(self.market_rules_path(), rules)
    }

    /// In the folders of the exchange at `address`. A member that runs from its folder does so itself.
    pub fn save_rules_of(&self, address: &str, rules: Rules) -> anyhow::Result<()> {
        let mut exchanges = self.with_role(Role::Exchange);
        let found = exchanges.find(|node| node.addresses().any(|it| it == address));
        for member in found.into_iter().flat_map(|node| self.members(node)) {
            // A halt must not need every folder at hand.
            if self.node_dir(member).exists() && self.pid(member).is_none() {
                add(SavedRules::path(&self.node_key_path(member, KeyKind::Data)?), rules)?;
            }
        }
        Ok(())
    }
}

fn add(path: PathBuf, rules: Rules) -> anyhow::Result<()> {
    Ok(SavedRules::read(&path)?.with(rules).write(&path)?)
}
