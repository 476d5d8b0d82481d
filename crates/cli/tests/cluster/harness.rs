//! A real cluster on loopback, and wallets that are driven through the `veil` program.

use std::io::Write;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use veil::Target;
use veil::cluster::ClusterDir;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;
use veil_wallet::{Connection, Vault, Wallet};

pub const PASSPHRASE: &str = "correct horse";
const PATIENCE: Duration = Duration::from_secs(240);

/// Stops its nodes when it is dropped, and keeps its files if the test has failed.
pub struct Cluster {
    root: tempfile::TempDir,
    /// `RUST_LOG` for the nodes that start from now on.
    pub log_filter: Option<&'static str>,
    /// Keeps other clusters off this one's ports while its nodes are stopped, where tests share a network.
    claims: Vec<UdpSocket>,
}

pub struct Trader<'a> {
    pub cluster: &'a Cluster,
    pub name: &'static str,
}

impl Cluster {
    pub fn up(options: &str) -> Self {
        Self::up_with("--sequencers 1 --gateways 2 --exchange-members 1", options)
    }

    pub fn up_with(nodes: &str, options: &str) -> Self {
        let mut cluster = Self::empty();
        // The amounts that tests expect do not change with the default.
        let fee = if options.contains("--fee") { "" } else { "--fee 0.0024" };
        let small = format!("--proof-cost 0s --provers 1 --prover-slots 2 {fee} {nodes}");
        cluster.json(&format!("cluster up --dir cluster --detach {small} {options}"));
        for node in ClusterDir::open(&cluster.path("cluster")).unwrap().nodes() {
            let addresses = node.url.iter().map(|url| url.address()).chain([node.monitor.as_str()]);
            cluster.claims.extend(addresses.flat_map(UdpSocket::bind));
        }
        cluster
    }

