//! When a candidate may count a vote.
//!
//! A voter that loses its disk learns its votes again from a majority of the others, in its
//! [survey](crate::rejoin::survey). That finds a vote only if a majority held it at one moment. Votes that
//! were each given at some time do not show that, and no clock can, as a paused machine's may stand still.
//! So once a candidate has a majority, it asks those voters whether they have forgotten anything since.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;

use crate::membership::{Membership, Seats};
use crate::types::Ballot;

/// One member's candidacies.
pub(crate) struct Election {
    own: Seats,
    latest: watch::Sender<Tally>,
}

#[derive(Default)]
struct Tally {
    ballot: Ballot,
    grants: Vec<Grant>,
    is_won: bool,
}

/// A vote that a member has given.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub seat: usize,
    /// The id of the voter's incarnation, as it was known before the vote was asked for.
    pub incarnation: Option<u64>,
}

impl Election {
    pub fn new(member: usize) -> Self {
        Self { own: Seats::only(member), latest: watch::Sender::default() }
    }

    /// A majority with only one other voter held its votes together when that one voted.
    pub fn is_decided_by(&self, seat: usize, voters: Membership) -> bool {
        voters.is_quorum(self.own | Seats::only(seat))
    }

    /// Waits until a majority is known to have held its votes for `ballot` together. Returns false if a
    /// later candidacy gets a vote first. `ask` fetches the id of a member's present incarnation.
    pub async fn count<F: Future<Output = Option<u64>>>(
        &self,
        ballot: Ballot,
        grant: Grant,
        voters: Membership,
        ask: impl Fn(usize) -> F,
    ) -> bool {
        let mut grants = Vec::new();
        self.latest.send_modify(|tally| {
            if tally.ballot < ballot {
                *tally = Tally { ballot, ..Tally::default() };
            }
            if tally.ballot == ballot && !tally.is_won {
                tally.grants.push(grant);
                grants = tally.grants.clone();
            }
        });
        let mut tallies = self.latest.subscribe();
        let ended = async {
            let ended = tallies.wait_for(|tally| tally.ballot != ballot || tally.is_won).await;
            ended.is_ok_and(|tally| tally.ballot == ballot)
        };
        let is_held = async {
            self.is_decided_by(grant.seat, voters) || self.are_held(&grants, voters, &ask).await
        };
        tokio::select! {
            biased;
            is_won = ended => is_won,
            true = is_held => {
                self.latest.send_modify(|tally| tally.is_won |= tally.ballot == ballot);
                true
            }
        }
    }

    /// All `grants` were given before this call, so those that are still held were held together as it began.
    async fn are_held<F: Future<Output = Option<u64>>>(
        &self,
        grants: &[Grant],
        voters: Membership,
        ask: &impl Fn(usize) -> F,
    ) -> bool {
        if !voters.is_quorum(self.own | grants.iter().map(|grant| grant.seat).collect()) {
            return false;
        }
        let mut answers = FuturesUnordered::new();
        for &Grant { seat, incarnation } in grants {
            let asked = ask(seat);
            answers.push(async move { (asked.await? == incarnation?).then(|| Seats::only(seat)) });
        }
        let mut holders = self.own;
        while !voters.is_quorum(holders) {
            let Some(holder) = answers.next().await else { return false };
            holders = holders | holder.unwrap_or_default();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use futures::FutureExt;
    use futures::future::LocalBoxFuture;

    use super::*;

    /// Member 0 stands. No clock runs, as on a machine that is paused between any two steps.
    struct Group {
        election: Election,
        /// `None` for a member that is down.
        incarnations: Vec<Cell<Option<u64>>>,
    }

    impl Group {
        fn of(size: usize) -> Self {
            Self { election: Election::new(0), incarnations: vec![Cell::new(Some(1)); size] }
        }

        /// The vote is given now, and reaches the candidate when it is first polled.
        fn vote(&self, seat: usize, term: u64) -> LocalBoxFuture<'_, bool> {
            let grant = Grant { seat, incarnation: self.incarnations[seat].get() };
            let voters = Membership::of(Seats::first(self.incarnations.len()));
            let ask = |seat: usize| ready(self.incarnations[seat].get());
            let ballot = Ballot { term, ..Ballot::default() };
            self.election.count(ballot, grant, voters, ask).boxed_local()
        }
    }

    fn counted(vote: &mut LocalBoxFuture<bool>) -> Option<bool> {
        vote.now_or_never()
    }

    #[test]
    fn a_vote_that_was_lost_with_a_disk_makes_no_majority_however_late_it_arrives() {
        for (size, is_late, since) in [(5, false, Some(2)), (5, true, Some(2)), (7, false, None)] {
            let group = Group::of(size);
            let mut lost = group.vote(1, 2);
            assert!(is_late || counted(&mut lost).is_none(), "it counts before any majority");
            group.incarnations[1].set(since);

            let mut votes = Vec::from_iter((2..=size / 2).map(|seat| group.vote(seat, 2)));
            votes.push(lost);
            assert!(votes.iter_mut().all(|vote| counted(vote).is_none()), "a lost vote counts");
            assert_eq!(counted(&mut group.vote(size - 1, 2)), Some(true));
            assert!(votes.iter_mut().all(|vote| counted(vote) == Some(true)));
        }
    }

    #[test]
    fn votes_of_two_candidacies_make_no_majority() {
        let group = Group::of(5);
        let (mut earlier, mut later) = (group.vote(1, 2), group.vote(2, 3));
        assert_eq!([counted(&mut earlier), counted(&mut later)], [None, None]);
        assert_eq!([counted(&mut earlier), counted(&mut group.vote(3, 2))], [Some(false); 2]);
        assert_eq!([counted(&mut group.vote(4, 3)), counted(&mut later)], [Some(true); 2]);
    }

    #[test]
    fn a_candidate_in_a_group_of_three_asks_nobody() {
        let group = Group::of(3);
        let mut vote = group.vote(1, 2);
        group.incarnations[1].set(None);
        assert_eq!(counted(&mut vote), Some(true));
    }
}
