//! Times the commits of a lone replica, one at a time, which is what its log and its disk add to a receipt.
//!
//! Usage: `commit DIR LEVEL`. DIR is a folder on the disk to measure. Format level 2 takes two syncs for
//! each commit, and level 3 takes one.

use std::error::Error;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use veil_replication::{Config, Replica, Saved, SnapshotJob, StateMachine, snapshot_job};
use veil_rpc::Role;
use veil_testkit::{TestAuthority, free_address};

const COMMAND_KIB: [usize; 7] = [1, 8, 32, 64, 127, 256, 1024];
const TIME_PER_SIZE: Duration = Duration::from_secs(2);

/// Forgets every command.
struct Sink(PathBuf);

impl StateMachine for Sink {
    type Output = ();

    async fn apply(&mut self, _index: u64, _command: Bytes) -> io::Result<()> {
        Ok(())
    }

    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        Ok(snapshot_job(|_| async { Ok(Saved::default()) }))
    }

    async fn restore(&mut self, _snapshot: Option<&Path>) -> io::Result<()> {
        Ok(())
    }

    fn growing_dir(&self) -> PathBuf {
        self.0.clone()
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, dir, level] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: commit DIR LEVEL".into());
    };
    veil_rpc::release::raise_format_level(level.parse()?);
    let dir = tempfile::tempdir_in(dir)?;
    let authority = TestAuthority::new(&dir.path().join("keys"));
    let url = authority.url(Role::Sequencer, free_address());
    let config = Config::new(dir.path().join("raft"), vec![url], 0);
    let (identity, sink) = (authority.identity(Role::Sequencer), Sink(dir.path().join("growing")));
    let replica = Replica::start(config, &identity, "benchmark", sink).await?;
    replica.leadership().wait_for(|it| it.leading.is_some()).await?;

    println!("   KiB  p50 ms  p99 ms  mean ms    MB/s");
    for kib in COMMAND_KIB {
        let command = Bytes::from_iter(std::iter::repeat_with(rand::random).take(kib << 10));
        let (started, mut times) = (Instant::now(), Vec::new());
        while started.elapsed() < TIME_PER_SIZE {
            let sent = Instant::now();
            replica.propose(command.clone()).await?;
            times.push(sent.elapsed().as_secs_f64() * 1e3);
        }
        times.sort_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|share| times[times.len() * share / 100]);
        let mean = times.iter().sum::<f64>() / times.len() as f64;
        let rate = command.len() as f64 / mean / 1e3;
        println!("{kib:6} {p50:7.2} {p99:7.2} {mean:8.2} {rate:7.0}");
    }
    replica.shutdown().await;
    Ok(())
}
