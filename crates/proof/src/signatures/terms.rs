//! The term table: every point that a rung of the ladder may add for its digit of `s`.

use std::sync::LazyLock;

use p3_air::WindowAccess;
use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;
use veil_protocol::curve::Point;
use veil_protocol::schnorr::{DIGIT_BITS, RUNGS, TERMS};

use crate::stark::columns::{Columns, by_column, columns, trace_of};
use crate::stark::{Builder, F, Trace};

const TERM_BUS: &str = "terms";

pub const COUNT: usize = RUNGS << DIGIT_BITS;
pub const WIDTH: usize = <TermRow<F> as Columns<F>>::WIDTH;

pub static COLUMNS: LazyLock<Vec<Vec<F>>> = LazyLock::new(|| by_column(&Vec::from_iter(rows())));

columns! {
    /// A message on the term bus. The digit is left out, since a signature may have any `s`.
    Term {
        rung: T,
        point: Point<T>,
    }
}

columns! {
    TermRow {
        /// A copy of the public columns, which a bus message cannot read.
        term: Term<T>,
        uses: T,
    }
}

impl<E: PrimeCharacteristicRing> Term<E> {
    /// `count` must be constrained to 0 or 1.
    pub fn take<B: Builder<Expr = E>>(self, builder: &mut B, count: E) {
        builder.push_interaction(TERM_BUS, Columns::<E>::into_row(self), Count::bounded(count, 1));
    }
}

/// The table starts again where the terms run out.
fn rows() -> impl Iterator<Item = Term<F>> {
    let terms = TERMS.iter().enumerate().flat_map(|(rung, points)| {
        points.iter().map(move |&point| Term { rung: F::from_usize(rung), point })
    });
    terms.cycle().take(COUNT.next_power_of_two())
}

pub fn eval<B: Builder>(builder: &mut B) {
    let TermRow::<B::Expr> { term, uses } =
        Columns::<B::Expr>::from_row(builder.main().current_slice());
    let term = Columns::<B::Expr>::into_row(term);

    builder.group("W6 true terms");
    for (copy, public) in term.iter().zip(builder.periodic_values().to_vec()) {
        builder.assert_eq(copy.clone(), public);
    }
    builder.group("W6 terms on offer");
    builder.push_interaction(TERM_BUS, term, Count::provided(-uses));
}

/// The trace for signatures with these digits of `s`.
pub fn trace(signatures: impl Iterator<Item = [u8; RUNGS]>) -> Trace {
    let mut rows = Vec::from_iter(rows().map(|term| TermRow { term, uses: F::ZERO }));
    for (rung, digit) in signatures.flat_map(|digits| digits.into_iter().enumerate()) {
        rows[(rung << DIGIT_BITS) + usize::from(digit)].uses += F::ONE;
    }
    trace_of(&rows)
}
