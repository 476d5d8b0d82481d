//! A loopback proxy that can hold, slow or record its bytes, or break its connections.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

const PACKET_BYTES: usize = 1500;
/// A slow link may make up for this much lost time, so that a busy machine does not slow it further.
const CATCH_UP: Duration = Duration::from_millis(50);

/// Its own, so that a proxy works in a test that has none, and outlives one that a test stops.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("there are threads"));

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    Requests,
    Replies,
}

/// It stops when it is dropped.
pub struct Proxy {
    pub address: SocketAddr,
    state: watch::Sender<State>,
    _serving: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct State {
    /// How many holds each [`Flow`] has.
    holds: [u32; 2],
    resets: u64,
    /// The most that each connection carries in each direction.
    bytes_per_s: Option<u32>,
    /// The bytes of each direction of each connection, if they are recorded.
    streams: Option<Arc<Mutex<Vec<Vec<u8>>>>>,
}

impl Proxy {
    /// Passes each connection to `listen` on to `target`. A port of zero stands for any.
    pub fn open(listen: impl Into<SocketAddr>, target: SocketAddr) -> io::Result<Self> {
        let _runtime = RUNTIME.enter();
        let listener = std::net::TcpListener::bind(listen.into())?;
        listener.set_nonblocking(true)?;
        let (address, (state, watcher)) =
            (listener.local_addr()?, watch::channel(State::default()));
        let serving = RUNTIME.spawn(serve(TcpListener::from_std(listener)?, target, watcher));
        Ok(Self { address, state, _serving: AbortOnDropHandle::new(serving) })
    }

    /// On any free port of 127.0.0.1.
    pub fn to(target: SocketAddr) -> Self {
        Self::open(([127, 0, 0, 1], 0), target).expect("a loopback port is free")
    }

    /// Held bytes arrive once every hold is released, as they do when TCP resends after a partition.
    pub fn hold(&self, flow: Flow) {
        self.state.send_modify(|state| state.holds[flow as usize] += 1);
    }

    pub fn release(&self, flow: Flow) {
        self.state.send_modify(|state| state.holds[flow as usize] -= 1);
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

    /// Keeps the bytes of the connections that open from now on.
    pub fn record(&self) {
        self.state.send_modify(|state| state.streams = Some(Arc::default()));
    }

    /// One stream for each direction of each connection.
    pub fn recorded(&self) -> Vec<Vec<u8>> {
        self.state.borrow().streams.as_ref().expect("it is recording").lock().unwrap().clone()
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
        _ = async { tokio::join!(requests, replies) } => {}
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
    let record = state.borrow().streams.clone().map(|streams| {
        let mut all = streams.lock().unwrap();
        all.push(Vec::new());
        (streams.clone(), all.len() - 1)
    });
    loop {
        let most = state.borrow().bytes_per_s.map_or(buffer.len(), |_| PACKET_BYTES);
        let length = from.read(&mut buffer[..most]).await.unwrap_or(0);
        if let Some((streams, own)) = &record {
            streams.lock().unwrap()[*own].extend(&buffer[..length]);
        }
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
