//! A gateway that passes everything on to a real one, and spoils the answers.

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_api::gateway::proto::action_answer::Outcome;
use veil_api::gateway::proto::gateway_client::GatewayClient;
use veil_api::gateway::proto::gateway_server::{Gateway, GatewayServer};
use veil_api::gateway::proto::{self, SubmitReply};
use veil_api::guide::Leaves;
use veil_protocol::{ChainId, Encoded, Promise, Receipt, SigningKey};
use veil_rpc::{Channel, Identity, NodeUrl, Role, keyfile};
use veil_testkit::free_address;

use crate::harness::Cluster;

type Reply<T> = Result<Response<T>, Status>;

/// What is done to each kind of answer.
#[derive(Clone, Copy)]
pub struct Lies {
    /// The receipt is then signed anew.
    pub promise: fn(&mut Promise),
    pub lookups: fn(&mut [Bytes]),
    /// They are then signed anew, which takes more than a gateway has.
    pub signs_lookups: bool,
    /// An encoded list of excerpts.
    pub spends: fn(&mut Vec<u8>),
    pub leaves: fn(&mut Leaves),
    /// They are then signed anew, which takes more than a gateway has.
    pub signs_leaves: bool,
    /// The answer to an action, last of all.
    pub outcome: fn(&mut Outcome),
}

pub const TRUTH: Lies = Lies {
    promise: |_| (),
    lookups: |_| (),
    signs_lookups: true,
    spends: |_| (),
    leaves: |_| (),
    signs_leaves: true,
    outcome: |_| (),
};

#[derive(Clone)]
struct Liar {
    honest: GatewayClient<Channel>,
    chain: ChainId,
    key: SigningKey,
    lies: Lies,
}

impl Liar {
    fn falsify(&self, mut reply: SubmitReply) -> SubmitReply {
        for outcome in reply.answers.iter_mut().flat_map(|answer| &mut answer.outcome) {
            if let Outcome::Accepted(bytes) = outcome {
                let mut promise = Receipt::decode(bytes).unwrap().promise;
                (self.lies.promise)(&mut promise);
                *bytes = promise.sign(&self.chain, &self.key).encode().into();
            }
            (self.lies.outcome)(outcome);
        }
        reply
    }
}

#[tonic::async_trait]
impl Gateway for Liar {
    type SubmitStream = BoxStream<'static, Result<SubmitReply, Status>>;
    type AskLogStream = Streaming<proto::Packed>;

    async fn ask_log(&self, request: Request<proto::Packed>) -> Reply<Self::AskLogStream> {
        self.honest.clone().ask_log(request.into_inner()).await
    }

    async fn get_listing(&self, request: Request<proto::ListingRequest>) -> Reply<proto::Packed> {
        self.honest.clone().get_listing(request.into_inner()).await
    }

    async fn submit(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Reply<Self::SubmitStream> {
        let actions = request.into_inner().filter_map(|message| std::future::ready(message.ok()));
        let (replies, liar) = (self.honest.clone().submit(actions).await?, self.clone());
        Ok(Response::new(replies.into_inner().map_ok(move |reply| liar.falsify(reply)).boxed()))
    }

    async fn lookup(&self, request: Request<proto::LookupRequest>) -> Reply<proto::LookupReply> {
        let mut reply = self.honest.clone().lookup(request.get_ref().clone()).await?;
        (self.lies.lookups)(&mut reply.get_mut().spends);
        if self.lies.signs_lookups {
            reply = reply.map(|reply| reply.signed(request.get_ref(), &self.chain, &self.key));
        }
        Ok(reply)
    }

    async fn are_live(
        &self,
        request: Request<proto::AreLiveRequest>,
    ) -> Reply<proto::AreLiveReply> {
        self.honest.clone().are_live(request.into_inner()).await
    }

    async fn find_spends(&self, request: Request<proto::GuideRequest>) -> Reply<proto::GuideReply> {
        let mut answer =
            self.honest.clone().find_spends(request.into_inner()).await?.into_inner().answer.into();
        (self.lies.spends)(&mut answer);
        Ok(Response::new(proto::GuideReply { answer: answer.into() }))
    }

    async fn open_leaves(&self, request: Request<proto::GuideRequest>) -> Reply<proto::GuideReply> {
        let mut leaves =
            self.honest.clone().open_leaves(request.into_inner()).await?.get_ref().parse()?;
        (self.lies.leaves)(&mut leaves);
        if self.lies.signs_leaves {
            leaves = leaves.signed(&self.chain, &self.key);
        }
        Ok(Response::new(proto::GuideReply::new(&leaves)))
    }

    async fn status(
        &self,
        request: Request<proto::SequencerStatusRequest>,
    ) -> Reply<proto::SequencerStatusReply> {
        self.honest.clone().status(request.into_inner()).await
    }
}

pub async fn serve_lies(cluster: &Cluster, lies: Lies) -> NodeUrl {
    let address = free_address();
    let real = cluster.target().gateway_urls().unwrap().remove(0);
    let key = keyfile::read(&cluster.path("cluster/keys/receipt.key")).unwrap();
    let liar = Liar {
        honest: GatewayClient::new(veil_rpc::channel(&real, None).unwrap()),
        chain: cluster.ledger().genesis().await.unwrap().rules().chain,
        key: SigningKey::from_bytes(&key),
        lies,
    };
    let identity = Identity::in_dir(&cluster.path("cluster/keys/gateway-0"));
    let (port, routes) =
        (veil_rpc::bind(address).await.unwrap(), Routes::new(GatewayServer::new(liar)));
    tokio::spawn(async move {
        veil_rpc::serve_on(port, &identity, routes, CancellationToken::new()).await
    });
    NodeUrl::new(Role::Gateway, &address.to_string(), real.authority()).unwrap()
}
