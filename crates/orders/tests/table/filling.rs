//! Fills, and how rows end.

use veil_market::{
    Answer, Ask, Cause, Command, Event, FillFault, Kind, LimitOrder, MakerFill, Market,
    OperatorCommand, Parcel, Rate, Rules, Side, Ticket,
};
use veil_orders::{Input, VerifiedParcel};
use veil_protocol::{Asset, Balances, Fee, SlotIndex, Unavailable};

use crate::scene::*;

fn trading(taker: &Order, maker: &Order, maker_gives: u64, taker_gives: u64) -> Command {
    let fills = vec![MakerFill { maker: maker.row_id(), maker_gives, taker_gives }];
    Command::Match { taker: taker.row_id(), fills }
}

fn holding(fees: u64, base: u64, quote: u64) -> Balances {
    Balances::of(fees, &[(BASE, base), (QUOTE, quote)]).unwrap()
}

#[test]
fn m15_only_the_rows_own_exchange_fills_closes_or_triggers_it() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    let stop = scene.open_taker(|ticket| ticket.stop = Rate::new(1, 1));
    let taker = scene.open_taker(|ticket| ticket.exchange = OTHER);
    let close = Command::Close { row: maker.row_id(), cause: Cause::Dust };
    let commands = [matching(&taker, &[(&maker, 1)]), close, Command::Trigger(stop.row_id())];
    assert_eq!(scene.send_from(OTHER, commands), [maker.not_open()]);
    assert_eq!(scene.send([matching(&taker, &[(&maker, 1)])]), [taker.not_open()]);
}

#[test]
fn m16_each_side_keeps_its_role() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.open_maker(|_| {}), scene.open_taker(|_| {}));
    let immediate = scene.sign(ANN, limit(Side::Sell, 10, Kind::ImmediateOrCancel), |_| {});
    let immediate = scene.open(immediate);
    assert_eq!(scene.send([matching(&taker, &[(&immediate, 1)])]), [immediate.beyond_terms()]);

    // With no flat fee, only its ticket keeps a post-only order from taking.
    scene.log.rollup.rules.fee = Fee::ZERO;
    let post_only = scene.sign(BOB, limit(Side::Buy, 10, Kind::PostOnly), |_| {});
    let post_only = scene.open(post_only);
    assert_eq!(scene.send([matching(&post_only, &[(&maker, 1)])]), [post_only.beyond_terms()]);
}

#[test]
fn m16_the_two_must_trade_the_same_assets_either_way_round() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    let other_base = scene.open_taker(|ticket| ticket.order.market.base = Asset(3));
    assert_eq!(scene.send([matching(&other_base, &[(&maker, 1)])]), [other_base.beyond_terms()]);

    let inverse = scene.open_taker(|ticket| {
        let (market, price) = (MARKET.inverse(), ticket.order.price.inverse());
        ticket.order = LimitOrder { market, price, side: Side::Sell, size: 6, ..ticket.order };
    });
    let seen = scene.send([matching(&inverse, &[(&maker, 2)])]);
    assert_eq!(seen, [Seen::Traded, inverse.ended(Cause::Filled)]);
}

#[test]
fn m16_a_trader_takes_from_itself_only_if_it_asked_to_and_a_row_never_does() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    for may in [false, true] {
        let buy = limit(Side::Buy, 10, Kind::GoodTillTime);
        let taker = scene.sign(ANN, buy, |ticket| ticket.may_self_trade = may);
        let taker = scene.open(taker);
        let seen = scene.send([matching(&taker, &[(&maker, 1), (&taker, 1)])]);
        assert_eq!(
            seen,
            [if may { Seen::Traded } else { taker.beyond_terms() }, taker.beyond_terms()]
        );
    }
}

