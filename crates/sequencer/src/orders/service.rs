//! Checks who calls, and passes each call on to the core.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_api::limits::GATHERED_QUESTIONS_MAX;
use veil_api::orders::proto::orders_server::{Orders, OrdersServer};
use veil_api::orders::proto::{FollowRequest, Operated, TableStatusRequest};
use veil_api::orders::{ListingRequest, Packed};
use veil_market::{Ask, Fault, GatewayRequest, OperatorCommand};
use veil_orders::VerifiedRequest;
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_rpc::{Role, caller_name, require_role};

use super::intake::{Arrival, Content, Intake};
use super::members::{Allowances, MESSAGE_BYTES_MAX, MemberStream};
use crate::core::{Call, Input};
use crate::eras;
use crate::node::Node;
use crate::subscription::{Interest, Subscription};

/// The weight of the requests that wait for the log, of each kind.
const REQUESTS_WEIGHT_MAX: usize = 1 << 18;
/// A call takes memory, however little it asks.
const CALL_WEIGHT_MIN: usize = 16;
/// The most requests of each kind that are with the workers at once, and so ahead of a parcel. A turn
/// lasts a millisecond or two on a busy machine, so a few would be too few for wallets that start.
const CHECKS_MAX: usize = 64;
const _: () = assert!(GATHERED_QUESTIONS_MAX <= CHECKS_MAX);
const QUEUED_MESSAGES: usize = 4;

type Messages = BoxStream<'static, Result<Packed, Status>>;

struct Service {
    node: Arc<Node>,
    intake: Intake,
    allowances: Allowances,
    /// Reads and bars have their own room, so that a flood of them keeps no cancel out.
    reads: Arc<Semaphore>,
    changes: Arc<Semaphore>,
    urgent_checks: Semaphore,
    other_checks: Semaphore,
}

/// A call that is on its way through the log.
struct Logged {
    node: Arc<Node>,
    epoch: u64,
    subscription: Subscription,
}

pub fn add_routes(routes: Routes, node: Arc<Node>, intake: Intake) -> Routes {
    let room = || Arc::new(Semaphore::new(REQUESTS_WEIGHT_MAX));
    let service = Service {
        node,
        intake,
        allowances: Allowances::default(),
        reads: room(),
        changes: room(),
        urgent_checks: Semaphore::new(CHECKS_MAX),
        other_checks: Semaphore::new(CHECKS_MAX),
    };
    routes.add_service(OrdersServer::new(service).max_decoding_message_size(MESSAGE_BYTES_MAX))
}

impl Service {
    /// The epoch in which this replica leads, if it may answer from its log.
    fn epoch(&self) -> Result<u64, Status> {
        let epoch = self.node.core.leading.borrow().ok_or_else(Node::not_leading)?;
        self.node.check_has_no_doubt().map(|()| epoch)
    }

    fn subscribe(&self, interest: Interest) -> Result<Logged, Status> {
        let epoch = self.epoch()?;
        let subscription = self.node.core.posts.subscribe(interest);
        Ok(Logged { node: self.node.clone(), epoch, subscription })
    }

    fn log(&self, interest: Interest, message: Call) -> Result<Logged, Status> {
        let logged = self.subscribe(interest)?;
        let content = Content::Checked(message);
        let _ = self.intake.send(Arrival {
            call: logged.subscription.call,
            epoch: logged.epoch,
            content,
        });
        Ok(logged)
    }

    /// Checks traders' requests, and sends them to the log. They have their room until it is dropped.
    async fn log_requests(
        &self,
        asked: Vec<GatewayRequest>,
    ) -> Result<(Vec<Logged>, OwnedSemaphorePermit), Status> {
        self.epoch()?;
        let asks = || asked.iter().map(|it| &it.signed.request.ask);
        if format_level() < THIRD_LEVEL && asks().any(|ask| matches!(ask, Ask::Resume(_))) {
            return Err(Status::failed_precondition(
                "orders can be resumed only from format level 3",
            ));
        }
        let (room, checks) = match asks().all(Ask::is_question) {
            true => (&self.reads, &self.other_checks),
            false => (&self.changes, &self.urgent_checks),
        };
        let room = take_room(room, asks().map(|ask| ask.weight().max(CALL_WEIGHT_MIN)).sum())?;

        let chain = self.node.chain;
        let turns = checks.acquire_many(asked.len() as u32).await;
        let verified = self.node.workers.run(move || VerifiedRequest::all(asked, &chain)).await;
        drop(turns);
        let requests = verified.map_err(|fault| Status::invalid_argument(fault.to_string()))?;
        let log = |request: VerifiedRequest| {
            let weight = request.signed().request.ask.weight();
            self.log(Interest::Answers(request.signed().clone()), Call::Request { request, weight })
        };
        Ok((requests.into_iter().map(log).collect::<Result<_, _>>()?, room))
    }

