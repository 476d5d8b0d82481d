//! Until when this builder is to grant jobs and post. Pure.
//!
//! The leading sequencer decides. Receipts fall due whether or not there is one, so without it a
//! follower decides, and without any sequencer the builder that was posting goes on.
//!
//! But silent sequencers may be running, on a backup that does not know this builder and so has not
//! waited for it. They notice their loss only if the ledger has a piece of a lost batch when they start.
//! A batch's data settles nothing. So a new builder posts that first, and posts the proof only once
//! sequencers that have the batch have appointed it *after* the ledger showed a piece. A reorg may drop that
//! piece, so until one of its batches is final, it needs a new appointment after each reorg.

use std::time::{Duration, Instant};

use veil_api::building::LEASE;
use veil_api::building::proto::ReportReply;
use veil_settlement::Clearance;

/// What the ledger had at one moment.
#[derive(Clone, Copy, Default)]
pub struct Shown {
    /// Those of which it had at least a piece.
    pub batches: u64,
    pub final_batches: u64,
    pub reorgs: u64,
}

pub struct PostingLease {
    /// When it last asked the sequencers, if their answer told it to post.
    told_at: Option<Instant>,
    /// How long that answer holds while no sequencer can give a new one.
    unattended_for: Duration,
    leaders_answers: usize,
    /// The batches that were stored when the log had learned of this builder.
    known_from: Option<u64>,
    stored: u64,
    /// What the ledger showed before the sequencers were last asked and told it to post.
    confirmed: Shown,
}

impl PostingLease {
    pub fn new(unattended_for: Duration) -> Self {
        Self {
            told_at: None,
            unattended_for,
            leaders_answers: 0,
            known_from: None,
            stored: 0,
            confirmed: Shown::default(),
        }
    }

    /// Takes `member`'s part of each sequencer's last answer, or silence, and returns the new end.
    /// By `asked_at`, the ledger had what is `shown`.
    pub fn renew(
        &mut self,
        heard: &[Option<ReportReply>],
        member: usize,
        asked_at: Instant,
        shown: Shown,
    ) -> Option<Instant> {
        self.count_batches(heard, member);
        let has_leader = heard.iter().flatten().any(|it| it.posts.is_some() || it.knows_leader);
        let stands_in = |reply: &Option<ReportReply>| reply.as_ref()?.stands_in;
        let deputy = heard.iter().position(|reply| stands_in(reply).is_some());
        let word = match has_leader {
            true => heard[member].as_ref().and_then(|reply| reply.posts),
            false => stands_in(&heard[member]).filter(|_| deputy == Some(member)),
        };
        if let Some(posts) = word {
            self.told_at = posts.then_some(asked_at);
        }
        if word == Some(true) {
            self.confirmed = shown;
        }
        let is_attended = has_leader || deputy.is_some();
        let told_at =
            self.told_at.filter(|_| is_attended || self.settles_before() >= self.stored)?;
        Some(told_at + if is_attended { LEASE } else { self.unattended_for.max(LEASE) })
    }

    /// The first batch whose proof it must not post. There is none once the ledger would show every
    /// backup that lacks this builder to be old.
    fn settles_before(&self) -> u64 {
        if self.is_exposed_by(self.confirmed.batches) { u64::MAX } else { self.confirmed.batches }
    }

    pub fn clearance(&self) -> Clearance {
        let Shown { final_batches, reorgs, .. } = self.confirmed;
        let reorgs = (!self.is_exposed_by(final_batches)).then_some(reorgs);
        Clearance { settles_before: self.settles_before(), reorgs }
    }

    /// Whether no backup that lacks this builder has as many `batches`.
    fn is_exposed_by(&self, batches: u64) -> bool {
        self.known_from.is_some_and(|first| batches > first)
    }

