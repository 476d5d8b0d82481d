//! All that passes between the desk and the program that hosts it.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{
    Directory, ExchangeId, FromExchange, GatewayRequest, Market, Rules, SignedAnswer, Time,
    ToExchange,
};
use veil_protocol::{
    Action, Asset, Charter, Height, HeldNote, Nullifier, PostedAction, PublicKey, Receipt,
    RollupState, RulesVersion, SealingKey, Seed,
};

use crate::call::{Call, CallId, Fill, LoanId, Outcome, Summary, Wish};
use crate::checked::Checked;
use crate::conference::Briefing;
use crate::names::Exposure;
use crate::permit::Permit;
use crate::record::{History, Record};

/// What a desk starts from, beside its records.
pub struct Setup {
    pub seed: Seed,
    pub chain: Chain,
    /// A random number that the folder keeps. It names the timer, and marks earlier starts' quotes.
    pub folder: u64,
    /// Fresh random bytes, from which it draws all of its randomness.
    pub entropy: [u8; 32],
    /// The machine's, as the desk starts. It dates a sweep that is made before the log has been heard.
    pub time_of_day: Time,
    pub history: Box<dyn History + Send>,
}

/// What the ledger's final block and the cluster's file say.
#[derive(Clone)]
pub struct Chain {
    pub charter: Arc<Charter>,
    pub height: Height,
    /// The ledger cannot have passed this height, so the operator is not believed beyond it. A greater
    /// one would make signatures last too long. `None` if the ledger has not been asked.
    pub height_max: Option<Height>,
    pub settled: RollupState,
    pub block_time: Duration,
    pub directory: Directory,
    pub exchanges: Vec<ExchangeId>,
    /// Those that the operator has set.
    pub rules: Vec<Rules>,
    /// Those of each token, by its number. The other markets' rules follow from them.
    pub decimals: Vec<u8>,
    /// Orders and their moves are sealed to it. It is `None` until the wallet has had a listing.
    pub move_key: Option<SealingKey>,
}

impl Chain {
    /// The seventh rules show that every node reads sealed orders. An exchange's word would not do.
    pub(crate) fn seals_orders(&self) -> bool {
        self.charter.version() >= RulesVersion::Seventh
    }

    /// `None` if the chain lacks one of the market's tokens.
    pub(crate) fn rules_of(&self, market: Market) -> Option<Rules> {
        let set = self.rules.iter().find(|rules| rules.market.pair() == market.pair());
        set.copied().or_else(|| {
            let market = market.pair().market();
            let decimals = |asset: Asset| self.decimals.get(usize::from(asset.0)).copied();
            Some(Rules::usual(market, [decimals(market.base)?, decimals(market.quote)?]))
        })
    }

    pub(crate) fn is_halted(&self, market: Market) -> bool {
        self.rules_of(market).is_some_and(|rules| rules.halted)
    }
}

/// Whether orders can show sizes. That needs format level 3, which wallets cannot see, but which
/// the seventh rules imply.
pub fn can_show(charter: &Charter) -> bool {
    charter.version() >= veil_protocol::RulesVersion::Seventh
}

/// One of the host's streams, each of which leads to one member of an exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stream {
    pub exchange: ExchangeId,
    pub member: usize,
}

#[derive(Clone)]
pub enum Input {
    Call(Call),
    /// A call that may do only what this permit allows.
    LimitedCall(Call, Arc<Permit>),
    /// The permit with this id allows no more orders, not even for the calls that wait.
    Revoke(u64),
    /// Turns cancel on disconnect on, for earlier orders too. Turning it off cancels every order that this
    /// start has signed.
    Guard(bool),
    /// Turns cancel on disconnect off and cancels nothing, as its session was refused. The orders that
    /// it has covered so far are signed anew without it.
    WithdrawGuard,
    Exchange(Stream, FromExchange),
    /// The same, for a host that has checked the signatures of many messages together.
    Checked(Stream, Checked),
    /// The least mean time between new orders that the member asks for. Zero is no limit.
    Spacing(Stream, Duration),
    /// The host opens it again by itself.
    Closed(Stream),
    /// A gateway's answer to [`Output::ToGateway`].
    Answer(Box<SignedAnswer>),
    /// An action may have spent one of the desk's notes. It may be one that the desk submitted, or
    /// one that the wallet made with a borrowed note. Repeats do nothing.
    Receipted(Box<PostedAction>, Receipt),
    /// The same for an action that the host has read in a final batch. They come in order.
    Settled(Box<PostedAction>),
    /// A gateway has refused the submitted action that spends this first.
    Refused(Nullifier),
    /// The spends that [`Output::LookUp`] found, in the order asked. The other notes are unspent.
    LookedUp(u64, Vec<(PostedAction, Receipt)>),
    /// A deposit has become live, or a wallet hands over a note from before it had a desk. Repeats
    /// do nothing. Never hand over the successor of a note that the desk has had.
    Found {
        note: Box<HeldNote>,
        exposure: Exposure,
    },
    /// An exit has paid the note with this name.
    Exited(PublicKey),
    /// Frees the notes of a loan and their successors, but for those with these names.
    GiveBack {
        loan: LoanId,
        except: Vec<PublicKey>,
    },
    Brief(Box<Briefing>),
    /// The desk has been briefed on all funds that had arrived before this time. From then on, a call
    /// that lacks funds waits for the next such input, until one with `None` says that nobody can look.
    PaymentsRead(Option<Duration>),
    /// Takes over what a folder of release 0.4.0 knew. Repeats do nothing.
    Import(Box<Legacy>),
    Chain(Box<Chain>),
    /// The records before [`Output::Sync`] with this number are on disk, and in the history.
    Synced(u64),
}

/// What a folder knew of orders before it had a desk.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Legacy {
    /// Each counts only if it has the next number.
    pub fills: Vec<Fill>,
    /// All of them have ended.
    pub orders: Vec<Summary>,
    /// Each request id, with its terms and its outcome.
    pub calls: Vec<(String, Wish, Outcome)>,
}

/// The host may lose any message, as the desk repeats what gets no answer.
#[derive(Clone)]
pub enum Output {
    /// One that sets a quote comes only once its call has been synced.
    ToMember(Stream, ToExchange),
    ToAllMembers(ExchangeId, ToExchange),
    ToGateway(GatewayRequest),
    /// Sends a move to a gateway. Moves must go in this order.
    Submit {
        action: Box<Action>,
        is_repeat: bool,
    },
    /// Asks a gateway what has spent each nullifier.
    LookUp(u64, Vec<Nullifier>),
    /// Appends a record, which is later read whole or not at all.
    Append(Box<Record>),
    /// Appends a record that stands for all before it. Once it is synced, a start reads from there.
    Checkpoint(Box<Record>),
    Sync(u64),
    Report(Report),
}

/// News for the trader. It comes only once all that it rests on has been synced.
#[derive(Clone)]
pub enum Report {
    /// Each call gets exactly one. It `is_repeat` if an earlier call or another folder did the work.
    Outcome {
        call: CallId,
        outcome: Outcome,
        is_repeat: bool,
        /// Those of the moves that were made for it.
        moves: Vec<Receipt>,
        /// Another move for it may yet be made, or has no receipt here.
        may_lack_moves: bool,
        /// It has needed a note that was lent as [`LoanId::LAST_RESORT`].
        took_offered_note: bool,
    },
    Fill(Box<Fill>),
    /// An order has changed. A quote comes with its name.
    Order(Box<Summary>, Option<String>),
}

impl From<Report> for Output {
    fn from(report: Report) -> Self {
        Self::Report(report)
    }
}
