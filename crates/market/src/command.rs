//! What exchanges and the operator ask of the log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Refusal;

use crate::{
    Cause, Decline, Directory, Era, ExchangeId, MemberId, REQUEST_IDS_MAX, RowId, Rules, SentOpen,
    SignedRequest, Term, Ticket, Time,
};

pub const PARCEL_COMMANDS_MAX: usize = 1024;
/// The most that the [`Command::weight`]s of a parcel add up to. It bounds how long one stalls the log.
pub const PARCEL_WEIGHT_MAX: usize = 4096;
/// The most fills in one [`Command::Match`], and so the most that a fill-or-kill order can have.
pub const MATCH_FILLS_MAX: usize = 256;

/// Asks for a new term, which voids all parcels of earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub exchange: ExchangeId,
    pub member: MemberId,
}

/// A term's commands are numbered from 0. The log takes a parcel only if it is of the latest term
/// and starts with the next number, and then judges its commands singly.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub exchange: ExchangeId,
    pub term: Term,
    pub first: u64,
    pub commands: Vec<Command>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Command {
    Open(SentOpen),
    Request(Arc<SignedRequest>),
    /// Trades one taker with each of these makers in turn. The log judges the fills singly, unless
    /// the taker is fill-or-kill. The taker pays the whole fee of each.
    Match {
        taker: RowId,
        fills: Vec<MakerFill>,
    },
    /// Ends a row of this exchange. Without such a row it does nothing, and bars no id.
    Close {
        row: RowId,
        cause: Cause,
    },
    /// Voids a ticket that has not opened. It has the whole ticket, so that the log can tell.
    Decline {
        ticket: Box<Ticket>,
        reason: Decline,
    },
    /// Records that a row's stop has been reached, so that a failover keeps that.
    Trigger(RowId),
    /// A named sweep that is dated after its exchange read it. Its owner had `asked_by` then, which
    /// counts in place of that date (rule M23). Only format level 3 has this.
    HeldSweep {
        signed: Arc<SignedRequest>,
        asked_by: Time,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MakerFill {
    pub maker: RowId,
    pub maker_gives: u64,
    pub taker_gives: u64,
}

/// The most orders that can be open. Exchanges have equal shares of that (rule M31).
pub const TABLE_ROWS_MAX: u64 = 1 << 21;

/// How much the sequencers' leader lets an exchange have unjudged. It is not logged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credit {
    pub opens: u32,
    pub fills: u32,
    /// Why no trade can be promised just now.
    pub refusal: Option<Refusal>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum OperatorCommand {
    Rules(Rules),
    Directory(Directory),
    /// Resumes every suspended row, if this is still the era. A leader logs it only after a plain stop.
    Resume(Era),
    /// Ends the suspended rows as restored, if this is still the era.
    End(Era),
}

/// Why an input of the log, or a part of one, changed nothing. It goes to the sender, and is not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Fault {
    #[error(
        "a parcel may have {PARCEL_COMMANDS_MAX} commands with a weight of {PARCEL_WEIGHT_MAX}, a \
         match {MATCH_FILLS_MAX} fills, and a request {REQUEST_IDS_MAX} ids"
    )]
    Oversized,
    #[error("a request is not signed by its trader")]
    Forged,
    #[error("the parcel is not of the exchange's latest term; claim a new one")]
    OldTerm,
    #[error("the parcel does not start with command {next} of its term")]
    OutOfOrder { next: u64 },
    #[error("another of the exchange's members has claimed a term in the same entry")]
    ClaimedAlready,
    #[error("the log serves as many exchanges as it can")]
    TooManyExchanges,
    #[error("the command is for another era, as the sequencers have had a break since")]
    OtherEra,
}

impl Parcel {
    /// Packs a term's commands from number `first` on into as few parcels as the limits allow.
    pub fn pack(exchange: ExchangeId, term: Term, first: u64, commands: Vec<Command>) -> Vec<Self> {
        let (mut parcels, mut weight) = (Vec::<Self>::new(), 0);
        for (command, number) in commands.into_iter().zip(first..) {
            weight += command.weight();
            match parcels.last_mut() {
                Some(last)
                    if last.commands.len() < PARCEL_COMMANDS_MAX && weight <= PARCEL_WEIGHT_MAX =>
                {
                    last.commands.push(command);
                }
                _ => {
                    weight = command.weight();
                    parcels.push(Self { exchange, term, first: number, commands: vec![command] });
                }
            }
        }
        parcels
    }

    /// For a log below format level 3, which goes by a sweep's own date alone.
    pub fn undate_sweeps(&mut self) {
        for command in &mut self.commands {
            if let Command::HeldSweep { signed, .. } = command {
                *command = Command::Request(signed.clone());
            }
        }
    }
}

impl Command {
    /// How many fills or orders the log may have to look at for it.
    pub fn weight(&self) -> usize {
        match self {
            Self::Match { fills, .. } => fills.len().max(1),
            Self::Request(signed) | Self::HeldSweep { signed, .. } => signed.request.ask.weight(),
            Self::Open(_) | Self::Close { .. } | Self::Decline { .. } | Self::Trigger(_) => 1,
        }
    }

    /// The trader's request that it carries.
    pub fn request(&self) -> Option<&SignedRequest> {
        match self {
            Self::Request(signed) | Self::HeldSweep { signed, .. } => Some(signed),
            Self::Open(_)
            | Self::Match { .. }
            | Self::Close { .. }
            | Self::Decline { .. }
            | Self::Trigger(_) => None,
        }
    }

    /// Whether release 0.6.0 could not read it.
    pub fn needs_third_level(&self) -> bool {
        match self {
            Self::Open(open) => open.needs_third_level(),
            other => matches!(other, Self::HeldSweep { .. }),
        }
    }
}
