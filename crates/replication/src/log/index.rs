//! What the log holds and where, counting what is not on disk yet. Pure.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use super::format::{Checkpoint, Record};
use crate::error::damage;
use crate::membership::Membership;
use crate::types::{Ballot, Payload, Position};

/// Where the log stands.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extent {
    pub ballot: Option<Ballot>,
    pub purged: Option<Position>,
    pub last: Option<Position>,
    pub bytes: u64,
}

/// Places are offsets that count every byte ever written, so they only grow.
#[derive(Default)]
pub(super) struct Index {
    ballot: Option<Ballot>,
    purged: Option<Position>,
    last: Option<Position>,
    /// The place of each entry that is kept, ending with `last`.
    places: VecDeque<Range<u64>>,
    /// The latest entries, ending with `last`. Every entry that is not on disk is among them.
    cached: VecDeque<(Position, Payload)>,
    /// Those among the entries that are kept.
    pub memberships: Vec<(Position, Membership)>,
    /// Where each file starts.
    files: VecDeque<u64>,
    end: u64,
}

/// Where a span of entries is to be had.
pub(super) enum Span {
    Cached(Vec<(Position, Payload)>),
    Stored { file: u64, places: Vec<Range<u64>> },
}

impl Index {
    pub fn extent(&self) -> Extent {
        let bytes = self.end - self.files.front().unwrap_or(&self.end);
        Extent { ballot: self.ballot, purged: self.purged, last: self.last, bytes }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// Where the file that takes new records starts.
    pub fn open_file(&self) -> Option<u64> {
        self.files.back().copied()
    }

    pub fn start_file(&mut self, start: u64) {
        self.files.push_back(start);
        self.end = start;
    }

    pub fn checkpoint(&self) -> Record {
        Record::Checkpoint(Checkpoint::new(self.ballot, self.last, self.purged))
    }

    fn next_index(&self) -> u64 {
        self.last.map_or(0, |last| last.index + 1)
    }

    fn first_index(&self) -> u64 {
        self.next_index() - self.places.len() as u64
    }

    /// Takes in the record that follows those so far.
    pub fn add(&mut self, record: &Record) -> io::Result<()> {
        let place = self.end..self.end + record.length();
        match record {
            Record::Ballot(ballot) if Some(*ballot) < self.ballot => {
                return Err(damage("the log's vote goes backwards"));
            }
            Record::Ballot(ballot) => self.ballot = Some(*ballot),
            Record::Entry(at, payload) => {
                if self.last.is_some_and(|last| *at <= last || at.index != last.index + 1) {
                    return Err(damage(format!("entry {} is out of order", at.index)));
                }
                self.places.push_back(place.clone());
                self.cached.push_back((*at, payload.clone()));
                self.memberships.extend(payload.membership().map(|membership| (*at, membership)));
                self.last = Some(*at);
            }
            Record::TruncateAfter(last) => self.truncate_after(*last),
            Record::PurgeThrough(through) => self.purge_through(*through),
            Record::Checkpoint(state) => {
                (self.ballot, self.last, self.purged) = (state.ballot, state.last, state.purged);
            }
        }
        self.end = place.end;
        Ok(())
    }

    fn truncate_after(&mut self, last: Option<Position>) {
        let dropped = self.next_index().saturating_sub(last.map_or(0, |last| last.index + 1));
        self.places.truncate(self.places.len().saturating_sub(dropped as usize));
        self.cached.truncate(self.cached.len().saturating_sub(dropped as usize));
        if dropped > 0 {
            self.last = last;
            self.memberships.retain(|(at, _)| Some(at.index) <= last.map(|last| last.index));
        }
    }

    fn purge_through(&mut self, through: Position) {
        let kept = self.next_index().saturating_sub(through.index + 1) as usize;
        self.places.drain(..self.places.len().saturating_sub(kept));
        self.cached.drain(..self.cached.len().saturating_sub(kept));
        self.memberships.retain(|(at, _)| at.index > through.index);
        self.purged = self.purged.max(Some(through));
        if kept == 0 {
            self.last = self.purged;
        }
    }

    /// Whether every entry after the purged ones is there.
    pub fn is_whole(&self) -> bool {
        self.first_index() == self.purged.map_or(0, |purged| purged.index + 1)
    }

    /// Forgets the closed files that hold no entry any more, and returns their starts.
    pub fn take_empty_files(&mut self) -> Vec<u64> {
        let needed = self.places.front().map_or(self.end, |first| first.start);
        let empty = self.files.iter().skip(1).take_while(|next| **next <= needed).count();
        self.files.drain(..empty).collect()
    }

    /// Drops from memory the entries that end at or before `place`.
    pub fn uncache_before(&mut self, place: u64) {
        while !self.cached.is_empty()
            && self.places[self.places.len() - self.cached.len()].end <= place
        {
            self.cached.pop_front();
        }
    }

    /// The part of `indexes` that is kept, as positions in `places`.
    fn kept(&self, indexes: Range<u64>) -> Range<usize> {
        let (first, next) = (self.first_index(), self.next_index());
        let start = indexes.start.clamp(first, next);
        (start - first) as usize..(indexes.end.clamp(start, next) - first) as usize
    }

    /// Where the entry `index` ends, or 0 if it is not kept.
    pub fn end_of(&self, index: u64) -> u64 {
        self.places.range(self.kept(index..index + 1)).next().map_or(0, |place| place.end)
    }

    /// The bytes of log that `indexes` span.
    pub fn bytes_of(&self, indexes: Range<u64>) -> u64 {
        let kept = self.kept(indexes);
        if kept.is_empty() {
            return 0;
        }
        self.places[kept.end - 1].end - self.places[kept.start].start
    }

    /// The first of `indexes`: as many as start within `bytes_max`, from one file or from memory.
    pub fn span(&self, indexes: Range<u64>, bytes_max: u64) -> Span {
        let kept = self.kept(indexes);
        if kept.is_empty() {
            return Span::Cached(Vec::new());
        }
        let (places, start) = (self.places.range(kept.clone()), self.places[kept.start].start);
        let places = places.take_while(|place| place.start - start < bytes_max);
        let stored = self.places.len() - self.cached.len();
        if let Some(first) = kept.start.checked_sub(stored) {
            return Span::Cached(
                self.cached.range(first..).take(places.count()).cloned().collect(),
            );
        }
        let later = self.files.partition_point(|file| *file <= start);
        let file_end = self.files.get(later).copied().unwrap_or(self.end);
        let places = places.take(stored - kept.start).take_while(|place| place.end <= file_end);
        Span::Stored { file: self.files[later - 1], places: places.cloned().collect() }
    }
}
