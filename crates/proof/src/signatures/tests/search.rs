//! A mechanical search for missing constraints: change each cell, and see what is still accepted.

use std::collections::BTreeSet;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::schnorr::RUNGS;

use super::forger::*;
use crate::public::Part;
use crate::signatures::signers::Signer;
use crate::signatures::{SignatureTable, terms};
use crate::stark::audit::{self, Outcome};
use crate::stark::columns::Columns;
use crate::stark::{F, Trace};

fn changes(width: usize) -> impl Iterator<Item = (usize, F)> {
    (0..width).flat_map(|column| [F::ONE, -F::ONE, F::new(0x1234_5678)].map(|step| (column, step)))
}

/// The signer, ladder and term tables for two good signatures.
fn honest() -> [(SignatureTable, Trace); 3] {
    let (circuit, traces) = signed_by(&secret(1)).forge().tables_and_traces();
    let own = circuit.tables.into_iter().zip(traces).filter_map(|(part, trace)| match part {
        Part::Signatures(table) => Some((table, trace)),
        Part::Nullifiers(_) => None,
    });
    Vec::from_iter(own).try_into().ok().unwrap()
}

#[test]
fn no_cell_of_a_signer_a_rung_or_a_term_can_change() {
    let rows = [0..2, 0..2 * RUNGS, 0..terms::COUNT.next_power_of_two()];
    for ((table, mut trace), rows) in honest().into_iter().zip(rows) {
        for row in rows {
            for (column, step) in changes(trace.width) {
                let survives =
                    audit::survives(&table, &mut trace, row, |cells| cells[column] += step);
                assert!(!survives, "row {row}, column {column}");
            }
        }
    }
}

/// A changed slope or result would otherwise be caught only by the bus, which a forger can mend.
#[test]
fn a_rungs_own_constraints_hold_every_slope_and_its_result() {
    let [_, (table, mut trace), _] = honest();
    let names = <crate::signatures::ladder::Rung<F> as Columns<F>>::names(String::new());
    let mut loose = BTreeSet::new();
    for (column, step) in changes(trace.width) {
        let mut outcome = Outcome::default();
        trace.row_mut(5)[column] += step;
        audit::evaluate_row(&table, &trace, 5, &mut outcome);
        trace.row_mut(5)[column] -= step;
        loose.extend(outcome.broken.is_empty().then(|| names[column].split('[').next().unwrap()));
    }
    // These only travel on the bus.
    assert_eq!(loose, BTreeSet::from([".active", ".from.rung", ".from.words"]));
}

#[test]
fn recomputing_the_hashes_frees_no_cell_of_a_signer() {
    let mut honest = signed_by(&secret(1)).forge();
    let cells = Columns::<F>::into_row(*honest.signer());
    for (column, step) in changes(cells.len()) {
        let mut changed = cells.clone();
        changed[column] += step;
        let mut forgery =
            honest.clone().edit(|row: &mut Signer<F>| *row = Columns::<F>::from_row(&changed));
        // Digests are put right again.
        let undone = Columns::<F>::into_row(*forgery.signer()) == cells;
        assert!(undone || !forgery.objections().is_empty(), "column {column}");
    }
}

/// Such a row may hold other cells than zeros, but sends nothing more with them.
#[test]
fn no_cell_of_a_padding_row_reaches_another_row() {
    let [signers, ladder, _] = honest();
    for ((table, mut trace), row) in [(signers, 2), (ladder, 2 * RUNGS)] {
        let effects = |trace: &Trace| {
            let mut outcome = Outcome::default();
            audit::evaluate_row(&table, trace, row, &mut outcome);
            let sent = outcome.messages.into_iter().filter(|message| message.group != "W7 link");
            outcome.broken.is_empty().then(|| sent.count())
        };
        assert_eq!(effects(&trace), Some(0));
        // Setting a rung's first cell makes it no padding row, and its messages are then not met.
        for (column, step) in changes(trace.width).filter(|(column, _)| *column > 0) {
            trace.row_mut(row)[column] += step;
            assert!(matches!(effects(&trace), None | Some(0)), "column {column}");
            trace.row_mut(row)[column] -= step;
        }
        assert!(!audit::survives(&table, &mut trace, row, |cells| cells[0] = F::ONE));
    }
}
