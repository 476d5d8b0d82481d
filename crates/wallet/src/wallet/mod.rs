//! A wallet on disk, and the commands that a person gives it.
//!
//! Only two things are stored as facts: what the final ledger showed, and the receipts that have not
//! settled yet. Every command works out the present from those, so nothing is ever rolled back.

mod account;
mod awaiting;
mod balance;
mod connection;
mod error;
mod exit;
mod flight;
mod history;
mod orders;
mod placing;
mod sync;
mod trading;
mod unreported;
mod withdraw;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::OrderId;
use veil_chain::Transaction;
use veil_protocol::{AccountId, Seed};

pub use self::awaiting::Awaiting;
pub use self::balance::Balance;
pub use self::connection::{Connection, Notice};
pub use self::error::{Error, Failure};
pub use self::exit::ExitRound;
use self::flight::{Flight, Receipted};
use self::history::History;
pub use self::history::{Entry, Status};
pub use self::orders::Cancelled;
use self::orders::Tracked;
pub use self::placing::{Limit, OrderRequest, Placed};
pub use self::trading::{Accepted, Paid};
pub use self::unreported::Unreported;
pub use self::withdraw::{WithdrawRequest, Withdrawn};
use crate::{Checkpoint, Offer, Phrase, Rollup, Scanner, Vault};

/// One owner's funds on one chain. It keeps its directory locked until it is dropped.
pub struct Wallet {
    connection: Connection,
    vault: Vault,
    seed: Seed,
    /// The notes according to the final ledger.
    settled: Scanner,
    state: State,
}

/// What is saved beside the scan's checkpoint, in one file, so that the two always agree.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct State {
    history: History,
    /// Actions with a receipt that the scan has not reached. Each comes after those it builds on.
    receipted: Vec<Receipted>,
    /// Actions that may have been sent, and have no answer yet.
    flight: Option<Flight>,
    /// Ledger transactions that are not final, in nonce order. A reorg may drop them.
    transactions: Vec<Transaction>,
    /// Offers whose notes are set aside.
    offers: Vec<Offer>,
    /// Orders that an exchange could still fill. The notes of the open ones are set aside.
    orders: Vec<Tracked>,
    /// The hash and id of an order whose command has not finished. It tells a repeat from a new one.
    placing: Option<([u8; 32], OrderId)>,
}

impl Wallet {
    /// Loads what `vault` knows of the chain behind `connection`.
    pub async fn open(vault: Vault, connection: Connection) -> Result<Self, Error> {
        let seed = vault.phrase().parse::<Phrase>()?.seed();
        let (checkpoint, state) = match vault.load(&state_file(&connection.rollup))? {
            Some(saved) => saved,
            None => (first_checkpoint(&connection, &seed).await?, State::default()),
        };
        let settled = Scanner::new(&connection.rollup, vec![seed.clone()], checkpoint);
        Ok(Self { connection, vault, seed, settled, state })
    }

    /// The chain that the wallet is on.
    pub fn rollup(&self) -> &Rollup {
        &self.connection.rollup
    }

    /// The owner's ledger account, which pays for deposits and receives withdrawals.
    pub fn account(&self) -> AccountId {
        self.seed.account_key().public()
    }

    fn save(&mut self) -> Result<(), Error> {
        let name = state_file(&self.connection.rollup);
        self.state.history.spill(&self.vault, &name)?;
        Ok(self.vault.save(&name, &(self.settled.checkpoint(), &self.state))?)
    }
}

/// One directory can serve several chains.
fn state_file(rollup: &Rollup) -> String {
    format!("chain-{}", hex::encode(&rollup.chain().0[..8]))
}

/// Every note descends from a deposit, so an account that has never been used has no past to scan.
async fn first_checkpoint(connection: &Connection, seed: &Seed) -> Result<Checkpoint, Error> {
    let status = connection.ledger.status().await?;
    let unused = connection.ledger.account(&seed.account_key().public()).await?.next_nonce == 0;
    let genesis = &connection.rollup.genesis().state;
    Ok(Checkpoint::at(if unused { &status.finalized.rollup } else { genesis }))
}
