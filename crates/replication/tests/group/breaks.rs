//! A break is any time through which no majority kept running.

use veil_replication::Tuning;

use crate::cables::Cables;
use crate::client::Client;
use crate::disks::{Fault, backed_up, restart_with};
use crate::harness::{Group, block_on};
use crate::rejoining::stop_in_order;

/// Commits a command, as a machine does to answer a break, and returns its index.
fn answer_break(group: &Group, client: &mut Client) -> u64 {
    client.write(group, 1);
    // The applied index is shown only a moment after the command has been answered.
    group.replica(group.roles().0).status().last_index
}

fn is_unbroken_since(group: &Group, index: u64) -> bool {
    block_on(group.replica(group.roles().0).is_unbroken_since(index))
}

fn restart(group: &mut Group, members: &[usize]) {
    members.iter().for_each(|member| group.kill(*member));
    group.start_all();
}

#[test]
fn a_rolling_restart_and_a_lost_minority_are_no_break() {
    for size in [3, 5] {
        let (mut group, mut client) = (Group::running(size, Tuning::default()), Client::new(100));
        let index = answer_break(&group, &mut client);
        (0..size).for_each(|member| restart(&mut group, &[member]));
        (0..size / 2).for_each(|member| group.kill(member));
        assert!(is_unbroken_since(&group, index));
    }
}

#[test]
fn a_restart_of_a_majority_is_one_break() {
    for (size, members) in [(1, &[0][..]), (3, &[0, 1]), (3, &[0, 1, 2]), (5, &[0, 1, 2])] {
        let (mut group, mut client) = (Group::running(size, Tuning::default()), Client::new(100));
        let before = answer_break(&group, &mut client);
        restart(&mut group, members);
        assert!(!is_unbroken_since(&group, before), "{members:?} of {size}");
        let after = answer_break(&group, &mut client);
        assert!(is_unbroken_since(&group, after), "{members:?} of {size}");
    }
}

#[test]
fn a_member_that_shows_its_disk_whole_makes_no_break() {
    for size in [3, 5] {
        let (mut group, mut client) =
            (Group::plan(size, Tuning::default()).with_memos(), Client::new(100));
        group.start_all();
        let (index, majority) = (answer_break(&group, &mut client), size / 2 + 1);
        (majority..size).for_each(|member| group.kill(member));
        let reboot = |group: &mut Group, member| {
            stop_in_order(group, member);
            group.reboot(member);
        };
        for (member, stop) in [Group::kill, reboot].into_iter().enumerate() {
            stop(&mut group, member);
            group.start(member).unwrap();
            group.wait_ready(member);
            assert!(is_unbroken_since(&group, index), "member {member} of {size}");
        }
    }
}

#[test]
fn a_stop_of_all_is_a_break_unless_a_majority_has_its_memos() {
    for (size, rebooted) in [(1, 0), (1, 1), (3, 0), (3, 1), (3, 2), (3, 3), (5, 2), (5, 3)] {
        for stop in [Group::kill, stop_in_order] {
            let (mut group, mut client) =
                (Group::plan(size, Tuning::default()).with_memos(), Client::new(100));
            group.start_all();
            let index = answer_break(&group, &mut client);
            (0..size).for_each(|member| stop(&mut group, member));
            (0..rebooted).for_each(|member| group.reboot(member));
            group.start_all();
            let has_memos = size - rebooted > size / 2;
            assert_eq!(is_unbroken_since(&group, index), has_memos, "{rebooted} of {size}");
        }
    }
}

#[test]
fn a_return_of_all_to_old_copies_is_a_break_though_they_have_their_memos() {
    let mut group = Group::plan(3, Tuning::default()).with_memos();
    group.start_all();
    let index = answer_break(&group, &mut Client::new(100));
    (0..3).for_each(|member| group.kill(member));
    let (mut group, mut client) = backed_up(group);
    client.write(&group, 20);
    (0..3).for_each(|member| restart_with(Fault::OldCopy, &mut group, member));
    group.start_all();
    assert!(!is_unbroken_since(&group, index));
    restart(&mut group, &[0, 1, 2]);
    assert!(!is_unbroken_since(&group, index));
}

/// The leader never stopped and has the longest log, so nothing shows that the others went on
/// without it. Restarting either of them again does not hide the break.
#[test]
fn two_backups_beside_a_hung_leader_make_a_break() {
    restore_two_beside_a_hung_leader(Group::plan(3, Tuning::default()));
    restore_two_beside_a_hung_leader(Group::plan(3, Tuning::default()).with_memos());
}

fn restore_two_beside_a_hung_leader(mut group: Group) {
    let cables = Cables::lay(&mut group);
    let (mut group, mut client) = backed_up(group);
    let index = answer_break(&group, &mut client);
    let (hung, others) = group.roles();
    assert!(is_unbroken_since(&group, index));

    cables.pass_only(move |from, to| from != hung && to != hung);
    let stranded = client.send(&group, hung);
    assert!(client.settle(stranded).is_err());
    client.write(&group, 20);
    others.iter().for_each(|member| restart_with(Fault::OldCopy, &mut group, *member));
    cables.heal();
    group.start_all();
    assert!(!is_unbroken_since(&group, index));

    restart(&mut group, &[others[0]]);
    assert!(!is_unbroken_since(&group, index));
}
