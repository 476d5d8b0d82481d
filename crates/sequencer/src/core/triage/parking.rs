//! Requests that wait for an input to be created.
//!
//! In a busy second a third of all requests wait here briefly, so parking and release must be cheap.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Instant;

use foldhash::HashMap;
use veil_api::limits::PARKING_TIME;
use veil_protocol::Commitment;

/// A request's own place, which it keeps if it has to wait again.
#[derive(Clone, Copy)]
pub struct Place {
    number: usize,
    pub until: Instant,
}

/// A value, after the note that it waits for.
type Parked<T> = Box<(Commitment, T)>;

/// Values that each wait for one note, for [`PARKING_TIME`] in all.
pub struct Parking<T> {
    /// Every place whose time has not run out, the oldest first.
    places: VecDeque<(Instant, Option<Parked<T>>)>,
    first_number: usize,
    /// Heaps, because anyone can fill the whole table with actions that wait for one note.
    by_note: HashMap<Commitment, BinaryHeap<Reverse<usize>>>,
    len: usize,
}

impl<T> Parking<T> {
    pub fn new() -> Self {
        Self { places: VecDeque::new(), first_number: 0, by_note: HashMap::default(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn new_place(&mut self, now: Instant) -> Place {
        let (number, until) = (self.first_number + self.places.len(), now + PARKING_TIME);
        self.places.push_back((until, None));
        Place { number, until }
    }

    /// The time of `place` must not have run out.
    pub fn park(&mut self, note: Commitment, place: Place, value: T) {
        self.by_note.entry(note).or_default().push(Reverse(place.number));
        self.places[place.number - self.first_number].1 = Some(Box::new((note, value)));
        self.len += 1;
    }

    /// Takes out all that wait for `note`, in the order that they arrived.
    pub fn release(&mut self, note: &Commitment) -> impl Iterator<Item = T> {
        let mut waiting = self.by_note.remove(note).unwrap_or_default();
        self.len -= waiting.len();
        std::iter::from_fn(move || {
            Some(self.places[waiting.pop()?.0 - self.first_number].1.take()?.1)
        })
    }

    /// Takes out one whose time has run out.
    pub fn pop_overdue(&mut self, now: Instant) -> Option<T> {
        loop {
            let (_, parked) = self.places.pop_front_if(|(until, _)| *until <= now)?;
            self.first_number += 1;
            let Some((note, value)) = parked.map(|it| *it) else { continue };
            let waiting = self.by_note.get_mut(&note).expect("each value is listed by its note");
            // It is the oldest of all.
            waiting.pop();
            if waiting.is_empty() {
                self.by_note.remove(&note);
            }
            self.len -= 1;
            return Some(value);
        }
    }
}
