//! An operator that holds a pinned order, and a note with the right id and other balances.

use p3_field::{Field, PrimeCharacteristicRing};
use veil_protocol::{Order, RulesVersion};

use super::cheats::{assert_rejected, objections};
use super::forger::Forgery;
use super::scene::*;
use crate::stark::F;
use crate::stark::audit::Groups;

objections! {
    l16_rejects_other_balances_in_a_swap: ["L16 pin"] => keeping_the_pin(Scene::swap().short());
    l16_rejects_them_in_a_gift: ["L16 pin"] => keeping_the_pin(Scene::split().short());
    l16_rejects_them_in_a_withdrawal: ["L16 pin"] => keeping_the_pin(Scene::withdrawal().short());
    l16_rejects_them_in_a_batch_of_long_legs: ["L16 pin"] => keeping_the_pin(Scene::swap());
    l16_rejects_them_in_a_first_fill: ["L16 pin"] => keeping_the_pin(first_fill());
    l16_rejects_them_in_a_new_run: ["L16 pin"] => keeping_the_pin(new_run());
    l16_rejects_them_when_leaving_a_line: ["L16 pin"] => keeping_the_pin(leaving());

    l16_rejects_another_pin: ["W8 signed message"] => hashed_as(leaving(), F::ONE);
    l16_rejects_dropping_the_pin: ["W8 signed message"] => hashed_as(leaving(), F::ZERO);
    l16_rejects_dropping_a_long_legs_pin: ["L13 posted order"] => hashed_as(Scene::swap(), F::ZERO);
    l16_rejects_a_flag_that_hides_the_least_fill: ["L16 flag"] => least_fill_in_the_flag();
}

fn first_fill() -> Scene {
    Scene::swap().short().with(|s| s.a.stand())
}

fn later_fill() -> Scene {
    first_fill().with(|s| s.a.join_line(7))
}

fn new_run() -> Scene {
    later_fill().with(|s| s.a.steer(|course| course.run.0.0[1] += F::ONE))
}

fn leaving() -> Scene {
    Scene::swap().short().with(|s| s.a.join_line(7))
}

fn mispinned(scene: Scene) -> Scene {
    scene.pinned().with(|s| s.a.pin = s.a.pin_if_holding(1, GOLD, GIVE))
}

/// The row hashes exactly what the owner signed.
fn keeping_the_pin(scene: Scene) -> Forgery {
    let scene = mispinned(scene);
    let forgery = scene.forge();
    let (mut row, line) = forgery.cells(0);
    row.id = scene.a.pin.unwrap().0;
    row.order = row.order_chain::<F>(line.as_ref()).digest();
    let signatures = forgery.signed.iter().filter_map(|it| it.signature.schnorr().copied());
    let signatures = signatures.collect();
    forgery.with_cells(0, row, line).with_signatures(signatures)
}

/// The row hashes the real note's commitment or id, beside the owner's good signature.
fn hashed_as(scene: Scene, pinned: F) -> Forgery {
    keeping_the_pin(scene).edit(0, |row| row.pinned = Some(pinned))
}

/// A later fill reads the flag only into the digest, where it follows the least fill's top word.
fn least_fill_in_the_flag() -> Forgery {
    const TOP: u32 = 1 << 11;
    let signed = later_fill().pinned().with(|s| s.a.terms.least_get = u64::from(TOP) << 52);
    let (lenient, _) = later_fill().pinned().forge().cells(0);
    signed.forge().edit(0, |row| {
        row.limits = lenient.limits;
        row.pinned = Some(F::ONE + F::new(TOP) * F::new(Order::PIN_FLAG << 12).inverse());
    })
}

#[test]
fn l16_the_ledger_takes_a_pinned_order_only_on_the_balances_that_were_signed() {
    for scene in [Scene::swap(), leaving(), new_run()] {
        assert_eq!(scene.pinned().forge().submit(|_| ()), (Groups::new(), Ok(())));
        assert_rejected(&["L16 pin"], keeping_the_pin(scene).submit(|_| ()));
    }
}

#[test]
fn l16_a_batch_of_earlier_rules_cannot_use_a_pinned_order() {
    let mut forgery = keeping_the_pin(leaving());
    forgery.statement.rules.version = RulesVersion::Fifth;
    assert_eq!(forgery.objections(), ["L2 note", "L13 order"].into());
}
