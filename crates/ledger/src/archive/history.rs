//! Checking that an archive with moved parts is all of one history.
//!
//! Links can lead to the parts of a history that was given up. Release 0.5.0 left such links behind, and so
//! does a copy of the archive without its cold disks. Checksums notice that, unless they were moved too.

use std::io;
use std::path::Path;
use std::time::Duration;

use tokio::sync::mpsc;
use veil_chain::{ChainState, Header, Movement, Verifier};
use veil_disk::{durable, tiered};
use veil_protocol::Genesis;
use veil_replication::Replica;

use super::{Archive, Flaw, Records, StoredBatch, StoredBlock, damaged, decode};

/// Holds the reign in which the archive was found sound, or [`MIXED`].
const MARK: &str = "history-checked";
const MIXED: &[u8] = b"mixed";
/// A step replays about this much, so that a replica stops promptly.
const STEP_BYTES: u64 = 16 << 20;
const STEP_BLOCKS: usize = 1024;
const PAUSE_AFTER_FLAW: Duration = Duration::from_secs(1);

/// Whether [`check_history`] has failed on the archive in `dir`.
pub fn is_mixed(dir: &Path) -> bool {
    std::fs::read(dir.join(MARK)).is_ok_and(|mark| mark == MIXED)
}

/// Replays the archive if it needs that in this reign. Returns whether it is the history that leads to
/// the final header, both of which `latest` gives.
pub async fn check_history<O: Send + Sync + 'static>(
    dir: &Path,
    genesis: &Genesis,
    replica: &Replica<O>,
    latest: impl Fn() -> Option<(Archive, Header)>,
    flaws: mpsc::Sender<Flaw>,
) -> io::Result<bool> {
    // Until then, the replica may have yet to join the group's reign.
    drop(replica.leadership().wait_for(|it| it.ready).await);
    let (reign, mark) = (replica.reign(), dir.join(MARK));
    let sound = reign.to_string().into_bytes();
    if reign == 0
        || std::fs::read(&mark).is_ok_and(|mark| mark == sound)
        || !tiered::moved_parts(dir)?.iter().any(|(name, _)| name.ends_with(".index"))
    {
        return Ok(true);
    }
    let mut replay = Replay { state: ChainState::genesis(genesis), movements: 0 };
    let verdict = loop {
        let Some((archive, last)) = latest() else {
            tokio::time::sleep(PAUSE_AFTER_FLAW).await;
            continue;
        };
        let from = replay.clone();
        match veil_host::blocking(move || from.step(&archive, &last)).await? {
            Ok(None) => break Ok(()),
            Ok(Some(further)) => replay = further,
            Err(error) => match error.downcast::<Flaw>() {
                Ok(flaw) => {
                    let _ = flaws.try_send(flaw);
                    tokio::time::sleep(PAUSE_AFTER_FLAW).await;
                }
                Err(mismatch) => break Err(mismatch),
            },
        }
    };
    // A later reign has replaced the archive meanwhile.
    if replica.reign() != reign {
        return Ok(true);
    }
    let verdict = verdict.inspect_err(|error| tracing::error!(%error, "the archive is mixed"));
    durable::write(&mark, if verdict.is_ok() { &sound } else { MIXED })?;
    Ok(verdict.is_ok())
}

#[derive(Clone)]
struct Replay {
    state: ChainState,
    /// How many of the archive's movements have been compared.
    movements: u64,
}

impl Replay {
    /// `None` once it has reached `last`, the header of the archive's last block.
    fn step(mut self, archive: &Archive, last: &Header) -> io::Result<Option<Self>> {
        let mut bytes = 0;
        for _ in 0..STEP_BLOCKS {
            if self.state.header().height >= last.height {
                return ensure(self.state.header() == last).map(|()| None);
            }
            self.replay_block(archive)?;
            bytes += self.state.header().bytes;
            if bytes >= STEP_BYTES {
                break;
            }
        }
        Ok(Some(self))
    }

    fn replay_block(&mut self, archive: &Archive) -> io::Result<()> {
        let before = self.state.header().clone();
        let stored: StoredBlock = decode(&archive.blocks.get(before.height.into())?)?;
        // The last header binds every proof, and each was verified when its block was made.
        let checked_before = Verifier::without_threads(|_, _| Ok(()));
        let effects =
            self.state.replay(&archive.block(&stored)?, &checked_before).map_err(damaged)?;

        let ids = effects.transactions.iter().map(|transaction| transaction.id());
        ensure(ids.eq(archive.ids(stored.header.height)?))?;
        let arrivals = read(&archive.inbox, before.inbox_entries, effects.arrivals.len())?;
        ensure(effects.arrivals == arrivals)?;
        let batches: Vec<StoredBatch> =
            read(&archive.batches, before.rollup.batches, effects.settled.len())?;
        let settlements = effects.settled.iter().map(|it| &it.settlement);
        ensure(settlements.eq(batches.iter().map(|it| &it.settlement)))?;

        // Earlier releases kept no movements.
        let is_left = self.movements < archive.movements.count();
        let next: Vec<Movement> = read(&archive.movements, self.movements, is_left.into())?;
        if next.first().is_some_and(|next| next.height <= stored.header.height) {
            let movements =
                read(&archive.movements, self.movements, effects.movements.len().max(1))?;
            ensure(effects.movements == movements)?;
            self.movements += movements.len() as u64;
        }
        Ok(())
    }
}

fn read<T: borsh::BorshDeserialize>(
    records: &Records,
    first: u64,
    count: usize,
) -> io::Result<Vec<T>> {
    records.read_all(first..first + count as u64)?.iter().map(decode).collect()
}

fn ensure(is_same: bool) -> io::Result<()> {
    if is_same { Ok(()) } else { Err(damaged("a record is not what its block gives")) }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::archive::Extent;

    /// A false alarm would stop a sound replica.
    #[test]
    fn the_archive_of_every_release_is_the_history_of_its_last_header_and_of_no_other() {
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures");
        let clusters = fixtures.read_dir().unwrap().map(|it| it.unwrap().path().join("cluster"));
        let clusters = Vec::from_iter(clusters.filter(|it| it.exists()));
        assert!(clusters.len() >= 8);
        for cluster in clusters {
            let root = tempfile::tempdir().unwrap();
            let (stored, dir) =
                (cluster.join("ledger-0/data/archive"), root.path().join("archive"));
            assert!(Command::new("cp").arg("-a").args([&stored, &dir]).status().unwrap().success());
            for (_, part) in tiered::moved_parts(&dir).unwrap() {
                assert!(part.find_in(&cluster.join("cold/ledger-0")).unwrap());
            }
            let [transactions, blocks, batches, inbox, movements] =
                ["transactions", "blocks", "batches", "inbox", "movements"].map(|name| {
                    dir.join(format!("{name}-v1.index")).metadata().map_or(0, |it| it.len() / 16)
                });
            let extent = Extent { transactions, blocks, batches, inbox, movements };
            let archive = Archive::open(&dir, extent, &[]).unwrap();
            let genesis = veil_api::read_genesis(&cluster.join("genesis.bin")).unwrap();
            let replay = Replay { state: ChainState::genesis(&genesis), movements: 0 };
            let last = archive.header(archive.height()).unwrap().unwrap();
            let other = Header { fork: last.fork + 1, ..last.clone() };
            assert!(replay.clone().step(&archive, &other).is_err());
            let ended = replay.step(&archive, &last).map(|further| further.is_none());
            assert!(matches!(ended, Ok(true)), "{}: {ended:?}", cluster.display());
        }
    }
}
