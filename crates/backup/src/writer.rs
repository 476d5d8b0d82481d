//! Bringing the backup in a place up to date.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::PutMode;
use veil_disk::DataKey;

use crate::copier::Copier;
use crate::error::Failure;
use crate::manifest::{Manifest, PIECES_AT_ONCE, Piece, writer_of};
use crate::store::{Store, latest_in};
use crate::succession::{Succession, ensure_follows};
use crate::{Capture, Error, Files, Group, Keys, Moment, ORDERS_ERA, Place, Source, Warning};

/// With a backup's number, it names an object that keeps that backup from being deleted.
const KEPT: &str = "kept-";
/// Amazon's rules leave smaller objects where they are, unless they are told otherwise.
const ARCHIVED_BYTES_MIN: u64 = 128 << 10;

/// Writes one backup after another. After an error, open a new one.
pub struct Writer {
    store: Store,
    latest: Option<Manifest>,
    /// That of the latest manifest, or else zero.
    number: u64,
    /// The size of each object in the place, unless it is known to be damaged.
    held: BTreeMap<String, u64>,
}

/// What a backup came to.
#[derive(Clone, Debug)]
pub struct Written {
    /// Counts the backups in the place, from 1.
    pub number: u64,
    pub moment: Moment,
    /// What it had to add to the place.
    pub new_bytes: u64,
    pub total_bytes: u64,
    /// Whether it took in damage that no replica could mend. Only a place's first backup does so.
    pub has_copied_damage: bool,
    /// Why only the ledger's part is new, if that is so.
    pub without_sequencers: Option<String>,
}

impl Writer {
    /// The place must have backup number `known` or a later one. Zero allows an empty place.
    ///
    /// A manifest that does not open is an error, as it may be sound and under a later key.
    pub async fn open(place: Place, keys: Keys, known: u64) -> Result<Self, Error> {
        let held = place.list().await?;
        let (store, number) = (Store { place, keys }, latest_in(&held).unwrap_or(0));
        if number < known {
            return Err(Error::Vanished);
        }
        let latest = if number == 0 { None } else { Some(store.manifest(number).await?) };
        Ok(Self { store, latest, number, held })
    }

    /// Whether the place has a backup, which the next one would replace.
    pub fn has_backup(&self) -> bool {
        self.latest.is_some()
    }

    /// False once the data key has been replaced by `key`.
    pub fn seals_with(&self, key: &DataKey) -> bool {
        self.store.keys.data.replacement() == key.replacement()
    }

    /// Reads every piece, and returns what is wrong with any. The next backup copies those again.
    pub async fn check(&mut self) -> Result<Vec<Error>, Error> {
        let pieces = || self.latest.iter().flat_map(Manifest::pieces);
        let mut reads = self.store.pieces(pieces()).zip(stream::iter(pieces()));
        let mut flaws = Vec::new();
        while let Some((read, piece)) = reads.next().await {
            match read {
                Err(flaw @ (Error::Missing(_) | Error::Damaged(_))) => {
                    self.held.remove(&piece.name());
                    self.store.place.delete(&piece.name()).await?;
                    flaws.push(flaw);
                }
                // The fault may pass, so the piece stays until a whole backup does without it.
                Err(
                    flaw @ (Error::Io(_)
                    | Error::Bucket(object_store::Error::PermissionDenied { .. })),
                ) => {
                    self.held.remove(&piece.name());
                    flaws.push(flaw);
                }
                read => drop(read?),
            }
        }
        Ok(flaws)
    }

