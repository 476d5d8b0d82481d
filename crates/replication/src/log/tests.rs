use super::*;
use crate::types::{Command, Payload};

/// Four closed files of 32 entries each, and two entries in the open one.
async fn long_log(dir: &Path) -> Log {
    let log = Log::open(dir, Timer::new("sync")).unwrap();
    for index in 0..130 {
        let command = Payload::Command(Command(vec![index as u8; 1 << 20].into()));
        let entry = (Position { term: 1, leader: 0, index }, command);
        log.write_synced(|wal| wal.append([entry])).await.unwrap();
    }
    log
}

#[tokio::test]
async fn each_step_of_a_purge_deletes_one_file() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, mut purged) = (long_log(dir.path()).await, None);
    for left in (0..4).rev() {
        purged = log.end_of_file_after(purged).unwrap();
        log.purge(Position { term: 1, leader: 0, index: purged.unwrap() }.into()).await.unwrap();
        assert_eq!(log.closed_files().unwrap().len(), left);
    }
    assert_eq!((purged, log.end_of_file_after(purged).unwrap()), (Some(127), None));
}

#[tokio::test]
async fn entries_that_have_left_the_page_cache_come_back_whole_in_smaller_reads() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = long_log(dir.path()).await;
    log.uncache_old_files().unwrap();
    for (start, count) in [(0, 1), (63, 1), (64, 2)] {
        let entries = log.limited_get_log_entries(start, 130).await.unwrap();
        assert_eq!(entries.len(), count, "from {start}");
        let (at, Payload::Command(command)) = from_entry(entries[0].clone()) else {
            panic!("entry {start} is no command");
        };
        assert!(at.index == start && command.0 == vec![start as u8; 1 << 20]);
    }
}
