//! A swap of 30 gold for 70 silver, which each test bends in one way.

use veil_protocol::*;

pub const GOLD: Asset = Asset(1);
pub const SILVER: Asset = Asset(2);

pub fn fee(units: i64) -> Fee {
    Fee::new(units).unwrap()
}

pub fn slot(index: usize) -> SlotIndex {
    SlotIndex::new(index).unwrap()
}

pub fn operator() -> SigningKey {
    SigningKey::from_bytes(&[9; 32])
}

pub fn rules() -> Rules {
    Rules {
        chain: ChainId([1; 32]),
        fee: fee(24),
        operator: operator().public(),
        version: veil_protocol::RulesVersion::Second,
    }
}

/// A leg before it is signed.
pub struct Side {
    pub seed: Seed,
    pub keys: NoteKeys,
    pub balances: Balances,
    pub terms: Terms,
}

impl Side {
    fn new(owner: u8, give: (Asset, u64), get: (Asset, u64)) -> Self {
        let terms = Terms {
            from_empty: false,
            give_slot: slot(1),
            give_asset: give.0,
            get_slot: slot(2),
            get_asset: get.0,
            price: Price { give: give.1, get: get.1 },
            least_get: get.1,
            floor: 100 - give.1,
            ceiling: u64::MAX,
            max_fee: fee(12),
            expiry: 10,
            counterparty: None,
        };
        let balances = Balances::of(50, &[(give.0, 100)]).unwrap();
        Self {
            seed: Seed::from_entropy(&[owner]),
            keys: NoteKeys::from_material([owner; 32]),
            balances,
            terms,
        }
    }

    pub fn leg(&self, withdrawal: Option<&Withdrawal>) -> Leg {
        let chain = rules().chain;
        let head = self.keys.head(Nullifier([7; 28]));
        let (order, _) = self.seed.order(&chain, head.key.kind(), head, self.terms, Salt([3; 8]));
        Leg { signed: self.keys.sign(&chain, order, withdrawal), balances: self.balances }
    }
}

pub struct Swap {
    pub a: Side,
    pub b: Side,
    pub fill: Fill,
}

impl Swap {
    pub fn between(a: u8, b: u8) -> Self {
        Self {
            a: Side::new(a, (GOLD, 30), (SILVER, 70)),
            b: Side::new(b, (SILVER, 70), (GOLD, 30)),
            fill: Fill { give: 30, get: 70, fee: fee(12) },
        }
    }

    pub fn action(&self) -> Action {
        Action::Swap { legs: [self.a.leg(None), self.b.leg(None)], first: self.fill }
    }
}

/// Why the swap is refused once `bend` has changed it, if it is.
pub fn breach(bend: impl FnOnce(&mut Swap)) -> Option<Breach> {
    let mut swap = Swap::between(1, 2);
    bend(&mut swap);
    swap.action().check(&rules()).err()
}
