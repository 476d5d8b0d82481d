//! Forgeries of lines and standing orders, many with an owner's help. Each test names the only groups
//! that stand in the way.

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use veil_protocol::{
    CIPHERTEXT_BITS, Elements, InputSource, Nullifier, Pad, Price, PublicKey, Run, STEP_LIMIT,
    Salt, Trail, UNIFORM_BITS,
};

use super::cheats::{assert_rejected, objections};
use super::forger::Forgery;
use super::scene::*;
use crate::private::fill_pad::FillPad;
use crate::private::leg::{HASHES_PER_LEG, LegRow};
use crate::private::line::Line;
use crate::private::numbers::Word;
use crate::stark::F;
use crate::stark::audit::Groups;

/// The places of a standing fill's further hashes, after its others.
const LOCK: usize = 0;
const SECRET: usize = 1;
const PAD: usize = 2;

objections! {
    o1_rejects_skipping_steps_from_a_plain_note: ["O1 plain step"] => skipping_steps();
    o1_rejects_a_second_name_for_a_note: ["O1 name in a line"] => under_another_name(leaving(), false);
    o1_rejects_it_for_a_standing_fill: ["O1 name in a line"] => under_another_name(later_fill(), false);
    o1_rejects_a_lock_that_is_made_to_fit_that_name: ["O1 lock"] => under_another_name(later_fill(), true);
    o1_rejects_a_long_leg_on_a_line: ["O1 name in a line"] => by_a_long_leg();
    o1_rejects_a_copy_of_a_lines_lock: ["O1 origin"] => from_a_copied_lock();
    o1_rejects_another_signer_on_a_line: ["L2 note"] => by_another_signer();

    o2_rejects_an_empty_note_of_a_line: ["O2 not empty"] =>
        Scene::split().short().hidden().with(|s| { s.b.join_line(7); s.a.terms.counterparty = None; }).forge();
    o2_rejects_a_standing_long_leg: ["O2 short leg of a swap"] =>
        Scene::swap().mixed().hidden().with(|s| { s.b.stand(); s.b.salt = Salt([0; 8]); }).forge();
    // A priced order must give and get something, so these two break that rule as well.
    o2_rejects_a_standing_withdrawal: ["O2 short leg of a swap", "O3 priced"] =>
        Scene::withdrawal().short().hidden().with(|s| { s.a.stand(); s.a.terms.price = UNPRICED; }).forge();
    o2_rejects_a_standing_order_from_empty: ["O2 not empty", "O3 priced"] =>
        Scene::split().short().hidden().with(|s| { s.b.stand(); s.b.terms.price = UNPRICED; }).forge();

    o3_rejects_a_fill_at_the_last_step: ["O3 before the last step"] => ending_at(7).forge();
    o3_rejects_a_made_up_count_of_steps: ["O3 before the last step"] =>
        ending_at(7).forge().edit_line(0, |_, line| line.steps_left = Word::of(0));
    o3_rejects_a_last_step_out_of_reach: ["O3 last step in range"] => ending_at(STEP_LIMIT).forge();
    o3_rejects_made_up_room_below_the_limit: ["O3 last step in range"] =>
        ending_at(STEP_LIMIT).forge().edit_line(0, |_, line| line.last_step_room = Word::of(0));
    o3_rejects_an_order_that_asks_for_nothing: ["O3 priced"] =>
        first_fill().with(|s| s.a.terms.price.get = 0).forge();
    o3_rejects_a_change_of_trail: ["O3 same trail"] =>
        later_fill().with(|s| s.a.steer(|course| course.trail = Trail(Elements::ZERO))).forge();

    o4_rejects_the_operators_lock_for_the_successor: ["O4 lock"] => to_the_operator(first_fill(), Some(LOCK));
    o4_rejects_a_secret_that_the_owner_cannot_find: ["O4 secret"] =>
        bent(first_fill(), Some(SECRET), |_, line| line.successor_secret[4] += F::ONE);
    o5_rejects_a_pad_that_the_owner_cannot_find: ["O5 hash"] =>
        bent(first_fill(), Some(PAD), |_, line| line.pad = FillPad::of([66; 8]));
    o4_rejects_a_pinned_fill_under_the_mask_of_its_step: ["O5 hash"] => under_the_steps_mask();
    o5_rejects_a_pad_with_a_borrowed_bit: ["O5 ranges"] => respelled(0, 1, 1);
    o5_rejects_an_element_spelled_as_itself_plus_the_modulus: ["O5 one spelling"] => past_the_modulus();
    o5_rejects_the_orders_own_pad: ["L12 ciphertext"] => under_the_orders_pad();

    o6_rejects_another_salt_for_a_first_fill: ["O6 salt"] => with_salt_flipped(first_fill().forge(), 0);
    o6_rejects_it_in_the_middle_word: ["O6 salt"] => with_salt_flipped(first_fill().forge(), 26);
    o6_rejects_it_in_the_top_word_on_a_line: ["O6 salt"] => with_salt_flipped(new_run().forge(), 63);
    o6_rejects_a_first_fill_on_a_twin: ["L2 note"] => signed_on_another_note(first_fill(), F::ZERO);
    o6_rejects_a_cancelled_order_as_a_first_fill: ["L2 note"] => signed_on_another_note(new_run(), F::ZERO);
    o6_rejects_a_cancelled_order_as_a_later_fill: ["O6 same run"] => signed_on_another_note(new_run(), F::ONE);
    o6_rejects_continuing_on_a_plain_twin: ["O6 continues a line"] =>
        signed_on_another_note(first_fill().with(|s| s.a.steer(|course| course.run = run_in(ORIGIN))), F::ONE);
    o6_rejects_continuing_an_order_that_fills_once: ["O6 continues a line"] =>
        signed_on_another_note(leaving().with(|s| s.a.next.0.0[5..7].copy_from_slice(&RUN.0.0)), F::ONE);

    o7_rejects_the_operators_lock_for_a_plain_successor: ["O7 plain successor"] => to_the_operator(leaving(), None);
    l10_rejects_another_counterparty_on_a_line: ["L10 counterparty"] =>
        leaving().with(|s| s.a.terms.counterparty = Some(s.a.nullifier())).forge();
}

