use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::executor::block_on;
use veil_disk::DataKey;
use veil_protocol::{Encoded, Fee, NoteSignature, Signature, before_schnorr};
use veil_replication::StateMachine;

use super::*;
use crate::legacy::OldBook;
use crate::machine::{Entry, Machine, Shared};

/// A member whose data directory is a copy of what a release left behind.
struct Member {
    dir: tempfile::TempDir,
    shared: Arc<Shared>,
}

impl Member {
    fn of(release: &str) -> Self {
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures");
        let (node, dir) = (fixtures.join(release).join("cluster/exchange-0"), tempfile::tempdir());
        let dir = dir.unwrap();
        for file in fs::read_dir(node.join("data")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), dir.path().join(file.file_name())).unwrap();
        }
        let genesis = veil_api::read_genesis(&node.join("genesis.bin")).unwrap();
        let key = DataKey::new(*veil_rpc::keyfile::read(&node.join("keys/data.key")).unwrap());
        Self { dir, shared: Shared::new(Engine::new(&genesis), genesis.rules().chain, key) }
    }

    fn old_book(&self) -> OldBook {
        OldBook::new(self.dir.path().into(), self.shared.clone())
    }

    fn take_over(&self) -> Engine {
        let mut machine = Machine::new(self.shared.clone(), PathBuf::new());
        for entry in self.old_book().entries().unwrap() {
            block_on(machine.apply(0, self.shared.encrypt(&entry))).unwrap();
        }
        self.shared.state.lock().engine.restored()
    }

    fn files(&self) -> usize {
        fs::read_dir(self.dir.path()).unwrap().count()
    }
}

#[test]
fn each_releases_book_is_taken_over_once_and_only_then_are_its_files_removed() {
    for (release, orders) in [("0.1.0", 1), ("0.2.0", 2)] {
        let member = Member::of(release);
        let engine = member.take_over();
        assert_eq!((engine.open_orders(), engine.markets(None).len()), (orders, orders));
        assert!(member.files() > 0 && member.old_book().entries().unwrap().is_empty());
        block_on(member.old_book().remove_once_logged()).unwrap();
        assert_eq!(member.files(), 0);
    }
}

/// Only an order's first link was checked before it was logged.
#[test]
fn an_old_link_whose_signature_looks_like_schnorr_is_read_as_a_bad_one() {
    let mut placement = Box::new(World::new().sign(1, sell(10, 100), 3));
    let mut marked = Signature { point: [0; 32], scalar: [0; 32] };
    marked.scalar[24..].copy_from_slice(b"schnorr1");
    placement.chain.links.iter_mut().for_each(|it| it.signature = NoteSignature::Ed25519(marked));
    let (trader, conditions) = (seed(1).account_key().public(), Conditions::default());
    let commands = vec![Command::Place { trader, placement, conditions, fee: Fee::ZERO }];
    let old = before_schnorr(|| borsh::to_vec(&(2_u8, Entry::Commands { wall_ms: 0, commands })));

    let Ok(Entry::Commands { commands, .. }) = Entry::decode(&old.unwrap()) else { panic!() };
    let [Command::Place { placement, .. }] = &commands[..] else { panic!() };
    let is_ed25519 = placement.chain.links.iter().map(|link| link.signature.ed25519().is_some());
    assert_eq!(Vec::from_iter(is_ed25519), [true; 3]);
}

#[test]
fn a_torn_last_record_is_dropped_but_damage_before_it_is_refused() {
    let member = Member::of("0.2.0");
    let log = member.dir.path().join("log-0");
    let whole = fs::read(&log).unwrap();
    let mut damaged = whole.clone();
    damaged[40] ^= 1;
    fs::write(&log, damaged).unwrap();
    let error = member.old_book().entries().err().unwrap().to_string();
    assert!(error.contains("damaged at byte 0"), "{error}");

    fs::write(&log, [&whole[..], &whole[..20]].concat()).unwrap();
    assert_eq!(member.take_over().open_orders(), 2);
}

#[test]
fn an_old_book_never_overwrites_orders_that_were_taken_without_it() {
    let (member, mut world) = (Member::of("0.2.0"), World::new());
    world.trade(1, sell(10, 100));
    member.shared.state.lock().engine = world.engine;
    assert!(member.old_book().entries().is_err());
    assert!(block_on(member.old_book().remove_once_logged()).is_err());
    assert_eq!(member.files(), 2);
}
