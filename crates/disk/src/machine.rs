//! How much disk and memory this process can use.

use std::fs::{self, File, Metadata};
use std::io::{self, Seek, SeekFrom};
use std::path::Path;

use rustix::fs::{StatVfs, statfs, statvfs};
use sysinfo::{CGroupLimits, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::durable;

/// The machine's memory, or that of the process's control group where that is less.
#[derive(Debug, Clone, Copy)]
pub struct Memory {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

impl Memory {
    /// `None` where the system does not say.
    pub fn now() -> Option<Self> {
        if let Some(bytes) = veil_host::simulated_memory_bytes() {
            return Some(Self { total_bytes: bytes, available_bytes: bytes });
        }
        let mut system = System::new().ok()?;
        system.refresh_memory();
        let mut memory =
            Self { total_bytes: system.total_memory(), available_bytes: system.available_memory() };
        if let Some(group) = own_group(&mut system) {
            // A control group's own figure for what is free leaves out its page cache, which the
            // kernel gives back on demand.
            let available = group.total_memory.saturating_sub(group.rss);
            memory.total_bytes = memory.total_bytes.min(group.total_memory);
            memory.available_bytes = memory.available_bytes.min(available);
        }
        Some(memory)
    }

    /// The bytes available now, with no limit where the system does not say.
    pub fn available() -> u64 {
        Self::now().map_or(u64::MAX, |memory| memory.available_bytes)
    }

    /// The bytes that this process holds. `None` where the system does not say, and in a simulation.
    pub fn resident() -> Option<u64> {
        veil_host::simulated_memory_bytes().is_none().then_some(())?;
        let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
        let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, memory);
        Some(system.process(pid)?.memory())
    }
}

/// A service manager puts its limits on the process's own group. The root group has them only in a
/// container.
fn own_group(system: &mut System) -> Option<CGroupLimits> {
    let own = sysinfo::get_current_pid().ok().and_then(|pid| {
        let nothing = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, nothing);
        system.process(pid)?.cgroup_limits()
    });
    own.or_else(|| system.cgroup_limits())
}

/// The size of the disk that holds `dir`.
pub fn total_disk_bytes(dir: &Path) -> io::Result<u64> {
    disk_bytes(dir, |disk| disk.f_blocks)
}

/// What can still be written to the disk that holds `dir`.
pub fn free_disk_bytes(dir: &Path) -> io::Result<u64> {
    disk_bytes(dir, |disk| disk.f_bavail)
}

/// What can still be written to the fullest of the disks that hold `dirs`.
///
/// Nodes decide by this what they may promise, so a disk that cannot be measured counts as full.
pub fn least_free_disk_bytes(dirs: &[impl AsRef<Path>]) -> u64 {
    dirs.iter().map(|dir| free_disk_bytes(dir.as_ref()).unwrap_or(0)).min().unwrap_or(0)
}

/// What can still be appended to any file in `dir`. A file has a greatest size, such as 16 TiB on ext4.
pub fn appendable_bytes(dir: &Path) -> io::Result<u64> {
    let files = fs::read_dir(dir).map_err(durable::at(dir))?.flatten();
    // A file may be deleted meanwhile.
    let sizes =
        files.filter_map(|it| Some((it.metadata().ok().filter(Metadata::is_file)?.len(), it)));
    let mut room = free_disk_bytes(dir)?;
    if let Some((size, largest)) = sizes.max_by_key(|(size, _)| *size)
        && let Ok(mut file) = File::open(largest.path())
    {
        // A seek past the greatest size fails, and changes nothing.
        while room > 0 && file.seek(SeekFrom::Start(size.saturating_add(room))).is_err() {
            room /= 2;
        }
    }
    Ok(room)
}

/// Whether `dir` is on a file system that exists only in memory.
pub fn is_in_memory(dir: &Path) -> bool {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    statfs(dir).is_ok_and(|system| u32::try_from(system.f_type) == Ok(TMPFS_MAGIC))
}

fn disk_bytes(dir: &Path, blocks: fn(&StatVfs) -> u64) -> io::Result<u64> {
    let disk = statvfs(dir).map_err(io::Error::from).map_err(durable::at(dir))?;
    // Rustix bypasses the C library, so the simulator cannot replace the call there.
    Ok(veil_host::simulated_disk_bytes().unwrap_or(blocks(&disk).saturating_mul(disk.f_frsize)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_nearly_as_large_as_files_can_be_leaves_no_more_room_than_it_has() {
        let dir = tempfile::tempdir().unwrap();
        let file = File::create(dir.path().join("sparse")).unwrap();
        assert!(appendable_bytes(dir.path()).unwrap() > 1 << 20);
        let grow = |size: u64, bit: u32| {
            if file.set_len(size | 1u64 << bit).is_ok() { size | 1u64 << bit } else { size }
        };
        let greatest = (0..63).rev().fold(0, grow);
        file.set_len(greatest - 1000).unwrap();
        assert!((500..=1000).contains(&appendable_bytes(dir.path()).unwrap()));
    }
}
