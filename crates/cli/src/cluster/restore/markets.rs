//! Bringing the markets' rules back before any node starts.

use std::time::{Duration, SystemTime};

use veil_backup::{Files, Moment};
use veil_chain::Decree;
use veil_market::Time;
use veil_protocol::Token;
use veil_rpc::Role;
use veil_sequencer::RulesFile;

use crate::cluster::backup::{LISTED_TOKENS, made_at};
use crate::cluster::dir::{ClusterDir, GENESIS};
use crate::cluster::market_rules::{SavedRules, Tokens};

/// Gives each sequencer's folder the directory's rules. The `decrees` are those after the backup.
pub fn hand_rules(
    cluster: &ClusterDir,
    files: &Files,
    moment: &Moment,
    decrees: &[Decree],
) -> anyhow::Result<()> {
    let (saved, genesis) = (SavedRules::read(&cluster.market_rules_path())?, cluster.genesis()?);
    let chain = genesis.rules().chain;
    let mut markets = match files.get(LISTED_TOKENS) {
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
    // A copy with no time must pass for just later than the backup. The clock that dated that may be
    // wrong, so only its halts are handed over. The restore's last step logs the rest.
    markets.retain(|rules| rules.halted || saved.set_at.is_some());
    if markets.is_empty() {
        return Ok(());
    }
    let after_backup = SystemTime::now().min(made_at(moment) + Duration::from_secs(1));
    let set_at =
        saved.set_at.unwrap_or(Time(0) + after_backup.duration_since(SystemTime::UNIX_EPOCH)?);
    for node in cluster.with_role(Role::Sequencer) {
        let file = RulesFile::beside(&cluster.node_dir(node).join(GENESIS), chain);
        file.offer(set_at, markets.clone())?;
    }
    Ok(())
}
