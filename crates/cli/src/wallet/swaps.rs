//! Direct swaps: `offer`, `accept` and `revoke`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use veil_disk::durable;
use veil_wallet::{Effect, Invoice, OfferRequest, Request, RevokeRequest, Rollup, Swap, Wallet};
use veil_wallet_api::terms::{USUAL_OFFER_LIFETIME, lifetime_ms, revocation};

use super::Session;
use super::outcome::{self, Ended, Naming};
use super::passed_files::{self, is_blank};

#[derive(clap::Args)]
pub struct Offer {
    /// What this wallet gives.
    #[arg(long, value_names = ["AMOUNT", "ASSET"], required = true, action = clap::ArgAction::Set, allow_negative_numbers = true)]
    give: Vec<String>,
    /// What it gets in return.
    #[arg(long, value_names = ["AMOUNT", "ASSET"], required = true, action = clap::ArgAction::Set, allow_negative_numbers = true)]
    get: Vec<String>,
    /// Where to write the offer. Anyone who has the file can accept it.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long the offer stays open.
    #[arg(long, value_name = "DURATION", default_value = USUAL_OFFER_LIFETIME, value_parser = lifetime_ms)]
    expires: u64,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Accept {
    /// A file that `veil wallet offer` wrote.
    file: PathBuf,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The file of an offer or an invoice. Without one, every open offer is revoked.
    file: Option<PathBuf>,
    /// Make every offer and order that the phrase ever signed unusable, on whatever device. It
    /// spends every note, for one fee for each two.
    #[arg(long, conflicts_with = "file")]
    all: bool,
    #[command(flatten)]
    naming: Naming,
}

impl Offer {
    pub async fn run(self, session: &Session) -> Ended {
        let unstarted = |cause| self.naming.unstarted(session, "offer", cause);
        let path = passed_files::out_path(&self.out).map_err(unstarted)?;
        let mut wallet = self.naming.open(session, "offer").await?;
        let funds = |words: &[String]| wallet.rollup().funds(&words[0], &words[1]);
        let swap = Swap {
            give: funds(&self.give).context("--give")?,
            get: funds(&self.get).context("--get")?,
        };
        let label = path.to_string_lossy().into();
        let request = Request::Offer(OfferRequest { swap, lifetime_ms: self.expires, label });
        let command = self.naming.command(request, false);
        let is_free = match is_free(&path, &mut wallet).await {
            // A saved outcome must not wait for the operator's word on the file.
            Err(_) if wallet.is_rerun(&command).unwrap_or(false) => false,
            is_free => is_free.map_err(unstarted)?,
        };
        if !is_free && !wallet.has_begun_offer(&command).await.map_err(|it| unstarted(it.into()))? {
            return Err(self.occupied().into());
        }

        let (rollup, out) = (wallet.rollup().clone(), self.out.display());
        // A rebuild may have given up the note of the request's first offer, which the next then replaces.
        let saved = wallet.saved_offer(&command).map_err(|it| unstarted(it.into()))?;
        let first = saved.filter(|it| read_offer(&path, &rollup).is_ok_and(|held| held == *it));
        let write = |effect: &Effect, text: &mut String| {
            let Effect::Offered(offer) = effect else { return Ok(()) };
            if is_free || first.as_ref().is_some_and(|first| !is_the_same(first, offer)) {
                let written = durable::write(&path, offer.to_text(&rollup).as_bytes());
                written.context("the offer is made, but its file cannot be written")?;
            } else if !read_offer(&path, &rollup).is_ok_and(|held| is_the_same(&held, offer)) {
                ensure!(self.naming.request_id.is_some(), self.occupied());
                *text += &format!(
                    " {out} now holds something else. It was:\n{}",
                    offer.to_text(&rollup)
                );
                return Ok(());
            }
            *text += &format!(" Send {out} to the taker.");
            Ok(())
        };
        outcome::run_and(session, &mut wallet, command, write).await
    }

    fn occupied(&self) -> anyhow::Error {
        anyhow!(
            "{} holds an offer that may still be open, or something that is no offer; move it \
             away, or give another --out",
            self.out.display()
        )
    }
}

impl Accept {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "accept").await?;
        let offer = read_offer(&self.file, wallet.rollup());
        let offer = offer.map_err(|cause| self.naming.unstarted(session, "accept", cause))?;
        outcome::run(
            session,
            &mut wallet,
            self.naming.command(Request::Accept(offer.into()), false),
        )
        .await
    }
}

impl Revoke {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "revoke").await?;
        let unstarted = |cause| self.naming.unstarted(session, "revoke", cause);
        let request = match &self.file {
            Some(file) => passed_files::read(file, "file")
                .and_then(|text| {
                    revocation(&text, wallet.rollup()).with_context(|| file.display().to_string())
                })
                .map_err(unstarted)?,
            None if self.all => Request::Revoke(RevokeRequest::Everything),
            None => Request::Revoke(RevokeRequest::Offers),
        };
        outcome::run(session, &mut wallet, self.naming.command(request, false)).await
    }
}

/// Two folders that run one request sign the same swap on one note.
fn is_the_same(one: &veil_wallet::Offer, other: &veil_wallet::Offer) -> bool {
    (one.nullifier, one.swap) == (other.nullifier, other.swap)
}

/// Whether writing to `path` would lose nothing: it is empty, or holds an offer that has ended.
async fn is_free(path: &Path, wallet: &mut Wallet) -> anyhow::Result<bool> {
    if is_blank(path)? {
        return Ok(true);
    }
    let Ok(offer) = read_offer(path, wallet.rollup()) else { return Ok(false) };
    Ok(!wallet.is_open(&offer).await?)
}

fn read_offer(path: &Path, rollup: &Rollup) -> anyhow::Result<veil_wallet::Offer> {
    let text = passed_files::read(path, "offer")?;
    ensure!(
        Invoice::from_text(&text, rollup).is_err(),
        "this is an invoice, not an offer; pay it with `veil wallet pay`"
    );
    veil_wallet::Offer::from_text(&text, rollup).with_context(|| path.display().to_string())
}
