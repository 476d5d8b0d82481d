mod eras;
mod fencing;
mod room;
mod table;

use std::collections::{BTreeMap, VecDeque};

use veil_api::ledger::{LedgerStatus, Settings};
use veil_chain::ChainState;
use veil_node::LedgerTip;
use veil_protocol::{Charter, Height, PublicKey, Refusal, RollupState};
use veil_settlement::Outlook;

use super::*;
use crate::ordering::{Chore, TableEntry};
use crate::parcel::ActionRef;
use crate::testing::Bench;

const EPOCH: u64 = 5;
const TICK: Duration = Duration::from_millis(20);

/// A leader with gateways 0 and 1, and a log that commits when the test says so.
struct World {
    core: Core,
    now: Instant,
    surroundings: Surroundings,
    log: VecDeque<Command>,
    decisions: BTreeMap<u64, Decision>,
    /// What each stream has been told, in order.
    told: [Vec<StreamStanding>; 2],
    closed: Vec<StreamId>,
    /// The latest that a stream has been told.
    terms: Option<veil_api::sequencer::LeaderTerms>,
    table_log: VecDeque<TableEntry>,
    /// These four are all that has been published, in order.
    events: Vec<veil_market::Event>,
    verdicts: Vec<(CallId, Option<veil_market::Fault>)>,
    news: Vec<(CallId, veil_api::orders::FromLog)>,
    closed_calls: Vec<CallId>,
}

impl World {
    /// Also returns a chain of this many swaps.
    fn new(links: usize) -> (Self, Vec<ActionRef>) {
        Self::on(Bench::new(), links)
    }

    fn on(bench: Bench, links: usize) -> (Self, Vec<ActionRef>) {
        let (mut world, chain) = Self::before_survey(bench, links);
        world.learn_of_break(true, 1);
        (world, chain)
    }

    /// Its leader has yet to learn whether there has been a break.
    fn before_survey(mut bench: Bench, links: usize) -> (Self, Vec<ActionRef>) {
        let now = Instant::now();
        let notes = bench.deposit();
        let chain = bench.chain(notes, links);
        let (genesis, block_time) = (&bench.genesis, bench.genesis.block_time());
        let header = ChainState::genesis(genesis).header().clone();
        let status = LedgerStatus {
            revision: 0,
            settings: Settings {
                limits: header.limits,
                reorg_rate: 0.0,
                reorg_seed: 0,
                stalled: false,
            },
            head: header.clone(),
            finalized: header,
            reorgs: 0,
            admin_orders: 0,
            operator_funds: u128::MAX,
            charter: Charter::at_genesis(genesis).into(),
            fees_earned: 0,
            late_batches: 0,
            short_of_room: false,
            offered_batches: 0,
            is_freeze_near: false,
            pace: None,
            operator: genesis.operator,
        };
        let surroundings = Surroundings {
            leading: Some(EPOCH),
            ledger: Some(LedgerTip { asked_at: now, status: Arc::new(status) }),
            final_blocks: Arc::default(),
            reign: 0,
            is_unbroken: false,
            has_gone_back: false,
            holdings: Some(Vec::new()),
            testimony: Testimony::default(),
            outlook: Some(Outlook::at_rest(block_time, 4)),
            short_of_room: false,
            holds_receipt_key: Arc::new(|_| true),
            unix_time: Duration::ZERO,
            directory: Arc::default(),
            saved_rules: Arc::default(),
        };
        let core = Core::new(bench.ordering, Admission::new(block_time, 512));
        let (log, decisions, told, closed) = Default::default();
        let mut world = Self {
            core,
            now,
            surroundings,
            log,
            decisions,
            told,
            closed,
            terms: None,
            table_log: VecDeque::new(),
            events: Vec::new(),
            verdicts: Vec::new(),
            news: Vec::new(),
            closed_calls: Vec::new(),
        };
        world.wait(TICK);
        (0..2).for_each(|stream| world.step(Input::Joined { stream, epoch: EPOCH }));
        (world, chain)
    }

