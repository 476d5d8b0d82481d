//! The place for a stand-in for the operating system.

use std::io;
use std::net::SocketAddr;
use std::sync::OnceLock;

use futures::future::BoxFuture;

use crate::socket::{Listener, Socket};

/// What takes the place of the operating system's threads, sockets and disk sizes.
pub trait Host: Sync {
    /// Turns work that would have a thread of its own into a task for the current runtime.
    fn as_task(&self, work: BoxFuture<'static, ()>) -> BoxFuture<'static, ()>;

    /// See [`connect`].
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>>;

    /// See [`listen`].
    fn listen(&self, address: SocketAddr) -> io::Result<Listener>;

    /// What is free on the current machine's disk, which also counts as its size.
    fn disk_bytes(&self) -> u64;

    /// The memory of every machine, all of which counts as available.
    fn memory_bytes(&self) -> u64;
}

pub(crate) static HOST: OnceLock<&'static dyn Host> = OnceLock::new();

/// Whether a [`Host`] has been installed.
pub fn is_simulated() -> bool {
    HOST.get().is_some()
}

/// See [`Host::disk_bytes`]. `None` where the disks are real.
pub fn simulated_disk_bytes() -> Option<u64> {
    HOST.get().map(|host| host.disk_bytes())
}

/// See [`Host::memory_bytes`]. `None` where the memory is real.
pub fn simulated_memory_bytes() -> Option<u64> {
    HOST.get().map(|host| host.memory_bytes())
}

/// Replaces the operating system for the rest of this process.
///
/// # Panics
/// If it has been replaced already.
pub fn install(host: &'static dyn Host) {
    assert!(HOST.set(host).is_ok(), "a process has one host");
}
