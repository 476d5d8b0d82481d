//! Changes each cell of a valid trace in turn, to find those that an aggregator can choose.

use super::*;
use crate::queries::table::{SAVED, SUM, WIDTH};
use crate::stark::field_hash::RATE;
use crate::stark::poseidon;

/// A table of two obligations, its trace, and the link of each row that is not padding.
fn honest() -> (Steps, Trace, Vec<Link>) {
    let [(a, of_a), (b, of_b)] = [1, 2].map(met_obligation);
    let tables = [Steps::new(&[&a, &b])];
    let traces = [tables[0].trace(&[of_a, of_b].concat())];
    assert_eq!(audit::violations(&tables, &traces), [].into());
    let ([table], [trace]) = (tables, traces);
    (table, trace, [links(&a), links(&b)].concat())
}

#[test]
fn only_a_saved_digest_that_no_row_reads_can_change_alone() {
    let (table, mut trace, links) = honest();
    for row in 0..trace.values.len() / WIDTH {
        let in_leaf = matches!(links.get(row), Some(Link::FirstBlock | Link::NextBlock));
        for column in 0..WIDTH {
            let free = audit::survives(&table, &mut trace, row, |cells| cells[column] += F::ONE);
            assert_eq!(free, !in_leaf && (SAVED..SUM).contains(&column), "{row}, {column}");
        }
    }
}

/// A forged digest differs in all its cells, so a forgery cannot show that each of them is held.
#[test]
fn g6_the_row_before_holds_every_single_cell_that_a_link_names() {
    let (table, mut trace, links) = honest();
    let height = trace.values.len() / WIDTH;
    for (row, link) in links.iter().enumerate() {
        for column in (0..2 * RATE).chain(SAVED..WIDTH) {
            let is_held = column >= SUM
                || match link {
                    Link::FirstBlock | Link::NextBlock => column >= RATE,
                    Link::LeftChild => column < RATE,
                    Link::RightChild => (RATE..2 * RATE).contains(&column),
                    Link::Join => column < 2 * RATE,
                };
            let mut before = audit::Outcome::default();
            trace.row_mut(row)[column] += F::ONE;
            audit::evaluate_row(&table, &trace, (row + height - 1) % height, &mut before);
            trace.row_mut(row)[column] -= F::ONE;
            assert_eq!(!before.broken.is_empty(), is_held, "{row}, {column}");
        }
    }
}

#[test]
fn with_its_permutation_recomputed_only_the_input_of_a_padding_row_can_change() {
    let (table, mut trace, links) = honest();
    let height = trace.values.len() / WIDTH;
    for row in 0..height {
        for cell in 0..16 {
            let free = audit::survives(&table, &mut trace, row, |cells| {
                let mut input: State = cells[..16].try_into().unwrap();
                input[cell] += F::ONE;
                let permuted = poseidon::trace(&[input], 0, poseidon::WIDTH);
                cells[..poseidon::WIDTH].copy_from_slice(&permuted.values);
            });
            // The first row saves the last one's digest, which nothing then reads.
            assert_eq!(free, (links.len()..height - 1).contains(&row), "{row}, {cell}");
        }
    }
}
