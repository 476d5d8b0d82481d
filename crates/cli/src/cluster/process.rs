//! Starting and stopping the nodes of a local cluster.

use std::ffi::OsStr;
use std::fs::{File, OpenOptions};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::dir::{ClusterDir, Node};
use crate::node::{CONFIG, pid_file};

const FIRST_AFTER_STDERR: i32 = 3;
const POLL: Duration = Duration::from_millis(20);
const GRACE: Duration = Duration::from_secs(10);
const KILL_PATIENCE: Duration = Duration::from_secs(30);

impl ClusterDir {
    /// The node's process, if it is running on this machine.
    pub fn pid(&self, node: &Node) -> Option<u32> {
        pid_file::holder(&self.node_dir(node))
    }

    /// Whether the node is known not to run. Only the processes of a local cluster can be seen.
    pub(super) fn has_stopped(&self, node: &Node) -> bool {
        self.is_local() && self.pid(node).is_none()
    }

    pub fn log_path(&self, node: &Node) -> PathBuf {
        self.node_dir(node).join("node.log")
    }

    /// Runs the node with the program `veil`, unless it is running. A detached node has its own
    /// process group, so that it outlives the terminal.
    pub async fn start(&self, veil: &Path, node: &Node, detach: bool) -> anyhow::Result<()> {
        let config = self.node_dir(node).join(CONFIG);
        self.launch(veil, node, &["node".as_ref(), "--config".as_ref(), config.as_ref()], detach)
            .await
    }

    pub(super) async fn launch(
        &self,
        veil: &Path,
        node: &Node,
        arguments: &[&OsStr],
        detach: bool,
    ) -> anyhow::Result<()> {
        self.ensure_local()?;
        // A killed process keeps its lock until its memory is freed, and the new one waits for that.
        let is_running = || self.pid(node).is_some_and(|pid| !is_killed(pid));
        if is_running() {
            return Ok(());
        }
        let log: File = OpenOptions::new().create(true).append(true).open(self.log_path(node))?;
        let mut command = Command::new(veil);
        command.args(arguments);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        if detach {
            command.process_group(0);
        }
        // A lock or a pipe that our caller left open would otherwise be held for the node's life.
        close_fds::set_fds_cloexec_threadsafe(FIRST_AFTER_STDERR, &[]);
        let mut child = tokio::process::Command::from(command)
            .spawn()
            .with_context(|| format!("cannot run {}", veil.display()))?;
        // Until the child has the lock, the pid is none or that of its killed forerunner.
        let own = child.id();
        while self.pid(node) != own {
            if child.try_wait()?.is_some() {
                // It may have lost the lock to a node that another command started meanwhile.
                return if is_running() { Ok(()) } else { Err(self.stopped(node)) };
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    /// Asks the node to stop, and kills it if it has not within ten seconds.
    pub async fn stop(&self, node: &Node) -> anyhow::Result<()> {
        self.signal(node, Signal::TERM)?;
        // A paused process handles no signal until it runs again.
        self.signal(node, Signal::CONT)?;
        if self.ended_within(node, GRACE).await { Ok(()) } else { self.kill(node).await }
    }

    /// Ends the node as a crash would.
    pub async fn kill(&self, node: &Node) -> anyhow::Result<()> {
        self.signal(node, Signal::KILL)?;
        ensure!(self.ended_within(node, KILL_PATIENCE).await, "{} does not end", node.name);
        Ok(())
    }

    /// Stops every node, and keeps the data.
    pub async fn down(&self) -> anyhow::Result<()> {
        futures::future::join_all(
            self.nodes().iter().chain(&self.maker()).map(|node| self.stop(node)),
        )
        .await
        .into_iter()
        .collect()
    }

    /// Does nothing if the node is not running.
    pub fn signal(&self, node: &Node, signal: Signal) -> anyhow::Result<()> {
        self.ensure_local()?;
        let Some(pid) = self.pid(node).and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else {
            return Ok(());
        };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => bail!("cannot signal {}: {error}", node.name),
        }
    }

    /// The error for a node that should be running, with the last line of its log.
    pub(super) fn stopped(&self, node: &Node) -> anyhow::Error {
        let path = self.log_path(node);
        let log = std::fs::read_to_string(&path).unwrap_or_default();
        anyhow::anyhow!(
            "{} stopped; {} ends with: {}",
            node.name,
            path.display(),
            log.lines().last().unwrap_or("nothing")
        )
    }

    async fn ended_within(&self, node: &Node, patience: Duration) -> bool {
        let started = Instant::now();
        while self.pid(node).is_some() && started.elapsed() < patience {
            tokio::time::sleep(POLL).await;
        }
        self.pid(node).is_none()
    }

    pub(super) fn ensure_local(&self) -> anyhow::Result<()> {
        ensure!(
            self.manifest.local,
            "this cluster's nodes are on other machines; run `veil node --config FILE` there"
        );
        Ok(())
    }
}

/// Whether the process has been sent `SIGKILL`, or has gone.
fn is_killed(pid: u32) -> bool {
    const SIGKILL_BIT: u64 = 1 << 8;
    let Ok(status) = std::fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    let mut pending = status.lines().filter_map(|line| line.strip_prefix("ShdPnd:"));
    pending.any(|mask| u64::from_str_radix(mask.trim(), 16).is_ok_and(|it| it & SIGKILL_BIT != 0))
}
