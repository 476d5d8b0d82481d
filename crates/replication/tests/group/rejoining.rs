use std::fs;

use veil_replication::Tuning;

use crate::cables::Cables;
use crate::client::{Client, assert_waits};
use crate::disks::{Fault, backed_up, copy_tree, restart_with};
use crate::harness::{Group, block_on, eventually};
use crate::machine::{REBUILD, command};

/// The member must be refilled, and then be good for a majority without the first leader.
fn rejoins_under_a_live_leader(fault: Fault) {
    let (mut group, mut client) = backed_up(Group::plan(3, Tuning::default()));
    client.write(&group, 50);
    client.check(&group);
    let (leader, followers) = group.roles();
    restart_with(fault, &mut group, followers[0]);
    group.wait_ready(followers[0]);
    group.kill(leader);
    client.write(&group, 10);
    client.check(&group);
}

/// A group of three, and its member that is cut off and has missed 50 acknowledged commands.
pub fn with_a_stale_member() -> (Group, Cables, Client, usize) {
    let mut group = Group::plan(3, Tuning::default());
    let cables = Cables::lay(&mut group);
    let (group, mut client) = backed_up(group);
    let stale = group.roles().1[0];
    cables.pass_only(move |from, to| from != stale && to != stale);
    client.write(&group, 50);
    (group, cables, client, stale)
}

/// Only the leader and the forgetful member hold 50 acknowledged commands, and the third member
/// never stopped. Plain Raft would let the forgetful one elect the third.
fn waits_while_the_leader_is_down(fault: Fault) {
    let (mut group, cables, client, stale) = with_a_stale_member();
    let leader = group.roles().0;
    let forgetful = 3 - leader - stale;

    group.kill(leader);
    restart_with(fault, &mut group, forgetful);
    // What the dead leader had sent stays in the cut cable.
    cables.pass_only(move |from, _| from != leader);
    assert_waits(&group, forgetful, &format!("members [{leader}]"));
    cables.heal();
    group.start_all();
    client.check(&group);
}

#[test]
fn a_wiped_member_rejoins() {
    rejoins_under_a_live_leader(Fault::Wiped);
}

#[test]
fn a_member_on_an_old_disk_rejoins() {
    rejoins_under_a_live_leader(Fault::OldCopy);
}

#[test]
fn a_member_with_a_flipped_bit_rejoins() {
    rejoins_under_a_live_leader(Fault::FlippedBit);
}

#[test]
fn a_wiped_member_waits_while_the_leader_is_down() {
    waits_while_the_leader_is_down(Fault::Wiped);
}

#[test]
fn a_member_on_an_old_disk_waits_while_the_leader_is_down() {
    waits_while_the_leader_is_down(Fault::OldCopy);
}

#[test]
fn a_member_with_a_flipped_bit_waits_while_the_leader_is_down() {
    waits_while_the_leader_is_down(Fault::FlippedBit);
}

#[test]
fn a_member_that_has_learnt_of_entries_elects_nobody_who_lacks_them() {
    let (mut group, cables, client, stale) = with_a_stale_member();
    let holder = group.roles().0;
    let forgetful = 3 - holder - stale;

    // The holder can answer a survey, but never finishes its own, so it sends nothing.
    group.kill(holder);
    group.kill(forgetful);
    group.start(holder).unwrap();
    group.wipe(forgetful);
    cables.pass_only(move |from, to| from == forgetful || to == forgetful);
    group.start(forgetful).unwrap();
    assert_waits(&group, forgetful, "the log up to entry");
    cables.heal();
    group.start_all();
    client.check(&group);
}

#[test]
fn a_member_that_forgot_its_vote_does_not_follow_the_deposed_leader() {
    let mut group = Group::plan(3, Tuning::default());
    let cables = Cables::lay(&mut group);
    let (mut group, mut client) = backed_up(group);
    let (deposed, others) = group.roles();
    let (forgetful, holder) = (others[0], others[1]);
    cables.pass_only(move |from, to| from != deposed && to != deposed);
    let stranded = client.send(&group, deposed);
    assert!(client.settle(stranded).is_err());
    client.write(&group, 20);

    // The deposed leader's is the only log on offer, and one more member would commit it.
    group.kill(holder);
    restart_with(Fault::Wiped, &mut group, forgetful);
    cables.pass_only(move |from, to| from == forgetful || to == forgetful);
    group.start(holder).unwrap();
    assert_waits(&group, forgetful, "the log up to entry");
    cables.heal();
    client.check(&group);
}

pub fn stop_in_order(group: &mut Group, member: usize) {
    block_on(group.replica(member).shutdown());
    group.kill(member);
}

