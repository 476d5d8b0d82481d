//! Finding two of the governor's keys, and signing with them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use veil_api::custody::Delivery;
use veil_api::ledger::LedgerClient;
use veil_chain::{Decree, Refusal};
use veil_protocol::{Approval, ChainId, Charter, Governor, Height, SigningKey};
use veil_rpc::{Role, keyfile};

use super::dir::ClusterDir;

const LEDGER_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct GovernorKeys {
    /// One of the governor's three keys. Two are needed, counting those in the cluster's directory.
    #[arg(long = "governor-key", value_name = "FILE", global = true)]
    files: Vec<PathBuf>,
}

/// Enough of the governor's keys to change the chain.
pub struct Quorum {
    ledger: LedgerClient,
    chain: ChainId,
    /// Every key at hand, whether or not it governs now.
    held: Vec<SigningKey>,
    keys: [SigningKey; 2],
}

impl GovernorKeys {
    pub async fn convene(
        &self,
        ledger: &LedgerClient,
        cluster: Option<&Path>,
    ) -> anyhow::Result<Quorum> {
        self.convene_under(&ledger.status().await?.charter, ledger, cluster)
    }

    fn convene_under(
        &self,
        charter: &Charter,
        ledger: &LedgerClient,
        cluster: Option<&Path>,
    ) -> anyhow::Result<Quorum> {
        let governor =
            charter.governor.context("the chain's upgrade is not final yet; try again")?;
        let cluster = cluster.map(ClusterDir::open).transpose()?;
        let at_hand = cluster.iter().flat_map(ClusterDir::governor_key_paths);
        let mut held = Vec::new();
        for path in self.files.iter().cloned().chain(at_hand.filter(|path| path.exists())) {
            held.extend(keyfile::read_all(&path)?.iter().map(|key| SigningKey::from_bytes(key)));
        }
        let keys = two_of(governor, &held)?;
        Ok(Quorum { ledger: ledger.clone(), chain: *charter.chain(), held, keys })
    }

    /// For a command that must also work while the ledger is down. It then guesses which keys govern.
    pub async fn two_keys(&self, cluster: &ClusterDir) -> anyhow::Result<[SigningKey; 2]> {
        let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
        if let Ok(Ok(status)) = tokio::time::timeout(LEDGER_PATIENCE, ledger.status()).await {
            return Ok(self.convene_under(&status.charter, &ledger, Some(cluster.path()))?.keys);
        }
        notice!(
            "warning: the ledger does not answer, so these keys may not govern; if the replica's \
             log later says so, run `veil operator rotate-key authority`"
        );
        let at_hand = cluster.governor_key_paths().into_iter().filter(|path| path.exists());
        let mut found: Vec<SigningKey> = Vec::new();
        for path in self.files.iter().cloned().chain(at_hand) {
            let key = SigningKey::from_bytes(&*keyfile::read(&path)?);
            found.retain(|other| other.public() != key.public());
            found.push(key);
        }
        first_two(&found)
    }
}

fn two_of(governor: Governor, held: &[SigningKey]) -> anyhow::Result<[SigningKey; 2]> {
    let find = |key| held.iter().find(|held| held.public() == key).cloned();
    first_two(&Vec::from_iter(governor.0.into_iter().filter_map(find)))
}

fn first_two(found: &[SigningKey]) -> anyhow::Result<[SigningKey; 2]> {
    found.first_chunk().cloned().with_context(|| {
        format!(
            "this needs two of the governor's three keys, and has {}; name them with \
             --governor-key FILE",
            found.len()
        )
    })
}

impl Quorum {
    pub fn chain(&self) -> &ChainId {
        &self.chain
    }

    pub async fn charter(&self) -> anyhow::Result<Arc<Charter>> {
        Ok(self.ledger.status().await?.charter)
    }

    /// Returns once the charter's receipt key is the one that signs for new batches.
    pub async fn await_receipt_key(&self) -> anyhow::Result<()> {
        let mut status = self.ledger.status().await?;
        while status.charter.receipt_key_at(status.finalized.height) != status.charter.receipt_key {
            status = self.ledger.next_status(&status).await?;
        }
        Ok(())
    }

    pub fn approve(&self, delivery: &Delivery) -> Approval {
        delivery.approve(&self.chain, self.keys.each_ref())
    }

    /// Returns the decree's block, once that is final.
    pub async fn enact(&self, decree: Decree) -> anyhow::Result<Height> {
        self.try_to_enact(decree).await?.context("the ledger refused the change")
    }

    pub async fn try_to_enact(&self, decree: Decree) -> anyhow::Result<Result<Height, Refusal>> {
        notice!("waiting for the change to be final");
        let mut keys = self.keys.clone();
        loop {
            let outcome = self.ledger.decree(decree.clone(), keys.each_ref()).await?;
            // A change of governor may have been on its way, as from a run that was killed.
            let is_in_force =
                |governor: &Governor| keys.iter().all(|key| governor.0.contains(&key.public()));
            match self.charter().await?.governor.filter(|it| !is_in_force(it)) {
                Some(governor) if outcome == Err(Refusal::Unapproved) => {
                    keys = two_of(governor, &self.held)?
                }
                _ => return Ok(outcome),
            }
        }
    }
}
