//! One schedule, from an empty directory to the files that the checker reads.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::process::Child;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use veil_rpc::Role;

use crate::cluster::disk::SmallDisk;
use crate::cluster::{Cluster, Held, Node, POLL, list};
use crate::customers::{self, Customers};
use crate::files::{now_ms, write_csv, write_lines};
use crate::makers::{self, Makers};
use crate::orders::{self, Flow, Watch};
use crate::probes::Probes;
use crate::record::{Fault, FaultKind, MARKET, Order, Vigil};
use crate::schedule::STORM;
use crate::{RunDir, Scenario, Schedule, scenarios, trace, watch_ledgers};

/// Restarts and timeouts take seconds whatever the block time, so shorter blocks leave little slack.
const BLOCK_TIME: Duration = Duration::from_secs(2);
const FAKETIME: &str = "faketime/libfaketimeMT.so.1";
/// A run that takes this many deadlines is stuck.
const DEADLINES_MAX: u32 = 5;

/// What a run needs from its machine.
#[derive(Clone, Debug)]
pub struct Options {
    /// The program under test.
    pub veil: PathBuf,
    pub block_time: Duration,
    /// Clock jumps are skipped without this library.
    pub faketime: Option<PathBuf>,
    /// Full disks are skipped unless a tmpfs can be mounted.
    pub can_mount: bool,
}

impl Options {
    /// Finds out what this machine allows.
    pub fn new(veil: &Path) -> Self {
        let libraries = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
        Self {
            veil: veil.into(),
            block_time: BLOCK_TIME,
            faketime: Some(Path::new(&libraries).join(FAKETIME)).filter(|path| path.exists()),
            can_mount: tempfile::tempdir().is_ok_and(|dir| SmallDisk::mount(dir.path()).is_ok()),
        }
    }

    /// Whether this machine cannot play the scenario.
    pub fn skips(&self, scenario: Scenario) -> bool {
        (scenario == Scenario::ClockJump && self.faketime.is_none())
            || (scenario == Scenario::FullDisk && !self.can_mount)
    }
}

/// Plays `schedule` in `dir`, which must be missing or empty. It judges nothing: an error means that
/// the run could not be completed. Dropping the future ends every process.
pub async fn run(options: &Options, schedule: &Schedule, dir: &RunDir) -> Result<()> {
    trace::write(&dir.trace(), schedule, options.block_time)?;
    let cluster = Cluster::create(options, schedule, dir).await?;
    cluster.nodes.iter().for_each(Node::start);
    let (genesis, gateways) = (cluster.genesis.clone(), cluster.public_urls(Role::Gateway));
    let probes = Probes::connect(genesis, cluster.ledger()?, &gateways, cluster.patience())?;
    let (faults, seen) = (Mutex::default(), Mutex::default());
    let (cluster, orders, commands) = (&cluster, &Mutex::default(), &Mutex::default());
    let making = &Mutex::default();
    let vigil = &Mutex::default();
    let run = Run {
        options,
        schedule,
        dir,
        cluster,
        probes: &probes,
        faults: &faults,
        orders,
        commands,
        making,
        vigil,
    };
    let played = tokio::select! {
        played = run.play() => played,
        Err(error) = watch_ledgers(cluster.direct_urls(Role::Ledger), &seen) => Err(error),
        () = sleep(cluster.patience() * DEADLINES_MAX) => Err(anyhow::anyhow!("the run is stuck")),
    };
    let exported = run.export().await;

    let nodes: Vec<_> = cluster.nodes.iter().map(Node::finish).collect();
    let mut faults = faults.lock();
    faults.sort_by_key(|fault| fault.start_ms);
    write_csv(&dir.faults(), &faults)?;
    write_lines(&dir.sightings(), &seen.lock())?;
    write_lines(&dir.nodes(), &nodes)?;
    write_lines(&dir.orders(), &orders.lock())?;
    write_lines(&dir.commands(), &commands.lock())?;
    write_lines(&dir.making(), &making.lock())?;
    write_lines(&dir.vigil(), vigil.lock().as_slice())?;
    probes.save(dir)?;
    played.and(exported)
}

struct Run<'a> {
    options: &'a Options,
    schedule: &'a Schedule,
    dir: &'a RunDir,
    cluster: &'a Cluster,
    probes: &'a Probes,
    faults: &'a Mutex<Vec<Fault>>,
    orders: &'a Mutex<Vec<Order<String>>>,
    commands: &'a customers::Log,
    making: &'a makers::Log,
    vigil: &'a Mutex<Option<Vigil>>,
}

