//! Asks a node's HTTP port.

use std::io;
use std::time::Duration;

use veil_rpc::release::Release;

use crate::run::Run;

const PATIENCE: Duration = Duration::from_secs(5);
/// A status shows every node's release, and must not wait long for any.
const RELEASE_PATIENCE: Duration = Duration::from_secs(1);
const REPLY_BYTES_MAX: u64 = 4 << 20;

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub text: String,
}

/// Gets `path` from `address`, which is `HOST:PORT`, or posts `body` to it.
pub async fn fetch(address: &str, path: &str, body: Option<&str>) -> io::Result<Reply> {
    fetch_within(PATIENCE, address, path, body).await
}

/// What the node at `address` runs, if it answers soon.
pub async fn release_at(address: &str) -> Option<Release> {
    let reply = fetch_within(RELEASE_PATIENCE, address, "/release", None).await.ok()?;
    serde_json::from_str(&reply.text).ok()
}

/// What the node at `address` says of its present run. One of release 0.6.0 gives `Unsupported`.
pub async fn run_at(address: &str) -> io::Result<Run> {
    match fetch(address, "/run", None).await? {
        Reply { status: 404, .. } => Err(io::ErrorKind::Unsupported.into()),
        reply => Ok(serde_json::from_str(&reply.text)?),
    }
}

async fn fetch_within(
    patience: Duration,
    address: &str,
    path: &str,
    body: Option<&str>,
) -> io::Result<Reply> {
    let (url, body) = (format!("http://{address}{path}"), body.map(str::to_owned));
    let config = ureq::Agent::config_builder().http_status_as_error(false).max_redirects(0);
    let agent = config.timeout_global(Some(patience)).proxy(None).build().new_agent();
    let call = move || {
        let mut reply =
            body.map_or_else(|| agent.get(&url).call(), |it| agent.post(&url).send(it))?;
        let bytes = reply.body_mut().with_config().limit(REPLY_BYTES_MAX).read_to_vec()?;
        Ok(Reply { status: reply.status().as_u16(), text: String::from_utf8_lossy(&bytes).into() })
    };
    veil_host::blocking(call).await?.map_err(ureq::Error::into_io)
}
