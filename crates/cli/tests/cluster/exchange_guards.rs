//! What an exchange withstands: bad orders, a node that poses as its trader, and a client that never reads.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::{Code, Request, Response, Status, Streaming};
use veil_api::trading::proto::trading_client::TradingClient;
use veil_api::trading::proto::trading_server::{Trading, TradingServer};
use veil_api::trading::proto::{Item, MemberMessage, MemberStatus, StatusRequest, TraderMessage};
use veil_api::trading::{Inbound, MESSAGE_ITEMS_MAX, Member, Rejection, Traders};
use veil_market::{
    Ask, BadTicket, Decline, Era, ExchangeId, Kind, OrderId, REQUEST_IDS_MAX, Side, SignedRequest,
    TICKET_LIFETIME, Ticket, ToExchange,
};
use veil_orders::testing::Trader;
use veil_protocol::{Breach, ChainId, Encoded, Seed};
use veil_rpc::{Identity, NodeUrl};

use crate::bot::{Bot, Venue};
use crate::harness::{Cluster, block_on};

/// Passes a trader's stream on to another node.
struct Relay(NodeUrl);

#[tonic::async_trait]
impl Trading for Relay {
    type TradeStream = BoxStream<'static, Result<MemberMessage, Status>>;

    async fn trade(
        &self,
        request: Request<Streaming<TraderMessage>>,
    ) -> Result<Response<Self::TradeStream>, Status> {
        let messages = request.into_inner().filter_map(|message| std::future::ready(message.ok()));
        let mut other = TradingClient::new(veil_rpc::channel(&self.0, None).unwrap());
        Ok(Response::new(other.trade(messages).await?.into_inner().boxed()))
    }

    async fn get_status(
        &self,
        _: Request<StatusRequest>,
    ) -> Result<Response<MemberStatus>, Status> {
        Err(Status::unimplemented("it only relays"))
    }
}

/// Why `member` does not greet these traders.
async fn refusal(member: &Member, traders: &Traders) -> Option<Status> {
    let greeted = async {
        let (_outbound, mut inbound) = member.open(traders).await?;
        inbound.next().await
    };
    greeted.await.err()
}

async fn end_of(mut inbound: Inbound) -> Status {
    loop {
        if let Err(status) = inbound.next().await {
            return status;
        }
    }
}

#[test]
fn a_sign_in_is_good_only_on_its_own_connection_and_is_never_sent_to_another_exchange() {
    let cluster = Cluster::up("--block-time 1s");
    let venue = Venue::of(&cluster);
    let honest = &venue.members[0];
    let traders = venue.sign_in(&Seed::from_entropy(&[1]));
    let identity = Identity::in_dir(&cluster.path("cluster/keys/exchange-0"));
    block_on(async {
        assert!(refusal(honest, &traders).await.is_none());
        let listener = veil_rpc::bind("127.0.0.1:0".parse().unwrap()).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let url = NodeUrl::new(honest.url.role(), &address, honest.url.authority()).unwrap();
        let poser = Member { url, ..honest.clone() };
        let routes = Routes::new(TradingServer::new(Relay(honest.url.clone())));
        tokio::select! {
            _ = veil_rpc::serve_on(listener, &identity, routes, CancellationToken::new()) => unreachable!(),
            refused = refusal(&poser, &traders) => assert_eq!(refused.unwrap().code(), Code::Unauthenticated),
        }

        let on_other_chain = Traders { chain: ChainId([0; 32]), ..traders.clone() };
        assert_eq!(refusal(honest, &on_other_chain).await.unwrap().code(), Code::Unauthenticated);
        let other = Member { exchange: ExchangeId(1), ..honest.clone() };
        assert_eq!(refusal(&other, &traders).await.unwrap().code(), Code::Unauthenticated);
        let other = Member { names: vec!["exchange-1".into()], ..other };
        let refused = refusal(&other, &traders).await.unwrap();
        assert!(refused.message().ends_with("is no member of exchange-1"), "{refused}");

        let mut stranger = TradingClient::new(veil_rpc::channel(&honest.url, None).unwrap());
        let refused = stranger.get_status(StatusRequest {}).await.unwrap_err();
        assert_eq!(refused.code(), Code::Unauthenticated);
    });
}

