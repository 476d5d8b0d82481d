mod table;

use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_api::building::SealedBatch;
use veil_disk::DataKey;
use veil_host::Workers;
use veil_protocol::{Encoded, InboxEntry};
use veil_sample::Held;

use super::*;
use crate::driver::Driver;
use crate::ordering::{Chore, Entry};
use crate::subscription::Posts;
use crate::testing::{Bench, contents, observe};

/// A replica with no log and no network.
struct Replica {
    machine: Machine,
    bench: Bench,
}

impl Replica {
    async fn new() -> Self {
        Self::on(Bench::new()).await
    }

    async fn on(bench: Bench) -> Self {
        let key = DataKey::new([1; 32]);
        let (driver, core, _) = Driver::new(Posts::new().0);
        let (history, loaded) = watch::channel(None);
        tokio::spawn(driver.run());
        // Nothing here asks the ledger.
        let nowhere = format!("veil://ledger@127.0.0.1:1/{}", "0".repeat(64)).parse().unwrap();
        let mut machine = Machine {
            genesis: bench.genesis.clone(),
            nullifiers: Location::new(bench.dir.path().join("nullifiers")),
            files: Arc::new(BatchFiles::new(bench.dir.path().join("batches"), key.clone())),
            codec: Codec { key, genesis_rules: bench.genesis.rules() },
            parcel_cache: Arc::new(ParcelCache::new(Workers::new(), loaded)),
            unstored_batches_max: 64,
            keeper: None,
            table_feed: TableFeed::default(),
            ledger: LedgerClient::new(&[nowhere], None).unwrap(),
            old_notes: None,
            snapshot_rebuilt_at: 0,
            era: 0,
            due_rebuild: None,
            core,
            history,
        };
        machine.restore(None).await.unwrap();
        Self { machine, bench }
    }

    async fn apply(&mut self, commands: &[Command]) {
        for command in commands {
            self.machine.apply(0, self.machine.codec.encode(command)).await.unwrap();
        }
    }

    /// Seals a batch that holds two deposits, as batch `number` of a chain of such batches.
    async fn deposit_batch(&mut self, number: u64) -> [Held; 2] {
        let deposits = [(); 2].map(|()| self.bench.owner.deposit());
        let entries = deposits.iter().map(|(deposit, _)| InboxEntry::Deposit(*deposit)).collect();
        self.apply(&[Command::Chore(Chore::Inbox { from: 2 * number, entries }), seal(number)])
            .await;
        deposits.map(|(_, held)| held)
    }

    async fn save(&mut self, dir: &Path) -> Saved {
        self.machine.snapshot().await.unwrap()(dir.into()).await.unwrap()
    }

    /// Waits for the keeper, and reads the batches that a builder could have.
    async fn stored(&mut self) -> Vec<SealedBatch> {
        self.save(tempfile::tempdir().unwrap().path()).await;
        let files = &self.machine.files;
        let read = |number| {
            SealedBatch::decode(&files.read(number, batch_files::Slot::Main).unwrap().unwrap())
                .unwrap()
        };
        files.stored().map(read).collect()
    }

    /// All that later verdicts depend on, among `notes`.
    async fn state(&self, notes: &[Held]) -> (Vec<u8>, Vec<bool>) {
        let notes: Vec<_> = notes.iter().map(|held| held.note.commitment()).collect();
        let look = move |ordering: &OrderingState| {
            let (state, rules) = (ordering.state(), *ordering.rules());
            let open = (&state.open.positions, state.open.sealed(rules));
            let state = borsh::to_vec(&(state, open, ordering.load_after(0))).unwrap();
            (
                state,
                notes.iter().map(|note| ordering.position_of(note).unwrap().is_some()).collect(),
            )
        };
        self.machine.core.read(look).await.unwrap()
    }
}

fn seal(batch: u64) -> Command {
    Command::Chore(Chore::Seal { batch })
}

/// Commands of every kind, on notes that are live, spent, or were never created.
fn random_log(bench: &mut Bench, rng: &mut StdRng) -> (Vec<Command>, Vec<Held>) {
    let (mut notes, mut actions) = (Vec::<Held>::new(), Vec::new());
    let (mut log, mut from, mut height) = (Vec::new(), 0, 0);
    for step in 0..150 {
        let recent = |rng: &mut StdRng, back| notes.len() - 1 - rng.random_range(0..back);
        match if step == 0 { 0 } else { rng.random_range(0..10) } {
            0 => {
                let deposits: Vec<_> = (0..8).map(|_| bench.owner.deposit()).collect();
                let mut entries: Vec<_> =
                    deposits.iter().map(|it| InboxEntry::Deposit(it.0)).collect();
                let exit = InboxEntry::Exit(bench.owner.exit(&deposits[0].1));
                entries.extend(std::iter::repeat_n(exit, rng.random_range(0..3)));
                notes.extend(deposits.into_iter().map(|(_, held)| held));
                height += rng.random_range(0..3);
                let count = entries.len() as u64;
                log.extend([observe(height, 0), Command::Chore(Chore::Inbox { from, entries })]);
                from += count;
            }
            1 | 2 => log.extend((0..40).map(seal).rev()),
            kind => {
                let (a, b) = (recent(rng, 4), recent(rng, 4) - 4);
                let (action, successors) = bench.swap(&notes[a], &notes[b]);
                notes.extend(successors);
                actions.push(action);
                let again =
                    if kind == 3 { rng.random_range(0..actions.len()) } else { actions.len() - 1 };
                let (action, resend) = (actions[again].clone(), rng.random());
                log.push(Command::Actions(vec![Entry { action, resend, decline: None }]));
            }
        }
    }
    (log, notes)
}

