//! Members whose machines keep their memory while their processes restart.

use std::fs;

use futures::future::join_all;
use veil_replication::Tuning;

use crate::cables::Cables;
use crate::client::{Client, assert_waits};
use crate::disks::{Fault, backed_up, copy_tree, restart_with};
use crate::harness::{Group, block_on};
use crate::rejoining::stop_in_order;

const STOPS: [fn(&mut Group, usize); 2] = [Group::kill, stop_in_order];

fn running(size: usize) -> (Group, Client) {
    let (mut group, mut client) =
        (Group::plan(size, Tuning::default()).with_memos(), Client::new(100));
    group.start_all();
    client.write(&group, 10);
    (group, client)
}

#[test]
fn each_member_of_a_bare_majority_can_crash_or_stop_and_go_on() {
    for size in [3, 5] {
        let (mut group, mut client) = running(size);
        let majority = size / 2 + 1;
        (majority..size).for_each(|member| group.kill(member));
        for stop in STOPS {
            for member in 0..majority {
                stop(&mut group, member);
                group.start(member).unwrap();
                group.wait_ready(member);
                client.write(&group, 10);
            }
        }
        group.start_all();
        client.check(&group);
    }
}

#[test]
fn two_of_three_stop_in_order_and_reboot_in_turn_just_after_the_third_has_died() {
    let (mut group, mut client) = running(3);
    group.kill(2);
    for member in [0, 1, 1, 0] {
        stop_in_order(&mut group, member);
        group.reboot(member);
        group.start(member).unwrap();
        group.wait_ready(member);
        client.write(&group, 10);
    }
    client.check(&group);
}

#[test]
fn three_of_five_stop_in_order_and_reboot_in_turn_after_the_others_have_died_or_stopped() {
    STOPS.into_iter().for_each(reboot_three_of_five_in_turn);
}

fn reboot_three_of_five_in_turn(stop_other: fn(&mut Group, usize)) {
    let (mut group, mut client) = running(5);
    [3, 4].into_iter().for_each(|member| stop_other(&mut group, member));
    for member in 0..3 {
        stop_in_order(&mut group, member);
        group.reboot(member);
        group.start(member).unwrap();
        group.wait_ready(member);
        client.write(&group, 10);
    }
    client.check(&group);
}

#[test]
fn any_two_of_three_go_on_after_all_have_stopped_in_order_at_once() {
    let (mut group, mut client) = running(3);
    for missing in 0..3 {
        block_on(join_all((0..3).map(|member| group.replica(member).shutdown())));
        (0..3).for_each(|member| group.kill(member));
        (0..3).filter(|member| *member != missing).for_each(|member| group.start(member).unwrap());
        client.write(&group, 10);
        group.start_all();
    }
    client.check(&group);
}

/// Stops every member in turn, and has all but the `missing` go on.
fn go_on_after_a_full_stop(size: usize, stop: fn(&mut Group, usize), missing: &[usize]) {
    let (mut group, mut client) = running(size);
    (0..size).for_each(|member| stop(&mut group, member));
    for member in (0..size).filter(|member| !missing.contains(member)) {
        group.start(member).unwrap();
    }
    client.write(&group, 10);
    group.start_all();
    client.check(&group);
}

#[test]
fn any_majority_goes_on_after_a_crash_of_the_whole_group() {
    for (size, missing) in [(3, &[0][..]), (3, &[1]), (3, &[2]), (5, &[4]), (5, &[0, 2])] {
        go_on_after_a_full_stop(size, Group::kill, missing);
    }
}

#[test]
fn a_majority_that_lacks_no_witness_goes_on_after_an_orderly_stop_of_the_whole_group() {
    for (size, missing) in [(3, &[0][..]), (3, &[1]), (5, &[4]), (5, &[0, 2]), (5, &[2, 4])] {
        go_on_after_a_full_stop(size, stop_in_order, missing);
    }
}

#[test]
fn a_member_that_stopped_in_order_resumes_with_either_of_those_that_saw_it_stop() {
    let (mut group, mut client) = running(3);
    for crashed in [1, 2, 2, 1] {
        stop_in_order(&mut group, 0);
        group.kill(crashed);
        group.start(0).unwrap();
        client.write(&group, 10);
        group.start_all();
    }
    client.check(&group);
}

#[test]
fn trust_that_no_majority_has_acted_on_ends_with_the_process() {
    let (mut group, mut client) = running(3);
    (0..3).for_each(|member| group.kill(member));
    group.start_trusted(0);
    group.kill(0);
    group.start_all();
    client.write(&group, 10);
    assert_eq!([0, 1, 2].map(|member| group.replica(member).reign()), [0; 3]);
}

