//! The streams of an exchange's members. An exchange is not trusted, so all that it can cost is bounded.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tonic::{Status, Streaming};
use veil_api::orders::{FromLog, Packed, ToLog};
use veil_market::{Command, ExchangeId, Moment, PARCEL_WEIGHT_MAX};
use veil_orders::BoundedParcel;
use veil_rpc::release::{THIRD_LEVEL, format_level};

use super::edition::sign_again;
use super::intake::{Arrival, Content, Intake};
use crate::core::{CREDIT_MAX, Call, CallId, Input, Summary};
use crate::node::Node;
use crate::subscription::{Interest, Subscription};

/// The largest message from a member. A full parcel of orders with moves is about half of it.
pub const MESSAGE_BYTES_MAX: usize = 4 << 20;
/// A parcel weighs at least one unit for this many of its bytes.
const BYTES_PER_WEIGHT: usize = 512;
/// A member that has this weight unjudged is not read. One that keeps to its credit stays below.
const WINDOW: usize = 8 * CREDIT_MAX;
const _: () =
    assert!(WINDOW >= PARCEL_WEIGHT_MAX && WINDOW * BYTES_PER_WEIGHT >= MESSAGE_BYTES_MAX);
/// How much of a member's may wait for its check. It is a few milliseconds of work.
const UNCHECKED_WEIGHT_PER_CORE: usize = 192;
/// A member needs two. The rest are for streams that it has left, and whose end has not been noticed.
const STREAMS_MAX: usize = 8;
/// A member is dropped if it takes no message for this long, or does not send its claim.
const PATIENCE: Duration = Duration::from_secs(10);
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The core is told this often that a member is heard, ahead of the parcels that are being checked.
const PULSE_INTERVAL: Duration = Duration::from_millis(25);

pub type Outbound = mpsc::Sender<Result<Packed, Status>>;

/// What each member has in use, by the name in its certificate.
#[derive(Default)]
pub struct Allowances(Mutex<HashMap<String, Allowance>>);

#[derive(Clone)]
struct Allowance {
    streams: Arc<Semaphore>,
    /// A member gets one image at a time.
    imaging: Arc<tokio::sync::Mutex<()>>,
}

/// One stream of a member.
pub struct MemberStream {
    node: Arc<Node>,
    intake: Intake,
    name: String,
    pub exchange: ExchangeId,
    imaging: Arc<tokio::sync::Mutex<()>>,
    /// A stream counts until its parcels have been checked, so a member gains nothing by leaving it.
    counted: Arc<OwnedSemaphorePermit>,
}

impl Allowances {
    /// Fails unless the log's directory lists a member with this `name`.
    pub async fn admit(
        &self,
        node: Arc<Node>,
        intake: Intake,
        name: &str,
    ) -> Result<MemberStream, Status> {
        let exchange = exchange_of(&node, name).await?;
        let fresh =
            || Allowance { streams: Semaphore::new(STREAMS_MAX).into(), imaging: Arc::default() };
        let Allowance { streams, imaging } =
            self.0.lock().entry(name.into()).or_insert_with(fresh).clone();
        let too_many =
            |_| Status::resource_exhausted(format!("{name} has {STREAMS_MAX} streams open"));
        let counted = streams.try_acquire_owned().map_err(too_many)?.into();
        Ok(MemberStream { node, intake, name: name.into(), exchange, imaging, counted })
    }
}

impl MemberStream {
    /// Sends the entries after the one that the member has `reached`, or else after a new image.
    /// Returns why that has ended.
    pub async fn follow(self, reached: Option<Moment>, outbound: &Outbound) -> Status {
        let following = async {
            let turn = self.imaging.lock().await;
            let mut subscription = self.node.core.posts.subscribe(Interest::Follow(self.exchange));
            let pieces = self.node.core.catch_member_up(self.exchange, reached).await;
            let mut sent = reached.map(|moment| moment.time);
            for piece in pieces.ok_or_else(Node::loading)? {
                sent = piece.time().or(sent);
                send(outbound, Packed::new(&piece)).await?;
            }
            drop(turn);
            loop {
                let letter = subscription.receive().await?;
                if Some(letter.time) > sent {
                    send(outbound, letter.message).await?;
                }
            }
        };
        self.while_listed(following, outbound).await
    }

