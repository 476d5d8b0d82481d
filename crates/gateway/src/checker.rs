//! Unseals and checks actions, and packs the good ones into parcels.
//!
//! Sequencers check them all again. Checking here too keeps the public's bad actions away from the
//! one part of a cluster that cannot be scaled out.

use std::time::Instant;

use bytes::Bytes;
use veil_api::limits::{OUTAGE, OVERLOAD_MEMORY};
use veil_api::sequencer::LeaderTerms;
use veil_api::sequencer::proto::{Contents, Request};
use veil_protocol::{
    Action, Breach, CheckedAction, Encoded, Fee, Height, Refusal, Rules, Submission, Unavailable,
    UnsealingKey,
};

use crate::outstanding::Parcel;
use crate::reply::ReplyTo;
use crate::waiting_line::FromClient;

/// A decoded action, on its way to be checked.
pub struct Arrival {
    pub action: Submission,
    pub resend: bool,
    pub reply_to: ReplyTo,
    pub client: usize,
    /// Zero if its client has named none.
    pub era: u64,
    /// The log's fence when the client opened its stream.
    pub fence: Height,
}

impl FromClient for Arrival {
    fn client(&self) -> usize {
        self.client
    }
}

/// The key, with the rules that the leader last named.
pub struct Checker {
    key: UnsealingKey,
    rules: Rules,
    /// Those of earlier and later batches.
    other_rules: Vec<Rules>,
    /// Those that have come into force.
    fees: Vec<(Height, Fee)>,
    /// Why there may be yet other rules.
    doubt: Option<Unavailable>,
}

/// An action that keeps some rules, and why the present ones refuse it, if they do.
struct Passed {
    action: CheckedAction,
    rules: Rules,
    decline: Option<Refusal>,
}

impl Checker {
    pub fn new(
        key: UnsealingKey,
        LeaderTerms { charter, height, doubt, .. }: &LeaderTerms,
    ) -> Self {
        let rules = charter.rules_at(*height);
        let other_rules = charter.all_rules().into_iter().filter(|it| *it != rules).collect();
        let changes = charter.fee_changes.iter().copied().filter(|it| it.0 <= *height);
        let fees = [(0, charter.fee_at(0))].into_iter().chain(changes).collect();
        Self { key, rules, other_rules, fees, doubt: *doubt }
    }

    /// Refuses the bad actions, and returns the rest in order.
    pub fn check(&self, arrivals: Vec<Arrival>) -> Vec<Parcel> {
        let actions = arrivals.iter().map(|arrival| arrival.action.clone()).collect();
        let mut passed = Vec::with_capacity(arrivals.len());
        for (result, arrival) in self.key.check_all(actions, &self.rules).into_iter().zip(arrivals)
        {
            let result = result.and_then(|action| self.unless_for_another_fee(action));
            let present = result.map(|action| {
                // An offer that a rise has ended stays so after a fall, unless it has a receipt.
                let has_ended = action.was_priced_out(&self.fees);
                let decline = has_ended.then(|| Breach::FeeChanged.into());
                Passed { action, rules: self.rules, decline }
            });
            match present.or_else(|breach| self.under_other_rules(&arrival.action, breach)) {
                Ok(it) => {
                    let mut arrival = arrival;
                    passed.extend(self.earlier_reading(&it, &mut arrival));
                    passed.push((it, arrival));
                }
                Err(breach) => match self.doubt {
                    Some(cause) => arrival.reply_to.turn_away(cause, arrival.resend),
                    // Every copy of the same bytes breaks the same rule, so this is final for a resend too.
                    None => arrival.reply_to.refuse(breach.into()),
                },
            }
        }
        let mut passed = passed.into_iter().peekable();
        std::iter::from_fn(|| {
            let rules = passed.peek()?.0.rules;
            Some(pack(&rules, std::iter::from_fn(|| passed.next_if(|(it, _)| it.rules == rules))))
        })
        .collect()
    }

