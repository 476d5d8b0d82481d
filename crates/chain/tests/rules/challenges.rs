use veil_protocol::{DEADLINE_BLOCKS, Promise};

use super::*;

const BOND: u64 = 1_000_000;
const PENALTY: u64 = 1000;

/// A batch of three actions that has receipts, and has not been posted.
struct Receipted {
    world: World,
    posted: PostedBatch,
    promises: Vec<Promise>,
}

impl Receipted {
    fn new(bond: u64) -> Self {
        let mut world = World::credulous(|genesis| genesis.ledger.bond = bond);
        world.fund("ann", &[(USDC, 1)]);
        let [a, b, c, d] = world.notes();
        let owner = &mut world.rollup.owner;
        let actions = vec![owner.withdraw(&a).0, owner.swap(&b, &c).0, owner.split(&d).0];
        let statement = world.build(actions).statement;
        let promises = Promise::kept_by(&statement.batch, statement.first_leg_position()).collect();
        Self { world, posted: signed(&statement, Vec::new()), promises }
    }

    /// Makes the next block the one `after` blocks past the deadline.
    fn approach(&mut self, after: Height) {
        self.world.wait(self.promises[0].deadline + after - 1 - self.world.height());
    }

    fn post(&mut self) {
        self.world.post(&self.posted).unwrap();
    }

    fn evidence(&self, index: u32) -> Option<Evidence> {
        Evidence::new(&self.posted.batch, &self.world.settled.get(1)?.settlement, index)
    }

    fn challenge(&mut self, promise: Promise) -> Result<(), Refusal> {
        self.challenge_with(self.evidence(promise.index), promise)
    }

    fn challenge_with(
        &mut self,
        evidence: Option<Evidence>,
        promise: Promise,
    ) -> Result<(), Refusal> {
        let receipt = promise.sign(&self.world.chain, &key("receipts"));
        self.world.call("ann", Call::Challenge(Challenge { receipt, evidence }.into()))
    }

    fn burned(&self) -> u64 {
        self.world.genesis.ledger.bond - self.world.state.header().bond
    }
}

#[test]
fn c1_rejects_a_receipt_from_another_key_or_chain() {
    let mut case = Receipted::new(BOND);
    case.approach(1);
    for (chain, signer) in [(case.world.chain, "ann"), (ChainId([1; 32]), "receipts")] {
        let receipt = case.promises[0].clone().sign(&chain, &key(signer));
        let challenge = Call::Challenge(Challenge { receipt, evidence: None }.into());
        assert_eq!(case.world.call("ann", challenge), Err(Refusal::ForgedReceipt));
    }
}

#[test]
fn c2_a_receipt_kept_in_its_last_block_burns_nothing_whatever_the_evidence() {
    let mut case = Receipted::new(BOND);
    case.approach(0);
    case.post();
    case.world.wait(DEADLINE_BLOCKS);
    for promise in case.promises.clone() {
        assert_eq!(case.challenge(promise), Err(Refusal::ReceiptKept));
    }
    let mut invented = case.evidence(1);
    invented.as_mut().unwrap().settled.legs[0].commitment = Digest::ZERO;
    for evidence in [None, case.evidence(0), invented] {
        assert_eq!(
            case.challenge_with(evidence, case.promises[1].clone()),
            Err(Refusal::BadEvidence)
        );
    }
    assert_eq!(case.burned(), 0);
}

#[test]
fn c2_an_unsettled_receipt_is_broken_only_after_its_deadline_and_pays_nobody() {
    let mut case = Receipted::new(BOND);
    let promise = case.promises[0].clone();
    case.approach(0);
    assert_eq!(
        case.challenge(promise.clone()),
        Err(Refusal::ReceiptNotDue { deadline: promise.deadline })
    );
    let before = case.world.balance(&id("ann"), Asset::FEE);
    case.challenge(promise).unwrap();
    assert_eq!(case.burned(), PENALTY);
    assert!(case.world.balance(&id("ann"), Asset::FEE) < before);
}

#[test]
fn c2_a_receipt_that_the_settled_batch_contradicts_is_broken_at_once() {
    let changes: [fn(&mut Promise); 4] = [
        |promise| promise.legs[1].commitment = Digest::ZERO,
        |promise| promise.legs[0].position += 1,
        |promise| promise.index = 2,
        |promise| promise.index = 3,
    ];
    for change in changes {
        let mut case = Receipted::new(BOND);
        case.post();
        let mut promise = case.promises[1].clone();
        change(&mut promise);
        case.challenge(promise).unwrap();
        assert_eq!(case.burned(), PENALTY);
    }
}

#[test]
fn c3_challenges_burn_once_a_batch_before_and_after_it_settles() {
    let mut case = Receipted::new(BOND);
    case.approach(1);
    case.challenge(case.promises[0].clone()).unwrap();
    assert_eq!(case.challenge(case.promises[1].clone()), Err(Refusal::AlreadyPunished));
    case.post();
    assert_eq!(case.challenge(case.promises[2].clone()), Err(Refusal::AlreadyPunished));
}

#[test]
fn c3_a_batch_can_be_challenged_for_a_day_after_it_settles() {
    let mut case = Receipted::new(BOND);
    case.post();
    case.world.wait(CHALLENGE_BLOCKS - 1);
    assert_eq!(case.challenge(case.promises[0].clone()), Err(Refusal::ReceiptKept));
    assert_eq!(case.challenge(case.promises[0].clone()), Err(Refusal::ChallengeTooLate));
}

#[test]
fn c4_a_late_batch_settles_costs_bond_and_can_still_be_challenged() {
    let mut case = Receipted::new(BOND);
    case.approach(1);
    case.post();
    assert_eq!((case.world.state.header().rollup.batches, case.burned()), (2, PENALTY));
    case.challenge_with(None, case.promises[0].clone()).unwrap();
    assert_eq!(case.burned(), 2 * PENALTY);
}

#[test]
fn c4_a_full_backlog_with_a_three_minute_outage_and_a_reorg_costs_nothing() {
    let mut case = Receipted::new(BOND);
    let (backlog, outage, reorg) = (DEADLINE_BLOCKS / 2, 180 / 12, FINALITY_DEPTH);
    case.world.wait(backlog + outage + reorg);
    case.post();
    assert_eq!(case.burned(), 0);
}

#[test]
fn c4_a_late_batch_with_no_actions_costs_nothing() {
    let mut world = World::credulous(|_| ());
    world.fund("ann", &[(USDC, 1)]);
    world.call("ann", deposit(1, USDC, 1)).unwrap();
    let posted = world.batch(Vec::new());
    world.wait(2 * DEADLINE_BLOCKS);
    world.post(&posted).unwrap();
    assert_eq!(world.state.header().bond, BOND);
}

#[test]
fn c5_with_no_bond_left_receipts_still_settle_but_no_deposit_comes_in() {
    let mut case = Receipted::new(1);
    case.approach(1);
    case.challenge(case.promises[0].clone()).unwrap();
    assert_eq!(case.world.state.header().bond, 0);
    assert_eq!(case.world.call("ann", deposit(1, USDC, 1)), Err(Refusal::NoBond));
    case.post();
}
