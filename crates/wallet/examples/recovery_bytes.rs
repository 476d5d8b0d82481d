//! Compares what leaner scans and openly fetched batches would download to recover some owners.
//!
//!     cargo run --release -p veil-wallet --example recovery_bytes -- LEDGER_URL PHRASE...

use std::collections::HashMap;
use std::error::Error;

use futures::TryStreamExt;
use veil_api::ledger::{Filter, LedgerClient, ScanBatch};
use veil_protocol::{Balances, ChainId, Change, Ciphertext, Nullifier, PublicKey, Salt, Seed};
use veil_wallet::{Checkpoint, OwnedNote, Phrase, Rollup, Scanner, totals};

/// Enough to keep strangers' legs from being tried, as decrypting checks 41 bits more.
type Prefix = [u8; 5];

/// A leg with no commitment, and perhaps only the start of its key.
struct LeanLeg {
    prefix: Prefix,
    key: Option<PublicKey>,
    salt: Salt,
    ciphertext: Ciphertext,
}

/// Recovers one owner from legs of which the first `cut` of each action lack their whole keys.
struct LeanScanner {
    seed: Seed,
    chain: ChainId,
    cut: usize,
    notes: HashMap<Prefix, OwnedNote>,
    bytes: usize,
}

impl LeanScanner {
    fn scan(&mut self, batch: &ScanBatch) {
        let rest = ScanBatch { actions: Vec::new(), ..batch.clone() };
        self.bytes += borsh::object_length(&rest).expect("it is in memory");
        let account = self.seed.account_key().public();
        for deposit in batch.deposits.iter().filter(|deposit| deposit.account == account) {
            self.keep(OwnedNote::deposited(&self.seed, &self.chain, deposit));
        }
        for action in &batch.actions {
            let legs = Vec::from_iter(action.legs().iter().enumerate().map(|(nth, leg)| LeanLeg {
                prefix: prefix(&leg.key),
                key: (nth >= self.cut).then_some(leg.key),
                salt: leg.salt,
                ciphertext: leg.ciphertext,
            }));
            self.bytes += legs.iter().map(|leg| 36 + leg.key.map_or(5, |_| 32)).sum::<usize>();
            if legs.iter().any(|leg| self.notes.contains_key(&leg.prefix)) {
                legs.iter().for_each(|leg| _ = self.follow(leg));
            }
        }
    }

    fn follow(&mut self, leg: &LeanLeg) -> Option<()> {
        let input = self.notes.get(&leg.prefix);
        let (key, before) = match input {
            Some(note) => (note.key(), note.balances),
            None => (leg.key?, Balances::EMPTY),
        };
        let change =
            Change::decrypt(&leg.ciphertext, &self.seed.pad(&self.chain, &key, &leg.salt))?;
        let keys = self.seed.successor_keys(&self.chain, &key, &leg.salt);
        let balances = change.apply(&before).ok()?;
        self.notes.remove(&leg.prefix);
        self.keep(Some(OwnedNote { keys, origin: Nullifier::of_key(&key), balances }));
        Some(())
    }

    fn keep(&mut self, note: Option<OwnedNote>) {
        self.notes.extend(note.filter(|it| !it.is_empty()).map(|it| (prefix(&it.key()), it)));
    }
}

fn prefix(key: &PublicKey) -> Prefix {
    key.0.as_chunks().0[0]
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let ledger = LedgerClient::new(&[arguments.next().ok_or("give a URL")?.parse()?], None)?;
    let rollup = Rollup::fetch(&ledger).await?;
    for phrase in arguments {
        let (seed, chain) = (phrase.parse::<Phrase>()?.seed(), *rollup.chain());
        let start = Checkpoint::at(&rollup.genesis().state);
        let mut whole = Scanner::new(&rollup, vec![seed.clone()], start);
        let mut lean = [0, 1, 2].map(|cut| LeanScanner {
            seed: seed.clone(),
            chain,
            cut,
            notes: HashMap::new(),
            bytes: 0,
        });
        let (mut scanned, mut filters, mut own, mut own_batches, mut events) = (0, 0, 0, 0, 0);
        let mut batches = ledger.scan(0);
        while let Some(batch) = batches.try_next().await? {
            let (bytes, before) = (borsh::object_length(&batch)?, events);
            whole.scan(&batch, |_, _| events += 1);
            lean.iter_mut().for_each(|lean| lean.scan(&batch));
            scanned += bytes;
            filters += borsh::object_length(&Filter::new(&batch, bytes))?;
            (own, own_batches) =
                if events > before { (own + bytes, own_batches + 1) } else { (own, own_batches) };
        }
        println!("{events} events in {own_batches} of {} batches", whole.cursor().batch);
        println!("  whole batches: {scanned} B");
        let truth = totals(whole.notes().map(|found| &found.note));
        for lean in lean {
            let is_right = totals(lean.notes.values()) == truth;
            println!(
                "  lean, {} keys of an action cut: {} B, right: {is_right}",
                lean.cut, lean.bytes
            );
        }
        println!("  filters, and own batches in the open: {} B", filters + own);
    }
    Ok(())
}