#[tokio::test]
async fn a_replica_restored_at_any_point_has_the_same_state_and_batches() {
    for seed in 0..12 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut steady, mut restarted) = (Replica::new().await, Replica::new().await);
        let (log, notes) = random_log(&mut steady.bench, &mut rng);
        let (before, after) = log.split_at(rng.random_range(0..log.len()));
        restarted.apply(before).await;
        // The job runs after later commands, as it does under load.
        let (job, snapshot) = (restarted.machine.snapshot().await, tempfile::tempdir().unwrap());
        restarted.apply(after).await;
        job.unwrap()(snapshot.path().into()).await.unwrap();
        restarted.stored().await;

        restarted.machine.restore(Some(snapshot.path())).await.unwrap();
        steady.apply(before).await;
        for commands in after.chunks(25) {
            assert!(restarted.state(&notes).await == steady.state(&notes).await, "seed {seed}");
            steady.apply(commands).await;
            restarted.apply(commands).await;
        }
        assert!(restarted.state(&notes).await == steady.state(&notes).await, "seed {seed}");
        let stored = steady.stored().await;
        assert!(stored.iter().any(|it| !it.actions.is_empty()), "seed {seed}");
        assert!(restarted.stored().await == stored, "seed {seed}");
    }
}

#[tokio::test]
async fn a_height_that_the_log_jumped_over_is_missed_after_many_more_jumps_and_a_snapshot() {
    let (mut replica, snapshot) = (Replica::new().await, tempfile::tempdir().unwrap());
    let heights = [1, 2, 5].into_iter().chain((6..3000).step_by(2));
    replica.apply(&Vec::from_iter(heights.map(|height| observe(height, 0)))).await;
    replica.save(snapshot.path()).await;
    replica.machine.restore(Some(snapshot.path())).await.unwrap();
    let look = |it: &OrderingState| {
        (Vec::from_iter((0..11).filter(|height| it.lacks_height(*height))), it.previous_height())
    };
    assert_eq!(replica.machine.core.read(look).await.unwrap(), (vec![3, 4, 7, 9], 2996));
}

#[tokio::test]
async fn actions_from_the_shelf_have_the_same_effect_as_those_read_from_the_log() {
    let (mut shelved, mut bare) = (Replica::new().await, Replica::new().await);
    let [notes, _] = [shelved.deposit_batch(0).await, bare.deposit_batch(0).await];
    let chain = shelved.bench.chain(notes, 4);
    let actions: Vec<_> = chain.iter().map(|it| it.checked.action().clone()).collect();
    let (rules, parcel_cache) =
        (shelved.bench.genesis.rules(), shelved.machine.parcel_cache.clone());
    let mut parcels = Vec::new();
    for links in [[2, 0], [1, 3]] {
        let contents = contents(&rules, &links.map(|link| actions[link].clone()));
        parcels.push(
            parcel_cache
                .open(&parcel_cache.put(contents, std::time::Instant::now()))
                .await
                .unwrap(),
        );
    }
    let entry = |(parcel, index): (usize, _)| Entry {
        action: parcels[parcel].action(index),
        resend: false,
        decline: None,
    };
    let command = Command::Actions([(0, 1), (1, 0), (0, 0), (1, 1)].map(entry).to_vec());
    bare.apply(&[command.clone(), seal(1)]).await;

    // Without its body the entry can be applied only from the parcel cache, and only once.
    let entry = shelved.machine.codec.encode(&command);
    let head = Bytes::copy_from_slice(ActionRefs::split(&entry).unwrap().0);
    shelved.machine.apply(0, head.clone()).await.unwrap();
    assert!(shelved.machine.apply(0, head).await.is_err());
    shelved.apply(&[seal(1)]).await;
    let stored = shelved.stored().await;
    assert!(stored[1].actions.len() == 4 && stored == bare.stored().await);
}

