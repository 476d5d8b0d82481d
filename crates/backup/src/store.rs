//! Reading and writing a place's objects, each encrypted and bound to its name.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt, stream};
use object_store::PutMode;
use veil_disk::DataKey;
use veil_protocol::Encoded;

use crate::manifest::{Manifest, Piece, writer_of};
use crate::{Error, Place};

/// How many pieces are on their way at once.
pub(crate) const PIECES_AT_ONCE: usize = 4;

pub(crate) struct Store {
    pub place: Place,
    pub key: DataKey,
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
        let plain = self.key.open(name.as_bytes(), &self.place.get(&name).await?);
        Ok(Manifest::decode(&plain.map_err(|_| Error::Unopened(name))?)?)
    }

    /// Whether one of the first few of these objects is under this key.
    pub async fn opens_any(&self, objects: &BTreeMap<String, u64>) -> Result<bool, Error> {
        for name in objects.keys().filter(|name| writer_of(name).is_some()).take(8) {
            if self.key.open(name.as_bytes(), &self.place.get(name).await?).is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Of two writers with one number, only the first succeeds.
    pub async fn add_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        let name = Manifest::name_for(manifest.number);
        let sealed = self.key.seal(name.as_bytes(), &manifest.encode());
        self.place.put(&name, sealed, PutMode::Create).await
    }

    pub async fn piece(&self, piece: &Piece) -> Result<Vec<u8>, Error> {
        let name = piece.name();
        let plain = self.key.open(name.as_bytes(), &self.place.get(&name).await?).ok();
        plain.filter(|plain| blake3::hash(plain) == piece.hash).ok_or(Error::Damaged(name))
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
        self.place.put(&name, self.key.seal(name.as_bytes(), plain), PutMode::Overwrite).await
    }
}
