use std::fs;

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{InboxEntry, Witness};
use veil_sample::Held;
use veil_settlement::WitnessSource;

use super::*;
use crate::command::Entry;
use crate::testing::Bench;

/// Commands of every kind, on notes that are live, spent, or were never created.
fn random_log(bench: &mut Bench, rng: &mut StdRng) -> Vec<Command> {
    let (mut notes, mut actions) = (Vec::<Held>::new(), Vec::new());
    let (mut log, mut inbox_from, mut height) = (Vec::new(), 0, 0);
    for step in 0..150 {
        let recent = |rng: &mut StdRng, back| notes.len() - 1 - rng.random_range(0..back);
        match if step == 0 { 0 } else { rng.random_range(0..10) } {
            0 => {
                let deposits: Vec<_> = (0..8).map(|_| bench.owner.deposit()).collect();
                let mut inbox: Vec<_> =
                    deposits.iter().map(|it| InboxEntry::Deposit(it.0)).collect();
                let exit = InboxEntry::Exit(bench.owner.exit(&deposits[0].1));
                inbox.extend(std::iter::repeat_n(exit, rng.random_range(0..3)));
                notes.extend(deposits.into_iter().map(|(_, held)| held));
                height += rng.random_range(0..3);
                let count = inbox.len() as u64;
                log.push(Command::Observe { height, final_batches: 0, inbox_from, inbox });
                inbox_from += count;
            }
            1 | 2 => log.extend((0..40).map(|batch| Command::Seal { batch }).rev()),
            kind => {
                let (a, b) = (recent(rng, 4), recent(rng, 4) - 4);
                let (action, successors) = bench.owner.swap(&notes[a], &notes[b]);
                notes.extend(successors);
                actions.push(bench.check(action));
                let again =
                    if kind == 3 { rng.random_range(0..actions.len()) } else { actions.len() - 1 };
                let entry = Entry::new(actions[again].clone(), rng.random(), None);
                log.push(Command::Actions { height, entries: vec![entry] });
            }
        }
    }
    log
}

#[test]
fn a_replica_restored_at_any_point_gives_the_same_verdicts_and_batches() {
    for seed in 0..12 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut steady, mut restarted) = (Bench::new(), Bench::new());
        let log = random_log(&mut steady, &mut rng);
        let verdicts: Vec<_> = log.iter().map(|command| steady.apply(command)).collect();
        assert!(
            verdicts.iter().flatten().any(|it| matches!(it, Verdict::Placed(_))),
            "seed {seed}"
        );

        let (saved_at, snapshot) = (rng.random_range(0..log.len()), tempfile::tempdir().unwrap());
        log[..saved_at].iter().for_each(|command| drop(restarted.apply(command)));
        // The job runs after later commands, as it does under load.
        let job = block_on(restarted.machine.snapshot()).unwrap();
        log[saved_at..].iter().for_each(|command| drop(restarted.apply(command)));
        block_on(job(snapshot.path().into())).unwrap();
        restarted.built();

        block_on(restarted.machine.restore(Some(snapshot.path()))).unwrap();
        let again: Vec<_> =
            log[saved_at..].iter().map(|command| restarted.apply(command)).collect();
        assert_eq!(again, verdicts[saved_at..], "seed {seed}");
        assert_eq!(restarted.built(), steady.built(), "seed {seed}");
    }
}

#[test]
fn a_witness_is_encrypted_on_disk_and_deleted_once_its_batch_is_final() {
    let mut bench = Bench::new();
    let [a, b] = bench.deposit();
    bench.seal();
    let (action, _) = bench.swap(&a, &b);
    bench.submit(&action);
    bench.seal();
    let snapshot = tempfile::tempdir().unwrap();
    bench.save(snapshot.path());

    let witness = Witness::decode(&bench.witnesses.witness(1).unwrap()).unwrap();
    assert_eq!(witness.actions, [action.action().clone()]);
    let commitment = borsh::to_vec(&action.posted().legs()[0].commitment).unwrap();
    let files: Vec<_> =
        fs::read_dir(snapshot.path()).unwrap().map(|file| file.unwrap().path()).collect();
    assert_eq!(files.len(), 4);
    for file in files {
        assert!(!fs::read(file).unwrap().windows(32).any(|bytes| bytes == commitment));
    }

    bench.observe(9, 1, Vec::new());
    bench.built();
    assert!(bench.witnesses.witness(0).is_err() && bench.witnesses.witness(1).is_ok());
    bench.observe(10, 2, Vec::new());
    bench.built();
    assert_eq!(fs::read_dir(bench.dir.path().join("witnesses")).unwrap().count(), 0);
    assert!(bench.shared.unsettled.lock().is_empty());
}

#[test]
fn a_snapshot_does_without_the_witnesses_that_became_final_while_it_was_taken() {
    let mut bench = Bench::new();
    for _ in 0..3 {
        let [_] = bench.deposit();
        bench.seal();
    }
    let (job, snapshot) =
        (block_on(bench.machine.snapshot()).unwrap(), tempfile::tempdir().unwrap());
    bench.observe(9, 2, Vec::new());
    let built = bench.built();
    block_on(job(snapshot.path().into())).unwrap();

    block_on(bench.machine.restore(Some(snapshot.path()))).unwrap();
    bench.observe(9, 2, Vec::new());
    assert_eq!(bench.built(), built[2..]);
}

#[test]
fn a_wrong_data_key_stops_the_replica_without_being_taken_for_damage() {
    let mut bench = Bench::new();
    let (command, snapshot) =
        (Command::Seal { batch: 0 }.seal(&bench.key), tempfile::tempdir().unwrap());
    bench.save(snapshot.path());
    bench.machine.key = DataKey::new([2; 32]);

    let error = block_on(bench.machine.apply(0, command)).unwrap_err();
    assert!(error.to_string().contains("same data key"), "{error}");
    let error = block_on(bench.machine.restore(Some(snapshot.path()))).unwrap_err();
    assert_ne!(error.kind(), io::ErrorKind::InvalidData);
}

#[test]
fn a_builder_that_cannot_write_stops_the_replica_and_names_the_file() {
    let mut bench = Bench::new();
    fs::remove_dir(bench.dir.path().join("witnesses")).unwrap();
    let [_] = bench.deposit();
    bench.seal();
    let command = Command::Seal { batch: 0 }.seal(&bench.key);
    let error = std::iter::repeat_with(|| block_on(bench.machine.apply(0, command.clone())))
        .find_map(Result::err);
    assert!(error.unwrap().to_string().contains("witnesses"));
}
