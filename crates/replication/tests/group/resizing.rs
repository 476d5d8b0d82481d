//! Groups that grow and shrink while they take commands.

use std::fs;

use veil_replication::{Error, Tuning};
use veil_rpc::{Directory, Role, Stage};

use crate::client::{Client, assert_waits};
use crate::disks::copy_tree;
use crate::harness::{Group, block_on, eventually};

/// Asks whoever leads to remove `members`, once.
fn ask_to_remove(group: &Group, members: &[usize]) -> Result<bool, tonic::Status> {
    let mut roster = group.configs.last().unwrap().roster();
    members.iter().for_each(|member| roster[*member].set_stage(Stage::Left));
    let url = group.authority.url(Role::Sequencer, group.addresses[group.roles().0]);
    block_on(veil_replication::remove_members(
        &url,
        &group.authority.identity(Role::Admin),
        &roster,
    ))
}

fn remove(group: &mut Group, client: &mut Client, members: &[usize]) {
    eventually("the removal", || {
        client.write(group, 5);
        ask_to_remove(group, members).ok().filter(|is_done| *is_done)
    });
    for member in Vec::from_iter(group.up().filter(|member| members.contains(member))) {
        assert!(matches!(block_on(group.replica(member).failed()), Error::Removed));
        group.kill(member);
    }
}

fn await_voters(group: &Group, client: &mut Client, count: usize) {
    eventually("the new members to vote", || {
        client.write(group, 5);
        group.up().all(|member| group.replica(member).status().voters == Some(count)).then_some(())
    });
}

fn grow(group: &mut Group, client: &mut Client, count: usize) {
    for member in group.add_seats(count) {
        group.start(member).unwrap();
    }
    await_voters(group, client, group.up().count());
}

fn running(size: usize, tuning: Tuning) -> (Group, Client) {
    let (mut group, mut client) = (Group::plan(size, tuning).with_memos(), Client::new(100));
    group.start_all();
    client.write(&group, 200);
    (group, client)
}

#[test]
fn a_group_grows_from_one_to_five_in_one_epoch_and_shrinks_to_a_newcomer() {
    let with_snapshots = Tuning { snapshot_every_bytes: 20_000, ..Tuning::default() };
    for tuning in [Tuning::default(), with_snapshots] {
        // With a long lease, only the changes could end the epoch.
        let lease = std::time::Duration::from_secs(2);
        let (mut group, mut client) = running(1, Tuning { lease, ..tuning });
        let epoch = group.replica(0).leadership().borrow().leading;
        grow(&mut group, &mut client, 2);
        grow(&mut group, &mut client, 2);
        assert_eq!(group.replica(0).leadership().borrow().leading, epoch);
        client.check(&group);

        remove(&mut group, &mut client, &[0, 1]);
        remove(&mut group, &mut client, &[2, 3]);
        group.kill(4);
        group.reboot(4);
        group.start(4).unwrap();
        client.write(&group, 10);
        client.check(&group);
    }
}

#[test]
fn a_public_client_counts_a_new_member_only_once_it_votes() {
    let (mut group, mut client) = running(1, Tuning::default());
    group.add_seats(2);
    group.start(1).unwrap();
    let all = group.configs[2].members.clone();
    let wallet = block_on(async { Directory::follow(&all, None).unwrap() });
    let calls = |count: usize| (*wallet.urls().borrow() == all[..count]).then_some(());
    eventually("the client to keep to the founder", || calls(1));
    group.start(2).unwrap();
    await_voters(&group, &mut client, 3);
    eventually("the client to call all three", || calls(3));
}

#[test]
fn five_lose_two_restart_a_third_and_go_on_as_three() {
    let (mut group, mut client) = running(3, Tuning::default());
    grow(&mut group, &mut client, 2);
    [0, 1, 3].into_iter().for_each(|member| group.kill(member));
    group.start(3).unwrap();
    group.wait_ready(3);
    let refusal = eventually("a refusal", || {
        let refusal = ask_to_remove(&group, &[2]).unwrap_err();
        (refusal.code() == tonic::Code::FailedPrecondition).then_some(refusal)
    });
    assert!(refusal.message().contains("of the 4 voters"), "{refusal}");

    remove(&mut group, &mut client, &[0, 1]);
    group.kill(2);
    client.write(&group, 10);
    client.check(&group);
    group.start(0).unwrap();
    assert!(matches!(block_on(group.replica(0).failed()), Error::Removed));
}

