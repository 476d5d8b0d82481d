//! Which posts to send next, from what the ledger last said of those that were sent.

use std::collections::BTreeMap;

use veil_api::ledger::Progress;
use veil_api::proving::JobId;
use veil_chain::{Hash, Refusal};

/// A round is short, so that a group's proof never waits long behind later batches' data.
const ROUND_POSTS_MAX: usize = 16;

/// One encoding for the ledger, which goes in one piece or more.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Post {
    /// The data of the batch with this number.
    Data(u64),
    /// The proof that this job made.
    Group(JobId),
}

impl Post {
    pub fn first_batch(&self) -> u64 {
        match self {
            Self::Data(number) => *number,
            Self::Group(job) => job.first,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// Some piece was refused, or lost in a reorg or a failover.
    Missing,
    Pooled,
    InBlock,
}

impl Standing {
    fn of(pieces: &[Progress]) -> Self {
        let of_piece = |progress: &Progress| match progress {
            Progress::Included { .. } | Progress::Final { .. } => Self::InBlock,
            // The same bytes came in pieces of another size. A reorg undoes this answer too.
            Progress::Refused(Refusal::AlreadyPosted) => Self::InBlock,
            Progress::Pending => Self::Pooled,
            Progress::Unknown | Progress::Refused(_) => Self::Missing,
        };
        pieces.iter().map(of_piece).min().unwrap_or(Self::Missing)
    }
}

struct Sent {
    ids: Vec<Hash>,
    standing: Standing,
}

/// The posts that count as sent until the ledger's next block.
#[derive(Default)]
pub struct Outbox(BTreeMap<Post, Sent>);

impl Outbox {
    /// Records the ledger's `answers` to the pieces of `post`. Even a refused post is not sent
    /// again before the next block.
    pub fn sent(&mut self, post: Post, ids: Vec<Hash>, answers: &[Progress]) {
        self.0.insert(post, Sent { ids, standing: Standing::of(answers) });
    }

    /// Has the first group among the `wanted` posts sent again, with its data.
    pub fn forget_next_group(&mut self, wanted: &[(Post, u64)]) {
        let group = wanted.iter().position(|(post, _)| matches!(post, Post::Group(_)));
        for (post, _) in &wanted[..group.map_or(0, |place| place + 1)] {
            self.0.remove(post);
        }
    }

    /// Forgets all but the `wanted` posts, and returns the pieces to ask the ledger about.
    pub fn questions(&mut self, wanted: &[(Post, u64)]) -> Vec<Hash> {
        self.0 = wanted.iter().filter_map(|(post, _)| self.0.remove_entry(post)).collect();
        self.0.values().flat_map(|sent| &sent.ids).copied().collect()
    }

    /// Takes one answer for each of the [`Self::questions`]. What is missing will be sent again.
    pub fn take_answers(&mut self, mut answers: &[Progress]) {
        self.0.retain(|_, sent| {
            sent.standing = Standing::of(answers.split_off(..sent.ids.len()).unwrap_or_default());
            sent.standing != Standing::Missing
        });
    }

    /// The next few of the `wanted` posts, each given with its size.
    ///
    /// The ledger's pool is kept at a block and a half, so that the next block is full and the one
    /// after need not wait for it to be made.
    pub fn next_round(&self, wanted: &[(Post, u64)], block_bytes: u64) -> Vec<Post> {
        let standing = |post| self.0.get(post).map(|sent| sent.standing);
        let mut room = block_bytes * 3 / 2;
        let outside = wanted.iter().filter(|(post, _)| standing(post) != Some(Standing::InBlock));
        let within = outside.take_while(|(_, bytes)| {
            let fits = room > 0;
            room = room.saturating_sub(*bytes);
            fits
        });
        let unsent = within.map(|(post, _)| *post).filter(|post| !self.0.contains_key(post));
        unsent.take(ROUND_POSTS_MAX).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: u64 = 1000;

    fn wanted() -> Vec<(Post, u64)> {
        (0..30).map(|number| (Post::Data(number), 100)).collect()
    }

    /// Sends rounds until there is nothing to send, in two pieces a post, and returns the numbers.
    fn send_all(outbox: &mut Outbox, answer: Progress) -> Vec<u64> {
        let mut numbers = Vec::new();
        while let round @ [_, ..] = &outbox.next_round(&wanted(), BLOCK_BYTES)[..] {
            for &post in round {
                let Post::Data(number) = post else { unreachable!() };
                outbox.sent(post, vec![Hash([number as u8; 32]); 2], std::slice::from_ref(&answer));
                numbers.push(number);
            }
        }
        numbers
    }

    fn after_block(outbox: &mut Outbox, answer: impl Fn(usize) -> Progress) {
        let pieces = outbox.questions(&wanted()).len();
        outbox.take_answers(&Vec::from_iter((0..pieces).map(answer)));
    }

    #[test]
    fn the_pool_is_kept_at_a_block_and_a_half() {
        let mut outbox = Outbox::default();
        assert_eq!(send_all(&mut outbox, Progress::Pending), Vec::from_iter(0..15));
        after_block(&mut outbox, |piece| match piece {
            ..20 => Progress::Included { height: 1 },
            _ => Progress::Pending,
        });
        assert_eq!(send_all(&mut outbox, Progress::Pending), Vec::from_iter(15..25));
    }

    #[test]
    fn a_post_is_sent_again_only_if_a_piece_is_lost_and_once_for_each_block() {
        let mut outbox = Outbox::default();
        send_all(&mut outbox, Progress::Pending);
        after_block(&mut outbox, |piece| match piece {
            3 => Progress::Unknown,
            4 => Progress::Refused(Refusal::TooLarge { bytes: 5000, limit: 4096 }),
            6 | 7 => Progress::Refused(Refusal::AlreadyPosted),
            _ => Progress::Pending,
        });
        assert_eq!(send_all(&mut outbox, Progress::Refused(Refusal::Busy)), [1, 2, 15]);
    }
}