    fn step(&mut self, input: Input) {
        for output in self.core.step(self.now, [input]).unwrap() {
            match output {
                Output::Propose { command, .. } => self.log.push_back(command),
                Output::Reply { stream, reply } => {
                    self.decisions.extend(reply.decisions);
                    self.terms = reply.terms.map(|(terms, _)| terms).or(self.terms.take());
                    self.told[stream as usize].push(reply.standing);
                }
                Output::Close { stream } => self.closed.push(stream),
                Output::ProposeForTable(entry) => self.table_log.push_back(entry),
                Output::Publish(bulletin) => self.publish(bulletin),
                _ => {}
            }
        }
    }

    fn publish(&mut self, bulletin: Bulletin) {
        match bulletin {
            Bulletin::Applied(entry) => {
                let verdicts = entry.callers.into_iter().flat_map(|callers| callers.verdicts);
                self.verdicts.extend(verdicts.map(|verdict| (verdict.call, verdict.fault)));
                self.events.extend(entry.applied.into_events().into_iter().map(|(_, event)| event));
            }
            Bulletin::Tell(call, news) => self.news.push((call, news)),
            Bulletin::Resumed(..) => {}
            Bulletin::Close(call) => self.closed_calls.push(call),
        }
    }

    /// Forgets all that is not in the log.
    fn restart(&mut self) {
        self.core.admission = Admission::new(self.core.admission.block_time(), 512);
    }

    fn wait(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(TICK).ceil() as u32 {
            self.now += TICK;
            if let Some(tip) = &self.surroundings.ledger {
                let (blocks, last) = (&mut self.surroundings.final_blocks, &tip.status.finalized);
                Arc::make_mut(blocks).entry(last.height).or_insert(last.hash());
            }
            self.step(Input::Tick(self.surroundings.clone()));
        }
    }

    fn send(&mut self, stream: StreamId, first_id: u64, actions: &[ActionRef]) {
        self.submit(stream, first_id, actions, false);
    }

    fn submit(&mut self, stream: StreamId, first_id: u64, actions: &[ActionRef], resend: bool) {
        self.submit_in(Some(self.core.ordering.era()), stream, first_id, actions, resend);
    }

    fn submit_in(
        &mut self,
        era: Option<veil_market::Era>,
        stream: StreamId,
        first_id: u64,
        actions: &[ActionRef],
        resend: bool,
    ) {
        let request = |(action, id): (&ActionRef, _)| Request {
            id,
            action: action.clone(),
            resend,
            until: None,
            decline: None,
            era,
            fence: 0,
        };
        let requests = actions.iter().zip(first_id..).map(request).collect();
        self.step(Input::Requests { stream, requests });
    }

    fn commit(&mut self) {
        while let Some(command) = self.log.pop_front() {
            self.step(Input::Committed(command));
        }
        while let Some(entry) = self.table_log.pop_front() {
            self.step(Input::Table(entry.committed(0, ())));
        }
    }

    fn status(&mut self) -> &mut LedgerStatus {
        Arc::make_mut(&mut self.surroundings.ledger.as_mut().unwrap().status)
    }

    /// The ledger makes `height` final, with a changed charter.
    fn reach(&mut self, height: Height, amend: impl FnOnce(&mut Charter)) {
        self.status().finalized.height = height;
        let charter = Arc::make_mut(&mut self.status().charter);
        charter.revision += 1;
        amend(charter);
        for _ in 0..2 {
            self.wait(TICK);
            self.commit();
        }
    }

    /// Checks that nothing is decided or logged, for this `cause`.
    #[track_caller]
    fn assert_in_doubt(&mut self, action: &[ActionRef], cause: Unavailable) {
        self.wait(TICK);
        self.send(0, 100, action);
        self.submit(0, 101, action, true);
        let Decision::Refused(Refusal::Unavailable { cause: given, .. }) = self.decisions[&100]
        else {
            panic!("the first copy was not turned away");
        };
        assert_eq!((given, self.core.summary(self.now).doubt), (cause, Some(cause)));
        assert!(matches!(self.decisions[&101], Decision::Unknown) && self.log.is_empty());
    }

    fn placed(&self) -> usize {
        self.decisions.values().filter(|it| matches!(it, Decision::Placed(..))).count()
    }

    fn standing(&self, stream: usize) -> StreamStanding {
        *self.told[stream].last().unwrap()
    }
}

