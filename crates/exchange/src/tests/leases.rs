//! Cancel on disconnect: an order never outlasts the lease that it was sent under.

use veil_api::exchange::{LEASE, LeaseId, LeaseStep, Repricing};

use super::*;

const NOON: u64 = 1_800_000_000_000;
const LASTS: u64 = LEASE.as_millis() as u64;
const MAKER: PublicKey = PublicKey([1; 32]);

impl World {
    fn with_leases(leases: u64) -> Self {
        let mut world = Self::new();
        world.engine.pass_time(NOON);
        (1..=leases).for_each(|id| world.step(id, LeaseStep::Open).unwrap());
        world
    }

    fn step(&mut self, id: u64, step: LeaseStep) -> Result<(), Rejection> {
        self.apply(Command::Lease { trader: MAKER, id: LeaseId(id), step }).map(drop)
    }

    fn renew_until(&mut self, id: u64, until: u64) -> Result<(), Rejection> {
        self.step(id, LeaseStep::Renew { id: LeaseId(id), until })
    }

    fn under(&mut self, lease: u64, step: Step) -> Result<(), Rejection> {
        self.take_step(MAKER, Some(LeaseId(lease)), step)
    }

    fn place_under(&mut self, lease: u64) -> Result<OrderKey, Rejection> {
        let (placement, fee) = (self.sign(1, sell(5, 10), 4), self.rollup.genesis().fee);
        let (key, conditions) =
            (OrderKey { trader: MAKER, id: placement.id }, Conditions::default());
        let place = Step::Place(placement.into(), conditions, fee);
        self.under(lease, place).map(|()| key)
    }
}

#[test]
fn a_lease_ends_its_own_orders_and_no_other_session_keeps_them() {
    let mut world = World::with_leases(2);
    let [first, second] = [1, 2].map(|lease| world.place_under(lease).unwrap());
    let plain = world.trade(1, sell(5, 10));
    world.engine.pass_time(NOON + LASTS - 1);
    world.renew_until(2, u64::MAX).unwrap();
    world.step(2, LeaseStep::Cover(LeaseId(2), vec![first.id])).unwrap();
    world.engine = world.engine.restored();
    assert!(world.ending(first).is_none() && world.engine.is_due(LASTS));

    world.engine.pass_time(NOON + LASTS);
    assert_eq!(
        [first, second, plain].map(|it| world.ending(it)),
        [Some(Ending::Disconnected), None, None]
    );
    world.engine.pass_time(NOON + 2 * LASTS - 1);
    assert_eq!([second, plain].map(|it| world.ending(it)), [Some(Ending::Disconnected), None]);
}

#[test]
fn nothing_that_arrives_after_a_lapse_rests_or_brings_the_lease_back() {
    let mut world = World::with_leases(1);
    let (plain, price) = (world.trade(1, sell(5, 10)), Rate::new(11, 1).unwrap());
    world.step(1, LeaseStep::End(LeaseId(1))).unwrap();

    let repricing = Repricing { id: plain.id, revision: 1, price };
    assert_eq!(world.under(1, Step::Reprice(repricing)), Err(Rejection::Lapsed));
    assert_eq!(world.renew_until(1, u64::MAX), Err(Rejection::Lapsed));
    assert_eq!(world.place_under(1).err(), Some(Rejection::Lapsed));
    assert_eq!(world.step(1, LeaseStep::Cover(LeaseId(1), vec![plain.id])), Err(Rejection::Lapsed));
    assert_eq!((world.ending(plain), world.shown()), (Some(Ending::Disconnected), [None; 2]));
}

#[test]
fn neither_a_late_renewal_nor_a_leader_with_a_slow_clock_extends_a_lease() {
    let mut world = World::with_leases(1);
    let order = world.place_under(1).unwrap();
    world.engine.pass_time(NOON + LASTS - 1);
    world.renew_until(1, LASTS + 500).unwrap();
    world.engine.pass_time(NOON + LASTS + 500);
    assert_eq!(world.ending(order), Some(Ending::Disconnected));

    world.step(2, LeaseStep::Open).unwrap();
    let order = world.place_under(2).unwrap();
    world.engine.pass_time(NOON);
    assert_eq!(world.ending(order), Some(Ending::Disconnected));
}

#[test]
fn one_program_cannot_stop_the_timer_of_another() {
    let mut world = World::with_leases(0);
    let order = world.trade(1, sell(5, 10));
    for (timer, ms) in [(1, Some(100)), (2, Some(9000)), (2, None)] {
        world.apply(Command::CancelAfterOn { trader: MAKER, timer, ms }).unwrap();
    }
    world.engine.pass_time(NOON + 100);
    assert_eq!(world.ending(order), Some(Ending::TimerFired));
}

#[test]
fn the_upgrade_ends_the_orders_that_had_the_old_flag() {
    let mut world = World::new();
    let orders = [1, 2].map(|trader| world.trade(trader, sell(5, 10)));
    world.apply(Command::LegacyFlag { trader: MAKER, wanted: true }).unwrap();
    world.configure(&[], usize::MAX);
    assert_eq!(orders.map(|it| world.ending(it)), [Some(Ending::Disconnected), None]);
}
