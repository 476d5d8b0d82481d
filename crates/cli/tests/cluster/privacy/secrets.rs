//! Works out from the owners' phrases and the ledger what must stay hidden, and from whom.

use std::collections::HashSet;

use futures::TryStreamExt;
use veil_api::ledger::ScanBatch;
use veil_desk::trader_key;
use veil_protocol::{Balances, ChainId, KeyKind, NoteKeys, Nullifier, Seed};
use veil_wallet::{Activity, Checkpoint, Phrase, Rollup, Scanner};

use super::needles::Needles;
use crate::harness::Cluster;

#[derive(Default)]
pub struct Secrets {
    /// May show nowhere.
    pub private: Needles,
    /// Accounts and the contents of deposits, withdrawals and exits: for the ledger's records only.
    pub bridged: Needles,
    /// Every posted batch, with its withdrawals left out.
    pub batches: Vec<u8>,
    /// The private amounts that the owners' own scans found.
    pub amounts: HashSet<u64>,
}

impl Secrets {
    pub async fn of(cluster: &Cluster, phrases: &[String]) -> Self {
        let ledger = cluster.ledger();
        let rollup = Rollup::new(ledger.genesis().await.unwrap());
        let seeds = Vec::from_iter(phrases.iter().map(|it| it.parse::<Phrase>().unwrap().seed()));
        let batches: Vec<_> = ledger.scan(0).try_collect().await.unwrap();
        let mut secrets = Self::default();
        for (phrase, seed) in phrases.iter().zip(&seeds) {
            secrets.add_owner(phrase, seed);
            secrets.private.key("a trader's key", &trader_key(seed, rollup.chain()).public().0);
            secrets.add_notes(rollup.chain(), seed, &batches);
        }
        secrets.add_amounts(&rollup, seeds, &batches);
        for batch in &batches {
            let mut posted = ledger.batch(batch.number).await.unwrap().unwrap().batch;
            let actions = std::mem::take(&mut posted.batch.actions);
            let legs = Vec::from_iter(actions.iter().map(|action| action.legs()));
            secrets.batches.extend(borsh::to_vec(&(posted, legs)).unwrap());
        }
        secrets
    }

    fn add_owner(&mut self, phrase: &str, seed: &Seed) {
        self.private.text("a phrase", &phrase[..40]);
        self.private.key("a seed", &borsh::to_vec(seed).unwrap());
        let account = seed.account_key().public();
        self.bridged.key("an account", &account.0);
        self.bridged.text("an account", &veil_protocol::Address(account).to_string()[..24]);
    }

    /// Derives keys for everyone's deposits and legs. Those that were never used are never found.
    fn add_notes(&mut self, chain: &ChainId, seed: &Seed, batches: &[ScanBatch]) {
        let exits = batches.iter().flat_map(|batch| &batch.exits);
        let opened: HashSet<_> = exits.map(|(exit, _)| exit.nullifier).collect();
        let mut add = |keys: NoteKeys, origin, deposited| {
            let head = keys.head(origin);
            self.private.key("a note's key material", &*keys.material());
            self.private.elements("a note's id", &head.id());
            let locks = if deposited { &mut self.bridged } else { &mut self.private };
            locks.elements("a note's lock", &keys.lock().0);
            let exited = opened.contains(&head.nullifier());
            let secrets = if exited { &mut self.bridged } else { &mut self.private };
            secrets.elements("a note's secret", &head.secret.0);
        };
        for deposit in batches.iter().flat_map(|batch| &batch.deposits) {
            for kind in [KeyKind::Ed25519, KeyKind::Schnorr] {
                add(seed.deposit_keys(chain, kind, &deposit.origin), deposit.origin, true);
            }
        }
        let legs = || batches.iter().flat_map(ScanBatch::legs);
        for leg in legs() {
            let origin = Nullifier::of_key(&leg.key);
            seed.possible_successors(chain, &leg.key, &leg.salt)
                .for_each(|keys| add(keys, origin, false));
        }
        legs().for_each(|leg| {
            self.private.elements("a pad", &seed.pad(chain, &leg.key, &leg.salt).0)
        });
    }

    fn add_amounts(&mut self, rollup: &Rollup, seeds: Vec<Seed>, batches: &[ScanBatch]) {
        let held = |balances: Balances| balances.slots().map(|slot| slot.amount);
        let mut scanner = Scanner::new(rollup, seeds, Checkpoint::at(&rollup.genesis().state));
        let (mut all, mut bridged) = (HashSet::new(), HashSet::new());
        for batch in batches {
            scanner.scan(batch, |_, event| match event.activity {
                Activity::Deposit(note) | Activity::Exit(note) => bridged.extend(held(note)),
                Activity::Withdrawal(withdrawal) => bridged.extend([withdrawal.amount]),
                Activity::Trade(swap) => all.extend([swap.give.amount, swap.get.amount]),
                Activity::Paid(paid) | Activity::Received(paid, _) => all.extend([paid.amount]),
                Activity::Move | Activity::Foreign(_) => {}
            });
            all.extend(scanner.notes().flat_map(|found| held(found.note.balances)));
        }
        self.amounts = &all - &bridged;
        self.amounts.iter().for_each(|&amount| self.private.amount("the private amount", amount));
        bridged.into_iter().for_each(|amount| self.bridged.amount("the bridged amount", amount));
    }
}
