use veil_chain::{Decree, FLOOR_STEP};

use super::*;
use crate::floor::{Doubt, Floor};

/// A day in 2027, in Unix seconds.
const TODAY: u64 = 1_800_000_000;

impl Ledger {
    /// Raises the floor when the clock shows these `seconds`, and returns it.
    fn doubt_at(&mut self, seconds: u64, draw: u16) -> u64 {
        let doubt = Doubt { reign: 3, unix_ms: seconds * 1000, draw };
        self.raise_floor(7, doubt).unwrap();
        self.account(&key("a stranger").public()).next_nonce
    }

    fn usdc(&self, who: &str) -> u128 {
        self.account(&key(who).public()).balance(USDC)
    }
}

fn mint() -> Call {
    Call::Faucet(vec![(USDC, 5)])
}

#[test]
fn t7_a_floor_ends_all_that_is_in_no_block_and_outlasts_a_reorg_and_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Seventh, None);
    let refused = ledger.refuse_and_fund();
    let [dropped, included, waiting, delayed] =
        ["dan", "eve", "fay", "gus"].map(|who| ledger.sign(who, 0, mint()));
    ledger.send(&dropped);
    ledger.reorg(Reorg { depth: 1, fate: Fate::Drop, seed: 0 }).unwrap();
    let Progress::Included { height } = ledger.send(&included) else { panic!("it was refused") };
    ledger.submit(std::slice::from_ref(&waiting), None);

    let floor = ledger.doubt_at(TODAY, 0);
    assert_eq!((floor, ledger.progress(&included.id())), (TODAY << 32, Progress::Final { height }));
    assert_eq!((ledger.barred.all(), ledger.dropped.of(dropped.sender()).count()), (vec![], 0));
    ledger.reorg(Reorg { depth: 3, fate: Fate::Keep, seed: 0 }).unwrap();
    ledger.snapshot().write(dir.path()).unwrap();
    drop(ledger);
    let mut ledger = open(dir.path(), RulesVersion::Seventh, Some(dir.path()));
    assert_eq!(ledger.floor(), Some(Floor { reign: 3, entry: 7, nonce: floor }));
    for earlier in [refused, dropped, waiting, delayed] {
        assert_eq!(ledger.final_nonce(&earlier.sender()), floor);
        assert_eq!(
            ledger.send(&earlier),
            Progress::Refused(Refusal::NonceUsed { expected: floor })
        );
    }
    for nonce in [floor, floor + 1] {
        ledger.send(&ledger.sign("gus", nonce, mint()));
    }
    assert_eq!(["bob", "dan", "eve", "fay", "gus"].map(|who| ledger.usdc(who)), [0, 0, 5, 0, 10]);
}

#[test]
fn t7_two_restores_of_one_backup_share_no_nonce_whatever_their_clocks_show() {
    let (far_ahead, before_backup) = (u64::from(u32::MAX) + 9, TODAY - 100);
    let ahead = [(TODAY + 9, TODAY + 99), (TODAY + 99, TODAY + 9), (far_ahead, far_ahead)];
    for (first, second) in ahead.into_iter().chain([(before_backup, before_backup), (0, 0)]) {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [mut lost, mut restored] =
            dirs.each_ref().map(|dir| open(dir.path(), RulesVersion::Seventh, None));
        for ledger in [&mut lost, &mut restored] {
            ledger.make_block_at(TODAY * 1000).unwrap();
        }
        let (lost_floor, floor) = (lost.doubt_at(first, 7), restored.doubt_at(second, 8));
        assert!(lost_floor.min(floor) > TODAY << 32 && floor < u64::MAX - (FLOOR_STEP << 20));

        let earlier = lost.sign("ann", lost_floor, mint());
        assert!(matches!(restored.send(&earlier), Progress::Refused(_)), "{first} and {second}");
        let trace = restored.trace(&Sent::new(&earlier, 0));
        assert_eq!(trace, if lost_floor > floor { Trace::Displaced } else { Trace::NotBy(0) });
        restored.send(&restored.sign("ann", floor, mint()));
        assert_eq!(restored.usdc("ann"), 5);
    }
}

#[test]
fn t7_the_floor_of_an_import_is_above_every_nonce_of_the_export_although_its_clock_is_behind() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut lost, mut restored] =
        dirs.each_ref().map(|dir| open(dir.path(), RulesVersion::Seventh, None));
    let lost_floor = lost.doubt_at(TODAY, 0);
    let paid = lost.sign("ann", lost_floor, mint());
    let Progress::Included { height: last } = lost.send(&paid) else { panic!("it was refused") };
    lost.bury_head().unwrap();
    for height in 1..=last {
        let header = lost.archive.header(height).unwrap().unwrap();
        let transactions = Vec::from_iter((height == last).then(|| paid.clone()));
        restored.import(&veil_chain::Block { header, transactions }).unwrap().unwrap();
    }
    assert!(restored.doubt_at(TODAY - 100, 0) > lost_floor + 1);
    restored.send(&lost.sign("ann", lost_floor + 1, mint()));
    assert_eq!(restored.usdc("ann"), 5);
}

#[test]
fn t7_a_quiet_chain_makes_the_same_blocks_again_after_a_floor() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut lost, mut restored] =
        dirs.each_ref().map(|dir| open(dir.path(), RulesVersion::Seventh, None));
    (0..FINALITY_DEPTH).for_each(|_| lost.make_block().unwrap());
    restored.doubt_at(TODAY, 0);
    assert_eq!(restored.head().header(), lost.head().header());
}

#[test]
fn u8_a_chain_gets_no_floor_and_keeps_the_snapshot_of_0_6_0_until_it_has_the_seventh_rules() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Sixth, None);
    assert_eq!((ledger.floor(), ledger.doubt_at(TODAY, 0)), (None, 0));
    let version_saved = |ledger: &Ledger| {
        ledger.snapshot().write(dir.path()).unwrap();
        std::fs::read(dir.path().join("ledger")).unwrap()[0]
    };
    assert_eq!(version_saved(&ledger), 5);

    let keys = chain::governor_keys();
    let decree = Decree::SeventhRules.sign(ledger.head().charter(), [&keys[0], &keys[1]]);
    ledger.send(&ledger.sign("ann", 0, BLANK));
    ledger.send(&ledger.sign("ann", 1, Call::Decree(decree.into())));
    assert_eq!((ledger.floor(), ledger.doubt_at(TODAY, 0)), (Some(Floor::default()), TODAY << 32));
    assert_eq!(version_saved(&ledger), 6);
}

#[test]
fn t6_refusals_are_listed_for_an_export_until_a_final_block_has_the_seventh_rules() {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(dir.path(), RulesVersion::Sixth, None);
    ledger.refuse_and_fund();
    let keys = chain::governor_keys();
    let decree = Decree::SeventhRules.sign(ledger.head().charter(), [&keys[0], &keys[1]]);
    ledger.send(&ledger.sign("gus", 0, BLANK));
    ledger.send(&ledger.sign("gus", 1, Call::Decree(decree.into())));
    let [(last, _)] = ledger.refusals_after(None)[..] else { panic!("there is one refusal") };
    assert_eq!(ledger.refusals_after(Some(last)), []);
    ledger.bury_head().unwrap();
    assert_eq!((ledger.refusals_after(None), ledger.barred.all().len()), (vec![], 1));
}
