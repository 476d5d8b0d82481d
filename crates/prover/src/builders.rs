//! Learns from the sequencers which builders there are, and attends to each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use veil_api::building::proto::{BuilderList, Nothing};
use veil_api::building::{FeedStub, LEASE};
use veil_rpc::{Directory, Identity, NodeUrl, Route};

use crate::attend;
use crate::builder::{Builder, within};
use crate::worker::Worker;

/// The time between questions to a sequencer while some builder answers. The next constant applies
/// while none does.
const ASKING_INTERVAL: Duration = Duration::from_secs(1);
const SEARCHING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    /// The one inside the sequencer at this position. It moves with its sequencer.
    Inside(usize),
    Url(String),
}

struct Attended {
    builder: Arc<Builder>,
    /// For each sequencer, whether its last answer named it.
    listed: Vec<bool>,
    _attending: AbortOnDropHandle<()>,
}

pub(crate) struct Builders {
    directory: Directory,
    sequencers: Vec<FeedStub>,
    identity: Identity,
    worker: Arc<Worker>,
    attended: Mutex<BTreeMap<Name, Attended>>,
}

impl Builders {
    pub fn new(
        sequencers: &[NodeUrl],
        identity: Identity,
        worker: Arc<Worker>,
    ) -> Result<Self, veil_rpc::Error> {
        if sequencers.is_empty() {
            return Err(veil_rpc::Error::NoUrls);
        }
        let directory = Directory::follow(sequencers, Some(&identity))?;
        let connect = |route: &Route| route.channel(Some(&identity)).map(FeedStub::new);
        let sequencers = directory.routes().iter().map(connect).collect::<Result<_, _>>()?;
        Ok(Self { directory, sequencers, identity, worker, attended: Mutex::default() })
    }

    pub fn all(&self) -> Vec<Arc<Builder>> {
        self.attended.lock().values().map(|it| it.builder.clone()).collect()
    }

    pub fn any_answers(&self) -> bool {
        self.attended.lock().values().any(|it| it.builder.is_answering())
    }

    /// Never returns.
    pub async fn follow(&self) {
        join_all(self.sequencers.iter().cloned().enumerate().map(
            |(at, mut sequencer)| async move {
                loop {
                    let route = &self.directory.routes()[at];
                    if route.is_vacant() {
                        self.take_list(at, BuilderList::default());
                        route.until_taken().await;
                    }
                    let list = within(LEASE, sequencer.list_builders(Nothing {})).await;
                    self.take_list(at, list.map(|it| it.into_inner()).unwrap_or_default());
                    let pause =
                        if self.any_answers() { ASKING_INTERVAL } else { SEARCHING_INTERVAL };
                    tokio::time::sleep(pause).await;
                }
            },
        ))
        .await;
    }

    /// A builder that no sequencer lists is kept only while it answers and they list no other, as it
    /// may have been removed.
    fn take_list(&self, sequencer: usize, BuilderList { urls, builds }: BuilderList) {
        let inside =
            builds.then(|| (Name::Inside(sequencer), self.directory.routes()[sequencer].clone()));
        let outside = urls.into_iter().filter_map(|url| {
            let route = Route::new(&url.parse().ok()?);
            Some((Name::Url(url), route))
        });
        let mut listed: BTreeMap<_, _> = outside.chain(inside).collect();
        let mut attended = self.attended.lock();
        for (name, it) in attended.iter_mut() {
            it.listed[sequencer] = listed.remove(name).is_some();
        }
        let is_listed = |it: &Attended| it.listed.contains(&true);
        let has_other = attended.values().any(|it| is_listed(it) && it.builder.is_answering());
        attended.retain(|_, it| is_listed(it) || (it.builder.is_answering() && !has_other));
        for (name, route) in listed {
            match self.attend(&route, sequencer) {
                Ok(new) => drop(attended.insert(name, new)),
                Err(error) => tracing::error!(%error, "cannot connect to a builder"),
            }
        }
        let answering = Vec::from_iter(attended.values().filter(|it| it.builder.is_answering()));
        for (place, it) in answering.iter().enumerate() {
            it.builder.set_place(place, answering.len());
        }
    }

    fn attend(&self, route: &Route, listed_by: usize) -> Result<Attended, veil_rpc::Error> {
        let builder = Arc::new(Builder::new(route, &self.identity)?);
        let attending = tokio::spawn(attend::run(builder.clone(), self.worker.clone()));
        let listed = (0..self.sequencers.len()).map(|it| it == listed_by).collect();
        Ok(Attended { builder, listed, _attending: AbortOnDropHandle::new(attending) })
    }
}
