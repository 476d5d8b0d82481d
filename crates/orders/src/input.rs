//! What the log holds for the table. Only the leader checks signatures, before it logs an input.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use veil_market::Fault;
use veil_market::{
    Ask, Claim, Command, Decline, Era, ExchangeId, GatewayRequest, MATCH_FILLS_MAX, MoveKey, Open,
    OperatorCommand, PARCEL_COMMANDS_MAX, PARCEL_WEIGHT_MAX, Parcel, REQUEST_IDS_MAX, SentOpen,
    SignedRequest, Term,
};
use veil_protocol::{Breach, ChainId, Nullifier, Refusal, Rules};

/// The log keeps an exchange's reason for declining a ticket, so that must be short.
const REASON_BYTES_MAX: usize = 256;

/// One step of the table. The leader must know who sent a parcel, a claim or an operator's command.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Input {
    Parcel(VerifiedParcel),
    /// It came through a gateway.
    Request(VerifiedRequest),
    Claim(Claim),
    Operator(OperatorCommand),
    /// No majority of sequencers has kept running. `has_lost` says that they know of lost entries.
    Break {
        era: Era,
        has_lost: bool,
    },
    /// The rollup is frozen.
    Freeze,
    /// An exit or a closure may have spent the note under this key, which is given by
    /// [`Nullifier::of_key`].
    Exited(Nullifier),
    /// The cluster has reached this format level. Release 0.5.0 cannot read this input.
    Level(u32),
}

/// A parcel within its limits, whose signatures are good. Decode one only from the log.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct VerifiedParcel {
    pub(crate) exchange: ExchangeId,
    pub(crate) term: Term,
    pub(crate) first: u64,
    /// A bad `Open` has become a `Decline`, and a request that is forged or only for gateways `None`.
    pub(crate) commands: Vec<Option<Command>>,
    pub(crate) rules: Rules,
    pub(crate) refusal: Option<Refusal>,
}

/// A request that its trader signed. Decode one only from the log.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct VerifiedRequest(pub(crate) Arc<SignedRequest>);

/// A parcel that keeps rule M2. Its signatures have not been checked.
#[derive(Clone)]
pub struct BoundedParcel(Parcel);

impl BoundedParcel {
    pub fn new(parcel: Parcel) -> Result<Self, Fault> {
        let weight: usize = parcel.commands.iter().map(Command::weight).sum();
        let fits = parcel.commands.len() <= PARCEL_COMMANDS_MAX
            && weight <= PARCEL_WEIGHT_MAX
            && !parcel.commands.iter().any(is_oversized);
        fits.then_some(Self(parcel)).ok_or(Fault::Oversized)
    }

    fn unseal(self, key: &MoveKey) -> Parcel {
        let commands = self.0.commands.into_iter().map(|command| unseal(command, key)).collect();
        Parcel { commands, ..self.0 }
    }
}

impl VerifiedParcel {
    /// Rules M2 and M3.
    pub fn new(parcel: Parcel, rules: Rules, move_key: &MoveKey) -> Result<Self, Fault> {
        Ok(Self::each(vec![BoundedParcel::new(parcel)?], rules, move_key).remove(0))
    }

    /// Rule M3. It unseals the parcels' orders and moves, and checks all of their signatures at once.
    pub fn each(parcels: Vec<BoundedParcel>, rules: Rules, move_key: &MoveKey) -> Vec<Self> {
        let parcels = Vec::from_iter(parcels.into_iter().map(|parcel| parcel.unseal(move_key)));
        let commands = parcels.iter().flat_map(|parcel| &parcel.commands);
        let opens = commands.clone().filter_map(|command| match command {
            Command::Open(open) => open.plain().map(Arc::as_ref),
            _ => None,
        });
        let mut verdicts = Open::check_each(&Vec::from_iter(opens), &rules).into_iter();
        let requests = commands.filter_map(Command::request);
        let mut signed =
            SignedRequest::each_is_signed(&Vec::from_iter(requests), &rules.chain).into_iter();
        let mut verify = |command: Command| match &command {
            Command::Open(open) => {
                let verdict = verdicts.next().expect("each open has a verdict");
                let lacks_room = open.plain().is_some_and(|open| !open.has_room());
                let overflow = lacks_room.then(|| Decline::Bad(Breach::Overflow.into()));
                Some(match verdict.err().or(overflow) {
                    None => command,
                    Some(reason) => Command::Decline { ticket: Box::new(*open.ticket()), reason },
                })
            }
            Command::Request(request) | Command::HeldSweep { signed: request, .. } => {
                let is_for_gateways = matches!(request.request.ask, Ask::Resume(_));
                (signed.next() == Some(true) && !is_for_gateways).then_some(command)
            }
            _ => Some(command),
        };
        let verified = |Parcel { exchange, term, first, commands }| {
            let commands = commands.into_iter().map(&mut verify).collect();
            Self { exchange, term, first, commands, rules, refusal: None }
        };
        parcels.into_iter().map(verified).collect()
    }

    /// The most actions that it can add to the open batch.
    pub fn actions_max(&self) -> usize {
        let actions = |command: &Command| match command {
            Command::Match { fills, .. } => fills.len(),
            Command::Open(SentOpen::Plain(open)) => usize::from(open.funding_move.is_some()),
            _ => 0,
        };
        self.commands.iter().flatten().map(actions).sum()
    }

    /// The traders' requests that it carries.
    pub fn requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.commands.iter().flatten().filter_map(Command::request)
    }

    /// Has its orders and fills refused, because no trade can be promised just now. Cancels still work.
    pub fn refusing_trades(self, refusal: Refusal) -> Self {
        Self { refusal: Some(refusal), ..self }
    }
}

impl VerifiedRequest {
    pub fn new(request: GatewayRequest, chain: &ChainId) -> Result<Self, Fault> {
        Ok(Self::all(vec![request], chain)?.remove(0))
    }

    /// Checks their signatures together. One bad request fails them all.
    pub fn all(requests: Vec<GatewayRequest>, chain: &ChainId) -> Result<Vec<Self>, Fault> {
        if requests.iter().any(|it| it.signed.request.ask.ids().len() > REQUEST_IDS_MAX) {
            return Err(Fault::Oversized);
        }
        if !GatewayRequest::are_signed(&requests, chain) {
            return Err(Fault::Forged);
        }
        Ok(requests.into_iter().map(|request| Self(request.signed)).collect())
    }

    pub fn signed(&self) -> &Arc<SignedRequest> {
        &self.0
    }
}

fn unseal(command: Command, key: &MoveKey) -> Command {
    let Command::Open(open) = &command else { return command };
    match open.unseal(key) {
        Ok(plain) => Command::Open(plain.into()),
        Err(reason) => Command::Decline { ticket: Box::new(*open.ticket()), reason },
    }
}

fn is_oversized(command: &Command) -> bool {
    match command {
        Command::Match { fills, .. } => fills.len() > MATCH_FILLS_MAX,
        Command::Decline { reason, .. } => {
            !borsh::object_length(reason).is_ok_and(|bytes| bytes <= REASON_BYTES_MAX)
        }
        _ => false,
    }
}
