//! The owner of one note, who signs its own tickets and repeats each message until the log answers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use veil_api::gateway::{GatewayClient, Spend};
use veil_api::trading::{Event, Link, Member, Traders};
use veil_market::{
    Answer, Ask, Decline, Ended, Era, FromExchange, GatewayRequest, Kind, LimitOrder, Listing,
    Open, OrderFill, OrderId, Request, Ticket, Time, ToExchange,
};
use veil_protocol::{Change, Fee, Note, OrderTag, Receipt, Seed, SigningKey, SlotIndex};
use veil_rpc::Role;
use veil_wallet::OwnedNote;

use crate::cluster::{Cluster, POLL};
use crate::probes::{Holder, Probes};
use crate::record::Owner;

/// The most fills that one order is signed for.
pub(super) const FILLS_MAX: u32 = 20;
const RESEND_AFTER: Duration = Duration::from_millis(300);
const TIME_TO_OPEN: Duration = Duration::from_secs(5);
/// No order ends by itself during a run.
const LIFETIME: Duration = Duration::from_hours(1);
const GATEWAY_PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct Client<'a> {
    pub owner: Owner,
    pub seed: Seed,
    pub note: OwnedNote,
    /// The fills that the exchange has pushed.
    pub announced: Vec<(OrderFill, Receipt)>,
    cluster: &'a Cluster,
    key: SigningKey,
    gateway: GatewayClient,
    members: Vec<Member>,
    links: Vec<Link>,
    events: mpsc::Sender<((), Event)>,
    /// It gets a message only for what it has sent, and for each fill.
    heard: mpsc::UnboundedReceiver<FromExchange>,
    _listening: AbortOnDropHandle<()>,
}

impl<'a> Client<'a> {
    /// Returns once its deposit can be spent.
    pub async fn fund(cluster: &'a Cluster, probes: &Probes) -> Result<Self> {
        let Holder { owner, seed, note } = probes.deposit().await?;
        let (events, unread) = mpsc::channel(1);
        let (hearing, heard) = mpsc::unbounded_channel();
        Ok(Self {
            owner,
            seed,
            note,
            announced: Vec::new(),
            cluster,
            key: SigningKey::from_bytes(&rand::random()),
            gateway: GatewayClient::new(&cluster.public_urls(Role::Gateway))?,
            members: Vec::new(),
            links: Vec::new(),
            events,
            heard,
            _listening: AbortOnDropHandle::new(tokio::spawn(listen(unread, hearing))),
        })
    }

    /// Returns the log's answer, and signs again after a passing refusal. So the answer is `Declined`
    /// only if the order has truly expired, as it may in an outage.
    pub async fn place(&mut self, id: OrderId, order: LimitOrder) -> Result<Answer> {
        use Decline::{Contested, Late, OtherEra, Overloaded, Unavailable};
        loop {
            let listing = self.listing().await;
            let open = Arc::new(self.sign(&listing, id, order)?);
            let hash = open.ticket_hash();
            let is_its = |answer: &Answer| match answer {
                Answer::Declined { ticket, .. } => *ticket == hash,
                other => is_about(other, id),
            };
            let answer = loop {
                if let Some(answer) =
                    self.ask_exchange(ToExchange::Open(open.clone().into()), is_its).await
                {
                    break answer;
                }
            };
            match answer {
                Answer::Declined {
                    reason: Contested | Late | OtherEra | Overloaded { .. } | Unavailable(_),
                    ..
                } => sleep(POLL).await,
                Answer::Declined { reason: Decline::Expired, .. } => {
                    let height = self.listing().await.moment.height;
                    ensure!(height > order.expiry, "it was declined as expired before it was");
                    return Ok(answer);
                }
                Answer::Declined { reason, .. } => bail!("it could not be placed: {reason}"),
                placed => return Ok(placed),
            }
        }
    }

    /// Asks the exchange, and a gateway whenever that stays silent.
    pub async fn cancel(&mut self, id: OrderId) -> Ended {
        let is_its_end =
            |answer: &Answer| matches!(answer, Answer::Ended(_)) && is_about(answer, id);
        loop {
            let request = self.request(Ask::Cancel(vec![id]));
            let signed = request.sign(&self.cluster.genesis.rules().chain, &self.key);
            let mut answer =
                self.ask_exchange(ToExchange::Request(signed.into()), is_its_end).await;
            if answer.is_none() {
                answer = self.ask_gateway(Ask::Cancel(vec![id])).await;
            }
            if let Some(Answer::Ended(ended)) = answer {
                return *ended;
            }
        }
    }

    pub async fn read(&self, id: OrderId) -> Answer {
        insist(async || self.ask_gateway(Ask::Read(vec![id])).await).await
    }

    /// Returns once the order is not suspended.
    pub async fn resume(&mut self, id: OrderId) {
        while matches!(self.read(id).await, Answer::Open(row) if row.is_suspended) {
            let moment = self.listing().await.moment;
            let request = self.request(Ask::Resume(vec![id]));
            self.send_to_gateway(Request { era: moment.era, as_of: moment.time, ..request }).await;
        }
    }

    /// Also opens streams to the members that it lists, if they have moved.
    pub async fn listing(&mut self) -> Listing {
        let listing = insist(async || self.gateway.listing().await.ok()).await.listing;
        let member = |url| Member::at(url, &listing.directory, listing.directory.spread[0]);
        let members =
            Vec::from_iter(self.cluster.public_urls(Role::Exchange).into_iter().map(member));
        if members != self.members {
            let chain = self.cluster.genesis.rules().chain;
            let traders =
                Traders { chain, keys: Arc::new([self.key.clone()]), watch_prices: false };
            let link = |member| Link::open(member, traders.clone(), (), self.events.clone());
            self.links = members.iter().cloned().map(link).collect();
            self.members = members;
        }
        listing
    }

