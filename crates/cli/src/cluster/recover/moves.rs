//! Which lost replica goes to which machine of the hosts file.

use std::path::Path;

use anyhow::{Context, ensure};

use super::survey::{Member, Survey};
use crate::cluster::dir::{ClusterDir, Node};
use crate::cluster::host::Host;
use crate::cluster::hosts::{self, Line};

pub(super) struct Move {
    pub name: String,
    /// `HOST[:PORT]`
    pub host: String,
}

pub(super) fn read(file: &Path, cluster: &ClusterDir, kept: &[&Node]) -> anyhow::Result<Vec<Line>> {
    ensure!(!cluster.is_local(), "a local cluster has only this machine, so leave out --hosts");
    let lines = hosts::read_lines(file)?;
    for Line { role, .. } in &lines {
        ensure!(
            kept.iter().any(|node| node.role == *role),
            "{} has a {role} line, but no such replica is kept; list only the machines of the lost \
             replicas, and move other nodes afterwards with `veil cluster replace`",
            file.display()
        );
    }
    Ok(lines)
}

/// The members that must move. A line that names a member's present place moves nobody, so a rerun finds
/// nothing left to do.
pub(super) fn assign(lines: &[Line], nodes: &[Node], survey: &Survey) -> anyhow::Result<Vec<Move>> {
    let role = survey.role;
    let mut unplaced = Vec::from_iter(nodes.iter().filter(|node| node.role == role));
    let mut lines = Vec::from_iter(lines.iter().filter(|line| line.role == role));
    // A line with a port can mean only one member, so those choose first.
    lines.sort_by_key(|line| line.port.is_none());
    lines.retain(|line| {
        let there = unplaced.iter().position(|node| is_at(node, line));
        there.map(|at| unplaced.remove(at)).is_none()
    });
    // One that has shown its data may only be restarting, so it comes last.
    let silent =
        [Member::is_given_up, Member::is_awaited].map(|wanted| survey.names(wanted)).concat();
    let mut movable = silent.into_iter().filter(|name| unplaced.iter().any(|it| it.name == *name));
    let place = |line: &Line| {
        let port = line.port.map_or(String::new(), |port| format!(":{port}"));
        let host = format!("{}{port}", line.host);
        let name = movable.next().with_context(|| {
            format!("no lost {role} replica is left for {host}; a replica that answers stays where it is")
        })?;
        Ok(Move { name, host })
    };
    lines.into_iter().map(place).collect()
}

fn is_at(node: &Node, line: &Line) -> bool {
    let place = node.url.as_ref().map(|url| Host::with_port(url.address()));
    matches!(place, Some(Ok((host, port))) if host.is(&line.host) && line.port.or(port) == port)
}
