//! Signs every trader's faucet and deposit transactions.

use rayon::prelude::*;
use veil_chain::{Call, NewNote, Transaction};
use veil_protocol::{Asset, Balances, Note, SLOTS, Seed};
use veil_wallet::planner::deposit_layout;
use veil_wallet::{OwnedNote, Phrase, Purse, Rollup};

use crate::tokens::Tokens;
use crate::workload::Funding;

/// So many fit in the smallest post that the ledger can be limited to.
const NOTES_PER_TRANSACTION: usize = 32;

/// Fee tokens for the inbox's price, which rises with its length. Enough with 25 million notes waiting.
const INBOX_ALLOWANCE_PER_NOTE: u64 = 100_000;

type Funds = Vec<(Asset, u64)>;

/// What to send to the ledger, and what the traders hold once it is taken in.
pub(crate) struct Deposits {
    /// Each account's are in the order of their nonces.
    pub transactions: Vec<Transaction>,
    pub notes: Vec<Note>,
    pub purses: Vec<Purse>,
}

impl Deposits {
    /// The phrases are new, so their accounts start at the `first_nonce` of all new ones.
    pub fn sign(
        rollup: &Rollup,
        tokens: &Tokens,
        phrases: &[Phrase],
        funding: &[Funding],
        fee_tokens: u64,
        first_nonce: u64,
    ) -> Self {
        let mut funds = vec![vec![(Asset::FEE, fee_tokens)]; phrases.len()];
        for row in funding {
            funds[row.trader as usize].push((tokens.asset(row.token), row.amount));
        }
        let (transactions, purses): (Vec<_>, Vec<_>) = (phrases.par_iter().zip(funds))
            .map(|(phrase, funds)| sign_one(rollup, phrase.seed(), funds, first_nonce))
            .unzip();
        let notes = purses.par_iter().flat_map_iter(Purse::notes);
        let notes = notes.map(|owned| owned.note()).collect();
        Self { transactions: transactions.into_iter().flatten().collect(), notes, purses }
    }
}

fn sign_one(
    rollup: &Rollup,
    seed: Seed,
    funds: Funds,
    first_nonce: u64,
) -> (Vec<Transaction>, Purse) {
    let key = seed.account_key();
    let layout: Vec<_> =
        rounds(funds).iter().flat_map(|round| deposit_layout(round, SLOTS)).collect();
    let (mut transactions, mut notes) = (Vec::new(), Vec::new());
    for (chunk, nonce) in layout.chunks(NOTES_PER_TRANSACTION).zip((first_nonce..).step_by(2)) {
        let mut minted = chunk.concat();
        minted.push((Asset::FEE, INBOX_ALLOWANCE_PER_NOTE * chunk.len() as u64));
        let deposited = chunk.iter().zip(0..).map(|(funds, index)| {
            let note = OwnedNote::to_deposit(
                &seed,
                rollup,
                (&key.public(), nonce + 1, index),
                balances(funds),
            );
            let deposited = NewNote { lock: note.keys.lock(), balances: note.balances };
            notes.push(note);
            deposited
        });
        transactions.push(Transaction::sign(&key, rollup.chain(), nonce, Call::Faucet(minted)));
        transactions.push(Transaction::sign(
            &key,
            rollup.chain(),
            nonce + 1,
            Call::Deposit(deposited.collect()),
        ));
    }
    (transactions, Purse::new(seed, notes))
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
    fn a_wide_trader_deposits_everything_in_the_smallest_posts() {
        let mut funds: Funds = (0..=1000).map(|asset| (Asset(asset), 5)).collect();
        funds.extend([(Asset(1), 5), (Asset(2), u64::MAX), (Asset(2), u64::MAX)]);
        let (transactions, purse) = sign_one(
            &Rollup::new(veil_testkit::chain::genesis()),
            Seed::from_entropy(&[1]),
            funds,
            0,
        );
        assert!(transactions.iter().all(|sent| sent.size() <= Limits::POST_BYTES.0.into()));
        let totals = purse.totals();
        assert_eq!(totals.len(), 1001);
        assert_eq!([0, 1, 2].map(|asset| totals[&Asset(asset)]), [5, 10, (2 << 64) + 3]);
    }
}
