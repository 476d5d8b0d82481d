//! Reads an export, as anyone could, and recovers the traders' funds from it alone.

use std::collections::HashMap;

use anyhow::Result;
use veil_api::ledger::ScanBatch;
use veil_chain::{Block, Call, ChainState, Verifier, export};
use veil_protocol::{AccountId, Genesis, Seed};
use veil_store::aged;
use veil_wallet::{Activity, Checkpoint, Rollup, Scanner, exit_key, payout_key};

use super::leaks::Secrets;
use super::{Batch, Chain, Leg, Owner, Parties, Settled};

struct Reading<'a> {
    chain: Chain,
    owners: &'a [(Owner, Seed)],
    /// Each owner's first and exit accounts, and the fresh ones that their withdrawals paid.
    accounts: HashMap<AccountId, Owner>,
    scanner: Scanner,
}

pub(super) fn read(
    genesis: &Genesis,
    blocks: impl Iterator<Item = Result<Block, export::Error>>,
    verifier: &Verifier,
    owners: &[(Owner, Seed)],
    secrets: &mut Secrets,
) -> Result<Chain> {
    let (mut state, mut reading) = (ChainState::genesis(genesis), Reading::new(genesis, owners));
    reading.chain.block_hashes.push(hex::encode(state.header().hash().0));
    for block in blocks {
        let block = block?;
        for piece in block.transactions.iter().filter_map(|transaction| transaction.piece()) {
            secrets.search_post(piece.batch, &piece.bytes);
        }
        match state.replay(&block, verifier) {
            Ok(effects) => {
                reading.add_block(&block);
                effects.settled.iter().for_each(|settled| reading.add_batch(settled));
            }
            Err(error) => {
                reading.chain.rejected = Some(format!("block {}: {error}", block.header.height));
                break;
            }
        }
    }
    Ok(reading.finish(&state))
}

impl<'a> Reading<'a> {
    fn new(genesis: &Genesis, owners: &'a [(Owner, Seed)]) -> Self {
        let aged_notes = (0..aged::OPENABLE).map_while(|at| aged::spent_note(&genesis.aged, at));
        let chain = Chain {
            genesis_root: genesis.state.root().0,
            aged_nullifiers: aged_notes.map(|(note, _)| note.head.nullifier().0).collect(),
            ..Chain::default()
        };
        let seeds = owners.iter().map(|(_, seed)| seed.clone()).collect();
        let accounts = owners.iter().flat_map(|(owner, seed)| {
            [seed.account_key(), exit_key(seed)].map(|key| (key.public(), *owner))
        });
        let scanner =
            Scanner::new(&Rollup::new(genesis.clone()), seeds, Checkpoint::at(&genesis.state));
        Self { chain, owners, accounts: accounts.collect(), scanner }
    }

    fn add_block(&mut self, block: &Block) {
        self.chain.block_hashes.push(hex::encode(block.header.hash().0));
        for transaction in &block.transactions {
            let Call::Deposit(notes) = transaction.call() else { continue };
            let owner = self.accounts.get(&transaction.sender()).copied();
            let paid = notes.iter().flat_map(|note| note.balances.held());
            self.chain.deposits.extend(paid.map(|slot| (owner, slot.asset.0, slot.amount)));
        }
    }

    fn add_batch(&mut self, veil_chain::Settled { statement, settlement }: &veil_chain::Settled) {
        let (batch, mut spenders) = (&statement.batch, HashMap::new());
        let payees = batch.actions.iter().filter_map(|action| {
            Some((action.legs().first()?.nullifier(), action.withdrawal()?.payee))
        });
        let payees: HashMap<_, _> = payees.collect();
        self.scanner.scan(&ScanBatch::new(batch, settlement, &statement.inbox), |at, event| {
            let parties = match event.activity {
                Activity::Deposit(_) => return,
                Activity::Move => Parties::Alone(self.owners[at].0),
                _ => Parties::Traders,
            };
            if let Some(&payee) = payees.get(&event.id) {
                let (owner, seed) = &self.owners[at];
                if payee == payout_key(seed, &event.id).public() {
                    self.accounts.insert(payee, *owner);
                }
            }
            spenders.insert(event.id.0, parties);
        });
        let mut positions = settlement.first_leg_position..;
        let actions = batch.actions.iter().map(|action| {
            let legs = action.legs().iter().zip(&mut positions).map(|(leg, position)| Leg {
                nullifier: leg.nullifier().0,
                commitment: leg.commitment.words(),
                position,
            });
            let legs: Vec<_> = legs.collect();
            let parties = legs.iter().find_map(|leg| spenders.get(&leg.nullifier).copied());
            let withdrawn = action.withdrawal().map(|paid| (paid.asset.0, paid.amount));
            Settled { legs, withdrawn, parties: parties.unwrap_or(Parties::Strangers) }
        });
        let paid_exits = statement.exits().filter(|(_, paid)| *paid);
        self.chain.batches.push(Batch {
            number: batch.number,
            parent_root: batch.parent.0,
            root: statement.next.root().0,
            included: settlement.included,
            exits: paid_exits.map(|(exit, _)| exit.nullifier.0).collect(),
            actions: actions.collect(),
        });
    }

    fn finish(mut self, state: &ChainState) -> Chain {
        for (id, &owner) in &self.accounts {
            let held =
                state.account(id).into_iter().flat_map(|account| account.holdings.as_slice());
            for &(asset, amount) in held {
                *self.chain.accounts.entry((owner, asset.0)).or_default() += amount as i128;
            }
        }
        for found in self.scanner.notes().filter(|it| !state.is_claimed(&it.note.nullifier())) {
            for slot in found.note.balances.held() {
                let holding = (self.owners[found.owner].0, slot.asset.0);
                *self.chain.recovered.entry(holding).or_default() += i128::from(slot.amount);
            }
        }
        self.chain
    }
}
