use std::fs;
use std::ops::Range;

use futures::stream;
use tempfile::TempDir;
use veil_api::ledger::{Excerpt, ScanAction, ScanBatch, ScanLeg};
use veil_protocol::{Digest, Elements, Frontier, PublicKey, Salt, Withdrawal};

use super::*;

/// Batch `number` has that many actions, up to a few groups. Every fifth is a withdrawal.
fn batch(number: u64) -> ScanBatch {
    let leg = || ScanLeg {
        key: PublicKey(rand::random()),
        salt: Salt(number.to_le_bytes()),
        ciphertext: Elements::ZERO,
        commitment: Digest::ZERO,
    };
    let withdrawal = Withdrawal { asset: veil_protocol::Asset::FEE, amount: 1, payee: PAYEE };
    let action = |nth| match nth % 5 {
        0 => ScanAction::Withdrawal(leg(), withdrawal),
        _ => ScanAction::Swap([leg(), leg()]),
    };
    let (height, included, inbox_cursor, first_position, deposits, exits) = Default::default();
    let actions = (0..number % 140).map(action).collect();
    ScanBatch { number, height, included, inbox_cursor, first_position, deposits, exits, actions }
}

const PAYEE: PublicKey = PublicKey([b'p'; 32]);

struct Bench {
    copy: FinalBatches,
    follower: Follower,
    batches: Vec<ScanBatch>,
    dir: TempDir,
}

impl Bench {
    async fn new(batches: u64, reserve_bytes: u64) -> Self {
        let (dir, key) = (tempfile::tempdir().unwrap(), SigningKey::from_bytes(&[1; 32]));
        let (copy, follower) = FinalBatches::new(dir.path().into(), &key, reserve_bytes);
        let mut bench = Self { copy, follower, batches: (0..batches).map(batch).collect(), dir };
        bench.store(0..batches as usize, true).await;
        bench
    }

    async fn store(&mut self, numbers: Range<usize>, is_new: bool) {
        let batches = stream::iter(self.batches[numbers].iter().cloned().map(Ok));
        let pool = veil_host::background::pool("test", 1).unwrap();
        let stored = self.follower.store(batches, &pool, |digest, tree| {
            tree.write().extend(is_new.then_some(digest).as_slice());
            Ok(())
        });
        stored.await.unwrap();
    }

    /// As the ledger works it out.
    fn root(&self, batches: u64) -> Digest {
        let mut tree = Frontier::default();
        self.batches[..batches as usize].iter().for_each(|batch| tree.push(batch.digest()));
        tree.root()
    }

    async fn prove(&self, batch: u64, nths: &[u64], batches: u64) -> Option<ProvenExcerpt> {
        let places = nths.iter().map(|&nth| SpendPlace { batch, nth }).collect();
        self.copy.excerpts(places, batches).await.ok()?.pop()
    }

    fn expected(&self, batch: u64, nths: &[u64]) -> Excerpt {
        let batch = &self.batches[batch as usize];
        let nullifiers = batch.new_nullifiers();
        let wanted = Vec::from_iter(nths.iter().map(|&nth| nullifiers[nth as usize]));
        batch.excerpt(|item| item.spent().any(|spent| wanted.contains(&spent)))
    }
}

#[tokio::test]
async fn any_spends_are_proven_under_any_later_root() {
    let bench = Bench::new(140, 0).await;
    for (batch, batches) in [(1, 2), (31, 32), (32, 140), (33, 64), (64, 65), (97, 128), (139, 140)]
    {
        let (root, count) =
            (bench.root(batches), bench.batches[batch as usize].legs().count() as u64);
        let several = Vec::from_iter((0..count).rev().step_by(29));
        for nths in (0..count).map(|nth| vec![nth]).chain([several]) {
            let proven = bench.prove(batch, &nths, batches).await.unwrap();
            assert_eq!(proven.open(batches, &root), Some(bench.expected(batch, &nths)));
        }
    }
    assert!(bench.prove(1, &[0], 141).await.is_none() && bench.prove(5, &[0], 5).await.is_none());
}

#[tokio::test]
async fn an_excerpt_with_any_bit_changed_is_not_believed() {
    let bench = Bench::new(4, 0).await;
    let good = borsh::to_vec(&bench.prove(3, &[0, 1], 4).await.unwrap()).unwrap();
    for bit in 0..8 * good.len() {
        let mut bad = good.clone();
        bad[bit / 8] ^= 1 << (bit % 8);
        let proven = borsh::from_slice::<ProvenExcerpt>(&bad).ok();
        assert_eq!(proven.and_then(|it| it.open(4, &bench.root(4))), None, "bit {bit}");
    }
}

#[tokio::test]
async fn a_file_shows_no_account_and_any_damage_to_it_is_noticed() {
    let mut bench = Bench::new(3, 0).await;
    let path = bench.dir.path().join("0/2");
    let good = fs::read(&path).unwrap();
    assert!(!good.windows(8).any(|run| run == &PAYEE.0[..8]));
    for at in 0..good.len() {
        let mut bad = good.clone();
        bad[at] ^= 1;
        fs::write(&path, bad).unwrap();
        assert!(bench.prove(2, &[0], 3).await.is_none(), "byte {at}");
        assert_eq!(bench.follower.missed.try_recv(), Ok(2));
    }
}

#[tokio::test]
async fn a_short_disk_keeps_two_windows_and_a_dropped_one_can_come_back() {
    let mut bench = Bench::new(600, u64::MAX).await;
    assert!(bench.prove(9, &[0], 600).await.is_none());
    assert_eq!(bench.follower.missed.try_recv(), Ok(9));
    bench.store(0..256, false).await;
    assert_eq!(fs::read_dir(bench.dir.path()).unwrap().count(), 2);
    for batch in [9, 599] {
        let proven = bench.prove(batch, &[0], 600).await.unwrap();
        assert_eq!(proven.open(600, &bench.root(600)), Some(bench.expected(batch, &[0])));
    }
}

#[tokio::test]
async fn a_request_that_spans_more_windows_than_the_disk_holds_is_answered() {
    let (mut bench, asked) = (Bench::new(600, u64::MAX).await, [9, 300, 599]);
    let places = Vec::from(asked.map(|batch| SpendPlace { batch, nth: 0 }));
    for _ in asked {
        if bench.copy.excerpts(places.clone(), 600).await.is_err() {
            let window = file::window_of(bench.follower.missed.try_recv().unwrap());
            let first = 256 * window as usize;
            bench.store(first..600.min(first + 256), false).await;
            bench.follower.keep_wanted(window).unwrap();
        }
    }
    let proven = bench.copy.excerpts(places, 600).await.unwrap();
    let opened = Vec::from_iter(proven.into_iter().map(|it| it.open(600, &bench.root(600))));
    assert_eq!(opened, asked.map(|batch| Some(bench.expected(batch, &[0]))));
}

#[tokio::test]
#[should_panic(expected = "the ledger is asked for the window")]
async fn a_short_disk_does_not_show_the_ledger_which_window_is_wanted() {
    let mut bench = Bench::new(600, u64::MAX).await;
    bench.prove(9, &[0], 600).await;
    assert!(bench.follower.missed.try_recv().is_err(), "the ledger is asked for the window");
}
