//! One gateway's stream to the leader: the second check on the way in, and signing on the way out.
//!
//! Both run on every core, and both keep the order.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Status, Streaming};
use veil_api::gateway::Outcome;
use veil_api::gateway::proto::ActionAnswer;
use veil_api::limits::CREDIT_MAX;
use veil_api::sequencer::proto::{self, Answers};
use veil_market::Era;
use veil_monitor::Stage;
use veil_protocol::{CheckedAction, Encoded, Promise, Receipt, Refusal};

use crate::core::{Decision, Input, Reply, Request, StreamId, StreamStanding};
use crate::node::Node;
use crate::ordering::{Placement, Spender};
use crate::parcel::{ActionRef, BadParcel, Contents, Parcel, is_retry_of};
use crate::second_check::Punctual;

/// The parcels being checked at once, and likewise the replies being signed.
pub const AT_ONCE: usize = 256;
/// Receipts signed in one job: about half a millisecond.
const SIGNING_CHUNK: usize = 64;
/// Waking another thread costs as much as signing this many.
const SIGNED_IN_PLACE_MAX: usize = 8;
/// Past this many retries being looked up, further ones are answered "unknown" and come back.
const RETRIES_MAX: usize = 1 << 14;

pub struct Session {
    node: Arc<Node>,
    stream: StreamId,
    punctual: Punctual,
    /// The requests that are decided or parked.
    cleared: watch::Sender<usize>,
    /// Until what the gateway has shown is found, nothing later may make it forget that.
    may_tell: AtomicBool,
}

/// What a gateway shows of the past when it calls.
pub struct Shown {
    pub receipt: Option<Receipt>,
    /// Empty if it has none.
    pub block: Bytes,
}

impl Shown {
    /// Returns once neither has been lost.
    pub async fn until_found(&self, node: &Node) {
        let kept = OptionFuture::from(self.receipt.as_ref().map(|it| node.await_kept(it)));
        tokio::join!(kept, node.await_block(&self.block));
    }
}

impl Session {
    pub fn new(node: Arc<Node>, stream: StreamId) -> Self {
        let (punctual, cleared, may_tell) = Default::default();
        Self { node, stream, punctual, cleared, may_tell }
    }

    /// Returns when the gateway leaves, or `epoch` ends.
    pub async fn run(
        self,
        epoch: u64,
        shown: Shown,
        parcels: Streaming<proto::Parcel>,
        answers: mpsc::Sender<Answers>,
    ) {
        let replies = self.node.core.join(self.stream, epoch).await;
        let comparing = async {
            shown.until_found(&self.node).await;
            self.may_tell.store(true, Relaxed);
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            never = comparing => match never {},
            Err(status) = self.read(parcels) => tracing::debug!("a gateway has left: {status}"),
            _ = self.write(replies, &answers) => {}
            () = answers.closed() => {}
        }
        self.node.core.send(Input::Left { stream: self.stream }).await;
    }

    async fn read(&self, parcels: Streaming<proto::Parcel>) -> Result<Infallible, Status> {
        let mut read = 0;
        let admit = move |parcel: proto::Parcel| {
            read += parcel.requests.len();
            self.admit(parcel, read)
        };
        let admitted = parcels.and_then(admit).boxed();
        let checked = admitted.map_ok(|(contents, parcel)| {
            let (started, actions) = (Instant::now(), parcel.requests.len());
            self.check(contents, parcel).map(move |input| Ok((input, started, actions)))
        });
        let mut checked = std::pin::pin!(checked.try_buffered(AT_ONCE));
        while let Some((input, started, actions)) = checked.try_next().await? {
            Stage::SecondCheck.record_since(started, actions);
            self.node.core.send(input).await;
        }
        Err(Status::cancelled("it closed its stream"))
    }

