//! One action in a batch of its own, which need not obey any rule, and a prover with no checks.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{
    Action, Aged, Asset, Balances, Batch, ChainId, Deposit, Digest, Elements, Encoded, Fee, Fill,
    Frontier, HEIGHT_LIMIT, Height, InboxEntry, InputSource, Leg, Lock, Note, NoteKeys, Nullifier,
    NullifierWitness, Order, Pad, PostedAction, PostedLeg, Price, RollupState, Rules, Salt,
    SignatureSum, SigningKey, SlotIndex, Statement, Terms, Violation, Withdrawal, Witness,
};
use veil_store::full::NoteTree;
use veil_store::{Location, NullifierSet};

use crate::deferred::Hiding;
use crate::nullifiers;
use crate::parts::{Proof, context};
use crate::private::assignment::{Assignment, Traces};
use crate::private::circuit::Circuit;
use crate::private::leg::{HASHES_PER_LEG, LegRow};
use crate::stark::audit::{self, Groups};
use crate::stark::{self, F, Trace};
use crate::tests::Judges;

pub const GOLD: Asset = Asset(8);
pub const SILK: Asset = Asset(40_009);
/// What each party holds of its asset. All three words of these amounts are in use.
pub const HELD: u64 = 0x7654_3210_fedc_ba98;
pub const GIVE: u64 = 0x0123_4567_89ab_cdef;
pub const GET: u64 = 0x0222_3333_4444_5555;
pub const HEIGHT: Height = 70_000;
/// The row of the first leg. The one before it is a deposit's.
pub const FIRST_LEG: usize = 1;

pub fn slot(index: usize) -> SlotIndex {
    SlotIndex::new(index).unwrap()
}

pub fn fee(units: i64) -> Fee {
    Fee::new(units).unwrap()
}

pub fn keys(name: u8) -> NoteKeys {
    NoteKeys::from_material([name; 32])
}

fn operator() -> SigningKey {
    SigningKey::from_bytes(&[9; 32])
}

pub fn rules() -> Rules {
    Rules {
        chain: ChainId([7; 32]),
        fee: fee(24),
        operator: operator().public(),
        version: veil_protocol::RulesVersion::Second,
    }
}

/// Where a party's note is.
#[derive(Clone, Copy)]
pub enum Home {
    Tree,
    Deposit,
    /// Nowhere, whatever the prover says.
    Claimed(InputSource),
}

#[derive(Clone)]
pub struct Party {
    pub keys: NoteKeys,
    pub origin: Nullifier,
    pub balances: Balances,
    pub terms: Terms,
    pub next: Lock,
    pub home: Home,
}

impl Party {
    /// Gives from slot 1 and gets into slot 5, on terms that allow any fill.
    fn new(name: u8, give_asset: Asset, get_asset: Asset) -> Self {
        let terms = Terms {
            from_empty: false,
            give_slot: slot(1),
            give_asset,
            get_slot: slot(5),
            get_asset,
            price: Price { give: 0, get: 0 },
            least_get: 0,
            floor: 0,
            ceiling: u64::MAX,
            max_fee: Fee::MAX,
            expiry: HEIGHT_LIMIT - 1,
            counterparty: None,
        };
        Self {
            keys: keys(name),
            origin: Nullifier([name; 28]),
            balances: Balances::of(1_000, &[(give_asset, HELD)]).unwrap(),
            terms,
            next: keys(name + 100).lock(),
            home: Home::Tree,
        }
    }

    pub fn note(&self) -> Note {
        Note { head: self.keys.head(self.origin), balances: self.balances }
    }

    pub fn nullifier(&self) -> Nullifier {
        self.note().head.nullifier()
    }

    /// Puts `amount` of `asset` in a slot.
    pub fn hold(&mut self, index: usize, asset: Asset, amount: u64) {
        let mut slots = *self.balances.slots();
        slots[index] = veil_protocol::Slot::holding(asset, amount);
        self.balances = Balances::new(slots).unwrap();
    }

    pub fn leg(&self, withdrawal: Option<&Withdrawal>) -> Leg {
        let pad = Pad(Elements(StdRng::from_seed(*self.keys.material()).random()));
        let Self { terms, next, balances, .. } = *self;
        let order = Order { head: self.note().head, terms, next, pad, salt: Salt([0; 8]) };
        Leg { signed: self.keys.sign(&rules().chain, order, withdrawal), balances }
    }
}