#[test]
fn m16_m30_nothing_fills_without_admission_or_in_a_halted_market_and_cancels_go_on() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.open_maker(|_| {}), scene.open_taker(|_| {}));
    let unavailable = Seen::Refused(None, FillFault::Unavailable);
    let close = Command::Close { row: taker.row_id(), cause: Cause::Unavailable };
    let parcel = scene.parcel(HOME, [matching(&taker, &[(&maker, 1)]), close]);
    let parcel = VerifiedParcel::new(parcel, scene.log.rules(), &scene.log.move_key).unwrap();
    let parcel = parcel.refusing_trades(Unavailable::NoProvers.retry_after(SECOND));
    let committed = scene.log.commit([Input::Parcel(parcel)]);
    assert_eq!(seen(&committed), [unavailable.clone(), taker.ended(Cause::Unavailable)]);

    let taker = scene.open_taker(|_| {});
    scene.operate(OperatorCommand::Rules(Rules { halted: true, ..Rules::usual(MARKET, [6, 6]) }));
    assert_eq!(scene.send([matching(&taker, &[(&maker, 1)])]), [unavailable]);
    assert_eq!(scene.cancel(&maker), [maker.ended(Cause::Cancelled), Seen::Done]);
}

#[test]
fn m17_the_taker_pays_the_whole_fee_and_each_owner_can_follow_its_fills() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.open_maker(|_| {}), scene.taker(|_| {}));
    let close = Command::Close { row: taker.row_id(), cause: Cause::Unmatched };
    let commands = [taker.opening(), matching(&taker, &[(&maker, 2), (&maker, 5)]), close];
    let committed = scene.log.send(scene.parcel(HOME, commands)).unwrap();
    let [made, taken] = [&maker, &taker].map(|order| scene.latest_note(order).note);
    assert_eq!(made.balances, holding(FUNDS, FUNDS - 7, FUNDS + 21));
    assert_eq!(taken.balances, holding(FUNDS - 1600, FUNDS + 7, FUNDS - 21));

    let events = committed.entry_for(HOME).events;
    let [_, _, Event::Traded(last), Event::Answer(Answer::Ended(ended)), _] = &events[..] else {
        panic!("the taker opens, fills twice and ends");
    };
    let progress = ended.row.as_ref().unwrap().progress;
    assert!(progress == last.taker.after && scene.row(&maker).progress == last.maker.after);
    assert_eq!([last.maker.after.note, progress.note], [made, taken].map(|note| note.commitment()));
    assert_eq!((progress.step, progress.filled, progress.value, progress.fees), (2, 7, 21, 1600));
    assert_eq!(last.promise, scene.log.rollup.placed()[1].1);
}

#[test]
fn m17_a_fill_keeps_to_both_prices_and_sizes_and_a_refused_one_dooms_no_other() {
    let mut scene = Scene::new();
    let (maker, taker) =
        (scene.open_maker(|_| {}), scene.open_taker(|ticket| ticket.order.size = 20));
    let amounts = [(2, 5), (2, 7), (11, 33), (0, 0), (0, 3), (u64::MAX, u64::MAX), (2, 6)];
    let seen = scene.send(amounts.map(|(gives, gets)| trading(&taker, &maker, gives, gets)));
    let culprits = [&maker, &taker, &maker, &maker, &maker, &maker].map(Order::beyond_terms);
    assert_eq!(seen, [&culprits[..], &[Seen::Traded]].concat());
}

#[test]
fn m17_fees_stay_within_the_tickets_budget_and_a_maker_survives_any_fee() {
    let mut scene = Scene::new();
    let (maker, taker) =
        (scene.open_maker(|_| {}), scene.open_taker(|ticket| ticket.fee_budget = 1600));
    let seen = scene.send([matching(&taker, &[(&maker, 1); 3])]);
    assert_eq!(seen, [Seen::Traded, Seen::Traded, taker.beyond_terms()]);

    let signed_before = scene.open_taker(|_| {});
    scene.log.rollup.rules.fee = Fee::new(801).unwrap();
    let signed_after = scene.open_taker(|ticket| ticket.max_fee = Fee::new(801).unwrap());
    let seen =
        scene.send([&signed_before, &signed_after].map(|taker| matching(taker, &[(&maker, 1)])));
    assert_eq!(seen, [signed_before.beyond_terms(), Seen::Traded]);
}

