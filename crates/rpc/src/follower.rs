//! Keeps the routes of a [`Directory`](crate::Directory) up to date with what its members say.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tonic::{Status, Streaming};

use crate::member::proto::directory_client::DirectoryClient;
use crate::member::proto::{Members, WatchRequest};
use crate::{Channel, MEMBERS_MAX, Member, NodeUrl, Role, Route, Stage};

/// The least time between turning to one member and turning to the next.
const TURN: Duration = Duration::from_millis(500);
/// The longest that a node listens to one member, which may be cut off from a new leader.
const LONG_TURN: Duration = Duration::from_secs(5);
/// A public client that is done within this time asks for no news, unless a member is out of reach.
const SHORT_LIFE: Duration = Duration::from_secs(1);
/// The members tell each other of a new one well within this.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Follower {
    /// Each with the latest that has been heard of its member.
    routes: Vec<(Route, Member)>,
    /// A client with no certificate may trust one member less than another. So it leaves an address
    /// only once that has failed to answer, and takes in a ledger replica only on a majority's word.
    is_wary: bool,
    /// The URLs of the routes that are not vacant.
    pub urls: watch::Sender<Vec<NodeUrl>>,
    /// The URLs of the members that it has added, the latest first.
    pub taken_in: watch::Sender<Vec<NodeUrl>>,
}

impl Follower {
    pub fn new(routes: &[Route], is_wary: bool) -> Self {
        let known = |route: &Route| match route.is_vacant() {
            true => (route.clone(), Member::default()),
            false => (route.clone(), Member::at(route.url().address())),
        };
        let routes = routes.iter().map(known).collect();
        let follower =
            Self { routes, is_wary, urls: Default::default(), taken_in: Default::default() };
        follower.follow();
        follower
    }

    fn taken(&self) -> impl Iterator<Item = &Route> {
        self.routes.iter().map(|(route, _)| route).filter(|route| !route.is_vacant())
    }

    fn is_of_ledger(&self) -> bool {
        self.routes[0].0.url().role() == Role::Ledger
    }

    /// Listens to one member, but turns to the next while any is out of reach: this one may be cut off
    /// from the news.
    pub async fn run(mut self, sources: Vec<Channel>, alarm: Arc<Notify>) {
        if self.is_wary {
            let _ = timeout(SHORT_LIFE, alarm.notified()).await;
        }
        let longest_turn = if self.is_wary { Duration::MAX } else { LONG_TURN };
        for position in (0..sources.len()).cycle() {
            self.follow();
            let (route, _) = &self.routes[position];
            if route.is_vacant() || (route.is_broken() && !self.taken().all(Route::is_broken)) {
                continue;
            }
            let doubted = async {
                sleep(TURN).await;
                let _ = timeout(longest_turn, alarm.notified()).await;
            };
            let listening = async { tokio::join!(self.listen(&sources, position), sleep(TURN)) };
            tokio::select! {
                _ = listening => {}
                () = doubted => {}
            }
        }
    }

    async fn listen(&mut self, sources: &[Channel], position: usize) -> Result<(), Status> {
        let mut news = news_from(&sources[position]).await?;
        while let Some(Members { members }) = news.message().await? {
            self.learn(&members);
            self.set_aside_joiners(sources).await;
            for newcomer in self.newcomers(&members) {
                let confirmed = timeout(CONFIRMATION_PATIENCE, self.confirm(sources, newcomer));
                if confirmed.await != Ok(true) {
                    return Err(Status::unavailable("too few members know of a new one"));
                }
                self.take_in(newcomer);
            }
        }
        Ok(())
    }

    /// A member can copy data for hours before it answers reads, and would count against a wallet's
    /// majority meanwhile. Only its own word is taken for that.
    async fn set_aside_joiners(&self, sources: &[Channel]) {
        let joiners = self.routes.iter().zip(sources).filter(|((route, known), _)| {
            self.is_wary && !route.is_vacant() && known.stage() == Stage::Joining
        });
        for ((route, known), source) in Vec::from_iter(joiners) {
            let own_word = async { news_from(source).await?.message().await };
            if let Ok(Ok(Some(own))) = timeout(CONFIRMATION_PATIENCE, own_word).await
                && own.members.contains(known)
                && self.taken().count() > 1
            {
                route.set_vacant(true);
                self.follow();
            }
        }
    }

    fn is_valid(&self, member: &Member) -> bool {
        let url = self.routes[0].0.url();
        NodeUrl::new(url.role(), &member.address, url.authority()).is_ok()
    }

    /// Takes in the news of the members that it already calls.
    fn learn(&mut self, members: &[Member]) {
        let members = Vec::from_iter(members.iter().filter(|member| self.is_valid(member)));
        for (route, known) in self.routes.iter_mut().filter(|(route, _)| !route.is_vacant()) {
            // A member that has been replaced tells of the time before that.
            if let Some(member) = members.iter().find(|member| leads_to(route, member))
                && member.is_later_than(known)
            {
                known.clone_from(member);
            }
        }
        self.mark_unstarted(&members);
        self.follow();
    }

    /// A group hears of a new ledger replica only once that has started. So if every member has its route,
    /// any other route leads to one that is still to join.
    fn mark_unstarted(&mut self, members: &[&Member]) {
        let mut seated = members.iter().filter(|member| member.stage() != Stage::Left).peekable();
        let is_complete = seated.peek().is_some()
            && seated.all(|member| self.taken().any(|route| leads_to(route, member)));
        if !self.is_of_ledger() || !is_complete {
            return;
        }
        for (route, known) in self.routes.iter_mut().filter(|(route, _)| !route.is_vacant()) {
            if known.stage() == Stage::Founding && !members.iter().any(|it| leads_to(route, it)) {
                known.set_stage(Stage::Joining);
            }
        }
    }

