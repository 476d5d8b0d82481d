//! How the desk keeps its notes.

use veil_desk::{Effect, Exposure, Failure, Input, LoanId, Outcome, Placement, Status, Wish};
use veil_market::Cause;
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{FLAT_FEE, World};
use veil_protocol::{Balances, STEP_LIMIT, Slot};

use super::scene::*;

#[test]
fn a_resting_order_holds_exactly_its_amount_and_the_next_reuses_its_note() {
    let (mut world, alice, _) = scene();
    let order = place(&mut world, alice, "first", limit(Sell, 3, 2000));
    let exact = Balances::of(0, &[(ETH, 3 * UNIT)]).unwrap();
    assert!(
        world
            .desk(alice)
            .notes()
            .any(|(held, exposure)| held.note.balances == exact && exposure == Exposure::Shown)
    );
    assert_eq!(available(&world, alice, ETH), 97);
    assert_eq!(world.desk(alice).balance(FEE).available, u128::from(100 * UNIT - FLAT_FEE));
    assert_eq!(done(&world.ask(alice, "cancel", cancel(order.id)).outcome).status, CANCELLED);
    assert_eq!(available(&world, alice, ETH), 100);
    place(&mut world, alice, "second", limit(Sell, 3, 2100));
    assert_eq!(world.moves(), 1);
    world.settle();
}

#[test]
fn the_proceeds_of_an_open_order_can_be_spent_at_once_and_it_keeps_its_id() {
    let (mut world, _, bob) = scene();
    let carol = world.trader(&[(FEE, UNIT), (ETH, 10 * UNIT)]);
    let ask = place(&mut world, carol, "ask", limit(Sell, 10, 2000));
    place(&mut world, bob, "take", immediate(Buy, 4, 2000));
    assert_eq!(available(&world, carol, USDC), 8000);
    place(&mut world, carol, "bid", Placement { market: BTC_USDC, ..limit(Buy, 1, 8000) });
    assert_eq!(available(&world, carol, USDC), 0);
    assert_eq!(world.open_orders(carol)[&ask.id], 6 * UNIT);
    place(&mut world, bob, "rest", immediate(Buy, 6, 2000));
    let ask = world.desk(carol).order(ask.id).unwrap();
    assert_eq!((ask.status, ask.traded.gave.amount, ask.traded.fills), (FILLED, 10 * UNIT, 2));
    world.settle();
}

#[test]
fn an_order_for_the_whole_balance_gathers_it_from_hundreds_of_notes() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let alice = world.trader(&[(FEE, UNIT)]);
    (0..300).for_each(|_| world.deposit(alice, &[(ETH, UNIT)]));
    assert_eq!(place(&mut world, alice, "all", limit(Sell, 300, 2000)).status, Status::Open);
    world.settle();
}

#[test]
fn a_wallet_with_no_fee_tokens_can_rest_an_order_and_buy_some() {
    let (mut world, alice, _) = scene();
    let poor = world.trader(&[(ETH, 5 * UNIT)]);
    world.deposit(poor, &[(USDC, 50 * UNIT)]);
    assert_eq!(
        refusal(&world.ask(poor, "take", Wish::Place(immediate(Sell, 1, 1))).outcome),
        Failure::NoFees
    );
    assert_eq!(place(&mut world, poor, "ask", limit(Sell, 2, 2000)).status, Status::Open);
    place(&mut world, alice, "fees", Placement { market: FEE_USDC, ..limit(Sell, 10, 2) });
    let bought =
        place(&mut world, poor, "buy", Placement { market: FEE_USDC, ..immediate(Buy, 5, 2) });
    assert_eq!(bought.status, FILLED);
    // Now it can pay to take the rest of its ETH back from under the first order.
    assert_eq!(place(&mut world, poor, "more", limit(Sell, 3, 2100)).status, Status::Open);
    world.settle();
}

#[test]
fn a_stream_of_immediate_orders_makes_a_pool_and_then_needs_no_moves() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let rich = [(FEE, 1000 * UNIT), (ETH, 100_000 * UNIT), (USDC, 100_000_000 * UNIT)];
    let (maker, taker) = (world.trader(&rich), world.trader(&rich));
    place(&mut world, maker, "bid", limit(Buy, 10_000, 2000));
    let (mut calls, mut moves, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..6 {
        for _ in 0..100 {
            for _ in 0..5 {
                calls.push(world.call(
                    taker,
                    &calls.len().to_string(),
                    Wish::Place(immediate(Sell, 1, 2000)),
                ));
            }
            world.run(ms(1));
        }
        moves.push(world.moves());
        bytes.push(world.bytes_to_start(taker));
    }
    for call in calls {
        assert_eq!(done(&world.wait(call).outcome).status, FILLED);
    }
    assert!(moves[0] > 16 && moves[5] == moves[1] && moves[5] < 140, "{moves:?}");
    assert!(
        bytes.iter().all(|bytes| *bytes < 600_000),
        "a start reads the whole history: {bytes:?}"
    );
    world.settle();
}

#[test]
fn a_borrowed_note_is_followed_and_comes_back_after_a_crash() {
    let (mut world, alice, _) = scene();
    place(&mut world, alice, "ask", limit(Sell, 30, 2000));
    let (loan, funds) = (LoanId(7), Slot { asset: ETH, amount: 50 * UNIT });
    let too_much =
        Wish::Borrow { loan, funds: Slot { amount: 71 * UNIT, ..funds }, fees: FLAT_FEE };
    assert_eq!(failure(&world.ask(alice, "too much", too_much).outcome), Failure::FundsHeld);
    let lent = world.ask(alice, "withdrawal", Wish::Borrow { loan, funds, fees: FLAT_FEE });
    let Outcome::Done(Effect::Lent(name)) = lent.outcome else { panic!("nothing was lent") };
    world.crash(alice);
    world.start(alice);
    assert_eq!(available(&world, alice, ETH), 0);
    let held = world.desk(alice).note(&name).unwrap().0.clone();
    world.withdraw(alice, &held, funds);
    assert_eq!(world.desk(alice).balance(ETH).lent, u128::from(20 * UNIT));
    world.input(alice, Input::GiveBack { loan, except: Vec::new() });
    assert_eq!(available(&world, alice, ETH), 20);
    world.settle();
}

