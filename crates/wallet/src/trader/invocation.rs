//! The files that mark a command about orders as interrupted, until its outcome has been told.
//!
//! The desk knows a call by its request id. A command without one takes the name of its [`OutcomeFile`], so
//! a rerun has the same id. That name ends in its date.

use std::time::SystemTime;

use veil_desk::Wish;
use veil_disk::files;
use veil_protocol::{ChainId, hash_of};

use super::dates::{at_millis, log_time};
use crate::wallet::requests::intent::outcome_file::{
    self, OutcomeFile, Standing, UNREPORTED, request_prefix,
};
use crate::{RequestId, Untold, Vault, VaultError, Verdict};

const VERBS: [&str; 4] = ["buy", "sell", "replace", "cancel"];

/// One run of a command.
pub(super) struct Invocation {
    /// `None` if any will do.
    pub request_id: Option<String>,
    pub may_be_rerun: bool,
    /// When an interrupted run made the id up. A first run knows that its id is new, whatever any clock says.
    pub began: Option<SystemTime>,
    file: Option<OutcomeFile>,
    is_named: bool,
}

impl Invocation {
    /// A run that leaves no file.
    pub fn without_file(id: Option<&RequestId>) -> Self {
        let request_id = id.map(|id| id.as_str().into());
        Self {
            request_id,
            may_be_rerun: id.is_some(),
            began: None,
            file: None,
            is_named: id.is_some(),
        }
    }

    /// Takes over an interrupted run with the same id or terms, or begins a new one.
    pub fn begin(
        vault: &Vault,
        chain: &ChainId,
        verb: &str,
        wish: &Wish,
        id: Option<&RequestId>,
    ) -> Result<Self, VaultError> {
        // The hash of the terms is keyed, as the names of files are not encrypted.
        let terms = hash_of("veil/unreported-order", &(vault.phrase(), wish.terms()));
        let subject = id.map_or_else(|| hex::encode(&terms[..8]), id_file);
        let was_named = id.is_some() && files::exists(&vault.dir().join(&subject));
        if let Some(id) = id.filter(|_| !was_named) {
            vault.save_unlocked(&subject, id)?;
        }
        let prefix = format!("{}{subject}-", prefix_of(verb, chain));
        let run = |name: String, file, is_rerun: bool| Self {
            began: date_in(&name).filter(|_| is_rerun && id.is_none()),
            request_id: Some(id.map_or(name, |id| id.as_str().into())),
            may_be_rerun: is_rerun || was_named,
            file: Some(file),
            is_named: id.is_some(),
        };
        for name in outcome_file::names(vault.dir(), &prefix)? {
            if let Standing::Abandoned(file) = OutcomeFile::take(&vault.dir().join(&name))? {
                return Ok(run(name, file, true));
            }
        }
        let now = log_time(SystemTime::now()).millis();
        let name = format!("{prefix}{:032x}_{now}", rand::random::<u128>());
        let file = OutcomeFile::create(&vault.dir().join(&name))?;
        Ok(run(name, file, false))
    }

    /// Returns what the caller must hold until it has shown the outcome.
    pub fn end(self, verdict: Verdict) -> Untold {
        let mut file = self.file.filter(|_| verdict != Verdict::Unknown);
        if let Some(file) = file.take_if(|_| self.is_named) {
            // At worst it is listed as unfinished until it is run again.
            let _ = file.delete();
        }
        Untold(file)
    }
}

/// The verb and the request id of each interrupted command. The caller holds the folder's lock.
pub(crate) fn interrupted(
    vault: &Vault,
    chain: &ChainId,
) -> Result<Vec<(&'static str, Option<RequestId>)>, VaultError> {
    let mut found = Vec::new();
    for name in outcome_file::names(vault.dir(), UNREPORTED)? {
        for verb in VERBS {
            let rest = name.strip_prefix(&prefix_of(verb, chain));
            if let Some((subject, _)) = rest.and_then(|rest| rest.rsplit_once('-'))
                && let Standing::Abandoned(_) = OutcomeFile::take(&vault.dir().join(&name))?
            {
                found.push((verb, vault.load(subject)?));
            }
        }
    }
    Ok(found)
}

/// Whether this is the id that a run was given because its owner had named none.
pub(super) fn is_made_up(request_id: &str) -> bool {
    request_id.starts_with(UNREPORTED)
}

/// It holds the id. Its name shows a command which cannot open the folder that the id has been used.
fn id_file(id: &RequestId) -> String {
    request_prefix(id) + "order"
}

/// Those of release 0.6.0 and earlier have none.
fn date_in(name: &str) -> Option<SystemTime> {
    name.rsplit_once('_')?.1.parse().ok().map(at_millis)
}

fn prefix_of(verb: &str, chain: &ChainId) -> String {
    format!("{UNREPORTED}{verb}-order-{}-", hex::encode(&chain.0[..8]))
}
