//! Items that were asked for while their window was missing.
//!
//! One request may span more windows than a short disk holds, so that fetching the last would drop the
//! first. Each window therefore leaves here what was wanted of it.

use std::collections::VecDeque;

use veil_api::guide::SpendPlace;

use super::file::{ProvenItems, window_of};

/// Twice the largest request.
const WANTED_MAX: usize = 1024;

/// Places in one batch, with their items once those have come. The oldest first.
#[derive(Default)]
pub struct Wanted(VecDeque<(Vec<SpendPlace>, Option<ProvenItems>)>);

impl Wanted {
    /// If they have not come yet, they are wanted from now on.
    pub fn ask(&mut self, places: &[SpendPlace]) -> Option<ProvenItems> {
        if let Some((_, items)) = self.0.iter().find(|(wanted, _)| wanted == places) {
            return items.clone();
        }
        if self.0.len() == WANTED_MAX {
            self.0.pop_front();
        }
        self.0.push_back((places.to_vec(), None));
        None
    }

    pub fn awaited_in(&self, window: u64) -> Vec<Vec<SpendPlace>> {
        let awaited = self.0.iter().filter(|(_, items)| items.is_none()).map(|(places, _)| places);
        awaited.filter(|places| window_of(places[0].batch) == window).cloned().collect()
    }

    pub fn deliver(&mut self, places: &[SpendPlace], items: ProvenItems) {
        if let Some((_, slot)) = self.0.iter_mut().find(|(wanted, _)| wanted == places) {
            *slot = Some(items);
        }
    }
}