    /// Takes a claim or a resumption and then parcels, and sends back what the log says. Returns why
    /// that has ended.
    pub async fn lead(
        self,
        epoch: u64,
        mut inbound: Streaming<Packed>,
        outbound: &Outbound,
    ) -> Status {
        let window = Arc::new(Semaphore::new(WINDOW));
        let interest = Interest::Lead { exchange: self.exchange, window: window.clone() };
        let subscription = self.node.core.posts.subscribe(interest);
        let call = subscription.call;
        let conversing = async {
            let reached = self.begin(call, epoch, &mut inbound).await?;
            let writing = async {
                if let Some(reached) = reached {
                    self.send_missed(reached, outbound).await?;
                }
                forward(subscription, outbound).await
            };
            tokio::select! {
                ended = self.read(call, epoch, inbound, &window) => ended,
                ended = writing => ended,
            }
        };
        let leading = async {
            tokio::select! {
                ended = conversing => ended,
                ended = self.node.end_of_epoch(epoch) => Err(ended),
            }
        };
        let ended = self.while_listed(leading, outbound).await;
        let _ = self.intake.send(Arrival { call, epoch, content: Content::Checked(Call::Left) });
        ended
    }

    /// Does `work` until the member leaves, or the operator takes it out of the directory.
    async fn while_listed(
        &self,
        work: impl Future<Output = Result<Infallible, Status>>,
        outbound: &Outbound,
    ) -> Status {
        let listed = async {
            loop {
                sleep(MEMBERSHIP_CHECK_INTERVAL).await;
                if exchange_of(&self.node, &self.name).await? != self.exchange {
                    return Err::<Infallible, _>(self.other_exchange());
                }
            }
        };
        tokio::select! {
            Err(ended) = work => ended,
            Err(ended) = listed => ended,
            () = outbound.closed() => left(),
        }
    }

    /// Takes the stream's first message. If that resumes a term, it gives the entry that the member has reached.
    async fn begin(
        &self,
        call: CallId,
        epoch: u64,
        inbound: &mut Streaming<Packed>,
    ) -> Result<Option<Moment>, Status> {
        let first = timeout(PATIENCE, inbound.message()).await.map_err(|_| out_of_turn())??;
        let (message, reached) = match first.ok_or_else(left)?.parse()? {
            ToLog::Claim(claim) if claim.exchange == self.exchange => (Call::Claim(claim), None),
            ToLog::Claim(_) => return Err(self.other_exchange()),
            ToLog::Resume { term, reached } => {
                // Nothing is signed from a log that may not be the chain's.
                let is_sure = |it: &Summary| it.table.is_settled && it.doubt.is_none();
                let mut summary = self.node.core.summary.clone();
                let sure = summary.wait_for(|it| it.as_ref().is_some_and(is_sure));
                sure.await.map_err(|_| Node::loading())?;
                // A member that wakes from a pause must hear this before all that it has missed.
                let exchange = self.exchange;
                let lead = self.node.core.read(move |it| it.orders().table().lead(exchange)).await;
                if lead.ok_or_else(Node::loading)?.is_none_or(|lead| lead.term != term) {
                    return Err(Status::failed_precondition("that term is over"));
                }
                (Call::Resume(exchange, term), Some(reached))
            }
            ToLog::Parcel(_) | ToLog::Pulse => return Err(out_of_turn()),
        };
        self.node.core.send(Input::Call { call, epoch, message }).await;
        Ok(reached)
    }

    /// An earlier leader may have died before it sent these, and they have the only word of their fills.
    async fn send_missed(&self, reached: Moment, outbound: &Outbound) -> Result<(), Status> {
        let (node, exchange) = (&self.node, self.exchange);
        let unknown = || Status::failed_precondition("the term's last entry is not known here");
        let missed = node.core.recall(exchange, reached).await.ok_or_else(unknown)?;
        let signer = node.receipt_signer.clone();
        let sign =
            move || Vec::from_iter(missed.iter().map(|it| sign_again(exchange, it, &signer)));
        for signed in node.workers.run(sign).await {
            let signed = signed?;
            signed.receipts.last().into_iter().for_each(|it| node.witnesses.spread_if_later(it));
            send(outbound, Packed::new(&FromLog::Entry(Box::new(signed)))).await?;
        }
        Ok(())
    }

