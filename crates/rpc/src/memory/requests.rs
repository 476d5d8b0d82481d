//! The memory that holds a client's requests.
//!
//! The decoder makes room for a whole message as soon as it knows the length, and keeps that room until
//! the call ends. So a call counts for the longest message that it has announced.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::Frame;
use tonic::Status;
use tonic::body::Body;

use super::account::{Account, Charge, OVERHEAD_BYTES};

/// A gRPC message starts with a flag, and its length in four big-endian bytes.
const PREFIX_BYTES: usize = 5;

/// Counts a call's requests. The body fails at the first message for which there is no room.
pub(crate) fn meter_request(account: &Arc<Account>, body: Body) -> Result<Body, Status> {
    let mut charge = account.charge(0);
    charge.raise_to(OVERHEAD_BYTES)?;
    Ok(Body::new(Metered { body, charge, lengths: Lengths::default() }))
}

struct Metered {
    body: Body,
    charge: Charge,
    lengths: Lengths,
}

impl http_body::Body for Metered {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        if let Some(data) = frame.as_ref().and_then(Frame::data_ref) {
            let longest = self.lengths.longest_in(data);
            self.charge.raise_to(OVERHEAD_BYTES + longest)?;
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

/// Follows the messages of a call, however they are cut into frames.
#[derive(Default)]
struct Lengths {
    prefix: Vec<u8>,
    /// What is still to come of the current message.
    missing: usize,
}

impl Lengths {
    /// The longest message that the call's next bytes announce.
    fn longest_in(&mut self, mut data: &[u8]) -> usize {
        let mut longest = 0;
        loop {
            let skipped = self.missing.min(data.len());
            (self.missing, data) = (self.missing - skipped, &data[skipped..]);
            let taken = (PREFIX_BYTES - self.prefix.len()).min(data.len());
            self.prefix.extend(&data[..taken]);
            data = &data[taken..];
            let Ok([_, length @ ..]) = <[u8; PREFIX_BYTES]>::try_from(&*self.prefix) else {
                return longest;
            };
            self.prefix.clear();
            self.missing = u32::from_be_bytes(length) as usize;
            longest = longest.max(self.missing);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_length_is_found_wherever_the_frames_are_cut() {
        let message = |length: u8| [vec![0, 0, 0, 0, length], vec![0xff; length.into()]].concat();
        let call = [3, 0, 200, 7].map(message).concat();
        for frame_bytes in 1..=call.len() {
            let mut lengths = Lengths::default();
            let longest = call.chunks(frame_bytes).map(|frame| lengths.longest_in(frame)).max();
            assert_eq!((longest, lengths.missing), (Some(200), 0));
        }
    }
}
