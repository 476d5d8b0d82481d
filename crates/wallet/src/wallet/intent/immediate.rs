//! The requests that a quoter has carried out by itself. Like all others they are kept for ever, but
//! they come too fast for a file each.
//!
//! The quoter adds to this log and then looks for the request's own file, and a command writes that
//! file and then reads this log. So if both have one id at once, at least one of them finds out.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, PublicKey, Salt, hash_of};

use super::{Cost, OrderRequest, RequestId, SavedRefusal};
use crate::vault::Log;
use crate::wallet::orders::{Order, Tracked};
use crate::{Vault, VaultError};

const PREFIX: &str = "immediate-";
/// A command with an id reads the file that grows, which this many keep to tens of milliseconds.
const FILE_ENTRIES: usize = if cfg!(test) { 2 } else { 1 << 14 };

/// An order that is about to be sent, or that needs renewing.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::wallet) struct Signing {
    pub request: OrderRequest,
    pub order: Tracked,
    /// Those of its first link.
    pub key: PublicKey,
    pub salt: Salt,
    /// No earlier batch can hold a fill of it.
    pub batch: u64,
    pub cost: Cost,
}

pub(in crate::wallet) type Conclusion = Result<Order, SavedRefusal>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(in crate::wallet) enum Fact {
    Signed(Box<Signing>),
    Concluded(Conclusion),
}

type Entry = (RequestId, Fact);

/// Each full file is put away beside a list of its ids' digests, so a look-up need not open it.
pub(in crate::wallet) struct Immediates<'a> {
    vault: &'a Vault,
    name: String,
}

/// The quoter's end of the log.
pub(in crate::wallet) struct Writer {
    vault: Vault,
    chain: ChainId,
    log: Log,
    files: u64,
    /// One for each entry of the file that grows.
    newest: Vec<u64>,
    all: BTreeSet<u64>,
}

/// Whether a quoter has ever carried out a request in `dir`.
pub(super) fn has_any(dir: &Path) -> bool {
    let names = super::claim::names(dir, PREFIX).unwrap_or_default();
    names.iter().any(|name| dir.join(name).metadata().is_ok_and(|file| file.len() > 0))
}

impl<'a> Immediates<'a> {
    pub fn of(vault: &'a Vault, chain: &ChainId) -> Self {
        Self { vault, name: format!("{PREFIX}{}", hex::encode(&chain.0[..8])) }
    }

    /// What the quoter did for `id`, if anything.
    pub fn find(
        &self,
        id: &RequestId,
    ) -> Result<Option<(Signing, Option<Conclusion>)>, VaultError> {
        // This one first, as it may be put away meanwhile.
        let (newest, mut entries) = (self.vault.read_log::<Entry>(&self.name)?, Vec::new());
        for file in 0..self.files() {
            if self.digests(file)?.contains(&digest(id)) {
                entries.extend(self.vault.read_log::<Entry>(&self.file(file))?);
            }
        }
        let (mut signing, mut conclusion) = (None, None);
        for (_, fact) in entries.into_iter().chain(newest).filter(|(its, _)| its == id) {
            match fact {
                Fact::Signed(it) => signing = Some(*it),
                Fact::Concluded(it) => conclusion = Some(it),
            }
        }
        Ok(signing.map(|signing| (signing, conclusion)))
    }

    /// Shows `seen` the orders of all but the first `skipped` entries. Returns how many entries there are.
    pub fn each_after(
        &self,
        skipped: u64,
        mut seen: impl FnMut(Signing),
    ) -> Result<u64, VaultError> {
        let (first, files) = (skipped / FILE_ENTRIES as u64, self.files());
        let mut count = first.min(files) * FILE_ENTRIES as u64;
        for file in (first..files).map(|file| self.file(file)).chain([self.name.clone()]) {
            for (_, fact) in self.vault.read_log::<Entry>(&file)? {
                count += 1;
                match fact {
                    Fact::Signed(signing) if count > skipped => seen(*signing),
                    _ => {}
                }
            }
        }
        Ok(count)
    }

    fn files(&self) -> u64 {
        (0..).take_while(|file| self.vault.dir().join(self.file(*file)).exists()).count() as u64
    }

    fn file(&self, number: u64) -> String {
        format!("{}-{number}", self.name)
    }

    fn digests_file(&self, number: u64) -> String {
        format!("{}-ids", self.file(number))
    }

