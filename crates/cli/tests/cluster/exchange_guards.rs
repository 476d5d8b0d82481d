//! What an exchange withstands: another exchange that poses as its trader, and a client that never reads.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::{Code, Response, Status, Streaming};
use veil_api::exchange::proto::exchange_client::ExchangeClient as Stub;
use veil_api::exchange::proto::exchange_server::{Exchange, ExchangeServer};
use veil_api::exchange::proto::{
    ExchangeMessage, RulesReply, RulesRequest, SignIn, Tagged, TraderMessage,
};
use veil_api::exchange::{ExchangeClient, MESSAGE_ITEMS_MAX, SIGN_IN_DOMAIN};
use veil_protocol::{Seed, SigningKey};
use veil_rpc::{Identity, NodeUrl};

use crate::harness::{Cluster, block_on};

/// Passes a trader's stream on to `other`, and reports how that one ends it.
struct Relay {
    other: NodeUrl,
    endings: mpsc::UnboundedSender<Code>,
}

#[tonic::async_trait]
impl Exchange for Relay {
    type TradeStream = BoxStream<'static, Result<ExchangeMessage, Status>>;

    async fn trade(
        &self,
        request: tonic::Request<Streaming<TraderMessage>>,
    ) -> Result<Response<Self::TradeStream>, Status> {
        let messages = request.into_inner().filter_map(|message| std::future::ready(message.ok()));
        let mut other = Stub::new(veil_rpc::channel(&self.other, None).unwrap());
        let (replies, endings) = (other.trade(messages).await?.into_inner(), self.endings.clone());
        Ok(Response::new(replies.inspect_err(move |it| _ = endings.send(it.code())).boxed()))
    }

    async fn change_rules(
        &self,
        _: tonic::Request<RulesRequest>,
    ) -> Result<Response<RulesReply>, Status> {
        Err(Status::unimplemented("it only relays"))
    }

    async fn get_saved_rules(
        &self,
        _: tonic::Request<veil_api::exchange::proto::SavedRulesRequest>,
    ) -> Result<Response<veil_api::exchange::proto::SavedRulesReply>, Status> {
        Err(Status::unimplemented("it only relays"))
    }
}

#[test]
fn a_sign_in_is_good_only_at_the_exchange_that_it_was_sent_to() {
    let cluster = Cluster::up("--block-time 1s");
    let honest = cluster.target().exchange_urls().unwrap().remove(0);
    let identity = Identity::in_dir(&cluster.path("cluster/keys/exchange-0"));
    block_on(async {
        let listener = veil_rpc::bind("127.0.0.1:0".parse().unwrap()).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let poser = NodeUrl::new(honest.role(), &address, honest.authority()).unwrap();
        let (endings, mut ended) = mpsc::unbounded_channel();
        let routes = Routes::new(ExchangeServer::new(Relay { other: honest.clone(), endings }));
        let cancel_through = async |url: &NodeUrl| {
            let signing_in =
                ExchangeClient::connect_alone(std::slice::from_ref(url), &Seed::from_entropy(&[1]))
                    .await;
            signing_in.unwrap().0.cancel_all(None).await
        };
        tokio::select! {
            _ = veil_rpc::serve_on(listener, &identity, routes, CancellationToken::new()) => unreachable!(),
            cancelled = cancel_through(&poser) => assert!(cancelled.is_err()),
        }
        assert_eq!(ended.recv().await.unwrap(), Code::Unauthenticated);
        cancel_through(&honest).await.unwrap();

        let mut stranger = Stub::new(veil_rpc::channel(&honest, None).unwrap());
        let refusal = stranger.change_rules(RulesRequest::default()).await.unwrap_err();
        assert_eq!(refusal.code(), Code::Unauthenticated);
    });
}

#[test]
fn a_client_that_reads_no_answers_is_cut_off() {
    let cluster = Cluster::up("--block-time 1s");
    block_on(async {
        let url = cluster.target().exchange_urls().unwrap().remove(0);
        let chain = cluster.ledger().genesis().await.unwrap().rules().chain;
        let (outbound, messages) = mpsc::channel(1);
        let messages = stream::unfold(messages, async |mut it| Some((it.recv().await?, it)));
        let mut stub = Stub::new(veil_rpc::channel(&url, None).unwrap());
        let mut inbound = stub.trade(messages).await.unwrap().into_inner();
        let challenge: [u8; 32] =
            inbound.message().await.unwrap().unwrap().challenge[..].try_into().unwrap();
        let key = SigningKey::from_bytes(&[1; 32]);
        let signature = key.sign(SIGN_IN_DOMAIN, &(chain, challenge));
        let signature = [signature.point, signature.scalar].concat().into();
        let sign_in =
            Some(SignIn { trader: key.public().0.to_vec().into(), signature, bound: false });
        outbound.send(TraderMessage { sign_in, ..Default::default() }).await.unwrap();

        // Each is rejected in over 40 bytes, so these are several times a client's share.
        let requests = TraderMessage {
            requests: vec![Tagged::default(); MESSAGE_ITEMS_MAX],
            ..Default::default()
        };
        for _ in 0..10_000 {
            if outbound.send(requests.clone()).await.is_err() {
                break;
            }
        }
        drop(outbound);
        assert!(inbound.try_for_each(async |_| Ok(())).await.is_err());
    });
}
