//! One action in a batch of its own, which need not obey any rule.

use p3_field::PrimeField32;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::schnorr::SecretKey;
use veil_protocol::{
    Action, Asset, Balances, Batch, CIPHERTEXT_BITS, ChainId, Commitment, Course, Deposit, Digest,
    Elements, Fee, Fill, Frontier, HEIGHT_LIMIT, Height, InboxEntry, InputSource, KeyKind, Leg,
    LinePlace, Lock, Note, NoteHead, NoteKeys, NoteOrigin, Nullifier, NullifierWitness, Order, Pad,
    PostedAction, PostedLeg, Price, RollupState, Rules, RulesVersion, Run, Salt, SignatureSum,
    SignedOrder, SigningKey, SlotIndex, Standing, Terms, TicketHash, Trail, Withdrawal, Witness,
};
use veil_store::{Location, NoteTree};

use crate::stark::F;

pub const GOLD: Asset = Asset(8);
pub const SILK: Asset = Asset(40_009);
/// What each party holds of its asset. All three words of these amounts are in use.
pub const HELD: u64 = 0x7654_3210_fedc_ba98;
pub const GIVE: u64 = 0x0123_4567_89ab_cdef;
pub const GET: u64 = 0x0222_3333_4444_5555;
pub const HEIGHT: Height = 70_000;
/// The row of the first leg. The one before it is a deposit's.
pub const FIRST_LEG: usize = 1;
pub const TRAIL: Trail = Trail(Elements(F::new_array([11, 12, 13, 14, 15])));
pub const RUN: Run = Run(Elements(F::new_array([16, 17])));

pub fn slot(index: usize) -> SlotIndex {
    SlotIndex::new(index).unwrap()
}

pub fn fee(units: i64) -> Fee {
    Fee::new(units).unwrap()
}

pub fn keys(name: u8) -> NoteKeys {
    NoteKeys::from_material([name; 32])
}

pub fn operator() -> SigningKey {
    SigningKey::from_bytes(&[9; 32])
}

pub fn rules() -> Rules {
    Rules {
        chain: ChainId([7; 32]),
        fee: fee(24),
        operator: operator().public(),
        version: RulesVersion::Second,
    }
}

