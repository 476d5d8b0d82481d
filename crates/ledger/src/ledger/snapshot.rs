//! Saving the ledger's state, and starting from it or from genesis.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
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
use crate::outcomes::{Outcomes, REMEMBERED_MAX};
use crate::pool::Pool;

const FILE: &str = "ledger";
const VERSION: u8 = 5;
/// What the third version adds at the end, as it stands for an earlier one: no movements and no marks.
const THIRD_PARTS: [u8; 12] = [0; 12];
/// What the fourth version adds: nothing is barred or dropped.
const FOURTH_PARTS: [u8; 12] = [0; 12];
/// What the fifth version adds: the format level is the first, and no volume is full.
const FIFTH_PARTS: [u8; 8] = [FIRST_LEVEL as u8, 0, 0, 0, 0, 0, 0, 0];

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
}

impl Snapshot {
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let path = dir.join(FILE);
        let mut file = BufWriter::new(File::create(&path).map_err(at(&path))?);
        (VERSION, self).serialize(&mut file).and_then(|()| file.flush()).map_err(at(&path))
    }

    /// Only damage is `InvalidData`, which makes the replica discard its data and rejoin.
    fn read(dir: &Path, genesis: &Genesis) -> io::Result<Self> {
        let path = dir.join(FILE);
        let unusable = |why: String| at(&path)(io::Error::new(ErrorKind::Unsupported, why));
        let snapshot = match fs::read(&path).map_err(at(&path))?.split_first() {
            None => return Err(damaged("its snapshot is empty")),
            Some((&VERSION, body)) => Some(Self::try_from_slice(body).map_err(damaged)?),
            Some((4, body)) => {
                Some(Self::try_from_slice(&[body, &FIFTH_PARTS].concat()).map_err(damaged)?)
            }
            Some((3, body)) => Some(
                Self::try_from_slice(&[body, &FOURTH_PARTS, &FIFTH_PARTS].concat())
                    .map_err(damaged)?,
            ),
            Some((2, body)) => Some(from_earlier(body)?),
            Some((1, body)) => Self::migrate(from_earlier(body)?, genesis),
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
        }
    }
}

/// Reads the body of a snapshot of the first or the second version.
fn from_earlier<T: BorshDeserialize>(body: &[u8]) -> io::Result<T> {
    before_schnorr(|| {
        borsh::from_slice(&[body, &THIRD_PARTS, &FOURTH_PARTS, &FIFTH_PARTS].concat())
    })
    .map_err(damaged)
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
        }
    }

    /// The ledger as of the snapshot in `snapshot_dir`, or else genesis. Cuts the archive back to match.
    pub fn restore(
        genesis: Arc<Genesis>,
        verifier: Arc<Verifier>,
        archive_dir: &Path,
        snapshot_dir: Option<&Path>,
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
            archive: Archive::open(archive_dir, snapshot.archive, &snapshot.volume_ends)?,
            included: Outcomes::default(),
            refused: Outcomes::default(),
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
            if newest_first.len() >= REMEMBERED_MAX {
                break;
            }
        }
        for (height, id) in newest_first.into_iter().rev() {
            self.included.record(height, id, None);
        }
        Ok(())
    }
}
