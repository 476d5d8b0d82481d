//! Reading part of another member's growing file, to mend one's own.

use std::{io, ops::Range, time::Duration};

use bytes::Bytes;
use tokio::time::timeout;
use veil_disk::durable::at;

use super::{CHUNK_BYTES, Snapshots, check_name, send::read};
use crate::network::Client;
use crate::wire::{Excerpt, Frame};

const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn fetch(mut client: Client, name: &str, bytes: Range<u64>) -> Option<Vec<u8>> {
    let mut fetched = Vec::new();
    for offset in bytes.clone().step_by(CHUNK_BYTES as usize) {
        let length = CHUNK_BYTES.min(bytes.end - offset);
        let request = Frame::of(&Excerpt { name: name.into(), offset, length });
        let reply = timeout(CHUNK_TIMEOUT, client.read_excerpt(request)).await.ok()?.ok()?;
        fetched.extend(reply.get_ref().open::<Bytes>().ok()?);
    }
    Some(fetched)
}

impl Snapshots {
    pub fn excerpt(&self, Excerpt { name, offset, length }: &Excerpt) -> io::Result<Bytes> {
        check_name(name)?;
        let path = self.growing_dir.join(name);
        read(&path, *offset, CHUNK_BYTES.min(*length)).map_err(at(&path))
    }
}
