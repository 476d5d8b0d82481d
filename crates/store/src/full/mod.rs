//! The trees of a builder, which hold only what the ledger shows to everyone.

mod notes;
mod refill;
#[cfg(test)]
mod tests;
mod trees;

pub use notes::NoteTree;
pub use refill::Refill;
pub use trees::Trees;
