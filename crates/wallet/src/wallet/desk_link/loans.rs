//! The notes that a command has from the desk.

use veil_protocol::Nullifier;

/// What the running command owes the desk.
#[derive(Default)]
pub(crate) struct Loans {
    notes: Vec<Nullifier>,
    are_open: bool,
}

impl Loans {
    /// The notes that the command is about to spend.
    pub fn notes(&self) -> &[Nullifier] {
        &self.notes
    }

    /// From now on the desk may have lent a note, or must hear what the command did.
    pub fn open(&mut self) {
        self.are_open = true;
    }

    /// Ends all loans, and returns whether the desk must be told.
    pub fn close(&mut self) -> bool {
        std::mem::take(self).are_open
    }

    pub fn add(&mut self, notes: &[Nullifier]) {
        self.open();
        self.notes.extend(notes);
    }
}
