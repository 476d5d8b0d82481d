use super::*;
use crate::error::is_damage;

/// Snapshots that each link `kept` and write `state` afresh.
struct Fixture {
    dir: tempfile::TempDir,
    snapshots: Snapshots,
}

impl Fixture {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("kept"), vec![7; (2 << 20) + 1]).unwrap();
        let snapshots =
            Snapshots::new(dir.path().join("snapshots"), dir.path().join("growing"), None);
        snapshots.load(Lineup::default()).unwrap();
        Self { dir, snapshots }
    }

    fn build(&self, state: &'static str) -> Arc<Snapshot> {
        let kept = self.dir.path().join("kept");
        let job = move |dir: PathBuf| async move {
            fs::hard_link(kept, dir.join("kept"))?;
            fs::write(dir.join("state"), state).map(|()| Saved::default())
        };
        let (job, growth) = (crate::snapshot_job(job), Growth::new(1));
        futures::executor::block_on(self.snapshots.build(
            Position::default(),
            Lineup::default(),
            job,
            &growth,
        ))
        .unwrap()
    }
}

#[test]
fn a_file_with_the_name_and_length_of_an_earlier_one_gets_its_own_hash() {
    let fixture = Fixture::new();
    fixture.build("one");
    fixture.build("two");
    fixture.snapshots.load(Lineup::default()).unwrap();
}

#[test]
fn a_linked_file_that_rots_between_two_snapshots_is_not_given_a_new_hash() {
    let fixture = Fixture::new();
    fixture.build("one");
    fs::write(fixture.dir.path().join("kept"), vec![8; (2 << 20) + 1]).unwrap();
    fixture.build("two");
    assert!(is_damage(&fixture.snapshots.load(Lineup::default()).unwrap_err()));
}

#[test]
fn a_replaced_snapshot_is_deleted_only_when_its_last_user_lets_go() {
    let fixture = Fixture::new();
    let first = fixture.build("one");
    let (second, dir) = (fixture.build("two"), first.dir.clone());
    first.manifest.check_fixed(&dir, None).unwrap();
    drop(first);
    assert!(!dir.exists());
    second.manifest.check_fixed(&second.dir, None).unwrap();
}

#[test]
fn a_start_checks_only_the_length_of_a_file_that_the_machine_checks_itself() {
    let mut fixture = Fixture::new();
    fixture.snapshots.self_checked_prefix = Some("ke");
    fixture.build("one");
    fs::write(fixture.dir.path().join("kept"), vec![8; (2 << 20) + 1]).unwrap();
    fixture.snapshots.load(Lineup::default()).unwrap();
    fs::write(fixture.dir.path().join("kept"), [8]).unwrap();
    assert!(is_damage(&fixture.snapshots.load(Lineup::default()).unwrap_err()));
}

#[test]
fn a_start_takes_a_cut_or_missing_file_only_while_its_twin_has_its_length() {
    let names = ["batch".to_owned(), format!("batch{SPARE_SUFFIX}")];
    let harms: [fn(PathBuf) -> io::Result<()>; 2] = [fs::remove_file, |it| fs::write(it, [7])];
    for (harm, harmed) in harms.into_iter().flat_map(|it| [0..1, 1..2, 0..2].map(|at| (it, at))) {
        let (mut fixture, written) = (Fixture::new(), names.clone());
        fixture.snapshots.self_checked_prefix = Some("batch");
        let job = crate::snapshot_job(move |dir: PathBuf| async move {
            written.iter().try_for_each(|name| fs::write(dir.join(name), [7; 9]))?;
            Ok(Saved::default())
        });
        let growth = Growth::new(1);
        let build = fixture.snapshots.build(Position::default(), Lineup::default(), job, &growth);
        let dir = futures::executor::block_on(build).unwrap().dir.clone();
        names[harmed.clone()].iter().for_each(|name| harm(dir.join(name)).unwrap());
        let loaded = fixture.snapshots.load(Lineup::default()).map_err(|it| is_damage(&it));
        assert_eq!(loaded, if harmed.len() == 1 { Ok(()) } else { Err(true) });
    }
}
