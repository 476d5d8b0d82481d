//! How an owner signs standing orders and follows its notes, from the seed alone (rules O8 and O10).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::run::MaskSource;
use crate::{
    Asset, Balances, ChainId, Change, Commitment, Elements, KeyKind, Line, Lock, Note, NoteHead,
    NoteKeys, Nullifier, Pad, PostedLeg, PublicKey, RulesVersion, Run, RunSecrets, Salt, Seed,
    SignedStandingOrder, SlotIndex, StandingOrder, Terms, TicketHash, Trail, hidden_debug,
};

/// A note, plain or of a line, with all that its owner needs to spend it and to follow it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct HeldNote {
    /// For a note of a line, the keys of the plain note that the line began on.
    pub keys: NoteKeys,
    pub note: Note,
    /// For a note of a line, the pad of the order whose fill made it.
    pub run_pad: Option<Pad>,
}

/// What a first fill's salt tells its owner about the order's id.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OrderTag(pub [u8; 7]);

/// What a posted leg did to a held note.
#[derive(Clone)]
pub struct Followed {
    pub successor: HeldNote,
    pub change: Change,
    pub spent_by: SpentBy,
}

/// The kind of leg that spent a note.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SpentBy {
    /// An order that fills once, whose successor is plain.
    PlainOrder,
    /// The first fill of a standing order.
    FirstFill(OrderTag),
    /// Another fill of the order that made the note, at this time by the operator's word.
    LaterFill { clock_ms: u64 },
}

/// What an order trades, as far as each of its fills shows its owner.
#[derive(BorshSerialize)]
struct Direction {
    give_slot: SlotIndex,
    get_slot: SlotIndex,
    get_asset: Asset,
}

hidden_debug!(HeldNote, OrderTag, Followed, SpentBy);

impl HeldNote {
    pub fn plain(keys: NoteKeys, note: Note) -> Self {
        Self { keys, note, run_pad: None }
    }

    /// The note at `step` of a run, if it holds `balances`. Only its commitment can show that it does.
    pub fn of_run(keys: NoteKeys, run: &RunSecrets, step: u32, balances: Balances) -> Self {
        Self { keys, note: Note { head: run.step(step).head, balances }, run_pad: Some(run.pad) }
    }

    pub fn nullifier(&self) -> Nullifier {
        self.note.head.nullifier()
    }

    /// The run that made it, if it is of a line.
    pub fn run(&self) -> Option<RunSecrets> {
        let head = &self.note.head;
        Some(RunSecrets { line: head.line()?, run: head.place()?.run, pad: self.run_pad? })
    }
}

impl NoteKeys {
    pub fn sign_standing(&self, chain: &ChainId, order: StandingOrder) -> SignedStandingOrder {
        SignedStandingOrder { signature: self.sign(chain, order.first(), None).signature, order }
    }
}

impl Seed {
    /// The trail of the line that begins on the note with this key.
    pub fn trail(&self, chain: &ChainId, key: &PublicKey) -> Trail {
        Trail(Elements::from_stream(&mut self.viewed(chain, "veil/trail", key)))
    }

    /// The variant to try first for these terms. A wallet moves on to one that it has not used on
    /// the note, because two orders with one salt and one direction keep each other alive.
    pub fn first_variant(&self, chain: &ChainId, head: &NoteHead, terms: &Terms) -> u8 {
        let mut variant = [0];
        self.viewed(chain, "veil/variant", &(head.posted_key(), terms)).fill(&mut variant);
        variant[0]
    }

    /// The salt of a standing order that starts on `head`.
    pub fn standing_salt(
        &self,
        chain: &ChainId,
        head: &NoteHead,
        variant: u8,
        tag: OrderTag,
    ) -> Salt {
        let mut salt = [variant; 8];
        salt[1..].copy_from_slice(&self.mask_tag(chain, &head.posted_key(), variant, tag.0));
        Salt(salt)
    }

    /// The tag in the salt of a first fill that posted `key`.
    pub fn order_tag(&self, chain: &ChainId, key: &PublicKey, salt: &Salt) -> OrderTag {
        let [variant, masked @ ..] = salt.0;
        OrderTag(self.mask_tag(chain, key, variant, masked))
    }

    /// A recoverable standing order that starts on the note `head`, which has a Schnorr key.
    /// [Pin it](Self::pinned) before signing it.
    pub fn standing_order(
        &self,
        chain: &ChainId,
        head: NoteHead,
        terms: Terms,
        salt: Salt,
        last_step: u32,
        ticket: TicketHash,
    ) -> StandingOrder {
        let (key, Terms { give_slot, get_slot, get_asset, .. }) = (head.posted_key(), terms);
        let run = self.run(chain, &key, &salt, &Direction { give_slot, get_slot, get_asset });
        let (trail, pad) = (self.trail(chain, &head.key), self.pad(chain, &key, &salt));
        StandingOrder { head, terms, trail, run, last_step, pin: None, pad, salt, ticket }
    }

