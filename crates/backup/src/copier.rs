//! Copying what a place lacks of an image.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tonic::Status;
use veil_replication::{HashedFile, Image, ImageSource};

use crate::Error;
use crate::manifest::{Copied, PIECE_BYTES, PIECES_AT_ONCE, Piece, unmerged};
use crate::source::Taken;
use crate::store::Store;

pub(crate) struct Copier<'a> {
    pub store: &'a Store,
    /// The size of each object in the place.
    pub held: &'a BTreeMap<String, u64>,
    /// The number of the backup that is being made.
    pub backup: u64,
    pub has_copied_damage: AtomicBool,
}

/// Gives the start of a range of bytes or entries, and where the rest starts.
pub(crate) trait Reader: AsyncFnMut(Range<u64>) -> Result<(Bytes, u64), Status> {}
impl<F: AsyncFnMut(Range<u64>) -> Result<(Bytes, u64), Status>> Reader for F {}

impl Copier<'_> {
    pub fn holds(&self, piece: &Piece) -> bool {
        self.held.get(&piece.name()) == Some(&piece.stored_bytes())
    }

    pub async fn image(
        &self,
        (member, witnesses): (&ImageSource, &[ImageSource]),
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
            // After an import or a restore, the member's files may have gone another way.
            if let Some(last) = kept.last().filter(|_| !is_sequel) {
                is_same_history &= self.has_piece(member, &file.name, last).await?;
            }
            growing.insert(file.name.clone(), kept);
        }
        let checked = earlier.filter(|_| is_same_history);
        if let Some(name) = self.first_damaged(member, witnesses, &image, checked, &growing).await?
        {
            // A place with no backup has nothing to lose, and the rest may be all that can be saved.
            match earlier {
                Some(_) => return Err(Error::DamagedSource(name)),
                None => self.has_copied_damage.store(true, Relaxed),
            }
        }
        for file in &image.growing {
            let kept = growing.remove(&file.name).filter(|_| is_same_history).unwrap_or_default();
            let pieces = self.extend(kept, 0..file.length, growing_file(member, &file.name));
            growing.insert(file.name.clone(), pieces.await?);
        }
        Ok(Copied { image, entries, fixed, growing })
    }

    /// Has the member check what will be read beyond the `kept` pieces, and names a file that it could
    /// not mend. Bytes that are still as the `earlier` backup had them were checked then, and those
    /// that one of the `witnesses` has too need no check.
    async fn first_damaged(
        &self,
        member: &ImageSource,
        witnesses: &[ImageSource],
        image: &Image,
        earlier: Option<&Copied>,
        kept: &BTreeMap<String, Vec<Piece>>,
    ) -> Result<Option<String>, Error> {
        let earlier_pieces = |name: &str| {
            earlier.and_then(|old| old.growing.get(name)).map_or(&[][..], Vec::as_slice)
        };
        let mut is_unchanged = true;
        for (name, kept) in kept {
            for piece in earlier_pieces(name).iter().skip(kept.len()) {
                // The file of a member that is behind may end before the piece does.
                is_unchanged =
                    is_unchanged && self.has_piece(member, name, piece).await.unwrap_or(false);
            }
        }
        let unchecked = Vec::from_iter(image.growing.iter().map(|file| {
            let last = earlier_pieces(&file.name).last().filter(|_| is_unchanged);
            (file.name.as_str(), last.map_or(0, |piece| piece.end)..file.length)
        }));
        for other in witnesses.iter().filter(|_| earlier.is_some() && is_unchanged) {
            if are_alike([member, other], &unchecked).await.unwrap_or(false) {
                return Ok(None);
            }
        }
        let mut damaged = None;
        for (name, bytes) in unchecked {
            if !member.check(name, bytes).await? {
                damaged.get_or_insert_with(|| name.to_owned());
            }
        }
        Ok(damaged)
    }

    /// Stores `plain` as one piece, unless that would repeat the `earlier` one.
    pub async fn whole(&self, plain: Vec<u8>, earlier: Option<Piece>) -> Result<Piece, Error> {
        match earlier {
            Some(piece) if self.holds(&piece) && self.store.hash(&plain) == piece.hash => Ok(piece),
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

    /// Whether the member's file has the bytes of `piece` in their place.
    async fn has_piece(
        &self,
        member: &ImageSource,
        name: &str,
        piece: &Piece,
    ) -> Result<bool, Error> {
        let bytes = piece.end - piece.bytes..piece.end;
        let (plain, _) = read_up_to(piece.bytes, bytes, &mut growing_file(member, name)).await?;
        Ok(self.store.hash(&plain) == piece.hash)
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
        let hash = self.store.hash(&plain);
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

/// Whether two members have the same bytes in these parts of their growing files.
async fn are_alike(
    members: [&ImageSource; 2],
    parts: &[(&str, Range<u64>)],
) -> Result<bool, Status> {
    for (name, mut rest) in parts.iter().cloned() {
        while !rest.is_empty() {
            let [first, second] = members.map(|member| member.growing(name, rest.clone()));
            let (first, second) = tokio::try_join!(first, second)?;
            if first.is_empty() || first != second {
                return Ok(false);
            }
            rest.start += first.len() as u64;
        }
    }
    Ok(true)
}

pub(crate) async fn read_up_to(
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
