//! The order table in a real group. The tests stand in for an exchange's member.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tonic::Code;
use veil_api::gateway::Spend;
use veil_api::orders::{
    DIRECTORY_FILE, FromLog, LeadStream, OrdersClient, Packed, SignedEntry, ToLog,
};
use veil_market::{
    Answer, Ask, Cause, Claim, Command, Directory, Event, ExchangeId, Fault, FillFault,
    FromExchange, MemberId, Moment, Open, OperatorCommand, PARCEL_COMMANDS_MAX, Parcel,
    SignedAnswer, Term,
};
use veil_orders::testing::Dealers;
use veil_protocol::{Encoded, Receipt};
use veil_rpc::Role;

use crate::cluster::{Cluster, eventually};

const MEMBER: &str = "exchange-1";

/// A group whose table has a seller's and a buyer's open order.
struct Market {
    cluster: Cluster,
    dealers: Dealers,
    exchange: OrdersClient,
    admin: OrdersClient,
    sell: Arc<Open>,
    buy: Arc<Open>,
}

/// A member that has a term.
struct Leader {
    stream: LeadStream,
    term: Term,
    next: u64,
    moment: Moment,
}

impl Leader {
    /// Returns once it may also trade.
    async fn claim(exchange: &OrdersClient) -> Self {
        let claim = Claim { exchange: Dealers::EXCHANGE, member: MemberId(0) };
        eventually("a term", async || {
            let mut stream = exchange.lead(claim).await.ok()?;
            let mut claimed = None;
            loop {
                match (stream.from_log.receive().await.ok()?, claimed) {
                    (FromLog::Entry(signed), None) => claimed = Some(signed.entry.moment),
                    (FromLog::Credit(credit), Some(moment)) if credit.fills > 0 => {
                        let term = Term { began: moment.time, era: moment.era };
                        return Some(Self { stream, term, next: 0, moment });
                    }
                    _ => {}
                }
            }
        })
        .await
    }

    fn send(&mut self, commands: Vec<Command>) -> Parcel {
        let parcel =
            Parcel { exchange: Dealers::EXCHANGE, term: self.term, first: self.next, commands };
        self.next += parcel.commands.len() as u64;
        self.send_again(&parcel);
        parcel
    }

    fn send_again(&self, parcel: &Parcel) {
        assert!(self.stream.to_log.send(ToLog::Parcel(parcel.clone())).is_ok());
    }

    /// What became of the next parcel.
    async fn verdict(&mut self) -> Result<Result<SignedEntry, Fault>, Code> {
        let is_verdict = |event: &Event| matches!(event, Event::Judged { .. });
        loop {
            match self.stream.from_log.receive().await.map_err(|status| status.code())? {
                FromLog::Entry(signed) if signed.entry.events.iter().any(is_verdict) => {
                    return Ok(Ok(*signed));
                }
                FromLog::Fault(fault) => return Ok(Err(fault)),
                _ => {}
            }
        }
    }
}

impl Market {
    async fn open() -> Self {
        let cluster = Cluster::with_standing_orders();
        let member = veil_market::Member { name: MEMBER.into(), address: String::new() };
        let exchanges = [(Dealers::EXCHANGE, vec![member])].into();
        let directory = Directory { revision: 1, exchanges, ..Directory::default() };
        let path = cluster.sequencer_configs[0].genesis.with_file_name(DIRECTORY_FILE);
        std::fs::write(path, directory.encode()).unwrap();
        let cluster = cluster.started();
        let client = |identity| OrdersClient::new(cluster.sequencer_urls(), &identity).unwrap();
        let exchange = client(cluster.authority.named(Role::Exchange, MEMBER));
        let admin = client(cluster.authority.identity(Role::Admin));

        let mut dealers = Dealers::new(cluster.genesis.rules().chain);
        let pay = async |trader: &mut veil_orders::testing::Trader| {
            let (deposit, held) = Dealers::deposit(trader);
            cluster.pay_in(&trader.seed.account_key(), &[(deposit, held.note)]).await;
            held
        };
        let (sellers, buyers) = tokio::join!(pay(&mut dealers.seller), pay(&mut dealers.buyer));
        let moment = Leader::claim(&exchange).await.moment;
        let sell = dealers.sell(1000, &sellers, moment);
        let buy = dealers.buy(1000, &buyers, moment);
        let market = Self { cluster, dealers, exchange, admin, sell, buy };
        market
            .log(vec![
                Command::Open(market.sell.clone().into()),
                Command::Open(market.buy.clone().into()),
            ])
            .await;
        market
    }

