//! Taking images of both groups that belong to one moment.

use std::sync::Arc;
use std::time::SystemTime;

use futures::future::join_all;
use veil_api::ledger::LedgerClient;
use veil_api::sequencer::SequencerClient;
use veil_protocol::{Charter, Refusal, Unavailable};
use veil_replication::{Image, ImageSource, status_of};
use veil_rpc::{Identity, NodeUrl};

use crate::manifest::Manifest;
use crate::{Error, Group, Moment};

const ATTEMPTS_MAX: u32 = 100;

/// A running cluster, as its admin reaches it.
pub struct Source {
    ledger: LedgerClient,
    sequencers: SequencerClient,
    /// In the order of [`Group`]. The first of each gave the latest image.
    members: [Vec<ImageSource>; 2],
}

/// The cluster at one moment, which has yet to be copied.
pub struct Capture {
    /// As of the final block.
    pub charter: Arc<Charter>,
    pub format_level: u32,
    pub(crate) moment: Moment,
    /// In the order of [`Group`].
    pub(crate) groups: [Taken; 2],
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
            members: members.into(),
        })
    }

    /// The member that gave the group's latest image, and those whose bytes can vouch for its own.
    pub(crate) fn members(&self, group: Group) -> (&ImageSource, &[ImageSource]) {
        let members = &self.members[group as usize];
        match group {
            // A ledger replica copies damage that nobody can mend, so two may agree and both be wrong.
            Group::Ledger => (&members[0], &[]),
            // A sequencer can only check its files whole, which takes longer with every snapshot.
            Group::Sequencers => (&members[0], &members[1..]),
        }
    }

    /// The sequencers' image comes second, so it has every batch that the ledger's has. No block becomes
    /// final between the two, so the ledger's has every final block that the sequencers have acted on.
    pub(crate) async fn take(&mut self, earlier: Option<&Manifest>) -> Result<Capture, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let last = self.ledger.status().await?.finalized;
            let ledger = self.image(Group::Ledger, earlier).await?;
            let sequencers = self.image(Group::Sequencers, earlier).await?;
            let status = self.ledger.status().await?;
            if status.finalized != last {
                continue;
            }
            // A backup is no node, so it must not hold the level down.
            let format_level = self.ledger.exchange_format_levels(u32::MAX).await?;
            let moment = Moment {
                unix_seconds,
                final_height: last.height,
                final_hash: last.hash().0,
                final_batches: last.rollup.batches,
            };
            let (charter, groups) = (status.charter, [ledger, sequencers]);
            return Ok(Capture { charter, format_level, moment, groups });
        }
        Err(Error::TooSlow)
    }

    pub(crate) async fn has_final_block(&self, moment: &Moment) -> Result<bool, Error> {
        let header = self.ledger.header(moment.final_height).await?;
        Ok(moment.final_height == 0 || header.is_some_and(|it| it.hash().0 == moment.final_hash))
    }

    /// Whether the ledger, a builder or a gateway has shown them that their log has gone back.
    pub(crate) async fn are_sequencers_behind(&self) -> Result<bool, Error> {
        let status = self.sequencers.status().await?;
        if !status.leader {
            return Err(Error::NoReplica("sequencer", "none leads".into()));
        }
        Ok(matches!(
            status.refusing,
            Some(Refusal::Unavailable { cause: Unavailable::BehindLedger, .. })
        ))
    }

    /// It stays with one member while it can, as each has snapshots of its own.
    async fn image(&mut self, group: Group, earlier: Option<&Manifest>) -> Result<Taken, Error> {
        let earlier = earlier.map(|manifest| &manifest.groups[group as usize].image);
        let (members, mut cause) = (&mut self.members[group as usize], String::new());
        for _ in 0..members.len() {
            match members[0].image(earlier).await {
                Ok((image, is_sequel)) => return Ok(Taken { image, is_sequel }),
                Err(status) => cause = status.message().into(),
            }
            members.rotate_left(1);
        }
        Err(Error::NoReplica(["ledger replica", "sequencer"][group as usize], cause))
    }
}

/// A leader's disk and links have the most to do already.
async fn followers_first(urls: &[NodeUrl], admin: &Identity) -> Result<Vec<ImageSource>, Error> {
    let rank = async |url| match status_of(url, admin).await {
        Ok(status) => (u8::from(status.leadership.leading.is_some()), url),
        Err(_) => (2, url),
    };
    let mut ranked = join_all(urls.iter().map(rank)).await;
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, url)| Ok(ImageSource::new(url, admin)?)).collect()
}
