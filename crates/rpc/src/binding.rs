//! A value that the two ends of one connection share, and no other connection has.
//!
//! A signature that covers it is of no use to a server that passes it on.

use rustls::ConnectionCommon;

/// From RFC 9266.
const LABEL: &[u8] = b"EXPORTER-Channel-Binding";

/// A server finds it among the extensions of each request.
#[derive(Clone, Copy)]
pub struct Binding(pub [u8; 32]);

/// What a client knows of its connection.
#[derive(Clone)]
pub struct Handshake {
    pub binding: Binding,
    /// The node to which the server's certificate was issued.
    pub name: String,
}

impl Binding {
    pub(crate) fn of<Side>(connection: &ConnectionCommon<Side>) -> Result<Self, rustls::Error> {
        connection.export_keying_material([0; 32], LABEL, None).map(Self)
    }
}
