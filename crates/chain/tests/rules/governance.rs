//! A governor at work, a thief with one of its keys, and a governor that wants traders' funds.

use veil_protocol::{Fee, Governor, Promise, PublicKey, SealingKey, Token, UnsealingKey};

use super::receipts::{BOND, PENALTY, Receipted, false_promise};
use super::*;

impl World {
    fn signed_decree(&self, decree: Decree, signers: [&str; 2]) -> Call {
        Call::Decree(decree.sign(self.state.charter(), signers.map(key).each_ref()).into())
    }

    pub fn decree(&mut self, decree: Decree) -> Outcome {
        self.fund("clerk", &[]);
        self.call("clerk", self.signed_decree(decree, ["governor 1", "governor 3"]))
    }
}

fn token(symbol: &str, decimals: u8) -> Decree {
    Decree::ListToken(Token { symbol: symbol.into(), decimals })
}

fn fee(units: i64) -> Fee {
    Fee::new(units).unwrap()
}

#[test]
fn d1_no_servers_key_and_no_single_key_can_govern_and_no_decree_works_twice() {
    let mut world = World::credulous(|_| ());
    world.fund("thief", &[]);
    let collect = || Decree::Collect { to: id("thief"), amount: 0 };
    for signers in [["operator", "admin"], ["governor 2", "receipts"], ["governor 2"; 2]] {
        let call = world.signed_decree(collect(), signers);
        assert_eq!(world.call("thief", call), Err(Refusal::Unapproved));
    }
    let call = world.signed_decree(Decree::SetFee(fee(1)), ["governor 1", "governor 2"]);
    let Call::Decree(mut changed) = call.clone() else { unreachable!() };
    changed.decree = collect();
    assert_eq!(world.call("thief", Call::Decree(changed)), Err(Refusal::Unapproved));
    world.call("thief", call.clone()).unwrap();
    assert_eq!(world.call("thief", call), Err(Refusal::CharterChanged));
}

#[test]
fn d2_a_listed_token_takes_the_next_number_and_cannot_pass_for_another() {
    let mut world = World::credulous(|_| ());
    let next = Asset(world.genesis.tokens.len() as u16);
    assert_eq!(world.call("ann", Call::Faucet(vec![(next, 5)])), Err(Refusal::UnknownAsset));
    world.decree(token("GOLD", 2)).unwrap();
    world.fund("ann", &[(next, 5)]);
    world.call("ann", deposit(1, next, 5)).unwrap();
    let long = "A".repeat(33);
    for (symbol, decimals) in
        [("usdc", 6), ("Gold", 2), ("", 2), ("USDС", 6), (&long, 2), ("A", 20)]
    {
        assert_eq!(world.decree(token(symbol, decimals)), Err(Refusal::BadToken), "{symbol}");
    }
}

#[test]
fn d3_a_new_fee_starts_after_its_notice_and_spares_what_has_a_receipt() {
    let mut case = Receipted::new(|_| ());
    assert_eq!(case.world.decree(Decree::SetFee(fee(-1))), Err(Refusal::NegativeFee));
    case.world.decree(Decree::SetFee(fee(10))).unwrap();
    let (charter, from) = (case.world.state.charter().clone(), case.world.height() + 50);
    assert_eq!([from - 1, from].map(|height| charter.fee_at(height).units()), [24, 10]);

    case.world.wait(FEE_NOTICE_BLOCKS + FINALITY_DEPTH);
    case.post();
    assert_eq!(case.world.state.fees_earned(), 24);
    // The batch's own idea of the fee counts for nothing: its proof is checked against this one.
    let action = case.world.rollup.owner.withdraw(&case.successor).0;
    case.world.settle(vec![action]);
    assert_eq!(case.world.settled.last().unwrap().statement.rules.fee.units(), 10);
}

#[test]
fn d3_an_operator_cannot_keep_charging_the_old_fee() {
    let mut world = World::new();
    let [note] = world.notes();
    world.decree(Decree::SetFee(fee(10))).unwrap();
    world.wait(FEE_NOTICE_BLOCKS + FINALITY_DEPTH);
    let action = world.rollup.owner.withdraw(&note).0;
    let posted = world.batch(vec![action]);
    assert!(matches!(world.post(&posted), Err(Refusal::InvalidBatch(_))));
}

#[test]
fn d4_collecting_takes_the_fees_once_and_nothing_of_the_escrow() {
    let mut case = Receipted::new(|_| ());
    case.post();
    let escrow = case.world.state.escrow().clone();
    let mut collect = |amount| case.world.decree(Decree::Collect { to: id("owner"), amount });
    let refused = Err(Refusal::NotEarned);
    assert_eq!([25, 24, 1].map(&mut collect), [refused.clone(), Ok(()), refused]);
    assert_eq!(case.world.balance(&id("owner"), Asset::FEE), 24);
    assert_eq!(case.world.state.escrow(), &escrow);
}

