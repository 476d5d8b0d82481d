//! Reads the log entries of releases 0.1.0 and 0.2.0.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{CheckedAction, Encoded, Format, Height, InboxEntry, Refusal, Rules};

use crate::history::History;
use crate::ordering::{Chore, Command, Entry};
use crate::parcel::Parcel;

#[derive(BorshSerialize, BorshDeserialize)]
enum FirstCommand {
    Actions { height: Height, entries: Vec<(CheckedAction, (bool, Option<Refusal>))> },
    Observe { height: Height, final_batches: u64, inbox_from: u64, inbox: Vec<InboxEntry> },
    Seal { batch: u64 },
}

impl Encoded for FirstCommand {
    const FORMAT: Format = Format { version: 1, ..Chore::FORMAT };
}

pub fn decode(plain: &[u8], rules: Rules, history: &History) -> io::Result<Vec<Command>> {
    let observe = |height, final_batches| {
        Command::Chore(Chore::Observe {
            height,
            final_batches,
            charter: None,
            open_blocks_max: 1,
            block: None,
        })
    };
    Ok(match FirstCommand::decode(plain).map_err(io::Error::other)? {
        FirstCommand::Actions { height, entries } => {
            let (actions, wishes): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
            let parcel = Arc::new(Parcel::of_checked(rules, actions, Some(history)));
            let entry = |(index, (resend, decline))| Entry {
                action: parcel.action(index),
                resend,
                decline,
            };
            let entries = wishes.into_iter().enumerate().map(entry).collect();
            vec![observe(height, 0), Command::Actions(entries)]
        }
        FirstCommand::Observe { height, final_batches, inbox_from, inbox } => {
            let inbox = Chore::Inbox { from: inbox_from, entries: inbox };
            vec![observe(height, final_batches), Command::Chore(inbox)]
        }
        FirstCommand::Seal { batch } => vec![Command::Chore(Chore::Seal { batch })],
    })
}
