//! What desks have signed and said, checked against the referee's account.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use veil_desk::{Effect, Fill, Outcome, Status, Summary, Traded};
use veil_market::{Open, RowId, Side, Time};
use veil_protocol::{PublicKey, Terms};

use crate::referee::{Owned, Referee, owned};

/// A desk that has yet to hear the log, or waits for its own sweep, dates a call late by a round trip.
const DATING_SLACK: Duration = Duration::from_millis(620);

#[derive(Default)]
pub(crate) struct Testimony {
    salts: BTreeMap<(PublicKey, [u8; 8]), Terms>,
    /// The tickets that each start of each device has signed for an order, by their `attempt`.
    signed: BTreeMap<(Owned, u64), BTreeSet<u32>>,
    /// How many calls with each request id wait at each start.
    unanswered: BTreeMap<(Owned, u64), usize>,
    /// The tickets of calls that were said to have failed.
    void: BTreeSet<(Owned, u32)>,
    refused: BTreeSet<Owned>,
    /// What each order had traded when a cancel of it was said to be done.
    cancelled: BTreeMap<Owned, Traded>,
    /// Those of them that had not opened, or that a restore had lost before any fill. Each has the
    /// number of restores before its cancel.
    barred: BTreeMap<Owned, usize>,
    /// When the latest call with each request id truly came to each start, by the log's clock.
    arrivals: BTreeMap<(Owned, u64), Time>,
    /// The fills that each order had when a device first showed it as ended.
    ended: BTreeMap<Owned, u32>,
    /// The most base units that any call has asked of each order.
    sizes: BTreeMap<Owned, (Side, u64)>,
}

/// What a call asked for, as far as its outcome can be checked.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub order: Owned,
    /// The start of the device that took it.
    pub start: u64,
    pub places: bool,
    pub cancels: bool,
}

impl Testimony {
    pub fn see_signed(&mut self, open: &Open, start: u64, referee: &Referee) {
        let ticket = &open.ticket;
        if let Some(arrived) = self.arrivals.get(&((ticket.trader, ticket.id), start)) {
            // The log goes by the ticket's date, so only the true one shows what it must refuse.
            let passes = |at| *arrived + DATING_SLACK < at && at <= ticket.as_of;
            assert!(
                !referee.is_swept_elsewhere(ticket, start, passes),
                "a call is dated after a sweep that came later"
            );
        }
        let order = &open.signed.order;
        let first = *self.salts.entry((open.note_name(), order.salt.0)).or_insert(order.terms);
        assert!(first == order.terms, "two sets of terms share a salt on one note");
        self.signed.entry((owned(&open.ticket), start)).or_default().insert(open.ticket.attempt);
    }

    pub fn see_size(&mut self, order: Owned, side: Side, size: u64) {
        let (_, most) = self.sizes.entry(order).or_insert((side, size));
        *most = size.max(*most);
    }

    pub fn see_call(&mut self, asked: &Asked, arrived: Time) {
        self.arrivals.insert((asked.order, asked.start), arrived);
        *self.unanswered.entry((asked.order, asked.start)).or_default() += 1;
    }

    pub fn see_outcome(&mut self, asked: &Asked, outcome: &Outcome, referee: &Referee) {
        let unanswered = self.unanswered.entry((asked.order, asked.start)).or_default();
        *unanswered -= 1;
        // A later call with the same request id may have signed more tickets by now.
        let is_alone = *unanswered == 0;
        let (trader, id) = asked.order;
        match outcome {
            Outcome::Done(Effect::Order(summary)) => {
                self.see_summary(trader, summary, asked, referee)
            }
            Outcome::Done(Effect::Swept { orders, .. }) => {
                orders.iter().for_each(|summary| self.see_summary(trader, summary, asked, referee));
            }
            Outcome::Refused(_) if asked.places => {
                let is_barred = referee.barred.contains(&RowId::of(&trader, id));
                assert!(
                    is_barred || referee.has_restored(),
                    "invariant 8: the log has not barred a refused id"
                );
                self.refused.insert(asked.order);
            }
            Outcome::Failed(veil_desk::Failure::OtherTerms) => {}
            Outcome::Failed(_) if asked.places && is_alone => {
                let signed = self.signed.get(&(asked.order, asked.start)).into_iter().flatten();
                self.void.extend(signed.map(|attempt| (asked.order, *attempt)));
            }
            _ => {}
        }
    }

