//! A wallet on disk, and the commands that a person gives it.
//!
//! Only two things are stored as facts: what the final ledger showed, and the receipts that have not
//! settled yet. Every command works out the present from those, so nothing is ever rolled back.

mod absence;
mod awaiting;
mod balance;
mod connection;
mod doubts;
mod error;
mod exit;
mod exposure;
mod flight;
mod funding;
mod grievances;
mod history;
mod intent;
mod leaving;
mod legacy;
mod notes;
mod offers;
mod openings;
mod orders;
mod payouts;
mod quoter;
mod receipts;
mod revoke;
mod scanning;
mod signed;
mod statement;
mod sync;
mod transactions;
mod withdraw;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veil_protocol::{AccountId, Seed};

pub use self::balance::Balance;
pub use self::connection::{Connection, Notice};
use self::doubts::Doubt;
pub use self::error::Error;
use self::exposure::Exposures;
use self::flight::Flight;
pub use self::grievances::Challenged;
use self::grievances::Grievance;
use self::history::History;
pub use self::history::{Entry, OrderTag, Status};
pub use self::intent::{
    Amount, BadRequestId, Command, Cost, Effect, Exited, Limit, OfferRequest, OrderRequest,
    Outcome, ReplaceRequest, Request, RequestId, RevokeRequest, Unfinished, Untold, Verdict,
    WithdrawRequest, Withdrawn, may_have_run,
};
use self::intent::{Intent, Running};
use self::leaving::Leaving;
use self::offers::OpenOffer;
use self::orders::Tracked;
pub use self::orders::{
    Cancel, CancelledAhead, Canceller, Order, OrderFill, OrderName, OrderState, Orders,
};
use self::payouts::Payout;
use self::quoter::Behind;
pub use self::quoter::{
    CancelOnDisconnect, News, Quote, Quoted, Quoter, Reach, RecordedFill, Requote, Requoted,
    StandingQuote,
};
use self::receipts::Receipted;
use self::scanning::Unconfirmed;
use self::signed::Signatures;
pub use self::statement::{Happening, Line, Selection};
use self::sync::Landmark;
use self::transactions::Sending;
use self::withdraw::Reservation;
use crate::vault::Stored;
use crate::{Checkpoint, Phrase, Rollup, Scanner, Vault};

/// One owner's funds on one chain. It keeps its directory locked until it is dropped, except while a
/// command waits for the ledger.
pub struct Wallet {
    connection: Connection,
    vault: Vault,
    seed: Seed,
    /// The notes according to the final ledger.
    settled: Scanner,
    state: State,
    running: Option<Running>,
    /// The quoter that it runs behind, if it does.
    quoter: Option<Behind>,
    /// The orders that the first step of the next cancel has ended.
    cancelled_ahead: Vec<veil_api::exchange::OrderId>,
    /// What the user was last told that the wallet waits for.
    awaited: &'static str,
    /// What the running command has warned of.
    warnings: Mutex<Vec<String>>,
}

/// What is saved beside the scan's checkpoint, in one file, so that the two always agree.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct State {
    history: History,
    /// The last final block seen. A ledger without it has gone back.
    landmark: Option<Landmark>,
    /// Oldest first.
    unconfirmed: Vec<Unconfirmed>,
    /// Actions with a receipt that the scan has not reached. Each comes after those it builds on.
    receipted: Vec<Receipted>,
    /// Actions that may have been sent, and have no answer yet.
    flight: Option<Flight>,
    /// Ledger transactions whose nonces are not final, each account's in order. A reorg may drop them.
    transactions: Vec<Sending>,
    /// Offers whose notes are set aside.
    offers: Vec<OpenOffer>,
    /// The open orders, whose notes are set aside, and those that ended lately.
    orders: Vec<Tracked>,
    exposures: Exposures,
    intents: Vec<Intent>,
    signatures: Signatures,
    leaving: Option<Leaving>,
    /// Broken receipts whose compensation has not been collected.
    grievances: Vec<Grievance>,
    /// Payments that a gateway has refused, and that could still settle.
    doubts: Vec<Doubt>,
    reservations: Vec<Reservation>,
    /// Oldest first.
    payouts: Vec<Payout>,
}

impl Wallet {
    /// Loads what `vault` knows of the chain behind `connection`.
    pub async fn open(vault: Vault, connection: Connection) -> Result<Self, Error> {
        let seed = vault.phrase().parse::<Phrase>()?.seed();
        let (settled, state) = load(&vault, &connection, &seed).await?;
        Ok(Self {
            connection,
            vault,
            seed,
            settled,
            state,
            running: None,
            quoter: None,
            cancelled_ahead: Vec::new(),
            awaited: "",
            warnings: Mutex::default(),
        })
    }

    /// The chain that the wallet is on.
    pub fn rollup(&self) -> &Rollup {
        self.connection.rollup()
    }

    /// The owner's ledger account, which pays for deposits and receives exits.
    pub fn account(&self) -> AccountId {
        self.seed.account_key().public()
    }

    /// Tells the user now, and a script in the command's outcome.
    fn warn(&self, notice: Notice) {
        let (mut warnings, text) = (self.warnings.lock(), notice.to_string());
        if self.running.is_some() && !warnings.contains(&text) {
            warnings.push(text);
        }
        self.connection.notify(notice);
    }

    fn save(&mut self) -> Result<(), Error> {
        let name = state_file(self.rollup());
        for payout in &mut self.state.payouts {
            payout.watched_from = self.settled.watched_from(&payout.account());
        }
        self.state.history.spill(&self.vault, &name)?;
        Ok(self.vault.save(&name, &(self.settled.checkpoint(), &self.state))?)
    }

    /// Locks the directory again after a wait, and reads what other commands have done meanwhile.
    async fn take_directory(&mut self) -> Result<(), Error> {
        if self.vault.is_released() {
            self.vault.take_back().await?;
            let loaded = load(&self.vault, &self.connection, &self.seed).await;
            // What is in memory is stale, and must not be saved.
            (self.settled, self.state) = loaded.inspect_err(|_| self.vault.release())?;
            self.recall_running()?;
        }
        Ok(())
    }
}

async fn load(
    vault: &Vault,
    connection: &Connection,
    seed: &Seed,
) -> Result<(Scanner, State), Error> {
    let rollup = connection.rollup();
    let migrate = |stored: Stored| legacy::migrate(stored, vault, rollup);
    let (checkpoint, state) = match vault.load_migrating(&state_file(rollup), migrate)? {
        Some(saved) => saved,
        None => (first_checkpoint(connection, seed).await?, State::default()),
    };
    let mut settled = Scanner::new(rollup, vec![seed.clone()], checkpoint);
    state.payouts.iter().for_each(|it| settled.watch_payout(it.account(), it.watched_from));
    settled.take_trail();
    Ok((settled, state))
}

/// One directory can serve several chains.
fn chain_tag(rollup: &Rollup) -> String {
    hex::encode(&rollup.chain().0[..8])
}

fn state_file(rollup: &Rollup) -> String {
    format!("chain-{}", chain_tag(rollup))
}

/// Every note descends from a deposit, so an account that has never been used has no past to scan.
async fn first_checkpoint(connection: &Connection, seed: &Seed) -> Result<Checkpoint, Error> {
    let status = connection.ledger.status().await?;
    let unused = connection.ledger.account(&seed.account_key().public()).await?.next_nonce == 0;
    let genesis = &connection.rollup.genesis().state;
    Ok(Checkpoint::at(if unused { &status.finalized.rollup } else { genesis }))
}