impl Run<'_> {
    async fn play(&self) -> Result<()> {
        ensure!(self.cluster.wait_for_replicas().await, "the cluster did not start");
        if self.has_order_flow() {
            orders::allow_small_orders(self.cluster, &self.probes.rollup).await?;
        }
        let mut customers = None;
        if self.schedule.has(Scenario::KillWallets) {
            let Self { cluster, probes, dir, commands, schedule, .. } = *self;
            customers = Some(Customers::fund(cluster, probes, dir, commands, schedule).await?);
        }
        let mut makers = None;
        if self.schedule.has(Scenario::KillMakers) {
            makers =
                Some(Makers::fund(self.cluster, self.dir, self.making, self.schedule.seed).await?);
        }
        let mut load = self.start_load()?;
        let deposits = async { tokio::try_join!(self.probes.deposit(), self.probes.deposit()) };
        let (first_trade, lone_traders, watch) =
            tokio::try_join!(self.first_trade(&mut load), deposits, self.rest_an_order())?;

        let storm = self.schedule.episodes.iter().map(|episode| {
            scenarios::play(
                self.cluster,
                episode,
                self.schedule,
                first_trade,
                (self.faults, self.making),
            )
        });
        let storm = async {
            try_join_all(storm).await?;
            if let Some(watch) = watch {
                let vigil = watch.end().await?;
                *self.vigil.lock() = Some(vigil);
            }
            anyhow::Ok(())
        };
        // A race takes about ten blocks from its deposits to its retries, so these span the storm.
        // A restored ledger would lose the deposits of the later ones.
        let rounds =
            if self.schedule.scenarios().any(Scenario::restores) { STORM.start } else { STORM.end };
        let races = (0..rounds as u32).map(async |round| {
            sleep_until(first_trade + self.options.block_time * round).await;
            self.probes.race(round).await
        });
        let (storm, races, flow, served, made) = tokio::join!(
            storm,
            join_all(races),
            self.send_orders(first_trade),
            self.serve(customers, first_trade),
            self.make(makers, first_trade)
        );
        storm.and(flow).and(served).and(made)?;
        let load = load.wait().await?;
        self.probes.settle().await?;
        if self.schedule.has(Scenario::LoneTrade) {
            sleep_until(
                first_trade + self.options.block_time.mul_f64(self.schedule.trading_blocks() + 1.0),
            )
            .await;
            self.probes.lone_trade(&lone_traders.into(), || self.kill_sequencers()).await?;
        }
        self.cluster.wait_for_replicas().await;
        races.into_iter().collect::<Result<()>>()?;
        ensure!(load.success(), "veil load failed; see load.log");
        Ok(())
    }

    fn has_order_flow(&self) -> bool {
        self.schedule.has_exchange() && !self.schedule.has(Scenario::KillMakers)
    }

    /// If there is an exchange with no makers, for as long as the load trades.
    async fn send_orders(&self, first_trade: Instant) -> Result<()> {
        if !self.has_order_flow() {
            return Ok(());
        }
        let until = first_trade + self.options.block_time.mul_f64(self.schedule.trading_blocks());
        let Self { cluster, probes, orders, .. } = *self;
        Flow { cluster, probes, until, orders }.run(self.schedule.seed).await
    }

    /// If there is an exchange, for as long as the storm lasts.
    async fn rest_an_order(&self) -> Result<Option<Watch<'_>>> {
        match self.schedule.has_exchange() {
            true => Watch::begin(self.cluster, self.probes).await.map(Some),
            false => Ok(None),
        }
    }

    /// If there are customers, for as long as the load trades.
    async fn serve(&self, customers: Option<Customers<'_>>, first_trade: Instant) -> Result<()> {
        let Some(mut customers) = customers else { return Ok(()) };
        let at = |block| first_trade + self.options.block_time.mul_f64(block);
        customers.trade(at(STORM.start + 3.0), at(self.schedule.trading_blocks())).await?;
        customers.close().await?;
        // Once this receipt is final, so is all that they did.
        self.probes.cash_out(&self.probes.deposit().await?, MARKET.base).await
    }

    /// If there are makers, for as long as the load trades.
    async fn make(&self, makers: Option<Makers<'_>>, first_trade: Instant) -> Result<()> {
        let Some(makers) = makers else { return Ok(()) };
        makers
            .trade(first_trade + self.options.block_time.mul_f64(self.schedule.trading_blocks()))
            .await
    }

    fn kill_sequencers(&self) -> Held<'_> {
        let (now, what) = (now_ms(), format!("{}: every sequencer is killed", Scenario::LoneTrade));
        let (kind, capacity) = (FaultKind::Fault, None);
        self.faults.lock().push(Fault { start_ms: now, end_ms: now, kind, what, capacity });
        self.cluster.with_role(Role::Sequencer).into_iter().map(Node::kill).collect()
    }

    fn start_load(&self) -> Result<Child> {
        let mut load = self.cluster.command(&["load"], "load.log")?;
        load.args(["--gateway", &list(&self.cluster.public_urls(Role::Gateway))]);
        load.args(["--patience", &format!("{}s", self.cluster.patience().as_secs())]);
        Ok(load.arg("--trace").arg(self.dir.trace()).arg("--out").arg(self.dir.load()).spawn()?)
    }

    /// When the first trade fell due.
    async fn first_trade(&self, load: &mut Child) -> Result<Instant> {
        loop {
            let started = fs::read_to_string(self.dir.load().join("started")).unwrap_or_default();
            if let Some(Ok(at_ms)) = started.strip_suffix('\n').map(str::parse) {
                return Ok(Instant::now() - Duration::from_millis(now_ms().saturating_sub(at_ms)));
            }
            if load.try_wait()?.is_some() {
                bail!("veil load stopped before its first trade; see load.log");
            }
            sleep(POLL).await;
        }
    }

    async fn export(&self) -> Result<()> {
        let charter = self.cluster.ledger()?.status().await?.charter;
        write_lines(&self.dir.receipt_keys(), &[charter.receipt_key.0])?;
        let mut export = self.cluster.command(&["ledger", "export"], "export.log")?;
        let exporting = export.arg("--out").arg(self.dir.export()).status();
        let status = timeout(self.cluster.patience(), exporting).await.context("no export")??;
        ensure!(status.success(), "the ledger could not be exported; see export.log");
        Ok(())
    }
}
