//! A dishonest operator proves a leg that its key did not sign, and posts it.
//!
//! Each test names the only group that stands in the way.

use p3_field::{Field, PrimeCharacteristicRing};
use veil_protocol::curve::Point;
use veil_protocol::schnorr::{RUNGS, Scalar, SecretKey, Signature, key_hash};
use veil_protocol::septic::Septic;
use veil_protocol::{Elements, Salt, Violation};

use super::forger::*;
use crate::nullifiers::bus::Tree;
use crate::signatures::ladder::Rung;
use crate::signatures::signers::{Known, Signer};
use crate::stark::F;
use crate::stark::audit::Groups;
use crate::stark::columns::Columns;

const LAST: usize = RUNGS - 1;

/// Declares tests as `name: group => forgery;`.
macro_rules! cheats {
    ($($name:ident: $group:expr => $forgery:expr;)+) => {
        const STOPPED_BY: &[&str] = &[$($group),+];
        $(#[test]
        fn $name() {
            assert_rejected($group, &$forgery);
        })+
    };
}

#[track_caller]
fn assert_rejected(group: &'static str, forgery: &Forgery) {
    assert_eq!(forgery.objections(), Groups::from([group]));
    let verdict = forgery.verdict();
    let by_this_proof =
        matches!(&verdict, Err(Violation::BadProof(why)) if why.contains("signatures"));
    assert!(by_this_proof, "{verdict:?}");
}

#[test]
fn the_same_prover_is_accepted_when_it_bends_nothing() {
    for forgery in [signed_by(&victim()).forge(), bent(|[_, last]| solve(last, None))] {
        assert_eq!((forgery.objections(), forgery.verdict()), (Groups::new(), Ok(())));
    }
}

/// Without any one group, the forgery that only it rejects would be accepted.
#[test]
fn every_group_is_all_that_stops_some_cheat() {
    assert_eq!(signed_by(&victim()).forge().groups(), STOPPED_BY.iter().copied().collect());
}

cheats! {
    w1_rejects_a_leg_in_a_padding_row: "W1 posted leg" => passed_off_as_padding();
    w1_rejects_a_signature_for_another_salt: "W1 posted leg" => for_another_salt();

    w2_rejects_the_thiefs_own_signature: "W2 name" =>
        theft().signed(|split| thief().sign(&split.message())).forge();
    w2_rejects_the_thiefs_key_under_the_victims_hash: "W2 key hash" => under_the_victims_hash();
    w2_rejects_a_key_that_is_its_own_negative: "W2 on the curve" => by_a_key_with_no_y().forge();

    w3_rejects_a_challenge_that_is_not_the_hash: "W3 challenge" => with_any_challenge();

    w4_rejects_a_signature_with_no_ladder: "W4 ends" => without_a_ladder(with_any_nonce());
    w4_rejects_a_rung_that_starts_elsewhere: "W4 rungs" => bent(|[_, last]| {
        last.from.sum = Point::named("elsewhere");
        solve(last, None);
    });
    w4_rejects_a_rung_that_counts_by_halves: "W4 active" => with_a_rung_in_two_halves();

    w5_rejects_another_spelling_of_the_challenge: "W5 bits" => bent(|[before, last]| {
        (before.bits[3], last.bits[3]) = (F::ZERO, F::new(3));
        solve(before, None);
        last.from = before.next();
        solve(last, None);
    });
    w5_rejects_a_wrong_first_key_slope: "W5 key slope" => bent(|[_, last]| solve(last, Some(0)));
    w5_rejects_a_wrong_last_key_slope: "W5 key slope" => bent(|[_, last]| solve(last, Some(6)));
    w5_rejects_a_wrong_first_sum_slope: "W5 sum slope" => bent(|[_, last]| solve(last, Some(1)));
    w5_rejects_a_wrong_last_sum_slope: "W5 sum slope" => bent(|[_, last]| solve(last, Some(7)));
    w5_rejects_a_wrong_term_slope: "W5 term slope" => bent(|[_, last]| solve(last, Some(8)));
    w5_rejects_a_result_that_is_only_claimed: "W5 result" => claiming_the_nonce();
    w5_rejects_the_negative_of_the_result: "W5 result" => bent(|[_, last]| last.to = last.to.negated());

    w6_rejects_a_term_that_is_made_to_fit: "W6 term" => with_a_term_that_fits();
    w6_rejects_that_term_in_the_table: "W6 true terms" => with_that_term_on_offer();
    w6_rejects_a_miscounted_term: "W6 terms on offer" => miscounting_a_term();

    w7_rejects_a_signature_on_another_order: "W7 link" => for_another_order().unhashed(Tree::Link);
}

