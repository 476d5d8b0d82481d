//! Plays many schedules. Each takes over a process's clock, so each has a process of its own.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::process::Command;
use tokio::time::timeout;

/// Far longer than a schedule takes. Code that blocks while it waits for a task never ends here.
const PATIENCE: Duration = Duration::from_mins(20);

/// Prints each failure and a summary, and returns whether all passed.
pub fn run(
    seeds: impl Iterator<Item = u64>,
    jobs: NonZeroUsize,
    options: &[String],
) -> Result<bool> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let plays = stream::iter(seeds).map(|seed| play(seed, options)).buffer_unordered(jobs.get());
    let outcomes: Vec<bool> = runtime.block_on(plays.try_collect())?;
    let passed = outcomes.iter().filter(|passed| **passed).count();
    println!("{passed} of {} schedules passed", outcomes.len());
    Ok(passed == outcomes.len())
}

async fn play(seed: u64, options: &[String]) -> Result<bool> {
    let mut child = Command::new(std::env::current_exe()?);
    let playing = child.args(["play", &seed.to_string()]).args(options).kill_on_drop(true).output();
    let Ok(output) = timeout(PATIENCE, playing).await else {
        println!("seed {seed:<5} FAIL it does not end");
        return Ok(false);
    };
    let output = output?;
    match String::from_utf8_lossy(&output.stdout).trim_end() {
        _ if output.status.success() => {}
        "" => {
            println!("seed {seed:<5} FAIL {}", String::from_utf8_lossy(&output.stderr).trim_end())
        }
        verdict => println!("{verdict}"),
    }
    Ok(output.status.success())
}