    /// A gateway that ignores its credit, or does not read, is not read either.
    async fn admit(
        &self,
        mut parcel: proto::Parcel,
        read: usize,
    ) -> Result<(Contents, proto::Parcel), Status> {
        let contents = Contents::try_from(parcel.contents.take().unwrap_or_default())?;
        if !(1..=contents.actions.len()).contains(&parcel.requests.len()) {
            return Err(Status::invalid_argument("a parcel's requests do not fit its actions"));
        }
        drop(self.cleared.subscribe().wait_for(|cleared| read <= cleared + 2 * CREDIT_MAX).await);
        Ok((contents, parcel))
    }

    async fn check(&self, contents: Contents, parcel: proto::Parcel) -> Input {
        let proto::Parcel { first_id, requests, .. } = parcel;
        let (node, stream) = (&self.node, self.stream);
        let id_of = |request: &proto::Request| first_id.wrapping_add(request.index.into());
        let checked = async {
            let parcel = node.second_check.check(contents, &self.punctual).await?;
            requests.iter().map(|request| to_core(&parcel, id_of(request), request)).collect()
        };
        match checked.await {
            Ok(requests) => Input::Requests { stream, requests },
            Err(fault) => {
                // A faulty gateway sends thousands a second.
                if (node.bad_parcels.inc() + 1).is_power_of_two() {
                    tracing::error!("a gateway sent a bad parcel, so check its machine: {fault}");
                }
                Input::Rejected { stream, ids: requests.iter().map(id_of).collect() }
            }
        }
    }

    async fn write(
        &self,
        replies: mpsc::UnboundedReceiver<Reply>,
        answers: &mpsc::Sender<Answers>,
    ) -> Option<()> {
        let signing = UnboundedReceiverStream::new(replies).map(|reply| self.sign(reply));
        let mut signed = std::pin::pin!(signing.buffered(AT_ONCE));
        let (mut retries, mut decided, mut last) = (JoinSet::new(), 0, StreamStanding::default());
        let (mut latest, mut is_quiet) = (self.node.witnesses.latest.subscribe(), false);
        latest.mark_changed();
        let mut told_height = 0;
        loop {
            let (mut message, mut has_receipt) = (Answers::default(), false);
            tokio::select! {
                next = signed.next() => {
                    let Signed { answers, to_look_up, standing, terms, era, made_at } = next?;
                    Stage::Signing.record_since(made_at, answers.len());
                    has_receipt = self.node.witnesses.spread(&answers);
                    decided += answers.len() + to_look_up.len();
                    self.cleared.send_replace(decided + standing.parked);
                    (message.answers, message.terms, last) = (answers, terms.into(), standing);
                    message.era = era.map_or(0, |era| era.0);
                    for (id, action, spender) in to_look_up {
                        if retries.len() < RETRIES_MAX {
                            retries.spawn(retry(self.node.clone(), id, action, spender));
                        } else {
                            message.answers.push(Outcome::Unknown.to_answer(id));
                        }
                    }
                }
                Some(first) = retries.join_next() => {
                    let ready = std::iter::from_fn(|| retries.try_join_next()).take(SIGNING_CHUNK);
                    message.answers.extend([first].into_iter().chain(ready).flatten());
                }
                // The first receipt after a lull goes at once, and later ones with the pulses.
                Ok(()) = latest.changed(), if is_quiet => latest.mark_changed(),
            }
            if self.may_tell.load(Relaxed) {
                message.final_block =
                    self.node.sign_new_block(&mut told_height).unwrap_or_default();
                let latest = latest.borrow_and_update();
                is_quiet = !latest.has_changed();
                if !is_quiet && !has_receipt {
                    message.latest_receipt = latest.clone();
                }
            }
            message.set_aside = (last.parked + retries.len()) as u32;
            message.wants_broadcast = last.wants_broadcast;
            message.is_crowded = last.is_crowded;
            answers.send(message).await.ok()?;
        }
    }

