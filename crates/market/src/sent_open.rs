//! An [`Open`] on its way through an exchange, which needs only its ticket (journal/sealed-orders.md).

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{AgreedKey, Breach, ChainId, SealedMessage, TicketHash};

use crate::{BadTicket, Decline, MoveKey, Open, Ticket};

/// It follows the ticket of a sealed order. A plain one has its note's key there, which starts with an element.
const SEALED_MARK: [u8; 4] = [0xff; 4];

/// The log holds only plain ones, so that a replay needs no key.
#[derive(Clone)]
pub enum SentOpen {
    Plain(Arc<Open>),
    Sealed(Arc<SealedOpen>),
}

#[derive(Clone)]
pub struct SealedOpen {
    pub ticket: Ticket,
    /// The sequencers decline the order unless these two are its own.
    pub ticket_hash: TicketHash,
    pub fills_max: u32,
    /// All that follows the ticket in the `Open`.
    pub rest: SealedMessage,
}

impl SentOpen {
    /// The `nonce` must be random.
    pub fn sealed(open: &Open, key: &AgreedKey, nonce: [u8; 16]) -> Self {
        let mut rest = Vec::with_capacity(1024);
        open.write_rest(&mut rest).expect("memory takes any bytes");
        let rest = key.seal(nonce, &context_of(&open.ticket), &rest);
        let (ticket_hash, fills_max) = (open.ticket_hash(), open.fills_max());
        Self::Sealed(Arc::new(SealedOpen { ticket: open.ticket, ticket_hash, fills_max, rest }))
    }

    pub fn ticket(&self) -> &Ticket {
        match self {
            Self::Plain(open) => &open.ticket,
            Self::Sealed(sealed) => &sealed.ticket,
        }
    }

    /// It is the ticket's only once that has been checked.
    pub fn ticket_hash(&self) -> TicketHash {
        match self {
            Self::Plain(open) => open.ticket_hash(),
            Self::Sealed(sealed) => sealed.ticket_hash,
        }
    }

    /// The most fills that its signature allows.
    pub fn fills_max(&self) -> u32 {
        match self {
            Self::Plain(open) => open.fills_max(),
            Self::Sealed(sealed) => sealed.fills_max,
        }
    }

    pub fn plain(&self) -> Option<&Arc<Open>> {
        if let Self::Plain(open) = self { Some(open) } else { None }
    }

    /// Release 0.6.0 cannot read such a one, so no node passes it on below format level 3.
    pub fn needs_third_level(&self) -> bool {
        self.ticket().show.is_some() || self.plain().is_none_or(|open| open.blind.is_some())
    }

    /// Decrypts the order and its move, whichever are sealed.
    pub fn unseal(&self, key: &MoveKey) -> Result<Arc<Open>, Decline> {
        let open = match self {
            Self::Plain(open) => open.clone(),
            Self::Sealed(sealed) => Arc::new(sealed.unseal(key)?),
        };
        Ok(open.unseal_move(key)?.map_or(open, Arc::new))
    }
}

impl SealedOpen {
    /// All that an exchange can check of it.
    pub fn check(&self, chain: &ChainId) -> Result<(), Decline> {
        self.ticket.check()?;
        let is_bound = self.ticket_hash == self.ticket.hash(chain) && self.fills_max > 0;
        is_bound.then_some(()).ok_or(BadTicket::Mismatched.into())
    }

    fn unseal(&self, key: &MoveKey) -> Result<Open, BadTicket> {
        let rest = key.open(&context_of(&self.ticket), &self.rest).ok_or(Breach::BadSeal)?;
        let mut unread = &rest[..];
        let open = Open::read_rest(self.ticket, &mut unread).ok().filter(|_| unread.is_empty());
        let open = open.ok_or(Breach::BadSeal)?;
        let is_as_told =
            (open.ticket_hash(), open.fills_max()) == (self.ticket_hash, self.fills_max);
        is_as_told.then_some(open).ok_or(BadTicket::Mismatched)
    }
}

/// An exchange could otherwise try other tickets with one order, and learn its balances from the declines.
fn context_of(ticket: &Ticket) -> Vec<u8> {
    borsh::to_vec(&("veil/sealed-order", ticket)).expect("memory takes any bytes")
}

impl From<Arc<Open>> for SentOpen {
    fn from(open: Arc<Open>) -> Self {
        Self::Plain(open)
    }
}

impl From<Open> for SentOpen {
    fn from(open: Open) -> Self {
        Self::Plain(Arc::new(open))
    }
}

impl BorshSerialize for SentOpen {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Plain(open) => open.serialize(writer),
            Self::Sealed(sealed) => {
                let SealedOpen { ticket, ticket_hash, fills_max, rest } = &**sealed;
                (ticket, SEALED_MARK, ticket_hash, fills_max, rest).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for SentOpen {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (ticket, start) = <(Ticket, [u8; 4])>::deserialize_reader(reader)?;
        if start != SEALED_MARK {
            return Open::read_rest(ticket, &mut start.chain(reader)).map(Self::from);
        }
        let (ticket_hash, fills_max, rest) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::Sealed(Arc::new(SealedOpen { ticket, ticket_hash, fills_max, rest })))
    }
}