    /// [`Order::pinned`](crate::Order::pinned) for an order from [`Self::standing_order`].
    pub fn pinned(
        &self,
        chain: &ChainId,
        order: StandingOrder,
        version: RulesVersion,
        balances: Balances,
    ) -> StandingOrder {
        if !version.has_pins() {
            return order;
        }
        let pin = Note { head: order.head, balances }.commitment();
        StandingOrder { pin: Some(pin), run: self.pinned_run(chain, order.run, pin), ..order }
    }

    /// The successor that `leg` made of `held`. `None` if the leg spent another note, or was not
    /// signed from this seed.
    pub fn follow(&self, chain: &ChainId, held: &HeldNote, leg: &PostedLeg) -> Option<Followed> {
        if leg.key != held.note.head.posted_key() {
            return None;
        }
        self.follow_standing_order(chain, held, leg)
            .or_else(|| self.follow_plain_order(chain, &held.note.balances, leg))
    }

    fn follow_standing_order(
        &self,
        chain: &ChainId,
        held: &HeldNote,
        leg: &PostedLeg,
    ) -> Option<Followed> {
        let head = &held.note.head;
        let line = Line { owner: head.key.name()?, trail: self.trail(chain, &head.key) };
        let (pin, successor_lock) = (held.note.commitment(), Lock(line.lock(head.step() + 1)));
        let change_under = |run: &RunSecrets, is_pinned| {
            let source =
                MaskSource { is_pinned, successor_lock, commitments: [pin, leg.commitment] };
            Change::decrypt(KeyKind::Schnorr, &leg.ciphertext, &run.fill_pad(source))
        };
        let later_fill = |is_pinned| {
            let run = held.run()?;
            let spent_by = SpentBy::LaterFill { clock_ms: run.clock_ms(head.step(), &leg.salt) };
            follow_run(held, leg, &run, change_under(&run, is_pinned)?, spent_by)
        };
        let first_fill = |is_pinned| {
            // A fill's pad does not depend on the run, so the change can be read first.
            let pad = self.pad(chain, &leg.key, &leg.salt);
            let unnamed = RunSecrets { line, run: Run(Elements::ZERO), pad };
            let change = change_under(&unnamed, is_pinned)?;
            let Change { give_slot, get_slot, get_asset, .. } = change;
            let direction = Direction { give_slot, get_slot, get_asset };
            let run = self.run(chain, &leg.key, &leg.salt, &direction);
            let run = if is_pinned { self.pinned_run(chain, run, pin) } else { run };
            let spent_by = SpentBy::FirstFill(self.order_tag(chain, &leg.key, &leg.salt));
            follow_run(held, leg, &RunSecrets { run, ..unnamed }, change, spent_by)
        };
        // A leg does not show whether its order has a pin.
        [true, false]
            .into_iter()
            .find_map(|is_pinned| later_fill(is_pinned).or_else(|| first_fill(is_pinned)))
    }

    /// [`Self::follow`] for a plain order, which needs only what its note held `before`.
    pub fn follow_plain_order(
        &self,
        chain: &ChainId,
        before: &Balances,
        leg: &PostedLeg,
    ) -> Option<Followed> {
        let pad = self.pad(chain, &leg.key, &leg.salt);
        let change = Change::decrypt(leg.key.kind(), &leg.ciphertext, &pad)?;
        let (origin, balances) = (leg.nullifier(), change.apply(before).ok()?);
        let keys = (self.possible_successors(chain, &leg.key, &leg.salt))
            .chain(self.successor_before_ladders(chain, &leg.key, &leg.salt))
            .find(|keys| keys.lock().commit(&origin, &balances) == leg.commitment)?;
        let note = Note { head: keys.head(origin), balances };
        let successor = HeldNote::plain(keys, note);
        Some(Followed { successor, change, spent_by: SpentBy::PlainOrder })
    }

    fn run(&self, chain: &ChainId, key: &PublicKey, salt: &Salt, direction: &Direction) -> Run {
        Run(Elements::from_stream(&mut self.viewed(chain, "veil/run", &(key, salt, direction))))
    }

    /// A fill that continues a run shows no pin, so orders with different pins must not share a run.
    fn pinned_run(&self, chain: &ChainId, unpinned: Run, pin: Commitment) -> Run {
        Run(Elements::from_stream(&mut self.viewed(chain, "veil/pinned-run", &(unpinned, pin))))
    }

    /// Masking twice gives the tag back.
    fn mask_tag(&self, chain: &ChainId, key: &PublicKey, variant: u8, tag: [u8; 7]) -> [u8; 7] {
        let mut mask = [0; 7];
        self.viewed(chain, "veil/order-tag", &(key, variant)).fill(&mut mask);
        std::array::from_fn(|i| tag[i] ^ mask[i])
    }
}

fn follow_run(
    held: &HeldNote,
    leg: &PostedLeg,
    run: &RunSecrets,
    change: Change,
    spent_by: SpentBy,
) -> Option<Followed> {
    let balances = change.apply(&held.note.balances).ok()?;
    let made = run.step(held.note.head.step() + 1);
    (made.commitment(&balances) == leg.commitment).then(|| {
        let note = Note { head: made.head, balances };
        let successor = HeldNote { keys: held.keys.clone(), note, run_pad: Some(run.pad) };
        Followed { successor, change, spent_by }
    })
}