/// Of a builder inside a sequencer.
fn holding(builder: u64, built: &RollupState) -> Holding {
    Holding {
        builder,
        name: None,
        built: Some(built.clone().into()),
        misses_blocks: false,
        rollback_evidence: Arc::default(),
    }
}

#[test]
fn an_action_is_answered_only_after_its_commit_and_a_retry_at_once() {
    let (mut world, chain) = World::new(3);
    world.send(0, 0, &chain);
    world.wait(Duration::from_secs(1));
    assert!(world.decisions.is_empty());
    world.commit();
    assert_eq!(world.placed(), 3);

    world.surroundings.short_of_room = true;
    world.wait(TICK);
    world.send(1, 9, &chain[1..2]);
    assert!(matches!(world.decisions[&9], Decision::Retry(..)));
}

#[test]
fn near_a_freeze_the_open_batch_is_sealed_within_a_block_and_nothing_is_admitted() {
    let (mut world, chain) = World::new(2);
    let block = world.core.admission.block_time();
    world.send(0, 0, &chain[..1]);
    world.commit();
    world.wait(2 * block);
    assert!(world.log.is_empty());

    world.status().is_freeze_near = true;
    world.wait(block);
    assert!(matches!(world.log.front(), Some(Command::Chore(Chore::Seal { .. }))));
    world.send(0, 1, &chain[1..]);
    assert!(matches!(world.decisions[&1], Decision::Refused(Refusal::Unavailable { .. })));
}

#[test]
fn a_parked_action_gives_its_credit_back_but_takes_it_again_in_the_log() {
    let (mut world, chain) = World::new(101);
    world.send(1, 1, &chain[1..]);
    assert_eq!((world.standing(0).parked, world.standing(1).parked), (0, 100));
    world.send(0, 0, &chain[..1]);
    world.wait(Duration::from_millis(300));
    assert_eq!((world.placed(), world.standing(1).parked), (0, 0));
    world.commit();
    assert_eq!(world.placed(), 101);
}

#[test]
fn a_gateway_hears_from_a_leader_whose_log_is_slow() {
    let (mut world, chain) = World::new(1);
    world.send(0, 0, &chain);
    world.wait(Duration::from_secs(2));
    assert!(world.told[0].len() > 12 && world.decisions.is_empty());
}

#[test]
fn the_status_shows_nothing_of_a_trade_until_its_batch_is_sealed() {
    let (mut world, chain) = World::new(1);
    let shown = |world: &mut World| {
        let Summary { nullifiers, sealed_batches, .. } = world.core.summary(world.now);
        (nullifiers, sealed_batches)
    };
    let (nullifiers, batch) = shown(&mut world);
    world.send(0, 0, &chain);
    world.commit();
    assert_eq!((world.placed(), shown(&mut world)), (1, (nullifiers, batch)));
    world.step(Input::Committed(Command::Chore(Chore::Seal { batch })));
    assert_eq!(shown(&mut world), (nullifiers + 2, batch + 1));
}

#[test]
fn the_time_of_a_seal_does_not_show_when_in_its_block_a_trade_was_made() {
    let sealed_after = |tenths: u32| {
        let (mut world, chain) = World::new(1);
        let (start, sealed) = (world.now, world.core.summary(world.now).sealed_batches);
        world.wait(Bench::new().genesis.block_time() * tenths / 10);
        world.send(0, 0, &chain);
        while world.core.summary(world.now).sealed_batches == sealed {
            // The ledger stays within reach.
            world.surroundings.ledger.as_mut().unwrap().asked_at = world.now;
            world.commit();
            world.wait(TICK);
        }
        assert_eq!(world.placed(), 1);
        world.now - start
    };
    assert_eq!([sealed_after(4), sealed_after(8)], [sealed_after(1); 2]);
}

#[test]
fn broadcasting_is_asked_for_in_heavy_traffic_only() {
    let (mut world, chain) = World::new(1000);
    world.send(0, 0, &chain[..50]);
    world.commit();
    assert!(!world.standing(0).wants_broadcast);
    world.send(0, 50, &chain[50..]);
    world.commit();
    assert!(world.standing(0).wants_broadcast && world.placed() == 1000);
    world.wait(Duration::from_secs(2));
    assert!(!world.standing(0).wants_broadcast);
}

