//! The markets' rules for a log that is new or from a backup.
//!
//! A member that was down for a change has an old file. But a majority applied the latest change,
//! so the rules that most members have saved are the latest.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use veil_api::exchange::Rules;
use veil_api::exchange::proto::SavedRulesRequest;
use veil_api::exchange::proto::exchange_client::ExchangeClient;
use veil_rpc::{Identity, Route};

use super::{ASK_AGAIN, Member, ORIGINALS_PATIENCE};
use crate::engine::Command;
use crate::saved_rules::SavedRules;

impl Member {
    /// They lift no halt that the log has.
    pub(super) async fn lost_rules(&self, own: &SavedRules) -> Vec<Command> {
        let (routes, others) = (self.replica.members(), self.replica.others());
        let asking = others.into_iter().map(|it| saved_by(&routes[it], &self.identity));
        let mut votes = own.all().to_vec();
        let answers = FuturesUnordered::from_iter(asking).take_until(sleep(ORIGINALS_PATIENCE));
        votes.extend(answers.concat().await);
        let engine = &self.shared.state.lock().engine;
        let keep_halt = |rules: Rules| {
            let logged = engine.rules(rules.market);
            Rules { halted: rules.halted || logged.is_some_and(|it| it.halted), ..rules }
        };
        let latest = ranked(&votes).into_iter().map(keep_halt);
        let latest = latest.fold(SavedRules::default(), SavedRules::with);
        latest.changes().map(Command::ChangeRules).collect()
    }
}

async fn saved_by(member: &Route, own: &Identity) -> Vec<Rules> {
    let ask = async || {
        let mut member = ExchangeClient::new(member.channel(Some(own)).ok()?);
        let reply = member.get_saved_rules(SavedRulesRequest {}).await.ok()?;
        borsh::from_slice(&reply.get_ref().rules).ok()
    };
    loop {
        match ask().await {
            Some(rules) => return rules,
            None => sleep(ASK_AGAIN).await,
        }
    }
}

/// Those with the most votes come last. In a tie, as when a member is silent, a halt does.
fn ranked(votes: &[Rules]) -> Vec<Rules> {
    let mut ranked = votes.to_vec();
    ranked
        .sort_by_cached_key(|rules| (votes.iter().filter(|it| *it == rules).count(), rules.halted));
    ranked
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::Market;
    use veil_protocol::Asset;

    use super::*;

    #[test]
    fn the_rules_that_most_members_have_saved_win_and_in_a_tie_a_halt_does() {
        let open = Rules::usual(Market { base: Asset(2), quote: Asset(1) }, [8, 6]);
        let halted = Rules { halted: true, ..open };
        let is_halted = |votes: &[Rules]| ranked(votes).last().unwrap().halted;
        assert!(is_halted(&[open, halted, halted]) && is_halted(&[halted, halted, open]));
        assert!(!is_halted(&[halted, open, open]) && !is_halted(&[open, open, halted]));
        assert!(is_halted(&[open, halted]) && is_halted(&[halted, open]));
    }
}