/// The rows of the hash table are honest here, and open the link to the order that was not signed.
#[test]
fn w7_rejects_that_signature_beside_the_true_link() {
    let mut forgery = for_another_order();
    let link = Forgery::of(forgery.operator.clone()).unwrap().assignment.hashes;
    let first = super::signers::HASHES * forgery.link.legs;
    forgery.assignment.hashes[first..].copy_from_slice(&link[first..]);
    assert_eq!(forgery.objections(), Groups::from(["W7 link", "buses"]));
    assert!(forgery.verdict().is_err());
}

fn victim() -> SecretKey {
    secret(1)
}

fn thief() -> SecretKey {
    secret(2)
}

/// A leg under the victim's name.
fn theft() -> Split {
    Split::under(victim().point())
}

/// The victim's key, with a challenge that is right for a nonce which its ladder does not reach.
fn with_any_nonce() -> Forgery {
    let (key, nonce) = (*victim().point(), Point::named("any nonce"));
    let signature = |split: &Split| Signature {
        key,
        challenge: challenge(split, &nonce, &key_hash(&key)),
        s: 1.into(),
    };
    theft().signed(signature).forge().edit(|row| row.nonce = nonce)
}

fn with_any_challenge() -> Forgery {
    let key = *victim().point();
    let mut forgery =
        theft().signed(|_| Signature { key, challenge: Elements::ZERO, s: 1.into() }).forge();
    forgery.signer().challenge = [F::ZERO; 8];
    forgery.unhashed(Tree::Challenge)
}

fn without_a_ladder(mut forgery: Forgery) -> Forgery {
    (0..RUNGS).for_each(|rung| forgery.set_rung(rung, Rung::default()));
    forgery
}

fn passed_off_as_padding() -> Forgery {
    let mut forgery = without_a_ladder(with_any_nonce());
    let row = forgery.signer();
    *row = Signer { known: Known { active: F::ZERO, ..row.known }, key: Point::default(), ..*row };
    forgery.unhashed(Tree::Key).unhashed(Tree::Challenge)
}

/// The salt is signed in the same block as the chain and a withdrawal's payee.
fn for_another_salt() -> Forgery {
    let mut split = signed_by(&victim());
    let [_, signed] = split.message();
    split.empty.order.salt = Salt([66; 8]);
    split.forge().edit(|row| row.known.rest_of_message = signed.0)
}

/// The successor goes to the thief.
fn for_another_order() -> Forgery {
    let mut split = signed_by(&victim());
    let [signed, _] = split.message();
    split.empty.order.next.0.0[0] += F::ONE;
    split.forge().edit(|row| row.order = signed.0)
}

fn under_the_victims_hash() -> Forgery {
    let (nonce, hash) = (secret(3), key_hash(victim().point()));
    let signature =
        |split: &Split| answer(&thief(), *nonce.scalar(), challenge(split, nonce.point(), &hash));
    let mut forgery = theft().signed(signature).forge();
    let mut row = Signer { key_hash: hash.0, ..*forgery.signer() };
    forgery = forgery.unhashed(Tree::Challenge).unhashed(Tree::Key);
    row.challenge = row.challenge_chain().fold(&mut forgery.assignment.hashes);
    *forgery.signer() = row;
    forgery
}

/// Adding such a key is the same as subtracting it, so `R` does not depend on the challenge.
pub fn by_a_key_with_no_y() -> Split {
    let key = Point { y: Septic::default(), ..*victim().point() };
    let blank = Signature { key, challenge: Elements::ZERO, s: 1.into() };
    let split = Split::under(&key).signed(|_| blank);
    let nonce = split.forge().signer().nonce;
    split
        .signed(|split| Signature { challenge: challenge(split, &nonce, &key_hash(&key)), ..blank })
}

