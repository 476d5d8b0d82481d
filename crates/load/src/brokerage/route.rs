//! Where orders go, by the operator's signed listing, and what desks must know of the chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::select_ok;
use veil_api::gateways::Gateways;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_api::trading::{self, Member};
use veil_desk::{Chain, Stream};
use veil_market::{Directory, ExchangeId, Listing};
use veil_rpc::{AuthorityKey, NodeUrl};
use veil_wallet::Rollup;

use crate::Error;

/// The exchanges that orders go to.
#[derive(Clone, Debug)]
pub enum Venues {
    /// Each goes to its market's home.
    Homes,
    /// All go to this exchange.
    Named(ExchangeId),
    /// All go to the exchange that has these members, by just these addresses.
    At(Vec<NodeUrl>),
}

pub struct Route {
    pub(super) gateways: Gateways,
    pub(super) rollup: Arc<Rollup>,
    ledger: LedgerClient,
    authority: AuthorityKey,
    status: LedgerStatus,
    listing: Listing,
    only: Option<ExchangeId>,
    pinned: Vec<NodeUrl>,
}

impl Route {
    /// Fails unless each of the `venues` has a leader. `authority` is that of the cluster's URLs.
    pub async fn find(
        ledger: LedgerClient,
        gateways: Gateways,
        authority: AuthorityKey,
        venues: Venues,
    ) -> Result<Self, Error> {
        let rollup = Arc::new(Rollup::fetch(&ledger).await?);
        let status = ledger.status().await?;
        let listing = listing(&gateways, &status).await?;
        let (only, pinned) = match venues {
            Venues::Homes => (None, Vec::new()),
            Venues::Named(exchange) => (Some(exchange), Vec::new()),
            Venues::At(urls) => (Some(exchange_at(&urls, &listing.directory).await?), urls),
        };
        let route = Self { gateways, rollup, ledger, authority, status, listing, only, pinned };
        if route.exchanges().is_empty() {
            return Err(Error::NoExchange("the operator lists none".into()));
        }
        for exchange in route.exchanges() {
            trading::prices(&route.members_of(exchange)).await.map_err(unreachable)?;
        }
        Ok(route)
    }

    /// Each desk has a copy, so the directory is cut down to the markets' homes.
    pub(super) fn chain(&self) -> Chain {
        let listed = &self.listing.directory;
        let directory = match self.only {
            Some(exchange) => Directory { spread: vec![exchange], ..Directory::default() },
            None => Directory { exchanges: BTreeMap::new(), ..listed.clone() },
        };
        Chain {
            height_max: None,
            charter: self.status.charter.clone(),
            height: self.status.finalized.height,
            settled: self.status.finalized.rollup.clone(),
            block_time: self.rollup.genesis().block_time(),
            directory,
            exchanges: self.exchanges(),
            rules: self.listing.rules.clone(),
            decimals: self.rollup.tokens().iter().map(|token| token.decimals).collect(),
            move_key: Some(self.listing.move_key),
        }
    }

    pub(super) fn members(&self) -> impl Iterator<Item = (Stream, Member)> {
        self.exchanges().into_iter().flat_map(|exchange| {
            let streams = (0..).map(move |member| Stream { exchange, member });
            streams.zip(self.members_of(exchange))
        })
    }

    /// Reads the ledger and the listing again. It keeps what it cannot read.
    pub(super) async fn refresh(&mut self) {
        if let Ok(status) = self.ledger.status().await {
            self.rollup.follow(&status);
            self.status = status;
        }
        if let Ok(listing) = listing(&self.gateways, &self.status).await {
            self.listing = listing;
        }
    }

    fn exchanges(&self) -> Vec<ExchangeId> {
        let all = || self.listing.directory.exchanges.keys().copied().collect();
        self.only.map_or_else(all, |exchange| vec![exchange])
    }

    fn members_of(&self, exchange: ExchangeId) -> Vec<Member> {
        let directory = &self.listing.directory;
        if self.pinned.is_empty() {
            return Member::all(directory, exchange, self.authority);
        }
        self.pinned.iter().map(|url| Member::at(url.clone(), directory, exchange)).collect()
    }
}

async fn listing(gateways: &Gateways, status: &LedgerStatus) -> Result<Listing, Error> {
    let signed = gateways.any().listing().await.map_err(unreachable)?;
    let key = status.charter.receipt_key_at(signed.listing.moment.height);
    match signed.is_signed(status.charter.chain(), &key) {
        true => Ok(signed.listing),
        false => Err(Error::NoExchange("the operator has not signed their listing".into())),
    }
}

async fn exchange_at(urls: &[NodeUrl], directory: &Directory) -> Result<ExchangeId, Error> {
    let names = Vec::from_iter(urls.iter().map(|url| trading::member_name(url).boxed()));
    let (name, _) = select_ok(names).await.map_err(unreachable)?;
    let unlisted = || Error::NoExchange(format!("the operator does not list {name}"));
    directory.exchange_of(&name).ok_or_else(unlisted)
}

fn unreachable(status: tonic::Status) -> Error {
    Error::NoExchange(status.message().into())
}
