//! `veil cluster restore`: brings a lost cluster back from a backup and its keys.
//!
//! It first checks everything, then writes the nodes' folders, and last sees the running nodes through to
//! trading. A run that is interrupted is finished by the next.

mod folders;
mod markets;
mod opening;
mod outdated;

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use veil_backup::{Backup, Files, Moment, ORDERS_ERA, Place};
use veil_chain::{Call, Decree, export};
use veil_disk::durable;
use veil_protocol::{Encoded, Height};

use self::outdated::outdated_files;
use super::backup::{LISTED_TOKENS, SHARED_FILES, backup_keys, time_of};
use super::dir::{ClusterDir, GENESIS, KEYS, MANIFEST, RESTORED};
use super::hosts;
use super::key_marks::{self, KEY_HASH};
use super::market_rules::MARKET_RULES;
use crate::node::CONFIG;
use crate::{Output, settings};

const GIVEN_UP: &str = "\
Every later trade, deposit and withdrawal is undone, even if it had a receipt or was final, and so is every
later change by the governor. Every open order ends. A wallet that saw later final blocks refuses to go on,
so its owner must restore it from its phrase. Each receipt that is given up can be challenged, which costs
part of the bond.
If the cluster's own disks survive, start it on those instead. If you have a later export, add --export FILE.";

#[derive(clap::Args)]
pub struct Restore {
    /// The folder or s3:// address that `veil cluster backup` wrote to.
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// New machines, listed as for `veil cluster init` [default: the same as before].
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// What `veil ledger export` wrote. Its final blocks are kept too, if it has more than the backup.
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Restore even if a key that was in use is lost. Trading may then not resume.
    #[arg(long)]
    without_keys: bool,
    /// Go ahead, and start a local cluster. Without this, nothing is changed.
    #[arg(long)]
    yes: bool,
}

impl Restore {
    /// A local cluster's nodes are started with the program `veil`.
    pub async fn run(&self, dir: &Path, veil: &Path, output: Output) -> anyhow::Result<()> {
        let keys = backup_keys(dir)
            .context("a backup holds no keys, so the cluster's own must be in its directory")?;
        let unusable = || format!("nothing was restored from {}", self.from);
        let backup = Backup::open(Place::new(&self.from)?, keys).await.with_context(unusable)?;
        let (moment, files) = (backup.moment(), backup.files().await.with_context(unusable)?);
        let mut cluster = directory(dir, &files)?;
        ensure!(
            files.keys().all(|name| is_backed_up(name))
                && cluster.nodes().iter().all(|node| is_plain(&node.name)),
            "{}: it names a file or a node that no cluster has, so it may be forged",
            unusable()
        );
        let _lock = cluster.lock_keys()?;
        let exported = self.export.as_deref().map(|file| {
            read_export(file, &moment, &files).with_context(|| format!("in {}", file.display()))
        });
        let (exported, decrees) = exported.transpose()?.unwrap_or_default();
        let final_height = exported.max(moment.final_height);

        let hosts = self.hosts.as_deref().map(crate::pasted::read_file).transpose()?;
        let mark =
            format!("{} {final_height}\n{}", time_of(&moment), hosts.unwrap_or_default().as_str());
        let mark_path = cluster.path().join(RESTORED);
        let running = opening::running_nodes(&cluster).await?;
        let is_written = std::fs::read_to_string(&mark_path).is_ok_and(|found| found == mark)
            && (!running.is_empty() || folders::are_filled(&cluster)?);
        if !is_written {
            let placements = self.hosts.as_deref().map(hosts::read_new).transpose()?;
            if !self.without_keys {
                key_marks::ensure_held(&cluster, &files, &decrees).with_context(unusable)?;
            }
            backup.check().await.with_context(unusable)?;
            self.announce(&moment, final_height);
            let kept = placements.as_deref().map(|nodes| folders::exchanges_among(nodes).len());
            for exchange in cluster.exchanges().skip(kept.unwrap_or(usize::MAX)) {
                notice!(
                    "warning: the new hosts have no exchange in place of {}, so its markets get other homes",
                    exchange.name
                );
            }
            let outdated = outdated_files(&cluster, &files, &moment)?;
            ensure!(
                running.is_empty(),
                "nothing was restored, as these nodes are running: {}",
                running.join(", ")
            );
            folders::ensure_empty(&cluster)?;
            self.ensure_confirmed()?;
            durable::remove(&mark_path)?;
            outdated
                .iter()
                .try_for_each(|(name, saved)| durable::write(&cluster.path().join(name), saved))?;
            if self.without_keys {
                key_marks::stand_in_for_lost_files(&cluster)?;
            }
            folders::prepare(&mut cluster, &files, placements)?;
            markets::hand_rules(&cluster, &files, &moment, &decrees)?;
            let export = self.export.as_deref().filter(|_| final_height > moment.final_height);
            folders::fill(&cluster, &backup, export).await?;
            durable::write(&mark_path, mark.as_bytes())?;
        }
        self.ensure_confirmed()?;
        folders::release(&cluster)?;

        let mut report = json!({
            "restored": true,
            "time": time_of(&moment),
            "final_height": final_height,
            "nodes": cluster.nodes(),
            "status": null,
        });
        if !cluster.is_local() && running.is_empty() {
            let text = format!(
                "Copy each node's folder from {} to its host, in place of any that is there, and run \
                 `veil node --config FOLDER/node.toml`. Then run this command again.",
                cluster.path().display()
            );
            return output.print(&report, text);
        }
        let status = opening::open_for_trading(&cluster, veil).await?;
        folders::delete_shipped_data(&cluster, &status)?;
        durable::remove(&mark_path)?;
        report["status"] = json!(status);
        output.print(&report, format!("The cluster is restored.\n\n{status}"))
    }

