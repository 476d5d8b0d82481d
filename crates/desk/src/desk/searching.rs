//! Searches for rows and legs that the desk has missed.
//!
//! An order that lacks fills has its own notes looked up. When that is not enough, and after any gap,
//! a *round* lists all of the trader's rows, and then follows every note until it is shown unspent.

use std::collections::BTreeSet;
use std::time::Duration;

use veil_market::{Ask, OrderId};
use veil_protocol::{KeyKind, Line, Nullifier, PostedAction, PostedLeg, Receipt, STEP_LIMIT};

use super::following::News;
use super::state::{Check, Desk, Lookup, Search};
use crate::early_fills::EarlyFills;
use crate::io::Output;
use crate::names::Tag;
use crate::notes::{Holder, Kept};
use crate::order::Order;
use crate::pace::Chase;
use crate::pool::Key;

/// A note whose spending would be a surprise is asked about with this many steps of its line.
const STEPS_FIRST: u32 = 1;
/// Each time that all of a line's steps turn out spent, this many times more are asked about.
const STEPS_GROWTH: u32 = 16;
/// The most nullifiers in one look-up, unless it is *long*. A long one is about a single line.
const PAGE: u32 = 256;
/// Each full page that comes back makes a line's next one eight times as long, up to this many times.
/// The longest has about 6 MB.
const WIDENINGS_MAX: u32 = 2;
/// After this many tries, which take almost 3 s, a long look-up gives way to a short one.
const LONG_LOOKUP_TRIES: u32 = 4;
const LOOKUP_GAP: Duration = Duration::from_millis(250);
/// An exchange's word of further fills is dropped after this many tries that have found none.
const RUMOUR_TRIES: u32 = 2;
/// Rounds are at least this far apart, however often an exchange asks for one.
const ROUND_GAP: Duration = Duration::from_millis(100);
/// An exchange can keep silent about a fill or an end for no longer than this.
const ROUND_PERIOD: Duration = Duration::from_secs(60);

impl Lookup {
    fn is_long(&self) -> bool {
        self.nullifiers.len() > PAGE as usize
    }
}

impl Search {
    /// The notes that the round has yet to be shown unspent.
    fn unvouched(&self) -> impl Iterator<Item = &Key> {
        let asked = self.lookups.values().flat_map(|lookup| &lookup.checks);
        let checks = self.unchecked.iter().chain(asked.map(|(key, _, check)| (key, check)));
        checks.filter(|(_, check)| check.is_for_round).map(|(key, _)| key)
    }

    fn is_asking_about(&self, key: &Key) -> bool {
        let has_key = |lookup: &Lookup| lookup.checks.binary_search_by(|it| it.0.cmp(key)).is_ok();
        self.lookups.values().any(has_key)
    }

    /// The most steps of one line in a look-up.
    fn line_page(&self) -> u32 {
        PAGE * 8u32.pow(self.widenings)
    }
}

impl Desk {
    /// Reads an order that no list has, as it may have ended on another device.
    pub fn ask_about(&mut self, id: OrderId) {
        if self.order(id).is_none() && self.errands.len() < PAGE as usize {
            self.run_errand(Ask::Read(vec![id]), Vec::new());
        }
    }

    /// Asks for a round that begins after now, and returns its number.
    pub fn search_again(&mut self) -> u64 {
        self.search.is_wanted = true;
        self.search.not_before = self.now;
        self.search.started + 1
    }

    /// No round that has begun can vouch for the log as it is now.
    pub(super) fn search_anew(&mut self) {
        self.search.is_wanted = true;
        self.search.last_unfit = self.search.started;
        self.search.early_fills = EarlyFills::default();
    }

