//! A moved replica revokes the certificates of its earlier machines.
//!
//! `veil cluster replace` leaves the governor's decrees in the new folder. The replica sends them once it
//! has caught up. Until then its move may yet be undone, or have been, and the old machine be needed.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio_util::sync::CancellationToken;
use veil_api::ledger::LedgerClient;
use veil_chain::{Call, Decree, SignedDecree};
use veil_disk::durable;
use veil_protocol::{Charter, Encoded, Format};
use veil_rpc::{Fingerprint, Identity, NodeUrl};

const RETRY: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Predecessors(pub Vec<SignedDecree>);

impl Encoded for Predecessors {
    const FORMAT: Format = Format { name: "list of predecessors", version: 1, bytes_max: 1 << 20 };
}

impl Predecessors {
    pub fn read(identity: &Identity) -> anyhow::Result<Self> {
        let path = path(identity);
        if !path.exists() {
            return Ok(Self::default());
        }
        Self::decode(&std::fs::read(&path)?).with_context(|| format!("in {}", path.display()))
    }

    pub fn write(&self, identity: &Identity) -> anyhow::Result<()> {
        Ok(durable::write(&path(identity), &self.encode())?)
    }

    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.0.iter().filter_map(revoked_by)
    }

    /// Those that `charter` lacks. A `replace` that was interrupted may have left one for the replica's own.
    pub fn due(self, identity: &Identity, charter: &Charter) -> anyhow::Result<Vec<SignedDecree>> {
        let own = identity.fingerprint()?;
        let is_due = |it: Fingerprint| it != own && !charter.revoked_certificates.contains(&it);
        Ok(self.0.into_iter().filter(|it| revoked_by(it).is_some_and(is_due)).collect())
    }
}

/// Returns once the ledger has revoked them all. An exchange's member has no data to catch up on.
pub async fn revoke_predecessors(
    identity: Identity,
    ledgers: Vec<NodeUrl>,
    caught_up: Option<CancellationToken>,
) {
    if let Some(caught_up) = caught_up {
        caught_up.cancelled().await;
    }
    while let Err(error) = try_to_revoke(&identity, &ledgers).await {
        tracing::warn!("the certificate of this replica's old machine may still work: {error:#}");
        tokio::time::sleep(RETRY).await;
    }
}

/// Returns once the ledger has revoked this replica's own certificate. Its group then refuses it, and
/// so cannot tell it that it has moved.
pub async fn await_own_revocation(identity: Identity, ledgers: Vec<NodeUrl>) -> anyhow::Error {
    // The node itself reports URLs that are of no use.
    let Ok(ledger) = LedgerClient::new(&ledgers, None) else { return std::future::pending().await };
    let mut checked = 0;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Ok(status) = ledger.status().await else { continue };
        let revoked = &status.charter.revoked_certificates;
        if std::mem::replace(&mut checked, revoked.len()) != revoked.len()
            && identity.fingerprint().is_ok_and(|own| revoked.contains(&own))
        {
            return anyhow::anyhow!(
                "this replica's certificate is revoked, as it has moved to another machine or been removed; \
                 to bring it back here, run `veil cluster replace` with this machine's address, and \
                 copy its whole folder"
            );
        }
    }
}

async fn try_to_revoke(identity: &Identity, ledgers: &[NodeUrl]) -> anyhow::Result<()> {
    let predecessors = Predecessors::read(identity)?;
    if predecessors.0.is_empty() {
        return Ok(());
    }
    let ledger = LedgerClient::new(ledgers, None)?;
    let charter = ledger.status().await?.charter;
    for decree in predecessors.due(identity, &charter)? {
        anyhow::ensure!(
            charter.version() >= veil_protocol::RulesVersion::Fourth,
            "run `veil operator upgrade`"
        );
        let outcome = ledger.commit_anonymously(Call::Decree(decree.into())).await?;
        outcome.context("if this lasts, run `veil operator rotate-key authority`")?;
        tracing::info!("revoked the certificate of this replica's old machine");
    }
    Ok(())
}

fn revoked_by(signed: &SignedDecree) -> Option<Fingerprint> {
    if let Decree::RevokeCertificate(fingerprint) = signed.decree {
        Some(fingerprint)
    } else {
        None
    }
}

fn path(identity: &Identity) -> PathBuf {
    identity.certificate.with_file_name("predecessors")
}
