//! Whether a cluster takes trades. The page and `veil cluster status` both show this verdict.

use serde::Serialize;
use veil_api::ledger::LedgerStatus;
use veil_api::orders::TableStatus;
use veil_api::sequencer::SequencerStatus;
use veil_node::LOST_FINAL_BLOCKS;
use veil_protocol::{Refusal, RulesVersion, Unavailable};
use veil_replication::ALL_EMPTY;
use veil_rpc::Role;
use veil_rpc::release::NEWEST_LEVEL;

use crate::health::Health;
use crate::listing::Listed;

const NO_PINS: &str = "This chain lacks the sixth rules, so this release takes no trades on it.";

const NO_FLOORS: &str = "This chain lacks the seventh rules, so a restore could pay a ledger transaction \
    that was refused.";

const UPGRADE: &str = "Starting the latest rules cannot be undone. It stops every node, wallet, daemon \
    and auditor of an earlier release, and nothing counts those wallets for you. Once all have this \
    release, run `veil operator upgrade`.";

const AT_OLD_LEVEL: &str = "This cluster is at an earlier release's format level, and some fixes need \
    the newest. Raising it cannot be undone: nodes of 0.6.0 stop, and its wallets can no longer pay or \
    withdraw. Once every node and wallet runs this release, run `veil cluster raise-formats`.";

const LACKS_BOND: &str = "The next batch is so late that the bond cannot pay for it, so nothing \
                          settles. Run `veil operator bond AMOUNT`.";

const FREEZE_NEAR: &str = "A deposit or an exit has waited for over half of the exit delay. Trades \
                           are refused until it has settled, and the rollup freezes if it does not.";

#[derive(Serialize)]
pub struct Verdict {
    /// Whether it is `accepting`, and every exchange is `trading` too. `None` if that cannot be known.
    pub trading: Option<bool>,
    pub accepting: bool,
    /// Why trades are being refused.
    pub refusing: Option<String>,
    /// Whether those refusals will go on until the operator acts.
    #[serde(skip)]
    pub needs_operator: bool,
    pub exchanges: Vec<ExchangeStatus>,
    /// The orders that wait for the operator to decide a break. `None` if no sequencer leads.
    pub suspended_orders: Option<u64>,
    /// What the operator should mend, though it stops no new trade.
    pub warnings: Vec<String>,
}

/// Direct swaps go on without an exchange, so one that is dead does not show in `accepting`.
#[derive(Serialize)]
pub struct ExchangeStatus {
    pub name: String,
    /// Whether a member leads and the chain has the rules for orders, so that they can be placed.
    pub trading: bool,
    /// Why it is not `trading`, and what to do about that.
    pub trouble: Option<String>,
    #[serde(skip)]
    pub has_leader: bool,
    pub members: usize,
    /// The members that are down.
    pub down: Vec<String>,
}

impl Verdict {
    /// `leader` is the leading sequencer's status, if one leads.
    pub fn of(
        nodes: &[(Listed, Health)],
        leader: Option<&SequencerStatus>,
        table: Option<TableStatus>,
        ledger: Option<&LedgerStatus>,
        format_level: Option<u32>,
    ) -> Self {
        let gateways = nodes.iter().filter(|(node, _)| node.role == Role::Gateway);
        let gateways = Vec::from_iter(gateways.map(|(_, health)| health));
        let refusal = leader.and_then(|leader| leader.refusing.as_ref());
        let is_ready = |gateway: &&Health| gateway.up && gateway.waiting_for.is_none();
        let mut loss = witnessed_loss(nodes);
        let remedy = match refusal {
            Some(Refusal::Unavailable { cause: Unavailable::LedgerRolledBack, .. })
                if loss.is_some() =>
            {
                loss.take()
            }
            Some(refusal) => lasting_cause(refusal, ledger),
            None => loss.take_if(|_| leader.is_some() && !gateways.iter().any(is_ready)),
        };
        let remedy = empty_group(nodes).or(remedy);
        let refusing = match (leader, refusal) {
            (None, _) => remedy.clone().or(Some("no sequencer leads".into())),
            (_, Some(refusal)) => remedy.clone().or(Some(refusal.to_string())),
            _ if remedy.is_some() => remedy.clone(),
            // Only a gateway's own page can have a list with no gateway.
            _ if gateways.is_empty() => None,
            _ if gateways.iter().all(|gateway| !gateway.up) => Some("no gateway is up".into()),
            _ => (!gateways.iter().any(is_ready)).then(|| "no gateway is ready".into()),
        };
        let is_first_member =
            |node: &&Listed| node.role == Role::Exchange && node.group.as_ref() == Some(&node.name);
        let firsts = nodes.iter().map(|(node, _)| node).filter(is_first_member);
        let lacks = |rules| ledger.is_some_and(|ledger| ledger.charter.version() < rules);
        let exchanges = Vec::from_iter(firsts.map(|first| ExchangeStatus::of(first, nodes)));
        let suspended_orders = table.map(|table| table.suspended);
        let mut warnings =
            Vec::from_iter(suspended_orders.filter(|count| *count > 0).map(suspension));
        warnings.extend(loss);
        warnings
            .extend([Role::Ledger, Role::Sequencer].iter().filter_map(|it| minority(nodes, *it)));
        warnings.extend(leader.filter(|it| it.lacks_bond).map(|_| LACKS_BOND.into()));
        let old_rules = if lacks(RulesVersion::Sixth) { NO_PINS } else { NO_FLOORS };
        warnings.extend(lacks(RulesVersion::Seventh).then(|| format!("{old_rules} {UPGRADE}")));
        warnings.extend(format_level.filter(|it| *it < NEWEST_LEVEL).map(|_| AT_OLD_LEVEL.into()));
        warnings.extend(ledger.filter(|it| it.is_freeze_near).map(|_| FREEZE_NEAR.into()));
        Self {
            trading: Some(refusing.is_none() && exchanges.iter().all(|exchange| exchange.trading)),
            accepting: refusing.is_none(),
            refusing,
            needs_operator: remedy.is_some(),
            exchanges,
            suspended_orders,
            warnings,
        }
    }

