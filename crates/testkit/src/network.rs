//! A throwaway authority for tests and benchmarks.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use veil_rpc::{Authority, Identity, NodeUrl, Role, free_ports};

/// Issues identities into a folder that the caller cleans up.
pub struct TestAuthority {
    authority: Authority,
    dir: PathBuf,
}

impl TestAuthority {
    /// A random authority that keeps its files under `dir`.
    pub fn new(dir: &Path) -> Self {
        let authority = Authority::from_seed(&rand::random()).expect("any seed is a key");
        Self { authority, dir: dir.into() }
    }

    /// A new identity with `role`.
    pub fn identity(&self, role: Role) -> Identity {
        self.named(role, &format!("{role}-{:016x}", rand::random::<u64>()))
    }

    /// [`Self::identity`] for the node with this `name`.
    pub fn named(&self, role: Role, name: &str) -> Identity {
        let dir = self.dir.join(format!("{name}-{:016x}", rand::random::<u64>()));
        self.authority.issue(role, name, &dir).expect("the folder is writable")
    }

    /// The URL of a `role` node at `address`.
    pub fn url(&self, role: Role, address: SocketAddr) -> NodeUrl {
        self.authority.url(role, address).expect("a socket address has a host and a port")
    }
}

/// A free loopback address. It stays reserved until this process ends, so that no other test takes
/// it before its node starts, or while that node restarts.
pub fn free_address() -> SocketAddr {
    let (port, claim) = free_ports().next().expect("a loopback port is free");
    std::mem::forget(claim);
    (Ipv4Addr::LOCALHOST, port).into()
}