    /// Whether the desk has found the order's note and checked all of its fills. If not, it searches.
    pub(super) fn catch_up(&mut self, order: &mut Order) -> bool {
        if let Some(row) = &order.row {
            self.journal.turn_to_run(Tag::of(order.id), &mut order.run, row.salt);
        }
        let note = order
            .row
            .as_ref()
            .and_then(|row| self.notes.following(&row.ticket.note))
            .map(Kept::key);
        let lacks_note = order.row.is_some() && note.is_none();
        let logged = order.row.as_ref().map_or(0, |row| row.progress.fills);
        let is_counted =
            !lacks_note && !order.lacks_fills() && order.end.is_none_or(|end| !end.needs_round);
        // An ended row's fills cannot be counted if the log has forgotten it, or if its note has gone
        // on to other orders. A whole round then shows that nothing more is to be found.
        let has_had_round = order.work.round.is_some_and(|round| round <= self.search.finished);
        let is_caught_up = self.search.has_everything
            || is_counted
            || (order.end.is_some() && has_had_round && order.traded.fills >= logged);
        let is_rumoured = order.end.is_none()
            && (order.work.rumoured_fills > order.row_fills() || order.lacks_fills_before_set());
        order.work.is_behind &= is_rumoured || !is_caught_up;
        if is_caught_up {
            order.see_all_fills();
        } else {
            order.work.round = order.work.round.filter(|_| !has_had_round);
        }
        // The first try only waits, since the legs are usually on their way.
        let due =
            (!is_caught_up || is_rumoured).then(|| order.work.chases.take(Chase::Fills, self.now));
        if let Some(tries @ 1..) = due.flatten() {
            let missing = logged.max(order.work.rumoured_fills).saturating_sub(order.row_fills());
            let keys = Vec::from_iter(
                self.notes.reserved_by(Holder::Order(order.id)).into_iter().chain(note),
            );
            if !is_caught_up
                && order.work.round.is_none()
                && (keys.is_empty() || missing == 0 || tries > 1)
            {
                order.work.round = Some(self.search.started + 1);
                self.search.is_wanted = true;
                self.search.waiting.insert(order.id);
            }
            order.work.is_behind = true;
            // A slow gateway would only get slower for being asked again.
            if !keys.iter().any(|key| self.search.is_asking_about(key)) {
                let steps = missing.saturating_add(STEPS_FIRST);
                for key in keys {
                    self.add_check(key, Check { steps, is_for_round: false });
                }
                if tries > RUMOUR_TRIES {
                    order.work.rumoured_fills = 0;
                }
            }
        }
        is_caught_up
    }

    /// Asks what has spent the note.
    pub(super) fn check_note(&mut self, key: Key) {
        self.add_check(key, Check { steps: STEPS_FIRST, is_for_round: false });
    }

    pub(super) fn check_notes_of(&mut self, holder: Holder) {
        for key in self.notes.reserved_by(holder) {
            self.check_note(key);
        }
    }

    /// A round that is waiting to hear of a move's `spent` notes goes on with those that it `made`.
    /// Its own look-up will show it nothing new, if someone else has told of the move first.
    pub(super) fn pass_round_on(&mut self, spent: &[Key], made: &[Key]) {
        if self.search.unvouched().any(|key| spent.contains(key)) {
            for key in made {
                self.add_check(*key, Check { steps: STEPS_FIRST, is_for_round: true });
            }
        }
    }

    fn add_check(&mut self, key: Key, Check { steps, is_for_round }: Check) {
        let check = self.search.unchecked.entry(key).or_insert(Check { steps, is_for_round });
        check.steps = check.steps.max(steps);
        check.is_for_round = check.is_for_round || is_for_round;
    }

    pub(super) fn take_spends(&mut self, number: u64, spends: &[(PostedAction, Receipt)]) {
        let Some(lookup) = self.search.lookups.remove(&number) else { return };
        let is_for_round = lookup.checks.iter().any(|(.., check)| check.is_for_round);
        let mut spent = BTreeSet::new();
        // A merge needs the notes that earlier ones have made.
        let mut in_order = Vec::from_iter(spends);
        in_order.sort_by_key(|(_, receipt)| (receipt.promise.batch, receipt.promise.index));
        for (action, receipt) in in_order {
            spent.extend(action.legs().iter().map(PostedLeg::nullifier));
            let made = self.follow_receipted(action, receipt, News::Found);
            let is_plain = |key: &Key| self.notes.get(key).is_some_and(|kept| kept.step() == 0);
            for key in Vec::from_iter(made.into_iter().filter(is_plain)) {
                self.add_check(key, Check { steps: STEPS_FIRST, is_for_round });
            }
        }
        for (key, last, check) in lookup.checks {
            let is_stuck =
                self.notes.get(&key).is_some_and(|kept| spent.contains(&kept.held.nullifier()));
            if is_stuck {
                // The gateway's answer does not hold, so this round cannot vouch for the note.
                self.search.is_wanted = true;
                let is_doubted = |(action, receipt): &(PostedAction, Receipt)| {
                    action.legs().iter().any(|leg| self.notes.named(&leg.key).is_some())
                        && !self.believes(receipt, None, action.legs())
                };
                // It may be the fill of an id that a break has lost, so orders go on waiting.
                if !self.search.has_searched_this_era() && spends.iter().any(is_doubted) {
                    self.search.last_unfit = self.search.started;
                }
            } else if spent.contains(&last) {
                let search = &mut self.search;
                if spends.len() >= search.line_page() as usize {
                    search.widenings =
                        (search.widenings + 1).min(WIDENINGS_MAX.saturating_sub(search.stalls));
                }
                self.add_check(
                    key,
                    Check { steps: check.steps.saturating_mul(STEPS_GROWTH), ..check },
                );
            }
        }
    }

    /// A page counts only once the answer about each of its rows has come.
    pub(super) fn has_seen_rows(&self, rows: &[OrderId]) -> bool {
        rows.iter().all(|id| self.search.listed.contains(id))
    }

