//! Rule L16: whatever the operator settles first, a signature holds only for the note that its owner saw.

use veil_protocol::*;

use crate::fixture::*;
use crate::traders::{Trader, fifth, refusal, swap};

fn sixth() -> Rules {
    Rules { version: RulesVersion::Sixth, ..rules() }
}

impl Trader {
    fn pinned(&self, terms: Terms, withdrawal: Option<&Withdrawal>) -> Leg {
        let Leg { signed, balances } = self.plain(terms, Salt([2; 8]), withdrawal);
        let order = signed.order.pinned(RulesVersion::Sixth, balances);
        Leg { signed: self.held.keys.sign(&rules().chain, order, withdrawal), balances }
    }

    fn stand_pinned(&self) -> SignedStandingOrder {
        let (order, balances) = (self.order(self.selling(GOLD, 2), 1), self.held.note.balances);
        self.sign(self.seed.pinned(&rules().chain, order, RulesVersion::Sixth, balances))
    }
}

/// One step of a line as its owner was shown it, and as the operator then filled it again.
fn histories() -> [Trader; 2] {
    [100, 1].map(|sold| {
        let mut owner = Trader::new(1, KeyKind::Schnorr);
        owner.fill(owner.leg(&owner.stand(0)), sold);
        owner
    })
}

/// A swap, a withdrawal and a first fill, each of one unit of gold.
fn actions(owner: &Trader) -> [Action; 3] {
    let terms = owner.selling(GOLD, 1);
    let withdrawal = Withdrawal { asset: GOLD, amount: 1, payee: owner.head().key };
    let out =
        Terms { price: Price { give: 1, get: 0 }, least_get: 0, max_fee: rules().fee, ..terms };
    [
        swap(owner.pinned(terms, None), 1),
        Action::Withdrawal { leg: owner.pinned(out, Some(&withdrawal)), withdrawal },
        swap(owner.leg(&owner.stand_pinned()), 1),
    ]
}

fn with_first_leg(mut action: Action, change: impl FnOnce(&mut Leg)) -> Action {
    let (Action::Swap { legs: [leg, _], .. } | Action::Withdrawal { leg, .. }) = &mut action;
    change(leg);
    action
}

#[test]
fn l16_no_kind_of_leg_fills_on_a_note_with_the_same_id_and_other_balances() {
    let [shown, settled] = histories();
    assert!(shown.head().id() == settled.head().id());
    let pins = [Some(shown.held.note.commitment()), Some(settled.held.note.commitment()), None];
    for action in actions(&shown) {
        assert_eq!(refusal(action.clone(), &sixth()), None);
        for pin in pins {
            let moved = with_first_leg(action.clone(), |leg| {
                (leg.balances, leg.signed.order.pin) = (settled.held.note.balances, pin);
            });
            assert_eq!(refusal(moved.clone(), &sixth()), Some(Breach::Unsigned));
            let together = Action::check_all(vec![moved, action.clone()], &sixth());
            assert_eq!(together[1], action.clone().check(&sixth()));
        }
    }
}

#[test]
fn l16_binds_a_long_leg_too() {
    let owner = Trader::new(1, KeyKind::Ed25519);
    let action = swap(owner.pinned(owner.selling(GOLD, 1), None), 1);
    assert_eq!(refusal(action.clone(), &sixth()), None);
    let more = Balances::of(1 << 20, &[(GOLD, 20_000), (SILVER, 10_000)]).unwrap();
    let moved = with_first_leg(action, |leg| leg.balances = more);
    assert_eq!(refusal(moved, &sixth()), Some(Breach::Unsigned));
}

#[test]
fn l16_earlier_rules_refuse_a_pin() {
    for action in actions(&histories()[0]) {
        assert_eq!(refusal(action, &fifth()), Some(Breach::LineTooNew));
    }
}

#[test]
fn o8_an_order_that_is_signed_again_for_other_balances_does_not_revive_the_first() {
    let [shown, mut settled] = histories();
    let (first, again) = (shown.stand_pinned(), settled.stand_pinned());
    assert_eq!(first.order.salt, again.order.salt);
    let fill = swap(settled.leg(&again), 1).check(&sixth()).unwrap();
    let followed = settled.seed.follow(&rules().chain, &settled.held, &fill.posted().legs()[0]);
    settled.held = followed.unwrap().successor;

    let selling = |order, gold| refusal(swap(settled.leg(order), gold), &sixth());
    assert_eq!(selling(&first, 50), Some(Breach::Unsigned));
    assert_eq!([selling(&again, 1), selling(&again, 2)], [None, Some(Breach::Overfilled)]);
}

/// Both histories end in the same note, so the successor alone would not tell their last fills apart.
#[test]
fn o4_a_step_that_is_filled_again_with_other_amounts_has_another_pad() {
    let pads = [[30, 70], [45, 55]].map(|sales| {
        let mut owner = Trader::new(1, KeyKind::Schnorr);
        let (order, balances) =
            (owner.order(owner.selling(GOLD, 100), 1), owner.held.note.balances);
        let order =
            owner.sign(owner.seed.pinned(&rules().chain, order, RulesVersion::Sixth, balances));
        sales.map(|sold| {
            let leg = swap(owner.leg(&order), sold).check(&sixth()).unwrap().posted().legs()[0];
            let followed = owner.seed.follow(&rules().chain, &owner.held, &leg).unwrap();
            owner.held = followed.successor;
            let plain = followed.change.encrypt(KeyKind::Schnorr, &Pad(Elements::ZERO));
            leg.ciphertext.words()[0].wrapping_sub(plain.words()[0]) % (1 << CIPHERTEXT_BITS[0])
        })
    });
    assert!(pads[0][0] != pads[1][0] && pads[0][1] != pads[1][1], "{pads:?}");
}