    /// Those that have become voters since the founding, and that it does not call.
    fn newcomers<'a>(&self, members: &'a [Member]) -> Vec<&'a Member> {
        let is_known = |member: &Member| {
            self.routes.iter().any(|(route, known)| match route.is_vacant() {
                true => has_had(known, &member.address) && !member.is_later_than(known),
                false => leads_to(route, member) || has_had(known, &member.address),
            })
        };
        let votes = |member: &&Member| matches!(member.stage(), Stage::Joined | Stage::Leaving);
        let voters = members.iter().filter(votes);
        voters.filter(|member| self.is_valid(member) && !is_known(member)).collect()
    }

    /// Wallets put reads to a vote, so a replica that could name more replicas could win it alone.
    async fn confirm(&self, sources: &[Channel], newcomer: &Member) -> bool {
        if !self.is_wary || !self.is_of_ledger() {
            return true;
        }
        let names_it = async |source: Channel| {
            let mut news = news_from(&source).await.ok()?;
            while !news.message().await.ok()??.members.contains(newcomer) {}
            Some(())
        };
        let asked = self.routes.iter().zip(sources).filter(|((route, _), _)| !route.is_vacant());
        let answers =
            FuturesUnordered::from_iter(asked.map(|(_, source)| names_it(source.clone())));
        let majority = answers.len() / 2 + 1;
        answers.filter_map(std::future::ready).take(majority).count().await == majority
    }

    /// Gives `newcomer` the route that its seat has had, or else an unused one, or else any that is vacant.
    fn take_in(&mut self, newcomer: &Member) {
        let vacant = self.routes.iter_mut().filter(|(route, _)| route.is_vacant());
        let best = vacant.min_by_key(|(_, known)| {
            (!has_had(newcomer, &known.address), !known.address.is_empty())
        });
        if let Some((route, known)) = best {
            known.clone_from(newcomer);
            route.move_to(&newcomer.address).expect("the address has been checked");
            route.note_attempt(false);
            route.set_vacant(false);
            self.taken_in.send_modify(|urls| {
                urls.insert(0, route.url());
                urls.truncate(MEMBERS_MAX);
            });
        }
        self.follow();
    }

    fn follow(&self) {
        for (route, known) in &self.routes {
            if route.is_vacant() || (self.is_wary && !route.is_broken()) {
                continue;
            }
            // One that may never start would count against the majority that a wallet or a sequencer needs.
            let may_never_start = known.stage() == Stage::Joining && route.is_broken();
            let is_absent = known.stage() == Stage::Left
                || (may_never_start && (self.is_wary || self.is_of_ledger()));
            // A caller may have been given the addresses of two members that have had one seat.
            let is_twin = route.url().address() != known.address
                && self.taken().any(|other| other.url().address() == known.address);
            match (is_absent || is_twin) && self.taken().count() > 1 {
                true => route.set_vacant(true),
                false => route.move_to(&known.address).expect("the address has been checked"),
            }
        }
        let urls = Vec::from_iter(self.taken().map(Route::url));
        if *self.urls.borrow() != urls {
            self.urls.send_replace(urls);
        }
    }
}

async fn news_from(source: &Channel) -> Result<Streaming<Members>, Status> {
    Ok(DirectoryClient::new(source.clone()).watch(WatchRequest {}).await?.into_inner())
}

fn has_had(member: &Member, address: &str) -> bool {
    member.addresses().any(|own| own == address)
}

fn leads_to(route: &Route, member: &Member) -> bool {
    has_had(member, route.url().address())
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
            Member { address: former.pop().unwrap(), former, ..Member::default() }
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

    #[test]
    fn a_wallet_or_a_node_leaves_out_a_silent_replica_of_which_the_whole_group_has_not_heard() {
        for caller in &mut [true, false].map(follower) {
            caller.routes[0].0.note_attempt(true);
            caller.learn(&["a:1", "other-name-of-b:1"].map(Member::at));
            assert_eq!(caller.urls.borrow().len(), 2);
            caller.learn(&[Member::at("a:1")]);
            assert_eq!(caller.urls.borrow().len(), 1);
            let voter = Member { stage: Stage::Joined.into(), ..Member::at("b:1") };
            assert_eq!(caller.newcomers(std::slice::from_ref(&voter)), [&voter]);
        }
    }

    #[test]
    fn a_member_is_called_from_when_it_votes_until_it_has_left_whatever_old_news_says() {
        let url = NodeUrl::new(Role::Ledger, "a:1", AuthorityKey([9; 32])).unwrap();
        let routes = [Route::new(&url), Route::new(&url)];
        routes[1].set_vacant(true);
        let mut node = Follower::new(&routes, false);
        let mut called_after = |first: Stage, second: Stage| {
            let member = |at, stage: Stage| Member { stage: stage.into(), ..Member::at(at) };
            let members = [member("a:1", first), member("b:1", second)];
            node.learn(&members);
            node.newcomers(&members).into_iter().for_each(|newcomer| node.take_in(newcomer));
            Vec::from_iter(node.urls.borrow().iter().map(|url| url.address().to_owned()))
        };
        assert_eq!(called_after(Stage::Founding, Stage::Founding), ["a:1"]);
        assert_eq!(called_after(Stage::Founding, Stage::Joining), ["a:1"]);
        assert_eq!(called_after(Stage::Founding, Stage::Joined), ["a:1", "b:1"]);
        assert_eq!(called_after(Stage::Founding, Stage::Left), ["a:1"]);
        assert_eq!(called_after(Stage::Founding, Stage::Joined), ["a:1"]);
    }
}
