//! An input, with all that needs no state worked out beforehand. Every replica does that on any core.

use std::sync::Arc;

use veil_market::{
    Cause, Claim, Command, Decline, Era, ExchangeId, Funding, MakerFill, Open, OperatorCommand,
    REQUEST_IDS_MAX, RowId, SentOpen, SignedRequest, Term, Ticket, Time,
};
use veil_protocol::{
    Balances, Breach, CheckedAction, Commitment, Nullifier, Refusal, Rules, SignedStandingOrder,
    TicketHash, hash_of,
};

use crate::input::{Input, VerifiedParcel};
use crate::row::{Listing, NoteKey, key_of};
use crate::sweeps::RequestHash;
use crate::traders::hash_trader;

/// What [`Table::apply`](crate::Table::apply) takes.
pub struct Prepared(pub(crate) PreparedInput);

pub(crate) enum PreparedInput {
    Parcel(PreparedParcel),
    Request(PreparedRequest),
    Claim(Claim),
    Operator(OperatorCommand),
    Break { era: Era, has_lost: bool },
    Freeze,
    Exited(NoteKey),
    Level(u32),
}

pub(crate) struct PreparedParcel {
    pub exchange: ExchangeId,
    pub term: Term,
    pub first: u64,
    pub commands: Vec<PreparedCommand>,
    /// How many fills and moves its commands have.
    pub actions_max: usize,
    /// Those that its moves were executed under.
    pub rules: Rules,
    pub refusal: Option<Refusal>,
}

pub(crate) enum PreparedCommand {
    Open(Box<Opening>),
    Decline(Box<Declining>),
    Request(PreparedRequest),
    Forged,
    Match { taker: RowId, fills: Vec<MakerFill> },
    Close { row: RowId, cause: Cause },
    Trigger(RowId),
}

/// An `Open` that keeps rule M3.
pub(crate) struct Opening {
    pub listing: Arc<Listing>,
    pub signed: Arc<SignedStandingOrder>,
    pub replaces: Option<RowId>,
    /// These five are those of its first note.
    pub step: u32,
    pub note: Commitment,
    pub nullifier: Nullifier,
    pub key: NoteKey,
    pub balances: Balances,
    pub funding_move: Option<FundingMove>,
}

pub(crate) struct FundingMove {
    pub action: Arc<CheckedAction>,
    /// Those of the notes that it spends.
    pub keys: Vec<NoteKey>,
}

pub(crate) struct Declining {
    pub id: RowId,
    pub ticket: Ticket,
    pub hash: TicketHash,
    pub reason: Decline,
}

pub(crate) struct PreparedRequest {
    pub signed: Arc<SignedRequest>,
    pub hash: RequestHash,
    /// One for each id that it names, or none if it names too many.
    pub rows: Vec<RowId>,
    /// See [`Command::HeldSweep`].
    pub asked_by: Time,
}

/// One for each `Open`, in order.
type Verdicts = std::vec::IntoIter<Result<Funding, Decline>>;

impl Prepared {
    /// Prepares an entry's inputs together, as one parcel seldom fills the vector lanes.
    pub fn all(inputs: Vec<Input>) -> Vec<Self> {
        let parcels = Vec::from_iter(inputs.iter().filter_map(|input| match input {
            Input::Parcel(parcel) => Some(parcel),
            _ => None,
        }));
        let check = |parcels: &[&VerifiedParcel]| {
            let commands = parcels.iter().flat_map(|parcel| &parcel.commands);
            let opens = commands.filter_map(|command| match command {
                Some(Command::Open(SentOpen::Plain(open))) => Some(&**open),
                _ => None,
            });
            Open::check_each_unsigned(&Vec::from_iter(opens), &parcels[0].rules)
        };
        let verdicts = parcels.chunk_by(|a, b| a.rules == b.rules).flat_map(check);
        let mut verdicts = Vec::from_iter(verdicts).into_iter();
        inputs.into_iter().map(|input| Self::new(input, &mut verdicts)).collect()
    }

    fn new(input: Input, verdicts: &mut Verdicts) -> Self {
        Self(match input {
            Input::Parcel(parcel) => PreparedInput::Parcel(PreparedParcel::new(parcel, verdicts)),
            Input::Request(request) => PreparedInput::Request(request.0.into()),
            Input::Claim(claim) => PreparedInput::Claim(claim),
            Input::Operator(command) => PreparedInput::Operator(command),
            Input::Break { era, has_lost } => PreparedInput::Break { era, has_lost },
            Input::Freeze => PreparedInput::Freeze,
            Input::Exited(key) => PreparedInput::Exited(key),
            Input::Level(number) => PreparedInput::Level(number),
        })
    }

