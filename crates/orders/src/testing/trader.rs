//! A trader who signs whatever a test wants.

use std::sync::Arc;

use veil_market::{
    Ask, Blind, ExchangeId, GatewayRequest, Kind, LimitOrder, Moment, Open, OrderId, Request,
    SignedRequest, TICKET_LIFETIME, Ticket, Time,
};
use veil_protocol::{
    Action, Asset, Balances, ChainId, Deposit, Fee, Fill, HEIGHT_LIMIT, HeldNote, KeyKind, Leg,
    Note, NoteKeys, Nullifier, Price, PublicKey, Rules, STEP_LIMIT, Salt, Seed, SigningKey,
    SlotIndex, StandingOrder, Terms, hash_of,
};

pub struct Trader {
    pub seed: Seed,
    pub key: PublicKey,
    signer: SigningKey,
    chain: ChainId,
    /// It makes each id, nonce, salt and note new.
    count: u64,
}

impl Trader {
    pub fn new(number: u64, chain: ChainId) -> Self {
        Self::with_seed(Seed::from_entropy(&number.to_le_bytes()), chain)
    }

    pub fn with_seed(seed: Seed, chain: ChainId) -> Self {
        let signer = seed.account_key();
        Self { seed, key: signer.public(), signer, chain, count: 0 }
    }

    /// A new plain note, which the caller must deposit.
    pub fn note(&mut self, balances: Balances) -> HeldNote {
        self.deposit(balances).1
    }

    /// [`Self::note`], after the deposit that makes it.
    pub fn deposit(&mut self, balances: Balances) -> (Deposit, HeldNote) {
        let nonce = self.next();
        let origin = Nullifier::of_deposit(&self.key, nonce, 0);
        let keys = self.seed.deposit_keys(&self.chain, KeyKind::Schnorr, &origin);
        let note = Note { head: keys.head(origin), balances };
        let deposit = Deposit { account: self.key, origin, lock: note.head.lock(), balances };
        (deposit, HeldNote::plain(keys, note))
    }

    /// A ticket with a new id, no options and no deadline. One that may take allows 64 fees of 800.
    pub fn ticket(&mut self, exchange: ExchangeId, order: LimitOrder, decided: Moment) -> Ticket {
        let fee = if order.kind == Kind::PostOnly { 0 } else { 800 };
        Ticket {
            trader: self.key,
            id: OrderId(self.next()),
            exchange,
            note: PublicKey([0; 32]),
            attempt: 0,
            request_tag: 0,
            order,
            is_quote: false,
            is_fill_or_kill: false,
            show: None,
            may_self_trade: false,
            stop: None,
            guard: None,
            replaces: None,
            max_fee: Fee::new(fee).expect("the fee is in range"),
            fee_budget: 64 * fee as u64,
            era: decided.era,
            as_of: decided.time,
            open_by: decided.time + TICKET_LIFETIME,
            deadline: Time::NEVER,
        }
    }

    /// Names `held` in the ticket, and signs the order that it describes, for any number of fills.
    pub fn sign(&mut self, ticket: Ticket, held: &HeldNote) -> Open {
        self.sign_until(ticket, held, STEP_LIMIT - 1)
    }

    /// # Panics
    /// If the note does not hold what the ticket needs.
    pub fn sign_until(&mut self, ticket: Ticket, held: &HeldNote, last_step: u32) -> Open {
        let Note { head, balances } = held.note;
        let ticket = Ticket { note: head.posted_key(), ..ticket };
        let (give, get) = ticket.order.assets();
        let terms = ticket.terms(&balances, slot_for(&balances, give), slot_for(&balances, get));
        let (terms, hash) = (terms.expect("the note fits the ticket"), ticket.hash(&self.chain));
        let salt = Salt(self.next().to_le_bytes());
        let order = self.seed.standing_order(&self.chain, head, terms, salt, last_step, hash);
        let signed = held.keys.sign_standing(&self.chain, order);
        Open { ticket, signed, balances, blind: None, funding_move: None }
    }

    /// The same order, with its note masked in the ticket.
    pub fn mask(&self, open: &Open, held: &HeldNote, blind: Blind) -> Open {
        let ticket = Ticket { note: blind.applied_to(&open.note_name()), ..open.ticket };
        let order = StandingOrder { ticket: ticket.hash(&self.chain), ..open.signed.order };
        let signed = held.keys.sign_standing(&self.chain, order);
        Open { ticket, signed, blind: Some(blind), ..open.clone() }
    }

    pub fn request(&mut self, ask: Ask, decided: Moment) -> Arc<SignedRequest> {
        let (era, as_of, nonce) = (decided.era, decided.time, self.next());
        let request = Request { trader: self.key, era, as_of, nonce, ask };
        Arc::new(request.sign(&self.chain, &self.signer))
    }

    pub fn for_gateway(&self, signed: Arc<SignedRequest>) -> GatewayRequest {
        GatewayRequest::new(signed, &self.chain, &self.signer)
    }

    /// A move that splits `amount` of `asset`, which is not the fee token, off `held`. Returns it, and
    /// the notes that hold the rest and the part.
    pub fn split(
        &mut self,
        held: &HeldNote,
        (asset, amount): (Asset, u64),
        rules: &Rules,
    ) -> (Action, [HeldNote; 2]) {
        let count = self.next();
        let keys = NoteKeys::new(KeyKind::Schnorr, hash_of("empty note", &(self.key, count)));
        let note = Note { head: keys.head(Nullifier::MIN), balances: Balances::EMPTY };
        let empty = HeldNote::plain(keys, note);
        let giving = Terms {
            from_empty: false,
            give_slot: slot_for(&held.note.balances, asset),
            give_asset: asset,
            get_slot: SlotIndex::FEE,
            get_asset: Asset::FEE,
            price: Price { give: amount, get: 0 },
            least_get: 0,
            floor: 0,
            ceiling: u64::MAX,
            max_fee: rules.fee,
            expiry: HEIGHT_LIMIT - 1,
            counterparty: Some(empty.nullifier()),
        };
        let getting = Terms {
            from_empty: true,
            give_slot: SlotIndex::FEE,
            give_asset: Asset::FEE,
            get_slot: slot_for(&Balances::EMPTY, asset),
            get_asset: asset,
            max_fee: Fee::ZERO,
            counterparty: Some(held.nullifier()),
            ..giving
        };
        let legs = [(held, giving), (&empty, getting)].map(|(held, terms)| {
            let (head, salt) = (held.note.head, Salt(self.next().to_le_bytes()));
            let (order, _) = self.seed.order(&self.chain, KeyKind::Schnorr, head, terms, salt);
            Leg { signed: held.keys.sign(&self.chain, order, None), balances: held.note.balances }
        });
        let action = Action::Swap { legs, first: Fill { give: amount, get: 0, fee: rules.fee } };
        let filled = action.execute_under(rules).expect("the note holds the amount and the fee");
        let follow = |(held, leg): (&HeldNote, usize)| {
            self.seed.follow(&self.chain, held, &filled[leg].posted).expect("it is ours").successor
        };
        let successors = [(held, 0), (&empty, 1)].map(follow);
        (action, successors)
    }

    fn next(&mut self) -> u64 {
        self.count += 1;
        self.count
    }
}

/// The slot that holds `asset`, or else the first that is free to.
fn slot_for(balances: &Balances, asset: Asset) -> SlotIndex {
    let holding = SlotIndex::all().find(|slot| balances.slot(*slot).asset == asset);
    let free = SlotIndex::all().find(|slot| balances.can_hold(*slot, asset));
    holding.or(free).expect("the note has a free slot")
}
