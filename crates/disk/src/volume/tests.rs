use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

type Files = BTreeMap<String, Vec<u8>>;

/// What a store holds, what a power cut would leave of it, and how often in 100 a call fails.
struct Medium {
    bytes: Vec<u8>,
    flushed: Vec<u8>,
    failures: u32,
    random: StdRng,
}

#[derive(Clone)]
struct Flaky(Arc<Mutex<Medium>>);

impl Medium {
    fn luck(&mut self) -> io::Result<()> {
        let fails = self.random.random_ratio(self.failures, 100);
        if fails { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl Store for Flaky {
    fn read(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().bytes.clone())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut medium = self.0.lock();
        let luck = medium.luck();
        let length =
            if luck.is_ok() { bytes.len() } else { medium.random.random_range(0..=bytes.len()) };
        assert_eq!(medium.bytes.len() as u64, offset, "a store is only appended to");
        medium.bytes.extend(&bytes[..length]);
        luck
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut medium = self.0.lock();
        medium.luck().map(|()| medium.bytes.truncate(size as usize))
    }

    fn flush(&self) -> io::Result<()> {
        let mut medium = self.0.lock();
        medium.luck().map(|()| medium.flushed = medium.bytes.clone())
    }
}

fn stores(seed: u64, failures: u32) -> [Flaky; 2] {
    [0, 1].map(|nth| {
        let random = StdRng::seed_from_u64(2 * seed + nth);
        Flaky(Arc::new(Medium { bytes: vec![], flushed: vec![], failures, random }.into()))
    })
}

fn open(stores: &[Flaky; 2]) -> io::Result<Volume> {
    Volume::open(stores.clone().map(|store| Box::new(store) as _))
}

fn files_of(volume: &Volume) -> Files {
    let bytes = |name| volume.find(name).unwrap().contents.lock().bytes().to_vec();
    volume.names().map(|name| (name.into(), bytes(name))).collect()
}

/// Makes the same random change to both.
fn change(volume: &mut Volume, model: &mut Files, random: &mut StdRng) {
    let [name, other] = [(); 2].map(|()| random.random_range(0..4).to_string());
    let (at, length) = (random.random_range(0..3000), random.random_range(0..2000));
    match random.random_range(0..6) {
        0 => assert_eq!(volume.remove(&name).is_ok(), model.remove(&name).is_some()),
        1 => {
            let moved = model.remove(&name).map(|bytes| model.insert(other.clone(), bytes));
            assert_eq!(volume.rename(&name, &other).is_ok(), moved.is_some());
        }
        2 => {
            volume.find_or_create(&name).contents.lock().resize(at as u64).unwrap();
            model.entry(name).or_default().resize(at, 0);
        }
        _ => {
            let bytes = vec![random.random(); length];
            volume.find_or_create(&name).contents.lock().write(&bytes, at as u64).unwrap();
            let file = model.entry(name).or_default();
            file.resize(file.len().max(at + length), 0);
            file[at..at + length].copy_from_slice(&bytes);
        }
    }
}

#[test]
fn failed_writes_kills_and_power_cuts_leave_the_last_sync_or_a_later_one_that_was_tried() {
    let mut generations = 0;
    for seed in 0..200 {
        let (stores, mut random) = (stores(seed, 15), StdRng::seed_from_u64(!seed));
        let (mut volume, mut model) = (open(&stores).unwrap(), Files::new());
        let (mut allowed, mut is_confirmed) = (vec![Files::new()], true);
        for _ in 0..200 {
            for _ in 0..random.random_range(1..4) {
                change(&mut volume, &mut model, &mut random);
            }
            assert_eq!(files_of(&volume), model);
            if volume.sync().is_ok() && (is_confirmed || !allowed.contains(&model)) {
                (allowed, is_confirmed) = (Vec::new(), true);
            }
            allowed.push(model.clone());
            if random.random_ratio(1, 8) {
                for mut medium in stores.iter().map(|store| store.0.lock()) {
                    if random.random() {
                        medium.bytes = medium.flushed.clone();
                    }
                }
                volume = open(&stores).unwrap();
                (model, is_confirmed) = (files_of(&volume), false);
                assert!(allowed.contains(&model), "seed {seed}");
            }
        }
        generations += volume.generation;
    }
    assert!(generations > 2000, "only {generations} rewrites");
}

#[test]
fn the_stores_stay_within_a_few_times_the_size_of_the_files() {
    let stores = stores(0, 0);
    let mut volume = open(&stores).unwrap();
    for round in 0..1000 {
        volume.find_or_create("draft").contents.lock().write(&[round as u8 | 1; 5000], 0).unwrap();
        volume.rename("draft", "state").unwrap();
        volume.sync().unwrap();
        let size: usize = stores.iter().map(|store| store.0.lock().bytes.len()).sum();
        assert!(size < 4 * 5000 + GROWTH_BYTES as usize, "{size}");
    }
}

#[test]
fn damage_is_never_taken_for_an_earlier_state() {
    let stores = stores(0, 0);
    let mut volume = open(&stores).unwrap();
    for name in ["key", "state", "log"] {
        volume.find_or_create(name).contents.lock().write(b"contents", 0).unwrap();
        volume.sync().unwrap();
    }
    let seal_start = volume.end as usize - Frame::default().encode().unwrap().len();
    for at in 0..volume.end as usize {
        stores[1].0.lock().bytes[at] ^= 1;
        let found = open(&stores).map(|it| files_of(&it).len()).map_err(|it| it.kind());
        assert_eq!(found, if at < seal_start { Err(io::ErrorKind::InvalidData) } else { Ok(3) });
        stores[1].0.lock().bytes[at] ^= 1;
    }
    assert_eq!(files_of(&open(&stores).unwrap()).len(), 3);
}