#[test]
fn memos_show_that_a_whole_group_has_gone_back_but_not_that_one_member_has() {
    let (mut group, mut client) = backed_up(Group::plan(3, Tuning::default()).with_memos());
    for (restored, has_gone_back) in [(1, false), (3, true)] {
        client.write(&group, 10);
        client.check(&group);
        (0..3).for_each(|member| group.kill(member));
        (0..restored).for_each(|member| restart_with(Fault::OldCopy, &mut group, member));
        group.start_all();
        assert_eq!([0, 1, 2].map(|it| group.replica(it).has_gone_back()), [has_gone_back; 3]);
    }
}

#[test]
fn one_memo_shows_a_loss_to_all_and_they_know_of_it_until_it_is_dealt_with() {
    let (mut group, mut client) = backed_up(Group::plan(3, Tuning::default()).with_memos());
    client.write(&group, 10);
    client.check(&group);
    (0..3).for_each(|member| group.kill(member));
    (0..2).for_each(|member| group.reboot(member));
    (0..3).for_each(|member| restart_with(Fault::OldCopy, &mut group, member));
    group.start_all();
    // A member that joins only when the log has hidden the gap must hear of it from the others.
    client.write(&group, 30);
    group.kill(0);
    group.reboot(0);
    restart_with(Fault::OldCopy, &mut group, 0);
    for (has_gone_back, is_dealt_with) in [(true, false), (true, true), (false, true)] {
        group.start_all();
        client.write(&group, 30);
        for member in 0..3 {
            assert_eq!(group.replica(member).has_gone_back(), has_gone_back);
            if is_dealt_with {
                block_on(group.replica(member).mark_unbroken());
            }
        }
        (0..3).for_each(|member| group.kill(member));
        (0..3).for_each(|member| group.reboot(member));
    }
}

/// For all that the others know, the witness still runs, and would speak for a copy of that disk.
#[test]
fn a_member_that_stopped_in_order_resumes_only_with_its_witness() {
    let (mut group, mut client) = running(3);
    (0..3).for_each(|member| stop_in_order(&mut group, member));
    group.start(0).unwrap();
    group.start(1).unwrap();
    assert_waits(&group, 1, "members [2]");
    group.start_all();
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn the_first_three_of_five_that_stopped_one_by_one_need_either_of_the_last_two() {
    for witness in [3, 4] {
        let (mut group, mut client) = running(5);
        (0..5).for_each(|member| stop_in_order(&mut group, member));
        (0..3).for_each(|member| group.start(member).unwrap());
        assert_waits(&group, 2, "members [3, 4]");
        group.start(witness).unwrap();
        group.wait_ready(2);
        client.write(&group, 10);
        client.check(&group);
    }
}

#[test]
fn a_member_that_has_rebooted_waits_for_the_third_until_the_operator_trusts_its_disk() {
    let (mut group, mut client) = running(3);
    group.kill(2);
    client.write(&group, 10);
    group.kill(1);
    group.reboot(1);
    group.start(1).unwrap();
    assert_waits(&group, 1, "veil cluster trust-disk");
    group.trust_disk(1).unwrap();
    client.write(&group, 10);
    group.start_all();
    client.check(&group);
}

/// Member 1 is copied, and `meanwhile` starts it again. Only it and member 2 then get 50 commands. It
/// comes back on the copy, with the memory that `memory` leaves it, while member 2 is down.
fn an_old_copy_waits(meanwhile: fn(&mut Group), memory: fn(&mut Group)) {
    let mut group = Group::plan(3, Tuning::default()).with_memos();
    let (cables, mut client) = (Cables::lay(&mut group), Client::new(100));
    let [stale, forgetful, holder] = [0, 1, 2];
    group.start_all();
    client.write(&group, 10);
    group.kill(forgetful);
    let (disk, copy) = (group.disk(forgetful), group.disk(forgetful).with_extension("copy"));
    copy_tree(&disk, &copy);
    meanwhile(&mut group);
    cables.pass_only(move |from, to| from != stale && to != stale);
    client.write(&group, 50);

    group.kill(holder);
    group.kill(forgetful);
    group.wipe(forgetful);
    fs::rename(copy, disk).unwrap();
    memory(&mut group);
    cables.pass_only(move |from, _| from != holder);
    group.start(forgetful).unwrap();
    assert_waits(&group, forgetful, "members [2]");
    cables.heal();
    group.start_all();
    client.check(&group);
}

#[test]
fn a_memo_does_not_vouch_for_an_old_copy_of_the_disk() {
    an_old_copy_waits(Group::start_all, |_| ());
}

#[test]
fn a_memo_does_not_count_once_the_member_has_run_on_another_machine() {
    let move_away = |group: &mut Group| {
        let elsewhere = group.disk(1).with_extension("elsewhere");
        fs::create_dir(&elsewhere).unwrap();
        group.configs[1].memo_dir = Some(elsewhere);
        group.start_all();
    };
    let move_back = |group: &mut Group| {
        group.configs[1].memo_dir = Some(group.disk(1).with_extension("memory"));
    };
    an_old_copy_waits(move_away, move_back);
}