    async fn read(
        &self,
        call: CallId,
        epoch: u64,
        mut inbound: Streaming<Packed>,
        window: &Semaphore,
    ) -> Result<Infallible, Status> {
        let mut heard_at = Instant::now();
        // One exchange may not keep the others' parcels from the workers.
        let turns = Arc::new(Semaphore::new(self.node.workers.cores() * UNCHECKED_WEIGHT_PER_CORE));
        while let Some(message) = inbound.message().await? {
            if heard_at.elapsed() >= PULSE_INTERVAL {
                heard_at = Instant::now();
                self.node.core.send(Input::Call { call, epoch, message: Call::Pulse }).await;
            }
            let Some((parcel, weight)) = self.admit(message, window).await? else { continue };
            let turn = turns
                .clone()
                .acquire_many_owned(weight.min(UNCHECKED_WEIGHT_PER_CORE) as u32)
                .await;
            let permits = (turn.expect("nothing closes the turns"), self.counted.clone());
            let (permits, came) = (Box::new(permits), tokio::time::Instant::now());
            let content = Content::Unchecked { parcel, weight, permits, came };
            let _ = self.intake.send(Arrival { call, epoch, content });
        }
        Err(left())
    }

    /// Waits until the window has room for the parcel in `message`, and gives that with its weight.
    async fn admit(
        &self,
        message: Packed,
        window: &Semaphore,
    ) -> Result<Option<(BoundedParcel, usize)>, Status> {
        let parcel = match message.parse()? {
            ToLog::Parcel(parcel) if parcel.exchange == self.exchange => parcel,
            ToLog::Parcel(_) => return Err(self.other_exchange()),
            ToLog::Claim(_) | ToLog::Resume { .. } => return Err(out_of_turn()),
            ToLog::Pulse => return Ok(None),
        };
        if format_level() < THIRD_LEVEL && parcel.commands.iter().any(Command::needs_third_level) {
            return Err(Status::invalid_argument(
                "sealed orders and held sweeps need format level 3",
            ));
        }
        let work: usize = parcel.commands.iter().map(Command::weight).sum();
        let weight = work.max(message.object.len().div_ceil(BYTES_PER_WEIGHT)).min(WINDOW);
        let parcel = BoundedParcel::new(parcel)
            .map_err(|fault| Status::invalid_argument(fault.to_string()))?;
        window.acquire_many(weight as u32).await.expect("nothing closes a window").forget();
        Ok(Some((parcel, weight)))
    }

    pub fn other_exchange(&self) -> Status {
        Status::permission_denied(format!("{} is not a member of that exchange", self.name))
    }
}

async fn exchange_of(node: &Node, name: &str) -> Result<ExchangeId, Status> {
    let name = name.to_owned();
    let found = node.core.read(move |ordering| {
        let directory = ordering.orders().table().directory();
        directory.exchange_of(&name).ok_or_else(|| match directory.revision {
            0 => Status::unavailable("the sequencers have no directory of exchanges yet"),
            _ => {
                Status::permission_denied(format!("the sequencers' directory does not list {name}"))
            }
        })
    });
    found.await.ok_or_else(Node::loading)?
}

async fn forward(
    mut subscription: Subscription,
    outbound: &Outbound,
) -> Result<Infallible, Status> {
    loop {
        send(outbound, subscription.receive().await?.message).await?;
    }
}

async fn send(outbound: &Outbound, message: Packed) -> Result<(), Status> {
    let sent = outbound.send_timeout(Ok(message), PATIENCE).await;
    sent.map_err(|_| Status::unavailable("the member does not read its stream"))
}

fn left() -> Status {
    Status::cancelled("the member closed its stream")
}

fn out_of_turn() -> Status {
    Status::invalid_argument("a stream must start with its only claim or resumption")
}
