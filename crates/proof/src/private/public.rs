//! What the verifier feeds the circuit, all of it from the statement.

use p3_field::PrimeCharacteristicRing;
use veil_protocol::{PostedAction, Statement, amount_elements};

use crate::stark::F;
use crate::stark::columns::columns;

columns! {
    /// The same for every row.
    Constants {
        /// As an element: with its offset.
        flat_fee: T,
        height: T,
        /// Of the parent state's note tree.
        depth: T,
        root: [T; 8],
    }
}

columns! {
    /// What a row of the leg table is for. Row `i` belongs to the batch's `i`th new note, so the
    /// deposits come first, then the legs, then padding.
    Role {
        row: T,
        is_leg: T,
        in_swap: T,
        /// The row of the swap's other leg.
        partner: T,
    }
}

columns! {
    /// The posted data of one row of the leg table.
    Posted {
        role: Role<T>,
        nullifier: [T; 8],
        /// Zero outside a swap.
        partner_nullifier: [T; 8],
        order: [T; 5],
        commitment: [T; 8],
        ciphertext: [T; 7],
        withdrawn: [T; 3],
        withdrawn_asset: T,
    }
}

impl Constants<F> {
    pub fn of(statement: &Statement) -> Self {
        let notes = &statement.parent.notes;
        Self {
            flat_fee: statement.rules.fee.element(),
            height: F::from_u32(statement.batch.height),
            depth: F::from_u32(notes.depth()),
            root: notes.root().0,
        }
    }
}

/// The row of the first leg.
pub fn first_leg(statement: &Statement) -> usize {
    statement.inbox.iter().filter(|entry| entry.deposit().is_some()).count()
}

/// The posted data of each of `height` rows.
pub fn posted_rows(statement: &Statement, height: usize) -> Vec<Posted<F>> {
    let mut rows = vec![Posted::default(); height];
    for (index, row) in rows.iter_mut().enumerate() {
        row.role.row = F::from_usize(index);
    }
    for (row, commitment) in rows.iter_mut().zip(&statement.new_notes) {
        row.commitment = commitment.0;
    }
    let mut next = first_leg(statement);
    for action in &statement.batch.actions {
        let rows = &mut rows[next..][..action.legs().len()];
        next += rows.len();
        post(action, rows);
    }
    rows
}

fn post(action: &PostedAction, rows: &mut [Posted<F>]) {
    for (row, leg) in rows.iter_mut().zip(action.legs()) {
        row.role.is_leg = F::ONE;
        row.nullifier = leg.nullifier().block().0;
        row.order = leg.order.0;
        row.ciphertext = leg.ciphertext.0;
    }
    match action {
        PostedAction::Swap(_) => {
            for (this, other) in [(0, 1), (1, 0)] {
                rows[this].role.in_swap = F::ONE;
                rows[this].role.partner = rows[other].role.row;
                rows[this].partner_nullifier = rows[other].nullifier;
            }
        }
        PostedAction::Withdrawal(_, withdrawal) => {
            rows[0].withdrawn = amount_elements(withdrawal.amount, 0);
            rows[0].withdrawn_asset = F::from_u16(withdrawal.asset.0);
        }
    }
}
