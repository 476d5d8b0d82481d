//! Admission accepts an action exactly when the circuit is satisfied, also at every boundary.

use std::collections::BTreeMap;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use veil_protocol::tree::LEAVES_MAX;
use veil_protocol::{
    Asset, Balances, CIPHERTEXT_BITS, Fee, Fill, HEIGHT_LIMIT, InputSource, Price, Rules,
    RulesVersion, SLOTS, STEP_LIMIT, Salt,
};

use super::scene::{Home, Party, Scene, fee, rules, slot};
use crate::stark::F;

const SCENES_PER_SEED: usize = 400;

/// Draws values that sit on boundaries, and now and then one step past.
struct Edges(StdRng);

impl Edges {
    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.0).unwrap()
    }

    fn rarely(&mut self) -> bool {
        self.0.random_ratio(1, 30)
    }

    /// Mostly the edges of limbs and words, or limbs that are all ones or all zeros.
    fn amount(&mut self) -> u64 {
        let edge = 1_u64 << self.pick(&[13, 25, 26, 39, 52, 63]);
        let any = self.0.random::<u64>() >> self.0.random_range(0..64);
        let stripes = (0..5).fold(0, |sum, _| sum << 13 | self.pick(&[0, 0x1fff]));
        self.pick(&[0, 1, u64::MAX, u64::MAX - 1, edge - 1, edge, edge + 1, any, any, stripes])
    }

    fn at_least(&mut self, bound: u64) -> u64 {
        let more = bound.saturating_add(self.amount());
        if self.rarely() { bound.saturating_sub(1) } else { self.pick(&[bound, more, more]) }
    }

    fn at_most(&mut self, bound: u64) -> u64 {
        u64::MAX - self.at_least(u64::MAX - bound)
    }

    fn asset(&mut self) -> Asset {
        Asset(self.pick(&[0, 1, 2, (1 << 13) - 1, 1 << 13, 1 << 15, u16::MAX]))
    }

    fn unless_wrong(&mut self, asset: Asset) -> Asset {
        if self.rarely() { self.asset() } else { asset }
    }

    fn slot_for(&mut self, asset: Asset) -> usize {
        if asset == Asset::FEE && self.0.random() { 0 } else { self.0.random_range(1..SLOTS) }
    }

    fn price(&mut self, Fill { give, get, .. }: Fill) -> Price {
        let (any, scaled) = (self.amount(), self.0.random());
        let price_give = if scaled { any } else { give };
        let best = (u128::from(get) * u128::from(price_give)).checked_div(give.into());
        let best = best.and_then(|best| best.try_into().ok()).unwrap_or(u64::MAX);
        Price { give: price_give, get: self.at_most(best) }
    }

    /// Gives `party` a note and an order that just about allow `fill`.
    fn fit(&mut self, party: &mut Party, fill: Fill, [gives, gets]: [Asset; 2], height: u32) {
        let (gives, gets) = (self.unless_wrong(gives), self.unless_wrong(gets));
        let (from, mut to) = (self.slot_for(gives), self.slot_for(gets));
        if from == to && !self.rarely() {
            to = from % (SLOTS - 1) + 1;
        }
        (1..SLOTS).for_each(|index| party.hold(index, self.asset(), self.amount()));
        let paid = fill.fee.units();
        let fee_tokens = match u64::try_from(paid) {
            Ok(paid) => self.at_least(paid),
            Err(_) => self.at_most(u64::MAX - paid.unsigned_abs()),
        };
        party.hold(0, Asset::FEE, fee_tokens);
        party.hold(from, gives, self.at_least(fill.give));
        party.hold(to, gets, self.at_most(u64::MAX - fill.get));
        if fill.give == 0 && paid <= 0 && self.0.random() || self.rarely() {
            (party.terms.from_empty, party.home) = (true, Home::Claimed(InputSource::Empty));
            party.balances =
                if self.0.random_ratio(1, 4) { party.balances } else { Balances::EMPTY };
        }

        let amount = |index| party.balances.slot(slot(index)).amount;
        let (left, total) =
            (amount(from).wrapping_sub(fill.give), amount(to).wrapping_add(fill.get));
        let terms = &mut party.terms;
        (terms.give_slot, terms.give_asset) = (slot(from), self.unless_wrong(gives));
        (terms.get_slot, terms.get_asset) = (slot(to), self.unless_wrong(gets));
        (terms.floor, terms.ceiling) = (self.at_most(left), self.at_least(total));
        terms.price = self.price(fill);
        terms.least_get =
            if self.0.random_ratio(1, 5) { self.amount() } else { self.at_most(fill.get) };
        let short = if self.rarely() { 1 } else { 0 };
        terms.max_fee = self.pick(&[Fee::new(paid - short).unwrap_or(Fee::MIN), Fee::MAX]);
        let expiries = [[height, HEIGHT_LIMIT - 1], [height.saturating_sub(1), HEIGHT_LIMIT]];
        let wrong = usize::from(self.rarely());
        terms.expiry = self.pick(&expiries[wrong]);
    }

    /// The pad's words always carry, never do, or do as the change has it.
    fn maybe_shorten(&mut self, party: &mut Party) {
        if self.0.random_ratio(2, 3) {
            party.shorten();
            for (word, bits) in party.pad.0.0.iter_mut().zip(CIPHERTEXT_BITS) {
                *word = self.pick(&[F::new(0), F::new(1), F::new((1 << bits) - 1), *word]);
            }
        }
    }

    fn scene(&mut self) -> Scene {
        let mut scene = if self.0.random_ratio(1, 4) { Scene::withdrawal() } else { Scene::swap() };
        scene.height = self.pick(&[0, 1, (1 << 13) - 1, 1 << 13, HEIGHT_LIMIT - 1]);
        scene.history = self.pick(&[0, 1, 2, (1 << 31) - 1, 1 << 32, LEAVES_MAX - 5]);
        let extreme = Fee::MAX.units();
        let paid = self.pick(&[12, 0, 24, -1, 25, extreme, 24 - extreme, 23 - extreme]);
        let mut fill = Fill { give: self.amount(), get: self.amount(), fee: fee(paid) };
        let assets = [self.asset(), self.asset()];
        if let Some(withdrawal) = &mut scene.withdrawal {
            (withdrawal.asset, withdrawal.amount) = (assets[0], fill.give);
            (fill.get, fill.fee) = (0, rules().fee);
        }
        scene.fill = fill;
        self.fit(&mut scene.a, fill, assets, scene.height);
        let rest = fill.fee.rest_of(rules().fee).unwrap_or(Fee::MAX);
        let mirrored = Fill { give: fill.get, get: fill.give, fee: rest };
        self.fit(&mut scene.b, mirrored, [assets[1], assets[0]], scene.height);
        if self.0.random_ratio(2, 3) {
            scene.version = RulesVersion::Third;
            self.maybe_shorten(&mut scene.a);
            self.maybe_shorten(&mut scene.b);
        }
        let names = [scene.b.nullifier(), scene.a.nullifier(), veil_protocol::Nullifier::MIN];
        scene.a.terms.counterparty = self.0.random_ratio(1, 5).then(|| self.pick(&names));
        scene
    }

    /// Steps at the edges of a limb and of their range, and last steps on either side of those.
    fn maybe_stand(&mut self, party: &mut Party) {
        let on_line = self.0.random();
        let step = self.pick(&[1, 2, (1 << 13) - 1, 1 << 13, STEP_LIMIT - 2, STEP_LIMIT - 1]);
        if on_line {
            party.join_line(step);
        }
        if self.0.random() {
            let (step, price) = (if on_line { step } else { 0 }, party.terms.price);
            party.stand();
            party.terms.price = price;
            (party.salt, party.pad.0.0) = (Salt(self.amount().to_le_bytes()), self.0.random());
            let wrong = [0, step, STEP_LIMIT, 1 << 26, F::ORDER_U32 - 1];
            let last_steps = if self.rarely() { &wrong[..] } else { &[step + 1, STEP_LIMIT - 1] };
            let last_step = self.pick(last_steps);
            let (run, trail) = (self.0.random_range(0..4), self.0.random_range(0..60));
            party.steer(|course| {
                course.last_step = last_step;
                let cells = [course.run.0.0.get_mut(run), course.trail.0.0.get_mut(trail)];
                cells.into_iter().flatten().for_each(|cell| *cell += F::ONE);
            });
        }
    }

    /// Mostly under the fifth rules, and with lines only on short legs.
    fn scene_with_lines(&mut self) -> Scene {
        let mut scene = self.scene();
        scene.version = if self.rarely() { RulesVersion::Third } else { RulesVersion::Fifth };
        for party in [&mut scene.a, &mut scene.b] {
            if party.secret_key().is_some() || self.rarely() {
                self.maybe_stand(party);
            }
        }
        scene
    }

    /// Mostly under the sixth rules. A pin is absent, true, or for a note that differs in one slot.
    fn scene_with_pins(&mut self) -> Scene {
        let mut scene = self.scene_with_lines();
        scene.version = if self.rarely() { scene.version } else { RulesVersion::Sixth };
        for party in [&mut scene.a, &mut scene.b] {
            let own = Some(party.note().commitment());
            let other = party.pin_if_holding(self.0.random_range(0..SLOTS), Asset::FEE, 77);
            party.pin = self.pick(&[None, own, own, own, other]);
        }
        scene
    }
}