    fn count_batches(&mut self, heard: &[Option<ReportReply>], member: usize) {
        let Some(reply) = &heard[member] else { return };
        self.stored = self.stored.max(reply.stored_batches);
        self.leaders_answers += usize::from(reply.posts.is_some());
        // A leader logs a builder at its first report, ahead of any batch that it seals later.
        if self.leaders_answers > 1 {
            self.known_from.get_or_insert(self.stored);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that each round of answers leaves of the lease, counted from the first.
    fn ends(rounds: &[[Option<ReportReply>; 3]]) -> Vec<Option<u64>> {
        let (mut lease, start) = (PostingLease::new(Duration::from_secs(600)), Instant::now());
        let end = |(second, heard): (u64, &[_; 3])| {
            let asked_at = start + Duration::from_secs(second);
            let ends = [0, 1, 2].map(|member| lease.renew(heard, member, asked_at, pieces(0)));
            ends[2].map(|end| (end - start).as_secs())
        };
        (0..).zip(rounds).map(end).collect()
    }

    fn pieces(batches: u64) -> Shown {
        Shown { batches, ..Shown::default() }
    }

    fn leader(posts: bool) -> Option<ReportReply> {
        Some(ReportReply { posts: Some(posts), knows_leader: true, ..Default::default() })
    }

    fn follower() -> Option<ReportReply> {
        Some(ReportReply { knows_leader: true, ..Default::default() })
    }

    fn deputy(posts: bool) -> Option<ReportReply> {
        Some(ReportReply { stands_in: Some(posts), ..Default::default() })
    }

    #[test]
    fn the_first_sequencer_names_the_poster_only_while_none_knows_of_a_leader() {
        let rounds = [
            [leader(false), deputy(true), None],
            [None, deputy(true), follower()],
            [None, deputy(true), deputy(false)],
            [deputy(false), deputy(true), None],
        ];
        assert_eq!(ends(&rounds), [None, None, Some(5), None]);
    }

    #[test]
    fn a_new_builder_posts_alone_only_once_the_ledger_would_expose_a_backup_that_lacks_it() {
        let (mut lease, start) = (PostingLease::new(Duration::from_secs(600)), Instant::now());
        for stored_batches in [4, 4, 9] {
            let reply = leader(true).map(|reply| ReportReply { stored_batches, ..reply });
            lease.renew(&[reply], 0, start, pieces(4));
        }
        assert_eq!(lease.settles_before(), 4);
        // A piece that appears during the silence may be a restored log's, or have come after its start.
        assert_eq!([4, 5].map(|shown| lease.renew(&[None], 0, start, pieces(shown))), [None; 2]);
        assert_eq!(lease.settles_before(), 4);

        lease.renew(&[leader(true)], 0, start, pieces(5));
        assert_eq!(
            lease.renew(&[None], 0, start, pieces(5)),
            Some(start + Duration::from_secs(600))
        );
        assert_eq!(lease.settles_before(), u64::MAX);
    }

    #[test]
    fn a_reorg_stops_a_new_builder_unless_it_was_appointed_after_one_of_its_batches_was_final() {
        let (mut lease, start) = (PostingLease::new(Duration::from_secs(600)), Instant::now());
        let mut stopped_after = |reply, final_batches, reorgs| {
            lease.renew(&[reply], 0, start, Shown { batches: 5, final_batches, reorgs });
            lease.clearance().reorgs
        };
        let told = || leader(true).map(|reply| ReportReply { stored_batches: 4, ..reply });
        assert_eq!([1, 2].map(|reorgs| stopped_after(told(), 4, reorgs)), [Some(1), Some(2)]);
        // A batch that becomes final during the silence may be a restored log's.
        assert_eq!(stopped_after(None, 5, 3), Some(2));
        assert_eq!(stopped_after(told(), 5, 3), None);
    }

    #[test]
    fn the_poster_goes_on_with_no_sequencer_but_not_when_it_has_lost_only_the_leader() {
        let silence = || [None, None, None];
        let rounds = [[leader(true), None, None], silence(), [None, follower(), None]];
        assert_eq!(ends(&rounds), [Some(3), Some(600), Some(3)]);
        assert_eq!(ends(&[[leader(false), None, None], silence()]), [None, None]);
    }
}
