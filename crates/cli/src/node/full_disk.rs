//! A node that a full disk has stopped waits for room, and then starts again.
//!
//! After a failed write nothing says what a file holds, so it must read its disk afresh. A new image of
//! the program does that, and leaves no thread or lock of the old one behind.

use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tokio_util::sync::CancellationToken;
use veil_disk::{free_disk_bytes, total_disk_bytes};
use veil_monitor::Monitor;

/// It also spaces out the starts of a node whose disk is full in a way that its free bytes do not show.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// With less, or less than a sixteenth of a small disk, the node would soon stop again.
const ROOM_BYTES: u64 = 256 << 20;

/// This process's command. It must be taken at the start, before the working directory changes or an
/// upgrade replaces the program's file.
pub(super) fn own_command() -> std::io::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).current_dir(std::env::current_dir()?);
    Ok(command)
}

/// Waits until all of `dirs` have room, and then runs `command` in place of this program.
pub(super) async fn restart_with_room(
    dirs: Vec<PathBuf>,
    monitor: Option<veil_monitor::Config>,
    mut command: Command,
) -> anyhow::Result<Infallible> {
    let monitor = Monitor::start(monitor, &CancellationToken::new());
    monitor.watch_disks(dirs.clone());
    monitor.ready_when(|| Err(format!("waiting for {}", veil_explorer::ROOM)));
    tokio::time::sleep(CHECK_INTERVAL).await;
    while !dirs.iter().filter(|dir| dir.exists()).all(|dir| has_room(dir).unwrap_or(true)) {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    Err(command.exec().into())
}

fn has_room(dir: &Path) -> std::io::Result<bool> {
    Ok(free_disk_bytes(dir)? >= ROOM_BYTES.min(total_disk_bytes(dir)? / 16))
}
