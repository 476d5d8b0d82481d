//! One seat of a group, as its members tell of it.

pub use self::proto::{Member, Stage};

pub(crate) mod proto {
    tonic::include_proto!("veil.v1.directory");
}

/// The seats of a replicated group.
pub const MEMBERS_MAX: usize = 7;

impl Member {
    /// A founding member that has never moved.
    pub fn at(address: &str) -> Self {
        Self { address: address.into(), ..Self::default() }
    }

    /// Every address that it has had.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.former.iter().chain([&self.address]).map(String::as_str)
    }

    /// Whether this is later news of the seat than `other`.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.former.len(), self.stage()) > (other.former.len(), other.stage())
    }
}

impl Stage {
    /// Whether the member is to be a voter, now or once it has caught up.
    pub fn is_staying(self) -> bool {
        self < Self::Leaving
    }
}