#[tokio::test]
async fn the_log_and_a_batch_are_encrypted_and_a_batch_is_deleted_three_blocks_after_it_is_final() {
    let mut replica = Replica::new().await;
    let [a, b] = replica.deposit_batch(0).await;
    let (action, _) = replica.bench.swap(&a, &b);
    let command =
        Command::Actions(vec![Entry { action: action.clone(), resend: false, decline: None }]);
    let entry = replica.machine.codec.encode(&command);
    assert!(!entry.windows(32).any(|bytes| bytes == a.note.head.key.0));
    replica.apply(&[command, seal(1)]).await;
    let snapshot = tempfile::tempdir().unwrap();
    let hashed = replica.save(snapshot.path()).await.hashed;

    assert_eq!(replica.stored().await[1].actions, [action.checked.action().clone()]);
    let commitment = borsh::to_vec(&action.legs()[0].successor).unwrap();
    let files: Vec<_> =
        fs::read_dir(snapshot.path()).unwrap().map(|file| file.unwrap().path()).collect();
    assert_eq!((files.len(), hashed.len()), (6, 2));
    for file in files {
        assert!(!fs::read(file).unwrap().windows(32).any(|bytes| bytes == commitment));
    }
    for file in hashed {
        let bytes = fs::read(snapshot.path().join(file.name)).unwrap();
        assert_eq!((file.length, file.hash), (bytes.len() as u64, blake3::hash(&bytes).into()));
    }

    for (height, final_batches, left) in [(9, 1, 2), (10, 2, 2), (11, 2, 2), (12, 2, 1), (13, 2, 0)]
    {
        replica.apply(&[observe(height, final_batches)]).await;
        assert_eq!(replica.stored().await.len(), left);
    }
    assert_eq!(fs::read_dir(replica.bench.dir.path().join("batches")).unwrap().count(), 0);
}

#[tokio::test]
async fn a_snapshot_does_without_the_batches_that_became_final_while_it_was_taken() {
    let mut replica = Replica::new().await;
    for batch in 0..3 {
        replica.deposit_batch(batch).await;
    }
    let (job, snapshot) = (replica.machine.snapshot().await.unwrap(), tempfile::tempdir().unwrap());
    replica.apply(&[9, 10, 11, 12].map(|height| observe(height, 2))).await;
    let stored = replica.stored().await;
    job(snapshot.path().into()).await.unwrap();

    replica.machine.restore(Some(snapshot.path())).await.unwrap();
    replica.apply(&[observe(9, 2)]).await;
    assert!(stored.len() == 1 && replica.stored().await == stored);
}

#[tokio::test]
async fn a_rebuild_begins_its_era_before_it_reads_the_ledger() {
    let mut replica = Replica::new().await;
    let genesis = replica.bench.genesis.clone();
    let rollup = RollupState { batches: 1, ..genesis.state.clone() };
    let charter = veil_protocol::Charter::at_genesis(&genesis).into();
    let block = Some(FinalBlock { hash: Default::default(), charter, inbox_waiting: 0 });
    for (sealed, era) in [(3, 0), (0, 70)] {
        let (rollup, block) = (rollup.clone(), block.clone());
        replica
            .apply(&[Command::Chore(Chore::Rebuild { sealed, height: 70, rollup, block })])
            .await;
        assert_eq!(replica.machine.era(), era);
    }
}

#[tokio::test]
async fn a_rebuild_by_an_earlier_release_begins_its_era_with_the_first_block_after_the_upgrade() {
    let mut replica = Replica::new().await;
    let hash = Some(Default::default());
    for (rebuilt_at, height, block, era) in
        [(0, 5, hash, 0), (1, 6, None, 0), (1, 7, hash, 7), (1, 8, hash, 7)]
    {
        replica.machine.files.set_rebuilt_at(rebuilt_at);
        let news =
            Chore::Observe { height, final_batches: 0, charter: None, open_blocks_max: 9, block };
        replica.apply(&[Command::Chore(news)]).await;
        assert_eq!(replica.machine.era(), era);
    }
}

#[tokio::test]
async fn a_wrong_data_key_stops_the_replica_without_being_taken_for_damage() {
    let mut replica = Replica::new().await;
    let (entry, snapshot) = (replica.machine.codec.encode(&seal(0)), tempfile::tempdir().unwrap());
    replica.save(snapshot.path()).await;
    replica.machine.codec.key = DataKey::new([2; 32]);

    let error = replica.machine.apply(0, entry).await.unwrap_err();
    assert!(error.to_string().contains("same data key"), "{error}");
    let error = replica.machine.restore(Some(snapshot.path())).await.unwrap_err();
    assert_ne!(error.kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_keeper_that_cannot_write_stops_the_replica_and_names_the_file() {
    let mut replica = Replica::new().await;
    fs::remove_dir(replica.bench.dir.path().join("batches")).unwrap();
    replica.deposit_batch(0).await;
    replica.machine.keeper.as_ref().unwrap().stopping.cancelled().await;
    let error = replica.machine.apply(0, replica.machine.codec.encode(&seal(0))).await.unwrap_err();
    assert!(error.to_string().contains("batches"), "{error}");
}
