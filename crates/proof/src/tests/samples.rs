//! Sample chains under a given version of the rules.

use veil_protocol::RulesVersion;
use veil_sample::Sample;

pub(crate) fn sample_under(version: RulesVersion, seed: u64, aged: u64, notes: usize) -> Sample {
    Sample::under(version, &std::env::temp_dir(), seed, aged, notes).unwrap()
}

/// Every leg of its batches is short.
pub(crate) fn newest_sample(seed: u64, aged: u64, notes: usize) -> Sample {
    sample_under(RulesVersion::Third, seed, aged, notes)
}
