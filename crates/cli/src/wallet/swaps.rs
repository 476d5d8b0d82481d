//! Direct swaps: `offer`, `accept` and `revoke`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use veil_disk::durable;
use veil_protocol::{Asset, Receipt};
use veil_wallet::{Paid, Rollup, Swap};

use super::Session;
use super::balance::OpenOffer;
use super::session::Funds;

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
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
    expires: Duration,
}

#[derive(clap::Args)]
pub struct Accept {
    /// A file that `veil wallet offer` wrote.
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The offer's file. Without one, every open offer is revoked.
    file: Option<PathBuf>,
}

impl Offer {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        // Checked first, because making the offer costs a fee and sets funds aside.
        let folder = std::path::absolute(&self.out)?.with_file_name("");
        ensure!(
            folder.is_dir() && !self.out.is_dir(),
            "--out must name a file in a folder that exists"
        );
        ensure!(!self.expires.is_zero(), "--expires must be longer than zero");
        let mut wallet = session.open().await?;
        let funds = |words: &[String]| wallet.rollup().funds(&words[0], &words[1]);
        let swap = Swap {
            give: funds(&self.give).context("--give")?,
            get: funds(&self.get).context("--get")?,
        };

        let Paid { result: offer, receipts } = wallet.offer(swap, self.expires).await?;
        durable::write(&self.out, offer.to_text(wallet.rollup()).as_bytes())
            .context("cannot write the offer; free its funds with `veil wallet revoke`")?;
        let terms = OpenOffer::of(&wallet, &offer);
        let text = format!("Offered {terms}. Send {} to the taker.", self.out.display());
        print_paid(session, wallet.rollup(), serde_json::to_value(terms)?, text, &receipts)
    }
}

impl Accept {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        let offer = read_offer(&self.file, wallet.rollup())?;
        let accepted = wallet.accept(&offer).await?;
        if accepted.repeated {
            eprintln!("this wallet has already accepted the offer, so nothing more is paid");
        }
        let [gave, got] = [offer.swap.get, offer.swap.give].map(|f| Funds::of(wallet.rollup(), f));
        let receipt = accepted.receipt.to_string();
        let text = format!("Gave {gave} and got {got}.\nReceipt: {receipt}");
        let report =
            json!({ "gave": gave, "got": got, "receipt": receipt, "repeated": accepted.repeated });
        session.output.print(&report, text)
    }
}

impl Revoke {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        let offer = self.file.map(|file| read_offer(&file, wallet.rollup())).transpose()?;
        let Paid { result: revoked, receipts } = wallet.revoke(offer.as_ref()).await?;
        let revoked: Vec<_> = revoked.iter().map(|offer| OpenOffer::of(&wallet, offer)).collect();
        let lines: Vec<_> =
            revoked.iter().map(|o| format!("Revoked {} for {}.", o.give, o.get)).collect();
        let text = if lines.is_empty() { "No offer is open.".into() } else { lines.join("\n") };
        print_paid(session, wallet.rollup(), json!({ "revoked": revoked }), text, &receipts)
    }
}

/// Prints a result with the fee and the receipts of the moves that it took.
fn print_paid(
    session: &Session,
    rollup: &Rollup,
    mut report: Value,
    mut text: String,
    receipts: &[Receipt],
) -> anyhow::Result<()> {
    let fee = Funds::new(rollup, Asset::FEE, receipts.len() as u128 * u128::from(rollup.fee()));
    if !receipts.is_empty() {
        text += &format!("\nThat cost {fee}.");
    }
    text.extend(receipts.iter().map(|receipt| format!("\nReceipt: {receipt}")));
    report["fee"] = serde_json::to_value(fee)?;
    report["receipts"] = receipts.iter().map(ToString::to_string).collect();
    session.output.print(&report, text)
}

fn read_offer(path: &Path, rollup: &Rollup) -> anyhow::Result<veil_wallet::Offer> {
    let mut text = Vec::new();
    File::open(path)
        .and_then(|file| file.take(veil_wallet::Offer::TEXT_BYTES_MAX).read_to_end(&mut text))
        .with_context(|| format!("cannot read the offer {}", path.display()))?;
    veil_wallet::Offer::from_text(&text, rollup).with_context(|| path.display().to_string())
}
