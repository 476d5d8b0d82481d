//! A group of actions, named by their parcels.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Encoded, Format, Refusal};

use crate::ordering::{Command, Entry};
use crate::parcel::{ActionRef, Contents, ParcelId};

/// Starts an entry with an outline. No encrypted bytes start with it.
const MARK: u8 = 0;
/// The mark, and the outline's length.
const PREFIX_BYTES: usize = 5;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ActionRefs {
    parcels: Vec<ParcelId>,
    picks: Vec<Pick>,
    /// Whether the gateways said that they had broadcast all of its parcels.
    pub broadcast: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Pick {
    /// A position in the list of parcels.
    parcel: u16,
    index: u8,
    resend: bool,
    decline: Option<Refusal>,
}

impl Encoded for ActionRefs {
    const FORMAT: Format = Format { name: "log entry's outline", version: 2, bytes_max: 1 << 20 };
}

impl ActionRefs {
    /// The outline of `entries`, and the parcels that it lists.
    pub fn of(entries: &[Entry]) -> (Self, Vec<Arc<Contents>>) {
        let mut parcels = Vec::<Arc<Contents>>::new();
        let pick = |Entry { action, resend, decline }: &Entry| {
            let contents = &action.parcel.contents;
            let listed = parcels.iter().rposition(|listed| Arc::ptr_eq(listed, contents));
            let parcel = listed.unwrap_or_else(|| {
                parcels.push(contents.clone());
                parcels.len() - 1
            });
            let parcel = parcel.try_into().expect("an entry holds a few hundred actions");
            let index = action.index.try_into().expect("a parcel holds a few dozen actions");
            Pick { parcel, index, resend: *resend, decline: decline.clone() }
        };
        let picks = entries.iter().map(pick).collect();
        let broadcast = parcels.iter().all(|parcel| parcel.broadcast);
        (
            Self { parcels: parcels.iter().map(|parcel| parcel.id).collect(), picks, broadcast },
            parcels,
        )
    }

    /// The start of `entry` that holds its outline, and the rest. `None` if it has no outline.
    pub fn split(entry: &[u8]) -> Option<(&[u8], &[u8])> {
        let length = u32::from_le_bytes(*entry.strip_prefix(&[MARK])?.first_chunk()?);
        entry.split_at_checked(PREFIX_BYTES + length as usize)
    }

    /// Reads the first half of what [`Self::split`] gives.
    pub fn of_head(head: &[u8]) -> io::Result<Self> {
        Self::decode(head.get(PREFIX_BYTES..).unwrap_or_default()).map_err(io::Error::other)
    }

    pub(super) fn head(&self) -> Vec<u8> {
        let encoded = self.encode();
        [&[MARK][..], &(encoded.len() as u32).to_le_bytes(), &encoded].concat()
    }

    pub fn parcels(&self) -> &[ParcelId] {
        &self.parcels
    }

    /// For each action: its parcel's position in the list, and its own in that parcel.
    pub fn picks(&self) -> impl Iterator<Item = (usize, usize)> {
        self.picks.iter().map(|pick| (pick.parcel.into(), pick.index.into()))
    }

    /// The command, given one action for each pick.
    pub fn command(self, actions: Vec<ActionRef>) -> Command {
        let entry = |(Pick { resend, decline, .. }, action)| Entry { action, resend, decline };
        Command::Actions(self.picks.into_iter().zip(actions).map(entry).collect())
    }
}
