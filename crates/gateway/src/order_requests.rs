//! Carries traders' cancels, sweeps, timers and reads to the order table, so that they need no exchange.

use std::num::NonZeroU32;
use std::time::Instant;

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::{Request, Status};
use veil_api::limits::ANSWER_TIME_MAX;
use veil_api::orders::{OrdersClient, Packed};
use veil_api::quotas::LongTimers;
use veil_market::{Ask, Fault, GatewayRequest, REQUEST_IDS_MAX};
use veil_protocol::ChainId;
use veil_rpc::{Client, ClientLimits, Clients};

use crate::gatherer::Gatherer;

/// What a call costs a client, in actions, beside the orders that it names. It may share its signature
/// check and its message to the leader with no other.
const CALL_COST: usize = 8;
/// A client may make one request that can leave a mark in the order table for so many actions of its
/// rate. Marks need no funds, and all gateways share their room (rule M33).
const ACTIONS_A_MARK: u32 = 200;
const MARKS_PER_SECOND_MIN: NonZeroU32 = NonZeroU32::new(100).unwrap();

pub type Answers = BoxStream<'static, Result<Packed, Status>>;

pub struct OrderRequests {
    chain: ChainId,
    pub sequencers: OrdersClient,
    questions: Gatherer<GatewayRequest, Vec<Packed>>,
    /// It is apart from a client's other rate, so that its cancels and its actions cannot keep each other out.
    marking: Clients,
    long_timers: Mutex<LongTimers>,
}

impl OrderRequests {
    pub fn start(chain: ChainId, sequencers: OrdersClient, limits: ClientLimits) -> Self {
        let shared = sequencers.clone();
        let questions = Gatherer::start(move |asked| {
            let sequencers = shared.clone();
            async move { sequencers.read_log(&asked).await }
        });
        let long_timers = Mutex::new(LongTimers::new(Instant::now()));
        Self { chain, sequencers, questions, marking: marking_within(limits), long_timers }
    }

    /// Only a request that its trader signed reaches the sequencers.
    pub async fn pass_on(
        &self,
        client: &Client,
        request: &Request<Packed>,
    ) -> Result<Answers, Status> {
        client.charge(CALL_COST, Instant::now())?;
        let asked: GatewayRequest = request.get_ref().parse()?;
        if asked.signed.request.ask.ids().len() > REQUEST_IDS_MAX {
            let advice = format!("name at most {REQUEST_IDS_MAX} orders in one request");
            return Err(Status::invalid_argument(advice));
        }
        if can_mark(&asked.signed.request.ask) {
            self.marking.of(request)?.charge(1, Instant::now())?;
        }
        // The client pays for the orders with its later calls, so a low limit cannot bar a large cancel.
        client.take(asked.signed.request.ask.weight(), Instant::now());
        let turn = client.turn(1).await;
        let chain = self.chain;
        let checked = veil_host::blocking(move || asked.is_signed(&chain).then_some(asked)).await;
        let asked = checked
            .map_err(|_| Status::unavailable("this gateway is stopping"))?
            .ok_or_else(|| Status::unauthenticated(Fault::Forged.to_string()))?;
        if let Some(marker) = self.marking.of_remote(request)?
            && !self.long_timers.lock().admit(&marker, &asked.signed.request, Instant::now())
        {
            return Err(Status::resource_exhausted(
                "too many timers of over a minute from this address; set a shorter one",
            ));
        }
        if asked.signed.request.ask.is_question() {
            let pages = in_time(self.questions.ask(asked)).await?;
            let keep_turn = move |page| {
                let _ = &turn;
                Ok(page)
            };
            return Ok(futures::stream::iter(pages).map(keep_turn).boxed());
        }
        let pages = in_time(self.sequencers.ask_log(&asked)).await?;
        let pages = futures::stream::try_unfold((pages, turn), async |(mut pages, turn)| {
            let page = in_time(async { pages.next().await.transpose() }).await?;
            Ok(page.map(|page| (Packed::new(&page), (pages, turn))))
        });
        Ok(pages.boxed())
    }

    pub async fn listing(&self, client: &Client) -> Result<Packed, Status> {
        client.charge(CALL_COST, Instant::now())?;
        let _turn = client.turn(1).await;
        let signed = in_time(self.sequencers.listing()).await?;
        client.take(signed.listing.rules.len(), Instant::now());
        Ok(Packed::new(&signed))
    }
}

fn marking_within(limits: ClientLimits) -> Clients {
    let rate = NonZeroU32::new(limits.actions_per_second.get() / ACTIONS_A_MARK);
    Clients::with_rate(rate.map_or(MARKS_PER_SECOND_MIN, |it| it.max(MARKS_PER_SECOND_MIN)), 0)
}

/// Even a cancel can, as it bars an id that the log does not know.
fn can_mark(ask: &Ask) -> bool {
    !matches!(ask, Ask::Read(_) | Ask::List { .. } | Ask::Resume(_))
}

/// A leader that hangs must not keep the client's turns.
async fn in_time<T>(answer: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    let silent = |_| Status::unavailable("the sequencers do not answer; ask again");
    timeout(ANSWER_TIME_MAX, answer).await.map_err(silent)?
}