#[test]
fn m17_an_order_in_the_fee_token_trades_its_size_and_no_more() {
    let market = Market { base: Asset::FEE, quote: QUOTE };
    let in_fees =
        |size| move |ticket: &mut Ticket| (ticket.order.market, ticket.order.size) = (market, size);
    let mut scene = Scene::new();
    // The fee makes room under the buyer's ceiling.
    let (maker, taker) = (scene.open_maker(in_fees(50_000)), scene.open_taker(in_fees(10_000)));
    let seen = scene.send([matching(&taker, &[(&maker, 9_000), (&maker, 1_001), (&maker, 1_000)])]);
    assert_eq!(
        seen,
        [Seen::Traded, taker.beyond_terms(), Seen::Traded, taker.ended(Cause::Filled)]
    );
    let fees = scene.latest_note(&taker).note.balances.slot(SlotIndex::FEE).amount;
    assert_eq!(fees, FUNDS + 10_000 - 1600);

    // The seller's floor leaves room for fees, which it does not pay as a maker.
    let seller = scene.sign(ANN, limit(Side::Sell, 10, Kind::GoodTillTime), in_fees(10));
    let (seller, taker) = (scene.open(seller), scene.open_taker(in_fees(10_000)));
    assert_eq!(scene.send([matching(&taker, &[(&seller, 11)])]), [seller.beyond_terms()]);
}

#[test]
fn m17_m21_a_row_ends_at_its_last_step_and_no_group_passes_that() {
    let mut scene = Scene::new();
    let mut maker = scene.maker(|_| {});
    maker.open = scene.traders[ANN].sign_until(maker.open.ticket, &maker.held, 2);
    let maker = scene.open(maker);
    let whole = scene.open_taker(|ticket| (ticket.is_fill_or_kill, ticket.order.size) = (true, 3));
    assert_eq!(scene.send([matching(&whole, &[(&maker, 1); 3])]), vec![maker.beyond_terms(); 3]);
    let taker = scene.open_taker(|_| {});
    let seen = scene.send([matching(&taker, &[(&maker, 1); 3])]);
    assert_eq!(
        seen,
        [Seen::Traded, Seen::Traded, maker.ended(Cause::OutOfSteps), maker.not_open()]
    );
}

#[test]
fn m18_a_fill_or_kill_order_fills_whole_or_leaves_no_trace() {
    let mut scene = Scene::new();
    let [first, second, gone] = [(); 3].map(|()| scene.open_maker(|_| {}));
    scene.cancel(&gone);
    let (early, whole) =
        (scene.open_taker(|_| {}), scene.open_taker(|ticket| ticket.is_fill_or_kill = true));
    let seen = scene.send([
        matching(&early, &[(&first, 4)]),
        matching(&whole, &[(&first, 6), (&second, 3)]),
        matching(&whole, &[(&first, 6), (&gone, 4)]),
        matching(&whole, &[]),
        matching(&whole, &[(&first, 3), (&second, 4), (&first, 3)]),
    ]);
    let refusals = [whole.beyond_terms(), whole.beyond_terms(), gone.not_open(), gone.not_open()];
    let ends = [first.ended(Cause::Filled), whole.ended(Cause::Filled)];
    assert_eq!(seen, [&[Seen::Traded], &refusals[..], &vec![Seen::Traded; 3], &ends].concat());
    assert_eq!(scene.log.rollup.placed().len(), 4);
    assert_eq!(scene.row(&second).progress.note, scene.latest_note(&second).note.commitment());
}

#[test]
fn m19_a_stop_fills_only_once_triggered_which_a_new_term_keeps() {
    let mut scene = Scene::new();
    let (maker, stop) =
        (scene.open_maker(|_| {}), scene.open_taker(|ticket| ticket.stop = Rate::new(3, 1)));
    let fill = matching(&stop, &[(&maker, 1)]);
    let triggers = [&maker, &stop, &stop].map(|order| Command::Trigger(order.row_id()));
    assert_eq!(scene.send([fill.clone()]), [stop.not_open()]);
    assert_eq!(scene.send(triggers), [Seen::Triggered]);
    scene.claim(HOME);
    assert!(scene.row(&stop).is_triggered);
    assert_eq!(scene.send([fill]), [Seen::Traded]);
}

