//! Reading ahead. With a million rows nearly every look-up waits for memory, and each command has a chain
//! of them. Taking each link for many commands at once lets their waits overlap. It changes no verdict.

use std::hint::black_box;
use std::sync::Arc;

use veil_market::{Kind, RowId};

use super::Entry;
use crate::Rollup;
use crate::prepared::{FundingMove, PreparedCommand};
use crate::row::{Listing, Row};

/// What this many commands need fits well in a core's own cache.
const PREFETCHED_COMMANDS: usize = 96;

impl<R: Rollup> Entry<'_, R> {
    /// Comes before the command at `position`.
    pub(super) fn prefetch_ahead(&mut self, commands: &[PreparedCommand], position: usize) {
        if position.is_multiple_of(PREFETCHED_COMMANDS) {
            self.table.rows.index_newest();
            self.prefetch(&commands[position..commands.len().min(position + PREFETCHED_COMMANDS)]);
        }
    }

    fn prefetch(&self, commands: &[PreparedCommand]) {
        let (rows, mut openings, mut named) = (&self.table.rows, Vec::new(), Vec::new());
        for command in commands {
            match command {
                PreparedCommand::Open(opening) => openings.push(&**opening),
                PreparedCommand::Match { fills, .. } => {
                    named.extend(fills.iter().map(|fill| fill.maker))
                }
                PreparedCommand::Request(request) => named.extend(&request.rows),
                PreparedCommand::Close { row, .. } => named.push(*row),
                _ => {}
            }
        }
        openings.iter().for_each(|opening| touch((opening.note, opening.key, opening.balances)));
        openings.iter().for_each(|opening| touch_listing(&opening.listing));

        let replaced = Vec::from_iter(openings.iter().filter_map(|opening| opening.replaces));
        let new = openings.iter().map(|opening| &opening.listing.id);
        rows.prefetch_ids(named.iter().chain(&replaced).chain(new.clone()));
        self.table.ends.prefetch(replaced.iter().chain(new));
        rows.prefetch_new(openings.iter().map(|opening| (&*opening.listing, &opening.key)));
        self.prefetch_rows(&replaced);
        let makers = self.prefetch_rows(&named);

        // Only a fill reads a signed order.
        let takers =
            openings.iter().filter(|opening| opening.listing.ticket.order.kind != Kind::PostOnly);
        let resting = makers.iter().map(|row| &row.signed);
        for signed in resting.chain(takers.map(|opening| &opening.signed)) {
            let order = &signed.order;
            touch((Arc::strong_count(signed), order.head.key, order.terms, order.trail, order.pad));
        }
        let old = makers.iter().map(|row| (row.shown.progress.note, row.hashed_nullifier));
        let new = openings.iter().map(|opening| (opening.note, opening.nullifier));
        let (mut notes, mut nullifiers): (Vec<_>, Vec<_>) = old.chain(new).unzip();
        for FundingMove { action, .. } in openings.iter().filter_map(|it| it.funding_move.as_ref())
        {
            notes.extend(action.spends().iter().filter_map(|spend| spend.input));
            notes.extend(action.posted().legs().iter().map(|leg| leg.commitment));
            nullifiers.extend(action.spends().iter().map(|spend| spend.nullifier));
        }
        self.rollup.prefetch(&notes, &nullifiers);
    }

    /// Returns those that are open.
    fn prefetch_rows(&self, ids: &[RowId]) -> Vec<&Row> {
        let slots = Vec::from_iter(ids.iter().filter_map(|id| self.table.rows.find(id)));
        let rows = Vec::from_iter(slots.iter().map(|slot| &self.table.rows[*slot]));
        for row in &rows {
            touch((row.shown.progress, row.key, row.hashed_nullifier, row.balances));
        }
        rows.iter().for_each(|row| touch_listing(&row.shown.listing));
        self.table.rows.prefetch_changes(&slots);
        rows
    }
}

/// Copying a value reads all of its cache lines, and nothing waits for the copy.
fn touch(value: impl Copy) {
    black_box(value);
}

#[inline]
fn touch_listing(listing: &Arc<Listing>) {
    touch((Arc::strong_count(listing), listing.id, listing.trader, listing.ticket));
}
