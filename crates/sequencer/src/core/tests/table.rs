//! A leader's part in the order table: eras, claims, credit, and cancels that came another way.

use veil_api::orders::FromLog;
use veil_market::{
    Answer, Ask, Cause, Claim, Command as Order, Era, Event, Fault, FillFault, MemberId, Moment,
    Open, OperatorCommand, Term, Time,
};
use veil_orders::VerifiedRequest;
use veil_orders::testing::Dealers;
use veil_protocol::HeldNote;

use super::*;
use crate::testing::parcel;

/// Member 0 leads the exchange, which has a seller's and a buyer's open order.
struct Floor {
    world: World,
    dealers: Dealers,
    sell: Arc<Open>,
    buy: Arc<Open>,
    /// The seller's other note.
    spare: HeldNote,
}

impl World {
    fn call(&mut self, call: CallId, message: Call) {
        self.step(Input::Call { call, epoch: self.surroundings.leading.unwrap(), message });
    }

    fn claim(&mut self, member: CallId) {
        self.call(
            member,
            Call::Claim(Claim { exchange: Dealers::EXCHANGE, member: MemberId(member) }),
        );
    }

    pub(super) fn learn_of_break(&mut self, is_unbroken: bool, era: u64) {
        let epoch = self.surroundings.leading.unwrap();
        self.step(Input::LookedForBreak { epoch, is_unbroken, time: Time(0), next_era: Era(era) });
        self.commit();
    }

    pub(super) fn begin_epoch(&mut self) {
        self.surroundings.leading = self.surroundings.leading.map(|epoch| epoch + 1);
        self.wait(TICK);
    }

    fn term(&self) -> Term {
        self.core.ordering().orders().table().lead(Dealers::EXCHANGE).unwrap().term
    }

    fn moment(&self) -> Moment {
        self.core.ordering().orders().table().moment()
    }

    fn send_orders(&mut self, member: CallId, commands: Vec<Order>) {
        let parcel = Box::new(parcel(self.core.ordering(), commands));
        self.call(member, Call::Parcel { parcel, weight: 1 });
    }

    /// The members whose claims the log has taken.
    fn claimants(&self) -> Vec<u64> {
        let member = |event: &Event| match event {
            Event::Claimed { member, .. } => Some(member.0),
            _ => None,
        };
        self.events.iter().filter_map(member).collect()
    }

    fn causes(&self) -> Vec<Cause> {
        let cause = |event: &Event| match event {
            Event::Answer(Answer::Ended(ended)) => Some(ended.cause),
            _ => None,
        };
        self.events.iter().filter_map(cause).collect()
    }

    fn fills(&self) -> Vec<Result<(), FillFault>> {
        let verdict = |event: &Event| match event {
            Event::Traded(_) => Some(Ok(())),
            Event::FillRefused { fault, .. } => Some(Err(*fault)),
            _ => None,
        };
        self.events.iter().filter_map(verdict).collect()
    }
}

impl Floor {
    fn new() -> Self {
        let (bench, mut dealers, [first, spare, buyers]) = Bench::with_dealers();
        let (mut world, _) = World::before_survey(bench, 0);
        world.learn_of_break(false, 7);
        world.claim(0);
        world.commit();
        let sell = dealers.sell(100, &first, world.moment());
        let buy = dealers.buy(100, &buyers, world.moment());
        world.send_orders(
            0,
            vec![Order::Open(sell.clone().into()), Order::Open(buy.clone().into())],
        );
        world.commit();
        Self { world, dealers, sell, buy, spare }
    }

    fn fill(&mut self, member: CallId) {
        self.world.send_orders(member, vec![Dealers::fill(&self.buy, &self.sell, 1)]);
        self.world.commit();
    }

    /// The seller asks through a gateway.
    fn ask(&mut self, ask: Ask) {
        self.begin_asking(ask);
        self.world.commit();
    }

    fn begin_asking(&mut self, ask: Ask) {
        let weight = ask.weight();
        let seller = &mut self.dealers.seller;
        let signed = seller.request(ask, self.world.moment());
        let chain = self.world.core.ordering().rules().chain;
        let request = VerifiedRequest::new(seller.for_gateway(signed), &chain).unwrap();
        self.world.call(50, Call::Request { request, weight });
    }

