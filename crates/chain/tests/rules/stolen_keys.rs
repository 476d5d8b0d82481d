//! Thieves of the operator's keys, under the fourth rules, and what the third made of them.

use veil_protocol::RulesVersion::{Fourth, Second, Third};
use veil_protocol::{Batch, DEADLINE_BLOCKS, PostedAction, PostedGroup, Promise};

use super::receipts::{BOND, PENALTY, Receipted, false_promise};
use super::*;

const EXIT_DELAY: Height = 21_600;

struct Theft {
    case: Receipted,
    forged: u32,
}

impl Theft {
    fn new(rules: RulesVersion) -> Self {
        let change =
            |it: &mut Genesis| (it.starts_under, it.ledger.exit_delay) = (rules, EXIT_DELAY);
        Self { case: Receipted::new(change), forged: 0 }
    }

    fn replace_key(&mut self, by: &str) {
        self.case.world.decree(Decree::ReceiptKey(id(by))).unwrap();
    }

    fn forge(&mut self, signer: &str) -> Outcome {
        self.forged += 1;
        self.case.challenge_by(signer, &false_promise(self.forged), None)
    }

    /// Challenges false receipts by `signer` until the ledger refuses, and returns what the bond lost.
    fn drain(&mut self, signer: &str) -> u64 {
        let before = self.case.world.state.header().bond;
        let refusal = std::iter::repeat_with(|| self.forge(signer)).find_map(Result::err);
        assert_eq!(refusal, Some(Refusal::NoBond));
        before - self.case.world.state.header().bond
    }

    /// Whether a wallet would take a receipt by `signer` for a batch that opens now.
    fn is_believed(&self, signer: &str) -> bool {
        self.is_believed_at(signer, self.case.world.height())
    }

    fn is_believed_at(&self, signer: &str, height: Height) -> bool {
        let (world, promise) = (&self.case.world, self.case.promise.clone());
        let promise = Promise { deadline: height + DEADLINE_BLOCKS, ..promise };
        let (receipt, settled) =
            (promise.sign(&world.chain, &key(signer)), &world.state.header().rollup);
        world.state.charter().believes(&receipt, world.height(), settled)
    }
}

#[test]
fn d9_a_stolen_receipt_key_takes_a_quarter_of_the_bond_and_is_then_no_longer_believed() {
    let mut theft = Theft::new(Fourth);
    let revision = theft.case.world.state.charter().revision;
    assert_eq!(theft.drain("receipts"), BOND / 4);
    assert_eq!(theft.case.world.state.charter().revision, revision + 1);

    theft.case.world.fund("clerk", &[(Asset::FEE, BOND)]);
    theft.case.world.call("clerk", Call::Bond(BOND)).unwrap();
    assert_eq!(theft.drain("receipts"), 0);
    assert!(!theft.is_believed("receipts"));

    theft.replace_key("second");
    let (charter, replaced) = (theft.case.world.state.charter(), theft.case.world.height());
    assert_eq!([1, 2].map(|later| charter.covers(replaced + later)), [false, true]);
    assert_eq!(["receipts", "second"].map(|key| theft.is_believed(key)), [false, true]);
    theft.case.post();
    assert!(theft.is_believed_at("receipts", theft.case.promise.height()), "it has settled");
    assert_eq!([theft.drain("receipts"), theft.drain("second")], [0, BOND / 4]);
}

#[test]
fn d9_a_replaced_key_that_states_an_old_height_on_an_idle_chain_is_not_believed() {
    let mut theft = Theft::new(Fourth);
    theft.replace_key("second");
    let replaced = theft.case.world.height();
    assert!(theft.is_believed("receipts"));
    theft.case.world.wait(2 * DEADLINE_BLOCKS + 1);
    let heights = theft.case.world.state.header().rollup.height..=theft.case.world.height();
    assert_eq!(heights.filter(|height| theft.is_believed_at("receipts", *height)).count(), 0);
    assert!(theft.is_believed_at("second", replaced + 2), "a late receipt is still the operator's");
}

#[test]
fn d9_challenges_change_no_charter_before_the_third_rules() {
    let mut theft = Theft::new(Second);
    let charter = theft.case.world.state.charter().clone();
    assert_eq!(theft.drain("receipts"), BOND);
    assert_eq!(*theft.case.world.state.charter(), charter);
}

/// A sequencer's key file holds every key that the chain has had.
#[test]
fn d10_all_replaced_keys_together_take_no_more_than_one() {
    for rules in [Fourth, Third, Second] {
        let mut theft = Theft::new(rules);
        ["second", "third", "after the theft"].into_iter().for_each(|key| theft.replace_key(key));
        if rules != Fourth {
            theft.case.world.decree(Decree::FourthRules).unwrap();
        }
        let lost = ["second", "receipts", "third"].map(|key| theft.drain(key));
        assert_eq!(lost, [BOND / 4, 0, 0]);
        let is_spent = |key| theft.case.world.state.charter().is_spent(&id(key));
        assert_eq!(["receipts", "third", "after the theft"].map(is_spent), [true, true, false]);
    }
}

