//! Reading a backup.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::SystemTime;

use futures::TryStreamExt;
use futures::future::try_join_all;
use veil_replication::{Config, Planting};

use crate::manifest::{Copied, Manifest};
use crate::store::{Store, latest_in};
use crate::{Error, Files, Group, Keys, Moment, Place};

/// The latest backup in a place.
pub struct Backup {
    store: Store,
    manifest: Manifest,
}

impl Backup {
    /// Reads only the manifest. It never falls back to an earlier one, which would lose more than was meant.
    pub async fn open(place: Place, keys: Keys) -> Result<Self, Error> {
        let store = Store { place, keys };
        Ok(Self { manifest: latest_manifest(&store).await?, store })
    }

    pub fn moment(&self) -> Moment {
        self.manifest.moment
    }

    /// Reads every piece, and names the first that is missing or damaged.
    ///
    /// A writer may replace the backup meanwhile, and the check then goes on with what that has added.
    pub async fn check(&self) -> Result<(), Error> {
        let (mut sound, mut later) = (BTreeSet::new(), None);
        loop {
            let manifest = later.as_ref().unwrap_or(&self.manifest);
            let Err(flaw) = self.check_rest(manifest, &mut sound).await else { return Ok(()) };
            let latest = latest_manifest(&self.store).await?;
            if latest.number == manifest.number || !matches!(flaw, Error::Missing(_)) {
                return Err(flaw);
            }
            later = Some(latest);
        }
    }

    async fn check_rest(
        &self,
        manifest: &Manifest,
        sound: &mut BTreeSet<String>,
    ) -> Result<(), Error> {
        let rest = Vec::from_iter(manifest.pieces().filter(|piece| !sound.contains(&piece.name())));
        let mut reads = self.store.pieces(rest.clone());
        for piece in rest {
            reads.try_next().await?;
            sound.insert(piece.name());
        }
        Ok(())
    }

    /// Those that were given to [`Writer::write`](crate::Writer::write).
    pub async fn files(&self) -> Result<Files, Error> {
        Ok(borsh::from_slice(&self.store.piece(&self.manifest.files).await?)?)
    }

    /// Fills the empty directories of a group's `members`, each given with that of its growing files.
    /// `name` is the group's, as its replicas start with it. It blocks on the disk.
    pub async fn plant(
        &self,
        group: Group,
        name: &str,
        members: &[(Config, PathBuf)],
    ) -> Result<(), Error> {
        let Copied { image, entries, fixed, growing } = &self.manifest.groups[group as usize];
        let begun = members.iter().map(|(config, growing_dir)| {
            Planting::begin(config, name, growing_dir.clone(), image.clone())
        });
        let members = try_join_all(begun).await?;
        let adders = [Planting::add_fixed, Planting::add_growing];
        for (files, add) in [fixed, growing].into_iter().zip(adders) {
            for (file, pieces) in files {
                let mut pieces = self.store.pieces(pieces);
                while let Some(bytes) = pieces.try_next().await? {
                    members.iter().try_for_each(|member| add(member, file, &bytes))?;
                }
            }
        }
        let mut pieces = self.store.pieces(entries);
        while let Some(bytes) = pieces.try_next().await? {
            try_join_all(members.iter().map(|member| member.add_entries(&bytes))).await?;
        }
        let now = SystemTime::now();
        try_join_all(members.into_iter().map(|member| member.finish(now))).await?;
        Ok(())
    }
}

/// A writer may delete the one that was listed before it is read.
async fn latest_manifest(store: &Store) -> Result<Manifest, Error> {
    let mut tried = None;
    loop {
        let number = latest_in(&store.place.list().await?).ok_or(Error::NoManifest)?;
        match store.manifest(number).await {
            Err(Error::Missing(_)) if tried < Some(number) => tried = Some(number),
            read => return read,
        }
    }
}
