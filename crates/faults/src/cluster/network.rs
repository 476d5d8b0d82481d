//! A proxy on every link between nodes.

use std::io;
use std::net::{IpAddr, SocketAddr};

use veil_rpc::Role;
pub(crate) use veil_testkit::Flow;
use veil_testkit::Proxy;

use super::held::Held;

/// The connections that `from` opens to `to`.
pub(crate) struct Link {
    pub from: String,
    pub to: String,
    pub proxy: Proxy,
}

impl Link {
    pub fn open(ip: IpAddr, from: &str, to: &str, target: SocketAddr) -> io::Result<Self> {
        Ok(Self { from: from.into(), to: to.into(), proxy: Proxy::open((ip, 0), target)? })
    }

    /// A node's name starts with its role.
    pub fn reaches(&self, role: Role) -> bool {
        self.to.starts_with(&role.to_string())
    }

    pub fn joins(&self, from: Role, to: Role) -> bool {
        self.from.starts_with(&from.to_string()) && self.reaches(to)
    }

    pub fn hold(&self, flow: Flow) -> Held<'_> {
        self.proxy.hold(flow);
        Held::until(move || self.proxy.release(flow))
    }
}