    fn pass(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(TICK) as u32 {
            self.world.wait(TICK);
            self.world.commit();
        }
    }

    fn suspended(&mut self) -> u64 {
        self.world.core.summary(self.world.now).table.status.suspended
    }
}

#[test]
fn a_standby_leads_once_the_leader_has_left_or_been_silent_for_300_ms() {
    let mut floor = Floor::new();
    floor.world.claim(1);
    floor.world.claim(2);
    for _ in 0..5 {
        floor.pass(Duration::from_millis(260));
        floor.world.call(0, Call::Pulse);
    }
    // The sequencer's own pause is no member's silence.
    floor.world.now += Duration::from_secs(1);
    floor.pass(TICK);
    assert_eq!(floor.world.claimants(), [0]);

    floor.pass(Duration::from_millis(300));
    assert_eq!((floor.world.claimants(), &floor.world.closed_calls[..]), (vec![0, 1], &[0][..]));
    floor.fill(0);
    floor.fill(2);
    assert_eq!(floor.world.fills(), []);
    floor.world.call(1, Call::Left);
    floor.world.commit();
    assert_eq!(floor.world.claimants(), [0, 1, 2]);
}

#[test]
fn gateways_and_exchanges_hear_of_a_crowd_while_there_is_still_room() {
    veil_rpc::release::raise_format_level(veil_rpc::release::THIRD_LEVEL);
    let mut floor = Floor::new();
    let (at_rest, mut states) = (floor.world.surroundings.outlook.unwrap(), Vec::new());
    let block_time = floor.world.core.admission.block_time();
    for blocks in (0..80).map(|quarters| f64::from(quarters) / 4.0) {
        floor.world.surroundings.outlook = Some(at_rest.behind(block_time.mul_f64(blocks)));
        floor.pass(TICK);
        floor.world.news.clear();
        floor.pass(veil_api::limits::PULSE + TICK);
        floor.world.call(0, Call::Pulse);
        let is_told = floor.world.news.iter().any(|(_, news)| matches!(news, FromLog::Crowded));
        let has_room = floor.world.core.summary(floor.world.now).refusing.is_none();
        states.push([floor.world.standing(0).is_crowded, is_told, has_room]);
        // The ledger's news would otherwise grow stale.
        floor.world.surroundings.ledger.as_mut().unwrap().asked_at = floor.world.now;
    }
    states.dedup();
    assert_eq!(states, [[false, false, true], [true, true, true], [true, true, false]]);
}

/// A new leader of the sequencers, at which member 1 has a claim waiting.
fn after_an_election() -> Floor {
    veil_rpc::release::raise_format_level(veil_rpc::release::THIRD_LEVEL);
    let mut floor = Floor::new();
    floor.world.begin_epoch();
    floor.world.learn_of_break(true, 20);
    floor.world.claim(1);
    floor
}

#[test]
fn a_term_is_resumed_ahead_of_the_standbys_which_lead_at_once_when_it_is_left() {
    let mut floor = after_an_election();
    floor.pass(Duration::from_millis(200));
    // The second stream takes the place of the first.
    for call in [2, 3] {
        floor.world.call(call, Call::Resume(Dealers::EXCHANGE, floor.world.term()));
        floor.fill(call);
        floor.pass(Duration::from_millis(200));
    }
    assert_eq!((floor.world.claimants(), floor.world.fills()), (vec![0], vec![Ok(()); 2]));
    assert_eq!(floor.world.closed_calls, [2]);
    floor.world.call(3, Call::Left);
    floor.world.commit();
    assert_eq!(floor.world.claimants(), [0, 1]);
}

