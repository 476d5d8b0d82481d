//! Taking the operator's answers for matches.

use veil_api::exchange::{Ending, Event};
use veil_protocol::{Breach, Change, KeyKind, Refusal};

use super::Engine;
use super::command::{MatchId, Receipted};
use super::deal::{MAKER, TAKER};
use super::flow::Match;
use super::queue::Pair;

impl Engine {
    /// Answers come in any order, and take effect in that of their market's matches.
    pub(super) fn answer(&mut self, id: MatchId, answer: Result<Box<Receipted>, Refusal>) {
        let Some(flow) = self.flows.get_mut(&id.pair) else { return };
        let found = flow.in_flight.binary_search_by_key(&id.number, |made| made.number);
        let Ok(position) = found else { return };
        flow.in_flight[position].answer.get_or_insert(answer);
        while let Some(mut made) =
            self.flow(id.pair).in_flight.pop_front_if(|it| it.answer.is_some())
        {
            match made.answer.take().expect("it has an answer") {
                Ok(receipted) => {
                    self.fill_times.add(&receipted.receipt.promise, self.clock.wall_ms());
                    (0..2).for_each(|side| self.add_fill(&made, side, &receipted))
                }
                Err(refusal) => self.undo(id.pair, &made, refusal),
            }
            self.book[made.orders[TAKER]].taking -= 1;
            for serial in made.orders {
                self.book[serial].in_flight -= 1;
                self.close_if_over(serial);
            }
        }
        self.match_waiting(id.pair);
    }

    fn add_fill(&mut self, made: &Match, side: usize, receipted: &Receipted) {
        let (serial, sent) = (made.orders[side], &made.legs[side]);
        let (mut amounts, mut after) = (made.deal.fills[side], made.deal.after[side]);
        let (receipt, leg) = (receipted.receipt.clone(), receipted.legs[side ^ made.first]);
        // The second leg pays the rest of whatever the flat fee is when the match arrives.
        if let Some(change) =
            Change::decrypt(leg.key.kind(), &leg.ciphertext, &sent.signed.order.pad)
            && change.fee != amounts.fee
            && let Ok(balances) = change.apply(&sent.balances)
        {
            (amounts.fee, after.balances) = (change.fee, balances);
            self.flow(self.book[serial].place.pair).draining = true;
            self.make_wait(serial);
        }
        self.book.advance(serial, after);
        self.forget_refusals(self.book[serial].key);
        let order = &mut self.book[serial];
        let fill = order.party(0).fill(amounts, receipt, leg);
        (order.value, order.refused_before) = (order.value.saturating_add(fill.value), false);
        order.fills.push(fill.clone());
        self.effects.events.push((order.key.trader, Event::Filled(fill.into())));
    }

    /// Ends the order at fault, if there is one. The other waits to be matched again.
    fn undo(&mut self, pair: Pair, made: &Match, refusal: Refusal) {
        self.flow(pair).draining = true;
        made.orders.into_iter().for_each(|serial| self.make_wait(serial));
        let side_of = |leg: u8| usize::from(leg > 0) ^ made.first;
        let taker = made.orders[TAKER];
        self.note_refusal(taker);
        match refusal {
            Refusal::Spent { leg } => self.end(made.orders[side_of(leg)], Ending::NoteSpent),
            Refusal::UnknownNote { leg } => {
                let (serial, sent) = (made.orders[side_of(leg)], &made.legs[side_of(leg)]);
                // Otherwise the note is missing only because an earlier match went another way.
                if self.book[serial].whole_note() == Some(sent.note()) {
                    self.end(serial, Ending::NoteSpent);
                }
            }
            Refusal::Expired { height } => self.expire(height),
            Refusal::Unavailable { .. } => self.flow(pair).paused = Some(refusal),
            Refusal::RefusedBefore => self.note_bar(made),
            Refusal::Invalid(
                Breach::Unsigned | Breach::WeakKey | Breach::WidePad | Breach::KeyTooNew,
            ) => {
                self.note_forgery(pair);
                self.blame_link(made, refusal)
            }
            _ => self.end(taker, Ending::Refused(refusal)),
        }
    }

    /// Most links are never used, so only the first is checked on arrival, and the gateway checks
    /// the others. A bad one can be reached only through a fill, which its signer pays for.
    fn blame_link(&mut self, made: &Match, refusal: Refusal) {
        // One order's many bad links are not each worth a check.
        if made.orders.iter().all(|serial| self.book[*serial].ending.is_none()) {
            let (makers, fill) = (&made.legs[MAKER], made.deal.fills[MAKER]);
            let is_good = match refusal {
                Refusal::Invalid(Breach::KeyTooNew) => {
                    makers.signed.order.head.key.kind() == KeyKind::Ed25519
                }
                _ => self.is_sound(makers, fill),
            };
            self.end(made.orders[if is_good { TAKER } else { MAKER }], Ending::Refused(refusal));
        }
    }
}
