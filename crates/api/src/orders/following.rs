//! How a member learns its exchange's rows, and then each change to them.

use borsh::{BorshDeserialize, BorshSerialize};
use tonic::Status;
use veil_market::{Entry, Image, Row, Time, Timer};

use crate::packed::Unpacking;

/// A piece with this many rows has about 400 KB.
const PIECE_ITEMS: usize = 1024;

/// One message of a stream that a member follows.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Followed {
    /// Some of the image's rows.
    Rows(Vec<Row>),
    /// Some of the image's timers.
    Timers(Vec<Timer>),
    /// The rest of the image, which completes it.
    Image(Box<Image>),
    /// An entry after the image. One with no events only tells the time.
    Entry(Entry),
    /// No image is needed, as the entries go on from the one that the member has reached.
    Resumed,
}

impl Followed {
    /// That of the entry to which it brings the member.
    pub fn time(&self) -> Option<Time> {
        match self {
            Self::Image(image) => Some(image.moment.time),
            Self::Entry(entry) => Some(entry.moment.time),
            Self::Rows(_) | Self::Timers(_) | Self::Resumed => None,
        }
    }

    /// The messages that start a stream.
    pub fn pieces(mut image: Image) -> impl Iterator<Item = Self> + Send {
        let rows = in_pieces(std::mem::take(&mut image.rows)).map(Self::Rows);
        let timers = in_pieces(std::mem::take(&mut image.timers)).map(Self::Timers);
        rows.chain(timers).chain([Self::Image(Box::new(image))])
    }
}

fn in_pieces<T>(items: Vec<T>) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter();
    std::iter::repeat_with(move || Vec::from_iter(items.by_ref().take(PIECE_ITEMS)))
        .take_while(|piece| !piece.is_empty())
}

/// The entries after an image.
pub struct FollowStream {
    messages: Unpacking<Followed>,
    /// That of the replica which sends them.
    pub seat: usize,
}

impl FollowStream {
    /// Reads the image with which `messages` start, unless they resume.
    pub(super) async fn start(
        mut messages: Unpacking<Followed>,
        seat: usize,
    ) -> Result<(Option<Image>, Self), Status> {
        let (mut rows, mut timers) = (Vec::new(), Vec::new());
        loop {
            match messages.receive().await? {
                Followed::Rows(piece) => rows.extend(piece),
                Followed::Timers(piece) => timers.extend(piece),
                Followed::Image(rest) => {
                    return Ok((Some(Image { rows, timers, ..*rest }), Self { messages, seat }));
                }
                Followed::Resumed => return Ok((None, Self { messages, seat })),
                Followed::Entry(_) => return Err(out_of_turn()),
            }
        }
    }

    /// It loses nothing if it is cancelled. After an error, start again from a new image.
    pub async fn receive(&mut self) -> Result<Entry, Status> {
        match self.messages.receive().await? {
            Followed::Entry(entry) => Ok(entry),
            _ => Err(out_of_turn()),
        }
    }
}

fn out_of_turn() -> Status {
    Status::internal("the sequencer mixed entries with the pieces of an image")
}