fn with_a_rung_in_two_halves() -> Forgery {
    let mut forgery = signed_by(&victim()).forge();
    let half = Rung { active: F::TWO.inverse(), ..forgery.rung(LAST) };
    let cells = Columns::<F>::into_row(half);
    let spare = (FORGED + 1) * RUNGS;
    for row in [spare - 1, spare] {
        forgery.assignment.ladder.row_mut(row).copy_from_slice(&cells);
    }
    forgery
}

fn claiming_the_nonce() -> Forgery {
    let mut forgery = with_any_nonce();
    let last = Rung { to: forgery.signer().nonce, ..forgery.rung(LAST) };
    forgery.set_rung(LAST, last);
    forgery
}

fn with_a_term_that_fits() -> Forgery {
    let mut forgery = with_any_nonce();
    let mut last = forgery.rung(LAST);
    last.term = forgery.signer().nonce.plus(&last.to.negated()).plus(&last.term);
    solve(&mut last, None);
    forgery.set_rung(LAST, last);
    forgery
}

fn with_that_term_on_offer() -> Forgery {
    let mut forgery = with_a_term_that_fits();
    let term = Columns::<F>::into_row(forgery.rung(LAST).term);
    let cells = [&[F::from_usize(LAST)], &term[..], &[F::ONE]].concat();
    forgery.assignment.terms.rows_mut().last().unwrap().copy_from_slice(&cells);
    forgery
}

fn miscounting_a_term() -> Forgery {
    let mut forgery = signed_by(&victim()).forge();
    let unused = forgery.assignment.terms.rows_mut().find(|row| row.ends_with(&[F::ZERO]));
    *unused.unwrap().last_mut().unwrap() = F::ONE;
    forgery
}

/// A signature whose ladder is changed in its last two rungs, and whose challenge is the hash of
/// where it then ends.
///
/// The key is the generator, so all answers for one nonce share the top digits of `s`. Their last
/// rungs are then the same if their challenges end in the same bits, and salts are tried until one does.
fn bent(bend: impl Fn(&mut [Rung<F>; 2])) -> Forgery {
    let (key, nonce) = (SecretKey::new(Scalar::from(1)), *secret(3).scalar());
    let forge = |split: &Split, challenge| {
        let mut forgery = split.clone().signed(|_| answer(&key, nonce, challenge)).forge();
        let mut rungs = [LAST - 1, LAST].map(|rung| forgery.rung(rung));
        bend(&mut rungs);
        (LAST - 1..).zip(rungs).for_each(|(rung, row)| forgery.set_rung(rung, row));
        forgery.edit(|row| row.nonce = rungs[1].to)
    };
    let mut split = Split::under(key.point());
    let end = forge(&split, Elements([F::new(3); 4])).signer().nonce;
    let fitting = (0_u64..).find_map(|salt| {
        split.empty.order.salt = Salt(salt.to_le_bytes());
        let challenge = challenge(&split, &end, &key_hash(key.point()));
        challenge.words().iter().all(|word| word % 4 == 3).then_some(challenge)
    });
    forge(&split, fitting.unwrap())
}

/// Fills in a row's slopes and its result, with slope number `wrong` off by one.
fn solve(row: &mut Rung<F>, wrong: Option<usize>) {
    let slope = |number, rise: Septic, run: Septic| {
        let error = Septic::one().scaled(&F::from_bool(wrong == Some(number)));
        rise.times(&run.inverse()).plus(&error)
    };
    let (key, mut sum) = (row.from.key, row.from.sum);
    for bit in 0..4 {
        let y = key.y.scaled(&(row.bits[bit].double() - F::ONE));
        let first = slope(2 * bit, sum.y.minus(&y), sum.x.minus(&key.x));
        let between = sum.along(&first, &key.x);
        let second = slope(2 * bit + 1, sum.y.minus(&between.y), sum.x.minus(&between.x));
        (row.key_slopes[bit], row.sum_slopes[bit]) = (first, second);
        sum = sum.along(&second, &between.x);
    }
    row.term_slope = slope(8, sum.y.minus(&row.term.y), sum.x.minus(&row.term.x));
    row.to = row.term.along(&row.term_slope, &sum.x);
}
