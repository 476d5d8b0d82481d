//! Which lost replica goes to which machine of the hosts file.

use std::path::Path;

use anyhow::{Context, ensure};
use veil_rpc::Role;

use super::group::{Group, Survey};
use crate::cluster::dir::{ClusterDir, Node};
use crate::cluster::host::Host;
use crate::cluster::hosts::{self, Line};

pub(super) fn read(
    file: &Path,
    cluster: &ClusterDir,
    groups: &[Group],
) -> anyhow::Result<Vec<Line>> {
    ensure!(!cluster.is_local(), "a local cluster has only this machine, so leave out --hosts");
    let lines = hosts::read_lines(file)?;
    for Line { role, .. } in &lines {
        ensure!(
            groups.iter().any(|group| group.role() == *role),
            "{} has a {role} line, but no such replica is kept; list only the machines of the lost \
             replicas, and move other nodes afterwards with `veil cluster replace`",
            file.display()
        );
    }
    Ok(lines)
}

/// Each member that must move, with its `HOST[:PORT]`.
pub(super) fn assign(lines: &[Line], lost: &[&Survey]) -> anyhow::Result<Vec<(String, String)>> {
    let mut moves = Vec::new();
    for survey in lost {
        let (members, silent) = (Vec::from_iter(survey.members()), Vec::from_iter(survey.silent()));
        moves.extend(assign_in(survey.role(), lines, members, &silent)?);
    }
    Ok(moves)
}

/// A line that names a member's present place moves nobody, so a rerun finds nothing left to do.
fn assign_in(
    role: Role,
    lines: &[Line],
    mut unplaced: Vec<&Node>,
    silent: &[&Node],
) -> anyhow::Result<Vec<(String, String)>> {
    let mut lines = Vec::from_iter(lines.iter().filter(|line| line.role == role));
    // A line with a port can mean only one member, so those choose first.
    lines.sort_by_key(|line| line.port.is_none());
    lines.retain(|line| {
        let there = unplaced.iter().position(|node| is_at(node, line));
        there.map(|at| unplaced.remove(at)).is_none()
    });
    let mut movable = unplaced.iter().filter(|node| silent.iter().any(|it| it.name == node.name));
    let place = |line: &Line| {
        let port = line.port.map_or(String::new(), |port| format!(":{port}"));
        let host = format!("{}{port}", line.host);
        let node = movable.next().with_context(|| {
            format!("no lost {role} replica is left for {host}; a replica that answers stays where it is")
        })?;
        Ok((node.name.clone(), host))
    };
    lines.into_iter().map(place).collect()
}

fn is_at(node: &Node, line: &Line) -> bool {
    let place = node.url.as_ref().map(|url| Host::with_port(url.address()));
    matches!(place, Some(Ok((host, port))) if host.is(&line.host) && line.port.or(port) == port)
}
