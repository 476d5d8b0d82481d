//! A rollup in memory, which trusts nothing that the table gives it.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use veil_market::RowId;
use veil_protocol::{
    BATCH_ACTIONS_MAX, ChainId, CheckedAction, Commitment, Fee, Height, Nullifier, PostedAction,
    Promise, PublicKey, Refusal, Rules, RulesVersion,
};

use crate::{EndedRow, FinalRow, Outcome, Rollup, Trade};

/// It panics if it is given an action that could not be proven.
#[derive(Clone)]
pub struct MemoryRollup {
    /// A test may change these three between entries.
    pub rules: Rules,
    pub height: Height,
    pub decimals: Vec<u8>,
    /// Clearing it stands for the hours in which two generations of ids pass.
    pub outcomes: HashMap<RowId, Outcome>,
    pub(super) rows: HashMap<RowId, FinalRow>,
    live: HashSet<Commitment>,
    notes: u64,
    /// The number of the action that spent each, unless an exit did.
    spent: HashMap<Nullifier, Option<usize>>,
    placed: Vec<(Arc<CheckedAction>, Promise)>,
}

impl Default for MemoryRollup {
    /// It has the fifth rules, a flat fee of 800, and 16 tokens of 6 decimals.
    fn default() -> Self {
        let rules = Rules {
            chain: ChainId([7; 32]),
            fee: Fee::new(800).expect("the fee is in range"),
            operator: PublicKey([8; 32]),
            version: RulesVersion::Fifth,
        };
        Self {
            rules,
            height: 100,
            decimals: vec![6; 16],
            outcomes: HashMap::new(),
            rows: HashMap::new(),
            live: HashSet::new(),
            notes: 0,
            spent: HashMap::new(),
            placed: Vec::new(),
        }
    }
}

impl MemoryRollup {
    /// Makes a note live, as a deposit does.
    pub fn create(&mut self, note: Commitment) {
        self.live.insert(note);
        self.notes += 1;
    }

    /// Spends a nullifier without an action, as an exit, a revocation or a closure does.
    pub fn revoke(&mut self, nullifier: Nullifier) {
        self.spent.entry(nullifier).or_insert(None);
    }

    /// Every action, in order.
    pub fn placed(&self) -> &[(Arc<CheckedAction>, Promise)] {
        &self.placed
    }

    /// The action that spent `nullifier`, unless an exit did or nothing has.
    pub fn spender(&self, nullifier: &Nullifier) -> Option<(&PostedAction, &Promise)> {
        let (action, promise) = &self.placed[(*self.spent.get(nullifier)?)?];
        Some((action.posted(), promise))
    }

    pub(super) fn refusal(&self, action: &CheckedAction) -> Option<Refusal> {
        let legs = || (0..).zip(action.spends());
        if let Some((leg, _)) = legs().find(|(_, spend)| self.spent.contains_key(&spend.nullifier))
        {
            return Some(Refusal::Spent { leg });
        }
        if action.action().expiry() < self.height {
            return Some(Refusal::Expired { height: self.height });
        }
        let unknown =
            legs().find(|(_, spend)| spend.input.is_some_and(|note| !self.live.contains(&note)));
        unknown.map(|(leg, _)| Refusal::UnknownNote { leg })
    }

    pub(super) fn place(&mut self, action: Arc<CheckedAction>) -> Promise {
        assert_eq!(self.refusal(&action), None, "an action was placed that cannot settle");
        let number = self.placed.len();
        let (batch, index) =
            ((number / BATCH_ACTIONS_MAX) as u64, (number % BATCH_ACTIONS_MAX) as u32);
        let promise = Promise::new(batch, index, self.height, self.notes, action.posted());
        for (spend, leg) in action.spends().iter().zip(action.posted().legs()) {
            self.spent.insert(spend.nullifier, Some(number));
            if let Some(note) = &spend.input {
                self.live.remove(note);
            }
            self.create(leg.commitment);
        }
        self.placed.push((action, promise.clone()));
        promise
    }
}

impl Rollup for MemoryRollup {
    fn rules(&self) -> &Rules {
        &self.rules
    }

    fn height(&self) -> Height {
        self.height
    }

    fn decimals(&self) -> &[u8] {
        &self.decimals
    }

    fn is_live(&self, note: &Commitment) -> io::Result<bool> {
        Ok(self.live.contains(note))
    }

    fn is_spent(&self, nullifier: &Nullifier) -> io::Result<bool> {
        Ok(self.spent.contains_key(nullifier))
    }

    fn refusal_of(&self, action: &CheckedAction) -> io::Result<Option<Refusal>> {
        Ok(self.refusal(action))
    }

    fn place_move(&mut self, action: &Arc<CheckedAction>) -> io::Result<Promise> {
        let checked = action.action().clone().check(&self.rules).expect("a move keeps the rules");
        assert!(checked.posted() == action.posted(), "a move was executed under other rules");
        Ok(self.place(action.clone()))
    }

    fn place_trade(&mut self, trade: &Arc<Trade>) -> io::Result<Promise> {
        let (action, posted) = Trade::actions(&[trade]).remove(0);
        let action = action.check(&self.rules).expect("a fill keeps the rules");
        assert!(*action.posted() == posted, "a fill posts what its action does");
        let executed = action.spends().iter().zip(action.posted().legs());
        for ((leg, told), (spend, posted)) in
            trade.legs.iter().zip(Trade::fills(&[trade]).remove(0)).zip(executed)
        {
            assert!(spend.nullifier == leg.nullifier() && spend.input == Some(leg.input()));
            assert!(posted.commitment == leg.successor() && *posted == told.leg);
        }
        let told = Trade::actions(&[trade]).remove(0);
        assert!(
            told.0 == *action.action() && told.1 == posted,
            "telling a fill changes its action"
        );
        Ok(self.place(Arc::new(action)))
    }

    fn remember(&mut self, id: RowId, outcome: Outcome) {
        assert!(self.outcomes.insert(id, outcome).is_none(), "an id has a second outcome");
    }

    fn recall(&self, id: &RowId) -> io::Result<Option<Outcome>> {
        Ok(self.outcomes.get(id).copied())
    }

    fn keep_row(&mut self, row: EndedRow) {
        let (key, row) = row.masked();
        assert!(self.rows.insert(key, row).is_none(), "a row is kept twice");
    }

    fn recall_row(&self, _: &RowId, key: &RowId) -> io::Result<Option<FinalRow>> {
        Ok(self.rows.get(key).copied())
    }
}