const UNPRICED: Price = Price { give: 0, get: 0 };
/// That of the first party's plain note.
const ORIGIN: Nullifier = Nullifier([1; 28]);

fn first_fill() -> Scene {
    Scene::swap().short().hidden().with(|s| s.a.stand())
}

fn later_fill() -> Scene {
    first_fill().with(|s| s.a.join_line(7))
}

/// The first fill of an order on a note that another order made.
fn new_run() -> Scene {
    later_fill().with(|s| s.a.steer(|course| course.run.0.0[1] += F::ONE))
}

/// An order that fills once, on a note of a line.
fn leaving() -> Scene {
    Scene::swap().short().hidden().with(|s| s.a.join_line(7))
}

fn ending_at(last_step: u32) -> Scene {
    later_fill().with(|s| s.a.steer(|course| course.last_step = last_step))
}

fn run_in(origin: Nullifier) -> Run {
    Run(Elements([5, 6].map(|i| origin.block().0[i])))
}

#[test]
fn the_same_prover_passes_when_it_breaks_no_rule() {
    let withdrawal = Scene::withdrawal().short().hidden().with(|s| s.a.join_line(STEP_LIMIT - 1));
    for scene in [first_fill(), later_fill(), new_run(), leaving(), ending_at(8), withdrawal] {
        assert_eq!(scene.forge().objections(), Groups::new());
        assert_eq!(bent(scene, None, |_, _| ()).objections(), Groups::new());
    }
    assert_eq!(with_salt_flipped(later_fill().forge(), 0).objections(), Groups::new());
}

#[test]
fn the_ledger_accepts_a_standing_fill_and_rejects_a_second_name_for_its_note() {
    let both = later_fill().with(|s| s.b.stand());
    assert_eq!(both.forge().submit(|_| ()), (Groups::new(), Ok(())));
    assert_rejected(&["O1 name in a line"], under_another_name(both, false).submit(|_| ()));
}

/// The forgeries above change a whole name, trail or lock, which any one of its constraints would catch.
#[test]
fn each_element_of_a_name_a_trail_a_run_and_a_lock_is_held_by_itself() {
    let assert_only = |group, forgery: Forgery| assert_eq!(forgery.objections(), [group].into());
    let plain = Scene::split().short().hidden().with(|s| s.a.terms.counterparty = None);
    for i in 0..5 {
        let renamed = |scene: &Scene, leg| {
            let mut forgery = scene.forge();
            let mut name = forgery.posted(leg).key.name().unwrap();
            name.0[i] += F::ONE;
            forgery.posted(leg).key = PublicKey::of_name(&name);
            let nullifier = forgery.posted(leg).nullifier().block().0;
            forgery.edit(leg, |row| row.nullifier = nullifier).signed_again()
        };
        assert_only("O1 plain name", renamed(&plain, 1));
        assert_only("O1 name in a line", renamed(&later_fill(), 0));
        let strayed = later_fill().with(|s| s.a.steer(|course| course.trail.0.0[i] += F::ONE));
        assert_only("O3 same trail", strayed.forge());
    }
    for i in 0..2 {
        let cancelled = later_fill().with(|s| s.a.steer(|course| course.run.0.0[i] += F::ONE));
        assert_only("O6 same run", signed_on_another_note(cancelled, F::ONE));
    }
    for i in 0..8 {
        let stolen = bent(leaving(), None, |_, line| line.successor_lock[i] += F::ONE);
        assert_only("O7 plain successor", stolen);
    }
}

