//! A digest of everything that was sent or synced, and when. Two runs that differ at all differ here.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::LazyLock;

use parking_lot::Mutex;

use super::clock;

static DIGEST: LazyLock<Mutex<DefaultHasher>> = LazyLock::new(Mutex::default);

pub(super) fn note(event: impl Hash) {
    (clock::now(), event).hash(&mut *DIGEST.lock());
}

pub fn digest() -> u64 {
    DIGEST.lock().finish()
}