    /// Follows its note through the action that has spent it, if any has.
    pub async fn follow(&mut self) -> Result<Option<(Change, Receipt)>> {
        let nullifier = self.note.nullifier();
        let charter = &veil_protocol::Charter::at_genesis(&self.cluster.genesis);
        let spend =
            insist(async || self.gateway.lookup(&[nullifier], charter).await.ok()?.pop()).await;
        let (receipt, posted) = match spend {
            None => return Ok(None),
            Some(Spend::Action { receipt, posted }) => (receipt, posted),
            Some(Spend::Other) => bail!("its note has gone, and no action has spent it"),
        };
        let chain = self.cluster.genesis.rules().chain;
        let mut legs = posted.legs().iter().filter(|leg| leg.nullifier() == nullifier);
        let followed = legs.find_map(|leg| self.note.successor(&self.seed, &chain, &leg.into()));
        let (successor, change, _) =
            followed.context("a fill does not follow from the one before")?;
        self.note = successor;
        Ok(Some((change, receipt)))
    }

    fn sign(&self, listing: &Listing, id: OrderId, order: LimitOrder) -> Result<Open> {
        let genesis = &self.cluster.genesis;
        let chain = &genesis.rules().chain;
        let Note { head, balances } = self.note.note();
        let max_fee = if order.kind == Kind::PostOnly { Fee::ZERO } else { genesis.fee };
        let ticket = Ticket {
            trader: self.key.public(),
            id,
            exchange: listing.directory.spread[0],
            note: head.posted_key(),
            attempt: rand::random(),
            request_tag: 0,
            order,
            is_quote: false,
            is_fill_or_kill: false,
            show: None,
            may_self_trade: false,
            stop: None,
            guard: None,
            replaces: None,
            max_fee,
            fee_budget: u64::from(FILLS_MAX) * max_fee.units().unsigned_abs(),
            era: listing.moment.era,
            as_of: listing.moment.time,
            open_by: listing.moment.time + TIME_TO_OPEN,
            deadline: listing.moment.time + LIFETIME,
        };
        let slot_of = |asset| {
            let mut slots = SlotIndex::all();
            slots.find(|&slot| balances.slot(slot).asset == asset).context("it lacks an asset")
        };
        let (given, got) = order.assets();
        let terms = ticket.terms(&balances, slot_of(given)?, slot_of(got)?)?;
        let salt = self.seed.standing_salt(chain, &head, rand::random(), OrderTag(rand::random()));
        let last_step = head.step() + FILLS_MAX;
        let standing =
            self.seed.standing_order(chain, head, terms, salt, last_step, ticket.hash(chain));
        let signed = self.note.keys.sign_standing(chain, standing);
        Ok(Open { ticket, signed, balances, blind: None, funding_move: None })
    }

    fn request(&self, ask: Ask) -> Request {
        Request {
            trader: self.key.public(),
            era: Era(0),
            as_of: Time(0),
            nonce: rand::random(),
            ask,
        }
    }

    /// Tells every member, since only the leader acts on it.
    async fn ask_exchange(
        &mut self,
        message: ToExchange,
        is_wanted: impl Fn(&Answer) -> bool,
    ) -> Option<Answer> {
        self.links.iter().for_each(|link| link.send(0, message.clone()));
        let deadline = Instant::now() + RESEND_AFTER;
        loop {
            match timeout_at(deadline, self.heard.recv()).await.ok()?? {
                FromExchange::Fill(fill, receipt) => self.announced.push((*fill, receipt)),
                FromExchange::Answer(signed) if is_wanted(&signed.answer) => {
                    return Some(signed.answer);
                }
                _ => {}
            }
        }
    }

    /// The log's first answer to `ask`.
    async fn ask_gateway(&self, ask: Ask) -> Option<Answer> {
        self.send_to_gateway(self.request(ask)).await
    }

    async fn send_to_gateway(&self, request: Request) -> Option<Answer> {
        let chain = &self.cluster.genesis.rules().chain;
        let signed = Arc::new(request.sign(chain, &self.key));
        let request = GatewayRequest::new(signed, chain, &self.key);
        let asking = async { self.gateway.ask_log(&request).await?.try_concat().await };
        let answers = timeout(GATEWAY_PATIENCE, asking).await.ok()?.ok()?;
        answers.into_iter().next().map(|signed| signed.answer)
    }
}

fn is_about(answer: &Answer, id: OrderId) -> bool {
    match answer {
        Answer::Open(row) => row.ticket.id == id,
        Answer::Ended(ended) => ended.id == id,
        _ => false,
    }
}

/// A member ends a stream that nobody reads, so this reads all the time.
async fn listen(
    mut unread: mpsc::Receiver<((), Event)>,
    hearing: mpsc::UnboundedSender<FromExchange>,
) {
    while let Some(((), event)) = unread.recv().await {
        if let Event::Heard(heard) = event {
            heard.items.into_iter().for_each(|(_, message)| _ = hearing.send(message));
        }
    }
}

/// Repeats a call to the gateways until it gives something.
async fn insist<T>(call: impl AsyncFn() -> Option<T>) -> T {
    loop {
        match timeout(GATEWAY_PATIENCE, call()).await {
            Ok(Some(found)) => return found,
            _ => sleep(POLL).await,
        }
    }
}
