//! How a node is restarted: as a process of this machine, or by a command of the operator's.

use std::io;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tokio::time::timeout;

use super::dir::{ClusterDir, Node};
use super::host::Host;
use super::up::{POLL, START_PATIENCE};

/// How long the old process may go on answering, as after a command that does not wait for it.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) enum Control<'a> {
    /// The nodes are started with this program.
    Local(&'a Path),
    /// A line for the shell, with `{name}` and `{host}` in it.
    Command(&'a str),
}

impl Control<'_> {
    /// Fails unless each of `nodes` can be restarted by itself.
    pub fn check(self, cluster: &ClusterDir, nodes: &[&Node]) -> anyhow::Result<()> {
        let Self::Command(template) = self else {
            ensure!(
                cluster.is_local(),
                "this cluster's nodes are on other machines; say how to restart one, as in --exec \
                 'ssh {{host}} systemctl restart veil@{{name}}'"
            );
            return Ok(());
        };
        for node in nodes {
            let line = line_for(template, node)?;
            for other in cluster.nodes().iter().filter(|other| other.name != node.name) {
                ensure!(
                    line != line_for(template, other)?,
                    "the command is the same for {} and {}; put {{name}} in it",
                    node.name,
                    other.name
                );
            }
        }
        Ok(())
    }

    /// Starts a node that seems to be down. Returns once a process of it answers.
    pub async fn start(self, cluster: &ClusterDir, node: &Node) -> anyhow::Result<()> {
        self.replace_process(cluster, node, false).await
    }

    /// Returns once a new process of the running node answers.
    pub async fn restart(self, cluster: &ClusterDir, node: &Node) -> anyhow::Result<()> {
        self.replace_process(cluster, node, true).await
    }

    async fn replace_process(
        self,
        cluster: &ClusterDir,
        node: &Node,
        is_running: bool,
    ) -> anyhow::Result<()> {
        let name = &node.name;
        match self {
            Self::Local(veil) => {
                cluster.stop(node).await?;
                cluster.start(veil, node, true).await
            }
            Self::Command(template) => {
                let old = match process_of(node).await {
                    Err(error) if is_running => bail!("{name} no longer answers: {error}"),
                    answer => answer.ok(),
                };
                execute(&line_for(template, node)?).await?;
                let since = Instant::now();
                loop {
                    match process_of(node).await {
                        Ok(process) if Some(&process) != old.as_ref() => return Ok(()),
                        Ok(_) => ensure!(
                            since.elapsed() < STOP_PATIENCE,
                            "the command succeeded, but {name} still runs its old process"
                        ),
                        Err(error) => ensure!(
                            since.elapsed() < START_PATIENCE,
                            "the command succeeded, but {name} does not answer: {error}"
                        ),
                    }
                    tokio::time::sleep(POLL).await;
                }
            }
        }
    }
}

/// What tells one process of a node from the next. Every release has this metric.
async fn process_of(node: &Node) -> io::Result<String> {
    let metrics = veil_monitor::fetch(&node.monitor, "/metrics", None).await?.text;
    let started = metrics.lines().find(|line| line.starts_with("veil_start_time_seconds"));
    started.map(str::to_owned).ok_or_else(|| io::Error::other("it does not say when it started"))
}

/// A host has been parsed, and so has nothing that a shell would act on. A name may have been edited.
fn line_for(template: &str, node: &Node) -> anyhow::Result<String> {
    let name = &node.name;
    ensure!(
        name.starts_with(|it: char| it.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it)),
        "the name {name:?} cannot go into a command"
    );
    let host = Host::of(node)?.to_string();
    Ok(template.replace("{name}", name).replace("{host}", host.trim_matches(['[', ']'])))
}

/// Its output goes to standard error, which leaves standard output to the result.
async fn execute(line: &str) -> anyhow::Result<()> {
    let mut shell = tokio::process::Command::new("sh");
    shell.args(["-c", line]).stdin(Stdio::null()).stdout(std::io::stderr()).kill_on_drop(true);
    let ended = timeout(START_PATIENCE, shell.status()).await;
    let status = ended.with_context(|| format!("`{line}` does not return"))?;
    let status = status.context("cannot run sh")?;
    ensure!(status.success(), "`{line}` failed ({status})");
    Ok(())
}

#[cfg(test)]
mod tests {
    use veil_rpc::Role;

    use super::*;

    #[test]
    fn a_command_gets_a_bare_host_and_no_name_that_a_shell_would_act_on() {
        let line = |name: &str, monitor: &str| {
            let (name, monitor) = (name.into(), monitor.into());
            let node = Node { name, role: Role::Prover, url: None, monitor, joins: None };
            line_for("ssh {host} restart {name} {name}", &node).ok()
        };
        let expected = "ssh fd00::1 restart prover-0 prover-0";
        assert_eq!(line("prover-0", "[fd00::1]:7200").as_deref(), Some(expected));
        for (name, monitor) in [("a;b", "a:1"), ("-a", "a:1"), ("a", "$(b):1"), ("a", "-b:1")] {
            assert_eq!(line(name, monitor), None, "{name} {monitor}");
        }
    }
}
