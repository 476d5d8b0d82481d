use std::ops::Range;
use std::os::unix::fs::FileExt;

use tempfile::TempDir;

use super::*;

const GENERATION: NonZeroU64 = NonZeroU64::new(300).unwrap();

fn place() -> (TempDir, Location) {
    let dir = tempfile::tempdir().unwrap();
    let location = Location::new(dir.path());
    (dir, location)
}

fn key(number: u64) -> IdKey {
    *blake3::hash(&number.to_le_bytes()).as_bytes().first_chunk().unwrap()
}

/// The ids with these numbers. `history` goes into each outcome.
fn ended(numbers: Range<u64>, history: u64) -> Vec<(IdKey, IdOutcome)> {
    let outcome = |number| (u128::from(history) << 64 | u128::from(number)).to_le_bytes();
    numbers.map(|number| (key(number), outcome(number))).collect()
}

fn filled(location: &Location, count: u64, history: u64) -> Ids {
    let mut ids = Ids::create(location, GENERATION).unwrap();
    ids.append(&ended(0..count, history)).unwrap();
    ids
}

/// Those of the first 2,000 ids that a log with `count` of them finds.
fn found(ids: &Ids, count: u64) -> io::Result<Vec<(IdKey, IdOutcome)>> {
    let keys = Vec::from_iter((0..2_000).map(key));
    let outcomes = ids.reader().outcomes_of(&keys, count)?;
    Ok(keys.into_iter().zip(outcomes).filter_map(|(key, outcome)| Some((key, outcome?))).collect())
}

#[test]
fn what_is_remembered_follows_from_the_count_however_the_ids_were_added() {
    for step in [1, 7, 300, 1_000] {
        let (_dir, location) = place();
        let mut ids = Ids::create(&location, GENERATION).unwrap();
        for (count, oldest) in [(299, 0), (599, 0), (600, 300), (1_750, 1_200)] {
            for some in ended(ids.count()..count, 0).chunks(step) {
                ids.append(some).unwrap();
            }
            assert_eq!(found(&ids, count).unwrap(), ended(oldest..count, 0));
        }
    }
}

#[test]
fn a_writer_that_lags_does_not_show_what_the_log_has_forgotten() {
    let (_dir, location) = place();
    assert_eq!(found(&filled(&location, 590, 0), 600).unwrap(), ended(300..590, 0));
}

#[test]
fn a_forgotten_id_takes_a_new_outcome() {
    let (_dir, location) = place();
    let mut ids = filled(&location, 600, 0);
    ids.append(&ended(0..1, 1)).unwrap();
    assert_eq!(found(&ids, 601).unwrap(), [ended(0..1, 1), ended(300..600, 0)].concat());
}

#[test]
fn a_snapshot_opens_after_later_generations_and_only_its_files_are_kept() {
    let (dir, location) = place();
    let mut ids = filled(&location, 700, 0);
    let seal = ids.seal();
    ids.checkpoints().into_iter().for_each(|checkpoint| checkpoint.save().unwrap());
    ids.append(&ended(700..1_900, 0)).unwrap();
    ids.delete_unused(&seal).unwrap();
    let paths = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    let mut numbers =
        Vec::from_iter(paths.filter_map(|path| generation::number_of::<OUTCOME_BYTES>(&path)));
    numbers.sort_unstable();
    numbers.dedup();
    assert_eq!(numbers, [1, 2, 5, 6]);
    drop(ids);

    let mut ids = Ids::open(&location, &seal).unwrap();
    assert_eq!(found(&ids, 700).unwrap(), ended(300..700, 0));
    ids.append(&ended(700..1_600, 1)).unwrap();
    assert_eq!(found(&ids, 1_600).unwrap(), ended(1_200..1_600, 1));
}

#[test]
fn a_copy_takes_48_bytes_an_id_and_opens_only_under_its_own_seal() {
    let [(_a, ours), (_b, theirs), (_c, copy)] = [place(), place(), place()];
    let (ids, other) = (filled(&ours, 500, 0), filled(&theirs, 500, 1));
    let bytes = |ids: &Ids| ids.files().iter().map(|(_, bytes)| bytes).sum::<u64>();
    assert_eq!(bytes(&ids) - bytes(&filled(&copy, 300, 0)), 200 * 48);
    for (path, _) in ids.files() {
        fs::copy(&path, copy.dir.join(path.file_name().unwrap())).unwrap();
    }
    assert!(matches!(Ids::open(&copy, &other.seal()), Err(Error::DamagedOutcomes { .. })));
    assert_eq!(found(&Ids::open(&copy, &ids.seal()).unwrap(), 500).unwrap(), ended(0..500, 0));
}

#[test]
fn a_flipped_bit_or_a_short_file_gives_an_error_and_never_an_answer() {
    let (_dir, location) = place();
    let seal = filled(&location, 3, 0).seal();
    let path = location.dir.join("ids-0.outcomes");
    let (file, sound) = (fs::File::options().write(true).open(&path).unwrap(), fs::read(&path));
    let sound = sound.unwrap();
    let is_noticed = || {
        let answers = Ids::open(&location, &seal).map_err(io::Error::from);
        answers.and_then(|ids| found(&ids, 3)).unwrap_err().kind() == io::ErrorKind::InvalidData
    };
    for (byte, offset) in sound.iter().zip(0..) {
        file.write_all_at(&[byte ^ 1], offset).unwrap();
        assert!(is_noticed(), "byte {offset}");
        file.write_all_at(&[*byte], offset).unwrap();
    }
    file.set_len(sound.len() as u64 - 1).unwrap();
    assert!(is_noticed());
    fs::remove_file(&path).unwrap();
    assert!(is_noticed());
}

#[test]
fn ids_and_rows_share_a_directory_and_leave_each_other_alone() {
    let (_dir, location) = place();
    let ids = filled(&location, 10, 0);
    let mut rows = Ids::<40>::create(&location, GENERATION).unwrap();
    rows.append(&Vec::from_iter((0..700).map(|number| (key(number), [number as u8; 40])))).unwrap();
    let seals = (ids.seal(), rows.seal());
    ids.delete_unused(&seals.0).unwrap();
    rows.delete_unused(&seals.1).unwrap();
    drop((ids, rows));

    assert_eq!(found(&Ids::open(&location, &seals.0).unwrap(), 10).unwrap(), ended(0..10, 0));
    let rows = Ids::open(&location, &seals.1).unwrap().reader();
    assert_eq!(rows.outcomes_of(&[key(299), key(300)], 700).unwrap(), [None, Some([44; 40])]);
}
