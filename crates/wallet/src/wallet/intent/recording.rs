//! Keeping refusals on the ledger, in their [registers](crate::wallet::register).
//!
//! A rebuild can give up a bar that is a move, or bring back an invoice or offer that was gone. An entry
//! outlasts that. It also needs no funds, so the refusals that earlier releases saved get theirs unasked.

use std::fs;

use veil_disk::durable;

use super::claim;
use super::{Intent, Request, RequestId};
use crate::VaultError;
use crate::wallet::register::Decision;
use crate::wallet::state::chain_tag;
use crate::wallet::{Error, Wallet};

/// It sorts after the name of every request's file.
const ALL_RECORDED: &str = "~";

impl Wallet {
    /// Whether the ledger has a refusal of the running request.
    pub(in crate::wallet) async fn is_refusal_recorded(&self) -> Result<bool, Error> {
        let id = self.intent().id.as_ref();
        let is_used = self.is_register_used(id).await?;
        match id.filter(|_| is_used) {
            Some(id) => Ok(self.register_of(id).await?.is_barred()),
            None => Ok(false),
        }
    }

    /// Records the refusal of the running request, if that is one for the operator.
    pub(super) async fn record_refusal(&self) -> Result<(), Error> {
        match self.intent() {
            Intent { id: Some(id), request, .. } if is_action(request) => self.record_bar(id).await,
            _ => Ok(()),
        }
    }

    /// Records, once, the refusals that the folder has saved. The file `recorded-` has the name of the last one.
    pub(in crate::wallet) async fn record_saved_refusals(&mut self) -> Result<(), Error> {
        let tag = chain_tag(self.rollup());
        let path = self.vault.dir().join(format!("recorded-{tag}"));
        // Recording one again does no harm.
        let last = fs::read_to_string(&path).unwrap_or_default();
        if last == ALL_RECORDED || self.is_scratch {
            return Ok(());
        }
        let reach = |name: &str| durable::write(&path, name.as_bytes()).map_err(VaultError::from);
        let mut names = claim::names(self.vault.dir(), "request-").map_err(VaultError::from)?;
        if names.is_empty() {
            return Ok(());
        }
        names.retain(|name| name.ends_with(&tag) && *name > last);
        names.sort();
        for name in names {
            let recent = self.state.intents.iter().find(|intent| intent.name == name).cloned();
            // A repeat of its id names a file that cannot be read.
            let intent = recent.or_else(|| self.saved_intent(&name).ok().flatten());
            let Some(Intent { id: Some(id), request, conclusion: Some(Err(_)), .. }) = intent
            else {
                continue;
            };
            match request {
                Request::Deposit(_) | Request::Transfer(_) => _ = self.bar_in_register(&id).await?,
                // Another folder may have made it since, and an entry would have that offer revoked.
                Request::Offer(offer) => match self.split_for(Some(&id), &offer).await {
                    Ok(Some(_)) => {}
                    Ok(None) | Err(Error::RefusedElsewhere) => self.record_bar(&id).await?,
                    Err(error) => return Err(error),
                },
                request if is_action(&request) => self.record_bar(&id).await?,
                _ => continue,
            }
            reach(&name)?;
        }
        Ok(reach(ALL_RECORDED)?)
    }

    async fn record_bar(&self, id: &RequestId) -> Result<(), Error> {
        let mut register = self.register_of(id).await?;
        if register.is_empty() { register.propose(&Decision::Bar).await } else { Ok(()) }
    }
}

/// Whether it pays by an action. Each such request looks for its payment before it reads its register.
fn is_action(request: &Request) -> bool {
    matches!(
        request,
        Request::Withdraw(_) | Request::Offer(_) | Request::Accept(_) | Request::Pay(_)
    )
}
