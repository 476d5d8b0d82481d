//! `veil bench`: measures the proof component, or an exchange.

mod exchange;

use std::io::Write;
use std::num::NonZeroUsize;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use veil_proof::Proven;
use veil_protocol::tree::LEAVES_MAX;
use veil_protocol::{BATCH_ACTIONS_MAX, Encoded, PostedBatch, Signature, Statement, Witness};
use veil_sample::{Mix, Sample};

use crate::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Prove and verify one batch of trades, on one core.
    Proof {
        #[command(flatten)]
        batch: BatchArgs,
        /// CPU time that a proof of 2,000 trades is topped up to; 0s for no top-up.
        #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
        proof_cost: Duration,
        /// Prove the batch on this many cores at once, as a busy prover does, and report the
        /// slowest. Each takes about 2 GB.
        #[arg(long, value_name = "N", default_value = "1")]
        at_once: NonZeroUsize,
    },
    /// Send orders to a running cluster's exchange, and time their answers and receipts.
    Exchange(exchange::Command),
    /// Write the batch that `proof` measures to standard output.
    #[command(hide = true)]
    Witness(BatchArgs),
}

#[derive(Clone, Copy, clap::Args)]
pub struct BatchArgs {
    /// Trades in the batch. Each spends two notes from anywhere in the tree.
    #[arg(long, default_value_t = BATCH_ACTIONS_MAX as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=BATCH_ACTIONS_MAX as i64))]
    trades: u16,
    /// Nullifiers and notes before the batch. Each takes 28 bytes or more in the temporary
    /// directory (TMPDIR) while the batch is built.
    #[arg(long, default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u64).range(..LEAVES_MAX - 2 * BATCH_ACTIONS_MAX as u64))]
    aged: u64,
    /// Chooses the notes and the trades.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Serialize)]
struct Report {
    real_cpu_s: f64,
    total_cpu_s: f64,
    /// Of the whole process. Unknown where there is no `/proc`.
    peak_bytes: Option<u64>,
    proof_bytes: usize,
    posted_bytes: usize,
    posted_bytes_per_trade: f64,
    /// Decoding and every check that the ledger makes, signatures included.
    verify_ms: f64,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Exchange(command) => command.run(output).await,
            Self::Proof { batch, proof_cost, at_once } => {
                crate::vectors::warn_of_shortfall();
                let report = measure(batch, proof_cost, at_once)?;
                output.print(&report, &report)
            }
            Self::Witness(batch) => {
                Ok(std::io::stdout().write_all(&borsh::to_vec(&batch.build()?)?)?)
            }
        }
    }
}

impl BatchArgs {
    /// The witness, and the operator's signature on its batch.
    fn build(self) -> Result<(Witness, Signature)> {
        let trades = usize::from(self.trades);
        let mut sample = Sample::new(self.seed, self.aged, 2 * trades)?;
        let witness = sample.batch(Mix::swaps(trades))?;
        let signature = witness.statement.sign(&sample.operator);
        Ok((witness, signature))
    }

    /// The trees take gigabytes that a prover never holds, so another process builds them.
    fn build_apart(self) -> Result<(Witness, Signature)> {
        let Self { trades, aged, seed } = self;
        let built = std::process::Command::new(std::env::current_exe()?)
            .args(["bench", "witness"])
            .args([
                format!("--trades={trades}"),
                format!("--aged={aged}"),
                format!("--seed={seed}"),
            ])
            .stderr(Stdio::inherit())
            .output()
            .context("cannot start the process that builds the batch")?;
        ensure!(
            built.status.success(),
            "building the batch failed ({}); free some memory and disk, or lower --aged",
            built.status
        );
        Ok(borsh::from_slice(&built.stdout)?)
    }
}

fn measure(batch: BatchArgs, proof_cost: Duration, at_once: NonZeroUsize) -> Result<Report> {
    eprintln!("Building {} trades on top of {} nullifiers", batch.trades, batch.aged);
    let (witness, signature) = batch.build_apart()?;
    eprintln!("Proving");
    let proven = slowest_proof(&witness, proof_cost, at_once)?;
    let (peak_bytes, proof_bytes) = (peak_resident_bytes(), proven.proof.len());

    let Statement { rules, parent, inbox, batch: body, .. } = witness.statement;
    let posted = PostedBatch { batch: body, signature, proof: proven.proof }.encode();
    let start = Instant::now();
    veil_proof::verify(&rules, &parent, inbox, &PostedBatch::decode(&posted)?)?;
    Ok(Report {
        verify_ms: start.elapsed().as_secs_f64() * 1e3,
        real_cpu_s: proven.real_cpu.as_secs_f64(),
        total_cpu_s: proven.total_cpu.as_secs_f64(),
        peak_bytes,
        proof_bytes,
        posted_bytes: posted.len(),
        posted_bytes_per_trade: posted.len() as f64 / f64::from(batch.trades),
    })
}

fn slowest_proof(witness: &Witness, cost: Duration, at_once: NonZeroUsize) -> Result<Proven> {
    let prove = || veil_proof::prove(witness, cost, || false);
    std::thread::scope(|scope| {
        let others: Vec<_> = (1..at_once.get()).map(|_| scope.spawn(prove)).collect();
        others.into_iter().try_fold(prove()?, |slowest, other| {
            let other = other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            Ok(std::cmp::max_by_key(slowest, other, |proven| proven.real_cpu))
        })
    })
}

fn peak_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(f, "Proving      {:.2} CPU-s", self.real_cpu_s)?;
        writeln!(f, "With top-up  {:.2} CPU-s", self.total_cpu_s)?;
        if let Some(bytes) = self.peak_bytes {
            writeln!(f, "Peak memory  {:.2} GB", bytes as f64 / 1e9)?;
        }
        writeln!(f, "Proof        {} bytes", self.proof_bytes)?;
        writeln!(
            f,
            "Posted       {} bytes, {:.0} a trade",
            self.posted_bytes, self.posted_bytes_per_trade
        )?;
        write!(f, "Verifying    {:.1} ms", self.verify_ms)
    }
}