#[test]
fn a_line_is_left_before_its_last_step_and_an_old_key_before_any_order() {
    let (mut world, _, bob) = scene();
    let carol = world.trader(&[(FEE, UNIT)]);
    world.deposit_at_step(carol, &[(ETH, 9 * UNIT)], STEP_LIMIT - 4098);
    let order = place(&mut world, carol, "ask", limit(Sell, 9, 2000));
    for (call, moves) in [0, 1, 1].into_iter().enumerate() {
        place(&mut world, bob, &call.to_string(), immediate(Buy, 1, 2000));
        world.run(ms(20));
        assert_eq!(world.moves(), moves);
    }
    assert_eq!(world.open_orders(carol)[&order.id], 6 * UNIT);
    assert!(world.desk(carol).notes().all(|(held, _)| held.note.head.step() < 2));

    let dave = world.trader(&[(BTC, UNIT)]);
    world.deposit_ed25519(dave, &[(FEE, UNIT), (USDC, 2000 * UNIT)]);
    assert_eq!(place(&mut world, dave, "bid", immediate(Buy, 1, 2000)).status, FILLED);
    world.settle();
}

#[test]
fn an_exit_ends_the_order_on_its_note() {
    let (mut world, alice, _) = scene();
    let order = place(&mut world, alice, "ask", limit(Sell, 3, 2000));
    let (held, _) =
        world.desk(alice).notes().find(|(held, _)| held.note.balances.held().count() == 1).unwrap();
    let note = held.note;
    world.exit(alice, &note);
    world.settle();
    assert_eq!(status(&world, alice, &order), Status::Ended(Some(Cause::NoteSpent)));
    assert_eq!(available(&world, alice, ETH), 97);
}

#[test]
fn the_phrase_and_the_ledger_alone_give_every_note_and_fill() {
    let (mut world, alice, bob) = scene();
    place(&mut world, alice, "ask", limit(Sell, 3, 2000));
    for call in ["one", "two"] {
        place(&mut world, bob, call, immediate(Buy, 1, 2000));
    }
    world.set_sequencers_up(false);
    let restored = world.restore_phrase(alice);
    world.scan(restored);
    world.run(ms(10));
    for asset in [FEE, ETH, USDC] {
        assert_eq!(
            world.desk(restored).balance(asset).total,
            world.desk(alice).balance(asset).total
        );
    }
    assert!(world.fills(restored).len() == 2 && !world.desk(restored).is_up_to_date());
    // It cannot know whether the request has been placed, and says so.
    assert!(
        world.ask(restored, "ask", Wish::Place(limit(Sell, 3, 2000))).outcome == Outcome::Unknown
    );
    world.settle();
    assert_eq!(place(&mut world, restored, "ask", limit(Sell, 3, 2000)).traded.fills, 2);
}

#[test]
fn no_order_stands_on_a_note_that_was_made_for_an_offer() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let alice = world.trader(&[(BTC, UNIT)]);
    world.deposit_offered(alice, &[(ETH, UNIT)]);
    let wish = Wish::Place(limit(Sell, 1, 2000));
    assert_eq!(refusal(&world.ask(alice, "ask", wish.clone()).outcome), Failure::NoFees);
    world.deposit(alice, &[(FEE, UNIT)]);
    done(&world.ask(alice, "again", wish).outcome);
    assert!(world.desk(alice).notes().all(|(_, exposure)| exposure != Exposure::Offered));
    world.settle();
}

#[test]
fn a_folder_that_was_away_while_an_order_was_signed_again_keeps_its_whole_size() {
    let (mut world, _, bob) = scene();
    let carol = world.trader(&[(FEE, UNIT), (ETH, 50 * UNIT)]);
    let phone = world.restore_phrase(carol);
    world.run(ms(100));
    world.crash(phone);
    let spend = |price| Placement { market: BTC_USDC, ..limit(Buy, 1, price) };
    let ask = place(&mut world, carol, "ask", limit(Sell, 50, 2000));
    place(&mut world, bob, "first", immediate(Buy, 20, 2000));
    place(&mut world, carol, "bid", spend(40_000));
    place(&mut world, bob, "second", immediate(Buy, 5, 2000));
    world.start(phone);
    world.run(ms(2000));
    let (_, terms) = world.desk(phone).order(ask.id).unwrap().terms.unwrap();
    assert_eq!(terms.size, 50 * UNIT);
    place(&mut world, phone, "another bid", spend(10_000));
    assert_eq!(world.open_orders(carol)[&ask.id], 25 * UNIT);
    world.settle();
}

#[test]
fn a_fill_or_kill_order_pays_for_more_fills_than_another_order_holds_fees_for() {
    let (mut world, alice, bob) = scene();
    for maker in 0..70 {
        place(&mut world, alice, &format!("ask {maker}"), limit(Sell, 1, 2000));
    }
    let whole = Placement { is_fill_or_kill: true, ..immediate(Buy, 70, 2000) };
    assert_eq!(place(&mut world, bob, "whole", whole).status, FILLED);
}
