//! One phrase on two devices and perhaps a daemon, and a note of every command that it is given.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tokio::time::{Instant, sleep};
use veil_protocol::{Address, Genesis};
use veil_wallet::Phrase;

use super::terminal::{Ending, Terminal};
use crate::cluster::{Cluster, POLL};
use crate::daemon::{Daemon, Directory};
use crate::files::now_ms;
use crate::probes::Probes;
use crate::record::{Asked, Asset, Command, Outcome, Owner, Printed, View};

/// Every customer's commands, in the order that they ended.
pub(crate) type Log = Mutex<Vec<Command<String>>>;

pub(super) struct Customer<'a> {
    pub owner: Owner,
    pub account: Address,
    pub devices: [Device<'a>; 2],
    phrase: String,
    daemon: Option<Daemon>,
}

pub(super) struct Device<'a> {
    owner: Owner,
    terminal: Terminal<'a>,
    rng: StdRng,
    log: &'a Log,
    /// Where its commands with request ids are in the log.
    named: Vec<usize>,
}

/// One of the chain's test tokens, which have no decimals.
#[derive(Clone)]
pub(super) struct Token {
    pub symbol: String,
    pub asset: Asset,
}

impl Token {
    pub fn new(genesis: &Genesis, number: u64) -> Self {
        let symbol = format!("T{number}");
        Self { asset: genesis.asset(&symbol).expect("the chain has the test tokens").0, symbol }
    }
}

impl<'a> Customer<'a> {
    pub async fn new(
        cluster: &'a Cluster,
        probes: &Probes,
        dir: &Path,
        log: &'a Log,
        rng: &mut StdRng,
    ) -> Result<Self> {
        let phrase = Phrase::generate();
        let account = Address(phrase.seed().account_key().public());
        let (owner, phrase) = (probes.enrol(&phrase), phrase.to_string());
        let mut device = async |name: &str| {
            let [aiming, rng] = [(); 2].map(|()| StdRng::seed_from_u64(rng.random()));
            let dir = dir.join(format!("{owner}-{name}"));
            let terminal = Terminal::restore(cluster, dir, &phrase, aiming).await?;
            anyhow::Ok(Device { owner, terminal, rng, log, named: Vec::new() })
        };
        let devices = [device("laptop").await?, device("phone").await?];
        Ok(Self { owner, account, devices, phrase, daemon: None })
    }

    pub async fn start_daemon(&mut self, cluster: &Cluster, dir: &Path) -> Result<()> {
        let directory = Directory { cluster, path: dir.join(format!("{}-daemon", self.owner)) };
        directory.run("restore", &self.phrase).await?;
        self.daemon = Some(directory.serve().await?);
        Ok(())
    }

    /// Has the daemon run a command.
    pub async fn call(&self, path: &str, mut body: Value, asked: Asked) -> Result<Printed<String>> {
        body["request_id"] = rand::random::<u64>().to_string().into();
        self.ask_daemon(&format!("POST {path}"), &body, asked, |_| true).await
    }

    pub async fn look_at_fills(&self) -> Result<()> {
        let asked = Asked::Glance(View::Fills);
        self.ask_daemon("GET /fills", &Value::Null, asked, |it| it.up_to_date).await.map(drop)
    }

    /// Repeats the call until it has an outcome that is `whole`.
    async fn ask_daemon(
        &self,
        call: &str,
        body: &Value,
        asked: Asked,
        whole: impl Fn(&Printed<String>) -> bool,
    ) -> Result<Printed<String>> {
        let (daemon, device) =
            (self.daemon.as_ref().context("it has no daemon")?, &self.devices[0]);
        let (sent_ms, given_up) = (now_ms(), Instant::now() + device.terminal.patience());
        let printed = loop {
            let (status, json) = daemon.call(call, body).await?;
            let outcome = match status {
                200 if whole(&Printed::of(Outcome::Done, &json)) => Outcome::Done,
                200 | 503 | 504 => Outcome::Unknown,
                409 => Outcome::Refused,
                _ => Outcome::Failed,
            };
            if outcome != Outcome::Unknown || Instant::now() > given_up {
                break Printed::of(outcome, &json);
            }
            sleep(POLL).await;
        };
        device.note(format!("{call} {body}"), asked, sent_ms, 0, &printed);
        Ok(printed)
    }

    pub fn any_device(&mut self, rng: &mut StdRng) -> &mut Device<'a> {
        &mut self.devices[rng.random_range(0..2)]
    }
}

impl Device<'_> {
    /// Gives a command that moves money, half the time under a request id.
    pub async fn give(&mut self, line: &str, asked: Asked) -> Result<Printed<String>> {
        let id = self.rng.random::<bool>().then(|| self.rng.random::<u64>());
        let line = id.map_or(line.into(), |id| format!("{line} --request-id {id:x}"));
        let sent_ms = now_ms();
        let Ending { printed, kills } = self.terminal.see_through(&line).await?;
        let at = self.note(line, asked, sent_ms, kills, &printed);
        if id.is_some() && matches!(printed.outcome, Outcome::Done | Outcome::Refused) {
            self.named.push(at);
        }
        Ok(printed)
    }

    /// Gives it anew after each refusal. One that stays unknown is left for the checks to report.
    pub async fn insist(&mut self, line: &str, asked: Asked) -> Result<()> {
        let given_up = Instant::now() + self.terminal.patience();
        loop {
            let Printed { outcome, message, .. } = self.give(line, asked.clone()).await?;
            if matches!(outcome, Outcome::Done | Outcome::Unknown) {
                return Ok(());
            }
            ensure!(Instant::now() < given_up, "`{line}` is never done: {message:?}");
            sleep(POLL).await;
        }
    }

    pub async fn look(&mut self, line: &str, asked: Asked) -> Result<()> {
        let sent_ms = now_ms();
        let printed = self.terminal.look(line).await?;
        self.note(line.into(), asked, sent_ms, 0, &printed);
        Ok(())
    }

    /// Runs each command that had a request id once more.
    pub async fn ask_again(&mut self) -> Result<()> {
        for at in std::mem::take(&mut self.named) {
            let line = self.log.lock()[at].line.clone();
            let later = self.terminal.run(&line, None).await?;
            self.log.lock()[at].later = Some(later);
        }
        Ok(())
    }

    fn note(
        &self,
        line: String,
        asked: Asked,
        sent_ms: u64,
        kills: u32,
        printed: &Printed<String>,
    ) -> usize {
        let (owner, ended_ms, printed, mut log) =
            (self.owner, now_ms(), printed.clone(), self.log.lock());
        log.push(Command { owner, line, asked, sent_ms, ended_ms, kills, printed, later: None });
        log.len() - 1
    }
}