    /// The most actions that it can add to the open batch.
    pub fn actions_max(&self) -> usize {
        if let PreparedInput::Parcel(parcel) = &self.0 { parcel.actions_max } else { 0 }
    }

    /// The ids of its new orders. The table will ask whether each has ended before.
    pub fn new_ids(&self) -> impl Iterator<Item = RowId> {
        self.openings().map(|opening| opening.listing.id)
    }

    /// Those of its new orders' notes, and of the notes that their moves spend. The table will ask
    /// whether each is spent.
    pub fn nullifiers(&self) -> impl Iterator<Item = Nullifier> {
        self.openings().flat_map(|opening| {
            let spends = opening.funding_move.iter().flat_map(|funding| funding.action.spends());
            spends.map(|spend| spend.nullifier).chain([opening.nullifier])
        })
    }

    fn openings(&self) -> impl Iterator<Item = &Opening> {
        let commands = match &self.0 {
            PreparedInput::Parcel(parcel) => &parcel.commands[..],
            _ => &[],
        };
        commands.iter().filter_map(|command| match command {
            PreparedCommand::Open(opening) => Some(&**opening),
            _ => None,
        })
    }
}

impl From<Input> for Prepared {
    fn from(input: Input) -> Self {
        Self::all(vec![input]).remove(0)
    }
}

impl PreparedParcel {
    fn new(parcel: VerifiedParcel, verdicts: &mut Verdicts) -> Self {
        let actions_max = parcel.actions_max();
        let VerifiedParcel { exchange, term, first, commands, rules, refusal } = parcel;
        let commands = commands.into_iter().map(|it| prepare(it, &rules, verdicts)).collect();
        Self { exchange, term, first, commands, actions_max, rules, refusal }
    }
}

impl From<Arc<SignedRequest>> for PreparedRequest {
    fn from(signed: Arc<SignedRequest>) -> Self {
        let request = &signed.request;
        let ids = Some(request.ask.ids()).filter(|ids| ids.len() <= REQUEST_IDS_MAX);
        let rows = ids.into_iter().flatten().map(|id| RowId::of(&request.trader, *id)).collect();
        Self {
            hash: hash_of("veil/order-request-hash", request),
            rows,
            signed,
            asked_by: Time::NEVER,
        }
    }
}

/// An `Open` takes the next of `verdicts`.
fn prepare(command: Option<Command>, rules: &Rules, verdicts: &mut Verdicts) -> PreparedCommand {
    let decline = |ticket: Ticket, reason| {
        let (id, hash) = (ticket.row_id(), ticket.hash(&rules.chain));
        PreparedCommand::Decline(Box::new(Declining { id, ticket, hash, reason }))
    };
    match command {
        Some(Command::Open(SentOpen::Plain(open))) => {
            match verdicts.next().expect("each open has a verdict") {
                Ok(funding) => PreparedCommand::Open(Box::new(opening(&open, funding))),
                Err(reason) => decline(open.ticket, reason),
            }
        }
        // No leader logs one.
        Some(Command::Open(SentOpen::Sealed(sealed))) => {
            decline(sealed.ticket, Decline::Bad(Breach::BadSeal.into()))
        }
        Some(Command::Decline { ticket, reason }) => decline(*ticket, reason),
        Some(Command::Request(request)) => PreparedCommand::Request(request.into()),
        Some(Command::HeldSweep { signed, asked_by }) => {
            PreparedCommand::Request(PreparedRequest { asked_by, ..signed.into() })
        }
        Some(Command::Match { taker, fills }) => PreparedCommand::Match { taker, fills },
        Some(Command::Close { row, cause }) => PreparedCommand::Close { row, cause },
        Some(Command::Trigger(row)) => PreparedCommand::Trigger(row),
        None => PreparedCommand::Forged,
    }
}

fn opening(open: &Open, Funding { note, action }: Funding) -> Opening {
    let Open { ticket, balances, ref signed, .. } = *open;
    let order = &signed.order;
    let listing = Listing {
        id: ticket.row_id(),
        trader: hash_trader(&ticket.trader),
        ticket,
        ticket_hash: order.ticket,
        salt: order.salt,
        last_step: order.last_step,
    };
    let funding_move = action.map(|action| FundingMove {
        keys: action.action().legs().iter().map(|leg| key_of(&leg.signed.order.head)).collect(),
        action,
    });
    Opening {
        listing: Arc::new(listing),
        signed: Arc::new(signed.clone()),
        replaces: ticket.replaces.map(|old| RowId::of(&ticket.trader, old)),
        step: order.first_step(),
        note,
        nullifier: Nullifier::of_key(&open.note_name()),
        key: key_of(&order.head),
        balances,
        funding_move,
    }
}
