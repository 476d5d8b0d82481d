//! A mechanical search for missing constraints: change each cell, and see what is still accepted.

use std::collections::BTreeSet;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::{Asset, Price};

use super::scene::*;
use crate::private::forest::Routing;
use crate::private::leg::LegRow;
use crate::private::numbers::RANGE_BUS;
use crate::private::short::ShortColumns;
use crate::stark::audit::{self, Outcome};
use crate::stark::columns::Columns;
use crate::stark::{F, Table, Trace, poseidon};

/// Cells of a leg that a prover may choose. None reaches a hash, the posted data or a bus.
const FREE: &[&str] = &[
    // Read only for an input from this batch.
    "source.gap",
    // An empty note's place is looked up nowhere.
    "source.position",
    // A withdrawal has no partner, and names zero either way.
    "names_partner",
    // An empty slot holds asset 0, so for that asset it need not be called vacant.
    "trade.giving.vacant",
    "trade.getting.vacant",
    // A fill that is large enough need not claim the waiver.
    "limits.floor.reached",
    "limits.ceiling.reached",
];

/// Cells that are free once the owner signs the order again: its own choices, as far as the fill
/// still keeps to them.
const OWNERS_CHOICE: &[&str] = &[
    "next_lock",
    "pad",
    // An empty note is in no tree, so only the order fixes its id.
    "secret",
    "origin",
    // A higher greatest fee.
    "limits.fee_room",
    // Words below the one that decides a comparison.
    "limits.floor.words",
    "limits.ceiling.words",
    "limits.least_get",
    // The price, where it is multiplied by nothing, and an asset of which nothing is held or moved.
    "limits.price.give",
    "limits.price.get",
    "trade.giving.asset",
    "trade.getting.asset",
];

fn steps() -> [F; 3] {
    [F::ONE, -F::ONE, F::new(0x1234_5678)]
}

/// Between them: each kind of leg and source of an input, tight and slack limits, and slot 0 on
/// either side.
fn scenes() -> [Scene; 4] {
    let limited = Scene::swap().with(|s| {
        s.a.home = Home::Deposit;
        s.a.hold(5, SILK, HELD);
        s.a.terms.price = Price { give: GIVE + 77, get: GET };
        (s.a.terms.least_get, s.a.terms.floor) = (GET + 1, HELD - GIVE);
        s.b.terms.price = Price { give: GET, get: GIVE };
        (s.b.terms.least_get, s.b.terms.floor) = (GIVE, HELD - GET - (1 << 30));
        s.b.terms.counterparty = Some(s.a.nullifier());
    });
    let buying_fee_tokens = Scene::swap().with(|s| {
        (s.a.terms.get_slot, s.a.terms.get_asset) = (slot(0), Asset::FEE);
        (s.b.terms.give_slot, s.b.terms.give_asset) = (slot(0), Asset::FEE);
        s.b.hold(0, Asset::FEE, HELD);
        s.a.hold(1, GOLD, GIVE);
        s.b.terms.ceiling = GIVE;
    });
    let withdrawal = Scene::withdrawal().with(|s| s.a.terms.get_asset = Asset::FEE);
    let split = Scene::split().with(|s| s.b.terms.give_asset = Asset::FEE);
    [limited.mixed(), buying_fee_tokens, withdrawal.short(), split]
}

fn names<C: Columns<F>>() -> Vec<String> {
    C::names(String::new()).iter().map(|name| name[1..].into()).collect()
}

/// Checks that `found` is exactly what `listed` covers.
#[track_caller]
fn assert_listed(found: &BTreeSet<String>, listed: &[&str]) {
    let covers = |entry: &str, name: &str| {
        name.strip_prefix(entry).is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']))
    };
    let unlisted = Vec::from_iter(found.iter().filter(|n| !listed.iter().any(|e| covers(e, n))));
    assert!(unlisted.is_empty(), "unexplained free cells: {unlisted:?}");
    let stale = Vec::from_iter(listed.iter().filter(|e| !found.iter().any(|n| covers(e, n))));
    assert!(stale.is_empty(), "listed but not free: {stale:?}");
}

#[test]
fn no_single_cell_of_a_leg_can_change_but_the_listed_ones() {
    let (names, mut found) = (names::<LegRow<F>>(), BTreeSet::new());
    for scene in scenes() {
        let forgery = scene.forge();
        let circuit = forgery.circuit();
        let mut trace = forgery.traces(&circuit).traces.remove(0);
        for row in FIRST_LEG..forgery.statement.new_notes.len() {
            for (column, step) in (0..trace.width).flat_map(|c| steps().map(|step| (c, step))) {
                if audit::survives(&*circuit.legs, &mut trace, row, |cells| cells[column] += step) {
                    found.insert(names.get(column).cloned().unwrap_or("range table".into()));
                }
            }
        }
    }
    // On its own, a change of the gap upsets the range table's counts.
    assert!(found.insert("source.gap".into()));
    assert_listed(&found, FREE);
}

