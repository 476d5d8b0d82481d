//! An ended order's row as it is kept on disk, so that any folder of its owner can learn its terms.

use std::io;

use veil_market::{OrderId, Row, RowId, Ticket};
use veil_protocol::PublicKey;

use crate::Outcome;
use crate::ends::End;

/// The longest row that has no shown size, without its trader and id.
pub const FINAL_ROW_BYTES: usize = 274;

/// It is masked, and only the trader's key and the order's id give its place and its mask. Neither is
/// on that disk.
pub type FinalRow = [u8; FINAL_ROW_BYTES];

/// A final row before it is masked. The hashing is left to whoever stores it. Clones are cheap.
#[derive(Clone)]
pub struct EndedRow(End);

pub(crate) struct Mask {
    /// It differs for each end, as an id that has been forgotten can be used again.
    pub key: RowId,
    bytes: FinalRow,
    /// The trader and the id, with which a row's encoding starts.
    name: Vec<u8>,
}

impl EndedRow {
    /// `None` if no ticket opened under its id.
    pub(crate) fn of(end: &End) -> Option<Self> {
        end.row.is_some().then(|| Self(end.clone()))
    }

    pub fn id(&self) -> RowId {
        self.0.id
    }

    /// The key under which it is stored, and its bytes.
    pub fn masked(&self) -> (RowId, FinalRow) {
        let Self(end) = self;
        let row = end.row.as_ref().expect("it has a row").to_row(end.was_suspended);
        let mask = Mask::new((row.ticket.trader, row.ticket.id), end.outcome());
        (mask.key, mask.cover(&row))
    }
}

impl Mask {
    pub fn new(name: (PublicKey, OrderId), outcome: Outcome) -> Self {
        let name = borsh::to_vec(&name).expect("writing to memory cannot fail");
        let mut hasher = blake3::Hasher::new();
        let mut stream =
            hasher.update(b"veil/final-row").update(&name).update(&outcome.0).finalize_xof();
        let mut mask = Self { key: RowId([0; 16]), bytes: [0; FINAL_ROW_BYTES], name };
        stream.fill(&mut mask.key.0);
        stream.fill(&mut mask.bytes);
        mask
    }

    fn cover(&self, row: &Row) -> FinalRow {
        let encode = |row: &Row| borsh::to_vec(row).expect("writing to memory cannot fail");
        let mut plain = encode(row);
        // The stored rows have a fixed size, and an ended order has nothing left to show.
        if plain.len() > self.name.len() + FINAL_ROW_BYTES {
            plain = encode(&Row { ticket: Ticket { show: None, ..row.ticket }, ..row.clone() });
        }
        self.applied_to(&plain[self.name.len()..])
    }

    /// It fails only for bytes that [`EndedRow::masked`] did not make.
    pub fn uncover(&self, kept: &FinalRow) -> io::Result<Row> {
        let plain = [&self.name[..], &self.applied_to(kept)].concat();
        borsh::BorshDeserialize::deserialize(&mut &plain[..])
    }

    fn applied_to(&self, bytes: &[u8]) -> FinalRow {
        let mut masked = self.bytes;
        masked[..bytes.len()].iter_mut().zip(bytes).for_each(|(masked, byte)| *masked ^= byte);
        masked
    }
}

#[cfg(test)]
mod tests {
    use veil_market::{Cause, Time};

    use super::*;

    #[test]
    fn the_longest_row_just_fits_and_each_end_has_its_own_place_and_mask() {
        // Every option is then there. The two other bytes put the limit and the stop in lowest terms.
        let mut bytes = [1; 1024];
        (bytes[97], bytes[122]) = (2, 2);
        let row: Row = borsh::BorshDeserialize::deserialize(&mut &bytes[..]).unwrap();
        let [first, second] = [1000, 2000].map(|ended| {
            let outcome = Outcome::new(Cause::Filled, Some((Time(1), 1)), Time(ended));
            Mask::new((row.ticket.trader, row.ticket.id), outcome)
        });
        assert_eq!(borsh::object_length(&row).unwrap() - first.name.len(), FINAL_ROW_BYTES);
        assert!(first.uncover(&first.cover(&row)).unwrap() == row);
        assert!(first.key != second.key && first.cover(&row) != second.cover(&row));

        let shown = Ticket { show: std::num::NonZeroU64::new(5), ..row.ticket };
        let shorter = Row { ticket: Ticket { stop: None, ..shown }, ..row.clone() };
        assert!(first.uncover(&first.cover(&shorter)).unwrap() == shorter);
        assert!(first.cover(&Row { ticket: shown, ..row.clone() }) == first.cover(&row));
    }
}