    /// After the fee has fallen, an action for the old one would still execute. But a leg would pay
    /// less than its sender expects, and so make another note.
    fn unless_for_another_fee(&self, action: CheckedAction) -> Result<CheckedAction, Breach> {
        let is_refused = |rules: &Rules| !self.suits_both(action.action(), rules);
        if self.dearer_rules_for(&action).any(is_refused) {
            Err(Breach::FeeChanged)
        } else {
            Ok(action)
        }
    }

    fn dearer_rules_for(&self, action: &CheckedAction) -> impl Iterator<Item = &Rules> {
        let is_for =
            |rules: &&Rules| rules.fee > self.rules.fee && action.action().is_made_for(rules.fee);
        self.other_rules.iter().filter(is_for)
    }

    /// Whether `action` takes an offer, and its taker signs the same under the present rules as under `other`.
    fn suits_both(&self, action: &Action, other: &Rules) -> bool {
        matches!(action, Action::Swap { legs: [_, maker], .. } if maker.terms().named().is_none())
            && other.fee.halves()[1] == self.rules.fee.halves()[1]
    }

    /// Under a fee that it suits too, the action is another one, which may have a receipt. So the leader is
    /// asked for that as well, and the client gets the better answer.
    fn earlier_reading(
        &self,
        present: &Passed,
        arrival: &mut Arrival,
    ) -> Option<(Passed, Arrival)> {
        let mut dearer =
            self.dearer_rules_for(&present.action).filter(|_| present.rules == self.rules);
        let passed =
            dearer.find_map(|rules| self.declined(&arrival.action, rules, Breach::FeeChanged))?;
        let (action, reply_to) = (arrival.action.clone(), arrival.reply_to.twin());
        Some((passed, Arrival { action, reply_to, ..*arrival }))
    }

    fn declined(&self, action: &Submission, rules: &Rules, cause: Breach) -> Option<Passed> {
        let action = self.key.check_all(vec![action.clone()], rules).pop()?.ok()?;
        Some(Passed { action, rules: *rules, decline: Some(cause.into()) })
    }

    /// A copy of `action` may have got a receipt before the rules changed. Only the leader can tell.
    fn under_other_rules(&self, action: &Submission, breach: Breach) -> Result<Passed, Breach> {
        let under = |rules: &Rules| {
            let cause = if rules.fee == self.rules.fee { breach } else { Breach::FeeChanged };
            self.declined(action, rules, cause)
        };
        let may_depend_on_rules = !matches!(breach, Breach::BadSeal | Breach::Unsigned);
        self.other_rules.iter().filter(|_| may_depend_on_rules).find_map(under).ok_or(breach)
    }
}

/// A first copy that had waited this long would have been refused. A broken connection turns a whole
/// overload into resends, and giving each a receipt would keep new trades out for as long as that takes.
fn overdue(arrival: &Arrival) -> Option<Refusal> {
    let is_overdue = arrival.reply_to.arrived.elapsed() >= OUTAGE;
    is_overdue.then(|| Unavailable::Overloaded.retry_after(OVERLOAD_MEMORY))
}

fn pack(rules: &Rules, passed: impl Iterator<Item = (Passed, Arrival)>) -> Parcel {
    let encode =
        |value: std::io::Result<Vec<u8>>| Bytes::from(value.expect("memory takes any write"));
    let mut contents = Contents { rules: encode(borsh::to_vec(rules)), ..Contents::default() };
    let mut requests = Vec::new();
    for ((Passed { action, decline, .. }, arrival), index) in passed.zip(0..) {
        contents.actions.push(encode(borsh::to_vec(action.action())));
        let decline = decline.or_else(|| overdue(&arrival));
        let decline = decline.map_or(Bytes::new(), |refusal| refusal.encode().into());
        let Arrival { resend, era, fence, reply_to, .. } = arrival;
        let request = Request { index, resend, until: action.until(), decline, fence, era };
        requests.push(Some((request, reply_to)));
    }
    Parcel { contents, requests, since: Instant::now() }
}

