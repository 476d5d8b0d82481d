//! A mechanical search for missing constraints: change each cell, and see what is still accepted.

use std::collections::BTreeSet;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::{Asset, Price, RulesVersion};

use super::forger::Forgery;
use super::scene::*;
use crate::private::assignment::{Assignment, leg_trace};
use crate::private::forest::Routing;
use crate::private::leg::LegRow;
use crate::private::leg_table::ROW_WIDTH;
use crate::private::line::Line;
use crate::private::numbers::RANGE_BUS;
use crate::stark::audit::{self, Outcome};
use crate::stark::columns::Columns;
use crate::stark::{F, Trace, poseidon};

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

/// Cells that only a standing fill reads.
const UNREAD_UNLESS_STANDING: &[&str] = &["line.successor_secret", "line.price_inverse"];

/// What the owner of a standing order chooses besides.
const STANDING_CHOICE: &[&str] = &[
    // The ticket's hash, and in a later fill the first one's salt and note.
    "counterparty",
    "id",
    // The trail of a plain note, and a new run.
    "next_lock",
    "pad",
    "limits.fee_room",
    "limits.floor.words",
    "limits.ceiling.words",
    "limits.least_get",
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

/// The same under the fifth rules, where the withdrawal leaves a line.
fn hidden_scenes() -> [Scene; 4] {
    let [limited, buying_fee_tokens, withdrawal, split] = scenes();
    let leaving = withdrawal.with(|s| s.a.join_line(9));
    [limited, buying_fee_tokens.short(), leaving, split.short()].map(|scene| scene.hidden())
}

/// Every leg stands: on a plain note, on its own run's, and on another run's.
fn standing_scenes() -> [Scene; 2] {
    let both = Scene::swap().short().hidden().with(|s| {
        s.a.stand();
        s.b.stand();
        s.b.join_line(7);
    });
    let new_run = both.with(|s| {
        s.a.join_line(999);
        s.a.steer(|course| course.run.0.0[0] += F::TWO);
    });
    [both, new_run]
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

/// Those of a leg's row, and then any of its line and its pin.
fn cell_names() -> Vec<String> {
    [names::<LegRow<F>>(), <Line<F> as Columns<F>>::names("line".into()), vec!["pinned".into()]]
        .concat()
}

/// The cells of the legs in `scenes` that can change with nothing else.
fn free_alone(scenes: &[Scene]) -> BTreeSet<String> {
    let mut found = BTreeSet::new();
    for scene in scenes {
        let forgery = scene.forge();
        let circuit = forgery.circuit();
        let mut trace = forgery.traces(&circuit).traces.remove(0);
        let mut names = cell_names();
        names.splice(
            ROW_WIDTH..ROW_WIDTH,
            circuit.legs.range_columns().map(|_| "range table".into()),
        );
        for row in FIRST_LEG..forgery.statement.new_notes.len() {
            for (column, step) in (0..trace.width).flat_map(|c| steps().map(|step| (c, step))) {
                if audit::survives(&*circuit.legs, &mut trace, row, |cells| cells[column] += step) {
                    found.insert(names[column].clone());
                }
            }
        }
    }
    // On its own, a change of the gap upsets the range table's counts.
    assert!(found.insert("source.gap".into()));
    found
}

#[test]
fn no_single_cell_of_a_leg_can_change_but_the_listed_ones() {
    assert_listed(&free_alone(&scenes()), FREE);
}

#[test]
fn no_single_cell_of_a_standing_fill_can_change_but_the_gap() {
    assert_listed(&free_alone(&standing_scenes()), &["source.gap"]);
}

#[test]
fn the_fifth_rules_free_only_what_a_leg_that_does_not_stand_never_reads() {
    let listed = [FREE, UNREAD_UNLESS_STANDING].concat();
    assert_listed(&free_alone(&hidden_scenes()), &listed);
    // With its range check counted again, one more cell of the unread pad can change.
    let listed = [&listed[..], &["line.pad.highs"]].concat();
    assert_listed(&free_with_rehashing(&hidden_scenes(), false), &listed);
}

#[test]
fn the_sixth_rules_free_no_further_cell_with_a_pin_or_without() {
    let unpinned = |scene: &Scene| scene.with(|s| s.version = RulesVersion::Sixth);
    for sixth in [Scene::pinned, unpinned] {
        assert_listed(&free_alone(&standing_scenes().each_ref().map(sixth)), &["source.gap"]);
        let listed = [FREE, UNREAD_UNLESS_STANDING].concat();
        assert_listed(&free_alone(&hidden_scenes().each_ref().map(sixth)), &listed);
    }
    let pinned = standing_scenes().each_ref().map(Scene::pinned);
    assert_listed(&free_with_rehashing(&pinned, false), &["source.gap"]);
}

#[test]
fn no_cell_of_a_hidden_signer_can_change_and_none_of_its_padding_reaches_another_row() {
    let forgery = Scene::swap().short().hidden().forge();
    let circuit = forgery.circuit();
    let heights = circuit.signatures.unwrap();
    let (table, mut trace) = (heights.signer_table(), forgery.traces(&circuit).traces.remove(2));
    for (column, step) in (0..trace.width).flat_map(|c| steps().map(|step| (c, step))) {
        for row in 0..heights.signatures {
            let survives = audit::survives(&table, &mut trace, row, |cells| cells[column] += step);
            assert!(!survives, "row {row}, column {column}");
        }
        let mut outcome = Outcome::default();
        trace.row_mut(heights.signatures)[column] += step;
        audit::evaluate_row(&table, &trace, heights.signatures, &mut outcome);
        trace.row_mut(heights.signatures)[column] -= step;
        assert!(outcome.messages.is_empty() || !outcome.broken.is_empty(), "column {column}");
    }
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
    let scene = Scene::swap().with(|s| s.a.home = Home::Deposit);
    for forgery in [scene.forge(), scene.short().hidden().forge(), scene.short().pinned().forge()] {
        let circuit = forgery.circuit();
        let mut trace = forgery.traces(&circuit).traces.remove(0);
        let columns =
            (0..trace.width).filter(|column| !circuit.legs.range_columns().contains(column));
        let effects = |trace: &Trace, row| {
            let mut outcome = Outcome::default();
            audit::evaluate_row(&*circuit.legs, trace, row, &mut outcome);
            let sent = outcome.messages.into_iter().filter(|message| message.bus != RANGE_BUS);
            outcome.broken.is_empty().then(|| Vec::from_iter(sent.map(|m| (m.fields, m.count))))
        };
        for row in [0, forgery.statement.new_notes.len()] {
            let before = effects(&trace, row);
            for (column, name) in columns.clone().zip(cell_names()) {
                for step in steps() {
                    trace.row_mut(row)[column] += step;
                    let after = effects(&trace, row);
                    assert!(
                        after.is_none() || after == before || name.starts_with("uses"),
                        "{name}"
                    );
                    trace.row_mut(row)[column] -= step;
                }
            }
        }
    }
}

/// The cells that can change if every dependent hash and count is recomputed, and the resulting
/// commitment and ciphertext are posted. With `resign`, the order's digest is claimed or signed too.
fn free_with_rehashing(scenes: &[Scene], resign: bool) -> BTreeSet<String> {
    let (names, mut found) = (cell_names(), BTreeSet::new());
    let cells_of = |forgery: &Forgery, leg| {
        let (row, line) = forgery.cells(leg);
        [Columns::<F>::into_row(row), Columns::<F>::into_row(line.unwrap_or_default())].concat()
    };
    for scene in scenes {
        let honest = scene.forge();
        assert!(honest.satisfied());
        for leg in 0..honest.signed.len() {
            let cells = cells_of(&honest, leg);
            let width = if honest.assignment.lines.is_empty() { ROW_WIDTH } else { cells.len() };
            for (column, step) in (0..width).flat_map(|c| steps().map(|step| (c, step))) {
                let mut changed = cells.clone();
                changed[column] += step;
                let mut forgery = honest.clone().edit_line(leg, |row, line| {
                    *row = LegRow { pinned: row.pinned, ..Columns::<F>::from_row(&changed) };
                    *line = Columns::<F>::from_row(&changed[ROW_WIDTH..]);
                });
                if resign {
                    forgery.claim_orders();
                }
                // Digests and counts are put right again.
                let undone = cells_of(&forgery, leg) == cells || names[column].starts_with("uses");
                if undone || !row_holds(&forgery, leg) {
                    continue;
                }
                if (if resign { forgery.signed_again() } else { forgery }).satisfied() {
                    found.insert(names[column].clone());
                }
            }
        }
    }
    found
}

/// A quick first filter: the row's own constraints.
fn row_holds(forgery: &Forgery, leg: usize) -> bool {
    let (table, Assignment { rows, lines, .. }) = (forgery.circuit().legs, &forgery.assignment);
    let trace = leg_trace(&table, &rows[..4], lines);
    let mut outcome = Outcome::default();
    audit::evaluate_row(&*table, &trace, FIRST_LEG + leg, &mut outcome);
    outcome.broken.is_empty()
}

#[test]
fn recomputing_the_hashes_frees_no_more_cells_for_the_operator() {
    assert_listed(&free_with_rehashing(&scenes(), false), FREE);
}

#[test]
fn signing_again_frees_only_the_owners_choices() {
    assert_listed(&free_with_rehashing(&scenes(), true), &[FREE, OWNERS_CHOICE].concat());
}

#[test]
fn recomputing_the_hashes_frees_no_more_cells_of_a_standing_fill() {
    assert_listed(&free_with_rehashing(&standing_scenes(), false), &["source.gap"]);
}

#[test]
fn signing_a_standing_order_again_frees_only_the_owners_choices() {
    let found = free_with_rehashing(&standing_scenes(), true);
    assert_listed(&found, &[&["source.gap"], STANDING_CHOICE].concat());
}
