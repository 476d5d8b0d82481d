//! The builders, as a sequencer knows them from their reports.

mod holdings;
mod roster;
mod service;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic::{Response, Status};
use veil_api::building::proto::{BuilderList, BuilderReport, ExcerptsRequest};
use veil_api::building::{BuilderStub, LANES};
use veil_api::gateway::proto::GuideReply;
use veil_api::guide::SpendPlace;
use veil_rpc::{Identity, NodeUrl, Route};
use veil_settlement::{Outlook, Stamps};

use self::holdings::Holdings;
use self::roster::{Posting, Roster};
pub use self::service::add_routes;

/// A builder answers a wallet between two batches.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);

pub struct Builders {
    identity: Identity,
    stamps: Stamps,
    pub holdings: Holdings,
    /// Those that the core has compared with its log. No other may post, or pass batches on.
    pub cleared: Mutex<Arc<[u64]>>,
    /// The one that runs inside this sequencer.
    own: Option<BuilderStub>,
    /// If so, those that may run inside the others.
    siblings: Vec<(Route, BuilderStub)>,
    /// Each with the way to it, unless it runs inside a sequencer.
    roster: Mutex<Roster<Option<(String, BuilderStub)>>>,
}

impl Builders {
    /// `own` is this sequencer's position among the `members`, if it runs a builder.
    pub fn new(
        identity: Identity,
        members: &[Route],
        own: Option<usize>,
    ) -> Result<Self, veil_rpc::Error> {
        let inside = members.iter().filter(|_| own.is_some());
        let inside = inside.map(|route| {
            route.channel(Some(&identity)).map(|channel| (route.clone(), BuilderStub::new(channel)))
        });
        let mut siblings = inside.collect::<Result<Vec<_>, _>>()?;
        let own = own.map(|own| siblings.remove(own).1);
        Ok(Self {
            identity,
            stamps: Stamps::new(Instant::now()),
            holdings: Holdings::default(),
            cleared: Mutex::default(),
            own,
            siblings,
            roster: Mutex::default(),
        })
    }

    /// Looks again at which builder should post, and returns its outlook. Only the choice of a
    /// sequencer that `leads` is passed on.
    pub fn choose(&self, leads: bool) -> Option<Outlook> {
        let mut roster = self.roster.lock();
        roster.choose(Instant::now(), leads);
        roster.outlook()
    }

    /// That of the builder that was chosen last.
    pub fn outlook(&self) -> Option<Outlook> {
        self.roster.lock().outlook()
    }

    /// The most batches that any has built. `None` if none is working.
    pub fn most_built(&self) -> Option<u64> {
        self.roster.lock().most_built()
    }

    pub fn lack_bond(&self) -> bool {
        self.roster.lock().lacks_bond()
    }

    fn is_chosen(&self, builder: u64) -> bool {
        self.roster.lock().is_chosen(builder)
    }

    /// How many could settle now.
    pub fn working(&self) -> usize {
        self.roster.lock().by_fitness(Instant::now()).count()
    }

    /// The first answer to `call`, from this sequencer's own builder, or else the fittest, or else a sibling.
    pub async fn ask<T, F>(&self, call: impl Fn(BuilderStub) -> F) -> Result<T, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let others: Vec<_> = self
            .roster
            .lock()
            .by_fitness(Instant::now())
            .flatten()
            .map(|it| it.1.clone())
            .collect();
        let siblings = self.siblings.iter().filter(|(route, _)| !route.is_vacant());
        let siblings = Vec::from_iter(siblings.map(|(_, builder)| builder.clone()));
        let mut failure = Status::unavailable("no builder answers");
        for builder in self.own.clone().into_iter().chain(others).chain(siblings) {
            match tokio::time::timeout(ANSWER_PATIENCE, call(builder)).await {
                Ok(Ok(answer)) => return Ok(answer.into_inner()),
                Ok(Err(status)) if status.code() == tonic::Code::InvalidArgument => {
                    return Err(status);
                }
                Ok(Err(status)) => failure = Status::unavailable(status.message()),
                Err(_) => {}
            }
        }
        Err(failure)
    }

    /// The items at `places`, with their proofs among the first `batches`.
    pub async fn excerpts(
        &self,
        places: &[SpendPlace],
        batches: u64,
    ) -> Result<GuideReply, Status> {
        let request = &ExcerptsRequest { places: borsh::to_vec(places)?.into(), batches };
        self.ask(|mut builder| async move { builder.get_excerpts(request.clone()).await }).await
    }

    /// Returns whether the builder is to post, if this sequencer leads.
    fn take_report(&self, report: BuilderReport) -> Result<Option<bool>, Status> {
        let BuilderReport { builder, url, outlook, posts, is_stuck, lacks_bond, stamp, .. } =
            report;
        let at = stamp.and_then(|stamp| self.stamps.date_report(Instant::now(), stamp));
        let Some(at) = at else { return Ok(None) };
        let malformed = || Status::invalid_argument("the report is malformed");
        let outlook =
            (!outlook.is_empty()).then(|| Outlook::decode(&outlook).ok_or_else(malformed));
        let outlook = outlook.transpose()?.filter(|_| self.cleared.lock().contains(&builder));
        let mut roster = self.roster.lock();
        let way = if url.is_empty() || roster.knows(builder) {
            None
        } else {
            let stub = url.parse().and_then(|url| connect(&url, &self.identity));
            Some((url, stub.map_err(|_| malformed())?))
        };
        Ok(roster.take_report(at, builder, way, outlook, Posting { posts, is_stuck, lacks_bond }))
    }

    /// With the URLs of the builders that it should take batches from.
    fn place_of(&self, builder: u64) -> (u32, Vec<String>) {
        let roster = self.roster.lock();
        let upstream = roster.ahead_of(builder, Instant::now()).flatten().take(LANES as usize);
        (roster.place_of(builder) as u32, upstream.map(|(url, _)| url.clone()).collect())
    }

    fn list(&self) -> BuilderList {
        let urls = self.roster.lock().all().flatten().map(|(url, _)| url.clone()).collect();
        BuilderList { urls, builds: self.own.is_some() }
    }
}

fn connect(url: &NodeUrl, identity: &Identity) -> Result<BuilderStub, veil_rpc::Error> {
    veil_rpc::channel(url, Some(identity)).map(BuilderStub::new)
}
