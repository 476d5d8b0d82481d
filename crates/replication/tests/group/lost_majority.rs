//! The repair of docs/recovery.md, for a group that has lost most of its disks.

use veil_replication::Tuning;

use crate::client::{Client, assert_waits};
use crate::harness::{Group, eventually};
use crate::rejoining::{stop_in_order, with_a_stale_member};

fn await_survey(group: &Group, member: usize) {
    let reason = || group.replica(member).status().waiting_for;
    eventually("a survey", || reason().filter(|it| !it.contains("first answers")));
}

fn restart(group: &mut Group, member: usize) {
    stop_in_order(group, member);
    group.start(member).unwrap();
    await_survey(group, member);
}

/// A digit restarts that survivor, `e` starts the next empty member, and `t` trusts the disk of member 0.
fn repair(size: usize, steps: &str) {
    println!("{size} members: {steps}");
    let (mut group, mut client) =
        (Group::plan(size, Tuning::default()).with_memos(), Client::new(100));
    group.start_all();
    client.write(&group, 50);
    client.check(&group);
    let mut lost = size / 2..size;
    for member in lost.clone() {
        group.kill(member);
        group.wipe(member);
        group.reboot(member);
    }
    for step in steps.chars() {
        match step {
            't' => group.trust_disk(0).unwrap(),
            'e' => {
                let member = lost.next().unwrap();
                group.start(member).unwrap();
                await_survey(&group, member);
            }
            survivor => restart(&mut group, survivor.to_digit(10).unwrap() as usize),
        }
    }
    client.write(&group, 10);
    group.start_all();
    client.check(&group);
}

#[test]
fn the_survivor_of_three_can_be_trusted_in_any_order_of_the_steps() {
    for steps in ["ee0t", "e0t", "e0et", "e00t", "0et", "0te"] {
        repair(3, steps);
    }
}

#[test]
fn a_survivor_of_five_can_be_trusted_in_any_order_of_the_steps() {
    for steps in ["eee0t", "e0t", "e01t", "eee10t", "1e0t", "0e1t", "0te", "0t1e", "01te"] {
        repair(5, steps);
    }
}

#[test]
fn a_survivor_can_be_trusted_beside_a_member_that_waits_for_entries_which_are_lost() {
    let (mut group, cables, _, survivor) = with_a_stale_member();
    let holder = group.roles().0;
    let emptied = 3 - holder - survivor;
    [holder, emptied].into_iter().for_each(|member| group.kill(member));
    group.start(holder).unwrap();
    group.wipe(emptied);
    cables.pass_only(move |from, to| from == emptied || to == emptied);
    group.start(emptied).unwrap();
    assert_waits(&group, emptied, "the log up to entry");
    group.kill(holder);
    cables.pass_only(move |from, _| from != holder);

    restart(&mut group, survivor);
    group.trust_disk(survivor).unwrap();
    Client::new(100).write(&group, 10);
}
