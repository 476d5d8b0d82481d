//! An operator in memory. It checks actions by the protocol's rules, answers them out of order, and
//! can be given a defect.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use veil_protocol::{
    Aged, Balances, CheckedAction, Commitment, Fee, Genesis, LedgerParams, Promise, Receipt,
    Refusal, RollupState, SigningKey, Submission, Unavailable, UnsealingKey,
};
use veil_wallet::{Purse, Rollup, Totals};

use crate::events::{FinalBatch, Turn, fingerprint};
use crate::venue::Operator;

/// An action whose input has not arrived is tried again so many times, a millisecond apart.
const PARKED_TRIES: usize = 2000;
/// The defect strikes in this batch. Each action is a batch.
const FAULTY_BATCH: u64 = 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Behaviour {
    /// Refuses this share of actions, as an overloaded operator may, and as many again as if
    /// their inputs had been delayed.
    Honest {
        refusing: f64,
    },
    SettlesSomethingElse,
    SettlesLate,
    SettlesSlowly,
    StopsSettling,
    SignsWithTheWrongKey,
    SettlesWhatItRefused,
    NeverAnswers,
}

struct State {
    rng: Xoshiro256PlusPlus,
    /// The owner and the balances of each unspent note.
    notes: HashMap<Commitment, (usize, Balances)>,
    batches: u64,
    settled: mpsc::Sender<FinalBatch>,
}

#[derive(Clone)]
pub struct FakeOperator {
    pub rollup: Arc<Rollup>,
    behaviour: Behaviour,
    state: Arc<Mutex<State>>,
}

fn receipt_key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

fn unsealing_key() -> UnsealingKey {
    UnsealingKey::from_bytes(&[2; 32])
}

impl FakeOperator {
    /// Also gives the batches as they become final.
    pub fn new(behaviour: Behaviour) -> (Self, mpsc::Receiver<FinalBatch>) {
        let key = receipt_key().public();
        let genesis = Genesis {
            fee: Fee::new(25).unwrap(),
            operator: key,
            receipt_key: key,
            sealing_key: unsealing_key().public(),
            tokens: veil_chain::standard_tokens()[..104].to_vec(),
            aged: Aged::default(),
            state: RollupState::empty(),
            ledger: LedgerParams {
                block_time_ms: 12_000,
                admin: key,
                bond: 0,
                operator_funds: 0,
                exit_delay: 100,
            },
            governor: Some(veil_protocol::Governor([key; 3])),
            starts_under: veil_protocol::RulesVersion::Fourth,
        };
        let (settled, finals) = mpsc::channel();
        let state = State {
            rng: SeedableRng::seed_from_u64(1),
            notes: HashMap::new(),
            batches: 0,
            settled,
        };
        (
            Self {
                rollup: Arc::new(Rollup::new(genesis)),
                behaviour,
                state: Arc::new(Mutex::new(state)),
            },
            finals,
        )
    }

    pub fn deposit(&self, purses: &[Purse]) {
        for (owner, purse) in purses.iter().enumerate() {
            let notes = purse
                .notes()
                .iter()
                .map(|owned| (owned.note().commitment(), (owner, owned.balances)));
            self.state.lock().notes.extend(notes);
        }
    }

    /// What recovery would find for each owner.
    pub fn totals(&self, owners: usize) -> Vec<Totals> {
        let mut totals = vec![Totals::new(); owners];
        for (owner, balances) in self.state.lock().notes.values() {
            for slot in balances.held() {
                *totals[*owner].entry(slot.asset).or_default() += u128::from(slot.amount);
            }
        }
        totals
    }

    async fn answer(self, submission: Submission) -> Result<Receipt, Refusal> {
        let action = unsealing_key().open(submission)?.check(&self.rollup.genesis().rules())?;
        let (delay, luck) = {
            let rng = &mut self.state.lock().rng;
            (Duration::from_millis(rng.random_range(0..4)), rng.random::<f64>())
        };
        sleep(delay).await;
        let overloaded = Unavailable::Overloaded.retry_after(delay);
        let unknown_note = Refusal::UnknownNote { leg: 0 };
        match self.behaviour {
            Behaviour::Honest { refusing } if luck < refusing => return Err(overloaded),
            Behaviour::Honest { refusing } if luck < 2.0 * refusing => return Err(unknown_note),
            _ => {}
        }
        let promise = self.park(&action).await.ok_or(unknown_note)?;
        sleep(delay).await;
        let key = match (promise.batch, self.behaviour) {
            (FAULTY_BATCH, Behaviour::SettlesWhatItRefused) => return Err(overloaded),
            (FAULTY_BATCH, Behaviour::NeverAnswers) => std::future::pending().await,
            (FAULTY_BATCH, Behaviour::SignsWithTheWrongKey) => SigningKey::from_bytes(&[3; 32]),
            _ => receipt_key(),
        };
        Ok(promise.sign(self.rollup.chain(), &key))
    }

    async fn park(&self, action: &CheckedAction) -> Option<Promise> {
        for _ in 0..PARKED_TRIES {
            if let Some(promise) = self.apply(action) {
                return Some(promise);
            }
            sleep(Duration::from_millis(1)).await;
        }
        None
    }

    fn apply(&self, action: &CheckedAction) -> Option<Promise> {
        let mut state = self.state.lock();
        let inputs: Vec<_> = action.spends().iter().filter_map(|spend| spend.input).collect();
        let owners: Vec<_> =
            inputs.iter().map(|input| Some(state.notes.get(input)?.0)).collect::<Option<_>>()?;
        state.notes.retain(|note, _| !inputs.contains(note));
        let legs = action.action().execute(self.rollup.genesis().fee).unwrap();
        // A split has one input, whose owner gets both successors.
        for (leg, &owner) in legs.iter().zip(owners.iter().cycle()) {
            state.notes.insert(leg.posted.commitment, (owner, leg.successor));
        }
        let promise = Promise::new(state.batches, 0, 0, 2 * state.batches, action.posted());
        state.batches += 1;
        self.settle(&promise).into_iter().for_each(|batch| drop(state.settled.send(batch)));
        Some(promise)
    }

    fn settle(&self, promise: &Promise) -> Option<FinalBatch> {
        let mut batch = FinalBatch {
            number: promise.batch,
            included: promise.deadline,
            at: Duration::ZERO,
            promises: vec![fingerprint(promise)],
            posted_bytes: 500,
            gas: 20_000,
            ..FinalBatch::default()
        };
        match (promise.batch, self.behaviour) {
            (FAULTY_BATCH, Behaviour::SettlesSomethingElse) => batch.promises[0] ^= 1,
            (FAULTY_BATCH, Behaviour::SettlesLate) => batch.included += 1,
            (FAULTY_BATCH, Behaviour::SettlesSlowly) => batch.at = Duration::from_secs(3600),
            (FAULTY_BATCH.., Behaviour::StopsSettling) => return None,
            _ => {}
        }
        Some(batch)
    }
}

impl Operator for FakeOperator {
    type Answer = BoxFuture<'static, Result<Receipt, Refusal>>;

    fn submit(&self, _: Turn, action: &Submission) -> Self::Answer {
        // An action that was sent goes on, whether or not anyone waits for the answer.
        let answering = tokio::spawn(self.clone().answer(action.clone()));
        Box::pin(async { answering.await.unwrap() })
    }
}
