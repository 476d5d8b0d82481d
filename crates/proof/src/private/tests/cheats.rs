//! A dishonest operator, at times with an owner's help, breaks one rule and proves the result.
//!
//! Each batch is signed and has a good nullifier proof, and goes to the verifier, the ledger and
//! the auditor. Each test also names the only groups that stand in the way.

use p3_field::{Field, PrimeCharacteristicRing};
use veil_protocol::{Asset, HEIGHT_LIMIT, InputSource, Price, RulesVersion, Violation};

use super::forgeries::*;
use super::scene::*;
use super::{hidden_cheats, pin_cheats, standing_cheats};
use crate::private::circuit::Part;
use crate::private::leg::LegRow;
use crate::private::numbers::Word;
use crate::stark::F;
use crate::stark::audit::{self, Groups};

/// Declares tests as `name: [groups] => forgery, optional edit of the finished traces;`.
macro_rules! cheats {
    ($($name:ident: $groups:expr => $forgery:expr $(, $tamper:expr)?;)+) => {
        const EXPECTED: &[&[&str]] = &[$(&$groups),+];
        $(#[test]
        fn $name() {
            assert_rejected(&$groups, $forgery.submit(|_traces| {$($tamper(_traces))?}));
        })+
    };
}

/// Declares tests as `name: [groups] => forgery;`, which evaluate the tables and make no proof.
macro_rules! objections {
    ($($name:ident: $groups:expr => $forgery:expr;)+) => {
        pub const STOPPED_BY: &[&[&str]] = &[$(&$groups),+];
        $(#[test]
        fn $name() {
            assert_eq!($forgery.objections(), $groups.into());
        })+
    };
}

pub(super) use objections;