#[test]
fn a_leader_that_has_fallen_unawares_never_answers_with_the_verdict_on_another_action() {
    let (mut world, chain) = World::new(2);
    world.send(0, 0, &chain[..1]);
    let its_successors = world.log.pop_back().unwrap();
    world.surroundings.leading = Some(EPOCH + 1);
    world.wait(TICK);
    assert_eq!(world.closed, [0, 1]);
    world.step(Input::Joined { stream: 0, epoch: EPOCH });
    world.step(Input::Joined { stream: 1, epoch: EPOCH + 1 });
    assert_eq!(world.closed, [0, 1, 0]);

    world.send(1, 0, &chain[..1]);
    let Command::Actions(mut entries) = its_successors else { panic!("it is a chore") };
    entries[0].decline = Some(Refusal::Lapsed);
    world.step(Input::Committed(Command::Actions(entries)));
    assert!(world.decisions.is_empty());
}

#[test]
fn a_stale_view_of_the_ledger_closes_admission_and_a_fresh_one_opens_it() {
    let (mut world, chain) = World::new(1);
    world.now += Duration::from_secs(600);
    world.send(0, 0, &chain);
    let Decision::Refused(Refusal::Unavailable { cause, .. }) = world.decisions[&0] else {
        panic!("it was not refused");
    };
    assert_eq!(cause, Unavailable::LedgerStalled);
    world.surroundings.ledger.as_mut().unwrap().asked_at = world.now;
    world.wait(TICK);
    world.send(0, 1, &chain);
    world.commit();
    assert_eq!(world.placed(), 1);
}

#[test]
fn nothing_is_decided_until_the_ledger_and_a_builder_have_been_heard() {
    let (mut world, chain) = World::new(1);
    let (tip, holdings) = (world.surroundings.ledger.take(), world.surroundings.holdings.take());
    world.assert_in_doubt(&chain, Unavailable::LedgerStalled);
    world.surroundings.ledger = tip;
    world.assert_in_doubt(&chain, Unavailable::NoBuilder);
    world.surroundings.holdings = holdings;
    world.wait(TICK);
    world.submit(0, 0, &chain, true);
    world.commit();
    assert_eq!(world.placed(), 1);
}

#[test]
fn nothing_is_decided_while_the_ledger_or_a_builder_has_a_batch_that_the_log_lacks() {
    let (mut world, chain) = World::new(1);
    world.reach(1, |_| ());
    let first = world.status().head.rollup.clone();
    let later = RollupState { batches: 9, ..first.clone() };
    let mut other = first.clone();
    other.notes.extend(&[chain[0].legs()[0].successor]);
    for built in [&later, &other] {
        world.surroundings.holdings = Some(vec![holding(1, &first), holding(2, built)]);
        world.assert_in_doubt(&chain, Unavailable::BehindLedger);
    }
    // The first builder has taken its batches from a replica that is quicker to apply them.
    world.surroundings.holdings = Some(vec![holding(1, &later)]);
    world.wait(TICK);
    assert_eq!(world.core.summary(world.now).doubt, None);
    world.status().head.rollup = later;
    world.assert_in_doubt(&chain, Unavailable::BehindLedger);
}

#[test]
fn nothing_is_decided_while_the_ledger_takes_in_pieces_of_a_batch_that_the_log_has_not_sealed() {
    let (mut world, chain) = World::new(1);
    world.reach(1, |_| ());
    assert_eq!(world.core.summary(world.now).sealed_batches, 0);
    world.status().head.posted_bytes = 8192;
    world.assert_in_doubt(&chain, Unavailable::BehindLedger);
    world.step(Input::Committed(Command::Chore(Chore::Seal { batch: 0 })));
    assert_eq!(world.core.summary(world.now).doubt, None);
}

#[test]
fn a_state_that_has_just_been_loaded_knows_that_it_lacks_final_deposits() {
    let (mut world, _) = World::new(0);
    let logged = world.core.ordering().state().inbox_logged;
    for (entries, has_them) in [(logged + 1, false), (logged, true)] {
        world.core.admission.agreement = Default::default();
        world.status().finalized.inbox_entries = entries;
        world.wait(TICK);
        assert_eq!(world.core.summary(world.now).has_earlier_deposits, has_them);
    }
}

