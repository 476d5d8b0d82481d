//! All that an exchange asks of the operator, through a gateway, as any wallet could.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::StreamExt;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tokio_stream::wrappers::UnboundedReceiverStream;
use veil_api::gateway::MESSAGE_ITEMS_MAX;
use veil_api::gateways::Gateways;
use veil_node::LedgerTip;
use veil_protocol::{Breach, Charter, Fee, Genesis, Height, Note, Refusal, Unavailable};
use veil_rpc::AuthorityKey;

use crate::engine::{BOOK_WEIGHT_MAX, OperatorStatus, Settings};

/// Outlasts a change of leader.
const PATIENCE: Duration = Duration::from_secs(3);
/// Few enough that questions gather into calls under load, and enough that none waits long for one.
const CALLS_AT_ONCE: usize = 8;

type Question = (Note, oneshot::Sender<bool>);

#[derive(Clone)]
pub struct Operator {
    pub gateways: Gateways,
    ledger: watch::Receiver<Option<LedgerTip>>,
    /// The latest of a charter that this member, or the log, has gone by.
    revision: Arc<AtomicU64>,
    /// That of the ledger's URLs.
    authority: Option<AuthorityKey>,
    /// Of the tokens at genesis.
    decimals: Arc<[u8]>,
    block_time: Duration,
    /// Bounded by each stream's window.
    questions: mpsc::UnboundedSender<Question>,
}

impl Operator {
    /// Also returns the work that puts its questions.
    pub fn new(
        genesis: &Genesis,
        gateways: Gateways,
        ledger: watch::Receiver<Option<LedgerTip>>,
        authority: Option<AuthorityKey>,
    ) -> (Self, impl Future<Output = ()>) {
        let (questions, asked) = mpsc::unbounded_channel();
        let decimals = genesis.tokens.iter().map(|token| token.decimals).collect();
        (
            Self {
                gateways: gateways.clone(),
                ledger,
                revision: Arc::default(),
                authority,
                decimals,
                block_time: genesis.block_time(),
                questions,
            },
            ask_in_batches(gateways, asked),
        )
    }

    /// Asks at once whether a note can be spent. The answer is `None` if the operator gives none.
    pub fn is_live(&self, note: Note) -> impl Future<Output = Option<bool>> + use<> {
        let (reply, answer) = oneshot::channel();
        let _ = self.questions.send((note, reply));
        let answer = timeout(PATIENCE, answer);
        async { answer.await.ok()?.ok() }
    }

    /// A member that has lost the ledger has an old one, and so has a ledger that is on a backup.
    fn charter(&self) -> Option<Arc<Charter>> {
        let charter = self.ledger.borrow().as_ref().map(|tip| tip.status.charter.clone());
        charter.filter(|it| self.raise_revision(it.revision) == it.revision)
    }

    /// Ignores any earlier charter from now on. Returns the latest revision that it knows of.
    pub fn raise_revision(&self, revision: u64) -> u64 {
        self.revision.fetch_max(revision, SeqCst).max(revision)
    }

    /// Whether a gateway would pass a match on.
    pub async fn is_in_reach(&self) -> bool {
        self.gateways.any().status().await.is_ok_and(|status| status.waiting_for.is_none())
    }

    /// They stay as they were `logged` until the ledger has answered.
    pub fn settings(&self, logged: Option<&Settings>) -> Settings {
        let charter = self.charter();
        let listed = charter.iter().flat_map(|it| &it.listed).map(|token| token.decimals);
        let decimals = self.decimals.iter().copied().chain(listed).collect();
        // It is named before any rotation, as a trader with later URLs could not tell it from those.
        let first_authority = charter.as_ref().and_then(|it| {
            let unrotated = self.authority.map(AuthorityKey::to_bytes);
            it.authorities
                .last()
                .copied()
                .or(logged.and_then(|it| it.first_authority))
                .or(unrotated)
        });
        let known = Settings { decimals, first_authority, room: BOOK_WEIGHT_MAX };
        logged.filter(|_| charter.is_none()).cloned().unwrap_or(known)
    }

    /// The fees that a wallet may have signed for, if it saw the last change sooner or later than
    /// the exchange, which is at `present`.
    pub fn fees_around(&self, present: Fee) -> Vec<Fee> {
        let rules = self.charter().map(|it| it.all_rules()).unwrap_or_default();
        let mut fees: Vec<_> = rules.iter().map(|rules| rules.fee).collect();
        fees.dedup();
        fees.into_iter().take(3).filter(|fee| *fee != present).collect()
    }

    pub fn is_frozen(&self) -> bool {
        self.ledger.borrow().as_ref().is_some_and(|tip| tip.status.finalized.frozen)
    }

    /// What the engine may make of a gateway's `refusal` of a match.
    pub fn vetted(&self, refusal: Refusal) -> Refusal {
        match refusal {
            Refusal::Expired { height } if height > self.greatest_height() => {
                Unavailable::LedgerStalled.retry_after(self.block_time)
            }
            // The engine finds this one before it sends anything, so traders take it for final.
            Refusal::Invalid(Breach::FeeOverdrawn) => Breach::Mismatch.into(),
            refusal => refusal,
        }
    }

    /// The most that the ledger can have made final. The engine's height never falls, so a gateway
    /// that was believed beyond this could end every order, and every later one.
    fn greatest_height(&self) -> Height {
        self.ledger.borrow().as_ref().map_or(0, |tip| {
            let blocks = Instant::now()
                .saturating_duration_since(tip.asked_at)
                .div_duration_f64(self.block_time);
            tip.status.head.height.saturating_add(blocks as Height)
        })
    }

    /// Only a leader's counts, as a sequencer that is starting has an old height. The fee stays
    /// `known` until the ledger has answered, and is never that of a height below the one `reached`.
    pub async fn status(&self, known: Fee, reached: Height) -> Option<OperatorStatus> {
        let status = timeout(PATIENCE, self.gateways.any().status()).await.ok()?.ok()?;
        let height = status.height.min(self.greatest_height()).max(reached);
        let accepting = status.refusing.is_none() && status.waiting_for.is_none();
        let fee = self.charter().map_or(known, |it| it.fee_at(height));
        status.leader.then_some(OperatorStatus { height, accepting, fee })
    }
}

async fn ask_in_batches(gateways: Gateways, asked: mpsc::UnboundedReceiver<Question>) {
    let gateways = &gateways;
    let ask = |mut questions: Vec<Question>| async move {
        questions.retain(|(_, reply)| !reply.is_closed());
        let (notes, replies): (Vec<_>, Vec<_>) = questions.into_iter().unzip();
        if let Ok(Ok(live)) = timeout(PATIENCE, gateways.any().are_live(&notes)).await {
            for (reply, live) in replies.into_iter().zip(live) {
                let _ = reply.send(live);
            }
        }
    };
    let calls = UnboundedReceiverStream::new(asked).ready_chunks(MESSAGE_ITEMS_MAX);
    calls.for_each_concurrent(CALLS_AT_ONCE, ask).await;
}