#[test]
fn m20_a_row_ends_at_its_deadline_or_after_its_expiry() {
    let mut scene = Scene::new();
    let deadline = scene.log.now + SECOND;
    let timed = scene.open_maker(|ticket| ticket.deadline = deadline);
    let expiring = scene.open_maker(|ticket| ticket.order.expiry = 101);
    assert_eq!(scene.log.table.next_due(), Some(deadline));
    scene.log.rollup.height = 101;
    assert_eq!(
        [&timed, &expiring].map(|maker| scene.take_one(maker)),
        [Seen::Traded, Seen::Traded]
    );
    scene.log.now = deadline;
    assert_eq!(seen(&scene.log.commit([])), [timed.ended(Cause::Expired)]);
    scene.log.rollup.height = 102;
    assert_eq!(seen(&scene.log.commit([])), [expiring.ended(Cause::Expired)]);
    assert_eq!(scene.log.table.next_due(), None);
}

#[test]
fn m22_an_exchange_cannot_say_that_an_order_was_filled_or_bar_an_id() {
    let mut scene = Scene::new();
    let (open, unsent) = (scene.open_maker(|_| {}), scene.maker(|_| {}));
    let closes =
        [&open, &unsent].map(|order| Command::Close { row: order.row_id(), cause: Cause::Filled });
    assert_eq!(scene.send(closes), [open.ended(Cause::Unfillable)]);
    scene.open(unsent);
}

#[test]
fn m14_a_row_whose_note_the_rollup_does_not_have_never_fills() {
    let mut scene = Scene::new();
    let (maker, before) = (scene.open_maker(|_| {}), scene.log.rollup.clone());
    scene.take_one(&maker);
    scene.log.rollup = before;
    assert_eq!(scene.take_one(&maker), maker.not_open());
}

/// That would take 2^77 tries, so the second order here is logged without a good signature.
#[test]
fn m14_no_entry_spends_a_nullifier_twice_even_if_two_notes_share_it() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    scene.take_one(&maker);
    let mut twin = scene.note(BOB);
    twin.note.head.key = maker.open.signed.order.step(1).posted_key;
    scene.log.deposit(&twin.note);
    let twin = scene.sign_on(BOB, &twin, limit(Side::Buy, 10, Kind::GoodTillTime), |_| {});
    let Parcel { exchange, term, first, .. } = scene.parcel(HOME, []);
    let parcel = (exchange, term, first, vec![Some(twin.opening())], scene.log.rules(), None::<()>);
    let parcel = borsh::from_slice(&borsh::to_vec(&parcel).unwrap()).unwrap();
    assert_eq!(seen(&scene.log.commit([Input::Parcel(parcel)])), [twin.opened()]);

    let (taker, other) = (scene.open_taker(|_| {}), scene.open_maker(|_| {}));
    let pairs = [(&twin, &maker), (&taker, &maker), (&twin, &other)];
    let seen = scene.send(pairs.map(|(taker, maker)| matching(taker, &[(maker, 1)])));
    assert_eq!(
        seen,
        [twin.beyond_terms(), Seen::Traded, twin.not_open(), twin.ended(Cause::NoteSpent)]
    );
}

#[test]
fn a_row_is_dated_by_its_first_fill_even_once_only_its_id_is_remembered() {
    let mut scene = Scene::new();
    let maker = scene.maker(|ticket| ticket.order.size = 10);
    let taker = scene.taker(|ticket| ticket.order.size = 10);
    scene.send([maker.opening(), taker.opening()]);
    let times = [4, 6].map(|size| {
        scene.log.wait(SECOND);
        scene.send([matching(&taker, &[(&maker, size)])]);
        scene.log.now
    });
    for wait in [SECOND, 90 * SECOND] {
        scene.log.wait(wait);
        let trader = &mut scene.traders[maker.who];
        let read = trader.request(Ask::Read(vec![maker.id()]), scene.log.table.moment());
        let committed = scene.log.request(trader.for_gateway(read)).unwrap();
        let answer = committed.answers_for(veil_orders::Sender::Gateway).remove(0).answer;
        let Answer::Ended(ended) = answer else { panic!("it has not ended") };
        assert_eq!(ended.dated.unwrap().millis(), times[0].millis());
    }
}
