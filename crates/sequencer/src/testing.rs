//! A ordering state with real trees behind it, which a test drives one command at a time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use veil_api::building::SealedBatch;
use veil_api::sequencer::proto;
use veil_market::{Claim, Event, MemberId, Moment, MoveKey, Time};
use veil_orders::testing::Dealers;
use veil_orders::{Input, Lead, VerifiedParcel};
use veil_protocol::{
    Action, Aged, Genesis, Height, HeldNote, InboxEntry, Refusal, Rules, RulesVersion, SigningKey,
    Statement,
};
use veil_sample::{Held, Owner, genesis};
use veil_store::{GENERATION_IDS, Ids, Location, Trees};

use crate::history::History;
use crate::ordering::{
    Batched, Chore, Command, EndedIds, Entry, Frontiers, OrderingState, Orders, State, StoredIds,
    TableEntry, Verdict, empty_table,
};
use crate::parcel::{ActionRef, Contents, Parcel};

pub const AGED: Aged = Aged { seed: [7; 32], count: 100 };

pub struct Bench {
    pub ordering: OrderingState,
    pub genesis: Arc<Genesis>,
    pub owner: Owner,
    pub history: History,
    /// Those that have been built.
    pub sealed: Vec<SealedBatch>,
    trees: Trees,
    pub dir: TempDir,
}

pub fn observe(height: Height, final_batches: u64) -> Command {
    Command::Chore(Chore::Observe {
        height,
        final_batches,
        charter: None,
        open_blocks_max: 1,
        block: None,
    })
}

/// As a gateway would send them.
pub fn contents(rules: &Rules, actions: &[Action]) -> Contents {
    let actions = actions.iter().map(|action| borsh::to_vec(action).unwrap().into()).collect();
    proto::Contents { rules: borsh::to_vec(rules).unwrap().into(), actions, broadcast: true }
        .try_into()
        .unwrap()
}

/// The next parcel of the dealers' exchange.
pub fn parcel(ordering: &OrderingState, commands: Vec<veil_market::Command>) -> VerifiedParcel {
    let Lead { term, next } = ordering.orders().table().lead(Dealers::EXCHANGE).unwrap();
    let parcel = veil_market::Parcel { exchange: Dealers::EXCHANGE, term, first: next, commands };
    let move_key = MoveKey::of(&SigningKey::from_bytes(&veil_sample::SECRET));
    VerifiedParcel::new(parcel, *ordering.rules(), &move_key).unwrap()
}

/// No clerk stores its ids, so they all stay in memory.
pub fn no_orders(genesis: &Genesis) -> Orders {
    let dir = tempfile::tempdir().unwrap();
    let ids = Ids::create(&Location::new(dir.path()), GENERATION_IDS).unwrap();
    let rows = Ids::create(&Location::new(dir.path()), GENERATION_IDS).unwrap();
    Orders::new(
        empty_table(),
        Default::default(),
        EndedIds::new(StoredIds::new(&ids)),
        EndedIds::new(StoredIds::new(&rows)),
        genesis,
    )
}

impl Bench {
    /// The seller has the first two notes, and the buyer the third.
    pub fn with_dealers() -> (Self, Dealers, [HeldNote; 3]) {
        let mut bench = Self::new();
        let mut dealers = Dealers::new(bench.genesis.rules().chain);
        let Dealers { seller, buyer } = &mut dealers;
        let deposits =
            [Dealers::deposit(seller), Dealers::deposit(seller), Dealers::deposit(buyer)];
        bench.observe(
            0,
            deposits.iter().map(|(deposit, _)| InboxEntry::Deposit(*deposit)).collect(),
        );
        (bench, dealers, deposits.map(|(_, held)| held))
    }

    pub fn apply_to_table(&mut self, inputs: Vec<Input>) -> Vec<Event> {
        let entry = TableEntry { epoch: 0, time: Time(0), is_beat: false, inputs };
        let (applied, _) = self.ordering.apply_to_table(&mut entry.committed(0, ())).unwrap();
        applied.into_events().into_iter().map(|(_, event)| event).collect()
    }

    /// Gives the dealers' exchange a term.
    pub fn claim(&mut self) -> Moment {
        self.apply_to_table(vec![Input::Claim(Claim {
            exchange: Dealers::EXCHANGE,
            member: MemberId(0),
        })]);
        self.ordering.orders().table().moment()
    }

    pub fn send_orders(&mut self, commands: Vec<veil_market::Command>) -> Vec<Event> {
        self.apply_to_table(vec![Input::Parcel(parcel(&self.ordering, commands))])
    }

