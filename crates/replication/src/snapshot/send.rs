//! The sending end of a snapshot transfer. It keeps no state, so it may be dropped at any point.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, time::Duration};

use bytes::Bytes;
use tokio::time::{Instant, sleep_until};
use tonic::Status;
use veil_disk::durable::at;
use veil_disk::uncached;

use super::{CHUNK_BYTES, Snapshot, Snapshots, blocking};
use crate::network::Client;
use crate::types::Ballot;
use crate::wire::{Chunk, Frame, Install};

/// Sends what the receiver lacks of `snapshot`, has it installed, and returns the receiver's ballot.
pub(crate) async fn send(
    client: &mut Client,
    snapshots: &Snapshots,
    snapshot: &Snapshot,
    ballot: Ballot,
    bytes_per_s: u64,
) -> Result<Ballot, Status> {
    let manifest = &snapshot.manifest;
    let offsets: Vec<u64> = client.offer_snapshot(Frame::of(manifest)).await?.get_ref().open()?;
    let fixed = manifest.fixed.iter().map(|file| (snapshot.dir.join(&file.name), file.length));
    let growing = manifest.growing.iter();
    let growing = growing.map(|file| (snapshots.growing_dir.join(&file.name), file.length));
    let files: Vec<_> = fixed.chain(growing).zip(offsets).collect();

    for (file, ((path, end), mut offset)) in files.into_iter().enumerate() {
        while offset < end {
            let length = CHUNK_BYTES.min(end - offset);
            let next_due = Instant::now() + Duration::from_secs(length).div_f64(bytes_per_s as f64);
            let path = path.clone();
            let data = blocking(move || read(&path, offset, length).map_err(at(&path))).await?;
            client
                .send_chunk(Frame::of(&Chunk { snapshot: manifest.id, file, offset, data }))
                .await?;
            offset += length;
            sleep_until(next_due).await;
        }
        if file < manifest.fixed.len() {
            tokio::task::spawn_blocking(move || uncached::release(&path));
        }
    }
    let install = Install { ballot, snapshot: manifest.id };
    client.install_snapshot(Frame::of(&install)).await?.get_ref().open()
}

pub(super) fn read(path: &Path, offset: u64, length: u64) -> io::Result<Bytes> {
    let mut data = vec![0; length as usize];
    File::open(path)?.read_exact_at(&mut data, offset)?;
    Ok(data.into())
}
