//! A loopback proxy on every link between nodes, which can hold or slow its bytes, or break its connections.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use veil_rpc::Role;

use super::Held;

const PACKET_BYTES: usize = 1500;
/// A slow link may make up for this much lost time, so that a busy machine does not slow it further.
const CATCH_UP: Duration = Duration::from_millis(50);

/// One direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flow {
    Requests,
    Replies,
}

#[derive(Default)]
struct State {
    /// How many faults hold each [`Flow`].
    holds: [u32; 2],
    resets: u64,
    /// The most that each connection carries in each direction.
    bytes_per_s: Option<u32>,
}

/// The connections that `from` opens to `to`.
pub(crate) struct Link {
    pub from: String,
    pub to: String,
    pub address: SocketAddr,
    state: watch::Sender<State>,
    _serving: AbortOnDropHandle<()>,
}

impl Link {
    pub async fn open(ip: IpAddr, from: &str, to: &str, target: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((ip, 0)).await?;
        let (state, watcher) = watch::channel(State::default());
        Ok(Self {
            from: from.into(),
            to: to.into(),
            address: listener.local_addr()?,
            state,
            _serving: AbortOnDropHandle::new(tokio::spawn(serve(listener, target, watcher))),
        })
    }

    /// A node's name starts with its role.
    pub fn reaches(&self, role: Role) -> bool {
        self.to.starts_with(&role.to_string())
    }

    pub fn joins(&self, from: Role, to: Role) -> bool {
        self.from.starts_with(&from.to_string()) && self.reaches(to)
    }

    /// Held bytes arrive when the hold ends, as they do when TCP resends after a partition.
    pub fn hold(&self, flow: Flow) -> Held<'_> {
        self.state.send_modify(|state| state.holds[flow as usize] += 1);
        Held::until(move || self.state.send_modify(|state| state.holds[flow as usize] -= 1))
    }

    /// Slows each connection on its own. What it cannot carry queues in the sockets before it,
    /// which hold megabytes, so pings wait behind it as they do on a badly buffered link.
    pub fn throttle(&self, bytes_per_s: u32) {
        self.state.send_modify(|state| state.bytes_per_s = Some(bytes_per_s));
    }

    /// Breaks every connection, and loses the bytes that are held.
    pub fn reset(&self) {
        self.state.send_modify(|state| state.resets += 1);
    }
}

async fn serve(listener: TcpListener, target: SocketAddr, state: watch::Receiver<State>) {
    let mut connections = JoinSet::new();
    loop {
        if let Ok((caller, _)) = listener.accept().await {
            connections.spawn(relay(caller, target, state.clone()));
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn relay(
    mut caller: TcpStream,
    target: SocketAddr,
    mut state: watch::Receiver<State>,
) -> io::Result<()> {
    let resets = state.borrow().resets;
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let requests = pump(from_caller, to_callee, Flow::Requests, state.clone());
    let replies = pump(from_callee, to_caller, Flow::Replies, state.clone());
    tokio::select! {
        biased;
        _ = state.wait_for(|state| state.resets != resets) => {}
        _ = futures::future::join(requests, replies) => {}
    }
    Ok(())
}

/// The end of the stream is held like its bytes, so a node that is cut off cannot be seen to die.
async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    flow: Flow,
    mut state: watch::Receiver<State>,
) -> io::Result<()> {
    let (mut buffer, mut sent_at) = (vec![0; 64 << 10], Instant::now());
    loop {
        let most = state.borrow().bytes_per_s.map_or(buffer.len(), |_| PACKET_BYTES);
        let length = from.read(&mut buffer[..most]).await.unwrap_or(0);
        let bytes_per_s = state.borrow().bytes_per_s;
        if let Some(bytes_per_s) = bytes_per_s {
            sent_at = sent_at.max(Instant::now() - CATCH_UP);
            sent_at += Duration::from_secs(length as u64) / bytes_per_s;
            if sent_at > Instant::now() {
                sleep_until(sent_at).await;
            }
        }
        let open = state.wait_for(|state| state.holds[flow as usize] == 0).await.is_ok();
        if length == 0 || !open {
            return to.shutdown().await;
        }
        to.write_all(&buffer[..length]).await?;
    }
}
