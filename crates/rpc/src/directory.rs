//! Learning from the members of a group that one of them has come, moved or gone.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::{Notify, watch};
use tokio_stream::wrappers::WatchStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

use crate::follower::Follower;
use crate::member::proto::directory_server::{self, DirectoryServer};
use crate::member::proto::{Members, WatchRequest};
use crate::{Error, Identity, MEMBERS_MAX, Member, NodeUrl, Route};

/// The routes to the members of a group, kept up to date until every clone is dropped.
#[derive(Clone, Debug)]
pub struct Directory {
    routes: Arc<[Route]>,
    urls: watch::Sender<Vec<NodeUrl>>,
    newcomers: watch::Sender<Vec<NodeUrl>>,
    _following: Option<Arc<AbortOnDropHandle<()>>>,
}

impl Directory {
    /// `urls` may be any of the members, in any order. Those that were added to the group after its
    /// founding are found too. Must be called inside a Tokio runtime.
    pub fn follow(urls: &[NodeUrl], identity: Option<&Identity>) -> Result<Self, Error> {
        let alarm = Arc::<Notify>::default();
        let spares = std::iter::repeat_n(urls.first().ok_or(Error::NoUrls)?, MEMBERS_MAX);
        let routes: Arc<[_]> =
            urls.iter().chain(spares).map(|url| Route::with_alarm(url, alarm.clone())).collect();
        routes[urls.len()..].iter().for_each(|spare| spare.set_vacant(true));
        let sources =
            routes.iter().map(|route| route.channel(identity)).collect::<Result<_, _>>()?;
        let follower = Follower::new(&routes, identity.is_none());
        let (urls, newcomers) = (follower.urls.clone(), follower.taken_in.clone());
        let following = AbortOnDropHandle::new(tokio::spawn(follower.run(sources, alarm)));
        Ok(Self { routes, urls, newcomers, _following: Some(following.into()) })
    }

    /// The routes to just these nodes, which never change.
    pub fn fixed(urls: &[NodeUrl]) -> Self {
        let routes = urls.iter().map(Route::new).collect();
        Self {
            routes,
            urls: watch::Sender::new(urls.into()),
            newcomers: Default::default(),
            _following: None,
        }
    }

    /// In the order of the URLs, and then those for later members. Any may be [vacant](Route::is_vacant).
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// Follows where the members are.
    pub fn urls(&self) -> watch::Receiver<Vec<NodeUrl>> {
        self.urls.subscribe()
    }

    /// Follows the members that it has found by itself, the latest first.
    pub fn newcomers(&self) -> watch::Receiver<Vec<NodeUrl>> {
        self.newcomers.subscribe()
    }

    /// Adds the service that tells callers of `members`.
    pub fn add_routes(members: watch::Receiver<Vec<Member>>, routes: Routes) -> Routes {
        routes.add_service(DirectoryServer::new(Listing(members)))
    }
}

struct Listing(watch::Receiver<Vec<Member>>);

#[tonic::async_trait]
impl directory_server::Directory for Listing {
    type WatchStream = BoxStream<'static, Result<Members, Status>>;

    async fn watch(&self, _: Request<WatchRequest>) -> Result<Response<Self::WatchStream>, Status> {
        let news = WatchStream::new(self.0.clone()).map(|members| Ok(Members { members }));
        Ok(Response::new(news.boxed()))
    }
}
