//! A trader of the demo, who runs the same `veil wallet` commands that a user would.

use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;
use veil_load::DEFAULT_PATIENCE;

use crate::cluster::ClusterDir;

/// A small machine may refuse an order just after a fault.
const ATTEMPTS_MAX: u32 = 10;
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(super) struct Trader {
    name: &'static str,
    veil: PathBuf,
    cluster: PathBuf,
    wallet: PathBuf,
    passphrase: String,
    phrase: String,
}

impl Trader {
    /// Makes a wallet under `scratch`, with the program `veil`.
    pub async fn create(
        name: &'static str,
        veil: &Path,
        cluster: &ClusterDir,
        scratch: &Path,
    ) -> anyhow::Result<Self> {
        let mut trader = Self {
            name,
            veil: veil.into(),
            cluster: cluster.path().into(),
            wallet: scratch.join(name),
            passphrase: format!("{:032x}", rand::random::<u128>()),
            phrase: String::new(),
        };
        trader.phrase = text(&trader.json("new", "").await?, "phrase").into();
        Ok(trader)
    }

    /// Runs `command` until it is done, and shows it with its answer. A wallet takes the same
    /// command for a rerun if the last outcome was unknown, so nothing happens twice.
    pub async fn show(&self, command: &str) -> anyhow::Result<()> {
        let mut attempts = 0;
        loop {
            let output = self.run(command, "").await?;
            let is_done = output.status.success();
            let answer = if is_done { &output.stdout } else { &output.stderr };
            let answer = String::from_utf8_lossy(answer).trim_end().replace('\n', "\n        ");
            notice!("    {}$ veil wallet {command}\n        {answer}", self.name);
            if is_done {
                return Ok(());
            }
            attempts += 1;
            ensure!(attempts < ATTEMPTS_MAX, "{}'s `{command}` is not done", self.name);
            sleep(PAUSE).await;
        }
    }

    /// Waits until every trade in the history is final.
    pub async fn await_final(&self) -> anyhow::Result<()> {
        let started = Instant::now();
        loop {
            let history = self.json("history", "").await?;
            let mut trades = rows(&history, "history").filter(|row| row["kind"] == "trade");
            let Some(trade) = trades.find(|trade| trade["status"] != "final") else {
                return Ok(());
            };
            let status = text(trade, "status");
            ensure!(
                status == "receipted" && started.elapsed() < DEFAULT_PATIENCE,
                "a trade of {}'s is {status}, and not final",
                self.name
            );
            sleep(PAUSE).await;
        }
    }

    /// Restores the phrase in a new folder, which must hold `expected` beside FEE. Returns its balance.
    pub async fn restore(&self, expected: &str) -> anyhow::Result<Value> {
        let restored = Self { wallet: self.wallet.with_extension("restored"), ..self.clone() };
        restored.json("restore", &self.phrase).await?;
        let balance = restored.json("balance", "").await?;
        let tokens = rows(&balance, "balances").filter(|funds| funds["asset"] != "FEE");
        let held =
            tokens.map(|funds| format!("{} {}", text(funds, "amount"), text(funds, "asset")));
        let (name, held) = (self.name, Vec::from_iter(held).join(", "));
        ensure!(held == expected, "{name}'s restored wallet holds {held}, and not {expected}");
        notice!("    {name} holds {held}, which is what the trades add up to");
        Ok(balance)
    }

    async fn json(&self, verb: &str, input: &str) -> anyhow::Result<Value> {
        let output = self.run(&format!("{verb} --json"), input).await?;
        let cause = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{}'s `{verb}` failed: {}", self.name, cause.trim_end());
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    async fn run(&self, command: &str, input: &str) -> anyhow::Result<Output> {
        let mut child = tokio::process::Command::new(&self.veil)
            .arg("wallet")
            .args(command.split(' '))
            .arg("--wallet")
            .arg(&self.wallet)
            .arg("--cluster")
            .arg(&self.cluster)
            .env("VEIL_PASSPHRASE", &self.passphrase)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let mut stdin = child.stdin.take().context("the wallet takes no input")?;
        stdin.write_all(input.as_bytes()).await?;
        drop(stdin);
        Ok(child.wait_with_output().await?)
    }
}

fn rows<'a>(answer: &'a Value, list: &str) -> impl Iterator<Item = &'a Value> + use<'a> {
    answer[list].as_array().into_iter().flatten()
}

fn text<'a>(row: &'a Value, field: &str) -> &'a str {
    row[field].as_str().unwrap_or_default()
}