    /// Only the folder that commands run in.
    pub fn empty() -> Self {
        Self { root: tempfile::tempdir().unwrap(), log_filter: None, claims: Vec::new() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn spawn(&self, line: &str) -> Child {
        self.command(line).spawn().unwrap()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_veil"));
        command.args(line.split_whitespace()).current_dir(&self.root);
        command.env("VEIL_PASSPHRASE", PASSPHRASE).env("VEIL_CLUSTER", "cluster");
        command.envs(self.log_filter.map(|filter| ("RUST_LOG", filter)));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run(&self, line: &str, input: &str) -> Output {
        let mut child = self.spawn(line);
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        child.wait_with_output().unwrap()
    }

    /// Runs a command that must succeed. On a busy machine the operator may ask for a retry.
    pub fn json(&self, line: &str) -> Value {
        let output = eventually(line, || {
            let output = self.run(&format!("{line} --json"), "");
            Some(output).filter(|output| !stderr(output).contains("try again in"))
        });
        parse(line, &output)
    }

    /// Stops every node but the ledger's.
    pub fn stop_operator(&self) {
        for node in self.nodes().iter().filter(|node| node["role"] != "ledger") {
            self.run(&format!("cluster stop {}", node["name"].as_str().unwrap()), "");
        }
    }

    /// Sends a signal to one of this cluster's nodes.
    pub fn signal(&self, name: &str, signal: &str) {
        let node = self.nodes().into_iter().find(|node| node["name"] == name).unwrap();
        send_signal(node["pid"].as_u64().unwrap(), signal);
    }

    /// A new wallet that has deposited `funds`, and its phrase.
    pub fn trader(&self, name: &'static str, funds: &str) -> (Trader<'_>, String) {
        let trader = Trader { cluster: self, name };
        let phrase = trader.json("new")["phrase"].as_str().unwrap().to_owned();
        trader.json(&format!("faucet {funds}"));
        trader.json(&format!("deposit {funds}"));
        (trader, phrase)
    }

    /// A new directory for `phrase`, and what the restore printed.
    pub fn restore(&self, name: &'static str, phrase: &str) -> (Trader<'_>, Value) {
        let line = format!("wallet restore --wallet {name} --json");
        (Trader { cluster: self, name }, parse(&line, &self.run(&line, phrase)))
    }

    pub fn target(&self) -> Target {
        Target { cluster: Some(self.path("cluster")), ..Target::default() }
    }

    /// Call it inside a runtime.
    pub fn ledger(&self) -> LedgerClient {
        LedgerClient::new(&self.target().ledger_urls().unwrap(), None).unwrap()
    }

    /// The running replicas' memos, which show whether a disk is current until a reboot erases them.
    pub fn memos(&self) -> Vec<PathBuf> {
        let pids = self.nodes().into_iter().filter_map(|node| node["pid"].as_u64());
        let open = pids.flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/fd"))).flatten();
        let paths = open.flatten().flat_map(|file| std::fs::read_link(file.path()));
        paths.filter(|path| path.parent() == Some("/dev/shm".as_ref())).collect()
    }

    pub fn nodes(&self) -> Vec<Value> {
        self.json("cluster status")["nodes"].as_array().unwrap().clone()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.run("cluster down", "");
        self.root.disable_cleanup(std::thread::panicking());
    }
}

impl Trader<'_> {
    pub fn json(&self, line: &str) -> Value {
        self.cluster.json(&format!("wallet {line} --wallet {}", self.name))
    }

    pub fn run(&self, line: &str) -> Output {
        self.cluster.run(&format!("wallet {line} --wallet {}", self.name), "")
    }

    /// Runs a command that must succeed, for an owner whom the operator and the exchanges ignore.
    pub fn json_from_the_ledger(&self, line: &str) -> Value {
        self.json_from(&self.cluster.target().ledger_urls().unwrap(), line)
    }

    pub fn json_from(&self, urls: &[veil_rpc::NodeUrl], line: &str) -> Value {
        let ledgers = String::from_iter(urls.iter().map(|url| format!(" --ledger {url}")));
        let line = format!("wallet {line} --wallet {} --json{ledgers}", self.name);
        parse(&line, &self.cluster.command(&line).env_remove("VEIL_CLUSTER").output().unwrap())
    }

    /// Runs a command that must fail with `cause` in its message, and returns the message.
    #[track_caller]
    pub fn fails(&self, line: &str, cause: &str) -> String {
        let output = self.run(line);
        let message = stderr(&output);
        assert!(!output.status.success() && output.stdout.is_empty(), "{line} succeeded");
        assert!(message.contains(cause), "{line}: {message}");
        message
    }

    pub fn holds(&self) -> String {
        sentence(&self.json("balance")["balances"])
    }

    /// The rows of the history that are of this kind.
    pub fn history(&self, kind: &str) -> Vec<Value> {
        let rows = self.json("history --all")["history"].as_array().unwrap().clone();
        rows.into_iter().filter(|row| row["kind"] == kind).collect()
    }

    pub fn await_final(&self) {
        self.await_all_rows(&["final", "late"]);
    }

    /// Waits until each row of the history has one of these statuses.
    pub fn await_all_rows(&self, statuses: &[&str]) {
        eventually("finality", || {
            let history = self.json("history --all");
            let mut rows = history["history"].as_array().unwrap().iter();
            rows.all(|row| statuses.iter().any(|status| row["status"] == *status)).then_some(())
        });
    }

    /// Gets a receipt that cannot settle, and leaves the prover dead. The operator counts a paused
    /// prover for a few seconds more.
    pub fn run_with_no_prover(&self, line: &str) -> Option<Value> {
        self.cluster.signal("prover-0", "STOP");
        let output = self.run(&format!("{line} --json"));
        self.cluster.signal("prover-0", if output.status.success() { "KILL" } else { "CONT" });
        success(&output)
    }

    pub fn accept_with_no_prover(&self, offer: &str) -> String {
        let accept = || self.run_with_no_prover(&format!("accept {offer}"));
        eventually("a receipt with no prover", accept)["receipt"].as_str().unwrap().into()
    }

    /// Runs a command that must end in `outcome`, and returns its error.
    #[track_caller]
    pub fn ends(&self, line: &str, outcome: &str) -> Value {
        let output = self.run(&format!("{line} --json"));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let status = if outcome == "unknown" { 3 } else { 1 };
        assert_eq!(
            (&report["outcome"], output.status.code()),
            (&outcome.into(), Some(status)),
            "{report}"
        );
        report["error"].clone()
    }

    /// Runs a command that does its work and cannot print the outcome, as if it were killed just then.
    pub fn run_unheard(&self, line: &str) {
        let mut command = self.cluster.spawn(&format!("wallet {line} --wallet {}", self.name));
        drop(command.stdout.take());
        let output = command.wait_with_output().unwrap();
        assert!(stderr(&output).contains("Broken pipe"), "{}", stderr(&output));
        assert_eq!(output.status.code(), Some(3));
    }

    /// The same wallet through the library.
    pub async fn open(&self) -> Wallet {
        self.open_vault(self.vault()).await
    }

    pub fn vault(&self) -> Vault {
        Vault::open(&self.cluster.path(self.name), PASSPHRASE).unwrap()
    }

    pub async fn open_vault(&self, vault: Vault) -> Wallet {
        let (target, ledger) = (self.cluster.target(), self.cluster.ledger());
        let gateway = GatewayClient::new(&target.gateway_urls().unwrap()).unwrap();
        let connection = Connection::open(ledger, Some(gateway), drop).await.unwrap();
        Wallet::open(vault, connection).await.unwrap()
    }
}

/// A process runs on until one of its threads gets a core to take the signal on, which is time
/// enough to answer a call. So this waits for `STOP` and `KILL` to take effect.
pub fn send_signal(pid: u64, signal: &str) {
    let kill = format!("kill -{signal} {pid}");
    assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    let sent = Instant::now();
    while matches!(signal, "STOP" | "KILL") && can_run(pid) {
        assert!(sent.elapsed() < PATIENCE, "{kill} had no effect");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Whether any thread is running or could wake up and run.
fn can_run(pid: u64) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut states = threads.flat_map(|it| std::fs::read_to_string(it.path().join("status")));
    states.any(|it| it.contains("State:\tR") || it.contains("State:\tS"))
}

pub fn copy_dir(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

pub fn await_deposits(traders: &[&Trader]) {
    for trader in traders {
        trader.json("balance --wait");
    }
}

/// A list of funds, as in `1 FEE, 2.5 USDC`.
pub fn sentence(list: &Value) -> String {
    let text = |funds: &Value, field: &str| funds[field].as_str().unwrap().to_owned();
    let funds = list.as_array().unwrap().iter();
    funds.map(|f| text(f, "amount") + " " + &text(f, "asset")).collect::<Vec<_>>().join(", ")
}

/// What a ledger account holds besides fee tokens, which gas makes uneven.
pub fn tokens(report: &Value) -> String {
    sentence(&report["ledger_balances"]).split_once("FEE, ").unwrap().1.to_owned()
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

/// The status and the text at `path` on a node's HTTP port, if it answers.
pub fn ask(node: &Value, path: &str) -> Option<(u16, String)> {
    let address = node["monitor"].as_str()?.trim_start_matches("http://").trim_end_matches('/');
    let reply = block_on(veil_monitor::fetch(address, path, None)).ok()?;
    Some((reply.status, reply.text))
}

pub fn await_ready(node: &Value) {
    eventually("readiness", || ask(node, "/ready").filter(|(status, _)| *status == 200));
}

/// What a command printed with `--json`, unless it failed.
pub fn success(output: &Output) -> Option<Value> {
    output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
}

pub fn stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(500));
    }
}

fn parse(line: &str, output: &Output) -> Value {
    assert!(output.status.success(), "{line}: {}", stderr(output));
    serde_json::from_slice(&output.stdout).unwrap()
}