    async fn member(&self, name: &str) -> Result<MemberStream, Status> {
        self.allowances.admit(self.node.clone(), self.intake.clone(), name).await
    }

    /// It comes from an entry of its own, so it is fresh, and does not show when the last trade was.
    async fn listing(&self) -> Result<Packed, Status> {
        let _room = take_room(&self.reads, 1)?;
        let mut logged = self.subscribe(Interest::Result)?;
        // Exchanges take its time for that of a log with no queue, so it must not wait behind parcels.
        let call = logged.subscription.call;
        self.node
            .core
            .send(Input::Call { call, epoch: logged.epoch, message: Call::Listing })
            .await;
        logged.receive().await
    }
}

impl Logged {
    async fn receive(&mut self) -> Result<Packed, Status> {
        tokio::select! {
            biased;
            letter = self.subscription.receive() => Ok(letter?.message),
            ended = self.node.end_of_epoch(self.epoch) => Err(ended),
        }
    }

    /// Until there is an answer, a failure lets the caller try another replica.
    async fn receive_all(mut self) -> Result<Vec<Vec<u8>>, Status> {
        let mut pages = vec![self.receive().await?.object.into()];
        while let Ok(page) = self.receive().await {
            pages.push(page.object.into());
        }
        Ok(pages)
    }
}

#[tonic::async_trait]
impl Orders for Service {
    type FollowStream = Messages;

    async fn follow(&self, request: Request<FollowRequest>) -> Result<Response<Messages>, Status> {
        let name = member_name(&request)?;
        let reached = request.get_ref().reached.as_ref().map(Packed::parse).transpose()?;
        self.node.catch_up().await?;
        let member = self.member(&name).await?;
        if member.exchange.0 != request.get_ref().exchange {
            return Err(member.other_exchange());
        }
        let (outbound, to_send) = mpsc::channel(QUEUED_MESSAGES);
        // The leader answers a witness at each block, so that call alone would leave gaps.
        let linked = self.node.exchanges.of(member.exchange).count_in(&request);
        tokio::spawn(async move {
            let _ = outbound.try_send(Err(member.follow(reached, &outbound).await));
            drop(linked);
        });
        Ok(Response::new(ReceiverStream::new(to_send).boxed()))
    }

    type LeadStream = Messages;

    async fn lead(
        &self,
        request: Request<Streaming<Packed>>,
    ) -> Result<Response<Messages>, Status> {
        let name = member_name(&request)?;
        let epoch = self.node.core.leading.borrow().ok_or_else(Node::not_leading)?;
        let member = self.member(&name).await?;
        let (outbound, to_send) = mpsc::channel(QUEUED_MESSAGES);
        tokio::spawn(async move {
            let ended = member.lead(epoch, request.into_inner(), &outbound).await;
            tracing::debug!(name, reason = ended.message(), "an exchange's member has left");
            let _ = outbound.try_send(Err(ended));
        });
        Ok(Response::new(ReceiverStream::new(to_send).boxed()))
    }

    async fn witness(&self, request: Request<Packed>) -> Result<Response<Packed>, Status> {
        let member = self.member(&member_name(&request)?).await?;
        let _linked = self.node.exchanges.of(member.exchange).count_in(&request);
        let object = self.node.block_after(&request.get_ref().object).await;
        Ok(Response::new(Packed { object }))
    }

    type AskLogStream = Messages;