    pub fn new() -> Self {
        Self::amended(|_| ())
    }

    pub fn amended(amend: impl FnOnce(&mut Genesis)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut genesis = genesis(AGED, dir.path()).unwrap();
        genesis.starts_under = RulesVersion::Sixth;
        amend(&mut genesis);
        let genesis = Arc::new(genesis);
        let trees = Trees::at_genesis(&Location::new(dir.path().join("set")), &genesis).unwrap();
        let history = History::new(trees.nullifiers().reader(), AGED.count);
        let ordering = Self::empty_book(&genesis, &history);
        Self {
            ordering,
            owner: Owner::new(genesis.rules(), 1),
            genesis,
            history,
            sealed: Vec::new(),
            trees,
            dir,
        }
    }

    pub fn empty_book(genesis: &Genesis, history: &History) -> OrderingState {
        OrderingState::new(
            State::at_genesis(genesis),
            history.clone(),
            &[],
            Frontiers::starting_at(&genesis.state),
            no_orders(genesis),
        )
        .unwrap()
    }

    pub fn apply(&mut self, command: Command) -> Vec<Verdict> {
        self.ordering.apply(command).unwrap()
    }

    pub fn observe(&mut self, height: Height, entries: Vec<InboxEntry>) {
        let from = self.ordering.state().inbox_logged;
        self.apply(observe(height, 0));
        self.apply(Command::Chore(Chore::Inbox { from, entries }));
    }

    pub fn deposit<const N: usize>(&mut self) -> [Held; N] {
        let deposits: [_; N] = std::array::from_fn(|_| self.owner.deposit());
        self.observe(0, deposits.iter().map(|(it, _)| InboxEntry::Deposit(*it)).collect());
        deposits.map(|(_, held)| held)
    }

    pub fn exit(&mut self, notes: &[&Held]) {
        let exits = notes.iter().map(|held| InboxEntry::Exit(self.owner.exit(held))).collect();
        self.observe(0, exits);
    }

    pub fn check(&self, action: Action) -> ActionRef {
        self.check_under(&self.genesis.rules(), action)
    }

    pub fn check_under(&self, rules: &Rules, action: Action) -> ActionRef {
        let parcel = Parcel::open(contents(rules, &[action]).into(), Some(&self.history));
        Arc::new(parcel.unwrap()).action(0)
    }

    pub fn swap(&mut self, a: &Held, b: &Held) -> (ActionRef, [Held; 2]) {
        let (action, successors) = self.owner.swap(a, b);
        (self.check(action), successors)
    }

    /// Swaps that each spend both successors of the one before.
    pub fn chain(&mut self, mut notes: [Held; 2], length: usize) -> Vec<ActionRef> {
        let next = |_| {
            let action;
            (action, notes) = self.swap(&notes[0], &notes[1]);
            action
        };
        (0..length).map(next).collect()
    }

    pub fn submit(&mut self, action: &ActionRef) -> Verdict {
        self.log(action, false, None)
    }

    pub fn log(&mut self, action: &ActionRef, resend: bool, decline: Option<Refusal>) -> Verdict {
        let entries = vec![Entry { action: action.clone(), resend, decline }];
        self.apply(Command::Actions(entries)).remove(0)
    }

    pub fn seal(&mut self) {
        let batch = self.ordering.state().open.number;
        self.apply(Command::Chore(Chore::Seal { batch }));
    }

    /// Builds the batches sealed since the last call, and has the ordering state let go of their nullifiers.
    /// It fails on a batch that cannot be proven.
    pub fn built(&mut self) -> Vec<Arc<Statement>> {
        let (now, mut built) = (Instant::now(), Vec::new());
        for (draft, rules) in self.ordering.take_sealed() {
            self.trees.set_rules(rules);
            let actions = Batched::all_checked(&draft.actions, &rules);
            let actions = actions.iter().map(Arc::as_ref);
            let witness = self
                .trees
                .build(draft.height, draft.inbox.clone(), actions, &draft.effects.inputs)
                .unwrap();
            let statement = Arc::new(witness.statement);
            self.history.grow_to(statement.next.nullifiers);
            self.ordering.mark_stored(Frontiers::starting_at(&statement.next), now);
            assert_eq!(draft.effects.nullifiers, statement.inserted);
            self.sealed.push(draft.sealed(rules));
            built.push(statement);
        }
        self.ordering.tidy(now + Duration::from_secs(60));
        built
    }

    pub fn is_live(&self, held: &Held) -> bool {
        self.ordering.position_of(&held.note.commitment()).unwrap().is_some()
    }
}