    /// Backs up all that the cluster acknowledged before this call, if that continues the place's backup.
    /// The earlier one stays whole until this one is.
    pub async fn back_up<E: From<Error>>(
        &mut self,
        source: &mut Source,
        files_of: impl Fn(&Capture) -> Result<Files, E>,
        warn: impl Fn(Warning),
    ) -> Result<Written, E> {
        self.forget_withheld(&warn).await?;
        let mut failures = [0; 2];
        loop {
            let mut capture = source.take(self.latest.as_ref()).await?;
            if let Err(cause) = &capture.sequencers {
                let files = self.files_if_sequencers_are_whole().await;
                capture.standing_in = Some(files.ok_or_else(|| Error::NoStandIn(cause.clone()))?);
            }
            // These come second, so that they have the key of every decree in the capture.
            let files = files_of(&capture)?;
            let Failure(group, error) = match self.write(source, capture, files, &warn).await {
                Ok(written) => return Ok(written),
                Err(failure) => failure,
            };
            let (group, cause) = match (group, &error) {
                (Some(group), Error::DamagedSource(name)) => (group, format!("{name} is damaged")),
                (Some(group), Error::Unread(status)) => (group, status.message().into()),
                _ => return Err(error.into()),
            };
            failures[group as usize] += 1;
            let address = source.pass_over(group, failures[group as usize]).ok_or(error)?;
            warn(Warning::PassedOver { address, cause });
        }
    }

    async fn files_if_sequencers_are_whole(&self) -> Option<Files> {
        let latest = self.latest.as_ref()?;
        let is_held = |it: &Piece| self.held.get(&it.name()) == Some(&it.stored_bytes());
        latest.groups[Group::Sequencers as usize].pieces().all(is_held).then_some(())?;
        borsh::from_slice(&self.store.piece(&latest.files).await.ok()?).ok()
    }

    /// A bucket still lists what it has archived. It starts with the oldest, so only those are tried first.
    async fn forget_withheld(&mut self, warn: &impl Fn(Warning)) -> Result<(), Error> {
        let (place, pieces) = (&self.store.place, self.latest.iter().flat_map(Manifest::pieces));
        let pieces = Vec::from_iter(
            pieces.filter(|it| self.held.get(&it.name()) == Some(&it.stored_bytes())),
        );
        let mut is_any_withheld = false;
        for least in [0, ARCHIVED_BYTES_MIN] {
            if let Some(oldest) =
                pieces.iter().filter(|it| it.bytes >= least).min_by_key(|it| it.backup)
            {
                is_any_withheld |= place.withholds(&oldest.name()).await?;
            }
        }
        if !is_any_withheld {
            return Ok(());
        }
        // New copies are no help if the bucket withholds everything.
        self.store.manifest(self.number).await?;
        let before = self.held.len();
        for name in pieces.into_iter().map(Piece::name) {
            if place.withholds(&name).await? {
                self.held.remove(&name);
            }
        }
        warn(Warning::Withheld(before - self.held.len()));
        Ok(())
    }

    async fn write(
        &mut self,
        source: &Source,
        mut capture: Capture,
        mut files: Files,
        warn: &impl Fn(Warning),
    ) -> Result<Written, Failure> {
        if let Some(earlier) = &self.latest
            && ensure_follows(&mut capture, earlier, source, &self.store).await?
                == Succession::Unproven
        {
            let mark = format!("{KEPT}{}", earlier.number);
            self.store.place.put(&mark, Vec::new(), PutMode::Overwrite).await?;
            warn(Warning::Kept(earlier.number));
        }
        let Capture { moment, ledger, sequencers, orders_era, standing_in, .. } = capture;
        let orders_era = orders_era.or_else(|| standing_in?.remove(ORDERS_ERA));
        let without_sequencers = sequencers.as_ref().err().cloned();
        files.extend(orders_era.map(|era| (ORDERS_ERA.into(), era)));
        let earlier = self.latest.as_ref();
        let number = self.number + 1;
        let copier = Copier {
            store: &self.store,
            held: &self.held,
            backup: number,
            has_copied_damage: false.into(),
        };
        let copy = |group, taken| {
            let earlier = earlier.map(|manifest| &manifest.groups[group as usize]);
            copier
                .image(source.members(group), taken, earlier)
                .map_err(move |error| Failure(Some(group), error))
        };
        let sequencers = async {
            match (sequencers, earlier) {
                (Ok(taken), _) => copy(Group::Sequencers, taken).await,
                (Err(_), Some(earlier)) => Ok(earlier.groups[Group::Sequencers as usize].clone()),
                (Err(cause), None) => Err(Error::NoStandIn(cause).into()),
            }
        };
        let groups = tokio::try_join!(copy(Group::Ledger, ledger), sequencers)?;
        let files = borsh::to_vec(&files).map_err(Error::Io)?;
        let files = copier.whole(files, earlier.map(|manifest| manifest.files)).await?;
        let manifest = Manifest { number, moment, files, groups: groups.into() };

        let new = manifest.pieces().filter(|piece| !copier.holds(piece));
        let new_bytes = new.map(Piece::stored_bytes).sum();
        let total_bytes = manifest.pieces().map(Piece::stored_bytes).sum();
        let has_copied_damage = copier.has_copied_damage.into_inner();
        self.commit(manifest).await?;
        Ok(Written {
            number,
            moment,
            new_bytes,
            total_bytes,
            has_copied_damage,
            without_sequencers,
        })
    }

