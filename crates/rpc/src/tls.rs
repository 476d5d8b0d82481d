//! TLS settings for both ends of a connection.

use std::sync::Arc;
use std::time::Duration;

use rustls::RootCertStore;
use rustls::client::{ClientConfig, Resumption, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{
    NoServerSessionStorage, ParsedCertificate, ServerConfig, WebPkiClientVerifier,
};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::identity::Chain;
use crate::{AuthorityKey, Error, Identity};

const HTTP_2: &[u8] = b"h2";
pub(crate) const HTTP_1: &[u8] = b"http/1.1";
/// The authority's certificates are valid from 1975 to 4096. These lie just within that.
const EARLIEST: Duration = Duration::from_secs(200_000_000);
const LATEST: Duration = Duration::from_secs(60_000_000_000);

/// The system's clock, unless it is absurd. A machine with no clock battery starts in 1970.
#[derive(Debug)]
struct PlausibleTime;

impl TimeProvider for PlausibleTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(plausible(std::time::UNIX_EPOCH.elapsed().unwrap_or_default()))
    }
}

fn plausible(since_1970: Duration) -> UnixTime {
    UnixTime::since_unix_epoch(since_1970.clamp(EARLIEST, LATEST))
}

#[expect(deprecated, reason = "it has no post-quantum key exchange, and nor have the notes")]
fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // A server would choose P-384 wherever that stood here. It costs each end over a millisecond, and
    // a round trip, as a client sends a key share only for its first group.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..default_provider() }.into()
}

