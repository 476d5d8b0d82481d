//! `veil cluster backup`: copies a running cluster to a folder or a bucket, once or continually.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use serde_json::json;
use tokio::sync::watch;
use veil_api::orders::DIRECTORY_FILE;
use veil_backup::{Capture, Files, Keys, Moment, Place, Source, Writer, Written};
use veil_disk::{DataKey, durable};
use veil_monitor::Monitor;
use veil_protocol::SigningKey;
use veil_rpc::{Role, keyfile};

use super::dir::{ADMIN_KEY, ClusterDir, GENESIS, KEYS, MANIFEST, RESTORED, UPGRADE};
use super::key_marks;
use super::node_files::DATA_KEY;
use super::objectors::ensure_none_misses_blocks;
use crate::node::CONFIG;
use crate::{Output, describe};

#[derive(clap::Args)]
pub struct Backup {
    /// A folder, or s3://BUCKET/PREFIX with AWS_ENDPOINT, AWS_ACCESS_KEY_ID and their like set.
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Keep the backup up to date until stopped.
    #[arg(long)]
    follow: bool,
    /// The pause between two backups [default: 2s].
    #[arg(long, value_parser = veil_wallet_api::times::duration, value_name = "DURATION", requires = "follow")]
    every: Option<Duration>,
    /// Serve health checks and metrics here.
    #[arg(long, value_name = "IP:PORT", requires = "follow")]
    monitor: Option<SocketAddr>,
    /// The addresses that may read the metrics, beside 127.0.0.1.
    #[arg(long, value_name = "IP", value_delimiter = ',', requires = "monitor")]
    scrapers: Vec<IpAddr>,
    /// First read all that the place holds, and copy again whatever is damaged.
    #[arg(long)]
    check: bool,
}

const PAUSE: Duration = Duration::from_secs(2);

/// What lasts from one backup to the next, until one fails.
struct Session {
    writer: Writer,
    source: Source,
}

impl Backup {
    pub async fn run(&self, cluster: &ClusterDir, output: Output) -> anyhow::Result<()> {
        let mut session = None;
        let mut written = self.write(cluster, &mut session, None).await?;
        if self.follow {
            notice!("{}\nFollowing the cluster", self.summary(&written));
            written = self.follow(cluster, session, written).await?;
        }
        let Written { moment, new_bytes, total_bytes, .. } = written;
        let report = json!({
            "place": self.to,
            "time": time_of(&moment),
            "final_height": moment.final_height,
            "final_batches": moment.final_batches,
            "new_bytes": new_bytes,
            "total_bytes": total_bytes,
        });
        output.print(&report, self.summary(&written))?;
        match shortfall(&written) {
            Some(shortfall) if !self.follow => Err(anyhow!(shortfall)),
            _ => Ok(()),
        }
    }

    /// A failure does not end it, as the cluster or the place may come back. Returns the last backup.
    async fn follow(
        &self,
        cluster: &ClusterDir,
        mut session: Option<Session>,
        first: Written,
    ) -> anyhow::Result<Written> {
        let stop = crate::signal::on_interrupt()?;
        let trouble = watch::Sender::new(shortfall(&first));
        trouble.borrow().iter().for_each(|cause| notice!("warning: {cause}"));
        let latest = watch::Sender::new(first);
        let mut config = self.monitor.map(veil_monitor::Config::new);
        config.iter_mut().for_each(|config| config.scrapers.extend(&self.scrapers));
        let monitor = Monitor::start(config, &stop);
        report_to(&monitor, latest.subscribe(), trouble.subscribe());
        let following = async {
            loop {
                tokio::time::sleep(self.every.unwrap_or(PAUSE)).await;
                let last = latest.borrow().number;
                let written = self.write(cluster, &mut session, Some(last)).await;
                let failure = written.as_ref().map_or_else(|it| Some(describe(it)), shortfall);
                if let Ok(written) = written {
                    latest.send_replace(written);
                }
                if trouble.send_replace(failure.clone()) != failure {
                    match failure {
                        Some(cause) => notice!("warning: {cause}"),
                        None => notice!("The backup is up to date again"),
                    }
                }
            }
        };
        stop.run_until_cancelled(following).await;
        Ok(latest.borrow().clone())
    }

