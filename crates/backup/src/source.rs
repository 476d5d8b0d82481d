//! Taking images of both groups that belong to one moment.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use veil_api::custody::CustodyClient;
use veil_api::ledger::LedgerClient;
use veil_api::orders::OrdersClient;
use veil_api::sequencer::{SequencerClient, SequencerStatus};
use veil_protocol::{Charter, Height, Refusal, Unavailable};
use veil_replication::{Image, ImageSource, status_of};
use veil_rpc::{Identity, NodeUrl};

use crate::manifest::Manifest;
use crate::{Error, Files, Group, Moment};

const ATTEMPTS_MAX: u32 = 100;
/// It covers an election.
const LEADER_PATIENCE: Duration = Duration::from_secs(10);

/// A running cluster, as its admin reaches it.
pub struct Source {
    ledger: LedgerClient,
    sequencers: SequencerClient,
    orders: OrdersClient,
    /// In the order of [`Group`].
    groups: [Members; 2],
}

/// The first gave the latest image.
struct Members {
    sources: Vec<ImageSource>,
    custodies: Vec<CustodyClient>,
    addresses: Vec<String>,
}

impl Members {
    fn turn_to_next(&mut self) {
        self.sources.rotate_left(1);
        self.custodies.rotate_left(1);
        self.addresses.rotate_left(1);
    }
}

/// The cluster at one moment, which has yet to be copied.
pub struct Capture {
    /// As of the final block.
    pub charter: Arc<Charter>,
    /// The hashes of the keys under which the sequencers' data may be encrypted.
    pub data_keys: Vec<Vec<u8>>,
    /// What [`ORDERS_ERA`](crate::ORDERS_ERA) holds, if the sequencers know it.
    pub(crate) orders_era: Option<Vec<u8>>,
    /// Why their leader took no trades once the images were taken, if that was so.
    pub(crate) trouble: Option<Unavailable>,
    /// The latest final block that their log had named before that.
    pub(crate) logged_height: Height,
    pub(crate) moment: Moment,
    pub(crate) ledger: Taken,
    /// Or why no sequencer gave one, so that the earlier backup's must stand in.
    pub(crate) sequencers: Result<Taken, String>,
    /// The earlier backup's files, if its sequencers stand in.
    pub standing_in: Option<Files>,
}

pub(crate) struct Taken {
    pub image: Image,
    /// Whether it is known to continue the history of the earlier backup.
    pub is_sequel: bool,
}

impl Source {
    pub async fn new(
        ledgers: &[NodeUrl],
        sequencers: &[NodeUrl],
        admin: &Identity,
    ) -> Result<Self, Error> {
        let members =
            tokio::try_join!(followers_first(ledgers, admin), followers_first(sequencers, admin))?;
        Ok(Self {
            ledger: LedgerClient::new(ledgers, Some(admin))?,
            sequencers: SequencerClient::new(sequencers, admin)?,
            orders: OrdersClient::new(sequencers, admin)?,
            groups: members.into(),
        })
    }

    /// The member that gave the group's latest image, and those whose bytes can vouch for its own.
    pub(crate) fn members(&self, group: Group) -> (&ImageSource, &[ImageSource]) {
        let members = &self.groups[group as usize].sources;
        match group {
            // A ledger replica copies damage that nobody can mend, so two may agree and both be wrong.
            Group::Ledger => (&members[0], &[]),
            // A sequencer can only check its files whole, which takes longer with every snapshot.
            Group::Sequencers => (&members[0], &members[1..]),
        }
    }

    /// Turns to the next member, unless each has had one of the `failures`. Returns the last one's address.
    pub(crate) fn pass_over(&mut self, group: Group, failures: usize) -> Option<String> {
        let members = &mut self.groups[group as usize];
        let address = members.addresses[0].clone();
        members.turn_to_next();
        (failures < members.sources.len()).then_some(address)
    }