    /// Sends `commands` in a term of their own.
    async fn log(&self, commands: Vec<Command>) -> SignedEntry {
        eventually("a verdict", async || {
            let mut leader = Leader::claim(&self.exchange).await;
            leader.send(commands.clone());
            Some(leader.verdict().await.ok()?.unwrap())
        })
        .await
    }

    /// Tries again while a busy machine makes the operator refuse.
    async fn fill(&self) -> Result<Receipt, FillFault> {
        eventually("a fill's verdict", async || {
            let mut signed = self.log(vec![Dealers::fill(&self.buy, &self.sell, 1)]).await;
            match signed.entry.events[0] {
                Event::FillRefused { fault: FillFault::Unavailable, .. } => None,
                Event::FillRefused { fault, .. } => Some(Err(fault)),
                _ => Some(Ok(signed.receipts.remove(0))),
            }
        })
        .await
    }

    /// The answers that a gateway gives the seller, without the reply.
    async fn ask(&mut self, ask: Ask) -> Vec<Answer> {
        self.ask_as(|dealers| &mut dealers.seller, ask).await
    }

    async fn ask_as(
        &mut self,
        who: fn(&mut Dealers) -> &mut veil_orders::testing::Trader,
        ask: Ask,
    ) -> Vec<Answer> {
        let (chain, key) = (self.cluster.genesis.rules().chain, self.cluster.genesis.receipt_key);
        let gateway = self.cluster.client(0);
        let listed = eventually("a listing", async || gateway.listing().await.ok()).await;
        assert!(listed.is_signed(&chain, &key));
        let signed = who(&mut self.dealers).request(ask, listed.listing.moment);
        let request = who(&mut self.dealers).for_gateway(signed);
        let asking = async || gateway.ask_log(&request).await.ok()?.try_concat().await.ok();
        let mut answers = eventually("the log's answers", asking).await;
        for signed in &answers {
            assert!(signed.is_under_stamp() && signed.stamp.is_signed(&chain, &key));
        }
        assert!(matches!(answers.pop().unwrap().answer, Answer::Replied { .. }));
        answers.into_iter().map(|signed| signed.answer).collect()
    }

    /// The receipts of all of the seller's fills, as a wallet finds them after a gap.
    async fn receipts(&mut self) -> Vec<Receipt> {
        let answers = self.ask(Ask::Read(vec![self.sell.ticket.id])).await;
        let [Answer::Open(row)] = &answers[..] else { panic!("the order is not open") };
        let order = &self.sell.signed.order;
        let steps = Vec::from_iter((0..=row.progress.step).map(|step| order.step(step).nullifier));
        let gateway = self.cluster.client(1);
        let mut spends = eventually("a look-up", async || {
            gateway.lookup(&steps, &self.cluster.charter()).await.ok()
        })
        .await;
        assert!(spends.pop().unwrap().is_none());
        let receipt = |spend| match spend {
            Some(Spend::Action { receipt, .. }) => receipt,
            _ => panic!("a fill is missing"),
        };
        spends.into_iter().map(receipt).collect()
    }