#[test]
fn a_ledger_that_has_lost_a_final_block_is_never_trusted_again_however_far_it_grows() {
    let (mut world, chain) = World::new(1);
    world.reach(5, |_| ());
    let (seen, shown) =
        (world.surroundings.final_blocks.clone(), &mut world.surroundings.final_blocks);
    Arc::make_mut(shown).clear();
    world.status().finalized.height = 4;
    world.wait(TICK);
    world.send(0, 0, &chain);
    assert!(matches!(world.decisions[&0], Decision::Refused(Refusal::Unavailable { .. })));
    world.status().finalized.fork = 1;
    for height in [5, 6, 60] {
        world.status().finalized.height = height;
        world.assert_in_doubt(&chain, Unavailable::LedgerRolledBack);
    }
    world.surroundings.final_blocks = seen;
    world.wait(TICK);
    world.send(0, 0, &chain);
    world.commit();
    assert_eq!(world.placed(), 1);
}

#[test]
fn gateways_are_told_while_the_ledger_may_have_a_charter_that_the_log_lacks() {
    let (mut world, _) = World::new(0);
    let told = |world: &mut World| {
        world.wait(TICK);
        world.terms.as_ref().map(|it| (it.charter.revision, it.doubt)).unwrap()
    };
    assert_eq!(told(&mut world), (0, None));
    Arc::make_mut(&mut world.status().charter).revision = 1;
    assert_eq!(told(&mut world), (0, Some(Unavailable::BehindLedger)));
    world.commit();
    assert_eq!(told(&mut world), (1, None));
    world.surroundings.ledger = None;
    assert_eq!(told(&mut world), (1, Some(Unavailable::LedgerStalled)));
}

fn replace_receipt_key(charter: &mut Charter, block: Height) {
    let replaced = std::mem::replace(&mut charter.receipt_key, PublicKey([9; 32]));
    charter.retired_receipt_keys.push((replaced, block));
}

#[test]
fn a_spent_key_signs_no_receipt_even_once_it_is_replaced() {
    let (mut world, chain) = World::new(2);
    world.send(0, 0, &chain[..1]);
    world.commit();
    world.reach(1, |it| it.spent_keys.push(it.receipt_key));
    world.send(0, 1, &chain[1..]);
    world.reach(2, |it| replace_receipt_key(it, 2));
    world.send(0, 2, &chain[1..]);
    world.reach(4, |_| ());
    world.send(0, 3, &chain[1..]);
    world.commit();
    let is_shut = |id| {
        let cause = Unavailable::WindingDown;
        matches!(world.decisions[id], Decision::Refused(Refusal::Unavailable { cause: it, .. }) if it == cause)
    };
    assert!(is_shut(&1) && is_shut(&2));
    assert!(
        matches!(&world.decisions[&3], Decision::Placed(placement, ..) if placement.height == 4)
    );
}

#[test]
fn an_idle_chain_seals_one_batch_when_its_height_is_old_or_its_key_has_changed() {
    let (mut world, _) = World::new(0);
    world.step(Input::Committed(Command::Chore(Chore::Seal { batch: 0 })));
    let first = world.core.summary(world.now).sealed_batches;
    world.status().finalized.rollup.batches = first;
    world.status().head.rollup.batches = first;
    let mut sealed_by = |height, amend: fn(&mut Charter)| {
        world.reach(height, amend);
        let sealed = world.core.summary(world.now).sealed_batches;
        let settled = &mut world.status().finalized.rollup;
        if settled.batches < sealed {
            (settled.batches, settled.height) = (sealed, height);
        }
        world.status().head.rollup.batches = sealed;
        sealed - first
    };
    assert_eq!([1199, 1200, 1201].map(|height| sealed_by(height, |_| ())), [0, 1, 1]);
    assert_eq!(sealed_by(1300, |it| replace_receipt_key(it, 1300)), 1);
    assert_eq!([1302, 1303].map(|height| sealed_by(height, |_| ())), [2, 2]);
}
