//! This build's release, and the formats that it may write.
//!
//! A release that changes what nodes store or send each other adds a *format level*. It reads the formats
//! of all its levels at any time, but writes those of a new one only once [`format_level`] has reached that.
//! Until then, nodes of the release before can run beside it, and on its data. See `docs/spec/formats.md`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

/// The name of this build's release.
pub const NAME: &str = env!("CARGO_PKG_VERSION");
/// The level of release 0.5.0. Its stored data is read, but no node runs at it.
pub const FIRST_LEVEL: u32 = 1;
/// The level of release 0.6.0, and the lowest at which a node runs.
pub const SECOND_LEVEL: u32 = 2;
/// The level that follows release 0.6.0. `docs/spec/formats.md` lists what starts with it.
pub const THIRD_LEVEL: u32 = 3;
/// The highest level whose formats this build knows.
pub const NEWEST_LEVEL: u32 = THIRD_LEVEL;

static LEVEL: AtomicU32 = AtomicU32::new(SECOND_LEVEL);

/// What a node says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub release: String,
    /// The level that it writes.
    pub format_level: u32,
    pub newest_format_level: u32,
}

impl Release {
    /// The release of this process.
    pub fn own() -> Self {
        Self {
            release: NAME.into(),
            format_level: format_level(),
            newest_format_level: NEWEST_LEVEL,
        }
    }
}

/// The level whose formats this process must write.
pub fn format_level() -> u32 {
    LEVEL.load(Relaxed)
}

/// For a node that has learned of its cluster's level. That never falls.
pub fn raise_format_level(level: u32) {
    assert!(level <= NEWEST_LEVEL, "this build knows the level");
    LEVEL.fetch_max(level, Relaxed);
}
