//! The sending end of a snapshot transfer. It may be dropped at any point.
//!
//! Whoever installs a snapshot then needs all the log that has grown since. So a member that lacks
//! much of the growing files is first sent only those, with no log kept for it, and then the snapshot
//! that is the latest by then.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::{Code, Status};
use veil_disk::durable::at;

use super::chunk_size::ChunkSize;
use super::{Snapshot, Snapshots, read_part};
use crate::config::{INSTALL_TIME_MAX, Tuning};
use crate::files::blocking;
use crate::peers::Peer;
use crate::types::Ballot;
use crate::wire::{Chunk, Frame, Install, Installed};

/// Sends what the receiver lacks of `snapshot`. Then has it installed and returns the receiver's
/// ballot, or returns `None` if the latest snapshot should be offered next.
pub(crate) async fn send(
    peer: &Peer,
    snapshots: &Snapshots,
    snapshot: Arc<Snapshot>,
    ballot: Ballot,
    tuning: &Tuning,
) -> Result<Option<Ballot>, Status> {
    let (manifest, mut client) = (snapshot.manifest.clone(), peer.snapshot.clone());
    let lacked_before = peer.lacked_bytes.swap(u64::MAX, Relaxed);
    let offsets: Vec<u64> = client.offer_snapshot(Frame::of(&manifest)).await?.get_ref().open()?;
    let fixed = manifest.fixed.iter().map(|file| (snapshot.dir.join(&file.name), file.length));
    let growing = manifest.growing.iter();
    let growing = growing.map(|file| (snapshots.growing_dir.join(&file.name), file.length));
    let parts = fixed.chain(growing).zip(offsets).enumerate();
    let parts = parts.map(|(file, ((path, end), start))| Part { file, path, start, end });
    let (fixed, growing): (Vec<_>, Vec<_>) = parts.partition(|it| it.file < manifest.fixed.len());

    let lacked: u64 = growing.iter().map(|part| part.end.saturating_sub(part.start)).sum();
    // Unless each round halves what is lacking, the rounds would never end.
    let is_bulk = lacked < lacked_before / 2 && lacked > tuning.snapshot_every_bytes;
    let needs_log_after = if is_bulk { u64::MAX } else { manifest.last.index };
    peer.needs_log_after.store(needs_log_after, Relaxed);
    let due = Instant::now().into();
    let sender = Sender { peer, snapshots, tuning, snapshot: manifest.id, needs_log_after, due };
    if is_bulk {
        drop(snapshot);
        let outrun = async {
            let limit = manifest.growing_bytes() + lacked / 2;
            while snapshots.current().is_none_or(|it| it.manifest.growing_bytes() < limit) {
                sleep(tuning.queue_time()).await;
            }
        };
        tokio::select! {
            sent = sender.send_all(&growing, |_| ()) => sent?,
            () = outrun => {}
        }
        // Only now, as a round that is broken off shows nothing about who is gaining.
        peer.lacked_bytes.store(lacked, Relaxed);
        return Ok(None);
    }
    sender.send_all(&growing, |_| ()).await?;
    sender.send_all(&fixed, |part| snapshot.release(part.path.clone())).await?;
    // The install may take minutes, and the files take room.
    drop(snapshot);
    peer.feed_for(INSTALL_TIME_MAX);
    let install = Install { ballot, snapshot: manifest.id };
    let reply = client.install_snapshot(Frame::of(&install)).await;
    let reply = reply.and_then(|reply| reply.get_ref().open::<Installed>());
    if reply.as_ref().map_or_else(|status| status.code() == Code::DataLoss, |it| it.met_damage) {
        snapshots.suspected.notify_one();
    }
    Ok(Some(reply?.ballot))
}

/// What the receiver lacks of one file.
struct Part {
    file: usize,
    path: PathBuf,
    start: u64,
    end: u64,
}

struct Sender<'a> {
    peer: &'a Peer,
    snapshots: &'a Snapshots,
    tuning: &'a Tuning,
    snapshot: u64,
    needs_log_after: u64,
    /// When the pace allows the next chunk.
    due: Mutex<Instant>,
}

impl Sender<'_> {
    async fn send_all(&self, parts: &[Part], sent: impl Fn(&Part)) -> Result<(), Status> {
        let waiting = Mutex::new(parts.iter());
        let next = || waiting.lock().next();
        let lane = || async {
            // A heartbeat waits behind the chunks of both.
            let mut size = ChunkSize::new(self.tuning.queue_time() / 2);
            while let Some(part) = next() {
                self.send_part(part, &mut size).await?;
                sent(part);
            }
            Ok(())
        };
        // While a chunk of one file is read or synced, one of another is on the link.
        tokio::try_join!(biased; lane(), lane()).map(drop)
    }

    async fn send_part(&self, part: &Part, size: &mut ChunkSize) -> Result<(), Status> {
        let mut offset = part.start;
        while offset < part.end {
            let length = size.bytes().min(part.end - offset);
            sleep_until(self.book(length)).await;
            // A transfer that this one replaced may have ended only since, and undone both.
            self.peer.needs_log_after.store(self.needs_log_after, Relaxed);
            self.peer.feed_for(self.tuning.hung_after());
            let (path, started) = (part.path.clone(), Instant::now());
            let data = blocking(move || read_part(&path, offset, length).map_err(at(&path)));
            let data = data.await.inspect_err(|_| self.snapshots.suspected.notify_one())?;
            let chunk = Chunk { snapshot: self.snapshot, file: part.file, offset, data };
            self.peer.snapshot.clone().send_chunk(Frame::of(&chunk)).await?;
            size.note(length, started.elapsed());
            offset += length;
        }
        Ok(())
    }

    /// When `bytes` may go.
    fn book(&self, bytes: u64) -> Instant {
        let paced = Duration::from_secs(bytes).div_f64(self.tuning.transfer_bytes_per_s as f64);
        let mut due = self.due.lock();
        let start = Instant::now().max(*due);
        *due = start + paced;
        start
    }
}
