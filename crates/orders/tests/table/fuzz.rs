//! Exchanges that send whatever they can, against a plain model and a replica that replays the log.

use std::collections::HashSet;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use veil_market::{
    Ask, Cause, Claim, Command, Era, Event, ExchangeId, GuardId, Kind, MakerFill, Market, MemberId,
    OperatorCommand, OrderId, Parcel, Rate, Request, RowId, Rules, Side, SignedRequest, Term,
    Ticket,
};
use veil_orders::testing::{Backup, MemoryLog, MemoryRollup};
use veil_orders::{Input, Limits, Usage, VerifiedParcel, VerifiedRequest};
use veil_protocol::{Asset, Fee, HeldNote};

use crate::model::{Judge, Model};
use crate::scene::*;

/// Rules for this market go between an entry's inputs, so that each event can be given to its input.
const DIVIDER: Market = Market { base: Asset(14), quote: Asset(15) };

#[derive(Clone)]
enum Step {
    Level(u32),
    Parcel { parcel: Parcel, is_sound: bool },
    Request(Arc<SignedRequest>),
    Claim(ExchangeId),
    Operator(OperatorCommand),
    Break { era: Era, has_lost: bool },
}

struct Fuzz {
    scene: Scene,
    model: Model,
    /// It gets each entry as bytes, and is often loaded from a snapshot.
    replica: MemoryLog,
    backup: Option<(Backup, Model)>,
    /// Every order and step so far. Any of them may be sent again.
    orders: Vec<Order>,
    steps: Vec<Step>,
    /// Each exchange's term, and the number of its next command.
    streams: [(Term, u64); 2],
    eras: u64,
    /// The format level that the run comes to.
    level: u32,
    rng: StdRng,
}

impl Fuzz {
    fn new(seed: u64, level: u32) -> Self {
        let is_roomy = seed.is_multiple_of(2);
        let tight = Limits { exchanges: 2, rows: 30, orders: 200, marks: 120, upkeep: 1 };
        let scene = Scene::within(if is_roomy { Limits::default() } else { tight });
        let streams =
            [HOME, OTHER].map(|exchange| (scene.log.table.lead(exchange).unwrap().term, 0));
        let mut fuzz = Self {
            scene,
            model: Model::default(),
            replica: MemoryLog::new(MemoryRollup::default(), tight),
            backup: None,
            orders: Vec::new(),
            steps: Vec::new(),
            streams,
            eras: 1,
            level,
            rng: StdRng::seed_from_u64(seed),
        };
        fuzz.model.is_roomy = is_roomy;
        fuzz.reload_replica();
        fuzz.commit(vec![Step::Claim(HOME), Step::Claim(OTHER)]);
        // The other runs raise the level under open orders.
        if seed % 4 < 2 {
            fuzz.commit(vec![Step::Level(level)]);
        }
        fuzz
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.rng.random_ratio(1, count)
    }

    fn run_entry(&mut self) {
        let mut steps = Vec::new();
        match self.rng.random_range(0..200) {
            0 => self.scene.log.now = self.scene.log.now + 61 * SECOND,
            2..=30 => self.scene.log.now = self.scene.log.now + SECOND,
            31..=35 => self.scene.log.rollup.height += 1,
            36 => {
                self.scene.log.rollup.rules.fee =
                    Fee::new(self.rng.random_range(0..=2) * 400).unwrap()
            }
            37..=39 => self.exit(),
            40..=42 => self.backup = Some((self.scene.log.back_up(), self.model.clone())),
            43..=44 => steps.push(self.break_off()),
            45..=60 => self.reload_replica(),
            61..=64 => steps.push(Step::Level(self.rng.random_range(1..=self.level))),
            _ => {}
        }
        for exchange in [HOME, OTHER] {
            if self.scene.log.table.lead(exchange).is_none() || self.one_in(40) {
                steps.push(Step::Claim(exchange));
            }
        }
        for _ in 0..self.rng.random_range(0..8) {
            let step = self.step();
            self.steps.push(step.clone());
            steps.push(step);
        }
        self.commit(steps);
    }

    fn exit(&mut self) {
        if let Some(order) = self.recent_order() {
            let head = self.scene.latest_note(&order).note.head;
            self.scene.log.rollup.revoke(head.nullifier());
        }
    }

