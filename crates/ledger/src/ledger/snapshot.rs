//! Saving the ledger's state, and starting from it or from genesis.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Read, Seek};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::Clock;
use veil_chain::legacy::StoredState;
use veil_chain::{ChainState, Lookahead, Transaction, Verifier};
use veil_disk::durable::at;
use veil_protocol::{Genesis, before_schnorr};
use veil_rpc::release::FIRST_LEVEL;

use super::{Controls, Ledger};
use crate::archive::{Archive, Extent, StoredBlock, damaged};
use crate::barred::Barred;
use crate::dropped::Dropped;
use crate::floor::Floor;
use crate::outcomes::Outcomes;
use crate::pool::Pool;

const FILE: &str = "ledger";
const VERSION: u8 = 6;
/// What the third version adds at the end, as it stands for an earlier one: no movements and no marks.
const THIRD_PARTS: [u8; 12] = [0; 12];
/// What the fourth version adds: nothing is barred or dropped.
const FOURTH_PARTS: [u8; 12] = [0; 12];
/// What the fifth version adds: the format level is the first, and no volume is full.
const FIFTH_PARTS: [u8; 8] = [FIRST_LEVEL as u8, 0, 0, 0, 0, 0, 0, 0];
/// What the sixth version adds: there is no floor.
const SIXTH_PARTS: [u8; 24] = [0; 24];

/// How far back a starting replica reads to learn which transactions were included: a day.
const RECALL_BLOCKS: usize = 7200;

/// All of the state but the blocks' contents, which are in the archive.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Snapshot<State = ChainState> {
    controls: Controls,
    finalized: State,
    recent: Vec<StoredBlock>,
    pool: Vec<Transaction>,
    archive: Extent,
    clock: Clock,
    barred: Barred,
    dropped: Dropped,
    format_level: u32,
    volume_ends: Vec<u64>,
    floor: Floor,
}

impl Snapshot {
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let path = dir.join(FILE);
        // Only the seventh rules have floors. Until there is one, release 0.6.0 can read the snapshot.
        let (version, unused) =
            if self.floor == Floor::default() { (5, SIXTH_PARTS.len()) } else { (VERSION, 0) };
        let write = || {
            let mut file = BufWriter::new(File::create(&path)?);
            (version, self).serialize(&mut file)?;
            let length = file.stream_position()?;
            file.into_inner()?.set_len(length - unused as u64)
        };
        write().map_err(at(&path))
    }

    /// Only damage is `InvalidData`, which makes the replica discard its data and rejoin.
    fn read(dir: &Path, genesis: &Genesis) -> io::Result<Self> {
        let path = dir.join(FILE);
        let unusable = |why: String| at(&path)(io::Error::new(ErrorKind::Unsupported, why));
        let snapshot = match fs::read(&path).map_err(at(&path))?.split_first() {
            None => return Err(damaged("its snapshot is empty")),
            Some((&version @ 3..=VERSION, body)) => Some(complete(version, body)?),
            Some((2, body)) => Some(before_schnorr(|| complete(2, body))?),
            Some((1, body)) => Self::migrate(before_schnorr(|| complete(2, body))?, genesis),
            Some((version, _)) => {
                return Err(unusable(format!(
                    "the snapshot has format version {version}, and this release reads version {VERSION}"
                )));
            }
        };
        snapshot
            .filter(|snapshot| snapshot.finalized.rules().chain == genesis.rules().chain)
            .ok_or_else(|| {
                unusable("the snapshot is of another chain; check the genesis file".into())
            })
    }

    fn migrate(first: Snapshot<StoredState>, genesis: &Genesis) -> Option<Self> {
        let Snapshot {
            controls,
            finalized,
            recent,
            pool,
            archive,
            clock,
            barred,
            dropped,
            format_level,
            volume_ends,
            floor,
        } = first;
        Some(Self {
            controls,
            finalized: finalized.migrate(genesis)?,
            recent,
            pool,
            archive,
            clock,
            barred,
            dropped,
            format_level,
            volume_ends,
            floor,
        })
    }

    fn of_genesis(genesis: &Genesis) -> Self {
        Self {
            controls: Controls::default(),
            finalized: ChainState::genesis(genesis),
            recent: Vec::new(),
            pool: Vec::new(),
            archive: Extent::default(),
            clock: Clock::default(),
            barred: Barred::default(),
            dropped: Dropped::default(),
            format_level: FIRST_LEVEL,
            volume_ends: Vec::new(),
            floor: Floor::default(),
        }
    }
}

