//! One `veil wallet serve`, and plain clients for it.

use std::fs::OpenOptions;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Child;
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::ClientRequestBuilder;
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::cluster::{Cluster, POLL};

pub(crate) type Feed = WebSocketStream<TcpStream>;

/// A wallet's directory.
pub(crate) struct Directory<'a> {
    pub cluster: &'a Cluster,
    pub path: PathBuf,
}

/// It is killed when this is dropped.
pub(crate) struct Daemon {
    process: Child,
    address: String,
    authorization: String,
}

impl Directory<'_> {
    pub async fn run(&self, line: &str, input: &str) -> Result<()> {
        let mut command = self.spawn(line)?;
        command.stdin.take().context("it has no input")?.write_all(input.as_bytes()).await?;
        ensure!(command.wait_with_output().await?.status.success(), "`{line}` failed");
        Ok(())
    }

    /// Tries until it starts, which takes the ledger.
    pub async fn serve(&self) -> Result<Daemon> {
        loop {
            let (mut process, mut line) =
                (self.spawn("serve --listen 127.0.0.1:0")?, String::new());
            BufReader::new(process.stdout.take().context("it has no output")?)
                .read_line(&mut line)
                .await?;
            let printed: Value = serde_json::from_str(&line).unwrap_or_default();
            if let (Some(url), Some(token)) = (printed["url"].as_str(), printed["token"].as_str()) {
                let (address, authorization) =
                    (url.replace("http://", ""), format!("Bearer {token}"));
                return Ok(Daemon { process, address, authorization });
            }
            sleep(POLL).await;
        }
    }

    fn spawn(&self, line: &str) -> Result<Child> {
        let mut command = self.cluster.veil();
        command.arg("wallet").args(line.split(' ')).arg("--json").arg("--wallet").arg(&self.path);
        command.args(self.cluster.wallet_flags());
        let log =
            OpenOptions::new().create(true).append(true).open(self.path.with_extension("log"))?;
        command.env("VEIL_PASSPHRASE", "fault harness").env_remove("VEIL_TOKEN");
        Ok(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn()?)
    }
}

impl Daemon {
    pub fn signal(&self, signal: Signal) {
        let id = self.process.id().and_then(|id| Pid::from_raw(id as i32));
        id.into_iter().for_each(|id| _ = kill_process(id, signal));
    }

    /// Sends a call, and leaves its answer unread.
    pub async fn send(&self, call: &str, body: &Value) -> Result<TcpStream> {
        let (Self { address, authorization, .. }, body) = (self, body.to_string());
        let text = format!(
            "{call} HTTP/1.1\r\nHost: {address}\r\nAuthorization: {authorization}\r\n\
             Connection: close\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(text.as_bytes()).await.map(|()| Ok(stream))?
    }

    /// Returns the status and the answer.
    pub async fn call(&self, call: &str, body: &Value) -> Result<(u16, Value)> {
        let mut answer = String::new();
        self.send(call, body).await?.read_to_string(&mut answer).await?;
        let (head, body) = answer.split_once("\r\n\r\n").context("the daemon gave no answer")?;
        Ok((head.get(9..12).context("it has no status")?.parse()?, serde_json::from_str(body)?))
    }

    pub async fn feed(&self, query: &str) -> Result<Feed> {
        let request =
            ClientRequestBuilder::new(format!("ws://{}/feed?{query}", self.address).parse()?);
        let request = request.with_header("Authorization", &self.authorization);
        Ok(client_async(request, TcpStream::connect(&self.address).await?).await?.0)
    }
}