    /// Half of the breaks go back to the backup.
    fn break_off(&mut self) -> Step {
        if let Some((backup, model)) = self.backup.take().filter(|_| self.rng.random()) {
            self.scene.log.load(&backup);
            self.model = model;
            self.reload_replica();
        }
        self.eras += 1;
        Step::Break { era: Era(self.eras), has_lost: self.one_in(5) }
    }

    fn reload_replica(&mut self) {
        self.replica.load(&self.scene.log.back_up());
    }

    fn step(&mut self) -> Step {
        let era = Era(self.eras - u64::from(self.one_in(4)));
        match self.rng.random_range(0..100) {
            0..=7 if !self.steps.is_empty() => {
                let step = self.steps.iter().rev().take(200).choose(&mut self.rng);
                step.unwrap().clone()
            }
            8..=11 => Step::Request(self.request()),
            12..=14 => Step::Operator(OperatorCommand::Resume(era)),
            15 => Step::Operator(OperatorCommand::End(era)),
            16..=17 => {
                let rules = Rules { halted: self.one_in(8), ..Rules::usual(MARKET, [0, 0]) };
                Step::Operator(OperatorCommand::Rules(rules))
            }
            _ => self.parcel(),
        }
    }

    fn parcel(&mut self) -> Step {
        let mut is_sound = true;
        let command = match (self.rng.random_range(0..100), self.recent_order()) {
            (0..=24, _) | (_, None) => self.new_order().opening(),
            (54.., _) if self.model.rows.iter().filter(|row| !row.is_suspended).count() < 10 => {
                self.new_order().opening()
            }
            (25..=29, Some(order)) => order.opening(),
            (35..=36, Some(mut order)) => {
                is_sound = false;
                match self.rng.random_range(0..3) {
                    0 => order.open.ticket.attempt += 1,
                    1 => order.open.ticket.id = OrderId(self.rng.random()),
                    _ => order.open.signed.order.last_step -= 1,
                }
                order.opening()
            }
            (37..=39, _) => self.new_order().declining(),
            (40, Some(order)) => order.declining(),
            (41..=43, _) => {
                let mut request = SignedRequest::clone(&self.request());
                is_sound = !self.one_in(4);
                request.request.nonce += u64::from(!is_sound);
                is_sound &= !matches!(request.request.ask, Ask::Resume(_));
                let is_held = request.request.sweep_id().is_some() && self.model.level >= 3;
                match (Arc::new(request), self.scene.log.now - 6 * SECOND) {
                    (signed, asked_by) if is_held => Command::HeldSweep { signed, asked_by },
                    (signed, _) => Command::Request(signed),
                }
            }
            (44..=45, _) => Command::Close { row: self.any_row(|_| true), cause: Cause::Filled },
            (46..=53, _) => Command::Trigger(self.any_row(|ticket| ticket.stop.is_some())),
            _ => self.matching(),
        };
        let sender = usize::from(self.one_in(12));
        let (term, first) = self.streams[sender];
        self.streams[sender].1 += 1;
        let parcel =
            Parcel { exchange: [HOME, OTHER][sender], term, first, commands: vec![command] };
        Step::Parcel { parcel, is_sound }
    }

    fn recent_order(&mut self) -> Option<Order> {
        self.orders.iter().rev().take(30).choose(&mut self.rng).cloned()
    }

    /// Mostly an open row that `fits`, and otherwise any recent order.
    fn any_ticket(&mut self, fits: impl Fn(&Ticket) -> bool) -> Ticket {
        let open =
            self.model.rows.iter().filter(|row| !row.is_suspended).map(|row| row.open.ticket);
        let open =
            open.filter(|ticket| ticket.exchange == HOME && fits(ticket)).choose(&mut self.rng);
        open.filter(|_| !self.one_in(10))
            .unwrap_or_else(|| self.recent_order().unwrap().open.ticket)
    }

    fn any_row(&mut self, fits: impl Fn(&Ticket) -> bool) -> RowId {
        self.any_ticket(fits).row_id()
    }

