//! Private payments: `invoice` and `pay`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use veil_disk::durable;
use veil_wallet::{Effect, InvoiceRequest, Request, Rollup, Wallet};
use veil_wallet_api::terms::{USUAL_INVOICE_LIFETIME, lifetime_ms};

use super::Session;
use super::outcome::{self, Ended, Naming};
use super::passed_files::{self, is_blank};

#[derive(clap::Args)]
pub struct Invoice {
    /// How much to ask for.
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// The token's symbol.
    asset: String,
    /// Where to write the invoice. Anyone who has the file can pay it, once.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long the invoice stays open.
    #[arg(long, value_name = "DURATION", default_value = USUAL_INVOICE_LIFETIME, value_parser = lifetime_ms)]
    expires: u64,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Pay {
    /// A file that `veil wallet invoice` wrote, or a message that holds its text.
    file: PathBuf,
    #[command(flatten)]
    naming: Naming,
}

impl Invoice {
    pub async fn run(self, session: &Session) -> Ended {
        let unstarted = |cause| self.naming.unstarted(session, "invoice", cause);
        let path = passed_files::out_path(&self.out).map_err(unstarted)?;
        let mut wallet = self.naming.open(session, "invoice").await?;
        let funds =
            wallet.rollup().funds(&self.amount, &self.asset).map_err(anyhow::Error::from)?;
        let label = path.to_string_lossy().into();
        let request = Request::Invoice(InvoiceRequest { funds, lifetime_ms: self.expires, label });
        let command = self.naming.command(request, false);
        let is_free = match is_free(&path, &mut wallet).await {
            // A saved outcome must not wait for the operator's word on the file.
            Err(_) if wallet.is_rerun(&command).unwrap_or(false) => false,
            is_free => is_free.map_err(unstarted)?,
        };
        if !is_free && !wallet.is_rerun(&command).map_err(|it| unstarted(it.into()))? {
            return Err(self.occupied().into());
        }

        let rollup = wallet.rollup().clone();
        let out = self.out.display();
        let write = |effect: &Effect, text: &mut String| {
            let Effect::Invoiced(invoice) = effect else { return Ok(()) };
            let file = invoice.to_text(&rollup);
            if is_free {
                let written = durable::write(&path, file.as_bytes());
                written.context("the invoice is issued, but its file cannot be written")?;
            } else if !read_invoice(&path, &rollup).is_ok_and(|held| held == **invoice) {
                ensure!(self.naming.request_id.is_some(), self.occupied());
                *text += &format!(" {out} now holds something else. It was:\n{file}");
                return Ok(());
            }
            *text += &format!(" Send {out} to the payer.");
            Ok(())
        };
        outcome::run_and(session, &mut wallet, command, write).await
    }

    fn occupied(&self) -> anyhow::Error {
        anyhow!(
            "{} holds an invoice that is still open, or something that is no invoice; move it \
             away, or give another --out",
            self.out.display()
        )
    }
}

impl Pay {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "pay").await?;
        let invoice = read_invoice(&self.file, wallet.rollup());
        let invoice = invoice.map_err(|cause| self.naming.unstarted(session, "pay", cause))?;
        let command = self.naming.command(Request::Pay(invoice.into()), false);
        outcome::run(session, &mut wallet, command).await
    }
}

/// Whether writing to `path` would lose nothing: it is empty, or holds an invoice that has ended.
async fn is_free(path: &Path, wallet: &mut Wallet) -> anyhow::Result<bool> {
    if is_blank(path)? {
        return Ok(true);
    }
    let Ok(invoice) = read_invoice(path, wallet.rollup()) else { return Ok(false) };
    Ok(!wallet.is_payable(&invoice).await?)
}

pub fn read_invoice(path: &Path, rollup: &Rollup) -> anyhow::Result<veil_wallet::Invoice> {
    let text = passed_files::read(path, "invoice")?;
    veil_wallet::Invoice::from_text(&text, rollup).with_context(|| path.display().to_string())
}
