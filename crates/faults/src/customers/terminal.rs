//! One directory of a wallet, driven through the command line and killed at random.

use std::collections::HashMap;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, POLL};
use crate::record::{Outcome, Printed};

const PASSPHRASE: &str = "fault harness";
const KILLS_MAX: u32 = 3;
/// For a command that has not been timed yet.
const FIRST_GUESS: Duration = Duration::from_millis(500);

pub(super) struct Terminal<'a> {
    cluster: &'a Cluster,
    dir: PathBuf,
    rng: StdRng,
    /// The quickest run of any command, which is spent on the passphrase before anything is sent.
    start_up: Duration,
    /// How long each command last took.
    took: HashMap<String, Duration>,
}

/// How a command ended, and what that took.
pub(super) struct Ending {
    pub printed: Printed<String>,
    pub kills: u32,
}

impl<'a> Terminal<'a> {
    pub async fn restore(
        cluster: &'a Cluster,
        dir: PathBuf,
        phrase: &str,
        rng: StdRng,
    ) -> Result<Self> {
        let (terminal, began) = (
            Self { cluster, dir, rng, start_up: FIRST_GUESS, took: HashMap::new() },
            Instant::now(),
        );
        let mut restore = terminal.spawn("restore")?;
        restore.stdin.take().context("it has no input")?.write_all(phrase.as_bytes()).await?;
        let output = restore.wait_with_output().await?;
        ensure!(output.status.success(), "restore: {}", String::from_utf8_lossy(&output.stderr));
        Ok(Self { start_up: began.elapsed(), ..terminal })
    }

    /// Runs `line` until it ends in some other way than unknown, as the manual says to. Most commands
    /// are killed on the way, and some have another command between their runs.
    pub async fn see_through(&mut self, line: &str) -> Result<Ending> {
        let (began, mut kills) = (Instant::now(), 0);
        loop {
            let kill_after =
                (kills < KILLS_MAX && self.rng.random_ratio(2, 3)).then(|| self.aim(line));
            let printed = self.run(line, kill_after).await?;
            if printed.outcome != Outcome::Unknown || began.elapsed() > self.patience() {
                return Ok(Ending { printed, kills });
            }
            kills += u32::from(kill_after.is_some());
            if self.rng.random_ratio(1, 3) {
                let other = if self.rng.random() { "balance" } else { "orders" };
                self.run(other, None).await?;
            }
        }
    }

    /// Repeats a command that changes nothing until it is done.
    pub async fn look(&mut self, line: &str) -> Result<Printed<String>> {
        let began = Instant::now();
        loop {
            let printed = self.run(line, None).await?;
            if printed.outcome == Outcome::Done || began.elapsed() > self.patience() {
                return Ok(printed);
            }
            sleep(POLL).await;
        }
    }

    pub async fn run(
        &mut self,
        line: &str,
        kill_after: Option<Duration>,
    ) -> Result<Printed<String>> {
        let (began, mut child) = (Instant::now(), self.spawn(line)?);
        // A history does not fit a pipe.
        let (mut pipe, mut text) = (child.stdout.take().context("it has no output")?, Vec::new());
        let reading = tokio::spawn(async move { pipe.read_to_end(&mut text).await.map(|_| text) });
        if timeout(kill_after.unwrap_or(self.patience()), child.wait()).await.is_ok() {
            self.start_up = self.start_up.min(began.elapsed());
            self.took.insert(verb(line).into(), began.elapsed());
        } else {
            child.start_kill()?;
        }
        let output = child.wait_with_output().await?;
        // A command that is killed after it has printed has still reported its outcome.
        let json: Value = serde_json::from_slice(&reading.await??).unwrap_or_default();
        let outcome = match (output.status.code(), json["error"]["kind"].as_str()) {
            (Some(0) | None, None) if !json.is_null() => Outcome::Done,
            (Some(1) | None, Some("refused")) => Outcome::Refused,
            (Some(1) | None, Some("failed")) => Outcome::Failed,
            (Some(3), Some("unknown")) | (None, _) => Outcome::Unknown,
            _ => anyhow::bail!(
                "`{line}` gave {}: {}",
                output.status,
                String::from_utf8_lossy(&output.stderr)
            ),
        };
        Ok(Printed::of(outcome, &json))
    }

    pub fn patience(&self) -> Duration {
        self.cluster.patience()
    }

    /// A moment between the end of its start-up and a little after its usual end.
    fn aim(&mut self, line: &str) -> Duration {
        let usual = self.took.get(verb(line)).copied().unwrap_or(self.start_up + FIRST_GUESS);
        let working = usual.saturating_sub(self.start_up);
        self.start_up + working.mul_f64(self.rng.random_range(0.0..1.1))
    }

    fn spawn(&self, line: &str) -> Result<Child> {
        let mut command = self.cluster.veil();
        command.arg("wallet").args(line.split(' ')).arg("--json").arg("--wallet").arg(&self.dir);
        command.args(self.cluster.wallet_flags());
        command.env("VEIL_PASSPHRASE", PASSPHRASE);
        command.current_dir(self.dir.parent().context("a wallet is in a folder")?);
        Ok(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?)
    }
}

fn verb(line: &str) -> &str {
    line.split_once(' ').map_or(line, |(verb, _)| verb)
}
