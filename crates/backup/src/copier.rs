//! Copying what a place lacks of an image.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tonic::Status;
use veil_replication::{HashedFile, ImageSource};

use crate::Error;
use crate::manifest::{Copied, PIECE_BYTES, Piece, unmerged};
use crate::source::Taken;
use crate::store::{PIECES_AT_ONCE, Store};

pub(crate) struct Copier<'a> {
    pub store: &'a Store,
    /// The size of each object in the place.
    pub held: &'a BTreeMap<String, u64>,
    /// The number of the backup that is being made.
    pub backup: u64,
}

/// Gives the start of a range of bytes or entries, and where the rest starts.
trait Reader: AsyncFnMut(Range<u64>) -> Result<(Bytes, u64), Status> {}
impl<F: AsyncFnMut(Range<u64>) -> Result<(Bytes, u64), Status>> Reader for F {}

impl Copier<'_> {
    pub fn holds(&self, piece: &Piece) -> bool {
        self.held.get(&piece.name()) == Some(&piece.stored_bytes())
    }

    pub async fn image(
        &self,
        member: &ImageSource,
        Taken { image, is_sequel }: Taken,
        earlier: Option<&Copied>,
    ) -> Result<Copied, Error> {
        let indexes = image.entries();
        let same_log =
            earlier.filter(|old| is_sequel && old.image.entries().start == indexes.start);
        let kept = self.reusable(same_log.map(|old| &old.entries), indexes.end);
        let entries = self.extend(kept, indexes, async |rest| member.entries(rest).await).await?;

        let (mut fixed, mut growing) = (BTreeMap::new(), BTreeMap::new());
        for file in &image.fixed {
            let unchanged = earlier.filter(|old| old.image.fixed.contains(file));
            let pieces = match unchanged.and_then(|old| old.fixed.get(&file.name)) {
                Some(pieces) if pieces.iter().all(|piece| self.holds(piece)) => pieces.clone(),
                _ => self.fixed(member, file).await?,
            };
            fixed.insert(file.name.clone(), pieces);
        }
        let mut is_same_history = true;
        for file in &image.growing {
            let kept =
                self.reusable(earlier.and_then(|old| old.growing.get(&file.name)), file.length);
            is_same_history &= is_sequel || ends_alike(member, &file.name, &kept).await?;
            growing.insert(file.name.clone(), kept);
        }
        for file in &image.growing {
            let kept = growing.remove(&file.name).filter(|_| is_same_history).unwrap_or_default();
            let pieces = self.extend(kept, 0..file.length, growing_file(member, &file.name));
            growing.insert(file.name.clone(), pieces.await?);
        }
        Ok(Copied { image, entries, fixed, growing })
    }

    /// Stores `plain` as one piece, unless that would repeat the `earlier` one.
    pub async fn whole(&self, plain: Vec<u8>, earlier: Option<Piece>) -> Result<Piece, Error> {
        match earlier {
            Some(piece) if self.holds(&piece) && blake3::hash(&plain) == piece.hash => Ok(piece),
            _ => self.add(plain.len() as u64, plain).await,
        }
    }

    async fn fixed(&self, member: &ImageSource, file: &HashedFile) -> Result<Vec<Piece>, Error> {
        let mut hasher = blake3::Hasher::new();
        let read = async |rest: Range<u64>| {
            let chunk = member.fixed(file, rest.start).await?;
            let end = hasher.update(&chunk).count();
            Ok((chunk, end))
        };
        let pieces = self.extend(Vec::new(), 0..file.length, read).await?;
        match hasher.finalize() == file.hash {
            true => Ok(pieces),
            false => Err(Error::DamagedSource(file.name.clone())),
        }
    }

    /// The first of the `earlier` pieces, for a part that now goes up to `end`.
    fn reusable(&self, earlier: Option<&Vec<Piece>>, end: u64) -> Vec<Piece> {
        let earlier = earlier.into_iter().flatten().copied();
        let mut kept = Vec::from_iter(earlier.take_while(|old| old.end <= end && self.holds(old)));
        kept.truncate(unmerged(&kept));
        kept
    }

    /// Adds to `pieces` until they cover `whole`.
    async fn extend(
        &self,
        mut pieces: Vec<Piece>,
        whole: Range<u64>,
        read: impl Reader,
    ) -> Result<Vec<Piece>, Error> {
        let rest = pieces.last().map_or(whole.start, |piece| piece.end)..whole.end;
        let uploads = stream::try_unfold((rest, read), |(rest, mut read)| async move {
            if rest.is_empty() {
                return Ok::<_, Error>(None);
            }
            let (plain, end) = read_up_to(PIECE_BYTES, rest.clone(), &mut read).await?;
            Ok(Some((self.add(end, plain), (end..rest.end, read))))
        });
        pieces.extend(uploads.try_buffered(PIECES_AT_ONCE).try_collect::<Vec<_>>().await?);
        Ok(pieces)
    }

    /// A run that was interrupted had the same number, so the place may hold the piece already.
    async fn add(&self, end: u64, plain: Vec<u8>) -> Result<Piece, Error> {
        let hash = blake3::hash(&plain).into();
        let piece = Piece { backup: self.backup, hash, bytes: plain.len() as u64, end };
        if !self.holds(&piece) {
            self.store.add_piece(&piece, &plain).await?;
        }
        Ok(piece)
    }
}

fn growing_file(member: &ImageSource, name: &str) -> impl Reader {
    async move |rest: Range<u64>| {
        let chunk = member.growing(name, rest.clone()).await?;
        let end = rest.start + chunk.len() as u64;
        Ok((chunk, end))
    }
}

/// Whether the member's file has the last of these pieces. After an import or a restore, its files may
/// have gone another way.
async fn ends_alike(member: &ImageSource, name: &str, pieces: &[Piece]) -> Result<bool, Error> {
    let Some(last) = pieces.last() else { return Ok(true) };
    let bytes = last.end - last.bytes..last.end;
    let (plain, _) = read_up_to(last.bytes, bytes, &mut growing_file(member, name)).await?;
    Ok(blake3::hash(&plain) == last.hash)
}

async fn read_up_to(
    bytes: u64,
    mut rest: Range<u64>,
    read: &mut impl Reader,
) -> Result<(Vec<u8>, u64), Status> {
    let mut plain = Vec::new();
    while !rest.is_empty() && (plain.len() as u64) < bytes {
        let (chunk, next) = read(rest.clone()).await?;
        if next <= rest.start || next > rest.end {
            return Err(Status::data_loss("it gave another part than was asked for"));
        }
        plain.extend_from_slice(&chunk);
        rest.start = next;
    }
    Ok((plain, rest.start))
}