#[test]
fn a_term_cannot_be_resumed_once_a_standby_has_waited_for_300_ms() {
    let mut floor = after_an_election();
    let term = floor.world.term();
    floor.pass(Duration::from_millis(280));
    (0..2).for_each(|_| floor.world.wait(TICK));
    // The standby's claim is first on its way through the log, and then in the table.
    for call in [2, 3] {
        floor.world.call(call, Call::Resume(Dealers::EXCHANGE, term));
        floor.world.commit();
    }
    floor.fill(1);
    assert_eq!((floor.world.claimants(), floor.world.fills()), (vec![0, 1], vec![Ok(())]));
    assert_eq!(floor.world.closed_calls, [2, 3]);
}

#[test]
fn a_cancel_from_a_gateway_is_logged_behind_the_fills_that_were_made_before_it_was_seen() {
    let mut floor = Floor::new();
    floor.ask(Ask::Cancel(vec![floor.sell.ticket.id]));
    let Some((0, FromLog::Shown(cancel))) = floor.world.news.pop() else {
        panic!("it was not shown")
    };
    assert_eq!(floor.world.causes(), []);
    floor
        .world
        .send_orders(0, vec![Dealers::fill(&floor.buy, &floor.sell, 1), Order::Request(cancel)]);
    floor.world.commit();
    assert_eq!(floor.world.fills(), [Ok(())]);
    assert_eq!(floor.world.causes(), [Cause::Cancelled; 2], "each copy is answered");
    assert_eq!(floor.world.verdicts.last(), Some(&(50, None)));
}

#[test]
fn short_lists_share_entries() {
    let mut floor = Floor::new();
    (0..100).for_each(|_| floor.begin_asking(Ask::List { from: veil_market::OrderId(0) }));
    assert!(floor.world.table_log.len() < 30, "{}", floor.world.table_log.len());
    floor.world.verdicts.clear();
    floor.world.commit();
    assert_eq!(floor.world.verdicts, [(50, None); 100]);
}

#[test]
fn an_exchange_can_hold_a_sweep_up_for_no_more_than_50_ms() {
    let mut floor = Floor::new();
    floor.ask(Ask::Sweep(None));
    assert_eq!(floor.world.causes(), []);
    floor.pass(Duration::from_millis(50));
    assert_eq!(floor.world.causes(), [Cause::Cancelled]);
}

#[test]
fn nothing_fills_while_trades_are_refused_but_orders_rest_and_are_cancelled() {
    let mut floor = Floor::new();
    floor.world.surroundings.outlook = None;
    floor.world.wait(TICK);
    let Some((0, FromLog::Credit(credit))) = floor.world.news.pop() else {
        panic!("it has no credit")
    };
    assert_eq!((credit.fills, credit.refusal.unwrap().kind()), (0, "no_builder"));

    floor.fill(0);
    assert_eq!(floor.world.fills(), [Err(FillFault::Unavailable)]);
    let resting = floor.dealers.sell(5, &floor.spare, floor.world.moment());
    floor.world.send_orders(0, vec![Order::Open(resting.into())]);
    floor.world.commit();
    floor.ask(Ask::Sweep(None));
    floor.pass(2 * TICK);
    assert_eq!(floor.world.causes(), [Cause::Cancelled; 2]);
}

#[test]
fn a_new_leader_takes_nothing_until_it_knows_of_a_break_and_a_break_suspends_every_row() {
    let mut floor = Floor::new();
    for (member, is_unbroken, era, suspended) in [(1, true, 7, 0), (2, false, 20, 2)] {
        floor.world.begin_epoch();
        floor.world.claim(member);
        floor.pass(Duration::from_millis(500));
        assert!(!floor.world.claimants().contains(&member));
        floor.world.learn_of_break(is_unbroken, 20);
        assert_eq!((floor.world.moment().era, floor.suspended()), (Era(era), suspended));
        floor.fill(member);
    }
    for (era, fault, suspended) in [(7, Some(Fault::OtherEra), 2), (20, None, 0)] {
        floor.world.call(60, Call::Operator(OperatorCommand::Resume(Era(era))));
        floor.world.commit();
        assert_eq!((floor.world.verdicts.pop(), floor.suspended()), (Some((60, fault)), suspended));
    }
    floor.fill(2);
    assert_eq!(floor.world.fills(), [Ok(()), Err(FillFault::NotOpen), Ok(())]);
}