    fn announce(&self, moment: &Moment, final_height: Height) {
        notice!(
            "The backup is whole. It holds the cluster as of {}, with {} final blocks, {} final \
             batches and every receipt given until then.",
            time_of(moment),
            moment.final_height,
            moment.final_batches
        );
        if self.export.is_some() {
            notice!("The export adds {} final blocks.", final_height - moment.final_height);
        }
        notice!("A restore gives up all that came after that.\n{GIVEN_UP}");
    }

    fn ensure_confirmed(&self) -> anyhow::Result<()> {
        ensure!(self.yes, "nothing was changed; to go ahead, add --yes");
        Ok(())
    }
}

/// The directory's own list of nodes counts, as its keys go with that. The backup's stands in for a lost one.
fn directory(dir: &Path, files: &Files) -> anyhow::Result<ClusterDir> {
    let saved = files.get(MANIFEST).context("the backup has no list of nodes")?;
    if !ClusterDir::exists(dir) {
        let manifest = settings::from_text(&crate::pasted::read_text(&saved[..])?)?;
        return ClusterDir::new(dir, manifest);
    }
    ClusterDir::open(dir)
}

/// Whether a real backup can have a file of this name. A thief of the data key could forge one with others.
fn is_backed_up(name: &str) -> bool {
    match name.split_once('/') {
        None => SHARED_FILES.contains(&name) || [LISTED_TOKENS, ORDERS_ERA].contains(&name),
        Some((KEYS, file)) => file == MARKET_RULES || (is_plain(file) && file.ends_with(KEY_HASH)),
        Some((node, file)) => is_plain(node) && file == CONFIG,
    }
}

/// Whether `name` is that of an entry in a folder, and leads nowhere else.
fn is_plain(name: &str) -> bool {
    Path::new(name).file_name().is_some_and(|last| last == name)
}

/// Returns the export's last height, and its decrees since the backup. Its import checks the proofs.
fn read_export(
    file: &Path,
    moment: &Moment,
    files: &Files,
) -> anyhow::Result<(Height, Vec<Decree>)> {
    let (genesis, blocks) = export::Reader::new(BufReader::new(File::open(file)?))?;
    ensure!(files.get(GENESIS) == Some(&genesis.encode()), "the export is of another chain");
    let (mut height, mut decrees) = (0, Vec::new());
    for block in blocks {
        let block = block?;
        let header = &block.header;
        height = header.height;
        ensure!(
            height != moment.final_height || header.hash().0 == moment.final_hash,
            "the export and the backup have different final blocks at height {height}"
        );
        for transaction in block.transactions.iter().filter(|_| height > moment.final_height) {
            if let Call::Decree(signed) = transaction.call() {
                decrees.push(signed.decree.clone());
            }
        }
    }
    Ok((height, decrees))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_can_name_no_key_and_nothing_outside_the_directory() {
        for name in ["cluster.toml", "genesis.bin", "sequencer-0/node.toml"] {
            assert!(is_backed_up(name), "{name}");
        }
        let outside = ["/etc/passwd", "../cluster.toml", "../node.toml", "a/../../node.toml"];
        for name in outside.into_iter().chain(["keys/governor.key", ".bashrc", ""]) {
            assert!(!is_backed_up(name), "{name}");
        }
    }
}
