//! Accepting connections without running out of file descriptors, or giving them all to one client.
//!
//! A replica that cannot open its next file stops.

use std::io;
use std::num::{NonZeroU16, NonZeroU32};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::OwnedSemaphorePermit;
use tonic::transport::server::TcpConnectInfo;
use veil_host::{Listener, Socket};

use crate::clients::CONNECTIONS_PER_CLIENT;
use crate::{CallersSocket, Client, Clients};

/// Whatever the setting, it takes this many clients to use up a node's connections.
const CLIENTS_TO_FILL: u64 = 4;
const FAILURE_PAUSE: Duration = Duration::from_millis(10);

/// A bound listener, and the connections that one client may hold on it.
pub struct Port {
    pub listener: Listener,
    pub per_client: NonZeroU16,
}

impl From<Listener> for Port {
    fn from(listener: Listener) -> Self {
        Self { listener, per_client: CONNECTIONS_PER_CLIENT }
    }
}

/// Who is at the other end of a connection. It counts against that client until this is dropped.
pub(crate) struct Caller {
    pub addresses: TcpConnectInfo,
    pub socket: Option<CallersSocket>,
    pub client: Arc<Client>,
    _place: Option<OwnedSemaphorePermit>,
}

/// The file descriptors that incoming connections may take, on all of a node's ports together.
#[derive(Clone, Copy)]
pub struct Descriptors(u64);

impl Descriptors {
    pub fn for_connections() -> Self {
        Self(raise_descriptor_limit() / 4 * 3)
    }

    /// A new descriptor takes the lowest free number, so the last quarter stays free for files.
    pub fn allow(self, socket: &dyn Socket) -> bool {
        socket.descriptor() < Some(self.0)
    }
}

pub(crate) struct Door {
    listener: Listener,
    descriptors: Descriptors,
    clients: Clients,
}

impl Door {
    pub fn new(port: Port) -> Self {
        let descriptors = Descriptors::for_connections();
        let per_client = u64::from(port.per_client.get()).min(descriptors.0 / CLIENTS_TO_FILL);
        let clients = Clients::with_rate(NonZeroU32::MAX, per_client as usize);
        Self { listener: port.listener, descriptors, clients }
    }

    /// The next connection that there is room for. Others are closed at once, so that their callers
    /// try another node.
    pub async fn next(&mut self) -> (Box<dyn Socket>, Caller) {
        loop {
            let Ok(socket) = self.listener.accept().await else {
                tokio::time::sleep(FAILURE_PAUSE).await;
                continue;
            };
            match self.admit(&*socket) {
                Ok(caller) => return (socket, caller),
                Err(why) => tracing::debug!(%why, "closed a new connection"),
            }
        }
    }

    fn admit(&self, socket: &dyn Socket) -> io::Result<Caller> {
        if !self.descriptors.allow(socket) {
            return Err(io::Error::other("too many; raise the hard limit on open files"));
        }
        let (own, peer) = (socket.local_addr()?, socket.peer_addr()?);
        let full = |_| io::Error::other("too many from its address; see `limits.connections`");
        let client = self.clients.get(peer.ip(), Instant::now()).map_err(full)?;
        // The node's own address is shared by a whole local cluster, or by all behind a local proxy.
        let place = (peer.ip() != own.ip()).then(|| client.open_stream()).transpose();
        let addresses = TcpConnectInfo { local_addr: Some(own), remote_addr: Some(peer) };
        let socket = socket.descriptor().and_then(|fd| fd.try_into().ok()).map(CallersSocket);
        Ok(Caller { addresses, socket, client, _place: place.map_err(full)? })
    }
}

/// The soft limit is usually 1,024, and the hard one far more. Returns the limit in force.
fn raise_descriptor_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpSocket, TcpStream};

    use super::*;

    #[tokio::test]
    async fn one_address_gets_only_its_share_and_the_nodes_own_has_no_limit() {
        let listener = veil_host::listen((Ipv4Addr::LOCALHOST, 0).into()).await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut door = Door::new(Port { listener, per_client: 2.try_into().unwrap() });
        let mut next = async || door.next().await;
        let call_from = async |host| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((Ipv4Addr::new(127, 0, 0, host), 0).into()).unwrap();
            socket.connect(address).await.unwrap()
        };
        let joins = |caller: &TcpStream, held: &(_, Caller)| {
            assert_eq!(held.1.addresses.remote_addr(), caller.local_addr().ok());
        };

        let mut callers = Vec::new();
        for host in [2, 2, 2, 3, 1, 1, 1] {
            callers.push(call_from(host).await);
        }
        let mut held = Vec::new();
        for caller in [0, 1, 3, 4, 5, 6] {
            held.push(next().await);
            joins(&callers[caller], held.last().unwrap());
        }
        assert_eq!(callers[2].read(&mut [0]).await.unwrap(), 0);

        held.remove(0);
        joins(&call_from(2).await, &next().await);
    }
}