    async fn write(
        &self,
        cluster: &ClusterDir,
        kept: &mut Option<Session>,
        last: Option<u64>,
    ) -> anyhow::Result<Written> {
        let mark = self.mark_of_place(cluster)?;
        let attempt = async {
            // It would replace the backup that the restore may have to be repeated from.
            ensure!(
                !cluster.path().join(RESTORED).try_exists()?,
                "the cluster's restore has not finished; run `veil cluster restore` again"
            );
            // Nodes may have been added or moved since the last one.
            let cluster = ClusterDir::open(cluster.path())?;
            let keys = backup_keys(cluster.path())?;
            let mut session =
                match kept.take().filter(|session| session.writer.seals_with(&keys.data)) {
                    Some(session) => session,
                    None => {
                        let [ledgers, sequencers] =
                            [Role::Ledger, Role::Sequencer].map(|role| cluster.urls(role));
                        let known = last.unwrap_or(mark.try_exists()?.into());
                        Session {
                            writer: Writer::open(Place::new(&self.to)?, keys, known).await?,
                            source: Source::new(&ledgers, &sequencers, &cluster.admin_identity())
                                .await?,
                        }
                    }
                };
            if self.check && last.is_none() {
                for flaw in session.writer.check().await? {
                    notice!("warning: {flaw}, so it is copied again");
                }
            }
            if session.writer.has_backup() {
                ensure_none_misses_blocks(&cluster).await?;
            }
            let files = |capture: &Capture| files_of(&cluster, capture);
            let warn = |warning| notice!("warning: {warning}");
            let written = session.writer.back_up(&mut session.source, files, warn).await?;
            if written.has_copied_damage {
                notice!(
                    "warning: no replica has a sound copy of some blocks, so this backup has that \
                     damage too; keep any older one"
                );
            }
            if last.is_none()
                && let Err(error) = durable::write(&mark, self.to.as_bytes())
            {
                notice!("warning: a later run will not notice if the place is gone: {error}");
            }
            // A new session asks afresh which sequencers there are, and which of them answer.
            *kept = written.without_sequencers.is_none().then_some(session);
            anyhow::Ok(written)
        };
        let advise = |error: anyhow::Error| match error.downcast_ref() {
            Some(veil_backup::Error::Vanished) => {
                anyhow!("{error}; to begin a new one, delete {} and run this again", mark.display())
            }
            _ => error,
        };
        attempt.await.map_err(advise).with_context(|| format!("cannot back up to {}", self.to))
    }

    /// A file that exists once the place has had a backup. A bare mount point looks like a new place.
    fn mark_of_place(&self, cluster: &ClusterDir) -> anyhow::Result<PathBuf> {
        let name = match Place::new(&self.to)? {
            Place::Folder(path) => PathBuf::from_iter(path.components()).display().to_string(),
            Place::Bucket { .. } => self.to.trim_end_matches('/').into(),
        };
        let hash: [u8; 32] = veil_protocol::hash_of("veil/backup/place", &name);
        Ok(cluster.path().join(format!("backup-place-{}", hex::encode(&hash[..8]))))
    }

    fn summary(&self, Written { moment, new_bytes, total_bytes, .. }: &Written) -> String {
        format!(
            "{} holds the cluster as of {}, with {} final blocks. {new_bytes} of its {total_bytes} \
             bytes are new.",
            self.to,
            time_of(moment),
            moment.final_height,
        )
    }
}

fn shortfall(written: &Written) -> Option<String> {
    let cause = written.without_sequencers.as_ref()?;
    Some(format!("only the ledger's later blocks were saved, as {cause}"))
}

fn report_to(
    monitor: &Monitor,
    latest: watch::Receiver<Written>,
    trouble: watch::Receiver<Option<String>>,
) {
    monitor.ready_when(move || trouble.borrow().clone().map_or(Ok(()), Err));
    monitor.sample(move |samples| {
        let Written { moment, total_bytes, .. } = *latest.borrow();
        let age = made_at(&moment).elapsed().unwrap_or_default().as_secs();
        samples.gauge("backup_age_seconds", "How old the latest whole backup is", age);
        samples.gauge("backup_bytes", "The size of the backup", total_bytes);
    });
}

/// The files at the top of a cluster's directory that a backup has.
pub(super) const SHARED_FILES: [&str; 4] = [MANIFEST, GENESIS, UPGRADE, DIRECTORY_FILE];

/// Names the tokens that the backup's final blocks have listed. It is no real file, and old backups lack it.
pub(super) const LISTED_TOKENS: &str = "listed-tokens";

/// What a directory needs beside its keys, which no backup holds, and a mark of each key.
fn files_of(cluster: &ClusterDir, capture: &Capture) -> anyhow::Result<Files> {
    let shared = SHARED_FILES.map(|name| cluster.path().join(name));
    let configs = cluster.nodes().iter().map(|node| cluster.node_dir(node).join(CONFIG));
    let paths = shared.into_iter().chain([cluster.market_rules_path()]).chain(configs);
    let mut files = key_marks::of(cluster, capture)?;
    files.insert(LISTED_TOKENS.into(), borsh::to_vec(&capture.charter.listed)?);
    for path in paths {
        if path.try_exists().map_err(durable::at(&path))? {
            let name = path.strip_prefix(cluster.path())?.to_string_lossy().into_owned();
            files.insert(name, std::fs::read(&path).map_err(durable::at(&path))?);
        }
    }
    Ok(files)
}

/// Those of the cluster's directory `dir`.
pub(super) fn backup_keys(dir: &Path) -> anyhow::Result<Keys> {
    let data = data_key(&dir.join(KEYS).join(DATA_KEY))?;
    let secret = keyfile::read(&dir.join(KEYS).join(ADMIN_KEY))?;
    Ok(Keys { data, admin: SigningKey::from_bytes(&secret) })
}

/// It seals with the key in use, and opens with every earlier one too.
pub(super) fn data_key(path: &Path) -> anyhow::Result<DataKey> {
    let secrets = keyfile::read_all(path)?;
    let key = DataKey::new(*secrets[0]);
    key.replace(&secrets[0], secrets[1..].iter().map(|secret| &**secret));
    Ok(key)
}

pub(super) fn made_at(moment: &Moment) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(moment.unix_seconds)
}

pub(super) fn time_of(moment: &Moment) -> String {
    humantime::format_rfc3339_seconds(made_at(moment)).to_string()
}