#[test]
fn the_last_voter_can_leave_to_a_newcomer_that_lacks_only_its_vote() {
    let (mut group, mut client) = running(1, Tuning::default());
    group.add_seats(2);
    group.start(1).unwrap();
    group.wait_ready(1);
    let refusal = eventually("a refusal", || {
        ask_to_remove(&group, &[0]).err().filter(|it| it.code() == tonic::Code::FailedPrecondition)
    });
    assert!(refusal.message().contains("no majority"), "{refusal}");

    remove(&mut group, &mut client, &[0, 2]);
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn a_change_is_finished_whichever_leaders_die_during_it() {
    let (mut group, mut client) = running(3, Tuning::default());
    let kill_leaders = |group: &mut Group, client: &mut Client| {
        for round in 0..5 {
            std::thread::sleep(std::time::Duration::from_millis(120 * round));
            let (leader, _) = group.roles();
            group.kill(leader);
            group.start(leader).unwrap();
            client.write(group, 5);
        }
    };
    group.add_seats(2).for_each(|member| group.start(member).unwrap());
    kill_leaders(&mut group, &mut client);
    await_voters(&group, &mut client, 5);
    eventually("the order to be taken", || ask_to_remove(&group, &[0, 1]).ok());
    kill_leaders(&mut group, &mut client);
    remove(&mut group, &mut client, &[0, 1]);
    await_voters(&group, &mut client, 3);
    client.check(&group);
}

#[test]
fn a_founder_on_an_empty_disk_or_one_from_when_it_was_alone_waits_for_the_newcomers() {
    for has_copy in [false, true] {
        let mut group = Group::plan(1, Tuning::default());
        let (disk, copy) = (group.disk(0), group.disk(0).with_extension("copy"));
        group.configs[0].roster_copy = Some(disk.with_extension("roster"));
        group.start_all();
        let mut client = Client::new(100);
        client.write(&group, 10);
        group.kill(0);
        copy_tree(&disk, &copy);
        group.start_all();
        grow(&mut group, &mut client, 2);

        (0..3).for_each(|member| group.kill(member));
        group.wipe(0);
        if has_copy {
            fs::rename(copy, disk).unwrap();
        }
        group.start(0).unwrap();
        assert_waits(&group, 0, "members [1, 2]");
        group.start_all();
        client.write(&group, 10);
        client.check(&group);
    }
}

/// The founder of a group that has grown to three is put back to when it was alone. All are down.
fn put_back_the_founders_whole_folder() -> (Group, Client) {
    let (mut group, mut client) = running(1, Tuning::default());
    let copy = group.disk(0).with_extension("copy");
    group.kill(0);
    copy_tree(&group.disk(0), &copy);
    group.start_all();
    grow(&mut group, &mut client, 2);

    (0..3).for_each(|member| group.kill(member));
    group.wipe(0);
    fs::rename(copy, group.disk(0)).unwrap();
    (group, client)
}

#[test]
fn a_founder_whose_whole_folder_is_from_when_it_was_alone_waits_for_the_newcomers() {
    let (mut group, mut client) = put_back_the_founders_whole_folder();
    for _ in 0..2 {
        group.start(0).unwrap();
        assert_waits(&group, 0, "a call from members [1, 2]");
        group.kill(0);
    }
    group.start_all();
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn the_operator_can_give_up_the_members_that_an_old_folder_does_not_name() {
    let (mut group, _) = put_back_the_founders_whole_folder();
    group.start_trusted(0);
    group.wait_ready(0);
    group.kill(0);
    group.start_all();
    Client::new(100).write(&group, 10);
}

#[test]
fn a_trusted_backup_from_before_a_removal_goes_on_without_those_that_have_left() {
    let (mut group, mut client) = running(3, Tuning::default());
    let (disk, copy) = (group.disk(0), group.disk(0).with_extension("copy"));
    client.check(&group);
    group.kill(0);
    copy_tree(&disk, &copy);
    group.configs[0].roster_copy = Some(disk.with_extension("roster"));
    group.start_all();
    eventually("the removal", || ask_to_remove(&group, &[1, 2]).ok().filter(|is_done| *is_done));

    (0..3).for_each(|member| group.kill(member));
    group.wipe(0);
    fs::rename(copy, disk).unwrap();
    group.start(0).unwrap();
    assert_waits(&group, 0, "veil cluster trust-disk");
    group.trust_disk(0).unwrap();
    client.write(&group, 10);
    client.check(&group);
}

/// Restarts the founder as if its disk were not mounted, and returns where that disk is.
fn start_founder_unmounted(group: &mut Group) -> std::path::PathBuf {
    let (roster, aside) = (group.configs[2].roster(), group.disk(0).with_extension("aside"));
    group.configs[0].set_roster(&roster).unwrap();
    group.kill(0);
    fs::rename(group.disk(0), &aside).unwrap();
    group.start(0).unwrap();
    aside
}

#[test]
fn newcomers_that_still_copy_found_no_group_with_an_empty_founder_even_after_a_restart() {
    let slow =
        Tuning { snapshot_every_bytes: 20_000, transfer_bytes_per_s: 100, ..Tuning::default() };
    let (mut group, mut client) = running(1, slow);
    eventually("the log to be cut", || {
        client.write(&group, 50);
        let first = "log/chunks/r-00_000_000_000_000_000_000.wal";
        (!group.configs[0].data_dir.join(first).exists()).then_some(())
    });
    for member in group.add_seats(2) {
        group.start(member).unwrap();
        let reason = || group.replica(member).status().waiting_for;
        eventually("a floor", || reason().filter(|it| it.contains("the log up to entry")));
    }
    let aside = start_founder_unmounted(&mut group);
    assert_waits(&group, 0, "a majority, which is gone");
    (0..3).for_each(|member| group.kill(member));
    (0..3).for_each(|member| group.start(member).unwrap());
    assert_waits(&group, 0, "a majority, which is gone");

    group.kill(0);
    group.wipe(0);
    fs::rename(aside, group.disk(0)).unwrap();
    group.configs[0].tuning = Tuning::default();
    group.start_all();
    client.check(&group);
}

#[test]
fn only_the_operator_founds_a_group_again() {
    assert_is_founded_once(3, 0);
}

#[test]
fn only_the_operator_founds_a_group_again_even_if_one_member_has_lost_its_mark() {
    assert_is_founded_once(2, 0);
}

#[test]
fn one_mark_holds_back_the_whole_group() {
    assert_is_founded_once(1, 2);
}

/// A group of three, whose first members leave marks.
fn with_marks(marked: usize, tuning: Tuning) -> Group {
    let mut group = Group::plan(3, tuning);
    for member in 0..marked {
        group.configs[member].founded_mark = Some(group.disk(member).with_extension("founded"));
    }
    group
}

#[test]
fn marks_are_left_before_the_first_election_and_do_not_hold_up_a_first_start_that_was_cut_short() {
    let lease = std::time::Duration::from_secs(60);
    let mut group = with_marks(3, Tuning { lease, ..Tuning::default() });
    (0..3).for_each(|member| group.start(member).unwrap());
    for mark in group.configs.iter().flat_map(|config| &config.founded_mark) {
        eventually("the mark", || mark.exists().then_some(()));
    }
    assert!((0..3).all(|member| group.replica(member).status().last_index == 0));
    (0..3).for_each(|member| group.kill(member));
    group.configs.iter_mut().for_each(|config| config.tuning = Tuning::default());
    group.start_all();
}

fn assert_is_founded_once(marked: usize, trusted: usize) {
    let mut group = with_marks(marked, Tuning::default());
    group.start_all();
    (0..3).for_each(|member| group.kill(member));
    (0..3).for_each(|member| group.wipe(member));
    (0..3).for_each(|member| group.start(member).unwrap());
    (0..marked).for_each(|member| assert_waits(&group, member, "every member is empty"));
    group.trust_disk(trusted).unwrap();
    group.start_all();
    let mut client = Client::new(100);
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn only_the_operator_founds_a_group_of_empty_members_of_which_some_were_added() {
    let (mut group, _) = running(1, Tuning::default());
    let newcomers = group.add_seats(2);
    start_founder_unmounted(&mut group);
    group.trust_disk(0).unwrap_err();
    newcomers.for_each(|member| group.start(member).unwrap());
    assert_waits(&group, 0, "every member is empty");
    group.trust_disk(0).unwrap();
    let mut client = Client::new(100);
    await_voters(&group, &mut client, 3);
    client.check(&group);
}

#[test]
fn a_lone_voter_takes_the_entries_that_only_a_newcomer_has() {
    let (mut group, mut client) = running(1, Tuning::default());
    let copy = group.disk(0).with_extension("copy");
    group.add_seats(2);
    group.start(1).unwrap();
    group.wait_ready(1);
    group.kill(0);
    copy_tree(&group.disk(0), &copy);
    group.start(0).unwrap();
    client.write(&group, 5000);
    client.check(&group);

    group.kill(0);
    group.wipe(0);
    fs::rename(copy, group.disk(0)).unwrap();
    group.reboot(0);
    group.start_all();
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn a_founder_that_is_set_up_afresh_from_its_first_settings_founds_no_second_group() {
    for newcomers in [1, 2] {
        let (mut group, mut client) = running(1, Tuning::default());
        group.add_seats(2);
        (1..=newcomers).for_each(|member| group.start(member).unwrap());
        (1..=newcomers).for_each(|member| group.wait_ready(member));
        await_voters(&group, &mut client, 2 * newcomers - 1);
        client.check(&group);

        group.kill(0);
        group.wipe(0);
        group.reboot(0);
        group.configs[0].roster_copy = Some(group.disk(0).with_extension("known-members"));
        group.start(0).unwrap();
        if newcomers == 1 {
            assert_waits(&group, 0, "an answer from members [2]");
        } else {
            group.wait_ready(0);
            client.check(&group);
        }
    }
}
