//! How many proofs a machine can work on at once.

use veil_disk::Memory;

/// The peak for one full batch, with room to spare.
const SLOT_BYTES: u64 = 3 << 30;

/// One for each core, as far as memory allows, and at least one.
pub fn slots_for_machine() -> usize {
    let memory = Memory::now().map_or(0, |memory| memory.total_bytes);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    cores.min((memory / SLOT_BYTES) as usize).max(1)
}