#[test]
fn a_known_loss_ends_every_row_and_a_long_outage_ends_none() {
    let after = |change: fn(&mut World)| {
        let mut floor = Floor::new();
        floor.world.reach(5, |_| ());
        floor.world.restart();
        change(&mut floor.world);
        floor.world.begin_epoch();
        floor.world.learn_of_break(false, 20);
        floor.pass(5 * TICK);

        assert_eq!(floor.world.core.summary(floor.world.now).doubt, Some(Unavailable::Fencing));
        floor.world.claim(1);
        floor.ask(Ask::Read(vec![floor.sell.ticket.id]));
        assert_eq!((floor.world.claimants(), &floor.world.closed_calls[..]), (vec![0], &[50][..]));
        (floor.world.causes(), floor.suspended())
    };
    let restored = (vec![Cause::Restored; 2], 0);
    assert_eq!(after(|world| world.surroundings.reign = 9), restored);
    assert_eq!(after(|world| world.status().offered_batches = 9), restored);
    assert_eq!(after(|world| world.status().finalized.height = 5000), (Vec::new(), 2));
}

#[test]
fn a_noticed_loss_ends_every_row_however_late_the_leader_learns_of_the_break() {
    let mut floor = Floor::new();
    floor.world.reach(5, |_| ());
    floor.world.restart();
    floor.world.surroundings.has_gone_back = true;
    floor.world.begin_epoch();
    floor.world.reach(9, |_| ());
    floor.world.learn_of_break(false, 20);
    floor.pass(5 * TICK);
    assert_eq!(floor.world.causes(), [Cause::Restored; 2]);
}

#[test]
fn a_height_that_the_log_jumped_over_ends_every_row_once_however_late_it_is_shown() {
    let after_showing = |height| {
        let mut floor = Floor::new();
        for height in [5, 9, 10] {
            floor.world.reach(height, |_| ());
        }
        floor.world.surroundings.testimony.logged_height = Some(height);
        floor.pass(5 * TICK);
        floor.world.begin_epoch();
        assert!(!floor.world.core.admission.has_noticed_loss());
        floor.world.causes()
    };
    assert_eq!(after_showing(6), [Cause::Restored; 2]);
    // The last may be a successor's, of which this leader has yet to hear.
    assert_eq!([5, 9, 10, 11].map(after_showing), [[]; 4]);
}

#[test]
fn a_new_leaders_first_entry_counts_an_outage_that_was_no_break() {
    let mut floor = Floor::new();
    let time = floor.world.moment().time + Duration::from_secs(5);
    floor.world.begin_epoch();
    let (epoch, next_era) = (EPOCH + 1, Era(20));
    floor.world.step(Input::LookedForBreak { epoch, is_unbroken: true, time, next_era });
    floor.ask(Ask::Read(vec![floor.sell.ticket.id]));
    assert_eq!(floor.world.moment().time, time);
}

#[test]
fn a_freeze_ends_every_row_and_no_order_opens_after_it() {
    let mut floor = Floor::new();
    floor.world.status().finalized.frozen = true;
    floor.pass(TICK);
    let late = floor.dealers.sell(5, &floor.spare, floor.world.moment());
    floor.world.send_orders(0, vec![Order::Open(late.into())]);
    floor.world.commit();
    assert_eq!(floor.world.causes(), [Cause::Frozen; 2]);
    assert_eq!(floor.world.core.summary(floor.world.now).table.usage.rows, 0);
}

#[test]
fn a_timer_fires_on_time_with_no_exchange_and_under_a_leader_whose_clock_is_wrong() {
    let mut floor = Floor::new();
    let deadline: Time = floor.world.moment().time + Duration::from_secs(1);
    floor.ask(Ask::Timer { name: 0, deadline: Some(deadline) });
    floor.world.surroundings.unix_time = Duration::from_hours(1);
    floor.world.begin_epoch();
    floor.world.learn_of_break(true, 20);
    floor.pass(Duration::from_millis(940));
    assert_eq!(floor.world.causes(), []);
    floor.pass(Duration::from_millis(60));
    assert_eq!(floor.world.causes(), [Cause::TimerFired]);
}
