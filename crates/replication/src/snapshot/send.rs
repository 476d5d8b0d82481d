//! The sending end of a snapshot transfer. It keeps no state, so it may be dropped at any point.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use tonic::Status;
use veil_disk::durable::at;
use veil_disk::uncached;

use super::chunk_size::ChunkSize;
use super::{Snapshot, Snapshots, blocking, read_part};
use crate::config::{INSTALL_TIME_MAX, Tuning};
use crate::peers::Peer;
use crate::types::Ballot;
use crate::wire::{Chunk, Frame, Install};

/// Sends what the receiver lacks of `snapshot`, has it installed, and returns the receiver's ballot.
pub(crate) async fn send(
    peer: &Peer,
    snapshots: &Snapshots,
    snapshot: &Snapshot,
    ballot: Ballot,
    tuning: &Tuning,
) -> Result<Ballot, Status> {
    let (manifest, mut client) = (&snapshot.manifest, peer.snapshot.clone());
    let offsets: Vec<u64> = client.offer_snapshot(Frame::of(manifest)).await?.get_ref().open()?;
    let fixed = manifest.fixed.iter().map(|file| (snapshot.dir.join(&file.name), file.length));
    let growing = manifest.growing.iter();
    let growing = growing.map(|file| (snapshots.growing_dir.join(&file.name), file.length));
    let files: Vec<_> = fixed.chain(growing).zip(offsets).collect();

    let mut size = ChunkSize::new(tuning.queue_time());
    for (file, ((path, end), mut offset)) in files.into_iter().enumerate() {
        while offset < end {
            peer.feed_for(tuning.hung_after());
            let (length, started) = (size.bytes().min(end - offset), Instant::now());
            let path = path.clone();
            let data =
                blocking(move || read_part(&path, offset, length).map_err(at(&path))).await?;
            let chunk = Chunk { snapshot: manifest.id, file, offset, data };
            client.send_chunk(Frame::of(&chunk)).await?;
            size.note(length, started.elapsed());
            offset += length;
            let paced = Duration::from_secs(length).div_f64(tuning.transfer_bytes_per_s as f64);
            sleep_until(started + paced).await;
        }
        if file < manifest.fixed.len() {
            veil_host::blocking(move || uncached::release(&path));
        }
    }
    peer.feed_for(INSTALL_TIME_MAX);
    let install = Install { ballot, snapshot: manifest.id };
    client.install_snapshot(Frame::of(&install)).await?.get_ref().open()
}
