//! What a quoter remembers of its calls, so that none with one id takes effect twice.

use std::collections::HashMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{BATCH_ITEMS_MAX, OrderId};
use veil_protocol::hash_of;

use super::{Requote, Requoted};
use crate::vault::Log;
use crate::{Error, RequestId, Vault, VaultError};

/// At least this many of the latest calls are remembered, and at most twice as many.
const CALLS_KEPT: usize = if cfg!(test) { 2 } else { 100_000 };

/// A call's place in the log. Its orders' ids count up from it, so the exchange too can tell a repeat.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct CallKey(u64);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Progress {
    /// For each change, the order that stood under its name.
    Begun(Vec<Option<OrderId>>),
    Ended {
        results: Vec<Requoted>,
        fee: u64,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    key: CallKey,
    terms: [u8; 16],
    progress: Progress,
}

pub(super) struct Calls {
    log: Log,
    /// Keeps two directories of one phrase from giving equal ids to their orders.
    salt: [u8; 16],
    /// Those of the log's older file, and of its newer one.
    kept: [HashMap<CallKey, Record>; 2],
}

/// A call's id and terms, as the log knows them.
#[derive(Clone, Copy)]
pub(super) struct Call {
    key: CallKey,
    terms: [u8; 16],
}

impl Call {
    /// The id of the order that change number `index` places, if it places one.
    pub fn order(&self, index: usize) -> OrderId {
        OrderId(self.key.0 + index as u64)
    }
}

impl CallKey {
    fn of(order: OrderId) -> Self {
        Self(order.0 - order.0 % BATCH_ITEMS_MAX as u64)
    }
}

impl Calls {
    pub fn open(vault: &Vault, name: &str) -> Result<Self, VaultError> {
        let (log, records) = vault.log::<Record>(name)?;
        let kept = records.map(|records| records.into_iter().map(|it| (it.key, it)).collect());
        Ok(Self { log, salt: vault.identity(), kept })
    }

    pub fn identify(&self, id: &RequestId, changes: &[Requote]) -> Call {
        let key = hash_of("veil/quote-call", &(self.salt, id));
        let key = OrderId(u64::from_le_bytes(*key.first_chunk().expect("a hash is longer")));
        let terms = hash_of("veil/quote-terms", &(id, changes));
        Call { key: CallKey::of(key), terms: *terms.first_chunk().expect("a hash is longer") }
    }

    /// How far an earlier call with the same id came.
    pub fn earlier(&self, call: &Call) -> Result<Option<Progress>, Error> {
        match self.kept.iter().rev().find_map(|kept| kept.get(&call.key)) {
            Some(record) if record.terms != call.terms => Err(Error::OtherTerms),
            found => Ok(found.map(|record| record.progress.clone())),
        }
    }

    pub fn note(&mut self, &Call { key, terms }: &Call, progress: Progress) -> io::Result<()> {
        if self.kept[1].len() >= CALLS_KEPT && !self.kept[1].contains_key(&key) {
            self.log.turn_over()?;
            self.kept.swap(0, 1);
            let forgotten = std::mem::take(&mut self.kept[1]);
            // Freeing them all would hold up every call.
            rayon::spawn(move || drop(forgotten));
        }
        let record = Record { key, terms, progress };
        self.log.append(&record)?;
        self.kept[1].insert(key, record);
        Ok(())
    }

    pub fn sync(&self) -> impl Future<Output = io::Result<()>> + use<> {
        self.log.sync()
    }

    /// Whether a call has placed `order`, or was to.
    pub fn has_made(&self, order: OrderId) -> bool {
        self.kept.iter().any(|kept| kept.contains_key(&CallKey::of(order)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_calls_outlive_the_desk_and_bind_their_terms() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let mut calls = Calls::open(&vault, "quotes").unwrap();
        let call = |calls: &Calls, id: u8, name: &str| {
            calls.identify(
                &id.to_string().parse().unwrap(),
                &[Requote { name: name.into(), quote: None }],
            )
        };
        for id in 0..5 {
            let call = call(&calls, id, "bid");
            calls.note(&call, Progress::Begun(vec![None])).unwrap();
            calls.note(&call, Progress::Ended { results: Vec::new(), fee: id.into() }).unwrap();
        }

        let calls = Calls::open(&vault, "quotes").unwrap();
        let fee = |id| match calls.earlier(&call(&calls, id, "bid")).unwrap()? {
            Progress::Ended { fee, .. } => Some(fee),
            Progress::Begun(_) => panic!("it had ended"),
        };
        assert_eq!([0, 1, 2, 3, 4].map(fee), [None, None, Some(2), Some(3), Some(4)]);
        assert!(matches!(calls.earlier(&call(&calls, 4, "ask")), Err(Error::OtherTerms)));
        assert!(calls.has_made(call(&calls, 4, "bid").order(BATCH_ITEMS_MAX - 1)));
    }
}
