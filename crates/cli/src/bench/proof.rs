//! `veil bench proof`: what some batches cost to prove, to post and to verify.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use veil_chain::{Hash, Limits, Transaction};
use veil_proof::{GROUP_ROWS_MAX, GroupProof};
use veil_protocol::{Batch, Encoded, PostedGroup, SigningKey, Statement, Witness};
use veil_prover::{Meter, cost_of};

use super::witnesses::Batches;
use crate::Output;
use crate::allocator::reuse_memory_between_proofs;

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    batches: Batches,
    /// CPU time that a proof of 2,000 trades is topped up to; 0s for no top-up.
    #[arg(long, default_value = "30s", value_parser = veil_wallet_api::times::duration)]
    proof_cost: Duration,
    /// Prove the batches on this many cores at once, as a busy prover does, and report the slowest
    /// core. Each takes about 2.4 GB, or 3.7 with --standing.
    #[arg(long, value_name = "N", default_value = "1")]
    at_once: NonZeroUsize,
}

/// Times are for one batch, with its share of its group's. Bytes are for all the batches.
#[derive(Serialize)]
struct Report {
    real_cpu_s: f64,
    total_cpu_s: f64,
    /// The part of both that is the share of the group's.
    group_cpu_s: f64,
    /// Of the whole process. Unknown where there is no `/proc`.
    peak_bytes: Option<u64>,
    groups: usize,
    proof_bytes: usize,
    /// Of the ledger's transactions.
    posted_bytes: u64,
    posted_bytes_per_trade: f64,
    /// Decoding and every check of a batch that the ledger makes, the legs' signatures included.
    verify_ms: f64,
    /// Of the weakest group.
    proven_bits: f64,
}

/// What one core made of all the batches, and its CPU time.
#[derive(Default)]
struct Proven {
    groups: Vec<GroupProof>,
    /// Both include `group_cpu`.
    real_cpu: Duration,
    total_cpu: Duration,
    group_cpu: Duration,
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        reuse_memory_between_proofs();
        crate::vectors::warn_of_shortfall();
        let report = self.measure()?;
        output.print(&report, &report)
    }

    fn measure(self) -> Result<Report> {
        let Batches { trades, batches, aged, .. } = self.batches;
        notice!("Building {batches} x {trades} trades on top of {aged} nullifiers");
        let witnesses = self.batches.build_apart()?;
        notice!("Proving");
        let groups = into_groups(witnesses.iter(), |it| veil_proof::group_rows(&it.statement));
        let proven = self.slowest_core(&groups)?;

        let (mut proof_bytes, mut posted_bytes) = (0, 0);
        let (mut verify_cpu, mut proven_bits) = (Duration::ZERO, f64::INFINITY);
        for (members, proof) in groups.iter().zip(proven.groups) {
            let members = &Vec::from_iter(members.iter().map(|witness| &witness.statement));
            verify_cpu += time_to_verify(members, &proof)?;
            proven_bits = proven_bits.min(veil_proof::security(members).proven_bits);
            proof_bytes += proof.heads.iter().chain([&proof.queries]).map(Vec::len).sum::<usize>();
            posted_bytes += posts(members, proof).iter().map(Transaction::size).sum::<u64>();
        }

        let each = |time: Duration| time.as_secs_f64() / f64::from(batches);
        Ok(Report {
            real_cpu_s: each(proven.real_cpu),
            total_cpu_s: each(proven.total_cpu),
            group_cpu_s: each(proven.group_cpu),
            peak_bytes: peak_resident_bytes(),
            groups: groups.len(),
            proof_bytes,
            posted_bytes,
            posted_bytes_per_trade: posted_bytes as f64 / (f64::from(trades) * f64::from(batches)),
            verify_ms: each(verify_cpu) * 1e3,
            proven_bits,
        })
    }

    fn slowest_core(&self, groups: &[Vec<&Witness>]) -> Result<Proven> {
        let prove = || self.prove(groups);
        std::thread::scope(|scope| {
            let others: Vec<_> = (1..self.at_once.get()).map(|_| scope.spawn(prove)).collect();
            others.into_iter().try_fold(prove()?, |slowest, other| {
                let other =
                    other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                Ok(std::cmp::max_by_key(slowest, other, |proven| proven.real_cpu))
            })
        })
    }

    fn prove(&self, groups: &[Vec<&Witness>]) -> Result<Proven> {
        let mut proven = Proven::default();
        for witnesses in groups {
            let mut proofs = Vec::new();
            for witness in witnesses {
                let meter = Meter::start();
                proofs.push(veil_proof::prove_batch(witness, || false)?);
                proven.real_cpu += meter.used();
                meter.top_up(cost_of(witness.actions.len(), self.proof_cost), || anyhow::Ok(()))?;
                proven.total_cpu += meter.used();
            }
            let members =
                witnesses.iter().zip(&proofs).map(|(it, proof)| (&it.statement, &proof[..]));
            let meter = Meter::start();
            proven.groups.push(veil_proof::aggregate(&Vec::from_iter(members), || false)?);
            proven.group_cpu += meter.used();
        }
        proven.real_cpu += proven.group_cpu;
        proven.total_cpu += proven.group_cpu;
        Ok(proven)
    }
}

