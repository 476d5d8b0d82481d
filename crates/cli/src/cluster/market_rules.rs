//! The copy of the markets' rules in a cluster's directory, for a log that has lost them.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable;
use veil_market::{Pair, Rules};
use veil_protocol::{Encoded, Format, hash_of};

use super::dir::ClusterDir;

pub(super) const MARKET_RULES: &str = "market-rules";

/// The latest rules of each market for which the operator has set any.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedRules(pub Vec<Rules>);

impl Encoded for SavedRules {
    const FORMAT: Format =
        Format { name: "list of markets' rules", version: 1, bytes_max: 64 << 20 };
}

impl SavedRules {
    /// A missing file holds none.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            read => read.map_err(durable::at(path))?,
        };
        let whole = bytes.split_last_chunk().filter(|(body, hash)| checksum(body) == **hash);
        let (body, _) = whole.with_context(|| {
            format!(
                "{} is damaged; delete it, and set the rules again with `veil operator market`",
                path.display()
            )
        })?;
        Self::decode(body).with_context(|| format!("in {}", path.display()))
    }

    /// Writes the file, which ends with the hash of the rest.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let body = self.encode();
        durable::write(path, &[&body[..], &checksum(&body)].concat())
    }

    pub fn of(&mut self, market: Pair) -> Option<&mut Rules> {
        self.0.iter_mut().find(|rules| rules.market.pair() == market)
    }
}

fn checksum(body: &[u8]) -> [u8; 32] {
    hash_of("veil/market-rules", &body)
}

impl ClusterDir {
    pub(super) fn market_rules_path(&self) -> PathBuf {
        self.keys_dir().join(MARKET_RULES)
    }

    /// Waits for other commands that change markets, and keeps them waiting until the result is dropped.
    pub async fn lock_markets(&self) -> anyhow::Result<File> {
        let folder = File::open(&self.path)?;
        Ok(tokio::task::spawn_blocking(move || folder.lock().map(|()| folder)).await??)
    }

    /// Replaces those of the same market, whichever way round.
    pub fn save_rules(&self, rules: Rules) -> anyhow::Result<()> {
        let mut saved = SavedRules::read(&self.market_rules_path())?;
        match saved.of(rules.market.pair()) {
            Some(old) => *old = rules,
            None => saved.0.push(rules),
        }
        Ok(saved.write(&self.market_rules_path())?)
    }
}