    fn digests(&self, number: u64) -> Result<Vec<u64>, VaultError> {
        self.vault.require(&self.digests_file(number))
    }
}

impl Writer {
    pub fn open(vault: &Vault, chain: ChainId) -> Result<Self, VaultError> {
        let stored = Immediates::of(vault, &chain);
        let (log, [_, newest]) = vault.log::<Entry>(&stored.name)?;
        let (files, newest) =
            (stored.files(), Vec::from_iter(newest.iter().map(|it| digest(&it.0))));
        let mut all = newest.clone();
        for file in 0..files {
            all.extend(stored.digests(file)?);
        }
        Ok(Self { vault: vault.share(), chain, log, files, newest, all: all.into_iter().collect() })
    }

    /// Whether the log may have `id`.
    pub fn may_have(&self, id: &RequestId) -> bool {
        self.all.contains(&digest(id))
    }

    /// Other processes see it once it is [saved](Self::saved).
    pub fn add(&mut self, id: &RequestId, fact: Fact) -> Result<(), VaultError> {
        if self.newest.len() == FILE_ENTRIES {
            let stored = Immediates::of(&self.vault, &self.chain);
            let (vault, name) = (self.vault.share(), stored.digests_file(self.files));
            let digests = self.newest.clone();
            self.log
                .first_do(move || vault.save_unlocked(&name, &digests).map_err(io::Error::other))?;
            self.log.put_away(&stored.file(self.files))?;
            (self.files, self.newest) = (self.files + 1, Vec::new());
        }
        self.log.append(&(id, fact))?;
        self.newest.push(digest(id));
        self.all.insert(digest(id));
        Ok(())
    }

    /// Saved `durably`, the entries so far outlive the machine too.
    pub fn saved(&self, durably: bool) -> impl Future<Output = io::Result<()>> + use<> {
        self.log.confirm(durably)
    }
}

fn digest(id: &RequestId) -> u64 {
    u64::from_le_bytes(*hash_of("veil/request-id", id).first_chunk().expect("a hash is longer"))
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::{Kind, LimitOrder, Market, OrderId, Rate, Side};
    use veil_protocol::Asset;

    use super::*;
    use crate::wallet::orders::Venue;
    use crate::{Amount, Limit, OrderState};

    fn signing(size: u64) -> Signing {
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(1, 1).unwrap());
        let (side, kind, limit) = (Side::Sell, Kind::ImmediateOrCancel, Limit::Price(price));
        let terms = LimitOrder { market, side, size, price, kind, expiry: 0 };
        let size = Amount::Units(size);
        let request = OrderRequest { market, side, size, limit, kind, lifetime_ms: 0, fills: None };
        let order =
            Tracked::new(OrderId(0), terms, Venue { id: None, urls: Vec::new() }, OrderState::Sent);
        Signing {
            request,
            order,
            key: PublicKey([0; 32]),
            salt: Salt([0; 8]),
            batch: 0,
            cost: Cost::default(),
        }
    }

    #[test]
    fn every_request_is_found_again_whichever_file_it_went_into() {
        let dir = tempfile::tempdir().unwrap();
        let (vault, chain) =
            (Vault::create(dir.path(), "pass", "phrase").unwrap(), ChainId([1; 32]));
        let id = |number: u64| number.to_string().parse::<RequestId>().unwrap();
        let open = || Writer::open(&vault, chain).unwrap();
        drop(open());
        assert!(!has_any(dir.path()));
        for number in 1..=5 {
            open().add(&id(number), Fact::Signed(signing(number).into())).unwrap();
        }
        open().add(&id(1), Fact::Concluded(Ok(signing(1).order.shown()))).unwrap();

        let stored = Immediates::of(&vault, &chain);
        let found = |number| {
            let found = stored.find(&id(number)).unwrap();
            assert_eq!(open().may_have(&id(number)), found.is_some());
            found.map(|(signing, conclusion)| (signing.order.terms.size, conclusion.is_some()))
        };
        assert_eq!(
            [1, 4, 5, 6].map(found),
            [Some((1, true)), Some((4, false)), Some((5, false)), None]
        );
        open().add(&id(4), Fact::Signed(signing(6).into())).unwrap();
        assert_eq!(found(4), Some((6, false)));
        let mut sizes = Vec::new();
        let count = stored.each_after(3, |it| sizes.push(it.order.terms.size)).unwrap();
        assert_eq!((count, sizes, has_any(dir.path())), (7, vec![4, 5, 6], true));
    }
}
