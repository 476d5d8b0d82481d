use std::{io, net::SocketAddr, path::PathBuf};

/// Why a key, certificate, address or listener could not be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {}: {cause}; check the path in the configuration", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{} is not a key file (64 hex digits); restore it from a backup", path.display())]
    MalformedKey { path: PathBuf },
    #[error("a key in {} is damaged; restore the file from a backup", path.display())]
    DamagedKey { path: PathBuf },
    #[error(
        "there is no {}, and a key file must keep its earlier keys; copy it back from a backup, or \
         from a node that has it",
        path.display()
    )]
    MissingKeys { path: PathBuf },
    #[error(
        "{text:?} is not a node URL ({reason}); the form is veil://ROLE@HOST:PORT/AUTHORITY_KEY"
    )]
    MalformedUrl { text: String, reason: &'static str },
    #[error("{0:?} is not a role; use ledger, sequencer, gateway, prover, exchange or admin")]
    UnknownRole(String),
    #[error("no node URL was given; name at least one")]
    NoUrls,
    #[error(
        "cannot listen on {address}: {cause}; stop what is using it, or configure another address"
    )]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("{} does not hold the certificate or key in PEM; restore it from a backup", path.display())]
    NotPem { path: PathBuf },
    #[error(
        "{} is damaged or of a later release; delete it, and the node fetches it from the ledger",
        path.display()
    )]
    MalformedTrust { path: PathBuf },
    #[error(
        "the new certificate is not for this node's role, or not from an authority that it accepts"
    )]
    BadRenewal,
    #[error("cannot set up TLS: {0}; check that the certificate and key files belong together")]
    Tls(#[from] rustls::Error),
    #[cfg(unix)]
    #[error("cannot set up a connection: {0:?}; check the node's URL")]
    Transport(#[from] tonic::transport::Error),
}
