//! Reading part of another member's growing file, to mend one's own.

use std::{io, ops::Range, time::Duration};

use bytes::Bytes;
use tokio::time::{Instant, timeout};
use veil_disk::durable::at;

use super::chunk_size::{CHUNK_BYTES_MAX, ChunkSize};
use super::{Snapshot, Snapshots, check_name, read_part};
use crate::peers::Client;
use crate::wire::{Excerpt, Frame};
use crate::{HashedFile, Tuning};

const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn fetch(
    mut client: Client,
    name: &str,
    mut bytes: Range<u64>,
    tuning: &Tuning,
) -> Option<Vec<u8>> {
    let (mut fetched, mut size) = (Vec::new(), ChunkSize::new(tuning.queue_time()));
    while !bytes.is_empty() {
        let (length, started) = (size.bytes().min(bytes.end - bytes.start), Instant::now());
        let request = Frame::of(&Excerpt { name: name.into(), offset: bytes.start, length });
        let reply = timeout(CHUNK_TIMEOUT, client.read_excerpt(request)).await.ok()?.ok()?;
        fetched.extend(reply.get_ref().open::<Bytes>().ok()?);
        size.note(length, started.elapsed());
        bytes.start += length;
    }
    Some(fetched)
}

impl Snapshot {
    /// `file` must be one of its own.
    pub fn chunk_of(&self, file: &HashedFile, offset: u64) -> io::Result<Bytes> {
        let (path, rest) = (self.dir.join(&file.name), file.length.saturating_sub(offset));
        read_part(&path, offset, CHUNK_BYTES_MAX.min(rest)).map_err(at(&path))
    }
}

impl Snapshots {
    pub fn excerpt(&self, Excerpt { name, offset, length }: &Excerpt) -> io::Result<Bytes> {
        check_name(name)?;
        let path = self.growing_dir.join(name);
        read_part(&path, *offset, CHUNK_BYTES_MAX.min(*length)).map_err(at(&path))
    }
}