    /// Enough for every replica to take a snapshot, and cut its log.
    async fn grow_log(&self) {
        for _ in 0..3 {
            self.log(vec![Command::Open(self.sell.clone().into()); 64]).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_of_leader_fills_twice_or_suspends_an_order_and_the_fills_settle() {
    let mut market = Market::open().await;
    let mut given = vec![market.fill().await.unwrap()];
    for is_wiped in [false, true, false] {
        market.grow_log().await;
        let mut old = Leader::claim(&market.exchange).await;
        let lost = market.cluster.accepting_leader().await;
        let in_flight = old.send(vec![Dealers::fill(&market.buy, &market.sell, 1)]);
        market.cluster.sequencers[lost] = None;

        let before = market.receipts().await;
        let resent = eventually("a verdict", async || {
            let mut new = Leader::claim(&market.exchange).await;
            new.send_again(&in_flight);
            new.verdict().await.ok()
        });
        assert_eq!(resent.await.err(), Some(Fault::OldTerm));
        assert_eq!(market.receipts().await, before);
        given.push(market.fill().await.unwrap());

        if is_wiped {
            let data_dir = &market.cluster.sequencer_configs[lost].data_dir;
            eventually("a wiped disk", async || std::fs::remove_dir_all(data_dir).ok()).await;
        }
        market.cluster.start_sequencer(lost);
        let url = &market.cluster.sequencer_urls()[lost..=lost];
        let identity = market.cluster.authority.named(Role::Exchange, MEMBER);
        let rejoined = OrdersClient::new(url, &identity).unwrap();
        let follow = async || rejoined.follow(Dealers::EXCHANGE, 0, None).await.ok()?.0;
        let image = eventually("an image", follow).await;
        let fills = market.receipts().await.len() as u32;
        assert_eq!(Vec::from_iter(image.rows.iter().map(|row| row.progress.fills)), [fills; 2]);
        market
            .cluster
            .replica_where(|replica, status| replica == lost && status.waiting_for.is_none())
            .await;
    }
    let found = market.receipts().await;
    assert!(given.iter().all(|receipt| found.contains(receipt)));
    market.cluster.assert_settled(&found).await;
    assert_eq!(market.receipts().await, found);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_term_goes_on_under_a_new_leader_which_signs_what_was_missed_and_takes_no_fill_twice() {
    veil_rpc::release::raise_format_level(veil_rpc::release::THIRD_LEVEL);
    let mut market = Market::open().await;
    market.fill().await.unwrap();
    let mut leader = Leader::claim(&market.exchange).await;
    let fill = || vec![Dealers::fill(&market.buy, &market.sell, 1)];
    let logged = leader.send(fill());
    let missed = leader.verdict().await.unwrap().unwrap();
    let lost = market.cluster.accepting_leader().await;
    market.cluster.sequencers[lost] = None;
    market.cluster.accepting_leader().await;

    leader.stream = market.exchange.seek_leader().await;
    let resumption = ToLog::Resume { term: leader.term, reached: leader.moment };
    assert!(leader.stream.to_log.send(resumption).is_ok());
    leader.send_again(&logged);
    leader.send(fill());
    let signed_again = leader.verdict().await.unwrap().unwrap();
    assert!(borsh::to_vec(&signed_again).unwrap() == borsh::to_vec(&missed).unwrap());
    let (mut faults, mut receipts) = (Vec::new(), missed.receipts);
    while receipts.len() < 2 || faults.is_empty() {
        match leader.verdict().await.unwrap() {
            Ok(signed) => receipts.extend(signed.receipts),
            Err(fault) => faults.push(fault),
        }
        receipts.dedup();
    }
    assert_eq!(faults, [Fault::OutOfOrder { next: 1 }]);
    assert_eq!(market.receipts().await[1..], receipts);

    let unknown = Moment { era: veil_market::Era(!leader.moment.era.0), ..leader.moment };
    let other = Term { era: unknown.era, ..leader.term };
    for (term, reached) in [(leader.term, unknown), (other, leader.moment)] {
        let mut stream = market.exchange.seek_leader().await;
        assert!(stream.to_log.send(ToLog::Resume { term, reached }).is_ok());
        let refusal = stream.from_log.receive().await.err();
        assert_eq!(refusal.unwrap().code(), Code::FailedPrecondition);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_power_cut_no_order_is_lost_and_none_fills_until_its_owner_resumes_it() {
    veil_rpc::release::raise_format_level(veil_rpc::release::THIRD_LEVEL);
    let mut market = Market::open().await;
    market.grow_log().await;
    let first = market.fill().await.unwrap();
    let before =
        eventually("a status", async || market.admin.status(Duration::ZERO).await.ok()).await;
    market.cluster.sequencers = Default::default();
    market.cluster.until_sequencers_are_gone().await;
    (0..3).for_each(|replica| market.cluster.start_sequencer(replica));

    let after =
        eventually("a status", async || market.admin.status(Duration::ZERO).await.ok()).await;
    assert_eq!((before.suspended, after.suspended), (0, 2));
    assert_eq!(market.receipts().await.last(), Some(&first));
    let refused = market.admin.operate(&OperatorCommand::Resume(after.era)).await;
    assert_eq!(refused.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(market.fill().await, Err(FillFault::NotOpen));
    market.ask(Ask::Resume(vec![market.sell.ticket.id])).await;
    assert_eq!(market.fill().await, Err(FillFault::NotOpen));
    market.ask_as(|dealers| &mut dealers.buyer, Ask::Resume(vec![market.buy.ticket.id])).await;
    assert!(market.fill().await.is_ok());

    let swept = market.ask(Ask::Sweep(None)).await;
    assert!(matches!(&swept[..], [Answer::Ended(ended)] if ended.cause == Cause::Cancelled));
    assert_eq!(market.fill().await, Err(FillFault::NotOpen));
}

#[tokio::test(flavor = "multi_thread")]
async fn questions_that_come_together_each_get_their_own_answers() {
    let mut market = Market::open().await;
    market.fill().await.unwrap();
    let moment = Leader::claim(&market.exchange).await.moment;
    let (gateway, charter) = (&market.cluster.client(0), &market.cluster.charter());
    let asking = (0..100).map(|number: usize| {
        let (trader, open) = match number % 2 {
            0 => (&mut market.dealers.seller, &market.sell),
            _ => (&mut market.dealers.buyer, &market.buy),
        };
        let signed = trader.request(Ask::List { from: veil_market::OrderId(0) }, moment);
        let request = trader.for_gateway(signed);
        let is_spent = Vec::from_iter((0..=number % 5).map(|at| at == number % 7));
        let unspent = open.signed.order.step(900).nullifier;
        let spent = market.sell.signed.order.step(0).nullifier;
        let nullifiers =
            Vec::from_iter(is_spent.iter().map(|it| if *it { spent } else { unspent }));
        async move {
            let spends =
                eventually("spends", async || gateway.lookup(&nullifiers, charter).await.ok())
                    .await;
            assert_eq!(Vec::from_iter(spends.iter().map(Option::is_some)), is_spent);
            let listing = async || gateway.ask_log(&request).await.ok()?.try_concat().await.ok();
            let answers = eventually("a list", listing).await;
            let answers = Vec::from_iter(answers.into_iter().map(|signed| signed.answer));
            let [rows @ .., Answer::Replied { nonce, .. }] = &answers[..] else {
                panic!("no reply")
            };
            let is_own =
                |it: &_| matches!(it, Answer::Open(row) if row.ticket.trader == open.ticket.trader);
            assert!(!rows.is_empty() && rows.iter().all(is_own));
            assert_eq!(*nonce, request.signed.request.nonce);
        }
    });
    futures::future::join_all(Vec::from_iter(asking)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_is_served_only_for_its_own_exchange_and_within_the_limits() {
    let market = Market::open().await;
    let stranger = market.cluster.authority.identity(Role::Exchange);
    let stranger = OrdersClient::new(market.cluster.sequencer_urls(), &stranger).unwrap();
    for (client, exchange) in [(&stranger, Dealers::EXCHANGE), (&market.exchange, ExchangeId(2))] {
        let claim = Claim { exchange, member: MemberId(0) };
        let claiming = async { client.lead(claim).await?.from_log.receive().await };
        let refusals = [client.follow(exchange, 0, None).await.err(), claiming.await.err()];
        assert_eq!(refusals.map(|status| status.unwrap().code()), [Code::PermissionDenied; 2]);
    }
    let removal = OperatorCommand::Directory(Directory { revision: 2, ..Directory::default() });
    assert_eq!(market.exchange.operate(&removal).await.unwrap_err().code(), Code::PermissionDenied);

    let mut leader = Leader::claim(&market.exchange).await;
    leader.send(vec![Command::Trigger(market.sell.ticket.row_id()); PARCEL_COMMANDS_MAX + 1]);
    assert_eq!(leader.verdict().await.err(), Some(Code::InvalidArgument));

    let (_, mut followed) = market.exchange.follow(Dealers::EXCHANGE, 1, None).await.unwrap();
    let signed = market.log(vec![Command::Open(market.sell.clone().into()); 3]).await;
    while followed.receive().await.unwrap().moment != signed.entry.moment {}
    let is_proven = |(_, message): &(_, FromExchange)| matches!(message, FromExchange::Answer(answer) if answer.is_under_stamp());
    assert_eq!(Vec::from_iter(signed.into_messages().iter().map(is_proven)), [true; 3]);

    let mut market = market;
    market.admin.operate(&removal).await.unwrap();
    while followed.receive().await.is_ok() {}
    let read = market.ask(Ask::Read(vec![market.sell.ticket.id])).await;
    assert!(matches!(&read[..], [Answer::Ended(ended)] if ended.cause == Cause::ExchangeRemoved));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_goes_on_at_another_replica_with_no_image_unless_its_entry_is_unknown_there() {
    let market = Market::open().await;
    let (image, _) = market.exchange.follow(Dealers::EXCHANGE, 0, None).await.unwrap();
    let reached = image.unwrap().moment;
    let receipt = market.fill().await.unwrap();

    let follow =
        async |moment| market.exchange.follow(Dealers::EXCHANGE, 1, Some(moment)).await.unwrap();
    let (image, mut entries) = follow(reached).await;
    assert!(image.is_none());
    let is_the_fill =
        |event: &Event| matches!(event, Event::Traded(trade) if trade.promise == receipt.promise);
    let find = async { while !entries.receive().await.unwrap().events.iter().any(is_the_fill) {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), find).await.unwrap();
    assert!(follow(Moment { era: veil_market::Era(!reached.era.0), ..reached }).await.0.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn questions_that_share_a_call_get_only_their_own_answers() {
    let mut market = Market::open().await;
    let identity = market.cluster.authority.identity(Role::Gateway);
    let gateway = OrdersClient::new(market.cluster.sequencer_urls(), &identity).unwrap();
    let listed = eventually("a listing", async || gateway.listing().await.ok()).await;
    let id = market.sell.ticket.id;
    let asks = [Ask::List { from: id }, Ask::Read(vec![id]), Ask::Bar(vec![id])];
    let asked = Vec::from_iter(asks.into_iter().cycle().take(30).map(|ask| {
        let signed = market.dealers.seller.request(ask, listed.listing.moment);
        market.dealers.seller.for_gateway(signed)
    }));
    let replies =
        eventually("the log's answers", async || gateway.read_log(&asked).await.ok()).await;
    let count = |page: &Packed| page.parse::<Vec<SignedAnswer>>().unwrap().len();
    let counts = replies.iter().map(|pages| pages.iter().map(count).sum::<usize>());
    assert_eq!(Vec::from_iter(counts), [2; 30]);
}
