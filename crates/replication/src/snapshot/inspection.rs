//! Checking growing files, and mending them with other members' bytes.
//!
//! Only the machine can tell whether they are sound. Nothing is overwritten until it has seen the
//! files as they would then be.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::chunk_size::CHUNK_BYTES_MAX;
use super::{Snapshot, excerpt};
use crate::error::{damage, is_damage};
use crate::files::blocking;
use crate::inspector::{Finding, Growing, GrowingFiles, Inspector, Patch};
use crate::node::Node;

/// Damage is mended in memory first. More than this at one place takes a whole new copy.
const PATCHED_BYTES_MAX: usize = 256 << 20;

/// A `snapshot`'s growing files in `dir`. `tails` has the staged end of each, or is empty.
pub(super) fn files_of(snapshot: &Snapshot, dir: &Path, tails: &[(PathBuf, u64)]) -> GrowingFiles {
    let files = snapshot.manifest.growing.iter().enumerate().map(|(nth, file)| {
        let (name, tail) = (file.name.clone(), tails.get(nth).cloned());
        Arc::new(Growing { path: dir.join(&name), name, length: file.length, tail })
    });
    GrowingFiles { files: files.collect(), patches: Vec::new() }
}

/// One snapshot's growing files under inspection.
#[derive(Clone)]
pub(crate) struct Inspection {
    pub inspector: Arc<dyn Inspector>,
    pub snapshot: Arc<Snapshot>,
    pub files: GrowingFiles,
}

/// How far a step has come, and whether it has met damage.
pub(crate) struct Step {
    pub until: u64,
    pub met_damage: bool,
}

impl Inspection {
    /// That of the latest snapshot, if it has anything to inspect.
    pub fn of_latest(node: &Node) -> Option<Self> {
        let snapshot = node.disk.snapshots.current()?;
        let files = files_of(&snapshot, &node.disk.snapshots.growing_dir, &[]);
        Some(Self { inspector: node.disk.inspector.clone()?, snapshot, files })
    }

    /// Checks the start of `bytes`, and mends it. Fails with `InvalidData` if that is still to be done.
    pub async fn step(&self, node: &Node, name: &str, bytes: Range<u64>) -> io::Result<Step> {
        let Finding { until, suspects } = self.inspect(name, bytes.clone()).await?;
        let step = Step { until, met_damage: !suspects.is_empty() };
        if !step.met_damage {
            return Ok(step);
        }
        let mut have_all_answered = true;
        for member in node.others().iter() {
            let Some(patched) = self.patched_by(node, member, &suspects).await? else {
                have_all_answered = false;
                continue;
            };
            if !patched.files.patches.is_empty()
                && patched.is_sound(name, bytes.start..until).await?
            {
                blocking(move || patched.files.store_patches()).await?;
                tracing::warn!(?suspects, member, "mended damage from another member's copy");
                return Ok(step);
            }
        }
        if have_all_answered && !self.inspector.needs_every_byte() {
            tracing::error!(?suspects, "no member has a sound copy of this; look for a backup");
            return Ok(step);
        }
        Err(damage(format!("{suspects:?} is damaged, and no member that answers can mend it")))
    }

    async fn inspect(&self, name: &str, bytes: Range<u64>) -> io::Result<Finding> {
        let (Self { inspector, snapshot, files }, name) = (self.clone(), name.to_owned());
        blocking(move || inspector.inspect(&snapshot.dir, &files, &name, bytes)).await
    }

    pub async fn is_sound(&self, name: &str, mut bytes: Range<u64>) -> io::Result<bool> {
        while !bytes.is_empty() {
            let Finding { until, suspects } = self.inspect(name, bytes.clone()).await?;
            if !suspects.is_empty() {
                return Ok(false);
            }
            bytes.start = until;
        }
        Ok(true)
    }

    /// The files with `member`'s bytes in place of the `suspects`. `None` if it does not give them.
    async fn patched_by(
        &self,
        node: &Node,
        member: usize,
        suspects: &[(String, Range<u64>)],
    ) -> io::Result<Option<Self>> {
        let (mut patched, mut patched_bytes) = (self.clone(), 0);
        for (name, bytes) in suspects {
            for offset in bytes.clone().step_by(CHUNK_BYTES_MAX as usize) {
                let chunk = offset..bytes.end.min(offset + CHUNK_BYTES_MAX);
                let client = node.peers[member].snapshot.clone();
                let theirs = excerpt::fetch(client, name, chunk, &node.config.tuning).await;
                let Some(bytes) = theirs.filter(|_| patched_bytes < PATCHED_BYTES_MAX) else {
                    return Ok(None);
                };
                let (files, patch) =
                    (self.files.clone(), Patch { name: name.clone(), offset, bytes });
                let if_it_differs = move || {
                    let mut own = vec![0; patch.bytes.len()];
                    let is_read = files.read(&patch.name, offset, &mut own).is_ok();
                    Ok((!is_read || own != patch.bytes).then_some(patch))
                };
                if let Some(patch) = blocking(if_it_differs).await? {
                    patched_bytes += patch.bytes.len();
                    patched.files.patches.push(patch.into());
                }
            }
        }
        Ok(Some(patched))
    }
}

/// Checks and mends what a transfer has added to the growing files. Returns whether it met damage.
pub(crate) async fn check_received(node: &Node, staged: Arc<Snapshot>) -> io::Result<bool> {
    let Some(inspector) = node.disk.inspector.clone() else { return Ok(false) };
    let (snapshots, snapshot) = (node.disk.snapshots.clone(), staged.clone());
    let stage = move || {
        let growing = snapshot.manifest.growing.iter();
        let tails =
            growing.map(|it| snapshots.staged_tail(&it.name)).collect::<io::Result<Vec<_>>>()?;
        Ok((files_of(&snapshot, &snapshots.growing_dir, &tails), tails))
    };
    let (files, tails) = blocking(stage).await?;
    let own = node.disk.snapshots.current().map(|it| it.manifest.growing.clone());
    let (inspection, mut met_damage) = (Inspection { inspector, snapshot: staged, files }, false);
    for (file, (_, start)) in inspection.snapshot.manifest.growing.iter().zip(tails) {
        // The tails were measured one by one, but a snapshot's lengths belong together.
        let saved = own.iter().flatten().find(|it| it.name == file.name);
        let mut offset = saved.map_or(0, |it| it.length).min(start);
        while offset < file.length {
            let step = inspection.step(node, &file.name, offset..file.length).await;
            // A new copy costs no more than another try at mending, and may come from a sounder member.
            if step.as_ref().is_err_and(is_damage) && inspection.inspector.needs_every_byte() {
                let snapshots = node.disk.snapshots.clone();
                blocking(move || snapshots.clear_incoming()).await?;
            }
            let step = step?;
            (offset, met_damage) = (step.until, met_damage || step.met_damage);
        }
    }
    Ok(met_damage)
}
