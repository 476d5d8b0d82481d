//! The markets' rules, kept outside the log for an exchange that is new or has lost its data.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio_util::sync::CancellationToken;
use veil_api::exchange::{Market, RuleChange, Rules};
use veil_disk::durable;
use veil_protocol::{Encoded, Format, hash_of};

const INTERVAL: Duration = Duration::from_millis(250);
/// A disk that hangs must not keep a member from stopping.
pub(crate) const LAST_WRITE_MAX: Duration = Duration::from_secs(1);

/// The latest rules of each market for which the operator has set any.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SavedRules(Vec<Rules>);

impl Encoded for SavedRules {
    const FORMAT: Format =
        Format { name: "list of markets' rules", version: 1, bytes_max: 64 << 20 };
}

impl SavedRules {
    /// Beside the data key, which outlasts an emptied data directory.
    pub fn path(data_key: &Path) -> PathBuf {
        data_key.with_file_name("market-rules")
    }

    /// A missing file holds none.
    pub fn read(path: &Path) -> io::Result<Self> {
        let saved = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            read => read.and_then(|bytes| Self::checked(&bytes)),
        };
        saved.map_err(durable::at(path))
    }

    /// A member does without a damaged file, which it writes again from its log.
    pub(crate) fn read_for_member(path: &Path) -> io::Result<Self> {
        match Self::read(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, "only the markets' rules in the log count");
                Ok(Self::default())
            }
            read => read,
        }
    }

    /// Writes the file, which ends with the hash of the rest.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let body = self.encode();
        durable::write(path, &[&body[..], &checksum(&body)].concat())
    }

    fn checked(bytes: &[u8]) -> io::Result<Self> {
        let damaged = || {
            io::Error::new(
                io::ErrorKind::InvalidData,
                "it is damaged; copy it from an exchange's `keys` folder",
            )
        };
        let whole = bytes.split_last_chunk().filter(|(body, hash)| checksum(body) == **hash);
        Self::decode(whole.ok_or_else(damaged)?.0).map_err(io::Error::other)
    }

    /// Replaces those of the same market, whichever way round.
    pub fn with(mut self, rules: Rules) -> Self {
        let Market { base, quote } = rules.market;
        let is_same = |it: &&mut Rules| {
            [[base, quote], [quote, base]].contains(&[it.market.base, it.market.quote])
        };
        match self.0.iter_mut().find(is_same) {
            Some(old) => *old = rules,
            None => self.0.push(rules),
        }
        self
    }

    pub(crate) fn all(&self) -> &[Rules] {
        &self.0
    }

    /// What sets them in an exchange that has none for their markets.
    pub(crate) fn changes(&self) -> impl Iterator<Item = RuleChange> {
        self.0.iter().map(|&Rules { market, tick, lot, least, halted, .. }| RuleChange {
            market,
            tick,
            lot: Some(lot),
            least,
            halted: Some(halted),
        })
    }

    /// Keeps the file up with what `in_force` gives, for the last time at `shutdown`.
    pub(crate) async fn follow(
        mut self,
        path: PathBuf,
        in_force: impl Fn() -> Vec<Rules>,
        shutdown: &CancellationToken,
    ) {
        let mut is_last = false;
        while !is_last {
            is_last = tokio::time::timeout(INTERVAL, shutdown.cancelled()).await.is_ok();
            let latest = in_force().into_iter().fold(self.clone(), Self::with);
            if latest != self {
                self = latest.clone();
                let path = path.clone();
                // A full disk here is no reason to stop trading.
                if let Err(error) = veil_host::blocking(move || latest.write(&path)).await {
                    tracing::warn!(%error, "cannot save the markets' rules outside the log");
                }
            }
        }
    }
}

fn checksum(body: &[u8]) -> [u8; 32] {
    hash_of("veil/market-rules", &body)
}