/// Fills each group before it starts the next.
fn into_groups<T>(members: impl Iterator<Item = T>, rows: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut groups, mut room) = (Vec::<Vec<_>>::new(), 0);
    for member in members {
        let rows = rows(&member);
        match groups.last_mut() {
            Some(group) if rows <= room => group.push(member),
            _ => {
                groups.push(vec![member]);
                room = GROUP_ROWS_MAX;
            }
        }
        room -= rows;
    }
    groups
}

/// From the posted batches to a verdict.
fn time_to_verify(members: &[&Statement], proof: &GroupProof) -> Result<Duration> {
    let data = Vec::from_iter(members.iter().map(|statement| statement.batch.encode()));
    let (meter, mut statements) = (Meter::start(), Vec::new());
    for (Statement { rules, parent, inbox, .. }, data) in members.iter().zip(data) {
        let statement = parent.advance(rules, inbox.clone(), Batch::decode(&data)?)?;
        statement.check_leg_signatures()?;
        statements.push(statement);
    }
    veil_proof::verify_group(&Vec::from_iter(&statements), proof)?;
    Ok(meter.used())
}

/// The transactions that settle a group, under the ledger's default limit.
fn posts(members: &[&Statement], GroupProof { heads, queries }: GroupProof) -> Vec<Transaction> {
    // Any key signs in as many bytes.
    let (key, limit) = (SigningKey::from_bytes(&rand::random()), Limits::default().max_post_bytes);
    let Statement { rules, batch: first, .. } = members[0];
    let batches = members.iter().map(|statement| &statement.batch);
    let data = batches.clone().map(|batch| Hash::of_upload(&batch.encode()).0).collect();
    let endorsements = batches.clone().map(|it| it.outline().endorse(&rules.chain, &key)).collect();
    let group = PostedGroup { data, heads, queries, endorsements };
    (batches.flat_map(|batch| Transaction::data_pieces(&key, &rules.chain, batch, limit)))
        .chain(Transaction::group_pieces(&key, &rules.chain, first.number, &group, limit))
        .collect()
}

fn peak_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { real_cpu_s, group_cpu_s, posted_bytes, posted_bytes_per_trade, .. } = self;
        writeln!(
            f,
            "Proving      {real_cpu_s:.2} CPU-s a batch, {group_cpu_s:.2} of them for its group"
        )?;
        writeln!(f, "With top-up  {:.2} CPU-s a batch", self.total_cpu_s)?;
        if let Some(bytes) = self.peak_bytes {
            writeln!(f, "Peak memory  {:.2} GB", bytes as f64 / 1e9)?;
        }
        writeln!(f, "Groups       {}", self.groups)?;
        writeln!(f, "Proofs       {} bytes", self.proof_bytes)?;
        writeln!(f, "Posted       {posted_bytes} bytes, {posted_bytes_per_trade:.0} a trade")?;
        writeln!(f, "Verifying    {:.1} ms a batch", self.verify_ms)?;
        write!(f, "Security     {:.1} proven bits", self.proven_bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_does_not_fit_starts_the_next_group() {
        let groups = into_groups([2, 2, 3, 2, 1].into_iter(), |it| it * GROUP_ROWS_MAX / 4);
        assert_eq!(groups, [vec![2, 2], vec![3], vec![2, 1]]);
    }
}