#[test]
fn a_client_that_reads_no_answers_is_cut_off() {
    let cluster = Cluster::up("--block-time 1s");
    let venue = Venue::of(&cluster);
    block_on(async {
        let (outbound, inbound) = venue.members[0].open(&Traders::onlooker()).await.unwrap();
        // Each rejection waits in over 100 bytes, so these are several times a client's share.
        let items = vec![Item::default(); MESSAGE_ITEMS_MAX];
        let message = TraderMessage { items, ..TraderMessage::default() };
        // Half of them fill the stream's window, so the exchange has the others before any answer is read.
        for _ in 0..20_000 {
            // An exchange that has cut the client off may just stop reading.
            let sent = timeout(Duration::from_secs(10), outbound.send(message.clone())).await;
            if !matches!(sent, Ok(Ok(()))) {
                break;
            }
        }
        // The client keeps its side open, so only the exchange can end the stream.
        timeout(Duration::from_secs(120), end_of(inbound)).await.expect("the client is cut off");
        drop(outbound);
        assert!(refusal(&venue.members[0], &Traders::onlooker()).await.is_none());
    });
}

#[test]
fn malformed_oversized_stale_and_forged_orders_get_typed_refusals_and_harm_nobody() {
    let cluster = Cluster::up("--block-time 1s");
    let bot = &mut Bot::funded(&cluster, "maker", Side::Sell);
    let sale = |bot: &mut Bot| bot.ticket(Side::Sell, 10, 7, Kind::PostOnly);
    let mut declined = |change: fn(Ticket) -> Ticket| {
        let ticket = change(sale(bot));
        bot.place(ticket).unwrap_err()
    };
    assert_eq!(declined(|ticket| Ticket { era: Era(!ticket.era.0), ..ticket }), Decline::OtherEra);
    assert_eq!(
        declined(|ticket| Ticket { exchange: ExchangeId(1), ..ticket }),
        Decline::OtherExchange
    );
    assert_eq!(
        declined(|ticket| Ticket { is_fill_or_kill: true, ..ticket }),
        BadTicket::Contradictory.into()
    );
    let stale = |ticket: Ticket| {
        let age = 2 * TICKET_LIFETIME;
        Ticket { as_of: ticket.as_of - age, open_by: ticket.open_by - age, ..ticket }
    };
    assert_eq!(declined(stale), Decline::Late);

    let invented = bot.trader.note(bot.note.note.balances);
    let [mut altered, mut forged, good, unfunded] =
        [None, None, None, Some(&invented)].map(|note| {
            let ticket = sale(bot);
            bot.trader.sign(ticket, note.unwrap_or(&bot.note))
        });
    altered.ticket.order.size = 9;
    forged.signed.signature = good.signed.signature;
    let id = good.ticket.id;
    assert_eq!(bot.open(altered), Err(BadTicket::Mismatched.into()));
    assert_eq!(bot.open(forged), Err(BadTicket::Invalid(Breach::Unsigned).into()));
    assert_eq!(bot.open(unfunded), Err(Decline::NoSuchNote));

    let Venue { chain, moment, .. } = bot.venue;
    let cancel = bot.trader.request(Ask::Cancel(vec![id]), moment);
    let strangers = Trader::new(1, chain).request(Ask::Sweep(None), moment);
    let unsigned =
        SignedRequest { signature: strangers.signature, ..SignedRequest::clone(&cancel) };
    let mut request = |ask| ToExchange::Request(bot.trader.request(ask, moment)).encode();
    let whole = ToExchange::Open(good.clone().into()).encode();
    let cases = [
        (0, whole[..whole.len() - 1].to_vec(), Rejection::Malformed),
        (0, whole.repeat(100), Rejection::Oversized),
        (1, whole, Rejection::NotSignedIn),
        (0, ToExchange::Request(strangers).encode(), Rejection::NotSignedIn),
        (0, request(Ask::Cancel(vec![id; REQUEST_IDS_MAX + 1])), Rejection::Oversized),
        (0, request(Ask::List { from: OrderId(0) }), Rejection::ForGateways),
        (0, ToExchange::Request(unsigned.into()).encode(), Rejection::Unsigned),
    ];
    block_on(async {
        let traders = bot.venue.sign_in(&bot.trader.seed);
        let (outbound, mut inbound) = bot.venue.members[0].open(&traders).await.unwrap();
        let send = |items| outbound.send(TraderMessage { items, ..TraderMessage::default() });
        for ((trader, body, rejection), number) in cases.into_iter().zip(0..) {
            send(vec![Item { trader, body: body.into() }]).await.unwrap();
            let mut rejected = Vec::new();
            while rejected.is_empty() {
                rejected = inbound.next().await.unwrap().rejected;
            }
            assert_eq!(rejected, [(number, rejection)]);
        }
        send(vec![Item::default(); MESSAGE_ITEMS_MAX + 1]).await.unwrap();
        assert_eq!(end_of(inbound).await.code(), Code::InvalidArgument);
    });
    assert_eq!(bot.open(good), Ok(()));
}
