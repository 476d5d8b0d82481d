use veil_replication::{COMMAND_BYTES_MAX, Error, ProposeError, Tuning, status_of};
use veil_rpc::Role;

use crate::client::{Client, assert_waits};
use crate::disks::flip_a_bit_in_the_log;
use crate::harness::{Group, block_on, eventually};
use crate::machine::{DISK_IS_FULL, GROWING_FILE, POISON, command};

#[test]
fn groups_of_one_three_and_five_keep_their_commands_when_all_members_stop_at_once() {
    for size in [1, 3, 5] {
        let (mut group, mut client) = (Group::running(size, Tuning::default()), Client::new(100));
        client.write(&group, 500);
        client.check(&group);
        (0..size).for_each(|member| group.kill(member));
        group.start_all();
        client.check(&group);
        client.write(&group, 10);
        client.check(&group);
    }
}

#[test]
fn a_new_group_waits_for_all_of_its_members() {
    let mut group = Group::plan(3, Tuning::default());
    group.start(0).unwrap();
    group.start(1).unwrap();
    assert_waits(&group, 0, "members [2]");
    group.start_all();
    Client::new(8).write(&group, 1);
}

#[test]
fn the_largest_command_is_replicated_and_a_larger_one_is_refused() {
    let tuning = Tuning { lease: std::time::Duration::from_secs(2), ..Tuning::default() };
    let (group, mut client) = (Group::running(3, tuning), Client::new(COMMAND_BYTES_MAX));
    client.write(&group, 2);
    client.check(&group);
    let bytes = COMMAND_BYTES_MAX + 1;
    let refusal = block_on(group.replica(group.roles().0).propose(command(0, bytes)));
    assert_eq!(refusal, Err(ProposeError::TooLarge { bytes }));
}

#[test]
fn a_directory_serves_one_process_and_one_member() {
    let mut group = Group::running(3, Tuning::default());
    assert!(matches!(group.start(0), Err(Error::Locked(_))));
    group.kill(0);
    group.configs[0].member = 1;
    assert!(matches!(group.start(0), Err(Error::ForeignData(_))));
}

#[test]
fn no_member_touches_the_files_of_another_chain_or_files_whose_owner_is_unknown() {
    let (mut group, mut client) = (Group::running(1, Tuning::default()), Client::new(100));
    client.write(&group, 10);
    group.kill(0);
    let (own_dir, growing) = (group.configs[0].data_dir.clone(), group.disk(0).join("growing"));
    let before = std::fs::read(growing.join(GROWING_FILE)).unwrap();
    let assert_refused = |group: &mut Group, why: &str| {
        assert!(matches!(group.start(0), Err(Error::ForeignData(text)) if text.contains(why)));
        assert!(std::fs::read(growing.join(GROWING_FILE)).unwrap() == before);
    };
    group.name = "chain B";
    assert_refused(&mut group, "sequencer 0 of chain A");
    group.configs[0].data_dir = own_dir.with_extension("new");
    assert_refused(&mut group, "sequencer 0 of chain A");

    // As 0.3.0 left them.
    for dir in [&own_dir, &growing] {
        std::fs::remove_file(dir.join(".owner")).unwrap();
    }
    assert_refused(&mut group, "another member or cluster");
    (group.name, group.configs[0].data_dir) = ("chain A", own_dir);
    group.start_all();
    client.check(&group);
    assert!(growing.join(".owner").exists());
}

#[test]
fn only_an_admin_can_ask_for_the_status() {
    let group = Group::running(1, Tuning::default());
    let url = &group.configs[0].members[0];
    let ask = |role| block_on(status_of(url, &group.authority.identity(role)));
    assert!(eventually("a status", || ask(Role::Admin).ok()).leadership.ready);
    let refused = |status: tonic::Status| status.code() == tonic::Code::PermissionDenied;
    eventually("a refusal", || ask(Role::Prover).is_err_and(refused).then_some(()));
}

#[test]
fn members_whose_lists_differ_say_so() {
    let mut group = Group::plan(3, Tuning::default());
    group.configs[0].members.swap(1, 2);
    (0..3).for_each(|member| group.start(member).unwrap());
    let complaint =
        || group.replica(0).status().waiting_for.filter(|why| why.contains("same `members`"));
    eventually("a complaint", complaint);
    assert!(!group.replica(0).status().leadership.ready);
}

#[test]
fn a_member_of_another_group_at_a_listed_address_is_not_taken_for_one_of_this() {
    let mut group = Group::plan(3, Tuning::default());
    (0..2).for_each(|member| group.start(member).unwrap());
    group.name = "chain B";
    group.start(2).unwrap();
    let complaint =
        || group.replica(0).status().waiting_for.filter(|why| why.contains("another group"));
    eventually("a complaint", complaint);
    assert!(!group.replica(0).status().leadership.ready);
}

#[test]
fn an_even_group_is_refused() {
    assert!(matches!(Group::plan(2, Tuning::default()).start(0), Err(Error::Config(_))));
}

#[test]
fn a_lone_member_refuses_to_start_on_a_damaged_log() {
    let mut group = Group::running(1, Tuning::default());
    Client::new(100).write(&group, 100);
    group.kill(0);
    flip_a_bit_in_the_log(&group, 0);
    assert!(matches!(group.start(0), Err(Error::Damaged(_))));
}

#[test]
fn a_failed_write_stops_the_replica() {
    let group = Group::running(1, Tuning::default());
    let replica = group.replica(group.roles().0);
    assert_eq!(block_on(replica.propose(command(POISON, 8))), Err(ProposeError::Unknown));
    assert!(block_on(replica.failed()).to_string().contains("no storage space"));
    let refusal = block_on(replica.propose(command(1, 8)));
    assert_eq!(refusal, Err(ProposeError::NotLeader { leader: None }));
}

#[test]
fn a_follower_waits_for_room_when_its_disk_is_full() {
    let group = Group::running(3, Tuning::default());
    let follower = group.roles().1[0];
    std::fs::write(group.disk(follower).join(DISK_IS_FULL), "").unwrap();
    Client::new(100).write(&group, 1);
    let waits_for = eventually("it to notice", || {
        group
            .replica(follower)
            .status()
            .waiting_for
            .filter(|it| it.contains("stopped") || it.contains("room"))
    });
    assert!(waits_for.contains("room"), "the follower has stopped");
}

#[test]
fn a_snapshot_that_cannot_be_written_stops_the_replica() {
    let group = Group::running(1, Tuning { snapshot_every_bytes: 10_000, ..Tuning::default() });
    let snapshots = group.configs[0].data_dir.join("snapshots");
    std::fs::remove_dir_all(&snapshots).unwrap();
    std::fs::write(&snapshots, "not a directory").unwrap();
    Client::new(20_000).write(&group, 1);
    eventually("the replica to stop", || group.leaders().next().is_none().then_some(()));
    assert!(block_on(group.replica(0).failed()).to_string().contains("snapshots"));
}