    async fn sign(&self, Reply { decisions, standing, terms, made_at }: Reply) -> Signed {
        let (terms, era) = terms.map_or((Vec::new(), None), |(terms, era)| (terms.encode(), era));
        let mut signed =
            Signed { answers: Vec::new(), to_look_up: Vec::new(), standing, terms, era, made_at };
        let mut placed = Vec::new();
        for (id, decision) in decisions {
            match decision {
                Decision::Placed(placement, action) => placed.push((id, placement, action)),
                Decision::Retry(action, spender) => signed.to_look_up.push((id, action, spender)),
                Decision::Refused(it) => signed.answers.push(Outcome::Refused(it).to_answer(id)),
                Decision::OtherEra(it) => signed.answers.push(Outcome::OtherEra(it).to_answer(id)),
                Decision::Unknown => signed.answers.push(Outcome::Unknown.to_answer(id)),
            }
        }
        let mut jobs = Vec::new();
        while placed.len() > SIGNED_IN_PLACE_MAX {
            let chunk: Vec<_> = placed.drain(..placed.len().min(SIGNING_CHUNK)).collect();
            let node = self.node.clone();
            jobs.push(self.node.workers.run(move || receipts(&node, chunk)));
        }
        signed.answers.extend(receipts(&self.node, placed));
        signed.answers.extend(stream::iter(jobs).buffered(AT_ONCE).concat().await);
        signed
    }
}

/// A [`Reply`] with its receipts.
struct Signed {
    answers: Vec<ActionAnswer>,
    /// Retries may have to wait for a builder, so they are answered apart.
    to_look_up: Vec<(u64, Arc<CheckedAction>, Spender)>,
    standing: StreamStanding,
    terms: Vec<u8>,
    era: Option<Era>,
    made_at: Instant,
}

fn receipts(node: &Node, placed: Vec<(u64, Placement, ActionRef)>) -> Vec<ActionAnswer> {
    let mut receipt = node.receipt_signer.signing();
    let sign = |(id, at, action): (_, Placement, ActionRef)| {
        let legs = action.legs().iter().map(|leg| (leg.nullifier, leg.successor));
        let promise = Promise::of_legs(at.batch, at.index, at.height, at.position, legs);
        receipt(promise).map_or(Outcome::Unknown, Outcome::Receipted).to_answer(id)
    };
    placed.into_iter().map(sign).collect()
}

fn to_core(parcel: &Arc<Parcel>, id: u64, request: &proto::Request) -> Result<Request, BadParcel> {
    let proto::Request { index, resend, until, ref decline, era, fence } = *request;
    let decline = (!decline.is_empty()).then(|| Refusal::decode(decline)).transpose();
    match decline {
        // Other refusals hold free text, which must not get into the log.
        Ok(decline @ (None | Some(Refusal::Invalid(_) | Refusal::Unavailable { .. })))
            if (index as usize) < parcel.actions.len() =>
        {
            let era = (era != 0).then_some(Era(era));
            Ok(Request {
                id,
                action: parcel.action(index as usize),
                resend,
                until,
                decline,
                era,
                fence,
            })
        }
        _ => Err(BadParcel::Malformed),
    }
}

/// The answer for an action whose first note `spender` has spent.
async fn retry(
    node: Arc<Node>,
    id: u64,
    action: Arc<CheckedAction>,
    spender: Spender,
) -> ActionAnswer {
    let outcome = match node.archive.find(spender).await {
        Ok(Some((placement, posted))) => {
            let shared = node.clone();
            let judge = move || {
                let fee = shared.receipt_signer.charter().fee_at(placement.height);
                match is_retry_of(&action, &posted, fee) {
                    true => shared
                        .past_receipt(placement, &posted)
                        .map_or(Outcome::Unknown, Outcome::Receipted),
                    false => Outcome::Refused(Refusal::Spent { leg: 0 }),
                }
            };
            node.workers.run(judge).await
        }
        Ok(None) => Outcome::Refused(Refusal::Spent { leg: 0 }),
        Err(_) => Outcome::Unknown,
    };
    outcome.to_answer(id)
}