#[test]
fn no_cell_of_the_hash_table_can_change_but_the_place_of_an_idle_row() {
    let forgery = Scene::swap().with(|s| s.history = 9).forge();
    let circuit = forgery.circuit();
    let (table, mut trace) = (&circuit.tables()[1], forgery.traces(&circuit).traces.remove(1));
    let routing = names::<Routing<F>>();
    // The blinding row follows the openings, and idle rows follow that.
    let idle = forgery.assignment.openings.len() + 1;
    for row in 0..=idle {
        for (column, step) in (0..trace.width).flat_map(|c| steps().map(|step| (c, step))) {
            let name = column.checked_sub(poseidon::WIDTH).map(|index| &*routing[index]);
            let free = row == idle && matches!(name, Some("level" | "index"));
            let survives = audit::survives(table, &mut trace, row, |cells| cells[column] += step);
            assert_eq!(survives, free, "row {row}, column {column}");
        }
    }
}

/// Such a row may hold any fill that passes the range checks. It may also offer its roots any number
/// of times, but only under its own row number, and a leg can take only the posted commitment.
#[test]
fn no_cell_of_a_deposit_or_padding_row_reaches_another_row() {
    let forgery = Scene::swap().with(|s| s.a.home = Home::Deposit).forge();
    let circuit = forgery.circuit();
    let mut trace = forgery.traces(&circuit).traces.remove(0);
    let names = names::<LegRow<F>>();
    let effects = |trace: &Trace, row| {
        let mut outcome = Outcome::default();
        audit::evaluate_row(&*circuit.legs, trace, row, &mut outcome);
        let sent = outcome.messages.into_iter().filter(|message| message.bus != RANGE_BUS);
        outcome.broken.is_empty().then(|| Vec::from_iter(sent.map(|m| (m.fields, m.count))))
    };
    for row in [0, forgery.statement.new_notes.len()] {
        let before = effects(&trace, row);
        for (column, step) in (0..names.len()).flat_map(|c| steps().map(|step| (c, step))) {
            trace.row_mut(row)[column] += step;
            let (after, name) = (effects(&trace, row), &names[column]);
            assert!(after.is_none() || after == before || name.starts_with("uses"), "{name}");
            trace.row_mut(row)[column] -= step;
        }
    }
}

/// The cells that can change if every dependent hash and count is recomputed, and the resulting
/// commitment and ciphertext are posted. With `resign`, the order's digest is claimed too.
fn free_with_rehashing(resign: bool) -> BTreeSet<String> {
    let (names, mut found) = (names::<LegRow<F>>(), BTreeSet::new());
    for scene in scenes() {
        let mut honest = scene.forge();
        assert!(honest.satisfied());
        for leg in 0..honest.signed.len() {
            let cells = Columns::<F>::into_row(*honest.row(leg));
            for (column, step) in (0..cells.len()).flat_map(|c| steps().map(|step| (c, step))) {
                let mut changed = cells.clone();
                changed[column] += step;
                let mut forgery =
                    honest.clone().edit(leg, |row| *row = Columns::<F>::from_row(&changed));
                let row = *forgery.row(leg);
                if resign {
                    forgery.claim_orders();
                }
                // Digests and counts are put right again.
                let undone =
                    Columns::<F>::into_row(row) == cells || names[column].starts_with("uses");
                if !undone && row_holds(&forgery, leg) && forgery.satisfied() {
                    found.insert(names[column].clone());
                }
            }
        }
    }
    found
}

/// A quick first filter: the row's own constraints.
fn row_holds(forgery: &Forgery, leg: usize) -> bool {
    let table = forgery.circuit().legs;
    let mut trace = Trace::new(F::zero_vec(4 * table.width()), table.width());
    let cells = Columns::<F>::into_row(forgery.assignment.rows[FIRST_LEG + leg]);
    trace.row_mut(FIRST_LEG + leg)[..cells.len()].copy_from_slice(&cells);
    let own = ShortColumns { kind: table.kinds[FIRST_LEG + leg], link_uses: F::ZERO };
    let cells = &mut trace.row_mut(FIRST_LEG + leg)[table.range_columns().end..];
    cells.copy_from_slice(&Columns::<F>::into_row(own)[..cells.len()]);
    let mut outcome = Outcome::default();
    audit::evaluate_row(&*table, &trace, FIRST_LEG + leg, &mut outcome);
    outcome.broken.is_empty()
}

#[test]
fn recomputing_the_hashes_frees_no_more_cells_for_the_operator() {
    assert_listed(&free_with_rehashing(false), FREE);
}

#[test]
fn signing_again_frees_only_the_owners_choices() {
    assert_listed(&free_with_rehashing(true), &[FREE, OWNERS_CHOICE].concat());
}
