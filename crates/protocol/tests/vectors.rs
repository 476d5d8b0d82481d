//! Reproduces `tests/vectors/vectors.json`, which a Python program computed from `docs/spec`.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::{Value, json};
use veil_protocol::field::compress;
use veil_protocol::schnorr::{OFFSET, Scalar, SecretKey};
use veil_protocol::{
    Action, Aged, Asset, Balances, Batch, ChainId, CheckedAction, Digest, Elements, Encoded,
    Envelope, Fee, Fill, Frontier, Genesis, HeldNote, InboxEntry, IndexedLeaf, KeyKind,
    LedgerParams, Leg, Note, NoteKeys, Nullifier, OrderTag, Price, Promise, PublicKey, RollupState,
    Rules, RulesVersion, SealingKey, Seed, SignatureSum, SignedStandingOrder, SigningKey, Slot,
    SlotIndex, SpentBy, Submission, Terms, Token, UnsealingKey, Withdrawal,
};

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../tests/vectors/vectors.json")).unwrap()
}

fn bytes(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn decoded<T: BorshDeserialize>(value: &Value) -> T {
    borsh::from_slice(&bytes(value)).unwrap()
}

fn encoded(value: &impl BorshSerialize) -> Value {
    hex::encode(borsh::to_vec(value).unwrap()).into()
}

fn number<T: TryFrom<u64>>(value: &Value) -> T {
    value.as_u64().unwrap().try_into().ok().unwrap()
}

fn fee(value: &Value) -> Fee {
    Fee::new(value.as_i64().unwrap()).unwrap()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().filter(|items| !items.is_empty()).unwrap()
}

fn terms(leg: &Value) -> Terms {
    let terms = &leg["terms"];
    Terms {
        from_empty: leg["from_empty"].as_bool().unwrap(),
        give_slot: SlotIndex::new(number(&terms["give_slot"])).unwrap(),
        give_asset: Asset(number(&terms["give_asset"])),
        get_slot: SlotIndex::new(number(&terms["get_slot"])).unwrap(),
        get_asset: Asset(number(&terms["get_asset"])),
        price: Price { give: number(&terms["price_give"]), get: number(&terms["price_get"]) },
        least_get: number(&terms["least_get"]),
        floor: number(&terms["floor"]),
        ceiling: number(&terms["ceiling"]),
        max_fee: fee(&terms["max_fee"]),
        expiry: number(&terms["expiry"]),
        counterparty: Some(decoded(&terms["counterparty"])).filter(|it| *it != Nullifier::MIN),
    }
}

fn describe(note: &Note) -> Value {
    let slots = note.balances.slots().map(|it| json!({"asset": it.asset.0, "amount": it.amount}));
    json!({
        "key": encoded(&note.head.key),
        "secret": encoded(&note.head.secret),
        "origin": encoded(&note.head.plain_origin().unwrap()),
        "slots": slots,
        "nullifier": encoded(&note.head.nullifier()),
        "lock": encoded(&note.head.lock()),
        "id": encoded(&note.head.id()),
        "commitment": encoded(&note.commitment()),
    })
}

fn describe_state(state: &RollupState) -> Value {
    json!({"encoding": encoded(state), "root": encoded(&state.root())})
}

fn nullifier_root(inserted: &[Nullifier]) -> Digest {
    let mut tree = Frontier::default();
    for &key in [Nullifier::MIN].iter().chain(inserted) {
        let next = inserted.iter().copied().filter(|other| *other > key).min();
        tree.push(IndexedLeaf { key, next: next.unwrap_or(Nullifier::MAX) }.hash());
    }
    tree.root()
}

/// Plays the file's deposits and actions from their inputs, and compares every result.
struct Replay {
    vectors: Value,
    rules: Rules,
    /// Each note so far, with its keys and its owner's seed.
    notes: HashMap<PublicKey, (Note, NoteKeys, Seed)>,
    tree: Frontier,
}

impl Replay {
    fn deposit(&mut self, vector: &Value) {
        let seed = Seed::from_entropy(&bytes(&vector["entropy"]));
        let account = seed.account_key().public();
        assert_eq!(encoded(&account), vector["account"]);
        let origin =
            Nullifier::of_deposit(&account, number(&vector["nonce"]), number(&vector["index"]));
        let (chain, payee) = (&self.rules.chain, decoded(&self.vectors["payee"]));
        let kind = decoded::<PublicKey>(&vector["note"]["key"]).kind();
        let keys = seed.deposit_keys(chain, kind, &origin);
        let slots = std::array::from_fn(|index| {
            let slot = &vector["note"]["slots"][index];
            Slot { asset: Asset(number(&slot["asset"])), amount: number(&slot["amount"]) }
        });
        let note = Note { head: keys.head(origin), balances: Balances::new(slots).unwrap() };
        assert_eq!(encoded(&keys.sign_exit(chain, &note, &payee)), vector["exit_signature"]);
        assert_eq!(encoded(&keys.revoke(chain).signature), vector["revocation"]);
        assert_eq!(
            encoded(&keys.claim_compensation(chain, payee).signature),
            vector["compensation"]
        );
        self.append(note, keys, seed, &vector["note"]);
    }

    fn action(&mut self, index: u32, vector: &Value) -> CheckedAction {
        let position = self.tree.leaves();
        let withdrawal = vector["withdrawal"].is_string().then(|| decoded(&vector["withdrawal"]));
        let mut legs: Vec<_> = (list(&vector["legs"]).iter())
            .map(|leg| self.leg(leg, &vector["legs"][0], withdrawal.as_ref()))
            .collect();
        let (leg, first) = legs.remove(0);
        let action = match withdrawal {
            Some(withdrawal) => Action::Withdrawal { leg, withdrawal },
            None => Action::Swap { legs: [leg, legs.remove(0).0], first },
        };
        assert_eq!(Submission::from(action.clone()).encode(), bytes(&vector["submission"]));
        let checked = action.check(&self.rules).unwrap();
        let posted = checked.posted().legs().iter().map(encoded);
        assert!(posted.eq(list(&vector["legs"]).iter().map(|leg| leg["posted"].clone())));

        let (batch, height) = (number(&self.vectors["batch"]), number(&self.vectors["height"]));
        let key = SigningKey::from_bytes(&decoded(&self.vectors["receipt_key"]));
        let promise = Promise::new(batch, index, height, position, checked.posted());
        assert_eq!(promise.sign(&self.rules.chain, &key).to_string(), vector["receipt"]);
        checked
    }

    /// An empty note belongs to the owner of the action's `first` leg.
    fn leg(&mut self, vector: &Value, first: &Value, out: Option<&Withdrawal>) -> (Leg, Fill) {
        let (terms, chain) = (terms(vector), self.rules.chain);
        let (note, keys, seed) = if terms.from_empty {
            let keys =
                NoteKeys::new(self.rules.key_kind(), decoded(&self.vectors["split_material"]));
            let note = Note { head: keys.head(Nullifier::MIN), balances: Balances::EMPTY };
            (note, keys, self.notes[&decoded(&first["key"])].2.clone())
        } else {
            self.notes[&decoded(&vector["key"])].clone()
        };
        let (order, next) =
            seed.order(&chain, self.rules.key_kind(), note.head, terms, decoded(&vector["salt"]));
        assert_eq!(encoded(&order.pad), vector["pad"]);
        let is_short = note.head.key.name().is_some();
        let digest =
            if is_short { encoded(&order.whole_digest()) } else { encoded(&order.digest()) };
        assert_eq!(digest, vector["digest"]);
        let leg = Leg { signed: keys.sign(&chain, order, out), balances: note.balances };
        assert_eq!(encoded(&leg.signed.signature), vector["signature"]);

        let amounts = &vector["fill"];
        let (give, get) = (number(&amounts["give"]), number(&amounts["get"]));
        let fill = Fill { give, get, fee: fee(&amounts["fee"]) };
        let filled = leg.fill(fill).unwrap();
        assert_eq!(encoded(&filled.posted.ciphertext), vector["ciphertext"]);
        let successor = Note { head: next.head(filled.nullifier), balances: filled.successor };
        self.append(successor, next, seed, &vector["successor"]);
        (leg, fill)
    }

    fn append(&mut self, note: Note, keys: NoteKeys, seed: Seed, vector: &Value) {
        assert_eq!(describe(&note), *vector);
        let root = &self.vectors["note_roots"][self.tree.leaves() as usize];
        self.tree.push(note.commitment());
        assert_eq!(encoded(&self.tree.root()), *root);
        self.notes.insert(note.head.key, (note, keys, seed));
    }
}

#[test]
fn the_compression_function_matches_the_vectors() {
    for vector in list(&vectors()["compressions"]) {
        let (left, right) = decoded(&vector["input"]);
        assert_eq!(encoded(&compress(&left, &right)), vector["output"]);
    }
}

/// Returns the checked actions, and the note tree after them.
fn replay(vectors: &Value, version: RulesVersion) -> (Vec<CheckedAction>, Frontier) {
    let rules = Rules {
        chain: ChainId(decoded(&vectors["chain"])),
        fee: fee(&vectors["flat_fee"]),
        operator: PublicKey([0; 32]),
        version,
    };
    let mut replay = Replay {
        vectors: vectors.clone(),
        rules,
        notes: HashMap::new(),
        tree: Frontier::default(),
    };
    list(&vectors["deposits"]).iter().for_each(|deposit| replay.deposit(deposit));
    let actions: Vec<_> = (list(&vectors["actions"]).iter().zip(0..))
        .map(|(action, index)| replay.action(index, action))
        .collect();
    assert_eq!(encoded(&SignatureSum::of_actions(&rules, &actions)), vectors["signature_sum"]);
    assert_eq!(replay.tree.leaves() as usize, list(&vectors["note_roots"]).len());
    (actions, replay.tree)
}

#[test]
fn v2_v4_v8_v10_v11_schnorr_keys_short_legs_and_a_packed_batch_match_the_vectors() {
    let mut vectors = vectors();
    let third = vectors["third_rules"].as_object().unwrap().clone();
    vectors.as_object_mut().unwrap().extend(third);
    let generator = *SecretKey::new(Scalar::from(1)).point();
    for (point, name) in [(*OFFSET, "offset"), (generator, "generator")] {
        assert_eq!(encoded(&[point.x, point.y].map(|it| Elements(it.cells))), vectors[name]);
    }
    let (actions, _) = replay(&vectors, RulesVersion::Third);
    let batch = Batch::decode(&bytes(&vectors["posted_batch"])).unwrap();
    assert!(batch.actions.iter().eq(actions.iter().map(CheckedAction::posted)));
    assert_eq!(batch.encode(), bytes(&vectors["posted_batch"]));
    let rules = Genesis::decode(&bytes(&vectors["genesis"]["file"])).unwrap().rules();
    assert_eq!(rules.version, RulesVersion::Third);
    assert_eq!(encoded(&rules.chain), vectors["genesis"]["chain"]);
}

#[test]
fn keys_notes_orders_ciphertexts_signatures_and_receipts_match_the_vectors() {
    let vectors = vectors();
    let (actions, notes) = replay(&vectors, RulesVersion::Second);
    let legs = actions.iter().flat_map(|action| action.posted().legs());
    let spent: Vec<_> = legs.map(|leg| leg.nullifier()).collect();
    let state = RollupState {
        batches: number::<u64>(&vectors["batch"]) + 1,
        actions: actions.len() as u64,
        height: number(&vectors["height"]),
        inbox_cursor: list(&vectors["deposits"]).len() as u64,
        notes,
        nullifiers: spent.len() as u64,
        nullifier_root: nullifier_root(&spent),
    };
    assert_eq!(describe_state(&state), vectors["states"][1]);
}

#[test]
fn genesis_its_state_root_and_the_chain_id_match_the_vectors() {
    let vectors = vectors();
    let vector = &vectors["genesis"];
    let token = |token: &Value| Token {
        symbol: token[0].as_str().unwrap().into(),
        decimals: number(&token[1]),
    };
    let genesis = Genesis {
        fee: fee(&vector["flat_fee"]),
        operator: decoded(&vector["operator_key"]),
        receipt_key: decoded(&vector["receipt_key"]),
        sealing_key: SealingKey(decoded(&vector["sealing_key"])),
        tokens: list(&vector["tokens"]).iter().map(token).collect(),
        aged: Aged { seed: decoded(&vector["aged_seed"]), count: number(&vector["aged_count"]) },
        state: RollupState::empty(),
        ledger: LedgerParams {
            block_time_ms: number(&vector["block_time_ms"]),
            admin: decoded(&vector["admin_key"]),
            bond: number(&vector["bond"]),
            operator_funds: number(&vector["operator_funds"]),
            exit_delay: number(&vector["exit_delay"]),
        },
        governor: None,
        starts_under: RulesVersion::First,
    };
    assert_eq!(genesis.check(), Ok(()));
    assert_eq!(genesis.encode(), bytes(&vector["file"]));
    assert_eq!(describe_state(&genesis.state), vectors["states"][0]);
    assert_eq!(encoded(&genesis.rules().chain), vector["chain"]);
}

#[test]
fn the_sealed_leg_in_the_vectors_opens_to_the_first_leg() {
    let vectors = vectors();
    let key = UnsealingKey::from_bytes(&decoded(&vectors["wire"]["unsealing_key"]));
    assert_eq!(encoded(&key.public()), vectors["genesis"]["sealing_key"]);
    let open = Submission::decode(&bytes(&vectors["actions"][0]["submission"])).unwrap();
    let mut sealed = open.clone();
    let Action::Swap { legs: [first, _], .. } = &mut sealed else { panic!("it is a swap") };
    *first = Envelope::Sealed(decoded(&vectors["wire"]["sealed_first_leg"]));
    assert_eq!(Submission::from(key.open(sealed).unwrap()), open);
}

fn describe_spendable(note: &Note) -> Value {
    json!({
        "note": encoded(note),
        "posted_key": encoded(&note.head.posted_key()),
        "nullifier": encoded(&note.head.nullifier()),
        "id": encoded(&note.head.id()),
        "commitment": encoded(&note.commitment()),
    })
}

/// An owner who signs the vectors' orders again, and follows their posted legs.
struct LineReplay {
    version: RulesVersion,
    chain: ChainId,
    seed: Seed,
    held: HeldNote,
}

impl LineReplay {
    fn new(vectors: &Value, version: RulesVersion, story: &Value) -> Self {
        let chain = decoded(&vectors["chain"]);
        let (seed, origin) =
            (Seed::from_entropy(&bytes(&story["entropy"])), decoded(&story["origin"]));
        let keys = seed.deposit_keys(&chain, KeyKind::Schnorr, &origin);
        let note = Note { head: keys.head(origin), ..decoded(&story["deposit"]["note"]) };
        assert_eq!(describe_spendable(&note), story["deposit"]);
        Self { version, chain, seed, held: HeldNote::plain(keys, note) }
    }

    fn stand(&mut self, vector: &Value) {
        let (chain, head, tag) =
            (self.chain, self.held.note.head, OrderTag(decoded(&vector["tag"])));
        let given = decoded::<SignedStandingOrder>(&vector["signed"]).order;
        let variant = self.seed.first_variant(&chain, &head, &given.terms);
        let salt = self.seed.standing_salt(&chain, &head, variant, tag);
        let order = self.seed.standing_order(
            &chain,
            head,
            given.terms,
            salt,
            given.last_step,
            given.ticket,
        );
        let order = self.seed.pinned(&chain, order, self.version, self.held.note.balances);
        let signed = self.held.keys.sign_standing(&chain, order);
        assert_eq!(encoded(&signed), vector["signed"]);
        for (vector_leg, step) in list(&vector["legs"]).iter().zip(head.step()..) {
            let clock_ms = number(&vector_leg["clock_ms"]);
            let leg = signed.leg(step, self.held.note.balances, clock_ms);
            assert_eq!(encoded(&leg.signed.order.whole_digest()), vector["digest"]);
            let is_first = step == head.step();
            let expected =
                if is_first { SpentBy::FirstFill(tag) } else { SpentBy::LaterFill { clock_ms } };
            assert!(self.fill(&leg, vector_leg) == expected);
        }
    }

    fn fill(&mut self, leg: &Leg, vector: &Value) -> SpentBy {
        assert_eq!(encoded(leg), vector["leg"]);
        let amounts = &vector["fill"];
        let (give, get) = (number(&amounts["give"]), number(&amounts["get"]));
        let posted = leg.fill(Fill { give, get, fee: fee(&amounts["fee"]) }).unwrap().posted;
        assert_eq!(encoded(&posted), vector["posted"]);
        let followed = self.seed.follow(&self.chain, &self.held, &posted).unwrap();
        assert_eq!(describe_spendable(&followed.successor.note), vector["successor"]);
        self.held = followed.successor;
        followed.spent_by
    }
}

#[test]
fn o4_o5_o6_o7_o8_o9_o10_standing_orders_and_their_line_match_the_vectors() {
    replay_line(RulesVersion::Fifth, "fifth_rules");
}

#[test]
fn l16_o8_u7_pinned_orders_and_a_genesis_of_the_sixth_rules_match_the_vectors() {
    replay_line(RulesVersion::Sixth, "sixth_rules");
    replay_closure(RulesVersion::Sixth, "sixth_rules");
}

fn replay_line(version: RulesVersion, name: &str) {
    let vectors = vectors();
    let story = &vectors[name];
    let mut replay = LineReplay::new(&vectors, version, story);
    list(&story["orders"]).iter().for_each(|order| replay.stand(order));

    let given = decoded::<Leg>(&story["leaving"]["leg"]).signed.order;
    let Note { head, balances } = replay.held.note;
    let (order, _) =
        replay.seed.order(&replay.chain, KeyKind::Schnorr, head, given.terms, given.salt);
    let order = order.pinned(version, balances);
    let leg = Leg { signed: replay.held.keys.sign(&replay.chain, order, None), balances };
    assert!(replay.fill(&leg, &story["leaving"]) == SpentBy::PlainOrder);
}

#[test]
fn r4_r5_r6_u6_a_closure_its_batch_and_a_genesis_of_the_fifth_rules_match_the_vectors() {
    replay_closure(RulesVersion::Fifth, "fifth_rules");
}

fn replay_closure(version: RulesVersion, name: &str) {
    let vectors = vectors();
    let story = &vectors[name];
    let LineReplay { chain, seed, held, .. } = LineReplay::new(&vectors, version, story);
    let (trail, vector) = (seed.trail(&chain, &held.keys.key()), &story["closing"]);
    let closure = held.keys.close_line(&chain, trail).unwrap();
    let entry = InboxEntry::Closure(closure.line);
    let claim = held.keys.claim_line_compensation(&chain, trail, 3, decoded(&vectors["payee"]));

    let genesis = Genesis::decode(&bytes(&story["genesis"]["file"])).unwrap();
    let rules = genesis.rules();
    assert_eq!(rules.version, version);
    assert_eq!(genesis.encode(), bytes(&story["genesis"]["file"]));
    assert_eq!(encoded(&rules.chain), story["genesis"]["chain"]);
    let batch = Batch::decode(&bytes(&vector["batch"])).unwrap();
    let statement = genesis.state.advance(&rules, vec![entry], batch).unwrap();
    let ([void], [inserted]) = (&statement.void[..], &statement.inserted[..]) else {
        panic!("a closure at step 3 shows one nullifier and inserts one");
    };
    let computed = json!({
        "closure": encoded(&closure),
        "entry": encoded(&entry),
        "queued_under": encoded(&entry.queued_under().unwrap()),
        "void": encoded(void),
        "inserted": encoded(inserted),
        "compensation": encoded(&claim.unwrap()),
        "batch": hex::encode(statement.batch.encode()),
    });
    assert_eq!(computed, *vector);
}
