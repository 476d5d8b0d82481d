//! Which of the certificates that pass a handshake a node still accepts.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use zeroize::Zeroizing;

use crate::identity::{Chain, Credentials, not_pem};
use crate::{AuthorityKey, Error, Identity, Role, keyfile, tls};

/// From this version on, the file ends with the hash of the rest.
const VERSION: u8 = 2;
const UNCHECKED_VERSION: u8 = 1;

/// What clients with no certificate of their own go by, for the authority that their URLs name.
static HEEDED: Mutex<BTreeMap<[u8; 32], Trust>> = Mutex::new(BTreeMap::new());

/// Counts the changes to [`HEEDED`].
static HEEDINGS: AtomicU64 = AtomicU64::new(0);

/// What this process has adopted and could not store yet, by the path of its file.
static UNSTORED: Mutex<BTreeMap<PathBuf, Trust>> = Mutex::new(BTreeMap::new());

/// The hash of a certificate's role and public key. Its holder cannot change either.
pub type Fingerprint = [u8; 32];

/// What the chain's governor has decided about certificates. A node keeps it beside its own
/// certificate, so that it holds from the moment that the node starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trust {
    /// The revision of the charter that it was taken from.
    pub revision: u64,
    /// If it is set, no other authority's certificates count, but for those that are kept.
    pub authority: Option<[u8; 32]>,
    /// The authorities that came before that one. They are not stored.
    #[borsh(skip)]
    pub replaced: Vec<[u8; 32]>,
    pub kept: Vec<Fingerprint>,
    pub revoked: Vec<Fingerprint>,
}

/// What a node's file holds. Only an undamaged file can override an older revision from the ledger.
enum Stored {
    Sound(Trust),
    Unchecked(Trust),
    Damaged,
}

/// A node's certificate.
pub(crate) struct Certificate {
    pub role: Role,
    /// The node to which it was issued.
    pub name: Arc<str>,
    pub fingerprint: Fingerprint,
    chain: Chain,
}

impl Trust {
    /// [`Identity::adopt`] for all of this process's anonymous calls to URLs that name any of `authorities`.
    pub fn heed(&self, authorities: impl Iterator<Item = [u8; 32]>) {
        let mut heeded = HEEDED.lock();
        for authority in authorities {
            let all = heeded.get(&authority).unwrap_or(self).joined(self);
            if heeded.insert(authority, all.clone()) != Some(all) {
                HEEDINGS.fetch_add(1, SeqCst);
            }
        }
    }

    /// The later of the two, with the revocations of both. A restore takes the charter back, so a
    /// lower revision may have news, and a higher one may lack what was decided before.
    fn joined(&self, news: &Self) -> Self {
        let [later, other] =
            if news.revision > self.revision { [news, self] } else { [self, news] };
        let mut all = later.clone();
        all.revoked.extend(other.revoked.iter().filter(|it| !later.revoked.contains(it)));
        if self.authority == news.authority {
            return all;
        }
        // An authority gives way only to one that has replaced it.
        let is_replaced = self.authority.is_none_or(|own| news.replaced.contains(&own));
        let newest = if is_replaced { news } else { self };
        Self { revision: all.revision, revoked: all.revoked, ..newest.clone() }
    }

    /// What this process has [heeded](Self::heed) for URLs that name `authority`.
    pub(crate) fn heeded(authority: AuthorityKey) -> Self {
        HEEDED.lock().get(&authority.0).cloned().unwrap_or_default()
    }

    /// Rises whenever this process heeds news.
    pub(crate) fn heedings() -> u64 {
        HEEDINGS.load(SeqCst)
    }

    pub(crate) fn admits(&self, certificate: &Certificate) -> bool {
        let Certificate { fingerprint, chain, .. } = certificate;
        let is_issued =
            self.authority.is_none_or(|key| tls::is_issued_by(AuthorityKey(key), chain));
        (is_issued || self.kept.contains(fingerprint)) && !self.revoked.contains(fingerprint)
    }
}

impl Identity {
    pub fn trust(&self) -> Result<Trust, Error> {
        let (Stored::Sound(stored) | Stored::Unchecked(stored)) = self.stored_trust()? else {
            return Err(Error::MalformedTrust { path: self.trust_path() });
        };
        Ok(self.with_unstored(&stored))
    }

