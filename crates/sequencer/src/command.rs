//! What the replicated log holds. Every command is encrypted under the data key.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veil_disk::DataKey;
use veil_protocol::{CheckedAction, Encoded, Format, Height, InboxEntry, Refusal};

use crate::book::{Clearance, History};

const CONTEXT: &[u8] = b"sequencer command";

/// One step of the state machine. It carries all that the leader knew of clocks and the ledger.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// A group of actions, with the ledger's final height as the leader last saw it.
    Actions { height: Height, entries: Vec<Entry> },
    /// What is final on the ledger. `inbox` starts with entry number `inbox_from`.
    Observe { height: Height, final_batches: u64, inbox_from: u64, inbox: Vec<InboxEntry> },
    /// Closes this batch, if it is still open and holds anything.
    Seal { batch: u64 },
}

/// An action, and what the leader wants done with it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// Boxed, because it is over a kilobyte and passes through several queues.
    pub action: Box<CheckedAction>,
    /// Other copies may exist, so a refusal must rule them out too.
    pub resend: bool,
    /// Refuse it like this, unless an earlier copy has been accepted.
    pub decline: Option<Refusal>,
    /// Each replica works out its own. It saves time, and changes no verdict.
    #[borsh(skip)]
    pub clearance: Clearance,
}

impl Entry {
    pub fn new(
        action: impl Into<Box<CheckedAction>>,
        resend: bool,
        decline: Option<Refusal>,
    ) -> Self {
        Self { action: action.into(), resend, decline, clearance: Clearance::default() }
    }
}

impl Encoded for Command {
    const FORMAT: Format =
        Format { name: "log entry", version: 1, bytes_max: veil_replication::COMMAND_BYTES_MAX };
}

impl Command {
    pub fn seal(&self, key: &DataKey) -> Bytes {
        let length = borsh::object_length(self).expect("a command's length fits in memory");
        let mut sealed = Vec::with_capacity(1 + length + DataKey::OVERHEAD);
        key.seal_into(&mut sealed, CONTEXT, |plain| self.encode_onto(plain));
        sealed.into()
    }

    /// Does the slow look-ups for each action.
    pub fn clear(&mut self, history: &History) -> io::Result<()> {
        let Self::Actions { entries, .. } = self else { return Ok(()) };
        history.clear_all(entries, |entry| (&entry.action, &mut entry.clearance))
    }

    pub fn open(key: &DataKey, sealed: &[u8]) -> io::Result<Self> {
        let plain = key.open(CONTEXT, sealed).map_err(|error| {
            io::Error::other(format!("a log entry's {error}; all replicas need the same data key"))
        })?;
        Self::decode(&plain).map_err(io::Error::other)
    }
}
