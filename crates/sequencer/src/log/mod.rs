//! The bytes of a log entry. docs/spec/formats.md describes them.
//!
//! A chore is encrypted whole. A group of actions is an [`ActionRefs`], which holds nothing private,
//! followed by the encrypted actions that it names. An entry for the order table is an empty outline,
//! followed by its encrypted contents.

mod action_refs;
mod legacy;

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use veil_api::limits::SMALL_ENTRY_ACTIONS;
use veil_disk::DataKey;
use veil_host::Workers;
use veil_protocol::{Action, Encoded, Format, Rules};

pub use self::action_refs::ActionRefs;
use crate::history::History;
use crate::ordering::{Chore, Command, TableEntry};
use crate::parcel::{Contents, Parcel};

const CHORE_CONTEXT: &[u8] = b"sequencer command";
/// Starts an entry for the order table, and is the context of its encryption.
const TABLE_HEAD: &[u8] = &[0; 5];

impl Encoded for TableEntry {
    const FORMAT: Format = Format { name: "order table's entry", version: 1, ..Chore::FORMAT };
}

impl Encoded for Chore {
    const FORMAT: Format =
        Format { name: "log entry", version: 3, bytes_max: veil_replication::COMMAND_BYTES_MAX };

    /// Version 3 adds a last field to `Observe` and `Rebuild`.
    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        let no_block: &[u8] = if matches!(body, [0 | 3, ..]) { &[0] } else { &[] };
        (version == 2).then(|| [body, no_block].concat())
    }
}

/// What an entry says.
pub enum Decoded {
    Ready(Vec<Command>),
    /// The next entry can be read meanwhile, so that a replay uses every core.
    Executing(Executing),
}

/// A group of actions that is on a worker.
pub type Executing = BoxFuture<'static, io::Result<Command>>;

/// Writes and reads entries under one data key.
#[derive(Clone)]
pub struct Codec {
    pub key: DataKey,
    /// Those of every action in an entry of version 1.
    pub genesis_rules: Rules,
}

impl Codec {
    pub fn encode(&self, command: &Command) -> Bytes {
        match command {
            Command::Chore(chore) => self.key.seal(CHORE_CONTEXT, &chore.encode()).into(),
            Command::Actions(entries) => {
                let (action_refs, parcels) = ActionRefs::of(entries);
                self.fill_in(&action_refs, &parcels).expect("an outline fits the parcels it is of")
            }
        }
    }

    pub fn encode_for_table(&self, entry: &TableEntry) -> Bytes {
        let mut bytes = TABLE_HEAD.to_vec();
        self.key.seal_onto(&mut bytes, TABLE_HEAD, |plain| entry.encode_onto(plain));
        bytes.into()
    }

    pub fn is_for_table(entry: &[u8]) -> bool {
        entry.starts_with(TABLE_HEAD)
    }

    pub fn decode_for_table(&self, entry: &[u8]) -> io::Result<TableEntry> {
        let plain = self.decrypt(TABLE_HEAD, &entry[TABLE_HEAD.len()..])?;
        TableEntry::decode(&plain).map_err(io::Error::other)
    }

    /// The whole entry for `action_refs`, given its parcels. `None` if it does not fit them.
    pub fn fill_in(&self, action_refs: &ActionRefs, parcels: &[Arc<Contents>]) -> Option<Bytes> {
        let rules = parcels.iter().map(|parcel| Some(&parcel.rules));
        let actions =
            action_refs.picks().map(|(parcel, index)| parcels.get(parcel)?.actions.get(index));
        let pieces = rules.chain(actions).collect::<Option<Vec<_>>>()?;
        let (head, length) = (action_refs.head(), pieces.iter().map(|it| it.len()).sum::<usize>());
        let mut entry = Vec::with_capacity(head.len() + length + DataKey::OVERHEAD);
        entry.extend_from_slice(&head);
        self.key.seal_onto(&mut entry, &head, |plain| {
            pieces.iter().for_each(|piece| plain.extend_from_slice(piece));
        });
        Some(entry.into())
    }

    /// Decrypts `entry`, and starts to execute its actions again on `workers`.
    pub fn decode(&self, entry: &[u8], history: History, workers: &Workers) -> io::Result<Decoded> {
        let Some((head, body)) = ActionRefs::split(entry) else {
            let plain = self.decrypt(CHORE_CONTEXT, entry)?;
            let commands = match plain.first() {
                Some(1) => legacy::decode(&plain, self.genesis_rules, &history)?,
                _ => vec![Command::Chore(Chore::decode(&plain).map_err(io::Error::other)?)],
            };
            return Ok(Decoded::Ready(commands));
        };
        let (action_refs, plain) = (ActionRefs::of_head(head)?, self.decrypt(head, body)?);
        // Waking a worker would cost more than these do.
        if action_refs.picks().count() <= SMALL_ENTRY_ACTIONS {
            return Ok(Decoded::Ready(vec![execute(action_refs, &plain, &history)?]));
        }
        Ok(Decoded::Executing(workers.run(move || execute(action_refs, &plain, &history)).boxed()))
    }

    fn decrypt(&self, context: &[u8], encrypted: &[u8]) -> io::Result<Vec<u8>> {
        self.key.open(context, encrypted).map_err(|error| {
            io::Error::other(format!("a log entry's {error}; all replicas need the same data key"))
        })
    }
}

fn execute(action_refs: ActionRefs, mut plain: &[u8], history: &History) -> io::Result<Command> {
    let rules = action_refs.parcels().iter().map(|_| Rules::deserialize(&mut plain));
    let rules = rules.collect::<io::Result<Vec<_>>>()?;
    let rules_of = |(parcel, _)| rules.get(parcel).ok_or_else(malformed);
    let rules = action_refs.picks().map(rules_of).collect::<io::Result<Vec<_>>>()?;

    let mut actions = Vec::with_capacity(rules.len());
    for run in rules.chunk_by(|a, b| a == b) {
        let read = run.iter().map(|_| Action::deserialize(&mut plain));
        let parcel = Parcel::execute(*run[0], read.collect::<io::Result<_>>()?, Some(history));
        let parcel = Arc::new(parcel.map_err(io::Error::other)?);
        actions.extend((0..run.len()).map(|index| parcel.action(index)));
    }
    Ok(action_refs.command(actions))
}

fn malformed() -> io::Error {
    io::Error::other("a log entry names a parcel that it does not list")
}