    pub(super) fn turn_page(&mut self, next: Option<OrderId>) {
        if let Some(from) = next {
            return self.run_errand(Ask::List { from }, Vec::new());
        }
        let listed = std::mem::take(&mut self.search.listed);
        let unlisted = self
            .orders
            .iter()
            .filter(|order| order.open_row().is_some() && !listed.contains(&order.log_id()));
        for id in Vec::from_iter(unlisted.map(|order| order.id)) {
            self.orders.stir(id).expect("it was just listed").work.is_in_doubt = true;
        }
        for key in Vec::from_iter(self.notes.iter().map(Kept::key)) {
            self.add_check(key, Check { steps: STEPS_FIRST, is_for_round: true });
        }
        self.search.is_listing = false;
    }

    pub(super) fn next_round(&self) -> Duration {
        self.search.not_before + if self.search.is_wanted { Duration::ZERO } else { ROUND_PERIOD }
    }

    /// Ends the round if nothing is left of it.
    pub(super) fn close_round(&mut self) {
        let search = &mut self.search;
        let is_over = search.finished < search.started
            && !search.is_listing
            && search.unvouched().next().is_none();
        if is_over {
            search.finished = search.started;
            search.waiting.retain(|id| {
                let order = self.orders.stir(*id);
                order.is_some_and(|order| order.work.round > Some(search.finished))
            });
        }
    }

    pub(super) fn pursue_search(&mut self) {
        if self.search.finished == self.search.started && self.now >= self.next_round() {
            let search = &mut self.search;
            search.started += 1;
            search.not_before = self.now + ROUND_GAP;
            search.is_listing = true;
            search.is_wanted = false;
            search.stalls = 0;
            self.run_errand(Ask::List { from: OrderId(0) }, Vec::new());
        }
        self.shorten_stalled_lookups();
        let long = self.search.lookups.values().filter(|lookup| lookup.is_long());
        let awaited = BTreeSet::from_iter(long.map(|lookup| lookup.checks[0].0));
        // Only the log's answer about an order dates its first fill, so that must come before the leg.
        let is_undated = |order: &Order| {
            order.work.is_in_doubt && order.open_row().is_some_and(|row| row.progress.fills == 0)
        };
        let awaits_date = |key: &Key| {
            let claims =
                self.notes.get(key).into_iter().flat_map(|kept| self.notes.claims_on(kept));
            claims.filter_map(|(id, _)| self.orders.get(id)).any(is_undated)
        };
        let is_due = |key: &Key, _: &mut Check| !awaited.contains(key) && !awaits_date(key);
        let due = self.search.unchecked.extract_if(.., is_due);
        let mut pages: Vec<Lookup> = Vec::new();
        for (key, check) in Vec::from_iter(due) {
            let Some(nullifiers) =
                self.notes.get(&key).map(|kept| self.nullifiers_from(kept, check.steps))
            else {
                continue;
            };
            if pages
                .last()
                .is_none_or(|page| page.nullifiers.len() + nullifiers.len() > PAGE as usize)
            {
                pages.push(Lookup::default());
            }
            let page = pages.last_mut().expect("there is a page");
            page.checks.push((key, nullifiers[nullifiers.len() - 1], check));
            page.nullifiers.extend(nullifiers);
        }
        for page in pages {
            let number = self.next_number();
            self.search.lookups.insert(number, page);
        }
        for (number, lookup) in &mut self.search.lookups {
            if lookup.pace.take(self.now, LOOKUP_GAP).is_some() {
                self.outputs.push(Output::LookUp(*number, lookup.nullifiers.clone()));
            }
        }
    }

    /// A slow link may never carry a long look-up in time.
    fn shorten_stalled_lookups(&mut self) {
        let stalled = self.search.lookups.extract_if(.., |_, lookup| {
            lookup.is_long()
                && lookup.pace.tries >= LONG_LOOKUP_TRIES
                && self.now >= lookup.pace.due
        });
        for (key, _, check) in Vec::from_iter(stalled.flat_map(|(_, lookup)| lookup.checks)) {
            self.search.stalls += 1;
            self.search.widenings = 0;
            self.add_check(key, check);
        }
    }

    /// The names of a line's later steps depend on no amounts.
    fn nullifiers_from(&self, kept: &Kept, steps: u32) -> Vec<Nullifier> {
        let mut nullifiers = vec![Nullifier::of_key(&kept.name)];
        let key = kept.key();
        if let Some(owner) = key.name().filter(|_| steps > 1 && key.kind() == KeyKind::Schnorr) {
            let line = Line { owner, trail: self.seed.trail(self.chain_id(), &key) };
            nullifiers.extend(line.nullifiers(
                kept.step() + 1..(kept.step() + steps.min(self.search.line_page())).min(STEP_LIMIT),
            ));
        }
        nullifiers
    }
}
