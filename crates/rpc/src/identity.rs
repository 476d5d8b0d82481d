//! A node's TLS files, which can be replaced while it runs.

use std::fs;
use std::path::{Path, PathBuf};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Error, keyfile};

/// The PEM files with which a node proves its role and checks its callers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The node's certificate.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
    /// The authority's certificate.
    pub authority: PathBuf,
}

/// A private key and its certificates, in PEM.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    pub key: Zeroizing<Vec<u8>>,
    /// The node's own, and then those with which earlier authorities vouch for its issuer.
    pub certificates: Vec<u8>,
}

impl Identity {
    /// The files that [`Authority::issue`](crate::Authority::issue) writes into `dir`.
    pub fn in_dir(dir: &Path) -> Self {
        Self {
            certificate: dir.join("tls.crt"),
            key: dir.join("tls.key"),
            authority: dir.join("authority.crt"),
        }
    }

    /// The file with a publicly trusted certificate chain and its key. While it is there, the node
    /// accepts browsers over `wss`.
    pub fn for_browsers(&self) -> PathBuf {
        self.key.with_file_name("browsers.pem")
    }

    pub(crate) fn load(&self) -> Result<(Chain, PrivateKeyDer<'static>), Error> {
        let (key, certificates) = match fs::read(self.renewal()) {
            Ok(both) => (Zeroizing::new(both.clone()), both),
            Err(_) => {
                (keyfile::read_bytes(&self.key)?.into(), keyfile::read_bytes(&self.certificate)?)
            }
        };
        let key = PrivateKeyDer::from_pem_slice(&key);
        let key = key.map_err(|_| Error::NotPem { path: self.key.clone() })?;
        Ok((chain_in(&certificates).ok_or_else(|| not_pem(&self.certificate))?, key))
    }

    pub(crate) fn authority_certificates(&self) -> Result<Chain, Error> {
        chain_in(&keyfile::read_bytes(&self.authority)?).ok_or_else(|| not_pem(&self.authority))
    }

    /// Holds the new key and certificates while their two files are written, so that a crash cannot
    /// leave a key with another's certificate.
    pub(crate) fn renewal(&self) -> PathBuf {
        self.key.with_added_extension("renewal")
    }
}

pub(crate) type Chain = Vec<CertificateDer<'static>>;

impl Credentials {
    pub(crate) fn parse(&self) -> Option<(Chain, PrivateKeyDer<'static>)> {
        Some((chain_in(&self.certificates)?, PrivateKeyDer::from_pem_slice(&self.key).ok()?))
    }
}

fn chain_in(pem: &[u8]) -> Option<Chain> {
    let all: Chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().ok()?;
    (!all.is_empty()).then_some(all)
}

pub(crate) fn not_pem(path: &Path) -> Error {
    Error::NotPem { path: path.into() }
}