#[test]
fn d4_fees_go_to_an_operator_that_is_short_of_funds_for_posts() {
    let mut case = Receipted::new(|it| it.ledger.operator_funds = POSTING_FLOAT as u64 / 2);
    let state = &case.world.state;
    let (funds, gas) = (state.operator_funds(), state.header().posting_gas);
    case.post();
    let state = &case.world.state;
    let cost = u128::from((state.header().posting_gas - gas) / gas::PER_FEE_UNIT);
    assert_eq!(state.fees_earned(), 0);
    assert!((20..=24).contains(&(state.operator_funds() + cost - funds)));
}

#[test]
fn d4_a_stolen_operator_key_cannot_draw_out_the_fees_by_emptying_its_account() {
    let mut world = World::credulous(|_| ());
    world.decree(Decree::SetFee(Fee::MAX)).unwrap();
    world.fund("ann", &[(Asset::FEE, 1 << 40), (USDC, 2)]);
    let balances = Balances::of(1 << 39, &[(USDC, 1)]).unwrap();
    world.call("ann", Call::Deposit(vec![NewNote { lock: Lock(Digest::ZERO), balances }])).unwrap();
    let notes: [Held; 12] = world.notes();
    world.wait(FEE_NOTICE_BLOCKS);
    let actions = notes.iter().map(|note| world.rollup.owner.withdraw(note).0).collect();
    world.settle(actions);
    let fees = world.state.fees_earned();
    assert!(fees > 2 * POSTING_FLOAT);

    for _ in 0..10 {
        let loot = world.state.operator_funds().saturating_sub(1000);
        world.call("operator", transfer("thief", Asset::FEE, loot)).unwrap();
    }
    let left = world.state.fees_earned();
    assert!(fees - left <= POSTING_FLOAT, "{left} of {fees} are left");

    // Fees still pay for posts.
    world.call("ann", transfer("operator", Asset::FEE, 1_000_000)).unwrap();
    world.call("ann", deposit(1, USDC, 1)).unwrap();
    world.wait(FINALITY_DEPTH);
    let funds = world.state.operator_funds();
    world.settle(Vec::new());
    assert_eq!(world.state.operator_funds(), funds);

    world.decree(Decree::operator_key(&world.chain, &key("successor"))).unwrap();
    assert_eq!(world.balance(&id("successor"), Asset::FEE), POSTING_FLOAT);
}

#[test]
fn d5_a_replaced_operator_key_loses_its_funds_and_its_say_and_proofs_stay_good() {
    let mut world = World::new();
    let [note] = world.notes();
    let action = world.rollup.owner.withdraw(&note).0;
    let posted = world.batch(vec![action]);
    let funds = world.state.operator_funds();

    // Sent by the old key itself, whose account is being written back in the same step.
    let decree = Decree::operator_key(&world.chain, &key("successor"));
    let call = world.signed_decree(decree, ["governor 1", "governor 2"]);
    let gas = gas::cost(gas::of_call(&call));
    world.call("operator", call).unwrap();
    assert_eq!(world.balance(&id("operator"), Asset::FEE), 0);
    assert_eq!(world.balance(&id("successor"), Asset::FEE), funds - u128::from(gas));

    assert_eq!(world.post(&posted), Err(Refusal::NotOperator));
    let resigned: Vec<_> = (testing::pieces(&world.chain, &posted, 1 << 20).iter())
        .map(|piece| Transaction::sign(&key("successor"), &world.chain, 0, piece.call().clone()))
        .collect();
    assert!(world.block(&resigned).iter().all(Result::is_ok));
    assert_eq!(world.state.header().rollup.actions, 1);
}

#[test]
fn d5_a_governor_cannot_make_a_traders_account_the_operators() {
    let mut world = World::credulous(|_| ());
    let Decree::OperatorKey { consent, .. } =
        Decree::operator_key(&world.chain, &key("governor 1"))
    else {
        unreachable!()
    };
    let decree = Decree::OperatorKey { key: id("ann"), consent };
    assert_eq!(world.decree(decree), Err(Refusal::UnusableKey));
}

#[test]
fn d6_a_replaced_receipt_key_stays_liable_but_its_thief_cannot_drain_a_top_up() {
    let mut case = Receipted::with_whole_bond_liable();
    (0..998).for_each(|number| case.challenge(&false_promise(number), None).unwrap());
    case.world.decree(Decree::ReceiptKey(id("second"))).unwrap();
    case.world.call("clerk", Call::Bond(BOND / 2)).unwrap();

    case.world.wait(10_000);
    (998..1000).for_each(|number| case.challenge(&false_promise(number), None).unwrap());
    assert_eq!(case.challenge(&false_promise(1000), None), Err(Refusal::NoBond));
    assert_eq!(case.challenge(&case.promise.clone(), None), Err(Refusal::NoBond));
    case.challenge_by("second", &false_promise(1000), None).unwrap();
    assert_eq!(case.world.state.header().bond, BOND / 2 - PENALTY);
    for used in ["receipts", "second"] {
        assert_eq!(case.world.decree(Decree::ReceiptKey(id(used))), Err(Refusal::UnusableKey));
    }

    let (charter, old) = (case.world.state.charter(), key("receipts"));
    let fresh = Promise { deadline: case.world.height(), ..case.promise.clone() };
    let (height, settled) = (case.promise.deadline, &case.world.state.header().rollup);
    let believes = |it: Promise| charter.believes(&it.sign(charter.chain(), &old), height, settled);
    assert_eq!([case.promise.clone(), fresh].map(believes), [true, false]);
}

