//! Takes over the book that release 0.1.0 or 0.2.0 stored.
//!
//! Their logs hold commands, and the operator's answers to whatever matches those made. So the logs
//! can be read only by matching as those releases did, which is what the engine here is kept for.
//! Nothing in it may change. The result goes into the replicated log, and then the files are removed.

mod convert;
mod deal;
mod engine;
mod files;
mod matching;
mod order;
mod queue;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use veil_protocol::before_schnorr;

use self::files::Files;
use crate::Error;
use crate::machine::{Entry, Shared};

const PART_BYTES: usize = 4 << 20;
const POLL: Duration = Duration::from_millis(100);

pub struct OldBook {
    files: Files,
    shared: Arc<Shared>,
}

impl OldBook {
    pub fn new(dir: PathBuf, shared: Arc<Shared>) -> Self {
        Self { files: Files { dir, key: shared.key.clone(), chain: shared.chain }, shared }
    }

    /// What a leader must log before it serves anyone. Nearly always, nothing.
    pub fn entries(&self) -> Result<Vec<Entry>, Error> {
        if self.shared.state.lock().has_old_book || !self.files.exist().map_err(Error::OldBook)? {
            return Ok(Vec::new());
        }
        self.refuse_if_overtaken()?;
        let old = before_schnorr(|| self.files.restore()).map_err(Error::OldBook)?;
        // It has no orders, so a copy lacks nothing.
        let new = self.shared.state.lock().engine.for_saving();
        let engine = convert::convert(old, new);
        tracing::info!(orders = engine.open_orders(), "taking over an earlier release's book");
        let bytes = borsh::to_vec(&engine)?;
        let parts = bytes.len().div_ceil(PART_BYTES);
        let entry = |(number, part): (usize, &[u8])| Entry::OldBook {
            first: number == 0,
            last: number + 1 == parts,
            part: part.into(),
        };
        Ok(bytes.chunks(PART_BYTES).enumerate().map(entry).collect())
    }

    pub async fn remove_once_logged(&self) -> Result<(), Error> {
        while self.files.exist().map_err(Error::OldBook)? {
            if self.shared.state.lock().has_old_book {
                return Ok(self.files.remove()?);
            }
            self.refuse_if_overtaken()?;
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    fn refuse_if_overtaken(&self) -> Result<(), Error> {
        let state = self.shared.state.lock();
        if state.has_old_book || state.engine.is_new() {
            return Ok(());
        }
        Err(Error::OldBook(io::Error::other(
            "this exchange has taken orders without it; every member needs a copy before its first \
             start, and a member without `snapshot` and `log-N` keeps the new book",
        )))
    }
}