#[cfg(test)]
mod tests {
    use veil_protocol::{
        Asset, Balances, Charter, Envelope, Fee, Fill, Genesis, Leg, NoteKeys, Nullifier, Price,
        RulesVersion, Salt, Seed, SlotIndex,
    };

    use super::*;
    use crate::reply::Stream;

    /// Two orders at `price`, neither of which gives anything.
    fn empty_fill(rules: &Rules, price: Price) -> Submission {
        let terms = veil_protocol::Terms {
            from_empty: true,
            give_slot: SlotIndex::FEE,
            give_asset: Asset::FEE,
            get_slot: SlotIndex::all().last().unwrap(),
            get_asset: Asset(1),
            price,
            least_get: 0,
            floor: 0,
            ceiling: u64::MAX,
            max_fee: rules.fee,
            expiry: 100,
            counterparty: None,
        };
        let legs = [1, 2].map(|owner| {
            let (seed, keys) =
                (Seed::from_entropy(&[owner]), NoteKeys::new(rules.key_kind(), [owner; 32]));
            let (order, _) = seed.order(
                &rules.chain,
                rules.key_kind(),
                keys.head(Nullifier::MIN),
                terms,
                Salt([owner; 8]),
            );
            let signed = keys.sign(&rules.chain, order, None);
            Envelope::Open(Leg { signed, balances: Balances::EMPTY }.into())
        });
        Action::Swap { legs, first: Fill { give: 0, get: 0, fee: rules.fee } }
    }

    fn second_rules() -> Genesis {
        Genesis {
            fee: Fee::ZERO,
            starts_under: RulesVersion::Second,
            ..veil_testkit::chain::genesis()
        }
    }

    /// The rules under which a resent `action` goes to the leader, and why it is to be declined.
    fn forwarded(charter: Charter, action: Submission) -> Option<(RulesVersion, Refusal)> {
        let terms = LeaderTerms { charter: charter.into(), height: 9, doubt: None, fence: 0 };
        let (stream, _) = Stream::open();
        let reply_to = ReplyTo::new(0, Instant::now(), stream);
        let checker = Checker::new(UnsealingKey::from_bytes(&[7; 32]), &terms);
        let parcel = checker
            .check(vec![Arrival { action, resend: true, reply_to, client: 0, era: 0, fence: 0 }])
            .pop()?;
        let rules: Rules = borsh::from_slice(&parcel.contents.rules).unwrap();
        let (request, _) = parcel.requests[0].as_ref().unwrap();
        Some((rules.version, Refusal::decode(&request.decline).unwrap()))
    }

    #[test]
    fn a_fill_that_only_the_first_rules_allow_goes_to_the_leader_in_case_it_has_a_receipt() {
        let genesis = second_rules();
        let check = |since| {
            let charter = Charter { upgrades: vec![since], ..Charter::at_genesis(&genesis) };
            forwarded(charter, empty_fill(&genesis.rules(), Price { give: 1, get: 1 }))
        };
        assert_eq!(check(0), None);
        assert_eq!(check(9), Some((RulesVersion::First, Breach::GivesNothing.into())));
    }

    #[test]
    fn a_resend_for_a_later_fee_is_not_refused_by_the_charter_of_a_log_that_is_behind() {
        let charter = std::sync::Arc::new(Charter::at_genesis(&veil_testkit::chain::genesis()));
        let rules = Rules { fee: Fee::ZERO, ..charter.rules_at(9) };
        let is_refused = |doubt| {
            let terms = LeaderTerms { charter: charter.clone(), height: 9, doubt, fence: 0 };
            let (stream, mut answers) = Stream::open();
            let action = empty_fill(&rules, Price { give: 0, get: 0 });
            let reply_to = ReplyTo::new(0, Instant::now(), stream);
            let checker = Checker::new(UnsealingKey::from_bytes(&[7; 32]), &terms);
            checker.check(vec![Arrival {
                action,
                resend: true,
                reply_to,
                client: 0,
                era: 0,
                fence: 0,
            }]);
            answers.try_recv().unwrap().0 != veil_api::gateway::Outcome::Unknown.to_answer(0)
        };
        assert_eq!([None, Some(Unavailable::BehindLedger)].map(is_refused), [true, false]);
    }