#[derive(Clone)]
pub struct Scene {
    pub a: Party,
    /// Takes no part in a withdrawal.
    pub b: Party,
    /// What `a` gives, gets and pays in a swap.
    pub fill: Fill,
    pub withdrawal: Option<Withdrawal>,
    pub height: Height,
    /// The leaves of the note tree before the parties'.
    pub history: u64,
}

impl Scene {
    pub fn swap() -> Self {
        Self {
            a: Party::new(1, GOLD, SILK),
            b: Party::new(2, SILK, GOLD),
            fill: Fill { give: GIVE, get: GET, fee: fee(12) },
            withdrawal: None,
            height: HEIGHT,
            history: (1 << 33) + 5,
        }
    }

    pub fn withdrawal() -> Self {
        let withdrawal = Withdrawal { asset: GOLD, amount: GIVE, payee: keys(3).key() };
        Self { withdrawal: Some(withdrawal), ..Self::swap() }
    }

    /// `b` is an empty note, which gets some gold and some fee tokens.
    pub fn split() -> Self {
        let mut scene = Self { fill: Fill { give: GIVE, get: 0, fee: fee(124) }, ..Self::swap() };
        scene.b.balances = Balances::EMPTY;
        scene.b.terms.from_empty = true;
        scene.b.home = Home::Claimed(InputSource::Empty);
        scene.a.terms.counterparty = Some(scene.b.nullifier());
        scene
    }

    /// A copy with `change` made to it.
    pub fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut scene = self.clone();
        change(&mut scene);
        scene
    }

    pub fn action(&self) -> Action {
        match self.withdrawal {
            None => Action::Swap { legs: [self.a.leg(None), self.b.leg(None)], first: self.fill },
            Some(withdrawal) => {
                Action::Withdrawal { leg: self.a.leg(Some(&withdrawal)), withdrawal }
            }
        }
    }

    /// A witness whose posted commitments and ciphertexts are still blank.
    fn witness(&self) -> Witness {
        let mut rng = StdRng::seed_from_u64(self.history);
        let peaks = (0..self.history.count_ones()).map(|_| Elements(rng.random())).collect();
        let base = Frontier::new(self.history, peaks).unwrap();
        let mut tree = NoteTree::temporary(&Location::new(std::env::temp_dir()), base, 2).unwrap();
        let mut deposited = Party::new(4, GOLD, SILK).note();
        let action = self.action();
        let place = |party: &Party| match party.home {
            Home::Tree => {
                tree.extend(&[party.note().commitment()]).unwrap();
                InputSource::Parent(tree.frontier().leaves() - 1)
            }
            Home::Deposit => {
                deposited = party.note();
                InputSource::Batch(0)
            }
            Home::Claimed(source) => source,
        };
        let inputs = [&self.a, &self.b].into_iter().take(action.legs().len()).map(place).collect();

        let Note { head, balances } = deposited;
        let deposit =
            Deposit { account: head.key, origin: head.origin, lock: head.lock(), balances };
        let parent = RollupState { notes: tree.frontier().clone(), ..RollupState::empty() };
        let batch = Batch {
            number: 0,
            parent: parent.root(),
            height: self.height,
            inbox_entries: 1,
            exits_paid: Vec::new(),
            actions: vec![blank(&action)],
            signature_sum: SignatureSum([0; 32]),
            nullifier_root: Digest::ZERO,
        };
        Witness {
            statement: parent.advance(&rules(), vec![InboxEntry::Deposit(deposit)], batch).unwrap(),
            actions: vec![action],
            inputs,
            note_paths: tree
                .open_leaves(&Vec::from_iter(self.history..tree.frontier().leaves()))
                .unwrap()
                .1,
            nullifiers: NullifierWitness::default(),
        }
    }

    /// Fills the tables whatever the rules say, and posts what they hold. `None` if the second
    /// leg's fee has no encoding.
    pub fn try_forge(&self) -> Option<Forgery> {
        let witness = self.witness();
        let assignment = Assignment::new(&Circuit::new(&witness.statement), &witness)?;
        let scalars = self
            .action()
            .legs()
            .iter()
            .map(|leg| leg.signed.signature.ed25519().unwrap().scalar)
            .collect();
        let mut forgery = Forgery { statement: witness.statement, assignment, scalars };
        (0..witness.inputs.len()).for_each(|leg| forgery.post(leg));
        Some(forgery)
    }

    pub fn forge(&self) -> Forgery {
        self.try_forge().unwrap()
    }
}