/// Cuts each word to its width in a short leg's ciphertext.
pub fn wrapped(words: [F; 7]) -> Elements<7> {
    Elements(std::array::from_fn(|i| {
        F::new(words[i].as_canonical_u32() % (1 << CIPHERTEXT_BITS[i]))
    }))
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
    pub pad: Pad,
    pub salt: Salt,
    pub home: Home,
    /// Takes the place of `origin` in a note of a line.
    pub place: Option<LinePlace>,
    pub standing: Option<Standing>,
    pub pin: Option<Commitment>,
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
            pad: Pad(Elements(StdRng::seed_from_u64(name.into()).random())),
            salt: Salt([0; 8]),
            home: Home::Tree,
            place: None,
            standing: None,
            pin: None,
        }
    }

    /// Gives it a Schnorr key, and a pad that suits one.
    pub fn shorten(&mut self) {
        self.keys = NoteKeys::new(KeyKind::Schnorr, self.keys.key().0);
        self.pad = Pad(wrapped(self.pad.0.0));
    }

    pub fn secret_key(&self) -> Option<SecretKey> {
        let scalar = || borsh::from_slice(&self.keys.material()[..28]).unwrap();
        self.keys.key().name().map(|_| SecretKey::new(scalar()))
    }

    pub fn note(&self) -> Note {
        let origin = self.place.map_or(NoteOrigin::Plain(self.origin), NoteOrigin::Line);
        Note { head: NoteHead { origin, ..self.keys.head(self.origin) }, balances: self.balances }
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

    /// The pin of a note with its id, and `amount` of `asset` in a slot.
    pub fn pin_if_holding(&self, index: usize, asset: Asset, amount: u64) -> Option<Commitment> {
        let mut other = self.clone();
        other.hold(index, asset, amount);
        Some(other.note().commitment())
    }

    /// Makes its note one that [`RUN`] made at `step`.
    pub fn join_line(&mut self, step: u32) {
        self.place = Some(LinePlace { trail: TRAIL, step, run: RUN });
    }

    /// Makes its order stand as [`RUN`], at a price that allows the usual fills.
    pub fn stand(&mut self) {
        let (first_id, ticket) = (Elements([F::new(21); 8]), TicketHash(Elements([F::new(22); 5])));
        self.standing = Some(Standing { first_id, first_salt: Salt([23; 8]), ticket });
        self.next = Course { trail: TRAIL, run: RUN, last_step: 1_000 }.next();
        (self.terms.price, self.salt) = (Price { give: 1 << 20, get: 3 }, Salt([24; 8]));
    }

    /// Changes where its standing order leads.
    pub fn steer(&mut self, change: impl FnOnce(&mut Course)) {
        let mut course = self.order().course().unwrap();
        change(&mut course);
        self.next = course.next();
    }

    fn order(&self) -> Order {
        let Self { terms, next, pad, salt, standing, pin, .. } = *self;
        Order { head: self.note().head, terms, next, pad, salt, standing, pin }
    }

    pub fn leg(&self, withdrawal: Option<&Withdrawal>) -> Leg {
        let signed = self.keys.sign(&rules().chain, self.order(), withdrawal);
        Leg { signed, balances: self.balances }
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
    pub version: RulesVersion,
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
            version: rules().version,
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

    /// The same under the third rules, where the first leg is short.
    pub fn mixed(&self) -> Self {
        self.with(|s| {
            s.version = RulesVersion::Third;
            s.a.shorten();
            s.b.terms.counterparty = s.b.terms.counterparty.map(|_| s.a.nullifier());
        })
    }

    /// The same with both legs short.
    pub fn short(&self) -> Self {
        self.mixed().with(|s| {
            s.b.shorten();
            s.a.terms.counterparty = s.a.terms.counterparty.map(|_| s.b.nullifier());
        })
    }

    /// The same under the fifth rules.
    pub fn hidden(&self) -> Self {
        self.with(|s| s.version = RulesVersion::Fifth)
    }

    /// The same under the sixth rules, with both orders pinned to their notes as they are now.
    pub fn pinned(&self) -> Self {
        self.with(|s| {
            s.version = RulesVersion::Sixth;
            (s.a.pin, s.b.pin) = (Some(s.a.note().commitment()), Some(s.b.note().commitment()));
        })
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
    pub fn witness(&self) -> Witness {
        let mut rng = StdRng::seed_from_u64(self.history);
        let peaks = (0..self.history.count_ones()).map(|_| Elements(rng.random())).collect();
        let base = Frontier::new(self.history, peaks).unwrap();
        let mut tree = NoteTree::temporary(&Location::new(std::env::temp_dir()), base, 2).unwrap();
        let mut deposited = Party::new(4, GOLD, SILK);
        let action = self.action();
        let place = |party: &Party| match party.home {
            Home::Tree => {
                tree.extend(&[party.note().commitment()]).unwrap();
                InputSource::Parent(tree.frontier().leaves() - 1)
            }
            Home::Deposit => {
                deposited = party.clone();
                InputSource::Batch(0)
            }
            Home::Claimed(source) => source,
        };
        let inputs = [&self.a, &self.b].into_iter().take(action.legs().len()).map(place).collect();

        let Note { head, balances } = deposited.note();
        let deposit =
            Deposit { account: head.key, origin: deposited.origin, lock: head.lock(), balances };
        let parent = RollupState { notes: tree.frontier().clone(), ..RollupState::empty() };
        let batch = Batch {
            number: 0,
            parent: parent.root(),
            height: self.height,
            inbox_entries: 1,
            exits_paid: Vec::new(),
            closed_steps: Vec::new(),
            actions: vec![blank(&action)],
            signature_sum: SignatureSum([0; 32]),
            nullifier_root: Digest::ZERO,
        };
        Witness {
            statement: parent
                .advance(
                    &Rules { version: self.version, ..rules() },
                    vec![InboxEntry::Deposit(deposit)],
                    batch,
                )
                .unwrap(),
            actions: vec![action],
            inputs,
            note_paths: tree
                .open_leaves(&Vec::from_iter(self.history..tree.frontier().leaves()))
                .unwrap()
                .1,
            nullifiers: NullifierWitness::default(),
        }
    }
}

fn blank(action: &Action) -> PostedAction {
    let blank = |Leg { signed: SignedOrder { order, signature }, .. }: &Leg| {
        let short =
            PostedLeg::short(order.head.posted_key(), order.salt, Digest::ZERO, Elements::ZERO);
        let whole = |it: &veil_protocol::Signature| PostedLeg {
            key: order.head.key,
            order: order.digest(),
            signature_point: it.point,
            ..short
        };
        signature.ed25519().map_or(short, whole)
    };
    match action {
        Action::Swap { legs, .. } => PostedAction::Swap(legs.each_ref().map(blank)),
        Action::Withdrawal { leg, withdrawal } => PostedAction::Withdrawal(blank(leg), *withdrawal),
    }
}