    fn matching(&mut self) -> Command {
        let taker = self.any_ticket(|ticket| ticket.order.kind != Kind::PostOnly);
        let side = taker.order.side.opposite();
        let fill = |_| {
            let maker = self.any_ticket(|ticket| {
                ticket.order.side == side
                    && ticket.order.kind != Kind::ImmediateOrCancel
                    && ticket.order.market == taker.order.market
            });
            let base = self.rng.random_range(1..=2);
            let (base, quote) = match self.rng.random_range(0..20) {
                0 => (self.rng.random(), self.rng.random_range(0..FUNDS)),
                1 => (self.rng.random_range(0..9), self.rng.random_range(0..30)),
                _ => (base, base * maker.order.price.lot_value()),
            };
            let (maker_gives, taker_gives) = side.give_and_get(base, quote);
            MakerFill { maker: maker.row_id(), maker_gives, taker_gives }
        };
        let count = 1 + taker.id.0 % 3;
        Command::Match { taker: taker.row_id(), fills: (0..count).map(fill).collect() }
    }

    fn request(&mut self) -> Arc<SignedRequest> {
        let order = self.recent_order();
        let (who, id) = order.map_or((ANN, OrderId(0)), |order| (order.who, order.id()));
        let deadline = self.scene.log.now + Duration::from_secs(self.rng.random_range(0..40));
        let ask = match self.rng.random_range(0..40) {
            0 => Ask::Sweep(None),
            1 => Ask::Sweep(Some(MARKET.pair())),
            2..=4 => {
                Ask::Timer { name: id.0 % 2, deadline: Some(deadline).filter(|_| !self.one_in(3)) }
            }
            5..=6 => Ask::Read(vec![id, OrderId(id.0 + 1)]),
            7 => Ask::List { from: id },
            8 => Ask::Bar(vec![id, OrderId(id.0 + self.rng.random_range(0..9))]),
            9 => Ask::Abandon(vec![id, OrderId(id.0 + self.rng.random_range(0..9))]),
            10 => Ask::Bar(vec![OrderId::CLAIM, id, OrderId(id.0 + self.rng.random_range(0..9))]),
            11 => Ask::Read(vec![OrderId::HORIZON]),
            12..=15 if self.model.level >= 3 => Ask::Resume(vec![id, OrderId(id.0 + 1)]),
            _ => Ask::Cancel(vec![id, OrderId(id.0 + self.rng.random_range(0..9))]),
        };
        let signed = self.scene.signed(who, ask);
        if !matches!(signed.request.ask, Ask::Sweep(_)) || self.one_in(2) {
            return signed;
        }
        let name = Request::id_of_sweep(OrderId(self.rng.random_range(0..4) << 32));
        let nonce = Request::nonce_of_sweep(name, signed.request.nonce);
        let key = self.scene.traders[who].seed.account_key();
        Arc::new(Request { nonce, ..signed.request.clone() }.sign(&self.scene.log.chain(), &key))
    }

    /// It may reuse the id or the note of a recent order, replace that, and have a move.
    fn new_order(&mut self) -> Order {
        let old =
            self.recent_order().filter(|old| old.open.funding_move.is_none() && self.one_in(3));
        let who = old.as_ref().map_or(self.rng.random_range(ANN..=BOB), |old| old.who);
        let mut held: HeldNote = match &old {
            Some(old) if self.one_in(5) => old.held.clone(),
            Some(old) if !self.one_in(5) => self.scene.latest_note(old),
            _ => self.scene.note(who),
        };
        let mut ticket = self.new_ticket(who);
        match (old, self.rng.random_range(0..4)) {
            (Some(old), 0) => (ticket.id, ticket.attempt) = (old.id(), self.rng.random()),
            (Some(old), 1..=2) if old.id() != ticket.id => ticket.replaces = Some(old.id()),
            _ => {}
        }
        let mut funding_move = None;
        if ticket.order.kind == Kind::PostOnly && ticket.order.side == Side::Sell && self.one_in(2)
        {
            let (action, [_, part]) =
                self.scene.traders[who].split(&held, (BASE, 20), &self.scene.log.rules());
            funding_move = Some(action.into());
            held = part;
        }
        let last_step = held.note.head.step() + self.rng.random_range(2..12);
        let mut open = self.scene.traders[who].sign_until(ticket, &held, last_step);
        open.funding_move = funding_move;
        self.orders.push(Order { open, held, who });
        self.orders.last().unwrap().clone()
    }

