//! Releases up to 0.2.0 kept the log with the raft-log crate, so each must read the other's files.

use std::{io, path::Path, sync::Arc};

use borsh::BorshDeserialize;
use openraft::storage::RaftLogStorage;
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::{Decode, Encode};
use rand::prelude::*;

use super::{SMALL_FILES, contents, encoded, entries, open, position};
use crate::types::{Ballot, Payload, Position};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Types;

impl raft_log::Types for Types {
    type LogId = Position;
    type LogPayload = Payload;
    type Vote = Ballot;
    type Callback = std::sync::mpsc::SyncSender<io::Result<()>>;
    type UserData = u8;

    fn log_index(at: &Position) -> u64 {
        at.index
    }

    fn payload_size(_: &Payload) -> u64 {
        1
    }
}

macro_rules! stored_as_borsh {
    ($($stored:ty),*) => {$(
        impl Encode for $stored {
            fn encode<W: io::Write>(&self, writer: W) -> io::Result<usize> {
                borsh::to_writer(writer, self)?;
                borsh::object_length(self)
            }
        }

        impl Decode for $stored {
            fn decode<R: io::Read>(mut reader: R) -> io::Result<Self> {
                Self::deserialize_reader(&mut reader)
            }
        }
    )*};
}

stored_as_borsh!(Position, Ballot, Payload);

fn open_with_library(dir: &Path) -> raft_log::RaftLog<Types> {
    std::fs::create_dir_all(dir.join("chunks")).unwrap();
    let mut config = raft_log::Config::new(dir.join("chunks").to_str().unwrap());
    config.wal.chunk_max_size = Some(SMALL_FILES as usize);
    raft_log::RaftLog::open(Arc::new(config)).unwrap()
}

/// In each round one of the two votes, truncates, appends and purges, and then both read.
#[tokio::test]
async fn the_library_and_this_log_take_turns_on_the_same_files() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let mut kept = entries(0, 0..1, 8);
    let log = open(dir.path(), SMALL_FILES).unwrap();
    log.append_synced(kept.clone()).await.unwrap();
    log.close().await;
    for term in 1..60 {
        let ballot = Ballot { term, candidate: 1, elected: true };
        kept.truncate(rng.random_range(1..=kept.len()));
        let last = kept[kept.len() - 1].0;
        let added = entries(term, last.index + 1..last.index + rng.random_range(2..30), 90);
        kept.extend(added.clone());
        let purged = kept.drain(..rng.random_range(1..kept.len())).next_back().unwrap().0;

        if rng.random() {
            let mut wal = open_with_library(dir.path());
            wal.save_vote(ballot).and(wal.truncate(last.index + 1)).unwrap();
            wal.append(added).and(wal.purge(purged)).unwrap();
            wal.flush(true, None).and(wal.wait_worker_idle()).unwrap();
        } else {
            let mut log = open(dir.path(), SMALL_FILES).unwrap();
            log.save_ballot(ballot).await.unwrap();
            log.truncate_after(Some(last.into())).await.unwrap();
            log.append_synced(added).await.and(log.purge(purged.into()).await).unwrap();
            log.close().await;
        }

        let mut log = open(dir.path(), SMALL_FILES).unwrap();
        assert!(contents(&mut log).await == encoded(&kept), "term {term}");
        let (extent, last) = (log.extent(), position(term, kept[kept.len() - 1].0.index));
        assert_eq!([extent.purged, extent.last], [Some(purged), Some(last)]);
        assert_eq!(extent.ballot, Some(ballot));
        log.close().await;
        let wal = open_with_library(dir.path());
        let read: Vec<_> = wal.read(0, u64::MAX).map(Result::unwrap).collect();
        assert!(encoded(&read) == encoded(&kept), "term {term}");
    }
}
