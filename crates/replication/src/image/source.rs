//! The admin's side of copying an image.

use std::ops::Range;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tonic::transport::Channel;
use tonic::{Response, Status};
use veil_rpc::{Identity, NodeUrl};

use super::Image;
use crate::HashedFile;
use crate::log::READ_BYTES;
use crate::status::admin_client;
use crate::wire::proto::replication_client::ReplicationClient;
use crate::wire::{Excerpt, FRAME_BYTES_MAX, Frame};

/// Some files can only be checked whole.
const CHECK_TIMEOUT: Duration = Duration::from_hours(1);
/// A member confirms within two seconds that it is up to date, or refuses.
const IMAGE_TIMEOUT: Duration = Duration::from_secs(5);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

/// A running member, from which an [`Image`] is read. Each read gives only the start of what was asked for.
pub struct ImageSource(ReplicationClient<Channel>);

impl ImageSource {
    /// Connects at the first call.
    pub fn new(url: &NodeUrl, admin: &Identity) -> Result<Self, Status> {
        let reply_bytes_max = FRAME_BYTES_MAX + READ_BYTES as usize;
        Ok(Self(admin_client(url, admin)?.max_decoding_message_size(reply_bytes_max)))
    }

    /// An image with every command that was acknowledged before this call, and whether it is known to
    /// continue the history of `earlier`.
    ///
    /// Read its entries first and its growing files last, as the member deletes them in that order.
    pub async fn image(&self, earlier: Option<&Image>) -> Result<(Image, bool), Status> {
        let request = Frame::of(&earlier.map(|image| image.last));
        reply(IMAGE_TIMEOUT, self.0.clone().read_image(request)).await
    }

    /// Entries for [`Planting::add_entries`](crate::Planting::add_entries), and the index after them.
    pub async fn entries(&self, indexes: Range<u64>) -> Result<(Bytes, u64), Status> {
        reply(CHUNK_TIMEOUT, self.0.clone().read_entries(Frame::of(&indexes))).await
    }

    /// Part of a file of the snapshot.
    pub async fn fixed(&self, file: &HashedFile, offset: u64) -> Result<Bytes, Status> {
        reply(CHUNK_TIMEOUT, self.0.clone().read_fixed(Frame::of(&(file, offset)))).await
    }

    /// Part of a growing file.
    pub async fn growing(&self, name: &str, bytes: Range<u64>) -> Result<Bytes, Status> {
        let excerpt =
            Excerpt { name: name.into(), offset: bytes.start, length: bytes.end - bytes.start };
        reply(CHUNK_TIMEOUT, self.0.clone().read_excerpt(Frame::of(&excerpt))).await
    }

    /// Has the member check these bytes of a growing file, and mend them from the others' copies.
    /// Returns whether they are sound now. One file's check may cover another's bytes too.
    pub async fn check(&self, name: &str, mut bytes: Range<u64>) -> Result<bool, Status> {
        let mut is_sound = true;
        while !bytes.is_empty() {
            let excerpt =
                Excerpt { name: name.into(), offset: bytes.start, length: bytes.end - bytes.start };
            let (until, is_part_sound): (u64, bool) =
                reply(CHECK_TIMEOUT, self.0.clone().check_excerpt(Frame::of(&excerpt))).await?;
            is_sound &= is_part_sound;
            bytes.start = until;
        }
        Ok(is_sound)
    }
}

async fn reply<T: BorshDeserialize>(
    patience: Duration,
    call: impl Future<Output = Result<Response<Frame>, Status>>,
) -> Result<T, Status> {
    let reply = tokio::time::timeout(patience, call).await;
    reply.map_err(|_| Status::deadline_exceeded("it did not answer in time"))??.get_ref().open()
}
