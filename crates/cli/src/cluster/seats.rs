//! Gives new replicas their seats in a group, and vacates those of replicas that are removed.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use toml::Value;
use tonic::Code;
use veil_replication::Remainder;
use veil_rpc::{MEMBERS_MAX, Member, NodeUrl, Role, Stage};

use super::dir::{ClusterDir, Node};
use super::node_files::{group_of, read_config, set};
use crate::node::CONFIG;
use crate::settings;

pub(super) const REPLICATED: [Role; 2] = [Role::Ledger, Role::Sequencer];
/// It covers an election, and a new member's last steps to becoming a voter.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(10);
const REMOVAL_PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(200);

/// The group's seats once they hold just the listed replicas of `role`. The folders of the `added` do
/// not have theirs yet.
pub(super) fn roster(
    cluster: &ClusterDir,
    role: Role,
    added: &[Node],
) -> anyhow::Result<Vec<Member>> {
    let is_old = |node: &&Node| added.iter().all(|new| new.name != node.name);
    // Each is about to be edited, and none must be unless all can.
    cluster.nodes().iter().filter(is_old).try_for_each(|it| read_config(cluster, it).map(drop))?;
    let mut known = Vec::new();
    for node in cluster.with_role(role).filter(is_old) {
        known.push((node, group_of(cluster, node)?));
    }
    for (node, own) in &known {
        let has_left =
            |group: &veil_replication::Config| group.stages.get(own.member) == Some(&Stage::Left);
        ensure!(
            !known.iter().any(|(_, group)| has_left(group)),
            "the removal of {0} was not finished; first run `veil cluster remove` again, with {0} among its names",
            node.name
        );
    }
    // An interrupted run has rewritten the first folder if it has rewritten any.
    let (_, first) = known.first().context("the group has no member")?;
    let listed = known.iter().filter_map(|(node, _)| node.url.as_ref()).map(NodeUrl::address);
    ensure_seated(&first.roster(), listed)?;
    let addresses = Vec::from_iter(cluster.urls(role).iter().map(|url| url.address().to_owned()));
    let roster = reseat(first.roster(), &addresses);
    roster.with_context(|| format!("cannot add that {role}"))
}

/// A member that the group knows by another address would be taken for one that is to be removed.
fn ensure_seated<'a>(
    roster: &[Member],
    listed: impl IntoIterator<Item = &'a str>,
) -> anyhow::Result<()> {
    for address in listed {
        ensure!(
            roster.iter().any(|member| member.address == address),
            "cluster.toml has a replica at {address}, which is not among the `members` in its \
             group's {CONFIG} files; make them agree, and run this again"
        );
    }
    Ok(())
}

fn reseat(mut roster: Vec<Member>, addresses: &[String]) -> anyhow::Result<Vec<Member>> {
    ensure!(addresses.len() <= MEMBERS_MAX, "a group has at most {MEMBERS_MAX} members");
    for member in roster.iter_mut().filter(|member| !addresses.contains(&member.address)) {
        member.set_stage(Stage::Left);
    }
    // Callers know a seat by every address that it has had, so those that had one choose first.
    let seat_of = |roster: &[Member], address: &str| {
        roster.iter().position(|member| member.addresses().any(|had| had == address))
    };
    let mut addresses = addresses.to_vec();
    addresses.sort_by_key(|address| seat_of(&roster, address).is_none());
    for address in addresses {
        let vacant = roster.iter().position(|member| member.stage() == Stage::Left);
        let seat = seat_of(&roster, &address).or(vacant.filter(|_| roster.len() == MEMBERS_MAX));
        let newcomer = Member { stage: Stage::Joining.into(), ..Member::at(&address) };
        match seat.map(|seat| &mut roster[seat]) {
            None => roster.push(newcomer),
            Some(member) if member.stage() == Stage::Left => {
                *member =
                    Member { former: member.addresses().map(String::from).collect(), ..newcomer };
            }
            Some(member) => ensure!(
                member.address == address,
                "another member of the group has had {address}; use another port"
            ),
        }
    }
    Ok(roster)
}

/// Every node's configuration with `roster` in it. They are edited and not made anew, so that their
/// owner's settings stay.
pub(super) fn edited_configs(
    cluster: &ClusterDir,
    role: Role,
    roster: &[Member],
) -> anyhow::Result<Vec<toml::Table>> {
    let mut files = Vec::new();
    for node in cluster.nodes() {
        let mut file = read_config(cluster, node)?;
        let config =
            file.get_mut(node.role.name()).context("a configuration is of another role")?;
        if node.role == role {
            let mut group = group_of(cluster, node)?;
            group.set_roster(roster)?;
            let own = node.url.as_ref().map(NodeUrl::address);
            let seat = roster.iter().position(|member| Some(&*member.address) == own);
            set(config, "replication", "member", seat.context("it has no seat")? as u32)?;
            set(config, "replication", "members", Value::try_from(group.members)?)?;
            set(config, "replication", "former_addresses", group.former_addresses)?;
            set(config, "replication", "stages", Value::try_from(group.stages)?)?;
        } else if let Some(list) = config.get_mut(format!("{role}s")) {
            *list = Value::try_from(cluster.urls(role))?;
        }
        files.push(file);
    }
    Ok(files)
}

