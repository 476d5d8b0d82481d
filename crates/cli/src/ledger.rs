//! `veil ledger`: looks at, reorganizes, configures, exports and imports the base ledger, and funds the operator.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use serde_json::json;
use veil_api::ledger::{Fate, LedgerClient, LedgerStatus, ReorgReport, SettingsChange};
use veil_chain::{Block, Call, export};
use veil_disk::durable;
use veil_ledger::Imported;
use veil_protocol::{Asset, Height, RulesVersion, SigningKey, Slot};
use veil_wallet::Rollup;

use crate::cluster::{ClusterDir, ensure_none_misses_blocks};
use crate::node::{self, NodeConfig};
use crate::{Output, Target};

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the head, the final block and the settings.
    Status,
    /// Undo the latest blocks, and put as many others in their place.
    Reorg {
        /// How many blocks: 1, 2 or 3.
        #[arg(long, value_name = "N")]
        depth: u8,
        /// What becomes of their transactions.
        #[arg(long, value_enum, default_value_t = Transactions::Mixed)]
        transactions: Transactions,
        #[command(flatten)]
        admin: Admin,
    },
    /// Change the ledger's settings while it runs.
    Set {
        #[command(flatten)]
        change: Change,
        #[command(flatten)]
        admin: Admin,
    },
    /// Pay fee tokens from the faucet into the operator's account, which pays for its posts.
    Fund {
        /// In FEE, such as 5000.
        amount: String,
    },
    /// Write genesis and every final block to a file, for `veil audit --file`.
    Export {
        /// The file to write. It appears only once it is whole.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Load an export's final blocks into a stopped replica that has lost them. Run it on that machine.
    Import {
        /// What `veil ledger export` wrote. Every block that is new is checked.
        #[arg(long, value_name = "FILE")]
        file: PathBuf,
        /// The replica's node.toml. Its data may be a backup, or empty.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

#[derive(clap::Args)]
struct Admin {
    /// The ledger's admin key. The default is the one in the cluster's directory.
    #[arg(long, value_name = "FILE")]
    admin_key: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Transactions {
    /// All are lost, and have to be sent again.
    Drop,
    /// All go into the new blocks as they were.
    Keep,
    /// All are kept, in another order and perhaps a block later.
    Reorder,
    /// A third are dropped, and the rest reordered.
    Mixed,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Change {
    /// The largest transaction, from 4096 to 2097152.
    #[arg(long, value_name = "N")]
    max_post_bytes: Option<u32>,
    /// The capacity of a block, from the largest transaction to 268435456.
    #[arg(long, value_name = "N")]
    max_block_bytes: Option<u32>,
    /// The chance of a reorg before each block, from 0 to 1.
    #[arg(long, value_name = "P")]
    reorg_rate: Option<f64>,
    /// Decides which blocks those reorgs hit, and what they drop.
    #[arg(long, value_name = "K")]
    reorg_seed: Option<u64>,
    /// Stop or resume making blocks.
    #[arg(long, value_name = "true|false")]
    stalled: Option<bool>,
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let connect = || anyhow::Ok(LedgerClient::new(&self.target.ledger_urls()?, None)?);
        match self.action {
            Action::Status => print_status(output, &connect()?.status().await?),
            Action::Reorg { depth, transactions, admin } => {
                let (ledger, key) = (connect()?, admin.key(&self.target)?);
                print_reorg(output, ledger.reorg(&key, depth, transactions.into()).await?)
            }
            Action::Set { change, admin } => {
                let ledger = connect()?;
                print_status(output, &ledger.set(&admin.key(&self.target)?, change.into()).await?)
            }
            Action::Fund { amount } => {
                let ledger = connect()?;
                fund_operator(&ledger, &amount).await?;
                print_status(output, &ledger.status().await?)
            }
            Action::Export { out } => {
                let context = || format!("cannot export to {}", out.display());
                let blocks =
                    export_to(&connect()?, &out, &self.target).await.with_context(context)?;
                let text = format!("wrote genesis and {blocks} final blocks to {}", out.display());
                output.print(&json!({ "file": out, "blocks": blocks }), text)
            }
            Action::Import { file, config } => import(&file, &config, output).await,
        }
    }
}

impl Admin {
    fn key(self, target: &Target) -> anyhow::Result<SigningKey> {
        let path = self.admin_key.map_or_else(|| target.admin_key_path(), Ok)?;
        Ok(SigningKey::from_bytes(&*veil_rpc::keyfile::read(&path)?))
    }
}

impl From<Transactions> for Fate {
    fn from(transactions: Transactions) -> Self {
        match transactions {
            Transactions::Drop => Self::Drop,
            Transactions::Keep => Self::Keep,
            Transactions::Reorder => Self::Reorder,
            Transactions::Mixed => Self::Mixed,
        }
    }
}

impl From<Change> for SettingsChange {
    fn from(change: Change) -> Self {
        let Change { max_post_bytes, max_block_bytes, reorg_rate, reorg_seed, stalled } = change;
        Self { max_post_bytes, max_block_bytes, reorg_rate, reorg_seed, stalled }
    }
}

/// Needs no receipt, because an operator without funds gives none. Returns once the payment is final.
async fn fund_operator(ledger: &LedgerClient, amount: &str) -> anyhow::Result<()> {
    let rollup = Rollup::new(ledger.genesis().await?);
    let funds = rollup.funds(amount, rollup.symbol(Asset::FEE))?;
    let to = ledger.status().await?.operator;
    let payment = Call::Transfer { to, asset: funds.asset, amount: funds.amount.into() };
    pay_from_faucet(ledger, funds, payment).await
}

/// Makes `payment` from a new account, to which the faucet gives `funds`.
pub(crate) async fn pay_from_faucet(
    ledger: &LedgerClient,
    funds: Slot,
    payment: Call,
) -> anyhow::Result<()> {
    let paid = ledger.commit_from_faucet(vec![(funds.asset, funds.amount)], payment).await?;
    paid.context("the ledger refused the payment")?;
    Ok(())
}

/// Returns the number of blocks.
async fn export_to(ledger: &LedgerClient, out: &Path, target: &Target) -> anyhow::Result<Height> {
    // Renaming over a device or a pipe would replace it.
    ensure!(out.is_file() || !out.exists(), "it is not a regular file; name one that is");
    // Two exports to one file may overlap, as when a timer starts them.
    let draft = out.with_added_extension(format!("{:08x}.partial", rand::random::<u32>()));
    let written = async {
        let blocks = write_export(ledger, &draft).await?;
        if out.exists() {
            ensure_ledger_has(ledger, out).await?;
            if let Some(dir) = &target.cluster {
                ensure_none_misses_blocks(&ClusterDir::open(dir)?).await?;
            }
        }
        Ok(blocks)
    };
    let written = written.await;
    match written {
        Ok(_) => durable::rename(&draft, out)?,
        Err(_) => durable::remove(&draft)?,
    }
    written
}

/// The export at `path` may be the only copy of final blocks that the ledger has lost. What cannot be read of it,
/// or is of another chain, does not count.
async fn ensure_ledger_has(ledger: &LedgerClient, path: &Path) -> anyhow::Result<()> {
    let file = BufReader::new(File::open(path).map_err(durable::at(path))?);
    let Ok((genesis, blocks)) = export::Reader::new(file) else { return Ok(()) };
    let Some(Block { header, .. }) = blocks.map_while(Result::ok).last() else { return Ok(()) };
    let height = header.height;
    ensure!(
        genesis != ledger.genesis().await? || ledger.header(height).await? == Some(header),
        "it has final block {height}, which this ledger lacks, or its end is damaged, so it was left as \
         it is; import it, or name a new file"
    );
    Ok(())
}

async fn write_export(ledger: &LedgerClient, path: &Path) -> anyhow::Result<Height> {
    let genesis = ledger.genesis().await?;
    warn_without_floors(ledger).await?;
    let mut writer = export::Writer::new(BufWriter::new(File::create(path)?), &genesis)?;
    // Release 0.5.0 neither serves nor reads them, and cannot follow a chain with the sixth rules.
    let has_refusals = ledger.status().await?.charter.version() >= RulesVersion::Sixth;
    // They come first, so that the blocks show each nonce or decree that ends one meanwhile.
    let refusals = if has_refusals { ledger.refusals().await? } else { Vec::new() };
    let (mut blocks, mut height) = (ledger.blocks(1), 0);
    while let Some(block) = blocks.try_next().await? {
        writer.write(&block)?;
        height = block.header.height;
    }
    writer.write_refusals(&refusals)?;
    writer.finish()?.get_ref().sync_all()?;
    Ok(height)
}

/// Backups and exports lack the ledger's later refusals, and only a floor makes up for that (rule T7).
pub(crate) async fn warn_without_floors(ledger: &LedgerClient) -> anyhow::Result<()> {
    if ledger.status().await?.charter.version() < RulesVersion::Seventh {
        notice!(
            "warning: this chain lacks the seventh rules, so a ledger transaction that was refused \
             after a backup and an export can be paid once those are restored; run `veil operator upgrade`"
        );
    }
    Ok(())
}

async fn import(file: &Path, config: &Path, output: Output) -> anyhow::Result<()> {
    let export = BufReader::new(File::open(file).map_err(durable::at(file))?);
    let (NodeConfig::Ledger(mut replica), folder) = node::load(config)? else {
        bail!("{} is not a ledger replica's; name one that is", config.display());
    };
    std::env::set_current_dir(folder)?;
    replica.replication.roster_copy = Some(node::ROSTER_COPY.into());
    let imported = veil_ledger::import(replica, export).await.context("nothing was imported")?;
    let Imported { before, after, is_changed, is_alone } = imported;
    let next_step = match is_alone {
        true => "Start it.",
        false => {
            "Start it, start the other ledger replicas on empty data directories, and run \
             `veil cluster trust-disk` on this one."
        }
    };
    let text = match after - before {
        0 if is_changed => {
            format!("The replica has {after} final blocks, and the export adds none. {next_step}")
        }
        0 => format!("The replica has {after} final blocks, and the export adds none."),
        _ => format!("Imported final blocks {} to {after}. {next_step}", before + 1),
    };
    output.print(&json!({ "imported": after - before, "final_height": after }), text)
}

fn print_reorg(output: Output, report: ReorgReport) -> anyhow::Result<()> {
    let ReorgReport { blocks, height, undone, included_again } = report;
    output.print(
        &json!({ "blocks": blocks, "height": height, "undone": undone, "included_again": included_again }),
        format!(
            "replaced {blocks} blocks up to height {height}; \
             {included_again} of their {undone} transactions are in the new ones"
        ),
    )
}

fn print_status(output: Output, status: &LedgerStatus) -> anyhow::Result<()> {
    let LedgerStatus { head, finalized, settings, .. } = status;
    // A freeze empties the inbox, and no batch consumes those entries.
    let inbox_waiting = if head.frozen { 0 } else { head.inbox_entries - head.rollup.inbox_cursor };
    let fields = [
        ("height", json!(head.height)),
        ("final_height", json!(finalized.height)),
        ("included_batches", json!(head.rollup.batches)),
        ("final_batches", json!(finalized.rollup.batches)),
        ("inbox_waiting", json!(inbox_waiting)),
        ("bond", json!(head.bond)),
        ("operator_funds", json!(u64::try_from(status.operator_funds).unwrap_or(u64::MAX))),
        ("frozen", json!(head.frozen)),
        ("reorgs", json!(status.reorgs)),
        ("max_post_bytes", json!(settings.limits.max_post_bytes)),
        ("max_block_bytes", json!(settings.limits.max_block_bytes)),
        ("reorg_rate", json!(settings.reorg_rate)),
        ("reorg_seed", json!(settings.reorg_seed)),
        ("stalled", json!(settings.stalled)),
    ];
    let lines =
        fields.each_ref().map(|(name, value)| format!("{:<18}{value}", name.replace('_', " ")));
    let object = serde_json::Map::from_iter(fields.map(|(name, value)| (name.to_owned(), value)));
    output.print(&object, lines.join("\n"))
}
