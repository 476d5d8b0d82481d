//! An operator that signs receipts which it cannot keep.

use std::net::SocketAddr;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_api::gateway::proto::action_answer::Outcome;
use veil_api::gateway::proto::gateway_client::GatewayClient;
use veil_api::gateway::proto::gateway_server::{Gateway, GatewayServer};
use veil_api::gateway::proto::{self, SubmitReply};
use veil_protocol::{ChainId, Encoded, Promise, Receipt, SigningKey};
use veil_rpc::{Channel, Identity, NodeUrl, Role, keyfile};
use veil_testkit::free_address;

use crate::harness::{Cluster, await_deposits, block_on, stderr};

type Lie = fn(&mut Promise);
type Reply<T> = Result<Response<T>, Status>;

/// Passes everything on to a real gateway, and signs each receipt anew with a lie in it.
#[derive(Clone)]
struct Liar {
    honest: GatewayClient<Channel>,
    chain: ChainId,
    key: SigningKey,
    lie: Lie,
}

impl Liar {
    fn falsify(&self, mut reply: SubmitReply) -> SubmitReply {
        for outcome in reply.answers.iter_mut().flat_map(|answer| &mut answer.outcome) {
            if let Outcome::Accepted(bytes) = outcome {
                let mut promise = Receipt::decode(bytes).unwrap().promise;
                (self.lie)(&mut promise);
                *bytes = promise.sign(&self.chain, &self.key).encode().into();
            }
        }
        reply
    }
}

#[tonic::async_trait]
impl Gateway for Liar {
    type SubmitStream = BoxStream<'static, Result<SubmitReply, Status>>;

    async fn submit(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Reply<Self::SubmitStream> {
        let actions = request.into_inner().filter_map(|message| std::future::ready(message.ok()));
        let (replies, liar) = (self.honest.clone().submit(actions).await?, self.clone());
        Ok(Response::new(replies.into_inner().map_ok(move |reply| liar.falsify(reply)).boxed()))
    }

    async fn lookup(&self, request: Request<proto::LookupRequest>) -> Reply<proto::LookupReply> {
        self.honest.clone().lookup(request.into_inner()).await
    }

    async fn are_live(
        &self,
        request: Request<proto::AreLiveRequest>,
    ) -> Reply<proto::AreLiveReply> {
        self.honest.clone().are_live(request.into_inner()).await
    }

    async fn status(
        &self,
        request: Request<proto::SequencerStatusRequest>,
    ) -> Reply<proto::SequencerStatusReply> {
        self.honest.clone().status(request.into_inner()).await
    }
}

async fn serve_lies(cluster: &Cluster, lie: Lie, address: SocketAddr) -> NodeUrl {
    let real = cluster.target().gateway_urls().unwrap().remove(0);
    let key = keyfile::read(&cluster.path("cluster/keys/receipt.key")).unwrap();
    let liar = Liar {
        honest: GatewayClient::new(veil_rpc::channel(&real, None).unwrap()),
        chain: cluster.ledger().genesis().await.unwrap().rules().chain,
        key: SigningKey::from_bytes(&key),
        lie,
    };
    let identity = Identity::in_dir(&cluster.path("cluster/keys/gateway-0"));
    let (port, routes) =
        (veil_rpc::bind(address).await.unwrap(), Routes::new(GatewayServer::new(liar)));
    tokio::spawn(async move {
        veil_rpc::serve_on(port, &identity, routes, CancellationToken::new()).await
    });
    NodeUrl::new(Role::Gateway, &address.to_string(), real.authority()).unwrap()
}

#[test]
fn a_wallet_refuses_a_receipt_that_is_false_on_arrival_and_is_paid_for_it() {
    let cluster = Cluster::up("--block-time 500ms --bond 1000");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let bond = || block_on(async { cluster.ledger().status().await.unwrap().finalized.bond });
    let lies: [(&str, Lie); 3] = [
        ("a far deadline", |promise| promise.deadline += 1_000_000),
        ("a past deadline", |promise| promise.deadline = 0),
        ("an old position", |promise| promise.legs[0].position = 0),
    ];
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    for (name, lie) in lies {
        alice.await_final();
        let (gateway, before) =
            (runtime.block_on(serve_lies(&cluster, lie, free_address())), bond());
        let output = alice.run(&format!("withdraw 1 USDC --gateway {gateway}"));
        assert_eq!(output.status.code(), Some(3), "{name}: {}", stderr(&output));
        assert!(stderr(&output).contains("cannot come true"), "{name}: {}", stderr(&output));
        // Through an honest gateway the same command ends, and pays once.
        alice.json("withdraw 1 USDC");

        let broken = alice.history("withdrawal").into_iter().rfind(|row| row["status"] == "broken");
        let receipt = broken.unwrap()["receipt"].as_str().unwrap().to_owned();
        let paid = match name {
            // A stranger challenges first, and the owner has only her phrase.
            "a far deadline" => {
                cluster.json(&format!("challenge {receipt}"));
                cluster.restore("copy", &phrase).0.json(&format!("challenge {receipt}"))
            }
            _ => alice.json("challenge"),
        };
        assert_eq!((&paid["paid"]["amount"], before - bond()), (&"0.5".into(), 10_000), "{name}");
        assert_eq!(alice.json(&format!("challenge {receipt}"))["paid"]["amount"], "0");
    }
    assert!(alice.holds().ends_with("FEE, 97 USDC"));
    assert_eq!(alice.json("challenge")["challenges"], serde_json::json!([]));
}
