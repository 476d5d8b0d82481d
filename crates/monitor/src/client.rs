//! Asks a node's HTTP port.

use std::io;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: u64 = 4 << 20;

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub text: String,
}

/// Gets `path` from `address`, which is `HOST:PORT`, or posts `body` to it.
pub async fn fetch(address: &str, path: &str, body: Option<&str>) -> io::Result<Reply> {
    let (url, body) = (format!("http://{address}{path}"), body.map(str::to_owned));
    let config = ureq::Agent::config_builder().http_status_as_error(false).max_redirects(0);
    let agent = config.timeout_global(Some(PATIENCE)).proxy(None).build().new_agent();
    let call = move || {
        let mut reply =
            body.map_or_else(|| agent.get(&url).call(), |it| agent.post(&url).send(it))?;
        let bytes = reply.body_mut().with_config().limit(REPLY_BYTES_MAX).read_to_vec()?;
        Ok(Reply { status: reply.status().as_u16(), text: String::from_utf8_lossy(&bytes).into() })
    };
    veil_host::blocking(call).await?.map_err(ureq::Error::into_io)
}
