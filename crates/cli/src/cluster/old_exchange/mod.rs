//! Reads the markets' rules from an exchange's data of commit beddc04, which kept them nowhere else.

mod layout;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Deserialize;
use veil_disk::{DataKey, durable, owner};
use veil_market::{RuleChange, Rules};
use veil_protocol::{Asset, ChainId};
use veil_replication::{Amendment, SnapshotJob, StateMachine};

use self::layout::{Command, Entry, State};
use super::backup::data_key;

/// That of the commit's snapshots and entries. Earlier ones hold no rules.
const VERSION: u8 = 3;

/// The part of a member's old settings that says where its data is.
#[derive(Deserialize)]
pub struct OldConfig {
    data_dir: PathBuf,
    data_key: PathBuf,
    replication: veil_replication::Config,
}

#[derive(Default)]
pub struct Found {
    pub rules: Vec<veil_market::Rules>,
    /// The leader's time at the member's last entry.
    pub wall_ms: u64,
    decimals: Vec<u8>,
}

struct Reader {
    key: DataKey,
    chain: ChainId,
    growing_dir: PathBuf,
    found: Arc<Mutex<Found>>,
}

/// Replays the snapshot and the log of the stopped member in `folder`.
pub fn read(folder: &Path, config: OldConfig, chain: ChainId) -> anyhow::Result<Found> {
    let OldConfig { data_dir, data_key: key_file, mut replication } = config;
    replication.data_dir = folder.join(&replication.data_dir);
    let mark = replication.data_dir.join(owner::FILE);
    let owner = std::fs::read_to_string(&mark).map_err(durable::at(&mark))?;
    let group = owner.lines().next().and_then(|line| line.split_once(" of "));
    let group = group.context("its data has no owner")?.1.to_owned();
    let found = Arc::<Mutex<Found>>::default();
    let key = data_key(&folder.join(key_file))?;
    let growing_dir = folder.join(data_dir).join("growing");
    let reader = Reader { key, chain, growing_dir, found: found.clone() };
    let replay = async move {
        Amendment::open(&replication, &group, reader).await?.close().await;
        anyhow::Ok(())
    };
    futures::executor::block_on(veil_host::thread("old-exchange", replay)?)??;
    Ok(std::mem::take(&mut found.lock()))
}

impl Found {
    fn change(&mut self, change: RuleChange) {
        let market = change.market;
        let places = |asset: Asset| self.decimals.get(usize::from(asset.0)).copied().unwrap_or(0);
        let usual = Rules::usual(market, [market.base, market.quote].map(places));
        match self.rules.iter_mut().find(|rules| rules.market.pair() == market.pair()) {
            Some(rules) => *rules = rules.changed(change),
            None => self.rules.push(usual.changed(change)),
        }
    }
}

impl Reader {
    fn open<T: BorshDeserialize>(&self, format: &str, sealed: &[u8]) -> io::Result<Option<T>> {
        let context = [&self.chain.0, format.as_bytes()].concat();
        match self.key.open(&context, sealed).map_err(io::Error::other)?.split_first() {
            Some((&VERSION, body)) => borsh::from_slice(body).map(Some),
            Some((..VERSION, _)) => Ok(None),
            _ => Err(io::Error::other("the data is of a later release")),
        }
    }
}

impl StateMachine for Reader {
    type Output = ();

    async fn apply(&mut self, _index: u64, sealed: Bytes) -> io::Result<()> {
        let Some(Entry::Commands { wall_ms, commands }) =
            self.open("exchange's log entry", &sealed)?
        else {
            return Ok(());
        };
        let mut found = self.found.lock();
        found.wall_ms = wall_ms;
        for command in commands {
            match command {
                Command::Configure((decimals, ..)) => found.decimals = decimals,
                Command::ChangeRules(change) => found.change(change),
                _ => {}
            }
        }
        Ok(())
    }

    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        if let Some(dir) = snapshot
            && let Some(state) =
                self.open::<State>("order book", &std::fs::read(dir.join("book"))?)?
        {
            *self.found.lock() = Found {
                rules: state.rules.0.into_iter().map(|(_, rules)| rules).collect(),
                wall_ms: state.wall_ms.unwrap_or(0),
                decimals: state.settings.map(|(decimals, ..)| decimals).unwrap_or_default(),
            };
        }
        Ok(())
    }

    fn growing_dir(&self) -> PathBuf {
        self.growing_dir.clone()
    }
}