    #[test]
    fn an_offer_that_a_higher_fee_ended_stays_ended_when_the_fee_falls() {
        let genesis = Genesis { fee: Fee::ZERO, ..veil_testkit::chain::genesis() };
        let key = UnsealingKey::from_bytes(&[7; 32]);
        let declined = |made_at, rise| {
            let Action::Swap { legs: [taker, Envelope::Open(maker)], first } =
                empty_fill(&genesis.rules(), Price { give: 0, get: 0 })
            else {
                unreachable!()
            };
            let legs = [taker, key.public().seal_offer(&maker, made_at).unwrap().into()];
            let fee_changes = vec![(rise, Fee::new(8).unwrap()), (rise + 2, Fee::ZERO)];
            let charter = Charter { fee_changes, ..Charter::at_genesis(&genesis) };
            let terms = LeaderTerms { charter: charter.into(), height: 9, doubt: None, fence: 0 };
            let (stream, _) = Stream::open();
            let (action, reply_to) =
                (Action::Swap { legs, first }, ReplyTo::new(0, Instant::now(), stream));
            let arrivals =
                vec![Arrival { action, resend: true, reply_to, client: 0, era: 0, fence: 0 }];
            let parcel = Checker::new(key.clone(), &terms).check(arrivals).remove(0);
            Refusal::decode(&parcel.requests[0].as_ref().unwrap().0.decline).ok()
        };
        assert_eq!(declined(4, 5), Some(Breach::FeeChanged.into()));
        assert_eq!([declined(7, 5), declined(4, 10)], [None, None]);
    }

    #[test]
    fn a_resend_that_has_waited_as_long_as_a_first_copy_may_is_to_be_refused_for_overload() {
        let genesis = Genesis { fee: Fee::ZERO, ..veil_testkit::chain::genesis() };
        let terms = LeaderTerms {
            charter: Charter::at_genesis(&genesis).into(),
            height: 9,
            doubt: None,
            fence: 0,
        };
        let checker = Checker::new(UnsealingKey::from_bytes(&[7; 32]), &terms);
        let declined = |arrived| {
            let action = empty_fill(&genesis.rules(), Price { give: 0, get: 0 });
            let reply_to = ReplyTo::new(0, arrived, Stream::open().0);
            let parcel = checker
                .check(vec![Arrival {
                    action,
                    resend: true,
                    reply_to,
                    client: 0,
                    era: 0,
                    fence: 0,
                }])
                .remove(0);
            Refusal::decode(&parcel.requests[0].as_ref().unwrap().0.decline).ok()
        };
        let overloaded = Unavailable::Overloaded.retry_after(OVERLOAD_MEMORY);
        assert_eq!(declined(Instant::now() - OUTAGE), Some(overloaded));
        assert_eq!(declined(Instant::now() + 100 * OUTAGE), None);
    }

    #[test]
    fn a_gateway_that_has_not_heard_of_the_third_rules_leaves_a_short_leg_to_the_leader() {
        let genesis = second_rules();
        let third = Rules { version: RulesVersion::Third, ..genesis.rules() };
        let action = empty_fill(&third, Price { give: 0, get: 0 });
        let verdict = forwarded(Charter::at_genesis(&genesis), action);
        assert_eq!(verdict, Some((RulesVersion::Third, Breach::KeyTooNew.into())));
    }
}
