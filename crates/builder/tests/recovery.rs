//! A builder's trees come back from a real ledger on loopback, whatever is on its disk.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tempfile::TempDir;
use veil_api::ledger::Until;
use veil_builder::recovery::recover;
use veil_chain::{Limits, Transaction};
use veil_protocol::{Action, Aged, Genesis, Witness};
use veil_sample::Held;
use veil_store::{Location, Trees, aged};
use veil_testkit::chain::{self as testing, TestRollup};
use veil_testkit::{TestAuthority, TestLedger};

const AGED: Aged = Aged { seed: [3; 32], count: 1000 };

/// An aged chain that another builder has settled swaps on.
struct Fixture {
    genesis: Arc<Genesis>,
    ledger: TestLedger,
    rollup: TestRollup,
    notes: [Held; 2],
    dir: TempDir,
}

impl Fixture {
    async fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let state = aged::state(&AGED, dir.path()).unwrap();
        let genesis = Arc::new(Genesis { aged: AGED, state, ..testing::genesis() });
        let ledger = TestLedger::start(dir.path(), &TestAuthority::new(dir.path()), &genesis, 1);
        let mut rollup = TestRollup::new(&dir.path().join("other"), &genesis);
        let (deposited, deposits) = rollup.deposit(2);
        let mut fixture =
            Self { genesis, ledger, rollup, notes: deposited.try_into().unwrap(), dir };
        fixture.finalize(&deposits).await;
        fixture.settle_a_swap().await;
        fixture
    }

    async fn build_a_swap(&mut self) -> Witness {
        let client = self.ledger.client();
        let arrivals = client.inbox(self.rollup.trees.state().inbox_cursor).await.unwrap();
        let inbox = arrivals.into_iter().map(|arrival| arrival.entry).collect();
        let height = client.status().await.unwrap().finalized.height;
        let (swap, successors) = self.rollup.owner.swap(&self.notes[0], &self.notes[1]);
        self.notes = successors;
        self.rollup.build(height, inbox, vec![swap])
    }

    async fn settle(&self, witness: &Witness) {
        let posted = tokio::task::block_in_place(|| testing::prove(witness));
        let chain = witness.statement.rules.chain;
        self.finalize(&testing::pieces(&chain, &posted, Limits::default().max_post_bytes)).await;
    }

    async fn settle_a_swap(&mut self) {
        let witness = self.build_a_swap().await;
        self.settle(&witness).await;
    }

    async fn finalize(&self, transactions: &[Transaction]) {
        let outcomes = self.ledger.client().commit(transactions, Until::Final).await.unwrap();
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    }

    fn location(&self) -> Location {
        Location::new(self.dir.path().join("ours"))
    }

    async fn recover(&self) -> Trees {
        let client = self.ledger.client();
        let trees = recover(&self.location(), &self.genesis, &client).await.unwrap();
        assert_eq!(trees.state(), &client.status().await.unwrap().finalized.rollup);
        trees
    }
}

/// Builds the batch of `witness` again. Its swap spends the two latest notes.
fn rebuild(trees: &mut Trees, witness: &Witness) -> Witness {
    let (statement, leaves) = (&witness.statement, trees.state().notes.leaves());
    trees.set_rules(statement.rules);
    let actions = Action::check_all(witness.actions.clone(), &statement.rules);
    let actions: Vec<_> = actions.into_iter().map(Result::unwrap).collect();
    trees.build(statement.batch.height, Vec::new(), &actions, &[leaves - 2, leaves - 1]).unwrap()
}

fn edit(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_stale_ahead_forked_or_damaged_disk_gives_the_same_next_witness() {
    let mut fixture = Fixture::new().await;
    drop(fixture.recover().await);
    fixture.settle_a_swap().await;
    let unspent = fixture.notes.clone();
    let next = fixture.build_a_swap().await;
    // First the disk is stale, and then it is ahead.
    for _ in 0..2 {
        assert!(rebuild(&mut fixture.recover().await, &next) == next);
    }

    let dir = fixture.location().dir;
    let harms: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.truncate(bytes.len().saturating_sub(100)),
        |bytes| bytes.iter_mut().for_each(|byte| *byte ^= 1),
        |bytes| bytes.iter_mut().rev().step_by(20).take(8).for_each(|byte| *byte ^= 1),
    ];
    for name in ["nullifiers", "notes-0", "leaves", "checkpoint"] {
        for harm in harms {
            edit(&dir.join(name), harm);
            assert!(rebuild(&mut fixture.recover().await, &next) == next, "{name}");
        }
    }

    // The key file's version, its seed, and its count of aged keys, both up and down.
    for (at, bit) in [(8, 2), (12, 1), (44, 1), (44, 8)] {
        edit(&dir.join("nullifiers"), |bytes| bytes[at] ^= bit);
        assert!(rebuild(&mut fixture.recover().await, &next) == next, "byte {at}");
    }

    // It has built a batch that never settles, and another takes its number.
    let (mut trees, leaves) = (fixture.recover().await, next.statement.parent.notes.leaves());
    let (swap, _) = fixture.rollup.owner.swap(&unspent[1], &unspent[0]);
    let swap = swap.check(&next.statement.rules).unwrap();
    let height = next.statement.batch.height;
    trees.set_rules(next.statement.rules);
    trees.build(height, Vec::new(), [&swap], &[leaves - 1, leaves - 2]).unwrap();
    drop(trees);
    fixture.settle(&next).await;
    let next = fixture.build_a_swap().await;
    assert!(rebuild(&mut fixture.recover().await, &next) == next);
}