/// Changes the first leg's cells after they are hashed, and posts the commitment and ciphertext that
/// they then give. The further hash `unproven` is left out of the hash table.
fn bent(
    scene: Scene,
    unproven: Option<usize>,
    change: impl FnOnce(&mut LegRow<F>, &mut Line<F>),
) -> Forgery {
    let forgery = scene.forge();
    let (mut row, mut line) = forgery.cells(0);
    change(&mut row, line.as_mut().unwrap());
    row.commitment = row.successor_chain::<F>(line.as_ref()).digest();
    let mut forgery = forgery.with_cells(0, row, line);
    if let Some(hash) = unproven {
        forgery.assignment.openings.remove(HASHES_PER_LEG + hash);
    }
    forgery
}

/// A closure would then look for the line at the wrong step.
fn skipping_steps() -> Forgery {
    first_fill().forge().edit_line(0, |_, line| {
        line.step += F::ONE;
        line.steps_left.low -= F::ONE;
    })
}

/// The note is spent under a nullifier that is not its own.
fn under_another_name(scene: Scene, bends_lock: bool) -> Forgery {
    let name = Elements([F::new(66); 5]);
    let key = PublicKey::of_name(&name);
    let mut forgery = bent(scene, None, |row, line| {
        row.nullifier = Nullifier::of_key(&key).block().0;
        if bends_lock {
            line.lock[..5].copy_from_slice(&name.0);
        }
    });
    forgery.posted(0).key = key;
    forgery
}

fn by_a_long_leg() -> Forgery {
    let mut forgery = Scene::swap().mixed().hidden().with(|s| s.b.join_line(7)).forge();
    let nullifier = forgery.posted(1).nullifier().block().0;
    forgery.edit(1, |row| row.nullifier = nullifier)
}

/// The operator deposits under the live note's lock, as if it had ground out an origin with the run in it.
fn from_a_copied_lock() -> Forgery {
    let scene = later_fill().with(|s| {
        s.a.home = Home::Deposit;
        s.a.place.as_mut().unwrap().run = run_in(ORIGIN);
        s.a.steer(|course| course.run = run_in(ORIGIN));
    });
    assert!(matches!(scene.witness().inputs[0], InputSource::Batch(0)));
    scene.forge().edit(0, |row| row.origin = ORIGIN.block().0)
}

/// The second party signs for the first's note, whose hashes stay as they were.
fn by_another_signer() -> Forgery {
    let mut forgery = leaving().forge();
    forgery.keys[0] = forgery.keys[1].clone();
    forgery.line(0).signer = forgery.line(1).signer;
    forgery.signed_again()
}

fn to_the_operator(scene: Scene, unproven: Option<usize>) -> Forgery {
    bent(scene, unproven, |row, line| {
        line.successor_lock = keys(66).lock().0.0;
        if line.stands == F::ONE {
            row.hash_from_successor_lock(line);
        }
    })
}

/// The hash table proves the mask that an order with no pin would have.
fn under_the_steps_mask() -> Forgery {
    let mut opening = None;
    let mut forgery = bent(later_fill().pinned(), Some(PAD), |row, line| {
        let mask = line.pad_chain::<F>(row.role.row, row.pad, line.successor_lock);
        line.pad = FillPad::of(Elements(mask.digest()).words());
        opening = mask.openings().next();
    });
    forgery.assignment.openings.insert(HASHES_PER_LEG + PAD, opening.unwrap());
    forgery
}

fn with_salt_flipped(mut forgery: Forgery, bit: u32) -> Forgery {
    let Salt(salt) = &mut forgery.posted(0).salt;
    *salt = (u64::from_le_bytes(*salt) ^ 1 << bit).to_le_bytes();
    forgery
}