    fn new_ticket(&mut self, who: usize) -> Ticket {
        let kinds = [Kind::PostOnly, Kind::GoodTillTime, Kind::ImmediateOrCancel];
        let (kind, side) = (
            *kinds.choose(&mut self.rng).unwrap(),
            [Side::Buy, Side::Sell][self.rng.random_range(0..2)],
        );
        let mut order = limit(
            side,
            self.rng.random_range(1..=if kind == Kind::ImmediateOrCancel { 4 } else { 20 }),
            kind,
        );
        order.price = Rate::new(if self.one_in(6) { 4 } else { 3 }, 1).unwrap();
        order.expiry = self.scene.log.rollup.height + self.rng.random_range(0..30);
        if side == Side::Sell && self.one_in(8) {
            order.market.quote = Asset(3);
        }
        let (exchange, now) =
            (if self.one_in(12) { OTHER } else { HOME }, self.scene.log.table.moment());
        let plain = self.scene.traders[who].ticket(exchange, order, now);
        let may_show = self.model.level >= 3 && kind != Kind::ImmediateOrCancel;
        // Every field is named, so that a new one does not compile until it is drawn.
        Ticket {
            trader: plain.trader,
            id: plain.id,
            exchange,
            note: plain.note,
            attempt: 0,
            request_tag: self.rng.random(),
            order,
            show: NonZeroU64::new(self.rng.random_range(0..3)).filter(|_| may_show),
            is_quote: kind == Kind::PostOnly && self.one_in(2),
            is_fill_or_kill: kind == Kind::ImmediateOrCancel && self.one_in(2),
            may_self_trade: self.one_in(2),
            stop: Some(order.price).filter(|_| kind != Kind::PostOnly && self.one_in(6)),
            guard: Some(GuardId(self.rng.random())).filter(|_| self.one_in(2)),
            replaces: None,
            max_fee: plain.max_fee,
            fee_budget: plain.fee_budget.min(800 * self.rng.random_range(1..9)),
            era: now.era,
            as_of: now.time,
            open_by: now.time + Duration::from_secs(self.rng.random_range(1..=60)),
            deadline: match self.one_in(3) {
                true => now.time + Duration::from_secs(self.rng.random_range(0..9)),
                false => plain.deadline,
            },
        }
    }

    fn input(&self, step: &Step) -> Input {
        let rules = self.scene.log.rules();
        match step.clone() {
            Step::Parcel { parcel, .. } => {
                Input::Parcel(VerifiedParcel::new(parcel, rules, &self.scene.log.move_key).unwrap())
            }
            Step::Request(signed) => Input::Request(
                VerifiedRequest::new(self.scene.for_gateway(&signed), &rules.chain).unwrap(),
            ),
            Step::Claim(exchange) => Input::Claim(Claim { exchange, member: MemberId(0) }),
            Step::Operator(command) => Input::Operator(command),
            Step::Level(level) => Input::Level(level),
            Step::Break { era, has_lost } => Input::Break { era, has_lost },
        }
    }

    fn commit(&mut self, steps: Vec<Step>) {
        let divider = Input::Operator(OperatorCommand::Rules(Rules::usual(DIVIDER, [0, 0])));
        let mut inputs = vec![divider.clone()];
        inputs.extend(steps.iter().flat_map(|step| [self.input(step), divider.clone()]));
        let log = &mut self.scene.log;
        let (rollup, era) = (log.rollup.clone(), log.table.moment().era);
        self.replica.rollup = rollup.clone();
        self.replica.now = log.now;
        let logged: Vec<Input> = borsh::from_slice(&borsh::to_vec(&inputs).unwrap()).unwrap();
        let (frozen, before) = (self.replica.table.freeze(), borsh::to_vec(&log.table).unwrap());
        let (committed, replayed) = (log.commit(inputs), self.replica.commit(logged));
        assert!(borsh::to_vec(&frozen).unwrap() == before, "an entry changed a frozen table");

        let [events, again] = [&committed, &replayed]
            .map(|entry| Vec::from_iter(entry.events.iter().map(|(_, event)| event.clone())));
        assert!(committed.stamp == replayed.stamp && committed.faults == replayed.faults);
        assert!(
            borsh::to_vec(&(&events, &log.table)).unwrap()
                == borsh::to_vec(&(&again, &self.replica.table)).unwrap()
        );

        let moment = veil_market::Moment { era, ..committed.stamp.moment };
        let mut judge =
            Judge { model: &mut self.model, moment, rollup: &rollup, spent: HashSet::new() };
        let mut parts =
            events.split(|event| matches!(event, Event::Rules(rules) if rules.market == DIVIDER));
        let before = parts.next().unwrap();
        judge.begin(before);
        judge.hear(before);
        for (step, events) in steps.iter().zip(parts.by_ref()) {
            match step {
                Step::Parcel { parcel, is_sound } => judge.parcel(parcel, *is_sound, events),
                Step::Request(signed) => judge.request(&signed.request, events),
                Step::Claim(exchange) => judge.claim(*exchange, events),
                Step::Operator(command) => judge.obey(command),
                Step::Level(level) => judge.raise_to(*level),
                Step::Break { era, has_lost } => judge.begin_era(*era, *has_lost),
            }
            judge.hear(events);
        }
        judge.hear(parts.next().unwrap());
        self.model.compare(&log.table);
        for (stream, exchange) in self.streams.iter_mut().zip([HOME, OTHER]) {
            *stream = log.table.lead(exchange).map_or(*stream, |lead| (lead.term, lead.next));
        }
    }

