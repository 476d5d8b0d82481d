//! Builds the trees and witnesses of sealed batches, and settles them.

pub mod recovery;
