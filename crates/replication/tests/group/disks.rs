//! What can happen to a member's disk while it is down.

use std::fs;
use std::path::{Path, PathBuf};

use crate::{client::Client, harness::Group};

#[derive(Clone, Copy)]
pub enum Fault {
    Wiped,
    OldCopy,
    FlippedBit,
}

pub fn copy_tree(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_tree(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

pub fn flip_a_bit_in_the_log(group: &Group, member: usize) {
    let chunks = fs::read_dir(group.configs[member].data_dir.join("log/chunks")).unwrap();
    let paths = chunks.map(|entry| entry.unwrap().path());
    flip_a_bit(&paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap());
}

fn backup(group: &Group, member: usize) -> PathBuf {
    group.disk(member).with_extension("old")
}

/// A group in which every member has a backup from before the writes that the test will make.
pub fn backed_up(mut group: Group) -> (Group, Client) {
    let mut client = Client::new(100);
    group.start_all();
    client.write(&group, 10);
    for member in 0..group.members.len() {
        group.kill(member);
        copy_tree(&group.disk(member), &backup(&group, member));
    }
    group.start_all();
    (group, client)
}

pub fn restart_with(fault: Fault, group: &mut Group, member: usize) {
    group.kill(member);
    match fault {
        Fault::Wiped => group.wipe(member),
        Fault::FlippedBit => flip_a_bit_in_the_log(group, member),
        Fault::OldCopy => {
            group.wipe(member);
            copy_tree(&backup(group, member), &group.disk(member));
        }
    }
    group.start(member).unwrap();
}