#[test]
fn two_of_three_restart_in_order_in_turn_while_the_third_is_down() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    group.kill(2);
    for member in [0, 1, 1, 0] {
        client.write(&group, 10);
        stop_in_order(&mut group, member);
        group.start(member).unwrap();
        group.wait_ready(member);
    }
    client.check(&group);
}

#[test]
fn a_copy_from_an_orderly_stop_is_not_believed_once_the_member_has_run_again() {
    let mut group = Group::plan(3, Tuning::default());
    let cables = Cables::lay(&mut group);
    group.start_all();
    let (mut client, [stale, forgetful, holder]) = (Client::new(100), [0, 1, 2]);
    client.write(&group, 10);
    // So the member that will miss the commands is the witness.
    group.kill(holder);
    stop_in_order(&mut group, forgetful);
    let (disk, copy) = (group.disk(forgetful), group.disk(forgetful).with_extension("copy"));
    copy_tree(&disk, &copy);
    group.start_all();
    cables.pass_only(move |from, to| from != stale && to != stale);
    client.write(&group, 50);

    group.kill(holder);
    group.kill(forgetful);
    group.wipe(forgetful);
    fs::rename(copy, disk).unwrap();
    cables.pass_only(move |from, _| from != holder);
    group.start(forgetful).unwrap();
    assert_waits(&group, forgetful, "members [2]");
    cables.heal();
    group.start_all();
    client.check(&group);
}

#[test]
fn a_whole_group_restarts_with_the_leader_on_an_old_disk() {
    let (mut group, mut client) = backed_up(Group::plan(3, Tuning::default()));
    client.write(&group, 50);
    let (leader, followers) = group.roles();
    followers.iter().for_each(|&member| group.kill(member));
    restart_with(Fault::OldCopy, &mut group, leader);
    group.start_all();
    client.check(&group);
}

#[test]
fn two_of_five_disks_can_be_lost_at_once() {
    let (mut group, mut client) = backed_up(Group::plan(5, Tuning::default()));
    client.write(&group, 50);
    let (leader, followers) = group.roles();
    restart_with(Fault::OldCopy, &mut group, leader);
    restart_with(Fault::Wiped, &mut group, followers[0]);
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn a_member_of_five_rejoins_while_another_is_down() {
    let (mut group, mut client) = backed_up(Group::plan(5, Tuning::default()));
    client.write(&group, 50);
    let (leader, followers) = group.roles();
    group.kill(leader);
    restart_with(Fault::Wiped, &mut group, followers[0]);
    group.wait_ready(followers[0]);
    group.kill(followers[1]);
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn two_wiped_members_of_three_wait_until_the_operator_vouches_for_the_third() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    client.write(&group, 50);
    client.check(&group);
    group.kill(1);
    restart_with(Fault::Wiped, &mut group, 0);
    group.wipe(1);
    group.start(1).unwrap();
    assert_waits(&group, 0, "veil cluster trust-disk");
    assert!(group.trust_disk(0).unwrap_err().message().contains("its disk is empty"));
    assert!(group.trust_disk(2).unwrap_err().message().contains("restart it"));

    group.kill(2);
    group.start_trusted(2);
    group.start_all();
    client.check(&group);
}

#[test]
fn a_disk_that_was_given_up_for_a_vouched_one_undoes_nothing_when_it_returns() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    client.write(&group, 10);
    client.check(&group);
    let (vouched, others) = group.roles();
    group.kill(vouched);
    let given_up = group.replica(group.roles().0).clone();
    for number in 0..200 {
        let _ = block_on(given_up.propose(command(1_000_000 + number, 8)));
    }
    drop(given_up);
    group.replica(others[0]).request_snapshot();
    eventually("a snapshot", || {
        (group.replica(others[0]).status().snapshot_index > 0).then_some(())
    });
    let old_disk = group.disk(others[0]).with_extension("old");
    others.iter().for_each(|&member| group.kill(member));
    fs::rename(group.disk(others[0]), &old_disk).unwrap();
    group.wipe(others[1]);
    group.start_trusted(vouched);
    group.start_all();
    client.write(&group, 10);

    group.kill(others[0]);
    group.wipe(others[0]);
    fs::rename(old_disk, group.disk(others[0])).unwrap();
    group.start_all();
    client.write(&group, 10);
    client.check(&group);
    assert!(group.members.iter().flatten().all(|it| !it.numbers.lock().contains(&1_000_000)));
}

