//! Writing through a follower, when the leader is out of reach.
//!
//! A node goes to the leader itself, as a follower that passed its posts on would double the traffic.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic::Request;
use tonic::metadata::MetadataValue;

/// With this header, a node asks a follower to pass its write on to the leader, as is done for any
/// wallet.
pub const PASS_ON_HEADER: &str = "veil-pass-on";
/// Then the leader is tried again, which takes seconds if its link is still silent.
const LASTS: Duration = Duration::from_secs(60);

/// When it began. Clones share it.
#[derive(Clone, Debug, Default)]
pub(super) struct Detour(Arc<Mutex<Option<Instant>>>);

impl Detour {
    /// A writer `is_barred` once every replica has failed it, and not all by an answer. Otherwise it
    /// has reached the leader, and followers would only fill their links.
    pub fn request<T>(&self, write: T, is_barred: bool) -> Request<T> {
        let (mut request, mut began) = (Request::new(write), self.0.lock());
        if is_barred {
            *began = Some(Instant::now());
        }
        if began.is_some_and(|began| began.elapsed() < LASTS) {
            request.metadata_mut().insert(PASS_ON_HEADER, MetadataValue::from_static("1"));
        }
        request
    }
}
