//! In a browser one worker has the folder, so there is no other process to visit.

use std::io;

use super::host::Host;
use super::messages::{Arrival, Question, Replied};
use crate::{Rollup, Vault};

pub(super) enum Visit {}

impl Visit {
    pub async fn begin(_: &Vault, _: &Rollup) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub async fn ask(&self, _: Question, _: Arrival) -> Replied {
        match *self {}
    }
}

pub(super) async fn receive_visits(_: &Host, _: &Vault, _: &Rollup) -> io::Result<()> {
    Ok(())
}
