//! Bringing the backup in a place up to date.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use veil_disk::DataKey;

use crate::copier::Copier;
use crate::manifest::{Manifest, Piece, writer_of};
use crate::store::{PIECES_AT_ONCE, Store, latest_in};
use crate::{Error, Files, Group, Keys, Moment, Place, Source};

/// Writes one backup after another. After an error, open a new one.
pub struct Writer {
    store: Store,
    latest: Option<Manifest>,
    /// That of the latest manifest, even a damaged one, or else zero.
    number: u64,
    /// The size of each object in the place, unless it is known to be damaged.
    held: BTreeMap<String, u64>,
}

/// What a backup came to.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub moment: Moment,
    /// What it had to add to the place.
    pub new_bytes: u64,
    pub total_bytes: u64,
    /// Whether it took in damage that no replica could mend. Only a place's first backup does so.
    pub has_copied_damage: bool,
}

impl Writer {
    /// If the manifest is damaged, the next backup is a whole new one.
    pub async fn open(place: Place, keys: Keys) -> Result<Self, Error> {
        let held = place.list().await?;
        let store = Store { place, keys };
        let Some(number) = latest_in(&held) else {
            return Ok(Self { store, latest: None, number: 0, held });
        };
        let latest = match store.manifest(number).await {
            // Another cluster's backup does not open either, and must be left alone.
            Err(Error::Unopened(_)) if store.opens_any(&held).await? => None,
            read => Some(read?),
        };
        Ok(Self { store, latest, number, held })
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
                read => drop(read?),
            }
        }
        Ok(flaws)
    }

    /// Makes a backup with all that the cluster acknowledged before this call. The earlier one stays
    /// whole until this one is.
    pub async fn write(&mut self, source: &mut Source, files: &Files) -> Result<Written, Error> {
        let earlier = self.latest.as_ref();
        let (moment, [ledger, sequencers]) = source.take(earlier).await?;
        let number = self.number + 1;
        let copier = Copier {
            store: &self.store,
            held: &self.held,
            backup: number,
            has_copied_damage: false.into(),
        };
        let copy = |group, taken| {
            let earlier = earlier.map(|manifest| &manifest.groups[group as usize]);
            copier.image(source.members(group), taken, earlier)
        };
        let groups =
            tokio::try_join!(copy(Group::Ledger, ledger), copy(Group::Sequencers, sequencers))?;
        let files = borsh::to_vec(files)?;
        let files = copier.whole(files, earlier.map(|manifest| manifest.files)).await?;
        let manifest = Manifest { number, moment, files, groups: groups.into() };

        let new = manifest.pieces().filter(|piece| !copier.holds(piece));
        let new_bytes = new.map(Piece::stored_bytes).sum();
        let total_bytes = manifest.pieces().map(Piece::stored_bytes).sum();
        let has_copied_damage = copier.has_copied_damage.into_inner();
        self.commit(manifest).await?;
        Ok(Written { moment, new_bytes, total_bytes, has_copied_damage })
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
        let needed = BTreeSet::from_iter(manifest.pieces().map(Piece::name).chain([name]));
        if let Some(lost) = needed.iter().find(|name| !self.held.contains_key(*name)) {
            return Err(Error::Missing(lost.clone()));
        }
        // The pieces of a later number are those of a writer that builds on this manifest.
        let needless = self.held.keys().filter(|name| {
            !needed.contains(*name) && writer_of(name).is_some_and(|by| by <= manifest.number)
        });
        let deletions = stream::iter(needless).map(|name| place.delete(name));
        deletions.buffer_unordered(PIECES_AT_ONCE).try_collect::<()>().await?;
        self.held.retain(|name, _| needed.contains(name));
        self.number = manifest.number;
        self.latest = Some(manifest);
        Ok(())
    }
}
