//! What the streams to the sequencers tell the matcher.

use tokio::sync::mpsc;
use tokio_util::sync::DropGuard;
use veil_api::orders::{FromLog, ToLog};
use veil_market::{Entry, Image, MemberId, Moment};

pub enum News {
    Followed(Followed),
    /// A claim has been made, and any earlier one is over.
    Claimed(Candidacy),
    /// What the latest claim has brought, under whichever of the sequencers' leaders.
    Led(FromLog),
    /// That claim is over.
    Lost,
}

/// Entries follow an image without a gap, until the next image.
pub enum Followed {
    Image(Box<Image>),
    Entry(Entry),
}

/// One claim, and the term that may come of it. Dropping this ends both.
pub struct Candidacy {
    /// Each claim has its own, so that no late grant of an earlier one is taken for this one's.
    pub member: MemberId,
    pub to_log: mpsc::UnboundedSender<ToLog>,
    pub _withdrawal: DropGuard,
}

impl Followed {
    pub fn moment(&self) -> Moment {
        match self {
            Self::Image(image) => image.moment,
            Self::Entry(entry) => entry.moment,
        }
    }
}
