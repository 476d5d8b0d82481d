//! Keeps a node's list of revoked certificates in step with the charter.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use veil_api::ledger::{LedgerClient, LedgerStatus, trust_in};
use veil_protocol::Charter;
use veil_rpc::Identity;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(crate) async fn follow(
    ledger: LedgerClient,
    identity: Identity,
    latest: watch::Sender<Option<Arc<Charter>>>,
    statuses: watch::Sender<Option<LedgerStatus>>,
) -> Infallible {
    let (mut seen, mut adopted): (Option<LedgerStatus>, _) = (None, 0);
    loop {
        let status = match &seen {
            Some(seen) => ledger.next_status(seen).await,
            None => ledger.status().await,
        };
        seen = status.ok();
        let charter = seen.as_ref().map(|status| &status.charter);
        if charter.is_some() {
            latest.send_replace(charter.cloned());
            statuses.send_replace(seen.clone());
        }
        match charter {
            None => tokio::time::sleep(RETRY_PAUSE).await,
            Some(charter) if charter.revision > adopted => {
                let (own, trust) = (identity.clone(), trust_in(charter));
                match veil_host::blocking(move || own.adopt(&trust)).await {
                    Ok(Ok(())) => adopted = charter.revision,
                    Ok(Err(error)) => {
                        tracing::error!("revoked certificates may still work: {error}")
                    }
                    Err(crash) => tracing::error!("{crash}"),
                }
            }
            Some(_) => {}
        }
    }
}
