//! Random notes, and valid signed actions on them.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use veil_protocol::{
    AccountId, Action, Asset, Balances, Deposit, Element, Elements, Fee, Fill, HEIGHT_LIMIT,
    Height, Leg, Note, NoteKeys, Nullifier, Price, QueuedExit, Rules, SLOTS, STEP_LIMIT, Salt,
    Seed, SignedStandingOrder, SigningKey, Slot, SlotIndex, Terms, TicketHash, Withdrawal,
};

use crate::held::Held;
use crate::standing::StandingPair;

/// Trades with itself, in so few assets that a note always has a slot for one more.
pub struct Owner {
    /// The expiry of the orders that it signs.
    pub expiry: Height,
    rules: Rules,
    seed: Seed,
    account: AccountId,
    assets: [Asset; SLOTS - 1],
    deposits: u64,
    rng: StdRng,
}

/// One side of an action. What it does not give or get is no fee tokens.
#[derive(Clone, Copy)]
struct Side {
    give: Slot,
    get: Slot,
    fee: Fee,
    counterparty: Option<Nullifier>,
}

impl Owner {
    pub fn new(rules: Rules, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let seed = Seed::from_entropy(&seed.to_le_bytes());
        let assets =
            rand::seq::index::sample_array(&mut rng, u16::MAX.into()).expect("enough assets");
        let assets = assets.map(|asset| Asset(asset as u16 + 1));
        Self {
            expiry: HEIGHT_LIMIT - 1,
            rules,
            account: seed.account_key().public(),
            seed,
            assets,
            deposits: 0,
            rng,
        }
    }

    /// Deals in these assets, none of them the fee token, instead of random ones.
    pub fn with_assets(self, assets: [Asset; SLOTS - 1]) -> Self {
        Self { assets, ..self }
    }

    /// From now on it pays the fee of `rules`, and gives new notes their kind of key.
    pub fn set_rules(&mut self, rules: Rules) {
        self.rules = rules;
    }

    /// The key of the ledger account that makes the deposits, the `n`th of them with nonce `n`.
    pub fn account_key(&self) -> SigningKey {
        self.seed.account_key()
    }

    /// A new note with fee tokens and two to five other assets, in amounts of very different sizes.
    pub fn deposit(&mut self) -> (Deposit, Held) {
        let count = self.rng.random_range(2..=5);
        let assets: Vec<_> = self.assets.sample(&mut self.rng, count).copied().collect();
        let mut amount = || (self.rng.random::<u64>() | 1 << 63) >> self.rng.random_range(6..40);
        let others: Vec<_> = assets.into_iter().map(|asset| (asset, amount())).collect();
        let balances = Balances::of(amount(), &others).expect("five assets fit");

        self.deposits += 1;
        let origin = Nullifier::of_deposit(&self.account, self.deposits, 0);
        let keys = self.seed.deposit_keys(&self.rules.chain, self.rules.key_kind(), &origin);
        let deposit = Deposit { account: self.account, origin, lock: keys.lock(), balances };
        (deposit, Held { note: Note { head: keys.head(origin), balances }, keys })
    }

    /// The exit of `held`, as the ledger would queue it.
    pub fn exit(&self, held: &Held) -> QueuedExit {
        let Note { head, balances } = held.note;
        QueuedExit {
            nullifier: head.nullifier(),
            commitment: held.note.commitment(),
            balances,
            payee: self.account,
        }
    }

    /// Each note gives a little of one asset to the other, and pays half the fee.
    pub fn swap(&mut self, a: &Held, b: &Held) -> (Action, [Held; 2]) {
        let give = self.portion(a, Asset::FEE);
        let get = self.portion(b, give.asset);
        let fee = fee(self.rules.fee.units() / 2);
        self.pair([a, b], Side { give, get, fee, counterparty: None })
    }

    /// Signs a standing order on each note, for a very little of one of the other's assets a fill.
    pub fn stand(&mut self, a: &Held, b: &Held) -> StandingPair {
        let sliver = |slot: Slot| Slot { amount: slot.amount.div_ceil(1 << 10), ..slot };
        let give = sliver(self.portion(a, Asset::FEE));
        let get = sliver(self.portion(b, give.asset));
        let [makers_fee, takers_fee] = self.rules.fee.halves();
        let sides = [
            Side { give, get, fee: makers_fee, counterparty: None },
            Side { give: get, get: give, fee: takers_fee, counterparty: None },
        ];
        let orders = [self.standing_order(a, sides[0]), self.standing_order(b, sides[1])];
        StandingPair { orders, notes: [a.clone(), b.clone()], fills: sides.map(|side| side.fill()) }
    }

