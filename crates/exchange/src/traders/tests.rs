//! A member's service on a real connection.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::Code;
use veil_api::trading::{Member, Traders};
use veil_market::{ExchangeId, FromExchange, OrderId, Time};
use veil_protocol::{ChainId, Seed};
use veil_rpc::{Authority, ClientLimits, Role};

use super::Service;
use crate::shared::Shared;

#[tokio::test]
async fn a_client_that_falls_too_far_behind_is_told_why_its_stream_ends() {
    let (dir, authority) = (tempfile::tempdir().unwrap(), Authority::from_seed(&[9; 32]).unwrap());
    let identity = authority.issue(Role::Exchange, "exchange-0", dir.path()).unwrap();
    let listener = veil_rpc::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let url = authority.url(Role::Exchange, listener.local_addr().unwrap()).unwrap();
    let (chain, exchange) = (ChainId([1; 32]), ExchangeId(0));
    let shared = Arc::new(Shared::new(chain, exchange));
    let (matcher, _chunks) = mpsc::channel(1);
    let routes = Service::new(shared.clone(), ClientLimits::default(), matcher).routes();

    let fall_behind = async {
        let key = Seed::from_entropy(&[1]).account_key();
        let news = (key.public(), FromExchange::Seen(OrderId(1), None));
        let traders = Traders { chain, keys: Arc::new([key]), watch_prices: false };
        let member = Member { url, exchange, names: vec!["exchange-0".into()] };
        let (_outbound, mut inbound) = member.open(&traders).await.unwrap();
        // The first message follows the sign-in.
        inbound.next().await.unwrap();
        // The test has one thread, so nothing is written until all of these have been queued.
        shared.audience.tell(std::iter::repeat_n(news, 4 << 20), Time::default());
        loop {
            if let Err(end) = inbound.next().await {
                return end;
            }
        }
    };
    let end = tokio::select! {
        _ = veil_rpc::serve_on(listener, &identity, routes, CancellationToken::new()) => unreachable!(),
        end = timeout(Duration::from_secs(120), fall_behind) => end.expect("the client is cut off"),
    };
    assert_eq!(end.code(), Code::ResourceExhausted);
    assert!(end.message().starts_with("too much lies unread"), "{end}");
}
