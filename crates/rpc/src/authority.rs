use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, Der, PrivateKeyDer, TrustAnchor};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Error, NodeUrl, Role, keyfile};

const AUTHORITY_NAME: &str = "veil";
/// DER of the name above: a set that holds one common name, as a UTF-8 string.
const AUTHORITY_NAME_DER: &[u8] = b"\x31\x0d\x30\x0b\x06\x03\x55\x04\x03\x0c\x04veil";
/// What precedes the 32 bytes of an Ed25519 key in RFC 8410's public and private encodings.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The Ed25519 public key of a cluster's certificate authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AuthorityKey(pub(crate) [u8; 32]);

impl AuthorityKey {
    /// The key's standard encoding.
    pub fn to_bytes(self) -> [u8; 32] {
        self.0
    }

    /// Every authority has the same name, so its key alone makes a trust anchor.
    pub(crate) fn trust_anchor(&self) -> TrustAnchor<'static> {
        TrustAnchor {
            subject: Der::from_slice(AUTHORITY_NAME_DER),
            subject_public_key_info: [PUBLIC_KEY_PREFIX, &self.0].concat().into(),
            name_constraints: None,
        }
    }
}

/// A cluster's certificate authority. No node needs it: it only issues identities.
pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    /// The authority whose secret is `seed`, as kept in a [key file](keyfile).
    pub fn from_seed(seed: &[u8; 32]) -> Result<Self, Error> {
        let encoded = Zeroizing::new([PRIVATE_KEY_PREFIX, seed].concat());
        let key = KeyPair::from_pkcs8_der_and_sign_algo(&encoded[..].into(), &rcgen::PKCS_ED25519)?;
        let mut params = CertificateParams::default();
        params.distinguished_name = common_name(AUTHORITY_NAME);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self { issuer: CertifiedIssuer::self_signed(params, key)? })
    }

    /// The key that URLs pin.
    pub fn key(&self) -> AuthorityKey {
        let raw = self.issuer.key().public_key_raw();
        AuthorityKey(raw.try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    /// The URL of this cluster's `role` node at `address`, which is `HOST:PORT`.
    pub fn url(&self, role: Role, address: impl ToString) -> Result<NodeUrl, Error> {
        NodeUrl::new(role, &address.to_string(), self.key())
    }

    /// Writes a new identity into `dir`, which must not hold one already.
    ///
    /// Certificates do not expire, so that a wrong clock cannot cut a node off.
    pub fn issue(&self, role: Role, name: &str, dir: &Path) -> Result<Identity, Error> {
        // Not Ed25519: gRPC's C library, which Python's uses, refuses that in a handshake, and
        // OpenSSL 3.0 cannot load such a key as rcgen writes it.
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut params = CertificateParams::new([role.certificate_name()])?;
        params.distinguished_name = common_name(name);
        // Strict verifiers need it.
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificate = params.signed_by(&key, &self.issuer)?;

        let identity = Identity::in_dir(dir);
        keyfile::write_private(&identity.key, Zeroizing::new(key.serialize_pem()).as_bytes())?;
        keyfile::write_private(&identity.certificate, certificate.pem().as_bytes())?;
        keyfile::write_private(&identity.authority, self.issuer.pem().as_bytes())?;
        Ok(identity)
    }
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}

/// The PEM files with which a node proves its role and checks its callers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The node's certificate.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
    /// The authority's certificate.
    pub authority: PathBuf,
}

impl Identity {
    /// The files that [`Authority::issue`] writes into `dir`.
    pub fn in_dir(dir: &Path) -> Self {
        Self {
            certificate: dir.join("tls.crt"),
            key: dir.join("tls.key"),
            authority: dir.join("authority.crt"),
        }
    }

    pub(crate) fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        certificates_in(&self.certificate)
    }

    pub(crate) fn authority_certificates(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        certificates_in(&self.authority)
    }

    pub(crate) fn private_key(&self) -> Result<PrivateKeyDer<'static>, Error> {
        let key = PrivateKeyDer::from_pem_slice(&keyfile::read_private(&self.key)?);
        key.map_err(|_| Error::NotPem { path: self.key.clone() })
    }
}

fn certificates_in(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let all: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(&keyfile::read_bytes(path)?).collect();
    all.ok().filter(|all| !all.is_empty()).ok_or_else(|| Error::NotPem { path: path.into() })
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::PrivatePkcs8KeyDer;

    use super::*;

    #[test]
    fn a_nodes_key_is_of_the_kind_that_common_tls_libraries_accept() {
        let (authority, dir) =
            (Authority::from_seed(&[1; 32]).unwrap(), tempfile::tempdir().unwrap());
        let identity = authority.issue(Role::Admin, "admin", dir.path()).unwrap();
        let key = PrivatePkcs8KeyDer::from_pem_file(identity.key).unwrap();
        assert!(KeyPair::try_from(&key).unwrap().is_compatible(&rcgen::PKCS_ECDSA_P256_SHA256));
    }
}
