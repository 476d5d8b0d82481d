//! The part of an earlier release's state that becomes the desk's.

use borsh::{BorshDeserialize, BorshSerialize};

use super::intent::Intent;
use super::orders::Tracked;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Remains {
    pub(super) orders: Vec<Tracked>,
    /// Those that had not been put away in files of their own.
    pub(super) intents: Vec<Intent>,
    /// The number of the last of the daemon's fills that the wallet had read.
    pub(super) fills_taken: u64,
}
