//! Who gets a tombstone. They cost their sender nothing, so strangers can take all the common room.
//!
//! A resend that stays unknown holds up the notes that it would spend. So the rest of the room is
//! rationed by live note, and making one of those takes a deposit or a fee.

use std::io;

use foldhash::HashMap;
use veil_protocol::Commitment;

use crate::ordering::OrderingState;
use crate::parcel::Prepared;

const TOMBSTONES_PER_NOTE: u8 = 16;
/// The count starts afresh at this many notes, which bounds its memory.
const NOTES_MAX: usize = 1 << 18;

/// What each note has used under this leader.
#[derive(Default)]
pub struct Rations(HashMap<Commitment, u8>);

impl Rations {
    /// Whether `action` may have a tombstone, which then counts against one of its notes if need be.
    pub fn grant(&mut self, ordering: &OrderingState, action: &Prepared) -> io::Result<bool> {
        if ordering.has_room_for_tombstone(action.expiry) {
            return Ok(true);
        }
        if self.0.len() >= NOTES_MAX {
            self.0.clear();
        }
        for note in action.legs().iter().filter_map(|leg| leg.input) {
            if ordering.has_reserve_for_tombstone() && ordering.position_of(&note)?.is_some() {
                let used = self.0.entry(note).or_default();
                if *used < TOMBSTONES_PER_NOTE {
                    *used += 1;
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
