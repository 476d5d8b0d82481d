//! Showing a frozen rollup that notes were never spent.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use veil_protocol::{AbsenceProof, Nullifier, RollupState};
use veil_store::{Location, NullifierSet};

use crate::recovery::off_thread;
use crate::wallet::{Error, Notice, Wallet};

/// The set takes a byte a nullifier beside this, and keeps the rest on disk.
const SET_MEMORY_BYTES: u64 = 512 << 20;
/// An auditor learns of a freeze a little after a wallet that waits for it.
const AUDITOR_PATIENCE: Duration = Duration::from_secs(20);
const AUDITOR_PAUSE: Duration = Duration::from_millis(500);
const PROOF_BYTES_MAX: u64 = 4096;

impl Wallet {
    /// A proof for each of `notes`, under the `frozen` state.
    pub(super) async fn prove_unspent(
        &self,
        notes: &[Nullifier],
        frozen: &RollupState,
    ) -> Result<Vec<AbsenceProof>, Error> {
        if notes.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(auditor) = self.connection.auditor.clone() {
            let (notes, frozen) = (notes.to_vec(), frozen.clone());
            let ask_all = move || notes.iter().map(|note| ask(&auditor, note, &frozen)).collect();
            match off_thread(ask_all).await {
                Ok(proofs) => return Ok(proofs),
                Err(cause) => self.connection.notify(Notice::AuditorFailed(cause)),
            }
        }
        let set = self.rebuild_nullifiers(frozen.batches).await?;
        Ok(notes.iter().map(|note| set.prove_absent(note)).collect::<Result<_, _>>()?)
    }

    async fn rebuild_nullifiers(&self, batches: u64) -> Result<NullifierSet, Error> {
        self.connection.notify(Notice::Waiting(
            "the nullifier set to be rebuilt from the ledger; an auditor could spare you that",
            None,
        ));
        let location = Location::new(self.vault.dir());
        let location =
            Location { memory_bytes: location.memory_bytes.min(SET_MEMORY_BYTES), ..location };
        let aged = self.rollup().genesis().aged;
        let mut set = off_thread(move || NullifierSet::temporary(&location, &aged)).await?;
        let mut scan = self.connection.ledger.scan(0).take(batches as usize);
        while let Some(batch) = scan.try_next().await? {
            let insert = move || {
                let mut spent = Vec::new();
                batch.items().for_each(|item| spent.extend(item.spent()));
                set.insert(&spent).map(|()| set)
            };
            set = off_thread(insert).await?;
        }
        Ok(set)
    }
}

fn ask(auditor: &str, note: &Nullifier, frozen: &RollupState) -> Result<AbsenceProof, String> {
    let (url, began) =
        (format!("{}/unspent/{note}", auditor.trim_end_matches('/')), Instant::now());
    let fetch = || {
        let request = ureq::get(&url).config().timeout_global(Some(AUDITOR_PATIENCE)).build();
        request.call()?.body_mut().with_config().limit(PROOF_BYTES_MAX).read_to_vec()
    };
    let answer = loop {
        match fetch() {
            Err(ureq::Error::StatusCode(429 | 503)) if began.elapsed() < AUDITOR_PATIENCE => {
                std::thread::sleep(AUDITOR_PAUSE)
            }
            answer => break answer.map_err(|error| error.to_string())?,
        }
    };
    let is_true =
        |proof: &AbsenceProof| proof.shows_absent(note, &frozen.nullifier_root, frozen.nullifiers);
    borsh::from_slice(&answer).ok().filter(is_true).ok_or_else(|| "its proof is false".into())
}
