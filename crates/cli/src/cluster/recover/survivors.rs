//! The replicas that have shown a recovery their data, so that no later run gives one up for being silent.
//!
//! It can only make a run wait. So one that is left over from an earlier loss does no harm.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;

use veil_disk::durable::{self, at};

/// By their addresses, as a replica that moves starts empty.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Survivors(BTreeSet<String>);

impl Survivors {
    pub fn read(path: &Path) -> io::Result<Self> {
        match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            text => Ok(Self(text.map_err(at(path))?.lines().map(String::from).collect())),
        }
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        if self.0.is_empty() {
            return durable::remove(path);
        }
        durable::write(path, Vec::from_iter(self.0.iter().cloned()).join("\n").as_bytes())
    }

    /// Takes in whether the replica `has_data`, if it answers. Returns whether it is a survivor.
    pub fn hear(&mut self, address: &str, has_data: Option<bool>) -> bool {
        match has_data {
            Some(true) => drop(self.0.insert(address.into())),
            Some(false) => drop(self.0.remove(address)),
            None => {}
        }
        self.0.contains(address)
    }
}