    /// The sequencers' image comes second, so it has every batch that the ledger's has. No block becomes
    /// final between the two, so the ledger's has every final block that the sequencers have acted on.
    ///
    /// If no sequencer gives an image, it takes only the ledger's, and keeps the `earlier` backup's time.
    pub(crate) async fn take(&mut self, earlier: Option<&Manifest>) -> Result<Capture, Error> {
        let mut absence = None::<(String, u64)>;
        for _ in 0..ATTEMPTS_MAX {
            let mut unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let orders_era = if absence.is_none() { self.orders_era().await } else { None };
            let last = self.ledger.status().await?.finalized;
            let ledger = self.image(Group::Ledger, earlier).await?;
            let sequencers = match &absence {
                Some((cause, earlier_time)) => {
                    unix_seconds = *earlier_time;
                    Err(cause.clone())
                }
                None => match (self.image(Group::Sequencers, earlier).await, earlier) {
                    (Err(error), Some(earlier)) => {
                        absence = Some((error.to_string(), earlier.moment.unix_seconds));
                        continue;
                    }
                    (taken, _) => Ok(taken?),
                },
            };
            // A place's first backup replaces nothing.
            let is_judged = sequencers.is_ok() && earlier.is_some();
            let leader = if is_judged { Some(self.leader().await?) } else { None };
            let status = self.ledger.status().await?;
            if status.finalized != last
                || (sequencers.is_ok() && self.orders_era().await != orders_era)
            {
                continue;
            }
            // The member has applied all of its image, so it holds every key of that.
            let custody = &self.groups[Group::Sequencers as usize].custodies[0];
            let data_keys =
                if sequencers.is_ok() { custody.data_keys().await? } else { Vec::new() };
            let moment = Moment {
                unix_seconds,
                final_height: last.height,
                final_hash: last.hash().0,
                final_batches: last.rollup.batches,
            };
            return Ok(Capture {
                charter: status.charter,
                data_keys,
                orders_era,
                logged_height: leader.as_ref().map_or(0, |leader| leader.height),
                trouble: match leader.and_then(|leader| leader.refusing) {
                    Some(Refusal::Unavailable { cause, .. }) => Some(cause),
                    _ => None,
                },
                moment,
                ledger,
                sequencers,
                standing_in: None,
            });
        }
        Err(Error::TooSlow)
    }

    pub(crate) async fn has_final_block(&self, moment: &Moment) -> Result<bool, Error> {
        let header = self.ledger.header(moment.final_height).await?;
        Ok(moment.final_height == 0 || header.is_some_and(|it| it.hash().0 == moment.final_hash))
    }

    async fn orders_era(&self) -> Option<Vec<u8>> {
        borsh::to_vec(&self.orders.status(Duration::ZERO).await.ok()?.era).ok()
    }

    /// Only the leading sequencer hears what all other nodes know of a loss.
    async fn leader(&self) -> Result<SequencerStatus, Error> {
        let asking = async {
            loop {
                match self.sequencers.status().await {
                    Ok(status) if status.leader => return status,
                    _ => tokio::time::sleep(LEADER_PATIENCE / 100).await,
                }
            }
        };
        let leader = tokio::time::timeout(LEADER_PATIENCE, asking).await;
        leader.map_err(|_| Error::NoReplica("sequencer", "none leads".into()))
    }

    /// It stays with one member while it can, as each has snapshots of its own.
    async fn image(&mut self, group: Group, earlier: Option<&Manifest>) -> Result<Taken, Error> {
        let earlier = earlier.map(|manifest| &manifest.groups[group as usize].image);
        let (members, mut cause) = (&mut self.groups[group as usize], String::new());
        for _ in 0..members.sources.len() {
            match members.sources[0].image(earlier).await {
                Ok((image, is_sequel)) => return Ok(Taken { image, is_sequel }),
                Err(status) => cause = status.message().into(),
            }
            members.turn_to_next();
        }
        Err(Error::NoReplica(["ledger replica", "sequencer"][group as usize], cause))
    }
}

/// A leader's disk and links have the most to do already.
async fn followers_first(urls: &[NodeUrl], admin: &Identity) -> Result<Members, Error> {
    let rank = async |url| match status_of(url, admin).await {
        Ok(status) => (u8::from(status.leadership.leading.is_some()), url),
        Err(_) => (2, url),
    };
    let mut ranked = join_all(urls.iter().map(rank)).await;
    ranked.sort_by_key(|(rank, _)| *rank);
    let sources = ranked.iter().map(|(_, url)| ImageSource::new(url, admin));
    let addresses = ranked.iter().map(|(_, url)| url.address().into()).collect();
    let custodies = ranked.iter().map(|(_, url)| CustodyClient::new(url, admin));
    let custodies = custodies.collect::<Result<_, _>>()?;
    Ok(Members { sources: sources.collect::<Result<_, _>>()?, custodies, addresses })
}