#[test]
fn d10_replacing_a_spent_key_takes_nothing_from_the_receipts_of_the_one_before() {
    let mut theft = Theft::new(Fourth);
    theft.replace_key("second");
    theft.drain("second");
    theft.replace_key("third");
    assert_eq!(theft.drain("receipts"), BOND / 4);
}

#[test]
fn d9_a_spent_key_gains_nothing_from_the_keys_that_are_replaced_before_or_after_it() {
    let mut theft = Theft::new(Fourth);
    theft.replace_key("second");
    assert_eq!(theft.drain("second"), BOND / 4);
    for next in ["third", "fourth"] {
        theft.replace_key(next);
        assert_eq!(theft.drain("second"), 0);
    }
}

#[test]
fn d10_a_replaced_keys_liability_ends_an_exit_delay_and_a_day_later() {
    let mut theft = Theft::new(Fourth);
    theft.replace_key("second");
    theft.case.world.wait(EXIT_DELAY + 7200 - 1);
    assert_eq!([theft.forge("receipts"), theft.forge("receipts")], [Ok(()), Err(Refusal::NoBond)]);
    assert_eq!(theft.case.world.state.header().bond, BOND - PENALTY);
    theft.replace_key("third");
    assert_eq!([theft.forge("receipts"), theft.forge("second")], [Err(Refusal::NoBond), Ok(())]);
}

#[test]
fn p8_a_stolen_operator_key_settles_no_batch_but_those_that_the_sequencers_sealed() {
    let Theft { case: Receipted { mut world, posted: honest, .. }, .. } = Theft::new(Fourth);
    let (chain, number) = (world.chain, honest.batches[0].number);
    let sealed = honest.posted(&chain).endorsements;
    let other_note = |batch: &mut Batch| {
        let PostedAction::Withdrawal(leg, _) = &mut batch.actions[0] else { unreachable!() };
        leg.commitment = Digest::ZERO;
    };
    let changes: [fn(&mut Batch); _] = [other_note, |batch| batch.height -= 1];
    for change in changes {
        let mut own = honest.clone();
        change(&mut own.batches[0]);
        let by_thief = vec![own.batches[0].outline().endorse(&chain, &key("operator"))];
        world.block(&own.data_pieces(&chain, 1 << 20));
        for endorsements in [Vec::new(), sealed.clone(), by_thief] {
            let group = PostedGroup { endorsements, ..own.posted(&chain) };
            let pieces =
                Transaction::group_pieces(&key("operator"), &chain, number, &group, 1 << 20);
            assert_eq!(world.send(pieces[0].clone()), Err(Refusal::NotEndorsed { batch: number }));
        }
    }
    // The batch keeps the key of its receipts.
    world.decree(Decree::ReceiptKey(id("second"))).unwrap();
    world.post(&honest).unwrap();
}

#[test]
fn p8_u8_a_later_receipt_key_endorses_a_batch_only_under_the_seventh_rules_and_no_earlier_key_does()
{
    let mut world = World::credulous(|genesis| genesis.starts_under = RulesVersion::Sixth);
    let post = |world: &mut World, group: &Group, by| {
        let (chain, batch) = (world.chain, &group.batches[0]);
        world.block(&group.data_pieces(&chain, 1 << 20));
        let endorsements = vec![batch.outline().endorse(&chain, &key(by))];
        let posted = PostedGroup { endorsements, ..group.posted(&chain) };
        let pieces =
            Transaction::group_pieces(&key("operator"), &chain, batch.number, &posted, 1 << 20);
        world.send(pieces[0].clone())
    };
    let earlier = world.batch(Vec::new());
    world.decree(Decree::ReceiptKey(id("second"))).unwrap();
    assert_eq!(post(&mut world, &earlier, "second"), Err(Refusal::NotEndorsed { batch: 0 }));
    world.decree(Decree::SeventhRules).unwrap();
    assert_eq!(post(&mut world, &earlier, "operator"), Err(Refusal::NotEndorsed { batch: 0 }));
    post(&mut world, &earlier, "second").unwrap();

    world.wait(2 * FINALITY_DEPTH);
    let later = world.batch(Vec::new());
    assert_eq!(post(&mut world, &later, "receipts"), Err(Refusal::NotEndorsed { batch: 1 }));
    post(&mut world, &later, "second").unwrap();
}

