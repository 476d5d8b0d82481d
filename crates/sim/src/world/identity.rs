//! Names for machines, and which one is running.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

pub(super) const MACHINES_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine(pub(super) usize);

pub(super) static CURRENT: AtomicUsize = AtomicUsize::new(0);

/// The machine whose turn it is.
pub fn current() -> Machine {
    Machine(CURRENT.load(Relaxed))
}
