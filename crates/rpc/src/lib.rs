//! How nodes and clients reach each other: gRPC over TLS, under one certificate authority per cluster.
//!
//! A [`NodeUrl`] carries the authority's public key, so a URL is all that a client needs to know that it has
//! reached the right cluster. Nodes also present a certificate, which names their [`Role`].

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]
#![cfg_attr(target_family = "wasm", allow(dead_code, reason = "a browser serves nobody"))]

#[cfg(unix)]
mod accept;
#[cfg(unix)]
mod acceptor;
mod authority;
mod authority_key;
mod binding;
#[cfg(target_family = "wasm")]
mod browser_channel;
mod caller;
mod client;
#[cfg(unix)]
mod clients;
#[cfg(unix)]
mod connection;
mod directory;
mod error;
mod failover;
mod follower;
mod identity;
pub mod keyfile;
mod liveness;
mod member;
#[cfg(unix)]
mod memory;
mod peer;
#[cfg(unix)]
mod ports;
pub mod release;
mod role;
mod route;
#[cfg(unix)]
mod server;
mod tls;
mod tls_files;
mod traffic;
mod trust;
mod url;
#[cfg(unix)]
mod websocket;

#[cfg(unix)]
pub use accept::{Descriptors, Port};
pub use authority::Authority;
pub use authority_key::AuthorityKey;
pub use binding::{Binding, Handshake};
#[cfg(target_family = "wasm")]
pub use browser_channel::Channel;
#[cfg(unix)]
pub use caller::CallersSocket;
pub use caller::{caller_certificate, caller_name, caller_role, require_role};
#[cfg(unix)]
pub use client::channel_to_revoked;
pub use client::{answers, channel, connect_once};
#[cfg(unix)]
pub use clients::CONNECTIONS_PER_CLIENT;
#[cfg(unix)]
pub use clients::{Client, ClientLimits, Clients};
pub use directory::Directory;
pub use error::Error;
pub use failover::{Failover, is_transient};
pub use identity::{Credentials, Identity};
pub use member::{MEMBERS_MAX, Member, Stage};
#[cfg(unix)]
pub use memory::Unsent;
#[cfg(unix)]
pub use ports::free_ports;
pub use role::Role;
pub use route::Route;
#[cfg(unix)]
pub use server::{bind, serve, serve_on};
#[cfg(unix)]
pub use tonic::transport::Channel;
pub use trust::{Fingerprint, Trust};
pub use url::NodeUrl;
pub use veil_host::Listener;

use std::time::Duration;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// HTTP/2's default windows of 64 KiB would cap a stream at 3 MB/s over a 20 ms round trip.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
