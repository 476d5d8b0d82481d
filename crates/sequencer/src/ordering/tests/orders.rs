//! The order table on the real notes, nullifiers and batches.

use std::time::Duration;

use veil_market::{Answer, Ask, Cause, Command, Event, FillFault, Moment, Open};
use veil_orders::Input;
use veil_orders::testing::Dealers;
use veil_protocol::{BATCH_ACTIONS_MAX, HeldNote, InboxEntry, QueuedExit, Refusal};

use crate::history::Probe;
use crate::ordering::{LookedUp, NullifierStatus, Spender, TableEntry, Verdict};
use crate::testing::{Bench, parcel};

impl Bench {
    /// Opens the seller's and the buyer's order, each for 10,000 units.
    fn open_pair(
        &mut self,
        dealers: &mut Dealers,
        notes: &[HeldNote; 3],
    ) -> [std::sync::Arc<Open>; 2] {
        let moment = self.claim();
        let pair =
            [dealers.sell(10_000, &notes[0], moment), dealers.buy(10_000, &notes[2], moment)];
        self.send_orders(pair.clone().map(|open| Command::Open(open.into())).into());
        pair
    }
}

/// Lets two minutes pass, after which the table itself has forgotten all that has ended.
fn forget_ends(bench: &mut Bench) {
    let time = bench.ordering.orders().table().moment().time + Duration::from_mins(2);
    let entry = TableEntry { epoch: 0, time, is_beat: false, inputs: Vec::new() };
    bench.ordering.apply_to_table(&mut entry.committed(0, ())).unwrap();
}

fn causes(events: &[Event]) -> Vec<Cause> {
    let cause = |event: &Event| match event {
        Event::Answer(Answer::Ended(ended)) => Some(ended.cause),
        _ => None,
    };
    events.iter().filter_map(cause).collect()
}

#[test]
fn a_move_and_fills_are_built_as_promised_and_found_by_their_nullifiers() {
    let (mut bench, mut dealers, notes) = Bench::with_dealers();
    let moment = bench.claim();
    let rules = bench.genesis.rules();
    let (split, [_, part]) = dealers.seller.split(&notes[0], (Dealers::MARKET.base, 50), &rules);
    let sell =
        Open { funding_move: Some(split.into()), ..(*dealers.sell(50, &part, moment)).clone() };
    let buy = dealers.buy(50, &notes[2], moment);
    let fills = Dealers::fill(&buy, &sell, 3);
    let events =
        bench.send_orders(vec![Command::Open(sell.into()), Command::Open(buy.into()), fills]);
    let promised = Vec::from_iter(events.into_iter().filter_map(|event| match event {
        Event::Moved { promise, .. } => Some(promise),
        Event::Traded(trade) => Some(trade.promise),
        _ => None,
    }));
    assert_eq!(promised.len(), 4);

    for promise in &promised {
        let nullifier = promise.legs[1].nullifier;
        let status = bench.ordering.status_of(&nullifier, Probe::default()).unwrap();
        let NullifierStatus::Spent(place) = status else { panic!("it is not spent") };
        let Spender::Recent(at, action) = bench.ordering.spender(place, nullifier) else {
            panic!("it is not in the open batch");
        };
        assert_eq!(at.promise(action.checked().posted()), *promise);
    }
    bench.seal();
    let built = bench.built().remove(0);
    let kept = veil_protocol::Promise::kept_by(&built.batch, built.first_leg_position());
    assert_eq!(Vec::from_iter(kept), promised);
}

#[test]
fn m13_refuses_a_plain_action_on_a_held_note_at_every_step_until_the_order_ends() {
    let (mut bench, mut dealers, notes) = Bench::with_dealers();
    let [sell, buy] = bench.open_pair(&mut dealers, &notes);
    let rules = bench.genesis.rules();
    let held = Verdict::Refused(Refusal::Held { leg: 0 });
    let first = bench.check(dealers.seller.split(&notes[0], (Dealers::MARKET.base, 1), &rules).0);
    assert_eq!(bench.submit(&first), held);

    let events = bench.send_orders(vec![Dealers::fill(&buy, &sell, 1)]);
    let Event::Traded(trade) = &events[0] else { panic!("it did not trade") };
    let filled = dealers.seller.seed.follow(&rules.chain, &notes[0], &trade.maker.leg).unwrap();
    let [later, resent] = [1, 2].map(|amount| {
        bench.check(
            dealers.seller.split(&filled.successor, (Dealers::MARKET.base, amount), &rules).0,
        )
    });
    assert_eq!([bench.submit(&later), bench.log(&resent, true, None)], [held.clone(), held]);

    bench.send_orders(vec![Command::Close { row: sell.ticket.row_id(), cause: Cause::Cancelled }]);
    assert_eq!(bench.submit(&resent), Verdict::Refused(Refusal::RefusedBefore));
    assert!(matches!(bench.submit(&later), Verdict::Placed(_)));
}

