use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose,
};
use zeroize::Zeroizing;

use crate::authority_key::AuthorityKey;
use crate::{Credentials, Error, Identity, NodeUrl, Role, keyfile};

const AUTHORITY_NAME: &str = "veil";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A cluster's certificate authority. No node needs it: it only issues identities.
pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    /// The authorities that it replaced, the newest first.
    predecessors: Vec<Authority>,
    /// The certificates with which they vouch for it, so that URLs and nodes that know only them go on working.
    endorsements: String,
}

impl Authority {
    /// The authority whose secret is `seed`, as kept in a [key file](keyfile).
    pub fn from_seed(seed: &[u8; 32]) -> Result<Self, Error> {
        let encoded = Zeroizing::new([PRIVATE_KEY_PREFIX, seed].concat());
        let key = KeyPair::from_pkcs8_der_and_sign_algo(&encoded[..].into(), &rcgen::PKCS_ED25519)?;
        let issuer = CertifiedIssuer::self_signed(authority_params(), key)?;
        Ok(Self { issuer, predecessors: Vec::new(), endorsements: String::new() })
    }

    /// The authority in the key file at `path`, as the successor of any others there.
    pub fn from_key_file(path: &Path) -> Result<Self, Error> {
        let seeds = keyfile::read_all(path)?;
        let mut authority = Self::from_seed(&seeds[0])?;
        let earlier = seeds[1..].iter().map(|seed| Self::from_seed(seed));
        let earlier = earlier.collect::<Result<Vec<_>, _>>()?;
        let direct = earlier.iter().map(|it| it.endorse(&authority));
        // OpenSSL and BoringSSL try only the first of those certificates, so the chain must
        // continue from it.
        let stepwise = earlier.windows(2).map(|pair| pair[1].endorse(&pair[0]));
        authority.endorsements = direct.chain(stepwise).collect::<Result<_, _>>()?;
        authority.predecessors = earlier;
        Ok(authority)
    }

    fn endorse(&self, successor: &Self) -> Result<String, Error> {
        let mut params = authority_params();
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(successor.issuer.key(), &self.issuer)?.pem())
    }

    /// The key that URLs pin.
    pub fn key(&self) -> AuthorityKey {
        let raw = self.issuer.key().public_key_raw();
        AuthorityKey(raw.try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    /// Its key, and then those of its predecessors.
    pub fn lineage(&self) -> Vec<[u8; 32]> {
        self.and_predecessors().map(|it| it.key().0).collect()
    }

    fn and_predecessors(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(&self.predecessors)
    }

    /// The URL of this cluster's `role` node at `address`, which is `HOST:PORT`.
    pub fn url(&self, role: Role, address: impl ToString) -> Result<NodeUrl, Error> {
        NodeUrl::new(role, &address.to_string(), self.key())
    }

    /// Writes a new identity into `dir`, which must not hold one already.
    pub fn issue(&self, role: Role, name: &str, dir: &Path) -> Result<Identity, Error> {
        let (identity, credentials) = (Identity::in_dir(dir), self.certify(role, name)?);
        keyfile::write_private(&identity.key, &credentials.key)?;
        keyfile::write_private(&identity.certificate, &credentials.certificates)?;
        self.introduce_to(&identity)?;
        Ok(identity)
    }

    /// Writes the authorities' certificates. Which of them still count is up to the [`Trust`](crate::Trust).
    pub fn introduce_to(&self, identity: &Identity) -> Result<(), Error> {
        let certificates = String::from_iter(self.and_predecessors().map(|it| it.issuer.pem()));
        keyfile::replace_private(&identity.authority, certificates.as_bytes())
    }

    /// A new key and its certificate, which does not expire, so that a wrong clock cannot cut a node off.
    pub fn certify(&self, role: Role, name: &str) -> Result<Credentials, Error> {
        // Not Ed25519: gRPC's C library, which Python's uses, refuses that in a handshake, and
        // OpenSSL 3.0 cannot load such a key as rcgen writes it.
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut params = CertificateParams::new([role.certificate_name()])?;
        params.distinguished_name = common_name(name);
        // Strict verifiers need it.
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificates = params.signed_by(&key, &self.issuer)?.pem() + &self.endorsements;
        let key = Zeroizing::new(key.serialize_pem().into_bytes());
        Ok(Credentials { key, certificates: certificates.into_bytes() })
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = common_name(AUTHORITY_NAME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::PrivatePkcs8KeyDer;
    use rustls::pki_types::pem::PemObject;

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
