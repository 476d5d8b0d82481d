//! Learning from the members of a group that one of them has moved.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::WatchStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

pub use self::proto::Member;
use self::proto::directory_client::DirectoryClient;
use self::proto::directory_server::{self, DirectoryServer};
use self::proto::{Members, WatchRequest};
use crate::{Channel, Error, Identity, NodeUrl, Role, Route};

mod proto {
    tonic::include_proto!("veil.v1.directory");
}

/// The least time between turning to one member and turning to the next.
const TURN: Duration = Duration::from_millis(500);
/// A public client that is done within this time asks for no news, unless a member is out of reach.
const SHORT_LIFE: Duration = Duration::from_secs(1);

/// The routes to the members of a group, kept up to date until every clone is dropped.
#[derive(Clone, Debug)]
pub struct Directory {
    routes: Arc<[Route]>,
    _following: Option<Arc<AbortOnDropHandle<()>>>,
}

struct Follower {
    /// Each with the latest that has been heard of its member.
    routes: Vec<(Route, Member)>,
    /// A client with no certificate may trust one member less than another. So it leaves an address
    /// only once that has failed to answer.
    is_wary: bool,
}

impl Directory {
    /// `urls` may be any of the members, in any order. Must be called inside a Tokio runtime.
    pub fn follow(urls: &[NodeUrl], identity: Option<&Identity>) -> Result<Self, Error> {
        let alarm = Arc::<Notify>::default();
        let routes: Arc<[_]> =
            urls.iter().map(|url| Route::with_alarm(url, alarm.clone())).collect();
        if urls.iter().all(|url| url.role() == Role::Gateway) {
            return Ok(Self { routes, _following: None });
        }
        let sources =
            routes.iter().map(|route| route.channel(identity)).collect::<Result<_, _>>()?;
        let follower = Follower::new(&routes, identity.is_none());
        let following = AbortOnDropHandle::new(tokio::spawn(follower.run(sources, alarm)));
        Ok(Self { routes, _following: Some(following.into()) })
    }

    /// In the order of the URLs.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// Adds the service that tells callers of `members`.
    pub fn add_routes(members: watch::Receiver<Vec<Member>>, routes: Routes) -> Routes {
        routes.add_service(DirectoryServer::new(Listing(members)))
    }
}

impl Follower {
    fn new(routes: &[Route], is_wary: bool) -> Self {
        let known = |route: &Route| {
            (route.clone(), Member { address: route.url().address().into(), former: Vec::new() })
        };
        Self { routes: routes.iter().map(known).collect(), is_wary }
    }

    /// Listens to one member, but turns to the next while any is out of reach: this one may be cut off
    /// from the news.
    async fn run(mut self, sources: Vec<Channel>, alarm: Arc<Notify>) {
        if self.is_wary {
            let _ = timeout(SHORT_LIFE, alarm.notified()).await;
        }
        for (position, source) in sources.iter().enumerate().cycle() {
            self.follow();
            if self.routes[position].0.is_broken() && self.routes.iter().any(|it| !it.0.is_broken())
            {
                continue;
            }
            let doubted = async {
                sleep(TURN).await;
                alarm.notified().await;
            };
            let listening = async { tokio::join!(self.listen(source.clone()), sleep(TURN)) };
            tokio::select! {
                _ = listening => {}
                () = doubted => {}
            }
        }
    }

    async fn listen(&mut self, source: Channel) -> Result<(), Status> {
        let mut news = DirectoryClient::new(source).watch(WatchRequest {}).await?.into_inner();
        while let Some(Members { members }) = news.message().await? {
            self.learn(&members);
        }
        Ok(())
    }

    fn learn(&mut self, members: &[Member]) {
        for (route, known) in &mut self.routes {
            let url = route.url();
            let is_it = |member: &&Member| member.addresses().any(|it| it == url.address());
            // A member that has been replaced tells of the time before that.
            if let Some(member) = members.iter().find(is_it)
                && member.former.len() > known.former.len()
                && NodeUrl::new(url.role(), &member.address, url.authority()).is_ok()
            {
                known.clone_from(member);
            }
        }
        self.follow();
    }

    fn follow(&self) {
        for (route, known) in self.routes.iter().filter(|it| !self.is_wary || it.0.is_broken()) {
            route.move_to(&known.address).expect("the address has been checked");
        }
    }
}

impl Member {
    /// Every address that it has had.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.former.iter().chain([&self.address]).map(String::as_str)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AuthorityKey;

    fn follower(is_wary: bool) -> Follower {
        let url = |at| NodeUrl::new(Role::Ledger, at, AuthorityKey([9; 32])).unwrap();
        Follower::new(&["b:1", "a:1"].map(|at| Route::new(&url(at))), is_wary)
    }

    /// Tells of members with these histories, and returns where the routes then lead.
    fn tell(follower: &mut Follower, histories: [&[&str]; 2]) -> Vec<String> {
        let member = |history: &[&str]| {
            let mut former: Vec<_> = history.iter().map(ToString::to_string).collect();
            Member { address: former.pop().unwrap(), former }
        };
        follower.learn(&histories.map(member));
        follower.routes.iter().map(|(route, _)| route.url().address().into()).collect()
    }

    #[test]
    fn a_move_is_followed_there_and_back_and_old_news_undoes_nothing() {
        let node = &mut follower(false);
        assert_eq!(tell(node, [&["a:1", "c:1"], &["b:1"]]), ["b:1", "c:1"]);
        assert_eq!(tell(node, [&["a:1"], &["b:1", "d:1", "e:1"]]), ["e:1", "c:1"]);
        assert_eq!(tell(node, [&["a:1", "c:1", "a:1"], &["b:1", "d:1"]]), ["e:1", "a:1"]);
        assert_eq!(
            tell(node, [&["a:1", "c:1"], &["b:1", "d:1", "e:1", "no port"]]),
            ["e:1", "a:1"]
        );
    }

    #[test]
    fn a_public_client_leaves_only_an_address_that_does_not_answer() {
        let wallet = &mut follower(true);
        wallet.routes[0].0.note_attempt(true);
        assert_eq!(tell(wallet, [&["a:1", "c:1"], &["b:1", "d:1"]]), ["d:1", "a:1"]);
        wallet.routes[1].0.note_attempt(true);
        wallet.follow();
        assert_eq!(wallet.routes[1].0.url().address(), "c:1");
    }
}