    fn standing_order(&mut self, held: &Held, side: Side) -> SignedStandingOrder {
        let (Note { head, balances }, chain) = (held.note, self.rules.chain);
        let once = side.terms(&balances, self.expiry);
        let terms =
            Terms { floor: once.floor / 2, ceiling: u64::MAX - once.ceiling % 1000, ..once };
        let salt = Salt(self.rng.random());
        let ticket = TicketHash(Elements(std::array::from_fn(|_| Element::new(self.rng.random()))));
        let order = self.seed.standing_order(&chain, head, terms, salt, STEP_LIMIT - 1, ticket);
        held.keys
            .sign_standing(&chain, self.seed.pinned(&chain, order, self.rules.version, balances))
    }

    /// Moves a little of one asset, and some fee tokens, to a new note.
    pub fn split(&mut self, held: &Held) -> (Action, [Held; 2]) {
        let keys = NoteKeys::new(self.rules.key_kind(), self.rng.random());
        let empty = Held {
            note: Note { head: keys.head(Nullifier::MIN), balances: Balances::EMPTY },
            keys,
        };
        let funding = (held.note.balances.slot(SlotIndex::FEE).amount / 2).min(1 << 24);
        let side = Side {
            give: self.portion(held, Asset::FEE),
            get: Slot::default(),
            fee: fee(funding as i64),
            counterparty: Some(empty.note.head.nullifier()),
        };
        self.pair([held, &empty], side)
    }

    /// Withdraws a little of one asset.
    pub fn withdraw(&mut self, held: &Held) -> (Action, Held) {
        let give = self.portion(held, Asset::FEE);
        let withdrawal = Withdrawal { asset: give.asset, amount: give.amount, payee: self.account };
        let side = Side { give, get: Slot::default(), fee: self.rules.fee, counterparty: None };
        let (leg, successor) = self.leg(held, side, Some(&withdrawal));
        (Action::Withdrawal { leg, withdrawal }, successor)
    }

    /// Up to a sixteenth of one of the note's assets, other than `not`.
    fn portion(&mut self, held: &Held, not: Asset) -> Slot {
        let slots = held.note.balances.held().filter(|slot| slot.asset != not);
        let slot = slots.choose(&mut self.rng).expect("a note has fee tokens and another asset");
        Slot { amount: self.rng.random_range(1..=slot.amount.div_ceil(16)), ..slot }
    }

    fn pair(&mut self, [a, b]: [&Held; 2], first: Side) -> (Action, [Held; 2]) {
        let fee = fee(self.rules.fee.units() - first.fee.units());
        let second = Side { give: first.get, get: first.give, fee, counterparty: None };
        let ((a, next_a), (b, next_b)) = (self.leg(a, first, None), self.leg(b, second, None));
        (Action::Swap { legs: [a, b], first: first.fill() }, [next_a, next_b])
    }

    fn leg(&mut self, held: &Held, side: Side, withdrawal: Option<&Withdrawal>) -> (Leg, Held) {
        let Note { head, balances } = held.note;
        let terms = side.terms(&balances, self.expiry);
        let (_, next_balances) =
            terms.fill(&balances, side.fill()).expect("the terms fit the fill");
        let (order, keys) = self.seed.order(
            &self.rules.chain,
            self.rules.key_kind(),
            head,
            terms,
            Salt(self.rng.random()),
        );
        let order = order.pinned(self.rules.version, balances);
        let leg = Leg { signed: held.keys.sign(&self.rules.chain, order, withdrawal), balances };
        (
            leg,
            Held {
                note: Note { head: keys.head(head.nullifier()), balances: next_balances },
                keys,
            },
        )
    }
}

impl Side {
    fn fill(&self) -> Fill {
        Fill { give: self.give.amount, get: self.get.amount, fee: self.fee }
    }

    /// A limit order that the fill keeps to, with some slack.
    fn terms(&self, balances: &Balances, expiry: Height) -> Terms {
        let slot_for = |asset| {
            let holding = SlotIndex::all().find(|index| balances.slot(*index).asset == asset);
            let free = SlotIndex::all().find(|index| balances.can_hold(*index, asset));
            holding.or(free).expect("there are no more assets than slots")
        };
        let (give_slot, get_slot) = (slot_for(self.give.asset), slot_for(self.get.asset));
        Terms {
            from_empty: *balances == Balances::EMPTY,
            give_slot,
            give_asset: self.give.asset,
            get_slot,
            get_asset: self.get.asset,
            price: Price { give: self.give.amount, get: self.get.amount - self.get.amount / 100 },
            least_get: self.get.amount / 2,
            floor: balances.slot(give_slot).amount.saturating_sub(2 * self.give.amount),
            ceiling: balances.slot(get_slot).amount + 2 * self.get.amount,
            max_fee: self.fee,
            expiry,
            counterparty: self.counterparty,
        }
    }
}

fn fee(units: i64) -> Fee {
    Fee::new(units).expect("sample fees are in range")
}
