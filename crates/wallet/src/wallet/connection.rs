//! A wallet's way to the ledger, the operator and its user.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use veil_api::gateway::{GatewayClient, Spend};
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_api::sequencer::SequencerStatus;
use veil_api::trading::Rejection;
use veil_chain::Limits;
use veil_protocol::{Height, Nullifier, Refusal};
use veil_rpc::{AuthorityKey, NodeUrl};

use super::Error;
use super::accounts::dealings::LatestDealings;
use crate::{BadAnswer, Rollup};

/// How long one question to the operator may take. Reading a wallet must not hang on a dead one.
pub(super) const OPERATOR_PATIENCE: Duration = Duration::from_secs(3);
const CHECKPOINT_EVERY: Duration = Duration::from_secs(2);
const READ_WHOLE_UP_TO: u64 = 1 << 20;

/// Clients for one chain. Clones share them.
#[derive(Clone)]
pub struct Connection {
    pub(crate) ledger: LedgerClient,
    pub(super) dealings: Arc<Mutex<LatestDealings>>,
    pub(crate) rollup: Arc<Rollup>,
    /// At the last look, the ledger lacked blocks that the wallet had seen as final.
    pub(crate) has_ledger_forgotten: Arc<AtomicBool>,
    /// As the ledger last showed them.
    pub(super) limits: Limits,
    pub(super) checkpoint_every: Duration,
    pub(super) read_whole_up_to: u64,
    pub(crate) unsettled_max: u64,
    #[cfg_attr(target_family = "wasm", allow(dead_code, reason = "a browser makes no claims"))]
    pub(super) auditor: Option<String>,
    /// The way to one exchange, in the place of the addresses that the operator lists.
    pub(crate) exchange: Option<Vec<NodeUrl>>,
    pub(crate) gateway: Option<GatewayClient>,
    listener: Arc<dyn Fn(Notice) + Send + Sync>,
}