#[test]
fn p8_a_stolen_operator_key_gains_nothing_by_a_height_from_before_the_third_rules() {
    let Theft { case: Receipted { mut world, posted, .. }, .. } = Theft::new(Second);
    world.decree(Decree::FourthRules).unwrap();
    let (chain, batch) = (world.chain, posted.batches[0].number);
    world.block(&posted.data_pieces(&chain, 1 << 20));
    let group = PostedGroup { endorsements: Vec::new(), ..posted.posted(&chain) };
    let pieces = Transaction::group_pieces(&key("operator"), &chain, batch, &group, 1 << 20);
    assert_eq!(world.send(pieces[0].clone()), Err(Refusal::NotEndorsed { batch }));
    world.post(&posted).unwrap();
}

/// As on a machine that runs a sequencer with a builder inside.
#[test]
fn b4_c4_a_thief_of_both_keys_buys_no_lateness_from_before_the_last_empty_batch() {
    let mut world = World::credulous(|it| it.ledger.exit_delay = EXIT_DELAY);
    let [note] = world.notes();
    let (action, _) = world.rollup.owner.withdraw(&note);
    let idle_since = world.state.header().rollup.height;
    world.wait(5000);
    world.settle(Vec::new());
    let renewed = world.state.header().rollup.height;
    world.wait(1200);

    let group = unproven(&world.rollup.build(renewed, Vec::new(), vec![action]).statement);
    let mut older = group.clone();
    older.batches[0].height = idle_since;
    assert_eq!(world.post(&older), Err(veil_protocol::Violation::WrongHeight.into()));
    world.post(&group).unwrap();
    let lost = BOND - world.state.header().bond;
    assert!((1..BOND * 3 / 100).contains(&lost), "{lost}");
}

/// What four keys that are already replaced take, if another is replaced after each `step` forgeries.
fn lost_to_old_keys(rules: RulesVersion, step: usize) -> u64 {
    let (mut theft, stolen) = (Theft::new(rules), ["receipts", "second", "third", "fourth"]);
    ["second", "third", "fourth", "fifth"].into_iter().for_each(|key| theft.replace_key(key));
    for (round, key) in stolen.into_iter().cycle().take(8).enumerate() {
        (0..step).take_while(|_| theft.forge(key).is_ok()).for_each(drop);
        theft.replace_key(&format!("later {round}"));
    }
    BOND - theft.case.world.state.header().bond
}

#[test]
fn d10_keys_that_were_replaced_before_gain_nothing_from_later_replacements() {
    assert_eq!([250, 125, 40].map(|step| lost_to_old_keys(Fourth, step)), [BOND / 4; 3]);
}

#[test]
fn u5_blocks_under_the_third_rules_treat_stolen_keys_as_they_always_did() {
    assert_eq!(lost_to_old_keys(Third, 250), BOND);

    let mut theft = Theft::new(Third);
    theft.replace_key("second");
    let charter = theft.case.world.state.charter().clone();
    theft.drain("receipts");
    assert_eq!(*theft.case.world.state.charter(), charter);
    theft.drain("second");
    assert_eq!(theft.case.world.state.charter().revision, charter.revision + 1);

    theft.case.world.decree(Decree::FourthRules).unwrap();
    let is_spent = |key| theft.case.world.state.charter().is_spent(&id(key));
    assert_eq!(["receipts", "second"].map(is_spent), [true, true]);
    assert_eq!(theft.case.world.decree(Decree::FourthRules), Err(Refusal::OtherRules));
}

#[test]
fn u5_only_the_fourth_rules_take_an_empty_batch() {
    let mut world = World::credulous(|it| it.starts_under = Third);
    let group = world.batch(Vec::new());
    assert_eq!(world.post(&group), Err(veil_protocol::Violation::WrongSize.into()));
    world.decree(Decree::FourthRules).unwrap();
    world.post(&group).unwrap();
}

#[test]
fn u5_the_third_rules_need_no_endorsement_of_a_batch_from_before_them() {
    let Theft { case: Receipted { mut world, posted, .. }, .. } = Theft::new(Second);
    world.decree(Decree::ThirdRules).unwrap();
    let (chain, batch) = (world.chain, posted.batches[0].number);
    world.block(&posted.data_pieces(&chain, 1 << 20));
    let group = PostedGroup { endorsements: Vec::new(), ..posted.posted(&chain) };
    let pieces = Transaction::group_pieces(&key("operator"), &chain, batch, &group, 1 << 20);
    assert_eq!(world.send(pieces[0].clone()), Ok(()));
}

#[test]
fn d9_a_long_outage_neither_spends_the_honest_key_nor_lessens_its_cover() {
    let mut theft = Theft::new(Fourth);
    let promise = theft.case.promise.clone();
    theft.case.world.wait(EXIT_DELAY * 3 / 4);
    theft.case.challenge_by("receipts", &promise, None).unwrap();
    assert_eq!(theft.case.world.state.header().bond, BOND - BOND / 4 + PENALTY);
    theft.case.post();
    assert!(theft.is_believed("receipts"));
    assert_eq!(theft.drain("receipts"), BOND / 4);
}