/// Checks the scenes of one seed. Returns how often each verdict came up, and each kind of leg in an
/// admitted action.
fn check_scenes(seed: u64, count: usize, draw: fn(&mut Edges) -> Scene) -> BTreeMap<String, usize> {
    let mut edges = Edges(StdRng::seed_from_u64(seed));
    let mut verdicts = BTreeMap::<String, usize>::new();
    for index in 0..count {
        let scene = draw(&mut edges);
        let (action, rules) = (scene.action(), Rules { version: scene.version, ..rules() });
        let (verdict, mut forgery) = (action.execute_under(&rules), scene.try_forge());
        let name = match &verdict {
            Ok(_) if action.expiry() < scene.height => "Expired".into(),
            Ok(_) => "Admitted".into(),
            Err(breach) => format!("{breach:?}"),
        };
        let satisfied = forgery.as_ref().is_some_and(|forgery| forgery.satisfied());
        assert_eq!(satisfied, name == "Admitted", "scene {index} of seed {seed}: {name}");
        for (leg, filled) in verdict.iter().flatten().enumerate() {
            assert_eq!(*forgery.as_mut().unwrap().posted(leg), filled.posted);
        }
        let orders = action.legs().iter().map(|leg| &leg.signed.order);
        for order in orders.filter(|order| satisfied && order.needs_lines()) {
            let kind = match (order.standing, order.head.place()) {
                (None, _) => "leaving a line",
                (Some(_), None) => "starting a line",
                (Some(_), Some(_)) if order.continues() => "continuing a run",
                (Some(_), Some(_)) => "starting a run",
            };
            *verdicts.entry(kind.into()).or_default() += 1;
        }
        *verdicts.entry(name).or_default() += 1;
    }
    verdicts
}

