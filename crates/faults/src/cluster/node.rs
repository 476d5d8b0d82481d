//! One `veil node` process. Faults on it are counted, so that scenarios can overlap.

use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use veil_rpc::{NodeUrl, Role};

use super::disk::run;
use super::held::Held;
use crate::files::now_ms;
use crate::record::NodeReport;

/// A node that has started again may need this long to be part of its group.
const REJOIN_MS: u64 = 3000;

pub(crate) struct Node {
    pub name: String,
    pub role: Role,
    /// Its own address, with no proxy in front.
    pub url: Option<NodeUrl>,
    pub dir: PathBuf,
    pub veil: PathBuf,
    pub env: Vec<(&'static str, OsString)>,
    pub process: Mutex<Process>,
}

#[derive(Default)]
pub(crate) struct Process {
    child: Option<Child>,
    kills: u32,
    pauses: u32,
    may_stop: bool,
    peak_mib: u64,
    troubles: Vec<String>,
    moved_to: Option<NodeUrl>,
    /// From each of its deaths until it has had time to rejoin.
    absences_ms: Vec<Range<u64>>,
}

impl Node {
    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// Its own address, after any moves.
    pub fn url_now(&self) -> Option<NodeUrl> {
        self.process.lock().moved_to.clone().or_else(|| self.url.clone())
    }

    pub fn move_to(&self, url: NodeUrl) {
        self.process.lock().moved_to = Some(url);
    }

    /// Starts it, unless it is running or a fault keeps it down.
    pub fn start(&self) {
        let mut process = self.process.lock();
        process.reap();
        if process.kills > 0 || process.child.is_some() {
            return;
        }
        if let Some(absence) = process.absences_ms.last_mut() {
            absence.end = now_ms() + REJOIN_MS;
        }
        match self.spawn() {
            Ok(child) => process.child = Some(child),
            Err(error) => process.troubles.push(format!("could not be started: {error}")),
        }
        if process.pauses > 0 {
            process.signal(Signal::STOP);
        }
    }

    /// Kills it, and starts it again afterwards.
    pub fn kill(&self) -> Held<'_> {
        self.kill_for_good();
        Held::until(|| {
            self.process.lock().kills -= 1;
            self.start();
        })
    }

    pub fn kill_for_good(&self) {
        let mut process = self.process.lock();
        process.kills += 1;
        process.end();
    }

    pub fn pause(&self) -> Held<'_> {
        let mut process = self.process.lock();
        process.pauses += 1;
        process.signal(Signal::STOP);
        Held::until(|| {
            let mut process = self.process.lock();
            process.pauses -= 1;
            if process.pauses == 0 {
                process.signal(Signal::CONT);
            }
        })
    }

    /// Lets it stop by itself, and starts it again afterwards if it did.
    pub fn allow_stop(&self) -> Held<'_> {
        self.process.lock().may_stop = true;
        Held::until(|| {
            self.start();
            self.process.lock().may_stop = false;
        })
    }

    /// Lets it stop by itself, for good.
    pub fn expect_stop(&self) {
        self.process.lock().may_stop = true;
    }

    pub fn is_running(&self) -> bool {
        let mut process = self.process.lock();
        process.reap();
        process.child.is_some()
    }

    /// The file that a running replica keeps in its machine's memory, and that a reboot would erase.
    pub fn memo(&self) -> Option<PathBuf> {
        let pid = self.process.lock().child.as_ref()?.id();
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?;
        let mut files = descriptors.flatten().filter_map(|entry| fs::read_link(entry.path()).ok());
        files.find(|file| file.parent() == Some(Path::new("/dev/shm")) && file.exists())
    }

    pub fn absences_ms(&self) -> Vec<Range<u64>> {
        self.process.lock().absences_ms.clone()
    }

    pub fn add_trouble(&self, trouble: String) {
        self.process.lock().troubles.push(trouble);
    }

    /// Kills it, and says how it fared.
    pub fn finish(&self) -> NodeReport {
        self.kill_for_good();
        let log = fs::read(self.dir.join("node.log")).unwrap_or_default();
        let process = self.process.lock();
        let mut troubles = process.troubles.clone();
        let log = String::from_utf8_lossy(&log);
        troubles.extend(log.lines().filter(|line| line.contains("panicked at")).map(Into::into));
        let has_data = fs::read_dir(self.data_dir()).is_ok_and(|mut files| files.next().is_some());
        if self.role == Role::Exchange && has_data {
            troubles.push("has stored data".into());
        }
        NodeReport { name: self.name.clone(), peak_mib: process.peak_mib, troubles }
    }

    fn spawn(&self) -> io::Result<Child> {
        let log = OpenOptions::new().create(true).append(true).open(self.dir.join("node.log"))?;
        let mut command = in_own_session(&self.veil);
        command.args(["node", "--config"]).arg(self.dir.join("node.toml")).envs(self.env.clone());
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()
    }
}

impl Process {
    fn signal(&self, signal: Signal) {
        // A child keeps its id until it is reaped, so this can reach no other process.
        if let Some(child) = &self.child {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    fn reap(&mut self) {
        if let Some(Ok(Some(status))) = self.child.as_mut().map(Child::try_wait) {
            self.child = None;
            self.absences_ms.push(now_ms()..u64::MAX);
            if !self.may_stop {
                self.troubles.push(format!("stopped by itself ({status})"));
            }
        }
    }

    fn end(&mut self) {
        self.reap();
        if let Some(mut child) = self.child.take() {
            self.absences_ms.push(now_ms()..u64::MAX);
            self.peak_mib = self.peak_mib.max(peak_mib(&child).unwrap_or(0));
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end();
    }
}

/// The kernel shares cores out by session, so on a busy machine a prover's low priority would
/// starve it in ours. The program still ends with the thread that started it. Without util-linux
/// it stays in our session.
pub(super) fn in_own_session(program: &Path) -> Command {
    fn wrapped(program: &Path) -> Command {
        let mut command = Command::new("setsid");
        command.args(["setpriv", "--pdeathsig", "KILL"]).arg(program);
        command
    }
    static WORKS: LazyLock<bool> = LazyLock::new(|| run(&mut wrapped("true".as_ref())).is_ok());
    if *WORKS { wrapped(program) } else { Command::new(program) }
}

fn peak_mib(child: &Child) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", child.id())).ok()?;
    let kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? >> 10)
}
