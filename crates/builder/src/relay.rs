//! Passes the latest sealed batches on to the next builders, to spare the sequencers.

use std::collections::VecDeque;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;
use tonic::Status;
use veil_api::building::proto::{FollowRequest, Piece};
use veil_api::building::{Endorsed, LANES};
use veil_monitor::Counter;

/// Clones share it.
#[derive(Clone)]
pub struct Relay {
    latest: watch::Sender<Latest>,
    /// How many batches it keeps.
    pub length: usize,
    pub passed_on: Counter,
}

#[derive(Default)]
struct Latest {
    /// Counts the times that the builder has started again. Its batches may then be different ones.
    run: u64,
    rebuilt_at: u64,
    first: u64,
    batches: VecDeque<Endorsed>,
}

impl Relay {
    pub fn new(length: usize) -> Self {
        Self { latest: watch::Sender::default(), length, passed_on: Counter::default() }
    }

    /// Drops every batch and ends every stream. The next to be added is number `first`.
    pub fn restart(&self, first: u64, rebuilt_at: u64) {
        let batches = VecDeque::new();
        self.latest.send_modify(|it| *it = Latest { run: it.run + 1, rebuilt_at, first, batches });
    }

    pub fn add(&self, batch: Endorsed) {
        self.latest.send_modify(|latest| {
            latest.batches.push_back(batch);
            if latest.batches.len() > self.length {
                latest.batches.pop_front();
                latest.first += 1;
            }
        });
    }

    /// It never waits for its reader, and fails once that has fallen too far behind.
    pub fn follow(&self, request: FollowRequest) -> BoxStream<'static, Result<Piece, Status>> {
        let (relay, run) = (self.clone(), self.latest.borrow().run);
        let batches =
            stream::iter((request.from..u64::MAX).step_by(LANES as usize)).then(move |number| {
                let (relay, request) = (relay.clone(), request.clone());
                async move {
                    let is_void =
                        |it: &Latest| (it.run, it.rebuilt_at) != (run, request.rebuilt_at);
                    let has_come = |it: &Latest| number < it.first + it.batches.len() as u64;
                    let mut latest = relay.latest.subscribe();
                    let latest = latest.wait_for(|it| is_void(it) || has_come(it)).await;
                    let batch = latest.ok().filter(|it| !is_void(it)).and_then(|it| {
                        it.batches.get(number.checked_sub(it.first)? as usize).cloned()
                    });
                    let batch =
                        batch.ok_or_else(|| Status::not_found("the builder lacks the batch"))?;
                    relay.passed_on.inc();
                    Ok::<_, Status>(stream::iter(batch.pieces(number, &request).map(Ok)))
                }
            });
        batches.try_flatten().boxed()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn it_passes_on_only_the_latest_batches_of_this_run_and_this_rebuild() {
        let relay = Relay::new(2);
        let endorsement = borsh::from_slice(&[0; 64]).unwrap();
        let add = |number: u8| {
            relay.add(Endorsed { batch: vec![number].into(), endorsement, seal: endorsement })
        };
        let follow = |from, rebuilt_at| relay.follow(FollowRequest::new(from, rebuilt_at, &[]));
        // `None` while it waits, and `Some(None)` once it has failed.
        let next = |pieces: &mut BoxStream<Result<Piece, Status>>| {
            pieces.next().now_or_never().map(|piece| Some(piece?.ok()?.bytes[0]))
        };
        relay.restart(5, 1);
        (5..8).for_each(add);
        assert_eq!([next(&mut follow(5, 1)), next(&mut follow(6, 2))], [Some(None); 2]);

        let mut pieces = follow(7, 1);
        assert_eq!([next(&mut pieces), next(&mut pieces)], [Some(Some(7)), None]);
        (8..10).for_each(add);
        assert_eq!(next(&mut pieces), Some(Some(9)));
        relay.restart(11, 1);
        add(11);
        assert_eq!(next(&mut pieces), Some(None));
    }

    #[test]
    fn a_batch_is_resumed_only_after_the_very_bytes_that_it_starts_with() {
        let relay = Relay::new(1);
        let endorsement = borsh::from_slice(&[0; 64]).unwrap();
        relay.add(Endorsed { batch: "abcd".into(), endorsement, seal: endorsement });
        let first_piece = |held: &str| {
            let mut pieces = relay.follow(FollowRequest::new(0, 0, held.as_bytes()));
            let piece = pieces.next().now_or_never().flatten().unwrap().unwrap();
            (piece.offset, piece.bytes)
        };
        assert_eq!(first_piece("abc"), (3, "d".into()));
        for held in ["", "abx", "abcd", "abcde"] {
            assert_eq!(first_piece(held), (0, "abcd".into()));
        }
    }
}
