//! A replica with no log and no network, which a test drives one command at a time.

use std::path::Path;
use std::sync::Arc;

use futures::executor::block_on;
use parking_lot::{MappedMutexGuard, Mutex};
use tempfile::TempDir;
use veil_disk::DataKey;
use veil_protocol::{Action, Aged, CheckedAction, Genesis, Height, InboxEntry, Refusal, Statement};
use veil_replication::StateMachine;
use veil_sample::{Held, Owner, genesis};
use veil_store::Location;

use crate::book::{Book, Verdict};
use crate::builder::Outputs;
use crate::command::{Command, Entry};
use crate::machine::Machine;
use crate::shared::Shared;
use crate::witnesses::Witnesses;

pub const AGED: Aged = Aged { seed: [7; 32], count: 100 };

pub struct Bench {
    pub machine: Machine,
    pub genesis: Arc<Genesis>,
    pub owner: Owner,
    pub key: DataKey,
    pub shared: Arc<Shared>,
    pub witnesses: Arc<Witnesses>,
    settled: Arc<Mutex<Vec<Arc<Statement>>>>,
    pub dir: TempDir,
}

impl Bench {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let genesis = Arc::new(genesis(AGED, dir.path()).unwrap());
        let (key, shared) = (DataKey::new([1; 32]), Arc::<Shared>::default());
        let witnesses = Arc::new(Witnesses::new(dir.path().join("witnesses"), key.clone()));
        let settled = Arc::<Mutex<Vec<_>>>::default();
        let sink = settled.clone();
        let outputs = Outputs {
            shared: shared.clone(),
            witnesses: witnesses.clone(),
            queued: Arc::new(|_| {}),
            settle: Arc::new(move |statement| sink.lock().push(statement)),
        };
        let nullifiers = Location::new(dir.path().join("nullifiers"));
        let mut machine = Machine::new(genesis.clone(), key.clone(), nullifiers, outputs);
        block_on(machine.restore(None)).unwrap();
        let owner = Owner::new(genesis.rules(), 1);
        Self { machine, genesis, owner, key, shared, witnesses, settled, dir }
    }

    pub fn book(&self) -> MappedMutexGuard<'_, Book> {
        self.shared.book().unwrap()
    }

    pub fn apply(&mut self, command: &Command) -> Vec<Verdict> {
        block_on(self.machine.apply(0, command.seal(&self.key))).unwrap()
    }

    pub fn observe(&mut self, height: Height, final_batches: u64, inbox: Vec<InboxEntry>) {
        let inbox_from = self.book().state().inbox_logged;
        self.apply(&Command::Observe { height, final_batches, inbox_from, inbox });
    }

    pub fn deposit<const N: usize>(&mut self) -> [Held; N] {
        let deposits: [_; N] = std::array::from_fn(|_| self.owner.deposit());
        self.observe(0, 0, deposits.iter().map(|(it, _)| InboxEntry::Deposit(*it)).collect());
        deposits.map(|(_, held)| held)
    }

    pub fn exit(&mut self, notes: &[&Held]) {
        let exits = notes.iter().map(|held| InboxEntry::Exit(self.owner.exit(held))).collect();
        self.observe(0, 0, exits);
    }

    pub fn check(&self, action: Action) -> CheckedAction {
        action.check(&self.genesis.rules()).unwrap()
    }

    pub fn swap(&mut self, a: &Held, b: &Held) -> (CheckedAction, [Held; 2]) {
        let (action, successors) = self.owner.swap(a, b);
        (self.check(action), successors)
    }

    pub fn submit(&mut self, action: &CheckedAction) -> Verdict {
        self.log(action, false, None)
    }

    pub fn log(
        &mut self,
        action: &CheckedAction,
        resend: bool,
        decline: Option<Refusal>,
    ) -> Verdict {
        let entries = vec![Entry::new(action.clone(), resend, decline)];
        self.apply(&Command::Actions { height: 0, entries }).remove(0)
    }

    pub fn seal(&mut self) {
        let batch = self.book().state().open.number;
        self.apply(&Command::Seal { batch });
    }

    pub fn save(&mut self, dir: &Path) {
        let job = block_on(self.machine.snapshot()).unwrap();
        block_on(job(dir.into())).unwrap();
    }

    /// Waits for the builder, and takes what it has passed on since the last call.
    pub fn built(&mut self) -> Vec<Arc<Statement>> {
        self.save(tempfile::tempdir().unwrap().path());
        std::mem::take(&mut self.settled.lock())
    }

    pub fn is_live(&self, held: &Held) -> bool {
        self.book().state().live.contains(&held.note.commitment())
    }
}
