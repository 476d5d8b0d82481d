//! Loads the order table, and reads the log's entries for it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::{Semaphore, mpsc};
use veil_host::Workers;
use veil_protocol::Genesis;
use veil_store::{GENERATION_IDS, Ids, Location};

use super::snapshot::SavedOrders;
use crate::clerk::{self, Clerk, Shelf};
use crate::core::Input;
use crate::driver::Reading;
use crate::job_thread::JobThread;
use crate::log::Codec;
use crate::ordering::{Orders, empty_table};

/// The clerk and the publisher may be this far behind the log. At the design's peak that is nine
/// seconds, which outlasts a snapshot of a full table.
const BACKLOG_BYTES_MAX: usize = 256 << 20;
/// What the smallest entry takes of memory.
const ENTRY_BYTES_MIN: usize = 1024;
/// Waking a worker would cost more than reading an entry of this size.
const READ_IN_PLACE_BYTES: usize = 2048;

const _: () = assert!(GENERATION_IDS.get() >= 4 * veil_orders::LAP_IDS, "the horizon would lie");

pub struct TableFeed {
    /// `None` while no state is loaded.
    clerk: Option<JobThread<clerk::Job>>,
    room: Arc<Semaphore>,
}

impl Default for TableFeed {
    fn default() -> Self {
        Self { clerk: None, room: Arc::new(Semaphore::new(BACKLOG_BYTES_MAX)) }
    }
}

impl TableFeed {
    /// Starts the clerk. Returns the core's copy of the table, and the way to the clerk.
    pub fn open(
        &mut self,
        saved: Option<SavedOrders>,
        genesis: &Genesis,
        nullifiers: &Location,
    ) -> io::Result<(Orders, mpsc::UnboundedSender<clerk::Job>)> {
        let location = Location { memory_bytes: nullifiers.memory_bytes / 4, ..nullifiers.clone() };
        let ids = match &saved {
            Some(saved) => Ids::open(&location, &saved.ids)?,
            None => Ids::create(&location, GENERATION_IDS)?,
        };
        // Few look-ups reach the rows.
        let location = Location { memory_bytes: location.memory_bytes / 4, ..location };
        let rows = match saved.as_ref().and_then(|saved| saved.rows.as_ref()) {
            Some(seal) => Ids::open(&location, seal)?,
            None => Ids::create(&location, GENERATION_IDS)?,
        };
        // The file's hash has been checked, so a failure to decode it must not be reported as damage.
        let decode = || match &saved {
            Some(saved) => borsh::from_slice(&saved.table).map_err(io::Error::other),
            None => Ok(empty_table()),
        };
        let [table, copy] = [decode()?, decode()?];
        let ((ids, ended), (rows, kept)) = (Shelf::new(ids), Shelf::new(rows));
        let clerk = self.clerk.insert(Clerk::new(copy, ids, rows).start()?);
        let record = saved.map(|saved| saved.record).unwrap_or_default();
        Ok((Orders::new(table, record, ended, kept, genesis), clerk.jobs.clone()))
    }

    /// Starts to prepare the entry at `index`, once there is room for it. Fails if the clerk has.
    pub async fn read(
        &mut self,
        index: u64,
        entry: Bytes,
        codec: &Codec,
        workers: &Workers,
    ) -> io::Result<Reading> {
        let bytes = entry.len().max(ENTRY_BYTES_MIN);
        let room = self.room.clone().acquire_many_owned(bytes as u32).await;
        if let Some(failed) = self.clerk.take_if(|clerk| clerk.stopping.is_cancelled()) {
            failed.stop().await?;
            return Err(clerk_failed());
        }
        let codec = codec.clone();
        let read = move || Ok(Input::Table(codec.decode_for_table(&entry)?.committed(index, room)));
        Ok(match bytes <= READ_IN_PLACE_BYTES {
            true => std::future::ready(read()).boxed(),
            false => workers.run_first(read).boxed(),
        })
    }

    pub async fn close(&mut self) {
        if let Some(clerk) = self.clerk.take()
            && let Err(error) = clerk.stop().await
        {
            tracing::warn!("the ids of ended orders could not be stored: {error}");
        }
    }
}

pub fn clerk_failed() -> io::Error {
    io::Error::other("the ids of ended orders could not be stored")
}
