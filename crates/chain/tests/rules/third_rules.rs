//! A chain of 0.3.0, the decree that gives it the third rules, and notes with Schnorr keys.

use veil_protocol::{
    Breach, KeyKind, NoteKeys, NoteSignature, Nullifier, Promise, Rules, RulesVersion, Violation,
};

use super::receipts::{Receipted, false_promise};
use super::*;

fn world(third_rules: bool) -> World {
    let rules = if third_rules { RulesVersion::Third } else { RulesVersion::Second };
    let mut world = World::credulous(|it| (it.starts_under, it.ledger.exit_delay) = (rules, 100));
    world.fund("relay", &[(Asset::FEE, 1 << 30), (USDC, 1)]);
    world
}

impl World {
    fn decree_third_rules(&mut self) -> Outcome {
        let [first, second, _] = &testing::governor_keys();
        let decree = Decree::ThirdRules.sign(self.state.charter(), [first, second]);
        self.call("relay", Call::Decree(decree.into()))
    }

    /// Has the operator and the owner go by `version`, whatever the ledger does.
    fn assume(&mut self, version: RulesVersion) {
        let rules = Rules { version, ..self.genesis.rules() };
        self.rollup.trees.set_rules(rules);
        self.rollup.owner.set_rules(rules);
    }
}

#[test]
fn u4_the_decree_takes_effect_once_and_only_from_its_own_block() {
    let mut world = world(false);
    let [note] = world.notes();
    let (action, _) = world.rollup.owner.withdraw(&note);
    let receipted = world.batch(vec![action]);
    world.decree_third_rules().unwrap();
    let (charter, since) = (world.state.charter(), world.height());
    let versions = [since - 1, since].map(|height| charter.rules_at(height).version);
    assert_eq!(versions, [RulesVersion::Second, RulesVersion::Third]);
    assert_eq!(
        Vec::from_iter(charter.all_rules().iter().map(|it| it.version)),
        [versions[1], RulesVersion::Fifth, RulesVersion::Sixth, versions[0]]
    );
    assert_eq!(world.decree_third_rules(), Err(Refusal::OtherRules));

    world.post(&receipted).unwrap();
    assert_eq!(world.settled.last().unwrap().statement.rules.version, RulesVersion::Second);
    let mut replayed = ChainState::genesis(&world.genesis);
    world.blocks.iter().for_each(|block| drop(replayed.replay(block, &world.verifier).unwrap()));
    assert_eq!(encode(&replayed), encode(&world.state));
}

#[test]
fn u4_no_batch_or_call_names_a_schnorr_key_before_the_decree() {
    let mut world = world(false);
    world.rollup.owner.set_rules(Rules { version: RulesVersion::Third, ..world.genesis.rules() });
    let [note, other] = world.notes();
    let (exit, absence) = (world.rollup.exit(&other, id("ann")), world.rollup.absence(&other));
    for call in [
        Call::Exit(exit.clone()),
        Call::Claim(exit.clone(), absence),
        Call::ClaimParked(exit.clone()),
        Call::Revoke(vec![other.keys.revoke(&world.chain)]),
        Call::Compensate(other.keys.claim_compensation(&world.chain, id("ann"))),
    ] {
        assert_eq!(world.call("relay", call), Err(Refusal::OtherRules));
    }
    let (action, _) = world.rollup.owner.withdraw(&note);
    assert_eq!(action.clone().check(&world.genesis.rules()).err(), Some(Breach::KeyTooNew));

    // The second rules' proof checks no signature, so this would take the note without its key.
    world.assume(RulesVersion::Third);
    let early = world.batch(vec![action]);
    world.decree_third_rules().unwrap();
    assert_eq!(world.post(&early), Err(Violation::UnsignedLeg.into()));
    world.call("relay", Call::Exit(exit)).unwrap();
}