pub(crate) fn connector(
    authority: AuthorityKey,
    own: Option<(Chain, PrivateKeyDer<'static>)>,
) -> Result<TlsConnector, Error> {
    let config = ClientConfig::builder_with_details(provider(), Arc::new(PlausibleTime))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(RootCertStore { roots: vec![authority.trust_anchor()] });
    let mut config = match own {
        Some((chain, key)) => config.with_client_auth_cert(chain, key)?,
        None => config.with_no_client_auth(),
    };
    config.alpn_protocols = vec![HTTP_2.into()];
    // A ticket would let a node tell that two connections come from one wallet.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Whether `authority` issued the first certificate, directly or through the others.
pub(crate) fn is_issued_by(authority: AuthorityKey, chain: &[CertificateDer]) -> bool {
    leads_to(&RootCertStore { roots: vec![authority.trust_anchor()] }, chain)
}

/// Fails unless the nodes that accept the same authorities as `own` could talk to it with these.
pub(crate) fn check_renewal(
    own: &Identity,
    chain: &Chain,
    key: PrivateKeyDer<'static>,
) -> Result<(), Error> {
    CertifiedKey::from_der(chain.clone(), key, &provider())?;
    leads_to(&roots(own.authority_certificates()?)?, chain).then_some(()).ok_or(Error::BadRenewal)
}

fn leads_to(roots: &RootCertStore, chain: &[CertificateDer]) -> bool {
    let Some((first, others)) = chain.split_first() else { return false };
    let algorithms = provider().signature_verification_algorithms.all;
    let verify = |first| {
        let now = UnixTime::since_unix_epoch(EARLIEST);
        verify_server_cert_signed_by_trust_anchor(&first, roots, others, now, algorithms)
    };
    ParsedCertificate::try_from(first).and_then(verify).is_ok()
}

/// Only the oldest authority, which endorses every later one. They all have one name, so a verifier
/// would try each root against each endorsement, and it gives up after 100 signatures.
fn roots(mut newest_first: Chain) -> Result<RootCertStore, Error> {
    let mut roots = RootCertStore::empty();
    newest_first.pop().map(|oldest| roots.add(oldest)).transpose()?;
    Ok(roots)
}

/// Callers need no certificate, but one that is presented must come from the node's own authority.
pub(crate) fn acceptor(
    (chain, key): (Chain, PrivateKeyDer<'static>),
    authorities: Chain,
) -> Result<TlsAcceptor, Error> {
    let provider = provider();
    let callers =
        WebPkiClientVerifier::builder_with_provider(roots(authorities)?.into(), provider.clone());
    let callers = callers.allow_unauthenticated().build();
    let mut config = ServerConfig::builder_with_details(provider, Arc::new(PlausibleTime))
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(callers.map_err(|it| rustls::Error::General(it.to_string()))?)
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![HTTP_2.into()];
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

/// For the layer that a browser demands around its WebSocket.
pub(crate) fn for_browsers(
    (chain, key): (Chain, PrivateKeyDer<'static>),
) -> Result<Arc<ServerConfig>, Error> {
    let mut config = ServerConfig::builder_with_details(provider(), Arc::new(PlausibleTime))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![HTTP_1.into()];
    // Either would let a node tell that two connections come from one browser.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(config.into())
}

#[cfg(test)]
mod tests {
    use rustls::client::WebPkiServerVerifier;
    use rustls::client::danger::ServerCertVerifier;

    use super::*;
    use crate::{Authority, Role};

    #[test]
    fn a_node_accepts_the_certificates_of_64_authorities_whenever_it_joined() {
        let dir = tempfile::tempdir().unwrap();
        let (path, mut nodes) = (dir.path().join("authority.key"), Vec::new());
        for seed in 0..64 {
            crate::keyfile::add_or_create(&path, &[seed; 32]).unwrap();
            if [0, 1, 9, 31, 62, 63].contains(&seed) {
                let folder = dir.path().join(seed.to_string());
                let authority = Authority::from_key_file(&path).unwrap();
                nodes.push(authority.issue(Role::Ledger, "ledger", &folder).unwrap());
            }
        }
        for (own, other) in nodes.iter().flat_map(|own| nodes.iter().map(move |it| (own, it))) {
            let (chain, key) = other.load().unwrap();
            check_renewal(own, &chain, key).unwrap();
        }
    }

    /// Release 0.6.0 and most libraries also offer P-384.
    #[tokio::test]
    async fn a_handshake_takes_the_first_key_share_of_a_client_that_offers_slower_groups() {
        use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
        let (authority, dir) =
            (Authority::from_seed(&[1; 32]).unwrap(), tempfile::tempdir().unwrap());
        let node = authority.issue(Role::Ledger, "ledger", dir.path()).unwrap();
        let server = acceptor(node.load().unwrap(), node.authority_certificates().unwrap());
        let kx_groups = vec![X25519, SECP256R1, SECP384R1];
        let offers = CryptoProvider { kx_groups, ..(*provider()).clone() };
        let client = ClientConfig::builder_with_provider(offers.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore { roots: vec![authority.key().trust_anchor()] })
            .with_no_client_auth();
        let (near, far) = tokio::io::duplex(1 << 16);
        let name = Role::Ledger.certificate_name().try_into().unwrap();
        let connecting = TlsConnector::from(Arc::new(client)).connect(name, near);
        let (stream, _) = tokio::try_join!(connecting, server.unwrap().accept(far)).unwrap();
        assert_eq!(stream.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
    }

    #[test]
    fn a_certificate_is_accepted_whatever_the_clock_says() {
        let (authority, dir) =
            (Authority::from_seed(&[1; 32]).unwrap(), tempfile::tempdir().unwrap());
        let node = authority.issue(Role::Ledger, "ledger", dir.path()).unwrap();
        let roots = RootCertStore { roots: vec![authority.key().trust_anchor()] };
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider());
        let (verifier, chain) = (verifier.build().unwrap(), node.load().unwrap().0);
        let name = Role::Ledger.certificate_name().try_into().unwrap();
        let accepts = |time| verifier.verify_server_cert(&chain[0], &[], &name, &[], time).is_ok();
        for clock in [0, u64::MAX / 2].map(Duration::from_secs) {
            assert!(!accepts(UnixTime::since_unix_epoch(clock)));
            assert!(accepts(plausible(clock)));
        }
    }
}