    /// Writers may overlap, as when a timer starts one before the last has ended. One that has been passed
    /// may name pieces that are gone, so only the writer of the latest manifest deletes anything.
    async fn commit(&mut self, manifest: Manifest) -> Result<(), Error> {
        let (place, name) = (&self.store.place, Manifest::name_for(manifest.number));
        self.store.add_manifest(&manifest).await?;
        self.held = place.list().await?;
        if latest_in(&self.held) != Some(manifest.number) {
            place.delete(&name).await?;
            return Err(Error::Contested);
        }
        // The place was changed for another during this backup, as when its disk is unmounted.
        if self.number > 0 && !self.held.contains_key(&Manifest::name_for(self.number)) {
            place.delete(&name).await?;
            return Err(Error::Vanished);
        }
        let needed = BTreeSet::from_iter(manifest.pieces().map(Piece::name).chain([name]));
        if let Some(lost) = needed.iter().find(|name| !self.held.contains_key(*name)) {
            return Err(Error::Missing(lost.clone()));
        }
        let kept = self.kept().await;
        // The pieces of a later number are those of a writer that builds on this manifest.
        let needless = self.held.keys().filter(|name| {
            !needed.contains(*name)
                && !kept.contains(*name)
                && writer_of(name).is_some_and(|by| by <= manifest.number)
        });
        let deletions = stream::iter(needless).map(|name| place.delete(name));
        deletions.buffer_unordered(PIECES_AT_ONCE).try_collect::<()>().await?;
        self.held.retain(|name, _| needed.contains(name));
        self.number = manifest.number;
        self.latest = Some(manifest);
        Ok(())
    }

    /// The objects of the earlier backups that are marked as kept.
    async fn kept(&self) -> BTreeSet<String> {
        let mut kept = BTreeSet::new();
        for number in self.held.keys().filter_map(|name| name.strip_prefix(KEPT)?.parse().ok()) {
            kept.insert(Manifest::name_for(number));
            match self.store.manifest(number).await {
                Ok(manifest) => kept.extend(manifest.pieces().map(Piece::name)),
                Err(Error::Missing(_)) => {}
                // It may name any object that is as old as it is.
                Err(_) => {
                    let is_older = |name: &&String| writer_of(name).is_some_and(|by| by <= number);
                    kept.extend(self.held.keys().filter(is_older).cloned());
                }
            }
        }
        kept
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::SigningKey;

    use super::*;

    #[tokio::test]
    async fn a_kept_backup_whose_manifest_is_damaged_keeps_all_that_it_may_name() {
        let dir = tempfile::tempdir().unwrap();
        let piece = |backup| Piece { backup, hash: [0; 32], bytes: 0, end: 0 }.name();
        let older = [Manifest::name_for(2), piece(1), piece(2)];
        for name in older.iter().chain(&[format!("{KEPT}2"), piece(3)]) {
            std::fs::write(dir.path().join(name), "damaged").unwrap();
        }
        let place = Place::Folder(dir.path().into());
        let keys = Keys { data: DataKey::new([1; 32]), admin: SigningKey::from_bytes(&[2; 32]) };
        let held = place.list().await.unwrap();
        let writer = Writer { store: Store { place, keys }, latest: None, number: 3, held };
        assert_eq!(Vec::from_iter(writer.kept().await), older);
    }
}
