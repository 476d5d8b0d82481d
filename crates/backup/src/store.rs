//! Reading and writing a place's objects, each encrypted and bound to its name.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt, stream};
use object_store::PutMode;
use veil_disk::DataKey;
use veil_protocol::{Encoded, Signature, SigningKey};

use crate::manifest::{Manifest, PIECES_AT_ONCE, Piece, writer_of};
use crate::{Error, Place};

const MANIFEST_DOMAIN: &str = "veil/backup/manifest";

/// The keys under which a backup is written and read.
pub struct Keys {
    /// It encrypts every object.
    pub data: DataKey,
    /// The ledger admin's key, which signs the manifest and names the pieces. Unlike the data key, it
    /// is on no node, and is never replaced.
    pub admin: SigningKey,
}

pub(crate) struct Store {
    pub place: Place,
    pub keys: Keys,
}

/// The number of the latest manifest among these objects.
pub(crate) fn latest_in(objects: &BTreeMap<String, u64>) -> Option<u64> {
    let number_of =
        |name: &String| writer_of(name).filter(|number| Manifest::name_for(*number) == *name);
    objects.keys().filter_map(number_of).max()
}

impl Store {
    pub async fn manifest(&self, number: u64) -> Result<Manifest, Error> {
        let name = Manifest::name_for(number);
        let plain = self.keys.data.open(name.as_bytes(), &self.place.get(&name).await?);
        let plain = plain.map_err(|_| Error::Unopened(name.clone()))?;
        let Some((encoded, signature)) = plain.split_last_chunk::<64>() else {
            return Err(Error::Unsigned(name));
        };
        let signature: Signature = borsh::from_slice(signature)?;
        if !self.keys.admin.public().has_signed(MANIFEST_DOMAIN, &(number, encoded), &signature) {
            return Err(Error::Unsigned(name));
        }
        Ok(Manifest::decode(encoded)?)
    }

    /// Of two writers with one number, only the first succeeds.
    pub async fn add_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        let name = Manifest::name_for(manifest.number);
        let mut plain = manifest.encode();
        let signature = self.keys.admin.sign(MANIFEST_DOMAIN, &(manifest.number, &plain));
        borsh::to_writer(&mut plain, &signature)?;
        let sealed = self.keys.data.seal(name.as_bytes(), &plain);
        self.place.put(&name, sealed, PutMode::Create).await
    }

    /// It is keyed, so that a piece's name confirms no guess at its contents.
    pub fn hash(&self, plain: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.keys.admin.derive("veil/backup/pieces", &()), plain).into()
    }

    pub async fn piece(&self, piece: &Piece) -> Result<Vec<u8>, Error> {
        let name = piece.name();
        let plain = self.keys.data.open(name.as_bytes(), &self.place.get(&name).await?).ok();
        plain.filter(|plain| self.hash(plain) == piece.hash).ok_or(Error::Damaged(name))
    }

    /// In order.
    pub fn pieces<'a>(
        &'a self,
        pieces: impl IntoIterator<Item = &'a Piece>,
    ) -> impl Stream<Item = Result<Vec<u8>, Error>> {
        stream::iter(pieces).map(|piece| self.piece(piece)).buffered(PIECES_AT_ONCE)
    }

    pub async fn add_piece(&self, piece: &Piece, plain: &[u8]) -> Result<(), Error> {
        let name = piece.name();
        self.place.put(&name, self.keys.data.seal(name.as_bytes(), plain), PutMode::Overwrite).await
    }
}
