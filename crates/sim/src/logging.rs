//! One log for all nodes, in which each line starts with the virtual time and the machine.

use std::fmt;
use std::fs::File;
use std::path::Path;

use anyhow::Result;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::layer;
use tracing_subscriber::prelude::*;

use crate::world;

const DEFAULT_FILTER: &str = "warn,veil=info,openraft=off";

/// `RUST_LOG` sets how much is logged, which has no effect on the run.
pub fn start(path: &Path) -> Result<()> {
    let filter: Targets = std::env::var("RUST_LOG").as_deref().unwrap_or(DEFAULT_FILTER).parse()?;
    let stamp: fn(&mut Writer) -> fmt::Result =
        |line| write!(line, "{:10.6} {}", world::now().as_secs_f64(), world::current().name());
    let lines = layer().with_ansi(false).with_timer(stamp).with_writer(File::create(path)?);
    Ok(tracing_subscriber::registry().with(lines.with_filter(filter)).try_init()?)
}
