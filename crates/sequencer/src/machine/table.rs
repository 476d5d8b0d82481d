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
use crate::history::History;
use crate::job_thread::JobThread;
use crate::log::Codec;
use crate::ordering::{EndedIds, LookedUp, Orders, StoredIds, empty_table};

/// The clerk and the publisher may be this far behind the log. At the design's peak that is nine
/// seconds, which outlasts an image of a full table.
const BACKLOG_BYTES_MAX: usize = 256 << 20;
/// What the smallest entry takes of memory.
const ENTRY_BYTES_MIN: usize = 1024;
/// Waking a worker would cost more than reading an entry of this size.
const READ_IN_PLACE_BYTES: usize = 2048;

const _: () = assert!(GENERATION_IDS.get() >= 4 * veil_orders::LAP_IDS, "the horizon would lie");

pub struct TableFeed {
    /// These two are `None` while no state is loaded.
    clerk: Option<JobThread<clerk::Job>>,
    ids: Option<StoredIds>,
    room: Arc<Semaphore>,
}

impl Default for TableFeed {
    fn default() -> Self {
        Self { clerk: None, ids: None, room: Arc::new(Semaphore::new(BACKLOG_BYTES_MAX)) }
    }
}

impl TableFeed {
    /// Starts the clerk. Returns the table, and the way to the clerk.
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
        let (table, record) = match saved {
            Some(SavedOrders { table, record, .. }) => (table.thaw(), record),
            None => (empty_table(), Default::default()),
        };
        let (ids, rows) = (Shelf::new(ids), Shelf::new(rows));
        let (ended, kept) = (EndedIds::new(ids.stored.clone()), EndedIds::new(rows.stored.clone()));
        self.ids = Some(ids.stored.clone());
        let clerk = self.clerk.insert(Clerk::new(table.moment(), ids, rows).start()?);
        Ok((Orders::new(table, record, ended, kept, genesis), clerk.jobs.clone()))
    }

    /// Starts to prepare the entry at `index`, once there is room for it. Fails if the clerk has.
    pub async fn read(
        &mut self,
        index: u64,
        entry: Bytes,
        codec: &Codec,
        history: History,
        workers: &Workers,
    ) -> io::Result<Reading> {
        let bytes = entry.len().max(ENTRY_BYTES_MIN);
        let room = self.room.clone().acquire_many_owned(bytes as u32).await;
        if let Some(failed) = self.clerk.take_if(|clerk| clerk.stopping.is_cancelled()) {
            failed.stop().await?;
            return Err(clerk_failed());
        }
        let (codec, ids) = (codec.clone(), self.ids.clone().ok_or_else(not_restored)?);
        // Workers finish in any order, so this is read here.
        let stored_ids = ids.count();
        let read = move || {
            let mut entry = codec.decode_for_table(&entry)?.committed(index, room);
            entry.looked_up = LookedUp::new(&entry.inputs, &history, &ids, stored_ids);
            Ok(Input::Table(entry))
        };
        Ok(match bytes <= READ_IN_PLACE_BYTES {
            true => std::future::ready(read()).boxed(),
            false => workers.run_first(read).boxed(),
        })
    }

    pub async fn close(&mut self) {
        self.ids = None;
        if let Some(clerk) = self.clerk.take()
            && let Err(error) = clerk.stop().await
        {
            tracing::warn!("the ids of ended orders could not be stored: {error}");
        }
    }
}

pub fn not_restored() -> io::Error {
    io::Error::other("the sequencer's state is not loaded")
}

pub fn clerk_failed() -> io::Error {
    io::Error::other("the ids of ended orders could not be stored")
}
