//! All that a recovery may give up. A dry run prints it, and `--yes` does nothing else. Pure.

use std::fmt;

use anyhow::{bail, ensure};
use veil_rpc::Role;

use super::moves::{self, Move};
use super::survey::{Member, Survey};
use crate::cluster::dir::Node;
use crate::cluster::hosts::Line;
use crate::cluster::rebuild::GIVEN_UP as REBUILD_GIVES_UP;

const SEQUENCERS_GIVE_UP: &str = "\
The sequencers go on from the newest data among those that answer. A receipt that none of them has is lost,
unless it is on the ledger. Its notes then stay with their owners, and it can be challenged at the bond's
cost. A replica that led until the loss has every receipt, and one that followed may lack the last ones.
Every open order ends, and trades are refused for about ten blocks.";

const LEDGER_GIVES_UP: &str = "\
The ledger goes on from the newest data among the replicas that answer. A block that none of them has is
lost, with its transactions. A replica that led until the loss has every block, and one that followed may
lack the last ones. If a final block is lost, trading stays shut until you decide what to do.";

const OTHER_DISKS: &str = "\
Every disk that takes no part counts as empty from then on. If a lost machine can be brought back, start
it instead, which gives up nothing.";

const CUT_OFF: &str = "\
Silence is no proof that they are off. If they are only cut off, they go on as a second cluster until the
links are back, and whatever they have promised meanwhile can be lost.";

/// What the operator has asked for.
pub(super) struct Request<'a> {
    pub nodes: &'a [Node],
    pub kept: &'a [&'a Node],
    pub hosts: &'a [Line],
    pub is_local: bool,
    /// The groups of a local cluster with stopped replicas, which only a run that goes ahead starts.
    pub unstarted: &'a [Role],
}

pub(super) struct Plan {
    /// The groups to revive, in this order.
    pub lost: Vec<Survey>,
    pub moves: Vec<Move>,
    /// Whether sequencers that the ledger has left behind are rebuilt.
    pub may_rebuild: bool,
    pub are_sequencers_empty: bool,
    is_local: bool,
}

impl Plan {
    /// From a survey of each replicated group.
    pub fn of(request: &Request, surveys: Vec<Survey>) -> anyhow::Result<Self> {
        let kept_of = |role| request.kept.iter().find(|node| node.role == role);
        let mut plan = Self {
            lost: Vec::new(),
            moves: Vec::new(),
            may_rebuild: kept_of(Role::Sequencer).is_some(),
            are_sequencers_empty: false,
            is_local: request.is_local,
        };
        for survey in surveys.into_iter().filter(|survey| !survey.serves()) {
            let role = survey.role;
            match kept_of(role) {
                Some(kept) => {
                    let moves = moves::assign(request.hosts, request.nodes, &survey)?;
                    let has_hosts = request.hosts.iter().any(|line| line.role == role);
                    if let Some(cause) = survey.objection(&kept.name, !moves.is_empty(), has_hosts)
                    {
                        bail!("nothing was changed, as {cause}\n{survey}");
                    }
                    plan.moves.extend(moves);
                    plan.lost.push(survey);
                }
                None if role == Role::Sequencer && survey.is_all_empty() => {
                    (plan.may_rebuild, plan.are_sequencers_empty) = (true, true);
                }
                // The recovery would end in a cluster that takes no trades.
                None => ensure!(
                    survey.has_leader() || request.unstarted.contains(&role),
                    "nothing was changed, as no {role} replica leads either; start those, or add \
                     --keep for one of them\n{survey}"
                ),
            }
        }
        // The sequencers take no trades without the ledger, so that comes first.
        plan.lost.sort_by_key(|survey| survey.role != Role::Ledger);
        Ok(plan)
    }

    /// The members of the lost groups that are `wanted`.
    pub fn names(&self, wanted: fn(&Member) -> bool) -> Vec<String> {
        self.lost.iter().flat_map(|survey| survey.names(wanted)).collect()
    }
}

/// Each line ends with a line break.
impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for survey in &self.lost {
            let is_ledger = survey.role == Role::Ledger;
            writeln!(
                f,
                "{survey}\n{}",
                if is_ledger { LEDGER_GIVES_UP } else { SEQUENCERS_GIVE_UP }
            )?;
        }
        if self.are_sequencers_empty {
            writeln!(f, "Every sequencer is empty, so they are rebuilt.\n{REBUILD_GIVES_UP}")?;
        } else if self.may_rebuild {
            writeln!(f, "If the ledger has batches that the sequencers lack, they are rebuilt.")?;
            writeln!(f, "{REBUILD_GIVES_UP}")?;
        }
        if !self.lost.is_empty() {
            writeln!(f, "{OTHER_DISKS}")?;
        }
        let moves = |name: &String| self.moves.iter().any(|it| it.name == *name);
        let (mut off, awaited): (Vec<_>, Vec<_>) =
            self.names(Member::is_awaited).into_iter().partition(moves);
        off.extend(self.names(Member::is_given_up));
        off.sort();
        if !self.is_local && !off.is_empty() {
            let off = off.join(", ");
            writeln!(
                f,
                "With --yes you confirm that the lost machines of {off} are switched off."
            )?;
            writeln!(f, "{CUT_OFF}")?;
        }
        for name in awaited {
            writeln!(
                f,
                "{name} has shown its data to this command, which therefore waits for it. If its disk \
                 is gone, start it empty, or give it a new machine with --hosts."
            )?;
        }
        self.moves.iter().try_for_each(|Move { name, host }| writeln!(f, "{name} moves to {host}."))
    }
}
