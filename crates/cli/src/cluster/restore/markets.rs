//! Bringing the markets' rules back before any node starts.

use std::time::SystemTime;

use veil_backup::Files;
use veil_chain::Decree;
use veil_market::Time;
use veil_protocol::Token;
use veil_rpc::Role;
use veil_sequencer::RulesFile;

use crate::cluster::backup::LISTED_TOKENS;
use crate::cluster::dir::{ClusterDir, GENESIS};
use crate::cluster::market_rules::{SavedRules, Tokens};

/// Gives each sequencer's folder the directory's rules. The `decrees` are those after the backup.
pub fn hand_rules(cluster: &ClusterDir, files: &Files, decrees: &[Decree]) -> anyhow::Result<()> {
    let (saved, genesis) = (SavedRules::read(&cluster.market_rules_path())?, cluster.genesis()?);
    let chain = genesis.rules().chain;
    let markets = match files.get(LISTED_TOKENS) {
        None => saved.as_set(),
        Some(listed) => {
            let mut tokens = [genesis.tokens, borsh::from_slice::<Vec<Token>>(listed)?].concat();
            tokens.extend(decrees.iter().filter_map(|decree| match decree {
                Decree::ListToken(token) => Some(token.clone()),
                _ => None,
            }));
            saved.among(&Tokens::new(tokens))
        }
    };
    if markets.is_empty() {
        return Ok(());
    }
    // The check has told the operator that a copy with no time of its own is the one that counts.
    let set_at = saved.set_at.unwrap_or(Time(0) + SystemTime::UNIX_EPOCH.elapsed()?);
    for node in cluster.with_role(Role::Sequencer) {
        let file = RulesFile::beside(&cluster.node_dir(node).join(GENESIS), chain);
        file.offer(set_at, markets.clone())?;
    }
    Ok(())
}