    /// A device has shown the order, in an answer or on its feed.
    pub fn see_shown(&mut self, trader: PublicKey, summary: &Summary, referee: &Referee) {
        let order = (trader, summary.id);
        // A quote can still go on, which `journal/bugs/ended_quote_goes_on.md` has as an open bug.
        let is_quote = summary.quote_limit.is_some();
        if matches!(summary.status, Status::Ended(_)) && summary.has_opened && !is_quote {
            let fills = referee.orders.get(&order).map_or(0, |known| known.traded.fills);
            self.ended.entry(order).or_insert(fills);
            assert!(
                !referee.is_open(&order) || referee.has_restored(),
                "the order {} is shown as ended, and is open",
                summary.id
            );
        }
    }

    fn see_summary(
        &mut self,
        trader: PublicKey,
        summary: &Summary,
        asked: &Asked,
        referee: &Referee,
    ) {
        let order = (trader, summary.id);
        let known = referee.orders.get(&order);
        assert!(known.is_some() || asked.cancels, "invariant 8: a done order never opened");
        let traded = known.map_or(Traded::default(), |known| known.traded);
        assert!(
            summary.traded.fills <= traded.fills,
            "invariant 8: an order has fills that the log lacks"
        );
        self.see_shown(trader, summary, referee);
        let is_ended = matches!(summary.status, Status::Ended(_));
        assert!(is_ended || !asked.cancels, "invariant 8: a cancel is done, and its order is open");
        if is_ended && asked.cancels {
            assert!(
                !referee.is_open(&order) || referee.has_restored(),
                "invariant 8: the cancelled order {} is open",
                summary.id
            );
            assert!(
                summary.traded == traded,
                "invariant 8: the cancelled order {} lacks fills",
                summary.id
            );
            self.cancelled.insert(order, traded);
            let mut rows = known.into_iter().flat_map(|known| &known.rows);
            let has_no_trace = traded.fills == 0 && rows.all(|id| referee.rows[id].is_lost());
            if has_no_trace {
                self.barred.entry(order).or_insert(referee.restores);
            } else {
                self.barred.remove(&order);
            }
        }
    }

    /// Checks that nothing has since happened which an outcome ruled out.
    pub fn check(&self, referee: &Referee) {
        for (order, known) in &referee.orders {
            let is_excused = referee.has_restored();
            assert!(
                is_excused || !self.refused.contains(order),
                "invariant 8: a refused order opened"
            );
            for row in &known.rows {
                let ticket = referee.rows[row].ticket;
                let is_void = self.void.contains(&(*order, ticket.attempt));
                assert!(
                    !is_void || (is_excused && known.traded.fills == 0),
                    "a failed call's ticket opened"
                );
            }
            // A restore loses the bar on such an id, and another folder may then use it.
            let has_lost_bar = self.barred.get(order).is_some_and(|then| *then < referee.restores);
            let then = self.cancelled.get(order).filter(|_| !has_lost_bar);
            assert!(
                then.is_none_or(|then| *then == known.traded),
                "the order {} traded after its cancel was done",
                order.1
            );
            assert!(
                is_excused || self.ended.get(order).is_none_or(|then| *then == known.traded.fills),
                "the order {} traded after it was shown as ended",
                order.1
            );
            if let Some((side, size)) = self.sizes.get(order) {
                assert!(
                    known.traded.filled(*side) <= *size,
                    "a request id took effect more than once"
                );
            }
        }
    }
}

/// Checks the `fill` that a folder reports, given those that it has `saved`.
pub(crate) fn check_fill(
    fill: &Fill,
    trader: &PublicKey,
    saved: &[Fill],
    last_told: u64,
    referee: &Referee,
) {
    assert!(fill.sequence > last_told, "a fill's number was used twice");
    assert!(
        saved.get(fill.sequence as usize - 1) == Some(fill),
        "a fill was reported before it was synced"
    );
    let real = referee.fills.get(trader).and_then(|fills| fills.get(&fill.nullifier));
    assert!(real == Some(&(fill.gave, fill.got, fill.fee)), "a reported fill is not the log's");
}