    /// `stored`, with what this process holds beyond it. This does not touch the disk.
    pub(crate) fn with_unstored(&self, stored: &Trust) -> Trust {
        let unstored = UNSTORED.lock().get(&self.trust_path()).map(|news| stored.joined(news));
        unstored.unwrap_or_else(|| stored.clone())
    }

    /// [`Self::adopt`] for this process alone, which works even while the disk hangs. Returns all that
    /// has yet to be stored.
    pub fn hold(&self, trust: &Trust) -> Trust {
        let mut unstored = UNSTORED.lock();
        let news = unstored.get(&self.trust_path()).unwrap_or(trust).joined(trust);
        unstored.insert(self.trust_path(), news.clone());
        news
    }

    /// Takes effect at once for new connections, and within a second for those that are open.
    /// No answer brings a revoked certificate back. After an error, it holds until this process ends.
    pub fn adopt(&self, trust: &Trust) -> Result<(), Error> {
        let news = self.hold(trust);
        self.add_to_stored(&news)?;
        UNSTORED.lock().retain(|path, held| *path != self.trust_path() || *held != news);
        Ok(())
    }

    fn add_to_stored(&self, trust: &Trust) -> Result<(), Error> {
        let Stored::Sound(held) = self.stored_trust()? else { return self.store_trust(trust) };
        let all = held.joined(trust);
        if all == held { Ok(()) } else { self.store_trust(&all) }
    }

    /// For a chain that goes back to a backup, and so will use its revisions again.
    pub fn forget_revision(&self) -> Result<(), Error> {
        let Stored::Sound(held) = self.stored_trust()? else { return Ok(()) };
        self.store_trust(&Trust { revision: 0, ..held })
    }

    fn store_trust(&self, trust: &Trust) -> Result<(), Error> {
        let mut bytes = borsh::to_vec(&(VERSION, trust)).expect("writing to memory cannot fail");
        bytes.extend(blake3::hash(&bytes).as_bytes());
        keyfile::replace_private(&self.trust_path(), &bytes)
    }

    fn stored_trust(&self) -> Result<Stored, Error> {
        let path = self.trust_path();
        let bytes = match std::fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                return Ok(Stored::Sound(Trust::default()));
            }
            read => read.map_err(|cause| Error::Read { path: path.clone(), cause })?,
        };
        match bytes.split_last_chunk::<32>().filter(|(body, hash)| blake3::hash(body) == **hash) {
            Some((body, _)) => match borsh::from_slice(body) {
                Ok((VERSION, trust)) => Ok(Stored::Sound(trust)),
                _ => Err(Error::MalformedTrust { path }),
            },
            None => match borsh::from_slice(&bytes) {
                Ok((UNCHECKED_VERSION, trust)) => Ok(Stored::Unchecked(trust)),
                _ => Ok(Stored::Damaged),
            },
        }
    }

    fn trust_path(&self) -> PathBuf {
        self.certificate.with_file_name("trust")
    }
}

impl Certificate {
    pub fn of(chain: &[CertificateDer<'static>]) -> Option<Self> {
        let parsed = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
        let role = Role::of_certificate_name(parsed.valid_dns_names().next()?)?;
        let mut hasher = blake3::Hasher::new_derive_key("veil certificate fingerprint");
        hasher.update(role.name().as_bytes()).update(&parsed.subject_public_key_info());
        let name = common_name(parsed.subject()).unwrap_or_default().into();
        Some(Self { role, name, fingerprint: hasher.finalize().into(), chain: chain.into() })
    }
}

/// The authority gives a subject no other attribute.
fn common_name(subject: &[u8]) -> yasna::ASN1Result<String> {
    let mut names = yasna::parse_der(subject, |subject| {
        subject.collect_set_of(|attribute| {
            attribute.read_sequence(|fields| {
                fields.next().read_oid()?;
                fields.next().read_utf8string()
            })
        })
    })?;
    Ok(names.pop().unwrap_or_default())
}

impl Credentials {
    /// What names the certificate when it is revoked.
    pub fn fingerprint(&self) -> Result<Fingerprint, Error> {
        let certificate = self.parse().and_then(|(chain, _)| Certificate::of(&chain));
        Ok(certificate.ok_or(Error::BadRenewal)?.fingerprint)
    }
}

impl Identity {
    /// What names the certificate when it is revoked.
    pub fn fingerprint(&self) -> Result<Fingerprint, Error> {
        Ok(self.certificate()?.fingerprint)
    }