fn blank(action: &Action) -> PostedAction {
    let blank = |leg: &Leg| PostedLeg {
        key: leg.signed.order.head.key,
        salt: leg.signed.order.salt,
        order: leg.signed.order.digest(),
        commitment: Digest::ZERO,
        ciphertext: Elements::ZERO,
        signature_point: leg.signed.signature.ed25519().unwrap().point,
    };
    match action {
        Action::Swap { legs, .. } => PostedAction::Swap(legs.each_ref().map(blank)),
        Action::Withdrawal { leg, withdrawal } => PostedAction::Withdrawal(blank(leg), *withdrawal),
    }
}

/// A batch and its tables in the hands of a dishonest operator.
#[derive(Clone)]
pub struct Forgery {
    pub statement: Statement,
    pub assignment: Assignment,
    /// The second half of each leg's signature.
    pub scalars: Vec<[u8; 32]>,
}

impl Forgery {
    pub fn row(&mut self, leg: usize) -> &mut LegRow<F> {
        &mut self.assignment.rows[FIRST_LEG + leg]
    }

    pub fn posted(&mut self, leg: usize) -> &mut PostedLeg {
        match &mut self.statement.batch.actions[0] {
            PostedAction::Swap(legs) => &mut legs[leg],
            PostedAction::Withdrawal(leg, _) => leg,
        }
    }

    /// Posts the commitment and the ciphertext of a leg's row, neither of which is signed.
    fn post(&mut self, leg: usize) {
        let row = *self.row(leg);
        let change = row.trade.change::<F>();
        self.posted(leg).ciphertext = Elements(std::array::from_fn(|i| change[i] + row.pad[i]));
        self.posted(leg).commitment = Elements(row.commitment);
        self.statement.new_notes[FIRST_LEG + leg] = Elements(row.commitment);
    }

    /// Edits a leg's row, recomputes every hash that depends on it, and posts the result.
    pub fn edit(mut self, leg: usize, change: impl FnOnce(&mut LegRow<F>)) -> Self {
        let row = self.row(leg);
        change(row);
        row.hash();
        let openings = row.openings();
        self.assignment.openings[leg * HASHES_PER_LEG..][..HASHES_PER_LEG]
            .copy_from_slice(&openings);
        self.post(leg);
        self
    }

    pub fn traces(&self, circuit: &Circuit) -> Traces {
        self.assignment.clone().traces(circuit, &mut StdRng::seed_from_u64(0))
    }

    pub fn satisfied(&self) -> bool {
        self.traces(&Circuit::new(&self.statement)).satisfied
    }

    /// Proves the tables after `tamper` has had them, with an honest nullifier proof and good
    /// signatures. Returns the groups that they break, and what the ledger and the auditor say.
    pub fn submit(&self, tamper: impl FnOnce(&mut [Trace])) -> (Groups, Result<(), Violation>) {
        let Statement { rules, parent, inbox, mut batch, .. } = self.statement.clone();
        let location = Location::new(std::env::temp_dir());
        let mut spent = NullifierSet::temporary(&location, &Aged::default()).unwrap();
        let inserted: Vec<_> = batch.legs().map(PostedLeg::nullifier).collect();
        let opened = spent.insert_with_witness(&inserted, &[]).unwrap();
        batch.nullifier_root = spent.root();
        let signed: Vec<_> = batch.actions[0].signed_items(&rules.chain).collect();
        batch.signature_sum = SignatureSum::of(&signed, self.scalars.clone());
        let statement = parent.advance(&rules, inbox, batch.clone()).unwrap();

        let circuit = Circuit::new(&statement);
        let (tables, mut traces) = (circuit.tables(), self.traces(&circuit).traces);
        tamper(&mut traces);
        let proof = Proof([
            stark::prove(&Hiding::default(), &context(&statement), &tables, &traces).unwrap(),
            nullifiers::prove(&statement, &opened).unwrap(),
        ]);
        let verdict =
            Judges::of(&statement, &operator()).verdict(&batch, &proof.encode()).map(drop);
        (audit::violations(&tables, &traces), verdict)
    }
}