/// Something that the user should hear while a command runs. It holds nothing private.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A long scan has reached `batch` of `batches`.
    Scanning { batch: u64, batches: u64 },
    /// The command waits for this, which should take no longer than that, if the wallet can tell.
    Waiting(&'static str, Option<Duration>),
    /// An exit has stopped waiting for a later batch, as another device shows the funds again each time.
    WithdrawsAtOnce,
    /// The operator did not answer, or not to the end.
    OperatorSilent,
    /// There is no gateway to ask.
    OperatorUnasked,
    /// The operator did not help to catch up, so the ledger is searched.
    Unguided,
    /// What is shown rests on a root of the operator's that is not final yet.
    Unconfirmed,
    /// The chain grows faster than the scan.
    Outpaced,
    /// A majority of the ledger's replicas has contradicted what fewer had told the wallet.
    Corrected,
    /// An exchange has dropped a message for this passing reason, so it is sent again.
    Throttled(Rejection),
    /// The operator gave an answer that cannot be right, so it was asked no more.
    Distrusted(BadAnswer),
    /// What an earlier command left in flight was refused.
    Abandoned(Refusal),
    /// An earlier command with this verb has or may have taken effect, and did not say so.
    Unfinished(&'static str),
    /// The command spends a note that another device made for an offer.
    SpendsOfferedNote,
    /// A move for the command has no receipt here, so its cost leaves that out.
    MayLackMoves,
    /// A replacement gets one fill, as nothing says how many the old order had left.
    OneFill,
    /// The operator says that it has no action for a receipt.
    Disowned,
    /// The ledger refused a transaction that an earlier command sent.
    Dropped(veil_chain::Refusal),
    /// Another folder has decided on the request id of a transaction that an earlier command sent.
    GivenUp,
    /// The ledger refused one account's part of the command, and took the others.
    OnlyInPart(veil_chain::Refusal),
    /// Another folder ran the same request, and the ledger has only some of its accounts' parts.
    PaidInPartElsewhere,
    /// A freeze gave some or all of a deposit back.
    Refunded,
    /// A limit on dates met lines that have no time.
    Undated,
    /// What the command learned could not be saved, for this reason.
    Unsaved(String),
    /// A receipt's deadline, this block, has passed.
    Overdue(Height),
    /// A receipted action will never settle.
    Broken,
    /// A wallet behind a quoter cannot catch up, for this reason.
    Behind(String),
    /// The auditor gave no true proof for a claim, for this reason.
    AuditorFailed(String),
    /// A note has been parked, and only another exit pays it.
    Parked,
    /// The rollup has frozen.
    Frozen,
}

impl Connection {
    /// Fetches the chain's terms. Without a `gateway`, a wallet can do all but trade and withdraw.
    /// It believes only what a majority of the replicas of `ledger` says.
    pub async fn open(
        ledger: LedgerClient,
        gateway: Option<GatewayClient>,
        listener: impl Fn(Notice) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let rollup = Rollup::fetch(&ledger.clone().voting()).await?;
        Ok(Self::to_chain(rollup, ledger, gateway, listener))
    }

    pub(crate) fn to_chain(
        rollup: Rollup,
        ledger: LedgerClient,
        gateway: Option<GatewayClient>,
        listener: impl Fn(Notice) + Send + Sync + 'static,
    ) -> Self {
        Self {
            auditor: None,
            read_whole_up_to: READ_WHOLE_UP_TO,
            unsettled_max: 2048,
            ledger: ledger.voting(),
            dealings: Arc::default(),
            has_ledger_forgotten: Arc::default(),
            rollup: rollup.into(),
            limits: Limits::default(),
            checkpoint_every: CHECKPOINT_EVERY,
            exchange: None,
            gateway,
            listener: Arc::new(listener),
        }
    }

    /// Reaches one exchange only at the URLs of these `members`, and sends new orders there. Without
    /// this, a gateway says where the exchanges are, and an order goes to its market's home.
    pub fn with_exchange(mut self, members: Vec<NodeUrl>) -> Self {
        self.exchange = Some(members);
        self
    }

    /// Sends its notices to `listener` instead.
    pub fn with_listener(self, listener: impl Fn(Notice) + Send + Sync + 'static) -> Self {
        Self { listener: Arc::new(listener), ..self }
    }

    /// Has claims after a freeze take their proofs from the HTTP port of an auditor, such as
    /// `http://HOST:PORT`. It need not be trusted.
    pub fn with_auditor(self, url: String) -> Self {
        Self { auditor: Some(url), ..self }
    }

    /// Sets how often a long scan saves its place and reports. An interruption loses no more than
    /// this much of it. The default is 2 seconds.
    pub fn with_checkpoints_every(self, checkpoint_every: Duration) -> Self {
        Self { checkpoint_every, ..self }
    }

    /// Sets how many `bytes` of new batches a wallet simply downloads, rather than look for its own
    /// part of them. The default is 1 MiB.
    pub fn with_whole_batches_up_to(self, bytes: u64) -> Self {
        Self { read_whole_up_to: bytes, ..self }
    }

    /// Catching up leaves the desk's actions with the desk while more than `count` are unsettled.
    pub fn with_unsettled_up_to(self, count: u64) -> Self {
        Self { unsettled_max: count, ..self }
    }

    /// The chain behind the connection.
    pub fn rollup(&self) -> &Rollup {
        &self.rollup
    }

    /// Takes up the terms in `status`. Clones keep theirs, so that none changes in the middle of a plan.
    pub(crate) fn follow(&mut self, status: &LedgerStatus) {
        (self.rollup, self.limits) = (self.rollup.at(status).into(), status.settings.limits);
    }

    pub(crate) fn notify(&self, notice: Notice) {
        (self.listener)(notice);
    }

    /// That of the operator's certificates. `None` if the wallet is to ask nobody but the ledger.
    pub(crate) fn authority(&self) -> Option<AuthorityKey> {
        let of_exchange = || self.exchange.as_ref()?.first().map(NodeUrl::authority);
        self.gateway.as_ref().map(GatewayClient::authority).or_else(of_exchange)
    }

    pub(crate) fn gateway(&self) -> Result<&GatewayClient, Error> {
        self.gateway.as_ref().ok_or(Error::NoGateway)
    }

    /// What spent each of `notes`, on the sequencers' word.
    pub(super) async fn look_up(&self, notes: &[Nullifier]) -> Result<Vec<Option<Spend>>, Error> {
        ask(self.gateway()?.lookup(notes, &self.rollup.charter())).await
    }

    pub(super) async fn operator_status(
        &self,
        patience: Duration,
    ) -> Result<SequencerStatus, Error> {
        let status = ask_within(patience, self.gateway()?.status()).await?;
        (status.chain == *self.rollup.chain()).then_some(status).ok_or(Error::OtherChain)
    }
}

/// Bounds a question to the operator.
pub(super) async fn ask<T>(
    question: impl Future<Output = Result<T, tonic::Status>>,
) -> Result<T, Error> {
    ask_within(OPERATOR_PATIENCE, question).await
}

pub(super) async fn ask_within<T>(
    patience: Duration,
    question: impl Future<Output = Result<T, tonic::Status>>,
) -> Result<T, Error> {
    match timeout(patience, question).await {
        Ok(answer) => answer.map_err(|status| Error::OperatorDown(status.message().into())),
        Err(_) => Err(Error::OperatorDown("it did not answer in time".into())),
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const CHALLENGE: &str = "`veil wallet challenge` holds the operator to it";
        const EARLIER: &str = "an action that an earlier command left unanswered";
        match self {
            Self::Scanning { batch, batches } => write!(f, "scanned {batch} of {batches} batches"),
            Self::Waiting(what, None) => write!(f, "waiting for {what}"),
            Self::Waiting(what, Some(time)) => match time.as_millis().div_ceil(1000) {
                seconds @ ..120 => write!(f, "waiting for {what}, up to about {seconds} s"),
                seconds => write!(f, "waiting for {what}, up to about {} minutes", seconds.div_ceil(60)),
            },
            Self::OperatorSilent => f.write_str(
                "the operator did not answer, so recent trades that this wallet has no receipt for \
                 show only once they are final",
            ),
            Self::OperatorUnasked => f.write_str(
                "no gateway was given, so recent trades that this wallet has no receipt for show \
                 only once they are final",
            ),
            Self::Unguided => f.write_str(
                "the operator cannot show this wallet its trades soon, so it searches the ledger",
            ),
            Self::Unconfirmed => f.write_str(
                "this rests on the operator's word until its latest batches are final; the next \
                 command after that checks it",
            ),
            Self::Outpaced => f.write_str(
                "the chain grows faster than this link can follow, so the latest batches are unread",
            ),
            Self::Corrected => f.write_str(
                "an earlier command was given too few of the ledger's replicas, and one of them showed it \
                 false trades or deposits; the wallet now has what the majority shows",
            ),
            Self::Distrusted(answer) => write!(f, "{answer}, so its answers are left out"),
            Self::Throttled(reason) => write!(f, "an exchange drops messages, which are sent again: {reason}"),
            Self::Abandoned(refusal) => write!(f, "{EARLIER} was refused: {refusal}"),
            Self::Unfinished(verb) => write!(
                f,
                "an earlier `{verb}` was interrupted, and has or may have taken effect; run it again \
                 to see how it ended"
            ),
            Self::OneFill => f.write_str(
                "the old order has ended, and its exchange no longer says how many fills it had \
                 left, so the new one ends after its first",
            ),
            Self::WithdrawsAtOnce => f.write_str(
                "another device keeps placing orders, so the withdrawals do not wait for a later \
                 batch, and its exchange may guess whose they are",
            ),
            Self::MayLackMoves => f.write_str(
                "the moves and their fee leave out a move whose receipt has not come; `history --all` lists it once it is made",
            ),
            Self::SpendsOfferedNote => f.write_str(
                "this needs a note that another device made for an offer, which ends if it was open",
            ),
            Self::Disowned => write!(
                f,
                "the operator denies an action that it gave a receipt for, so that is not counted; \
                 {CHALLENGE}"
            ),
            Self::Dropped(refusal) => {
                write!(f, "the ledger refused an earlier transaction, which will never take effect: {refusal}")
            }
            Self::GivenUp => f.write_str(
                "an earlier transaction will never take effect, as another folder has decided on its \
                 request id; run that request again to see how it ended",
            ),
            Self::OnlyInPart(refusal) => write!(
                f,
                "only the funds that are listed were moved, as the ledger refused the rest: {refusal}"
            ),
            Self::PaidInPartElsewhere => f.write_str(
                "another folder has used this request id, and moved only the funds that are listed",
            ),
            Self::Refunded => f.write_str(
                "the rollup froze before it took all of a deposit in, so those funds are back in the \
                 ledger account",
            ),
            Self::Undated => f.write_str(
                "some rows are from before the ledger kept times, and count as older than any date; \
                 leave the dates out to see them all",
            ),
            Self::Unsaved(cause) => {
                write!(f, "the wallet cannot save, so the next command catches up again: {cause}")
            }
            Self::Overdue(deadline) => {
                write!(f, "a receipt was due by block {deadline} and has not settled; {CHALLENGE}")
            }
            Self::Broken => write!(f, "a receipted action will never settle; {CHALLENGE}"),
            Self::Behind(cause) => write!(f, "the wallet cannot catch up: {cause}"),
            Self::AuditorFailed(cause) => write!(f, "the auditor is of no help: {cause}"),
            Self::Parked => f.write_str("funds of an earlier exit are waiting for you; claim them with `veil wallet exit`"),
            Self::Frozen => {
                f.write_str("the rollup is frozen; claim your funds with `veil wallet exit`")
            }
        }
    }
}