/// Checks that the scenes of one seed reach every verdict of the first four rules.
fn check_seed(seed: u64) {
    let verdicts = check_scenes(seed, SCENES_PER_SEED, Edges::scene);
    assert!(verdicts["Admitted"] > SCENES_PER_SEED / 5, "{verdicts:?}");
    assert_eq!(verdicts.len(), 15, "{verdicts:?}");
}

#[test]
fn admission_and_the_circuit_agree_from_seed_1() {
    check_seed(1);
}

#[test]
fn admission_and_the_circuit_agree_from_seed_2() {
    check_seed(2);
}

#[test]
fn admission_and_the_circuit_agree_from_seed_3() {
    check_seed(3);
}

#[test]
fn admission_and_the_circuit_agree_on_lines_and_standing_orders() {
    let verdicts = check_scenes(4, 3 * SCENES_PER_SEED, Edges::scene_with_lines);
    let refusals =
        ["LineTooNew", "NoLine", "StandingWithdrawal", "PastLastStep", "WrongTrail", "Unpriced"];
    let admitted = ["leaving a line", "starting a line", "continuing a run", "starting a run"];
    for name in refusals.into_iter().chain(admitted) {
        assert!(verdicts.get(name) >= Some(&5), "{name} in {verdicts:?}");
    }
}

#[test]
fn l16_admission_and_the_circuit_agree_on_pins() {
    let verdicts = check_scenes(5, 3 * SCENES_PER_SEED, Edges::scene_with_pins);
    let admitted = ["leaving a line", "starting a line", "continuing a run", "starting a run"];
    for name in ["Unsigned", "LineTooNew"].into_iter().chain(admitted) {
        assert!(verdicts.get(name) >= Some(&5), "{name} in {verdicts:?}");
    }
}

/// The carries of the price check are at their largest when one product is, and the other is zero
/// in every place but the last.
#[test]
fn l5_holds_at_the_extremes_of_both_products() {
    let values = [0, (1 << 52) - 1, 0xfff << 52, u64::MAX];
    for index in 0..values.len().pow(4) {
        let [give, get, price_give, price_get] = std::array::from_fn(|place| {
            values[index / values.len().pow(place as u32) % values.len()]
        });
        let price = Price { give: price_give, get: price_get };
        let mut scene = Scene::swap();
        scene.a.hold(1, scene.a.terms.give_asset, u64::MAX);
        scene.b.hold(1, scene.b.terms.give_asset, u64::MAX);
        (scene.fill.give, scene.fill.get, scene.a.terms.price) = (give, get, price);
        let allowed = price.allows(give, get) && (give > 0 || !price.is_set());
        assert_eq!(scene.forge().satisfied(), allowed, "case {index}");
    }
}