    /// The node to which the certificate was issued.
    pub fn name(&self) -> Result<String, Error> {
        Ok(self.certificate()?.name.to_string())
    }

    /// Replaces the key and the certificate, for the connections that open from now on.
    ///
    /// They must be for the same role, and from an authority that the node already accepts.
    pub fn renew(&self, credentials: &Credentials) -> Result<(), Error> {
        let (chain, key) = credentials.parse().ok_or(Error::BadRenewal)?;
        tls::check_renewal(self, &chain, key)?;
        let new = Certificate::of(&chain).ok_or(Error::BadRenewal)?;
        if new.role != self.certificate()?.role || !self.trust()?.admits(&new) {
            return Err(Error::BadRenewal);
        }
        let both = Zeroizing::new([&credentials.key[..], &credentials.certificates].concat());
        keyfile::replace_private(&self.renewal(), &both)?;
        keyfile::replace_private(&self.key, &credentials.key)?;
        keyfile::replace_private(&self.certificate, &credentials.certificates)?;
        let removed = veil_disk::durable::remove(&self.renewal());
        removed.map_err(|cause| Error::Write { path: self.renewal(), cause })
    }

    fn certificate(&self) -> Result<Certificate, Error> {
        Certificate::of(&self.load()?.0).ok_or_else(|| not_pem(&self.certificate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_is_named_and_mended_and_keeps_no_revocation_out() {
        let dir = tempfile::tempdir().unwrap();
        let node = Identity::in_dir(dir.path());
        let trust = Trust { revision: 3, revoked: vec![[7; 32]], ..Trust::default() };
        node.adopt(&trust).unwrap();
        let sound = std::fs::read(node.trust_path()).unwrap();
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 1 << (at % 8);
            std::fs::write(node.trust_path(), damaged).unwrap();
            assert!(matches!(node.trust(), Err(Error::MalformedTrust { .. })), "byte {at}");
            node.adopt(&trust).unwrap();
            assert_eq!(node.trust().unwrap(), trust);
        }
    }

    #[test]
    fn a_revocation_holds_although_it_cannot_be_stored() {
        let dir = tempfile::tempdir().unwrap();
        // Nothing can be written through a link that leads nowhere.
        let (link, disk) = (dir.path().join("keys"), dir.path().join("disk"));
        std::os::unix::fs::symlink(&disk, &link).unwrap();
        let node = Identity::in_dir(&link);
        let trust = Trust { revision: 1, revoked: vec![[7; 32]], ..Trust::default() };
        node.adopt(&trust).unwrap_err();
        assert_eq!(node.trust().unwrap(), trust);
        std::fs::create_dir(&disk).unwrap();
        node.adopt(&Trust::default()).unwrap();
        assert_eq!(Identity::in_dir(&disk).trust().unwrap(), trust);
    }

    #[test]
    fn an_authority_gives_way_only_to_its_successor_whatever_the_revisions() {
        let dir = tempfile::tempdir().unwrap();
        let node = Identity::in_dir(dir.path());
        for (revision, told, held) in [(5, 2, 2), (6, 1, 2), (3, 3, 3)] {
            let (authority, replaced) = (Some([told; 32]), (0..told).map(|it| [it; 32]).collect());
            node.adopt(&Trust { revision, authority, replaced, ..Trust::default() }).unwrap();
            assert_eq!(node.trust().unwrap().authority, Some([held; 32]));
        }
    }

    #[test]
    fn a_file_with_no_hash_holds_until_the_ledger_answers_whatever_its_revision() {
        let dir = tempfile::tempdir().unwrap();
        let node = Identity::in_dir(dir.path());
        let old = Trust { revision: 1 << 16, revoked: vec![[7; 32]], ..Trust::default() };
        std::fs::write(node.trust_path(), borsh::to_vec(&(1_u8, &old)).unwrap()).unwrap();
        assert_eq!(node.trust().unwrap(), old);
        let current = Trust { revision: 2, revoked: vec![[7; 32], [8; 32]], ..old };
        node.adopt(&current).unwrap();
        assert_eq!(node.trust().unwrap(), current);
    }
}