/// The owner signed the order on some other note, and the row says whether it `continues`.
fn signed_on_another_note(scene: Scene, continues: F) -> Forgery {
    let forgery = scene.forge();
    let (mut row, mut line) = forgery.cells(0);
    (row.id, line.as_mut().unwrap().continues) = ([F::new(66); 8], continues);
    row.order = row.order_chain::<F>(line.as_ref()).digest();
    forgery.with_cells(0, row, line).signed_again()
}

fn under_the_orders_pad() -> Forgery {
    let scene = first_fill();
    let mut forgery = scene.forge();
    let change = forgery.row(0).trade.change::<F>();
    forgery.posted(0).ciphertext = wrapped(std::array::from_fn(|i| change[i] + scene.a.pad.0.0[i]));
    forgery
}

/// The cells of one element of the pad's hash, from the lowest, each with its bits.
fn digits(pad: &mut FillPad<F>, element: usize) -> Vec<(&mut F, u32)> {
    let FillPad { limbs, middles, pairs, unused: [of_third, of_last], highs, .. } = pad;
    let mut digits = match element {
        2 => vec![(&mut limbs[2], 13), (&mut middles[2], 5), (of_third, 6)],
        7 => pairs.iter_mut().map(|pair| (pair, 2)).chain([(of_last, 10)]).collect(),
        _ => vec![(&mut limbs[element], 13), (&mut middles[element], 11)],
    };
    digits.push((&mut highs[element], 7));
    digits
}

/// Spells the same element with `digit` out of its range, by a `carry` of 1 or -1 from its neighbour.
fn respelled(element: usize, digit: usize, carry: i32) -> Forgery {
    bent(first_fill(), None, |_, line| {
        let (whole, mut digits) = (line.pad.hash::<F>()[element], digits(&mut line.pad, element));
        let (carry, unit) = (F::from_i32(carry), F::new(1 << UNIFORM_BITS));
        if digit + 1 < digits.len() {
            let bits = digits[digit].1;
            *digits[digit].0 += carry * F::new(1 << bits);
            *digits[digit + 1].0 -= carry;
        } else {
            // The highest digit has no neighbour above, and becomes a fraction.
            *digits[0].0 += carry.double();
            *digits[digit].0 -= carry.double() / unit;
        }
        let high = line.pad.highs[element];
        let room = (F::new(127) - high).try_inverse().unwrap_or_default();
        line.pad.ratios[element] = (whole - high * unit) * room;
    })
}

/// The ciphertext may be out of step as well, where the respelled word is too wide for one carry.
#[test]
fn o5_rejects_each_digit_of_the_pad_on_either_side_of_its_range() {
    for element in 0..8 {
        for digit in 0..digits(&mut FillPad::default(), element).len() {
            for carry in [1, -1] {
                let objections = respelled(element, digit, carry).objections();
                let others = &objections - &Groups::from(["O5 ranges", "L12 ciphertext"]);
                assert!(objections.contains("O5 ranges") && others.is_empty(), "{element} {digit}");
            }
        }
    }
}

/// One element in 127 is small enough for a second spelling, so orders' pads are tried until one is.
fn past_the_modulus() -> Forgery {
    let respell = |tried| {
        let scene = first_fill().with(|s| s.a.pad.0.0[0] = F::new(tried));
        let mut hash = Elements(scene.forge().line(0).pad.hash::<F>()).words();
        *hash.iter_mut().find(|element| **element < (1 << UNIFORM_BITS) - 1)? += F::ORDER_U32;
        Some(bent(scene, None, |_, line| line.pad = FillPad::of(hash)))
    };
    (0..).find_map(respell).unwrap()
}

/// No search would find a hash with these elements, but a busy chain meets each every few hours. A leg
/// that does not stand may hold any pad.
#[test]
fn o5_the_pad_is_the_protocols_and_can_be_proven_at_every_edge() {
    let low = (1 << UNIFORM_BITS) - 1;
    for edge in [0, 1, low - 1, low, low + 1, F::ORDER_U32 - 2, F::ORDER_U32 - 1, 0x5555_5555] {
        let pad = FillPad::of([edge; 8]);
        let Pad(words) = Pad::of_mask(&Elements([F::new(edge); 8]));
        assert_eq!((pad.words::<F>(), pad.hash::<F>()), (words.0, [F::new(edge); 8]));
        assert!(words.words().iter().zip(CIPHERTEXT_BITS).all(|(word, bits)| word >> bits == 0));
        assert_eq!(bent(leaving(), None, |_, line| line.pad = pad).objections(), Groups::new());
    }
}