#[test]
fn g1_u4_an_old_note_stays_spendable_and_only_its_signature_costs_gas() {
    let mut world = world(false);
    let [first, second] = world.notes();
    world.decree_third_rules().unwrap();
    world.wait(FINALITY_DEPTH);
    world.assume(RulesVersion::Third);
    let (of_old, [first, second]) = world.rollup.owner.swap(&first, &second);
    let (of_new, _) = world.rollup.owner.swap(&first, &second);
    let mut checking_gas = |action| {
        world.settle(vec![action]);
        let Block { header, transactions } = world.blocks.last().unwrap();
        header.gas - transactions.iter().map(|it| gas::of_call(it.call())).sum::<u64>()
    };
    assert_eq!(checking_gas(of_old), gas::PROOF + 3 * gas::SIGNATURE);
    assert_eq!(checking_gas(of_new), gas::PROOF + gas::SIGNATURE, "the endorsement's alone");
}

#[test]
fn i2_r1_r3_f3_a_schnorr_key_exits_revokes_and_claims_and_no_signature_serves_twice() {
    let mut world = world(true);
    let [exiting, parked, frozen] = world.notes();
    let (chain, ann) = (world.chain, id("ann"));
    let revocation = parked.keys.revoke(&chain);
    let forgeries = |held: &Held| {
        let stranger = |kind| NoteKeys::new(kind, [1; 32]).sign_exit(&chain, &held.note, &ann);
        [
            held.keys.revoke(&chain).signature,
            held.keys.claim_compensation(&chain, ann).signature,
            held.keys.sign_exit(&chain, &held.note, &id("thief")),
            held.keys.sign_exit(&ChainId([1; 32]), &held.note, &ann),
            stranger(KeyKind::Schnorr),
            stranger(KeyKind::Ed25519),
        ]
    };
    let send = |world: &mut World, held: &Held, call: &dyn Fn(_) -> Call| {
        let exit = world.rollup.exit(held, ann);
        assert!(matches!(exit.signature, NoteSignature::Schnorr(_)));
        for signature in forgeries(held) {
            let forged = Box::new(veil_protocol::Exit { signature, ..*exit.clone() });
            assert_eq!(
                world.call("relay", call(forged)),
                Err(veil_protocol::ExitError::Unsigned.into())
            );
        }
        world.call("relay", call(exit)).unwrap();
    };

    send(&mut world, &exiting, &Call::Exit);
    for signature in forgeries(&parked).into_iter().skip(1) {
        let list =
            vec![frozen.keys.revoke(&chain), veil_protocol::Revocation { signature, ..revocation }];
        assert_eq!(world.call("relay", Call::Revoke(list)), Err(Refusal::MalformedRevocation));
    }
    world.call("relay", Call::Revoke(vec![revocation])).unwrap();
    world.wait(FINALITY_DEPTH);
    let claim = world.rollup.exit(&parked, ann);
    world.settle(Vec::new());
    world.call("relay", Call::ClaimParked(claim)).unwrap();
    world.call("relay", deposit(1, USDC, 1)).unwrap();
    world.wait(101);
    let absence = world.rollup.absence(&frozen);
    send(&mut world, &frozen, &|exit| Call::Claim(exit, absence.clone()));
    assert_eq!(world.state.escrow(), &Holdings::default());
}

#[test]
fn c7_a_schnorr_key_claims_what_its_false_leg_set_aside() {
    let mut case = Receipted::new(|genesis| genesis.starts_under = RulesVersion::Third);
    let (keys, chain) = (case.spent.keys.clone(), case.world.chain);
    assert_eq!(keys.key().kind(), KeyKind::Schnorr);
    let mut promise: Promise = false_promise(0);
    promise.legs[0].nullifier = Nullifier::of_key(&keys.key());
    case.challenge(&promise, None).unwrap();
    let claim = keys.claim_compensation(&chain, id("ann"));
    let stolen = veil_protocol::CompensationClaim { payee: id("thief"), ..claim };
    assert_eq!(case.world.call("stranger", Call::Compensate(stolen)), Err(Refusal::NothingOwed));
    case.world.call("stranger", Call::Compensate(claim)).unwrap();
    assert!(case.world.balance(&id("ann"), Asset::FEE) > 0);
}
