//! A copy of the markets' rules outside the data directory, so that no backup lifts a halt.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable;
use veil_market::{Rules, Time};
use veil_protocol::{ChainId, Encoded, Format, hash_of};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SavedRules {
    /// The time of the entry that last set any.
    pub set_at: Time,
    pub markets: Vec<Rules>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    rules: SavedRules,
    hash: [u8; 32],
}

impl Encoded for Contents {
    const FORMAT: Format =
        Format { name: "copy of the markets' rules", version: 1, bytes_max: usize::MAX };
}

/// A sequencer's copy of the markets' rules.
#[derive(Clone)]
pub struct RulesFile {
    path: PathBuf,
    chain: ChainId,
}

impl RulesFile {
    pub fn beside(genesis: &Path, chain: ChainId) -> Self {
        Self { path: genesis.with_file_name("logged-rules"), chain }
    }

    /// The log nearly always has the same rules, so a replica starts without a file that it cannot read.
    pub(crate) fn read(&self) -> SavedRules {
        self.try_read().unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("{} is of no use: {error}", self.path.display());
            }
            SavedRules::default()
        })
    }

    /// For a stopped sequencer. It will log `markets` before any order, unless it has later rules.
    pub fn offer(&self, set_at: Time, markets: Vec<Rules>) -> io::Result<()> {
        if set_at <= self.read().set_at {
            return Ok(());
        }
        self.write(SavedRules { set_at, markets })
    }

    pub(crate) fn write(&self, rules: SavedRules) -> io::Result<()> {
        durable::write(&self.path, &Contents { hash: self.hash(&rules), rules }.encode())
    }

    fn try_read(&self) -> io::Result<SavedRules> {
        let Contents { rules, hash } =
            Contents::decode(&std::fs::read(&self.path)?).map_err(io::Error::other)?;
        (hash == self.hash(&rules))
            .then_some(rules)
            .ok_or_else(|| io::Error::other("it is damaged, or of another chain"))
    }

    fn hash(&self, rules: &SavedRules) -> [u8; 32] {
        hash_of("veil/logged-rules", &(self.chain, rules))
    }
}