/// Reads a `body` that has the parts of `version`, which is at least the second.
fn complete<T: BorshDeserialize>(version: u8, body: &[u8]) -> io::Result<T> {
    let later: [&[u8]; 4] = [&THIRD_PARTS, &FOURTH_PARTS, &FIFTH_PARTS, &SIXTH_PARTS];
    let missing = later[usize::from(version) - 2..].concat();
    borsh::from_reader(&mut body.chain(missing.as_slice())).map_err(damaged)
}

impl Ledger {
    /// Copies no transaction and no account, so it is quick.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            controls: self.controls.clone(),
            finalized: self.finalized.clone(),
            recent: self.recent.iter().map(|recent| recent.stored.clone()).collect(),
            pool: self.pool.iter().map(|signed| Transaction::clone(signed)).collect(),
            archive: self.archive.extent(),
            clock: self.clock.clone(),
            barred: self.barred.clone(),
            dropped: self.dropped.clone(),
            format_level: self.format_level,
            volume_ends: self.archive.volume_ends(),
            floor: self.floor,
        }
    }

    /// The ledger as of the snapshot in `snapshot_dir`, or else genesis. Cuts the archive back to match.
    pub fn restore(
        genesis: Arc<Genesis>,
        verifier: Arc<Verifier>,
        archive_dir: &Path,
        snapshot_dir: Option<&Path>,
        remembered: usize,
    ) -> io::Result<Self> {
        let snapshot = match snapshot_dir {
            Some(dir) => Snapshot::read(dir, &genesis)?,
            None => Snapshot::of_genesis(&genesis),
        };
        let mut ledger = Self {
            genesis,
            verifier,
            controls: snapshot.controls,
            format_level: snapshot.format_level,
            clock: snapshot.clock,
            lookahead: Lookahead::new(&snapshot.finalized),
            finalized: snapshot.finalized,
            recent: Default::default(),
            pool: Pool::default(),
            barred: snapshot.barred,
            dropped: snapshot.dropped,
            floor: snapshot.floor,
            archive: Archive::open(archive_dir, snapshot.archive, &snapshot.volume_ends)?,
            included: Outcomes::new(remembered),
            refused: Outcomes::new(remembered),
        };
        ledger.recall_included()?;
        // A block holds only what was found valid when it was made, and its header binds all of it.
        let checked_before = Verifier::without_threads(|_, _| Ok(()));
        for stored in snapshot.recent {
            let mut state = ledger.head().clone();
            let effects =
                state.replay(&ledger.archive.block(&stored)?, &checked_before).map_err(damaged)?;
            ledger.push(state, stored, effects);
        }
        for transaction in snapshot.pool {
            ledger.pool.insert(transaction.checked_before());
        }
        ledger.restart_lookahead();
        Ok(ledger)
    }

    fn recall_included(&mut self) -> io::Result<()> {
        let mut newest_first = Vec::new();
        for height in (1..=self.finalized.header().height).rev().take(RECALL_BLOCKS) {
            newest_first.extend(self.archive.ids(height)?.into_iter().map(|id| (height, id)));
            if newest_first.len() >= self.included.remembered {
                break;
            }
        }
        for (height, id) in newest_first.into_iter().rev() {
            self.included.record(height, id, None);
        }
        self.included.trim(self.finalized.header().height);
        Ok(())
    }
}