/// Writes `roster` into every folder.
pub(super) fn write(cluster: &ClusterDir, role: Role, roster: &[Member]) -> anyhow::Result<()> {
    for (node, file) in cluster.nodes().iter().zip(edited_configs(cluster, role, roster)?) {
        settings::write(&cluster.node_dir(node).join(CONFIG), &file)?;
    }
    let count = cluster.with_role(role).count();
    if count.is_multiple_of(2) {
        notice!(
            "warning: {count} {role} replicas bear no more failures than {}; add or remove one more",
            count - 1
        );
    }
    Ok(())
}

/// Fails unless [`vacate`] would work now, as another group may have been changed by the time that it runs.
pub(super) async fn ensure_majority(
    cluster: &ClusterDir,
    role: Role,
    roster: &[Member],
) -> anyhow::Result<()> {
    let (started, mut due) = (Instant::now(), None);
    while let Err(cause) = judge(cluster, role, roster, &mut due).await {
        ensure!(started.elapsed() < REFUSAL_PATIENCE, "nothing was removed, as {cause}");
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// `due` is the last entry that the leader had applied when it first agreed.
async fn judge(
    cluster: &ClusterDir,
    role: Role,
    roster: &[Member],
    due: &mut Option<u64>,
) -> Result<(), String> {
    let (urls, admin) = (cluster.urls(role), cluster.admin_identity());
    let asked = urls.iter().map(|url| veil_replication::check_removal(url, &admin, roster));
    let verdict = join_all(asked).await.into_iter().find_map(|answer| match answer {
        Ok(remainder) => Some(Ok(remainder)),
        Err(it) if it.code() == Code::FailedPrecondition => Some(Err(it.message().to_owned())),
        Err(_) => None,
    });
    let leaderless = || {
        format!(
            "no leader of the {role} replicas answers; bring a majority back, and finish any upgrade"
        )
    };
    let refusal = |cause: String| {
        format!("{cause}; remove the {role} replicas that are down, or bring them back")
    };
    let Remainder { voters, applied_index } = verdict.ok_or_else(leaderless)?.map_err(refusal)?;

    // A replica takes some seconds to notice that its disk hangs, so it must also show that it keeps up.
    let due = *due.get_or_insert(applied_index);
    let left = urls.iter().filter(|url| voters.iter().any(|voter| voter == url.address()));
    let statuses = join_all(left.map(|url| veil_replication::status_of(url, &admin))).await;
    let ready = statuses.iter().flatten().filter(|it| it.could_vote() && it.applied_index >= due);
    match (ready.count(), voters.len()) {
        (ready, voters) if voters == 0 || ready > voters / 2 => Ok(()),
        (ready, voters) => {
            Err(refusal(format!("only {ready} of the {voters} voters that would be left keep up")))
        }
    }
}

/// Returns once the running group has removed those that have left in `roster`.
pub(super) async fn vacate(
    cluster: &ClusterDir,
    role: Role,
    roster: &[Member],
) -> anyhow::Result<()> {
    let (urls, admin, started) = (cluster.urls(role), cluster.admin_identity(), Instant::now());
    loop {
        let orders = urls.iter().map(|url| veil_replication::remove_members(url, &admin, roster));
        for answer in join_all(orders).await {
            match answer {
                Ok(true) => return Ok(()),
                Err(refusal)
                    if refusal.code() == Code::FailedPrecondition
                        && started.elapsed() > REFUSAL_PATIENCE =>
                {
                    bail!(
                        "no {role} was removed, as {}; remove those that are down, or bring them back",
                        refusal.message()
                    )
                }
                _ => {}
            }
        }
        ensure!(
            started.elapsed() < REMOVAL_PATIENCE,
            "the {role} group has not finished the removal; see to what `veil cluster status` says of its replicas, and run this again"
        );
        tokio::time::sleep(POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(roster: Vec<Member>, hosts: &str) -> anyhow::Result<Vec<Member>> {
        reseat(roster, &Vec::from_iter(hosts.chars().map(String::from)))
    }

    #[test]
    fn a_group_that_knows_a_listed_replica_by_another_address_is_not_resized() {
        let roster = ["a", "proxy-of-b"].map(Member::at);
        assert!(ensure_seated(&roster, ["a"]).is_ok());
        let refusal = ensure_seated(&roster, ["a", "b"]).unwrap_err().to_string();
        assert!(refusal.contains("a replica at b,"), "{refusal}");
    }

    #[test]
    fn a_seat_is_used_again_only_by_its_own_address_or_once_all_have_been_used() {
        let shown = |roster: &[Member]| {
            String::from_iter(roster.iter().map(|member| match member.stage() {
                Stage::Left => "-",
                _ => &member.address,
            }))
        };
        let mut roster = vec![Member::at("a")];
        for (hosts, seats) in [("abcde", "abcde"), ("cdef", "--cdef"), ("cdefghb", "hbcdefg")] {
            roster = after(roster, hosts).unwrap();
            assert_eq!(shown(&roster), seats);
            assert_eq!(after(roster.clone(), hosts).unwrap(), roster);
        }
        assert!(after(roster.clone(), "cdefghbi").unwrap_err().to_string().contains("at most 7"));
        assert!(after(roster, "ha").unwrap_err().to_string().contains("has had a"));
    }
}