    /// Lets everything lapse, and returns how many actions were placed.
    fn finish(mut self) -> usize {
        self.scene.log.rollup.height += 100;
        for _ in 0..200 {
            self.scene.log.now = self.scene.log.now + 61 * SECOND;
            self.commit(Vec::new());
        }
        assert_eq!(self.scene.log.table.usage(), Usage::default(), "something takes room for good");
        // A snapshot keeps 9 bytes for each free slot.
        assert!(borsh::object_length(&self.scene.log.table).unwrap() < 1500);
        self.scene.log.rollup.placed().len()
    }
}

/// `VEIL_SEEDS` asks for more runs.
#[test]
fn lying_exchanges_get_exactly_what_the_model_allows_and_a_replica_agrees() {
    let seeds = std::env::var("VEIL_SEEDS").map_or(40, |count| count.parse().unwrap());
    let mut newest = MemoryLog::default();
    newest.commit([Input::Level(u32::MAX)]);
    for level in 1..=newest.table.level() {
        let mut placed = 0;
        for seed in 0..seeds {
            println!("level {level}, seed {seed}");
            let mut fuzz = Fuzz::new(seed, level);
            (0..300).for_each(|_| fuzz.run_entry());
            placed += fuzz.finish();
        }
        println!("{placed} actions");
        assert!(placed as u64 > 50 * seeds, "only {placed} actions were placed");
    }
}

/// The log in memory panics if it is given an action that could not be proven.
#[test]
fn no_change_of_a_parcels_bytes_panics_or_opens_another_order() {
    let mut scene = Scene::new();
    let (held, rules) = (scene.note(ANN), scene.log.rules());
    let (action, [_, part]) = scene.traders[ANN].split(&held, (BASE, 10), &rules);
    let mut maker = scene.sign_on(ANN, &part, limit(Side::Sell, 10, Kind::PostOnly), |_| {});
    maker.open.funding_move = Some(action.into());
    let taker = scene.taker(|ticket| ticket.stop = Rate::new(3, 1));
    let cancel = Command::Request(scene.signed(BOB, Ask::Cancel(vec![OrderId(77)])));
    let commands = [
        maker.opening(),
        taker.opening(),
        Command::Trigger(taker.row_id()),
        matching(&taker, &[(&maker, 2), (&maker, 3)]),
        scene.maker(|_| {}).declining(),
        cancel,
        Command::Close { row: taker.row_id(), cause: Cause::Unmatched },
    ];
    let sound = borsh::to_vec(&scene.parcel(HOME, commands)).unwrap();
    let (backup, rollup) = (scene.log.back_up(), scene.log.rollup.clone());
    let mut judged = 0;
    for (at, byte) in
        (0..sound.len()).flat_map(|at| [0, 0xff, sound[at] ^ 1].map(|byte| (at, byte)))
    {
        let mut bytes = sound.clone();
        bytes[at] = byte;
        let Some(parcel) = borsh::from_slice::<Parcel>(&bytes).ok().filter(|_| bytes != sound)
        else {
            continue;
        };
        scene.log.load(&backup);
        scene.log.rollup = rollup.clone();
        judged += usize::from(scene.log.send(parcel).is_ok());
        let rows = scene.log.table.freeze().image(HOME).rows;
        assert!(
            rows.iter()
                .all(|row| [&maker, &taker].iter().any(|order| order.open.ticket == row.ticket))
        );
    }
    assert!(judged > sound.len(), "only {judged} parcels could be decoded");
}