/// The stale member was trusted at its last start, and has the old setting too. It now starts beside
/// an emptied member, before the only one that holds the latest commands.
#[test]
fn a_member_that_was_cut_off_while_an_older_disk_was_trusted_gives_up_its_state() {
    let with_snapshots =
        Tuning { snapshot_every_bytes: 20_000, log_bytes_max: 1, ..Tuning::default() };
    for (tuning, later) in
        [(Tuning::default(), 5), (Tuning::default(), 500), (with_snapshots, 5000)]
    {
        let mut group = Group::plan(3, tuning);
        let (cables, mut client) = (Cables::lay(&mut group), Client::new(100));
        let [stale, emptied, absent] = [0, 1, 2];
        group.start_all();
        client.write(&group, 10);
        client.check(&group);
        group.kill(stale);
        for number in 1_000_000..1_000_050 {
            let propose = || block_on(group.replica(group.roles().0).propose(command(number, 100)));
            eventually("a command that will be given up", || propose().ok());
        }
        eventually("a read", || block_on(group.replica(absent).read_barrier()).ok());
        cables.pass_only(move |from, to| from != absent && to != absent);
        restart_with(Fault::Wiped, &mut group, emptied);
        group.start_trusted(stale);
        client.write(&group, later);

        cables.heal();
        let error = eventually("it to stop", || {
            futures::FutureExt::now_or_never(group.replica(absent).failed())
        });
        assert!(matches!(error, veil_replication::Error::GivenUp), "{error}");
        group.kill(absent);
        group.start_all();
        client.check(&group);
    }
}

#[test]
fn trust_in_a_disk_ends_with_the_start_that_it_was_given_to() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    let [stale, holder, emptied] = [0, 1, 2];
    (0..3).for_each(|member| group.kill(member));
    group.configs[stale].former_trust_disk = true;
    group.start_trusted(stale);
    assert!(group.replica(stale).status().is_disk_trusted);
    let (disk, copy) = (group.disk(stale), group.disk(stale).with_extension("copy"));
    copy_tree(&disk, &copy);
    group.start_all();
    eventually("the trust to end", || {
        (!group.replica(stale).status().is_disk_trusted).then_some(())
    });

    for is_restored in [false, true] {
        group.kill(stale);
        client.write(&group, 50);
        group.kill(holder);
        restart_with(Fault::Wiped, &mut group, emptied);
        if is_restored {
            group.wipe(stale);
            copy_tree(&copy, &disk);
        }
        group.start(stale).unwrap();
        assert_waits(&group, stale, "members [1]");
        group.start_all();
        client.check(&group);
    }
}

#[test]
fn a_damaged_log_is_kept_until_the_others_can_replace_it() {
    let mut group = Group::running(3, Tuning::default());
    Client::new(100).write(&group, 50);
    let (leader, followers) = group.roles();
    followers.iter().for_each(|&member| group.kill(member));
    restart_with(Fault::FlippedBit, &mut group, leader);
    let waits =
        || group.replica(leader).status().waiting_for.filter(|why| why.contains("start them"));
    eventually("the damaged member to wait", waits);
    let chunks = fs::read_dir(group.configs[leader].data_dir.join("log/chunks")).unwrap();
    assert!(chunks.map(|entry| entry.unwrap().metadata().unwrap().len()).sum::<u64>() > 5000);
}

#[test]
fn a_group_that_loses_power_when_only_one_member_has_begun_an_era_goes_on() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    client.write(&group, 10);
    eventually("the command", || {
        block_on(group.replica(group.roles().0).propose(command(REBUILD, 100))).ok()
    });
    let eras = Vec::from_iter(group.configs.iter().map(|it| it.data_dir.join("era")));
    eventually("the era", || eras.iter().all(|it| it.exists()).then_some(()));
    (0..3).for_each(|member| group.kill(member));
    eras[1..].iter().for_each(|it| fs::remove_file(it).unwrap());
    group.start_all();
    assert!(group.members.iter().flatten().all(|it| it.numbers.lock().contains(&REBUILD)));
}

/// A known limit, see journal/bugs/known-4-most-disks-lost.md.
#[test]
#[should_panic(expected = "lost a command")]
fn commands_outlast_the_loss_of_both_disks_that_hold_them() {
    let (mut group, cables, client, stale) = with_a_stale_member();
    (0..3).for_each(|member| group.kill(member));
    (0..3).filter(|member| *member != stale).for_each(|member| group.wipe(member));
    cables.heal();
    group.start_trusted(stale);
    group.start_all();
    client.check(&group);
}

#[test]
fn a_member_counts_as_unbroken_only_once_it_has_the_log_of_one_that_is() {
    let (mut group, cables, _, stale) = with_a_stale_member();
    let holder = group.roles().0;
    let forgetful = 3 - holder - stale;
    block_on(group.replica(stale).mark_unbroken());
    group.kill(holder);
    group.kill(forgetful);
    group.start(holder).unwrap();
    group.wipe(forgetful);
    cables.pass_only(move |from, to| from == forgetful || to == forgetful);
    group.start(forgetful).unwrap();
    assert_waits(&group, forgetful, "the log up to entry");
    assert!(!group.replica(forgetful).is_unbroken());
    cables.heal();
    group.start_all();
    assert!(group.replica(forgetful).is_unbroken());
}