    /// Whether the sequencers refuse trades because the chain lacks the sixth rules.
    pub fn awaits_rules(&self) -> bool {
        self.refusing == Some(Unavailable::NeedsUpgrade.to_string())
    }
}

impl ExchangeStatus {
    fn of(first: &Listed, nodes: &[(Listed, Health)]) -> Self {
        let members = nodes
            .iter()
            .filter(|(node, _)| node.role == Role::Exchange && node.group == first.group);
        let members = Vec::from_iter(members);
        let down = members.iter().filter(|(_, health)| !health.up);
        let down = Vec::from_iter(down.map(|(node, _)| node.name.clone()));
        let has_leader = members.iter().any(|(_, health)| health.leader);
        let trouble = if has_leader {
            None
        } else {
            let remedy = match &down[..] {
                [] => "`veil cluster status` lists what they wait for".into(),
                down => format!("start {}", down.join(", ")),
            };
            Some(format!("none of its {} members leads; {remedy}", members.len()))
        };
        Self {
            name: first.name.clone(),
            trading: trouble.is_none(),
            trouble: trouble
                .map(|trouble| format!("Exchange {} takes no orders: {trouble}", first.name)),
            has_leader,
            members: members.len(),
            down,
        }
    }
}

/// Names a group that is not new and has no data, with the remedy.
fn empty_group(nodes: &[(Listed, Health)]) -> Option<String> {
    let is_empty = |role| {
        let mut members = nodes.iter().filter(|(node, _)| node.role == role);
        members.any(|(_, health)| health.waiting_for.as_deref() == Some(ALL_EMPTY))
    };
    let (group, last_resort) = if is_empty(Role::Ledger) {
        ("ledger replica", "see docs/recovery.md")
    } else {
        is_empty(Role::Sequencer).then_some(("sequencer", "run `veil cluster rebuild`"))?
    };
    Some(format!(
        "every {group}'s data directory is empty, though the cluster is not new; mount or bring back \
         their disks, or {last_resort}"
    ))
}

/// The advice for a group of which some replicas run, but no majority.
fn minority(nodes: &[(Listed, Health)], role: Role) -> Option<String> {
    let members = Vec::from_iter(nodes.iter().filter(|(node, _)| node.role == role));
    let running = Vec::from_iter(members.iter().filter(|(_, health)| health.up));
    let (survivor, _) = running.first().filter(|_| running.len() <= members.len() / 2)?;
    running.iter().all(|(_, health)| !health.leader).then(|| {
        format!(
            "No majority of the {role} replicas is up. Start the others. If they are gone for good, \
             run `veil cluster recover --keep {}`.",
            survivor.name
        )
    })
}

/// Names the gateways and exchanges that miss final blocks. One with no proof stops only its own clients.
fn witnessed_loss(nodes: &[(Listed, Health)]) -> Option<String> {
    let objectors = nodes.iter().filter(|(node, health)| {
        matches!(node.role, Role::Gateway | Role::Exchange)
            && health.waiting_for.as_deref() == Some(LOST_FINAL_BLOCKS)
    });
    let names = Vec::from_iter(objectors.map(|(node, _)| node.name.as_str())).join(" and ");
    (!names.is_empty()).then(|| {
        format!("the base ledger has lost final blocks that {names} saw; see docs/recovery.md")
    })
}

fn suspension(count: u64) -> String {
    let orders = if count == 1 { "1 order is".into() } else { format!("{count} orders are") };
    format!(
        "{orders} suspended, because the sequencers stopped and cannot tell their disks from old \
         copies. An owner can run `veil wallet orders --resume ID`. After a planned stop with no reboot, \
         `veil operator orders resume` resumes them all, and `veil operator orders end` ends them."
    )
}

/// The cause of a refusal that no wait will end, with its remedy.
fn lasting_cause(refusal: &Refusal, ledger: Option<&LedgerStatus>) -> Option<String> {
    let Refusal::Unavailable { cause, .. } = refusal else { return None };
    let remedy = match cause {
        Unavailable::LedgerStalled if ledger?.settings.stalled => {
            return Some(
                "the ledger's admin has stalled it; run `veil ledger set --stalled false`".into(),
            );
        }
        Unavailable::WindingDown if ledger?.head.frozen => {
            return Some(
                "the rollup is frozen for good; owners leave with `veil wallet exit`".into(),
            );
        }
        Unavailable::WindingDown if !ledger?.charter.covers(ledger?.finalized.height) => {
            return Some("challenges have used up the receipt key's part of the bond, so it may be stolen; run `veil operator rotate-key receipt`".into());
        }
        Unavailable::WindingDown => {
            return Some("the operator's bond is used up; run `veil operator bond AMOUNT`".into());
        }
        Unavailable::NeedsUpgrade => return Some(cause.to_string()),
        Unavailable::NoFundsForPosts => "add to its account with `veil ledger fund AMOUNT`",
        Unavailable::NoRoom => "the leader's log says which, so free some",
        Unavailable::LedgerFull => "free space on the disks of its replicas",
        Unavailable::BehindLedger => "bring back the latest data, or run `veil cluster rebuild`",
        Unavailable::LedgerRolledBack => "bring back the latest data, or see docs/recovery.md",
        _ => return None,
    };
    Some(format!("{cause}; {remedy}"))
}