    async fn ask_log(&self, request: Request<Packed>) -> Result<Response<Messages>, Status> {
        require_role(&request, &[Role::Gateway])?;
        let asked: GatewayRequest = request.get_ref().parse()?;
        let (mut logged, room) = self.log_requests(vec![asked]).await?;
        let mut logged = logged.remove(0);
        // Until there is an answer, a failure lets the caller try another replica.
        let first = logged.receive().await?;
        let rest = stream::unfold((logged, room), async |(mut logged, room)| {
            Some((logged.receive().await.ok()?, (logged, room)))
        });
        Ok(Response::new(stream::iter([first]).chain(rest).map(Ok).boxed()))
    }

    async fn read_log(&self, request: Request<Packed>) -> Result<Response<Packed>, Status> {
        require_role(&request, &[Role::Gateway])?;
        let asked: Vec<GatewayRequest> = request.get_ref().parse()?;
        if asked.len() > GATHERED_QUESTIONS_MAX {
            return Err(Status::invalid_argument(Fault::Oversized.to_string()));
        }
        let (all_logged, _room) = self.log_requests(asked).await?;
        let mut pages = Vec::with_capacity(all_logged.len());
        for logged in all_logged {
            pages.push(logged.receive_all().await?);
        }
        Ok(Response::new(Packed::new(&pages)))
    }

    async fn get_listing(
        &self,
        request: Request<ListingRequest>,
    ) -> Result<Response<Packed>, Status> {
        require_role(&request, &[Role::Gateway, Role::Exchange, Role::Admin])?;
        self.listing().await.map(Response::new)
    }

    async fn operate(&self, request: Request<Packed>) -> Result<Response<Operated>, Status> {
        require_role(&request, &[Role::Admin])?;
        let command = request.get_ref().parse()?;
        if matches!(command, OperatorCommand::Resume(era) if !eras::is_resumable(era)) {
            return Err(Status::failed_precondition(
                "the sequencers cannot tell their disks from old copies, which would lack the latest cancels",
            ));
        }
        let mut logged = self.log(Interest::Result, Call::Operator(command))?;
        if let Some(fault) = logged.receive().await?.parse::<Option<Fault>>()? {
            return Err(Status::failed_precondition(fault.to_string()));
        }
        // The operator may go back to a backup as soon as a halt is answered.
        let set_at =
            self.node.core.summary.borrow().as_ref().ok_or_else(Node::loading)?.table.rules_set_at;
        let mut saved_at = self.node.rules_saved_at.clone();
        saved_at.wait_for(|saved_at| *saved_at >= set_at).await.map_err(|_| Node::loading())?;
        Ok(Response::new(Operated {}))
    }

    async fn get_rules_time(
        &self,
        request: Request<TableStatusRequest>,
    ) -> Result<Response<Packed>, Status> {
        require_role(&request, &[Role::Admin])?;
        self.epoch()?;
        let logged =
            self.node.core.summary.borrow().as_ref().ok_or_else(Node::loading)?.table.rules_set_at;
        // A leader whose own copy is later is about to log that.
        let set_at = logged.max(*self.node.rules_saved_at.borrow());
        Ok(Response::new(Packed::new(&Some(set_at))))
    }

    async fn get_status(
        &self,
        request: Request<TableStatusRequest>,
    ) -> Result<Response<Packed>, Status> {
        require_role(&request, &[Role::Gateway, Role::Admin])?;
        self.epoch()?;
        let summary = self.node.core.summary.borrow().as_ref().map(|summary| summary.table);
        match summary.filter(|table| table.is_settled) {
            Some(table) => Ok(Response::new(Packed::new(&table.status))),
            None => Err(Status::unavailable("the sequencers are looking for a break")),
        }
    }
}

fn member_name<T>(request: &Request<T>) -> Result<String, Status> {
    require_role(request, &[Role::Exchange])?;
    Ok(caller_name(request).unwrap_or_default().into())
}

fn take_room(room: &Arc<Semaphore>, weight: usize) -> Result<OwnedSemaphorePermit, Status> {
    let taken = room.clone().try_acquire_many_owned(weight.max(CALL_WEIGHT_MIN) as u32);
    taken.map_err(|_| Status::resource_exhausted("the sequencers are overloaded; try again in 1 s"))
}
