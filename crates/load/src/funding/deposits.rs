//! Signs every trader's faucet and deposit transactions.

use rayon::prelude::*;
use veil_chain::{Call, NewNote, Refusal, Transaction};
use veil_protocol::{Asset, Balances, Height, SLOTS, Seed};
use veil_wallet::planner::deposit_layout;
use veil_wallet::{OwnedNote, Phrase, Purse, Rollup};

use crate::tokens::Tokens;
use crate::workload::Funding;

/// So many fit in the smallest post that the ledger can be limited to.
const NOTES_PER_TRANSACTION: usize = 32;

/// Fee tokens for the inbox's price, which rises with its length. Enough with 25 million notes waiting.
const INBOX_ALLOWANCE_PER_NOTE: u64 = 100_000;

type Funds = Vec<(Asset, u64)>;

/// What the traders are to deposit, and the notes that they then hold.
pub(crate) struct Deposits {
    seeds: Vec<Seed>,
    /// Those that are not known to be final. Each trader's are together.
    open: Vec<Deposit>,
    made: Vec<Deposit>,
}

/// One call to the faucet, and the deposit of its funds.
struct Deposit {
    trader: usize,
    layout: Vec<Funds>,
    /// They depend on the nonce with which it was last signed.
    notes: Vec<OwnedNote>,
}

impl Deposits {
    pub fn new(tokens: &Tokens, phrases: &[Phrase], funding: &[Funding], fee_tokens: u64) -> Self {
        let mut funds = vec![vec![(Asset::FEE, fee_tokens)]; phrases.len()];
        for row in funding {
            funds[row.trader as usize].push((tokens.asset(row.token), row.amount));
        }
        Self::of(phrases.par_iter().map(Phrase::seed).collect(), funds)
    }

    fn of(seeds: Vec<Seed>, funds: Vec<Funds>) -> Self {
        let open = funds.into_par_iter().enumerate().flat_map_iter(|(trader, funds)| {
            let layout: Vec<_> =
                rounds(funds).iter().flat_map(|round| deposit_layout(round, SLOTS)).collect();
            let deposit =
                |layout: &[Funds]| Deposit { trader, layout: layout.into(), notes: Vec::new() };
            Vec::from_iter(layout.chunks(NOTES_PER_TRANSACTION).map(deposit))
        });
        Self { seeds, open: open.collect(), made: Vec::new() }
    }

    pub fn are_made(&self) -> bool {
        self.open.is_empty()
    }

    /// Two transactions for each open deposit. The phrases are new, and only a floor displaces a
    /// transaction, so each account goes on from the `first_nonce` of all new ones.
    pub fn sign(&mut self, rollup: &Rollup, first_nonce: u64) -> Vec<Transaction> {
        let by_trader = self.open.par_chunk_by_mut(|a, b| a.trader == b.trader);
        let signed = by_trader.flat_map_iter(|deposits| {
            let seed = &self.seeds[deposits[0].trader];
            let numbered = deposits.iter_mut().zip((first_nonce..).step_by(2));
            numbered.flat_map(move |(deposit, nonce)| deposit.sign(rollup, seed, nonce))
        });
        signed.collect()
    }

    /// Takes the outcomes of what was last signed. The deposits that a floor has displaced stay open.
    pub fn take(&mut self, outcomes: &[Result<Height, Refusal>]) -> Result<(), Refusal> {
        for (deposit, both) in std::mem::take(&mut self.open).into_iter().zip(outcomes.chunks(2)) {
            match both.iter().find_map(|outcome| outcome.as_ref().err()) {
                None => self.made.push(deposit),
                Some(refusal) if refusal.is_lasting() => return Err(refusal.clone()),
                Some(_) => self.open.push(deposit),
            }
        }
        Ok(())
    }

    /// Each trader's notes from the deposits that were made.
    pub fn into_purses(self) -> Vec<Purse> {
        let mut notes = Vec::from_iter(self.seeds.iter().map(|_| Vec::new()));
        self.made.into_iter().for_each(|deposit| notes[deposit.trader].extend(deposit.notes));
        self.seeds.into_par_iter().zip(notes).map(|(seed, notes)| Purse::new(seed, notes)).collect()
    }
}

impl Deposit {
    fn sign(&mut self, rollup: &Rollup, seed: &Seed, nonce: u64) -> [Transaction; 2] {
        let key = seed.account_key();
        let mut minted = self.layout.concat();
        minted.push((Asset::FEE, INBOX_ALLOWANCE_PER_NOTE * self.layout.len() as u64));
        self.notes = Vec::from_iter(self.layout.iter().zip(0..).map(|(funds, index)| {
            OwnedNote::to_deposit(seed, rollup, (&key.public(), nonce + 1, index), balances(funds))
        }));
        let deposited = self
            .notes
            .iter()
            .map(|note| NewNote { lock: note.keys.lock(), balances: note.balances });
        [(nonce, Call::Faucet(minted)), (nonce + 1, Call::Deposit(deposited.collect()))]
            .map(|(nonce, call)| Transaction::sign(&key, rollup.chain(), nonce, call))
    }
}

/// Adds up repeats of an asset. What would pass 2^64 - 1 goes into a further list.
fn rounds(funds: Funds) -> Vec<Funds> {
    let mut rounds: Vec<Funds> = Vec::new();
    'funds: for (asset, amount) in funds {
        for round in &mut rounds {
            match round.iter_mut().find(|(held, _)| *held == asset) {
                Some((_, total)) if total.checked_add(amount).is_none() => continue,
                Some((_, total)) => *total += amount,
                None => round.push((asset, amount)),
            }
            continue 'funds;
        }
        rounds.push(vec![(asset, amount)]);
    }
    rounds
}

fn balances(funds: &[(Asset, u64)]) -> Balances {
    let (fees, others) = match funds {
        [(Asset::FEE, fees), others @ ..] => (*fees, others),
        others => (0, others),
    };
    Balances::of(fees, others).expect("the layout fits a note")
}

#[cfg(test)]
mod tests {
    use veil_chain::Limits;

    use super::*;

    #[test]
    fn a_wide_trader_deposits_everything_once_in_the_smallest_posts_through_a_floor() {
        let mut funds: Funds = (0..=1000).map(|asset| (Asset(asset), 5)).collect();
        funds.extend([(Asset(1), 5), (Asset(2), u64::MAX), (Asset(2), u64::MAX)]);
        let rollup = Rollup::new(veil_testkit::chain::genesis());
        let mut deposits = Deposits::of(vec![Seed::from_entropy(&[1])], vec![funds]);
        let transactions = deposits.sign(&rollup, 0);
        assert!(transactions.iter().all(|sent| sent.size() <= Limits::POST_BYTES.0.into()));

        // A floor falls between the second call to the faucet and its deposit.
        let outcome =
            |at| if at < 3 { Ok(1) } else { Err(Refusal::NonceUsed { expected: 1 << 40 }) };
        deposits.take(&Vec::from_iter((0..transactions.len()).map(outcome))).unwrap();
        let again = deposits.sign(&rollup, 1 << 40);
        assert_eq!(again.len(), transactions.len() - 2);
        deposits.take(&vec![Ok(2); again.len()]).unwrap();
        let totals = deposits.into_purses()[0].totals();
        assert_eq!(totals.len(), 1001);
        assert_eq!([0, 1, 2].map(|asset| totals[&Asset(asset)]), [5, 10, (2 << 64) + 3]);
    }
}
