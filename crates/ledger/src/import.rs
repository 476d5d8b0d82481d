//! Loading an export's final blocks into a stopped replica.

use std::io::{self, Read};
use std::sync::Arc;

use veil_chain::{Verifier, export};
use veil_protocol::Height;
use veil_replication::Amendment;

use crate::ledger::{Ledger, Misfit};
use crate::machine::{Machine, not_restored};
use crate::{Config, Error, archive, group_name};

/// The replica's last final block before and after an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Imported {
    pub before: Height,
    pub after: Height,
    /// Whether its data is new, though perhaps with no new block.
    pub is_changed: bool,
    /// Whether it knows of no other replica, and so goes on with no order from the operator.
    pub is_alone: bool,
}

/// Why an import changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error(transparent)]
    Replica(#[from] Error),
    #[error(transparent)]
    Export(#[from] export::Error),
    #[error("the export is of another chain")]
    OtherChain,
    #[error(transparent)]
    Misfit(#[from] Misfit),
    #[error("cannot use the replica's data: {0}")]
    Storage(#[from] io::Error),
}

/// Replays the final blocks that the replica lacks from `export`, with every proof, and keeps all of
/// them or none. Its data may be a backup, or empty. Give it a buffered source.
///
/// If that changes it, the other members of its group must start on empty directories, and this one then
/// waits for [`veil_replication::trust_disk`]. It blocks its thread on the disk and on proofs.
pub async fn import(config: Config, export: impl Read) -> Result<Imported, ImportError> {
    let genesis = Arc::new(veil_api::read_genesis(&config.genesis).map_err(Error::from)?);
    let (exported, blocks) = export::Reader::new(export)?;
    if exported.rules().chain != genesis.rules().chain {
        return Err(ImportError::OtherChain);
    }
    let (group, member) = (group_name(&genesis), config.replication.member);
    archive::Mover::open(&config.archive_dir, &config.cold, member, &group)
        .map_err(Error::ColdStorage)?;
    let verifier = Verifier::new(veil_proof::verify_posted).map_err(Error::from)?;
    let machine = Machine::new(genesis, verifier, config.archive_dir, 0);
    let shared = machine.shared();
    let amendment = Amendment::open(&config.replication, &group, machine).await;
    let amendment = amendment.map_err(Error::from)?;
    let amend = async {
        let (before, after, has_new_refusals) =
            replay(shared.ledger.write().as_mut().ok_or_else(not_restored)?, blocks)?;
        let (is_changed, is_alone) = (after > before || has_new_refusals, amendment.is_alone());
        if is_changed {
            amendment.save().await.map_err(Error::from)?;
        }
        Ok(Imported { before, after, is_changed, is_alone })
    };
    let outcome = amend.await;
    amendment.close().await;
    outcome
}

fn replay(
    ledger: &mut Ledger,
    mut blocks: export::Reader<impl Read>,
) -> Result<(Height, Height, bool), ImportError> {
    let (before, head) = (ledger.archive().height(), ledger.head().header().height);
    for block in &mut blocks {
        ledger.import(&block?)??;
    }
    let has_new_refusals = ledger.end_import(head, blocks.into_refusals())?;
    Ok((before, ledger.archive().height(), has_new_refusals))
}
