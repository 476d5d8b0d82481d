//! A wallet's way to the ledger, the operator and its user.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use tokio::time::{sleep, timeout};
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;
use veil_api::sequencer::SequencerStatus;
use veil_protocol::{Height, Refusal};

use super::Error;
use crate::{BadAnswer, Rollup};

/// How long one question to the operator may take. Reading a wallet must not hang on a dead one.
pub(super) const OPERATOR_PATIENCE: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(400);
const CHECKPOINT_EVERY: Duration = Duration::from_secs(2);

/// Clients for one chain. Clones share them.
#[derive(Clone)]
pub struct Connection {
    pub(super) ledger: LedgerClient,
    pub(super) rollup: Arc<Rollup>,
    pub(super) checkpoint_every: Duration,
    gateway: Option<GatewayClient>,
    listener: Arc<dyn Fn(Notice) + Send + Sync>,
}

/// Something that the user should hear while a command runs. It holds nothing private.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A long scan has reached `batch` of `batches`.
    Scanning { batch: u64, batches: u64 },
    /// The command waits for this.
    Waiting(&'static str),
    /// The operator did not answer, or not to the end.
    OperatorSilent,
    /// An exchange did not answer.
    ExchangeSilent,
    /// The operator gave an answer that cannot be right, so it was asked no more.
    Distrusted(BadAnswer),
    /// What an earlier command left in flight has its receipt.
    Completed,
    /// What an earlier command left in flight was refused.
    Abandoned(Refusal),
    /// What an earlier command left in flight still has no answer.
    Unresolved,
    /// The ledger refused a transaction that an earlier command sent.
    Dropped(veil_chain::Refusal),
    /// A receipt's deadline, this block, has passed.
    Overdue(Height),
    /// A receipted action will never settle.
    Broken,
    /// The rollup has frozen.
    Frozen,
}

impl Connection {
    /// Fetches genesis. Without a `gateway`, a wallet can do all but trade and withdraw.
    pub async fn open(
        ledger: LedgerClient,
        gateway: Option<GatewayClient>,
        listener: impl Fn(Notice) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let rollup = Arc::new(Rollup::new(ledger.genesis().await?));
        let (checkpoint_every, listener) = (CHECKPOINT_EVERY, Arc::new(listener));
        Ok(Self { ledger, rollup, checkpoint_every, gateway, listener })
    }

    /// Sets how often a long scan saves its place and reports. An interruption loses no more than
    /// this much of it. The default is 2 seconds.
    pub fn with_checkpoints_every(self, checkpoint_every: Duration) -> Self {
        Self { checkpoint_every, ..self }
    }

    /// The chain behind the connection.
    pub fn rollup(&self) -> &Rollup {
        &self.rollup
    }

    pub(super) fn notify(&self, notice: Notice) {
        (self.listener)(notice);
    }

    pub(super) fn gateway(&self) -> Result<&GatewayClient, Error> {
        self.gateway.as_ref().ok_or(Error::NoGateway)
    }

    /// Asks again and again, and takes the first answer. A question to a hung gateway hangs too,
    /// but the client soon moves to another, and a later question goes there.
    pub(super) async fn operator_status(
        &self,
        patience: Duration,
    ) -> Result<SequencerStatus, Error> {
        let gateway = self.gateway()?;
        let questions = (0..=patience.div_duration_f32(ASK_AGAIN_AFTER) as u32).map(|earlier| {
            Box::pin(async move {
                sleep(earlier * ASK_AGAIN_AFTER).await;
                gateway.status().await
            })
        });
        let first = select_all(questions);
        ask_within(patience, async { first.await.0 }).await
    }
}

/// Bounds a question to the operator.
pub(super) async fn ask<T>(
    question: impl Future<Output = Result<T, tonic::Status>>,
) -> Result<T, Error> {
    ask_within(OPERATOR_PATIENCE, question).await
}

async fn ask_within<T>(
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
        const CHALLENGE: &str = "take it from `veil wallet history --json` to `veil challenge`";
        const EARLIER: &str = "an action that an earlier command left unanswered";
        match self {
            Self::Scanning { batch, batches } => write!(f, "scanned {batch} of {batches} batches"),
            Self::Waiting(what) => write!(f, "waiting for {what}"),
            Self::OperatorSilent => f.write_str(
                "the operator did not answer, so recent trades that this wallet has no receipt for \
                 show only once they are final",
            ),
            Self::Distrusted(answer) => write!(f, "{answer}, so its answers are left out"),
            Self::ExchangeSilent => {
                f.write_str("the exchange did not answer, so these are the orders last known")
            }
            Self::Completed => write!(f, "{EARLIER} went through; see `veil wallet history`"),
            Self::Abandoned(refusal) => write!(f, "{EARLIER} was refused: {refusal}"),
            Self::Unresolved => {
                write!(f, "{EARLIER} may still go through; the next command asks again")
            }
            Self::Dropped(refusal) => {
                write!(f, "the ledger refused an earlier transaction: {refusal}")
            }
            Self::Overdue(deadline) => {
                write!(f, "a receipt was due by block {deadline} and has not settled; {CHALLENGE}")
            }
            Self::Broken => write!(f, "a receipted action will never settle; {CHALLENGE}"),
            Self::Frozen => {
                f.write_str("the rollup is frozen; claim your funds with `veil wallet exit`")
            }
        }
    }
}