#[test]
fn m14_ends_a_row_in_the_entry_after_its_note_exits_or_its_line_is_closed() {
    for fills in [0, 2] {
        let (mut bench, mut dealers, notes) = Bench::with_dealers();
        let [sell, buy] = bench.open_pair(&mut dealers, &notes);
        bench.send_orders(vec![Dealers::fill(&buy, &sell, fills)]);
        let exit = match fills {
            0 => InboxEntry::Exit(QueuedExit {
                nullifier: notes[0].nullifier(),
                commitment: notes[0].note.commitment(),
                balances: notes[0].note.balances,
                payee: dealers.seller.key,
            }),
            _ => InboxEntry::Closure(sell.signed.order.secrets().line),
        };
        bench.observe(0, vec![exit]);
        bench.seal();
        assert_eq!(causes(&bench.apply_to_table(Vec::new())), [Cause::NoteSpent]);
        bench.seal();
        assert_eq!(bench.built().len(), 2);
    }
}

#[test]
fn an_exit_that_waits_goes_before_an_entry_whose_fills_could_fill_the_batch() {
    let (mut bench, mut dealers, notes) = Bench::with_dealers();
    let [sell, buy] = bench.open_pair(&mut dealers, &notes);
    let mut matches = vec![Dealers::fill(&buy, &sell, 64); (BATCH_ACTIONS_MAX - 1) / 64];
    matches.push(Dealers::fill(&buy, &sell, (BATCH_ACTIONS_MAX - 1) % 64));
    bench.send_orders(matches);
    bench.observe(0, vec![InboxEntry::Closure(sell.signed.order.secrets().line)]);

    let events = bench.send_orders(vec![Dealers::fill(&buy, &sell, 2)]);
    assert!(matches!(events[0], Event::FillRefused { fault: FillFault::NotOpen, .. }));
    assert_eq!(causes(&events), [Cause::NoteSpent]);
    bench.seal();
    let actions = bench.built().into_iter().map(|built| built.batch.actions.len());
    assert_eq!(Vec::from_iter(actions), [BATCH_ACTIONS_MAX - 1, 0]);
}

#[test]
fn m6_an_id_that_is_stored_after_a_worker_has_looked_for_it_does_not_open() {
    let (mut bench, mut dealers, notes) = Bench::with_dealers();
    let moment = bench.claim();
    let later = Moment { time: moment.time + Duration::from_mins(2), ..moment };
    let sell = dealers.sell(9, &notes[0], later);
    let cancel = dealers.seller.request(Ask::Cancel(vec![sell.ticket.id]), moment);
    bench.send_orders(vec![Command::Request(cancel)]);
    forget_ends(&mut bench);

    let inputs = vec![Input::Parcel(parcel(&bench.ordering, vec![Command::Open(sell.into())]))];
    let mut entry =
        TableEntry { epoch: 0, time: later.time, is_beat: false, inputs }.committed(0, ());
    let stored = bench.ordering.orders.ids.stored.clone();
    entry.looked_up = LookedUp::new(&entry.inputs, &bench.history, &stored, stored.count());
    assert_eq!(entry.looked_up.absent_ids.len(), 1);
    stored.grow_to(1);
    let (applied, _) = bench.ordering.apply_to_table(&mut entry).unwrap();
    let events = Vec::from_iter(applied.into_events().into_iter().map(|(_, event)| event));
    assert_eq!(causes(&events), [Cause::Cancelled]);
}

#[test]
fn m6_a_row_that_the_table_has_dropped_is_read_before_it_is_stored() {
    let (mut bench, mut dealers, notes) = Bench::with_dealers();
    bench.apply_to_table(vec![Input::Level(2)]);
    let [sell, _] = bench.open_pair(&mut dealers, &notes);
    bench.send_orders(vec![Command::Close { row: sell.ticket.row_id(), cause: Cause::Cancelled }]);
    forget_ends(&mut bench);
    assert_eq!(bench.ordering.orders().table().usage().orders, 1);

    let moment = bench.ordering.orders().table().moment();
    let read = dealers.seller.request(Ask::Read(vec![sell.ticket.id]), moment);
    let events = bench.send_orders(vec![Command::Request(read)]);
    let Event::Answer(Answer::Ended(ended)) = &events[0] else { panic!("it has not ended") };
    assert!(ended.row.as_ref().is_some_and(|row| row.ticket == sell.ticket));
}