#[test]
fn d7_the_charter_records_sealing_keys_and_certificates_and_refuses_useless_ones() {
    let mut world = World::credulous(|_| ());
    let sealing_key = UnsealingKey::from_bytes(&[9; 32]).public();
    world.decree(Decree::SealingKey(sealing_key)).unwrap();
    let authority = id("authority").0;
    world
        .decree(Decree::Authority { keys: vec![authority, [3; 32]], kept: vec![[1; 32]] })
        .unwrap();
    world.decree(Decree::RevokeCertificate([2; 32])).unwrap();
    let weak = [Decree::SealingKey(SealingKey([0; 32])), Decree::ReceiptKey(PublicKey([0; 32]))];
    for decree in
        weak.into_iter().chain([Decree::Authority { keys: vec![[0; 32]], kept: Vec::new() }])
    {
        assert_eq!(world.decree(decree), Err(Refusal::UnusableKey));
    }
    let charter = world.state.charter();
    assert_eq!((charter.revision, charter.sealing_key), (3, sealing_key));
    assert_eq!([authority, [4; 32]].map(|key| charter.first_authority(key)), [[3; 32], [4; 32]]);
    assert_eq!(charter.kept_certificates, [[1; 32]]);
    assert_eq!(charter.revoked_certificates, [[2; 32]]);
}

#[test]
fn d11_the_charter_counts_cycles_from_the_seventh_rules_on() {
    let mut world = World::credulous(|genesis| genesis.starts_under = RulesVersion::Sixth);
    assert_eq!(world.decree(Decree::NextCycle), Err(Refusal::OtherRules));
    for decree in [Decree::SeventhRules, Decree::NextCycle, Decree::NextCycle] {
        world.decree(decree).unwrap();
    }
    let stored = borsh::to_vec(world.state.charter()).unwrap();
    assert_eq!(borsh::from_slice::<veil_protocol::Charter>(&stored).unwrap().cycle, 2);
}

#[test]
fn d1_only_a_revocation_outlasts_its_revision_and_only_once_and_under_the_fourth_rules() {
    let stale = Err(Refusal::CharterChanged);
    for (rules, outcome) in [(RulesVersion::Fourth, Ok(())), (RulesVersion::Third, stale.clone())] {
        let mut world = World::credulous(|genesis| genesis.starts_under = rules);
        let [revocation, other] = [Decree::RevokeCertificate([2; 32]), token("A", 0)]
            .map(|decree| world.signed_decree(decree, ["governor 1", "governor 2"]));
        world.decree(token("B", 0)).unwrap();
        assert_eq!(world.call("clerk", other), stale);
        assert_eq!(world.call("clerk", revocation.clone()), outcome);
        assert_eq!(world.call("clerk", revocation), stale);
    }
}

#[test]
fn d8_two_keys_replace_a_stolen_third() {
    let mut world = World::credulous(|_| ());
    let governor = |names: [&str; 3]| Decree::Governor(Governor(names.map(id)));
    assert_eq!(world.decree(governor(["a", "a", "b"])), Err(Refusal::UnusableKey));
    world.decree(governor(["governor 1", "fresh", "governor 3"])).unwrap();
    let call = world.signed_decree(token("A", 0), ["governor 1", "governor 2"]);
    assert_eq!(world.call("clerk", call), Err(Refusal::Unapproved));
    world.call("clerk", world.signed_decree(token("A", 0), ["governor 1", "fresh"])).unwrap();
}

#[test]
fn p3_a_cached_verdict_does_not_carry_over_to_a_fork_with_another_deposit_or_fee() {
    let mut world = World::new();
    let (notes, deposits) = world.rollup.deposit(1);
    world.block(&deposits[..1]);
    world.fund("clerk", &[]);
    let fork = world.state.clone();
    world.block(&deposits[1..]);
    world.wait(FEE_NOTICE_BLOCKS + 10);
    let action = world.rollup.owner.withdraw(&notes[0]).0;
    let group = world.batch(vec![action]);
    world.post(&group).unwrap();

    let owner = world.rollup.owner.account_key();
    let cheaper = Transaction::sign(&owner, &world.chain, 1, deposit(1, USDC, 1));
    for (deposit, fee) in [(&cheaper, 24), (&deposits[1], 25), (&deposits[1], 24)] {
        world.state = fork.clone();
        world.send(deposit.clone()).unwrap();
        world.decree(Decree::SetFee(veil_protocol::Fee::new(fee).unwrap())).unwrap();
        world.wait(FEE_NOTICE_BLOCKS + 10);
        let verdict = world.post(&group);
        assert_eq!(verdict.is_ok(), *deposit == deposits[1] && fee == 24, "{verdict:?}");
    }
}