#[track_caller]
pub fn assert_rejected(
    expected: &[&'static str],
    (groups, verdict): (Groups, Result<(), Violation>),
) {
    assert_eq!(groups, expected.iter().copied().collect());
    let by_this_proof =
        matches!(&verdict, Err(Violation::BadProof(why)) if why.starts_with("legs"));
    assert!(by_this_proof, "{verdict:?}");
}

#[test]
fn the_same_prover_is_accepted_when_it_breaks_no_rule() {
    let deposited = Scene::swap().with(|s| s.a.home = Home::Deposit);
    for scene in [Scene::swap(), Scene::split(), Scene::withdrawal(), deposited] {
        for scene in [scene.mixed(), scene.short(), scene.mixed().hidden(), scene] {
            assert_eq!(scene.forge().submit(|_| ()), (Groups::new(), Ok(())));
        }
    }
}

/// Without any one group, the forgery that only it rejects would be accepted.
#[test]
fn every_group_is_all_that_stops_some_cheat() {
    let forgery = Scene::swap().mixed().forge();
    let circuit = forgery.circuit();
    let stated = audit::evaluate(&circuit.tables(), &forgery.traces(&circuit).traces).groups;
    let alone = EXPECTED.iter().filter(|groups| groups.len() == 1).map(|groups| groups[0]);
    assert_eq!(stated, alone.collect());
}

/// The same for what the fifth and sixth rules add, but for the two tables that they share with the third.
#[test]
fn every_group_of_the_later_rules_is_all_that_stops_some_cheat() {
    let forgery = Scene::swap().mixed().pinned().forge();
    let circuit = forgery.circuit();
    let (mut tables, traces) = (circuit.tables(), forgery.traces(&circuit).traces);
    tables.retain(|table| !matches!(table, Part::Shared(_)));
    let stated = audit::evaluate(&tables, &traces).groups;
    let all =
        [EXPECTED, hidden_cheats::STOPPED_BY, standing_cheats::STOPPED_BY, pin_cheats::STOPPED_BY]
            .concat();
    let alone = all.iter().filter(|groups| groups.len() == 1).map(|groups| groups[0]);
    assert_eq!(&stated - &alone.collect(), Groups::new());
}

#[test]
fn w8_the_ledger_rejects_an_order_that_was_not_signed() {
    let forgery = stolen(Scene::swap().short().hidden(), 0);
    assert_rejected(&["W8 signed message"], forgery.submit(|_| ()));
}

/// A sell order with nothing left to sell, which is paid for one unit and gives none.
fn sold_out() -> Scene {
    Scene::swap().with(|s| {
        (s.a.terms.price, s.a.terms.floor) = (Price { give: 1, get: 7 }, HELD);
        (s.fill.give, s.fill.get, s.a.terms.least_get) = (0, 7, 7);
    })
}

/// Spells the price's 1 with two limbs whose sum is zero.
fn cancel_price_limbs(row: &mut LegRow<F>) {
    let high = F::from_u32((1 << 13) - 1).inverse();
    row.limits.price.give.limbs[..2].copy_from_slice(&[-high, high]);
}

/// A receipt from before the upgrade must be kept, whatever it was for.
#[test]
fn l15_does_not_bind_under_the_first_rules() {
    let mut witness = sold_out().forge();
    witness.statement.rules.version = RulesVersion::First;
    assert_eq!(witness.submit(|_| ()), (Groups::new(), Ok(())));
}

cheats! {
    l1_rejects_a_note_in_no_tree: ["L1 input exists"] =>
        swap(|s| s.a.home = Home::Claimed(InputSource::Empty));
    l1_rejects_a_note_that_is_not_the_deposit: ["L1 input exists"] =>
        swap(|s| s.a.home = Home::Claimed(InputSource::Batch(0)));
    l1_rejects_a_path_to_another_root: ["openings"] => invented_note();
    l1_rejects_a_path_from_an_idle_row: ["idle hashes"] => invented_note(), switch_off_top_row;
    l1_rejects_a_path_with_a_forged_hash: ["permutation"] => claiming_the_root(), forge_top_hash;
    l1_rejects_a_hash_row_that_offers_its_output: ["idle hashes"] => leaf_from_nowhere(), negate_last_row;
    l1_rejects_an_inner_node_as_a_leaf: ["L1 input exists"] => leaf_one_level_up();
    l1_rejects_a_later_legs_successor: ["L1 earlier in the batch"] => spending_successor_of(1);
    l1_rejects_a_legs_own_successor: ["L1 earlier in the batch"] => spending_successor_of(0);
    l1_rejects_a_root_of_another_kind: ["L1 earlier in the batch"] => input_from_a_spare_root();

    l2_rejects_balances_that_the_note_lacks: ["L2 note"] =>
        reading(0..5, |s| s.a.hold(2, SILK, HELD));
    l2_rejects_a_second_nullifier_for_a_note: ["L2 posted nullifier"] => signed_by_another_key();

    l3_rejects_one_slot_for_both_sides: ["L3 two slots"] => one_slot_for_both();
    l3_rejects_getting_into_two_slots: ["L3 one slot"] =>
        swap(|_| ()).edit(0, |row| row.trade.getting.picked = [0, 0, 1, 1, 0, 0, 0, 0].map(F::new));
    l3_rejects_a_blend_of_slots: ["L3 one slot"] =>
        swap(|_| ()).edit(0, |row| row.trade.getting.picked = [0, 0, 0, -1, 2, 0, 0, 0].map(F::from_i8));
    l3_rejects_giving_another_asset_than_the_slots: ["L3 L4 slot"] =>
        swap(|s| s.a.hold(1, Asset(77), HELD));
    l3_rejects_getting_on_top_of_another_asset: ["L3 L4 slot"] =>
        swap(|s| s.a.hold(5, Asset(77), HELD));
    l3_rejects_calling_a_full_slot_vacant: ["L3 vacancy"] =>
        swap(|s| s.a.hold(5, Asset::FEE, HELD)).edit(0, |row| row.trade.getting.vacant = F::ONE);
    l3_rejects_a_partly_vacant_slot: ["L3 vacancy"] => giving_from_an_empty_slot();
    l3_rejects_another_asset_in_slot_0: ["L3 vacancy"] => slot_0_for_silk();
    l3_rejects_reading_an_asset_as_a_debt_in_the_next: ["L3 amount and asset apart"] =>
        swap(|s| s.a.hold(5, Asset(SILK.0 - 1), u64::MAX));
    l3_rejects_reading_an_asset_as_more_of_the_one_before: ["L3 amount and asset apart"] =>
        swap(|s| s.a.hold(1, Asset(GOLD.0 + 1), 1));

    l4_rejects_an_overdraft: ["L3 L4 slot", "L3 amount and asset apart"] =>
        swap(|s| s.a.hold(1, GOLD, GIVE - 1));
    l4_rejects_an_overflow: ["L3 L4 slot", "L3 amount and asset apart"] =>
        swap(|s| s.a.hold(5, SILK, u64::MAX - GET + 1));
    l4_rejects_giving_without_losing: ["L3 L4 slot"] => keeping_what_is_given();
    l4_rejects_a_limb_out_of_range: ["L4 ranges"] => swap(|_| ()).edit(0, unnormalize);
    l4_rejects_two_bits_out_of_range: ["L4 ranges"] => respelling_silk(4, 0);
    l4_rejects_a_bit_out_of_range: ["L4 ranges"] => respelling_silk(2, 1);
    l4_rejects_gaining_the_modulus: ["L3 L4 slot"] => gaining_the_modulus();
    l4_rejects_turning_a_slot_into_fee_tokens: ["L4 empty slots"] => swap(|_| ()).edit(0, forget_asset);
    l4_rejects_changing_a_slots_asset: ["L4 empty slots"] =>
        swap(|_| ()).edit(0, |row| row.trade.giving.after_top += F::new(1 << 12));
    l4_rejects_fee_tokens_that_wrap: ["L4 fee sum"] => swap(|s| s.a.hold(0, Asset::FEE, 11));
    l4_rejects_negative_fee_tokens: ["L4 fee ranges"] =>
        swap(|s| s.a.hold(0, Asset::FEE, 11)).edit(0, |row| row.trade.fee_tokens.limbs[4] = -F::ONE);

    l5_rejects_a_price_that_is_worse_by_one: ["L5 price"] =>
        swap(|s| s.a.terms.price = Price { give: GIVE, get: GET + 1 });
    l5_rejects_dropping_the_borrow: ["L5 price"] =>
        swap(|s| s.a.terms.price = Price { give: GIVE, get: GET + 1 })
            .edit(0, |row| row.limits.price.top = Word::of(0));
    l5_rejects_hiding_the_borrow_in_a_digit: ["L5 price"] =>
        swap(|s| s.a.terms.price = Price { give: GIVE, get: GET + 1 }).edit(0, borrow_into_digit);
    l6_rejects_too_small_a_fill: ["L6 least fill"] => swap(|s| s.a.terms.least_get = GET + 1);
    l6_rejects_a_floor_that_is_not_reached: ["L6 waiver"] =>
        swap(|s| s.a.terms.least_get = GET + 1).edit(0, |row| waive_least(row, GET));
    l6_rejects_a_fill_of_nothing_at_the_floor: ["L6 waiver"] =>
        swap(|s| (s.fill.give, s.fill.get, s.a.terms.floor, s.a.terms.least_get) = (0, 0, HELD, 1))
            .edit(0, |row| waive_least(row, 0));
    l7_rejects_going_below_the_floor: ["L7 floor"] => swap(|s| s.a.terms.floor = HELD - GIVE + 1);
    l7_rejects_skipping_the_top_word: ["L7 floor"] => floor_above_by(1 << 52, [1, 1], 0);
    l7_rejects_skipping_the_middle_word: ["L7 floor"] => floor_above_by(1 << 26, [1, 1], 0);
    l7_rejects_a_gap_that_is_made_up: ["L7 floor"] => floor_above_by(1, [1, 1], 0);
    l7_rejects_negating_the_gap: ["L7 floor"] => floor_above_by(2, [0, -1], 0);
    l7_rejects_going_above_the_ceiling: ["L7 ceiling"] => swap(|s| s.b.terms.ceiling = GIVE - 1);
    l8_rejects_too_high_a_fee: ["L8 fee"] => swap(|s| s.b.terms.max_fee = fee(11));
    l9_rejects_an_expired_order: ["L9 expiry"] => swap(|s| s.a.terms.expiry = HEIGHT - 1);
    l9_rejects_an_expiry_out_of_range: ["L9 expiry"] => swap(|s| s.a.terms.expiry = HEIGHT_LIMIT);
    l10_rejects_another_counterparty: ["L10 counterparty"] =>
        swap(|s| s.a.terms.counterparty = Some(s.a.nullifier()));
    l10_rejects_a_withdrawal_that_names_one: ["L10 counterparty"] =>
        withdrawal(|s| s.a.terms.counterparty = Some(s.b.nullifier()));

    l11_rejects_a_richer_successor: ["L11 successor"] => richer_successor();
    l11_rejects_posting_another_commitment: ["L11 posted commitment"] =>
        posting(|leg| leg.commitment.0[7] += F::ONE);
    l12_rejects_a_ciphertext_that_does_not_open: ["L12 ciphertext"] =>
        posting(|leg| leg.ciphertext.0[6] += F::ONE);
    l12_rejects_it_for_a_short_leg: ["L12 ciphertext"] => miscoding(0, 2);
    l12_rejects_it_beside_a_short_leg: ["L12 ciphertext"] => miscoding(1, 5);
    l12_rejects_a_dropped_carry_beside_a_short_leg: ["L12 ciphertext"] => wrapping_a_long_leg();

    l13_rejects_terms_that_were_not_signed: ["L13 order"] =>
        reading(5..10, |s| s.a.terms.least_get = 1);
    l13_rejects_the_operators_lock_as_the_next: ["L13 posted order"] =>
        stolen(Scene::swap(), 0);
    l13_rejects_it_beside_a_short_leg: ["L13 posted order"] => stolen(Scene::swap().mixed(), 1);
    l13_rejects_reading_flags_as_part_of_an_amount: ["L13 one reading"] => flags_into_least_get();
    l14_rejects_an_empty_note_with_balances: ["L14 empty note"] =>
        Scene::split().with(|s| s.b.hold(2, GOLD, HELD)).forge();
    l15_rejects_filling_a_sold_out_order: ["L15 gives"] => sold_out().forge();
    l15_rejects_it_for_a_price_in_the_top_limbs: ["L15 gives"] =>
        sold_out().with(|s| s.a.terms.price = Price { give: 1 << 63, get: 1 << 52 }).forge();
    l15_rejects_hiding_a_price_in_limbs_that_add_up_to_zero: ["L13 one reading", "L5 price"] =>
        sold_out().forge().edit(0, cancel_price_limbs);

    a1_rejects_getting_another_asset: ["A1 A2 mirror"] => swap(|s| s.b.terms.get_asset = Asset(77));
    a1_rejects_misreporting_the_asset_got: ["A1 asset moved"] =>
        swap(|s| s.b.terms.get_asset = Asset(77))
            .edit(1, |row| row.trade.getting.moved_asset = F::from_u16(GOLD.0));
    a1_rejects_getting_more_than_was_given: ["A1 A2 mirror"] =>
        filled_as(Scene::swap(), |s| s.fill.get += 1);
    a2_rejects_fees_that_fall_short: ["A1 A2 mirror"] =>
        filled_as(Scene::swap(), |s| s.fill.fee = fee(11));
    a3_rejects_withdrawing_more_than_is_given: ["A3 withdrawal"] => withdrawing(1, 0, 24);
    a3_rejects_a_withdrawal_that_gets: ["A3 withdrawal"] => withdrawing(GIVE, 1, 24);
    a3_rejects_a_withdrawal_that_pays_less: ["A3 withdrawal"] => withdrawing(GIVE, 0, 23);
    a3_rejects_withdrawing_another_asset: ["A3 withdrawal"] =>
        withdrawal(|s| s.withdrawal.as_mut().unwrap().asset = SILK);

    b6_rejects_a_withdrawal_in_a_padding_row: ["B6 roles"] => withdrawal_as_padding();
    b6_rejects_a_deposit_that_was_not_made: ["L11 posted commitment"] => invented_deposit();
    b6_rejects_a_miscounted_range_table: ["range table"] => swap(|_| ()), overcount_a_value;

    w7_rejects_an_order_that_is_not_in_the_link: ["W7 linked order"] => stolen(Scene::swap().short(), 1);
    w7_rejects_a_short_leg_that_skips_the_link: ["W7 kind of leg"] =>
        stolen(Scene::swap().mixed(), 0), call_it_long;
}

/// The legs are then proven, but no key signed what the link holds.
#[test]
fn w7_rejects_a_link_of_orders_that_were_not_signed() {
    let mut forgery = stolen(Scene::swap().short(), 0);
    forgery.claim_orders();
    let (groups, verdict) = forgery.submit(|_| ());
    assert_eq!(groups, Groups::new());
    assert!(verdict.unwrap_err().to_string().contains("signatures"));
}
