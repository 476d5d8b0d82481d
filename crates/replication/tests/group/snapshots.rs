use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use veil_replication::{ImageSource, Need, Tuning};
use veil_rpc::Role;

use crate::client::{Client, assert_waits};
use crate::disks::{flip_a_bit, flip_a_bit_in_the_log};
use crate::hanging::hang;
use crate::harness::{Group, block_on, eventually};
use crate::machine::GROWING_FILE;

const MIB: u64 = 1 << 20;

/// Snapshots often, and keeps no log for a member that is behind.
fn forgetful() -> Tuning {
    Tuning { snapshot_every_bytes: 50_000, log_bytes_max: 0, ..Tuning::default() }
}

/// Writes until no running member's log reaches back to where it ends now.
fn outrun_the_log(group: &Group, client: &mut Client) {
    for _ in 0..3 {
        let before = group.replica(group.roles().0).status().last_index;
        eventually("a snapshot", || {
            client.write(group, 10);
            group
                .up()
                .all(|member| group.replica(member).status().snapshot_index > before)
                .then_some(())
        });
    }
}

/// Wipes a follower, and has the others write `count` commands and forget their log. It goes first,
/// so that each command needs both others: one that fell behind would need a slow transfer too.
fn leave_one_empty(group: &mut Group, client: &mut Client, count: usize) -> usize {
    client.write(group, 1);
    client.check(group);
    let empty = group.roles().1[0];
    group.kill(empty);
    group.wipe(empty);
    client.write(group, count);
    outrun_the_log(group, client);
    empty
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => path.is_file().then(|| path.into()).into_iter().collect(),
    }
}

fn bytes_under(path: &Path) -> u64 {
    files_under(path).iter().flat_map(fs::metadata).map(|file| file.len()).sum()
}

#[test]
fn a_member_that_fell_behind_the_log_catches_up_from_a_snapshot_and_restarts_from_it() {
    let (mut group, mut client) = (Group::running(3, forgetful()), Client::new(1000));
    outrun_the_log(&group, &mut client);
    let behind = group.roles().1[0];
    group.kill(behind);
    outrun_the_log(&group, &mut client);
    group.start(behind).unwrap();
    client.write(&group, 200);
    client.check(&group);

    (0..3).for_each(|member| group.kill(member));
    group.start_all();
    client.check(&group);
}

#[test]
fn a_damaged_snapshot_a_short_growing_file_and_a_damaged_log_are_each_replaced() {
    let (mut group, mut client) = (Group::running(3, forgetful()), Client::new(1000));
    outrun_the_log(&group, &mut client);

    group.kill(0);
    let files = files_under(&group.configs[0].data_dir.join("snapshots"));
    files.iter().filter(|path| path.ends_with("state")).for_each(|path| flip_a_bit(path));
    group.start_all();
    client.check(&group);

    group.kill(1);
    fs::write(group.disk(1).join("growing").join(GROWING_FILE), "short").unwrap();
    group.start_all();
    client.check(&group);

    group.kill(2);
    flip_a_bit_in_the_log(&group, 2);
    group.start_all();
    client.check(&group);
}

#[test]
fn what_had_arrived_of_a_snapshot_is_dropped_once_the_group_goes_on_from_a_trusted_disk() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    client.write(&group, 10);
    client.check(&group);
    (0..3).for_each(|member| group.kill(member));
    group.wipe(2);
    let (cold, link) = (group.disk(2).join("cold"), group.disk(2).join("growing/moved/commands.0"));
    fs::create_dir_all(link.parent().unwrap()).unwrap();
    fs::write(&cold, [7; 65_536]).unwrap();
    std::os::unix::fs::symlink(&cold, &link).unwrap();

    group.start_trusted(0);
    group.start_all();
    assert!(!link.is_symlink() && !cold.exists());
    client.check(&group);
}

#[test]
fn members_that_start_without_their_log_or_its_snapshot_cut_nothing() {
    let (mut group, mut client) = (Group::running(3, forgetful()), Client::new(1000));
    outrun_the_log(&group, &mut client);
    for missing in ["raft", "raft/snapshots/current", "raft/log"] {
        (0..3).for_each(|member| group.kill(member));
        let disks = [0, 1, 2].map(|member| group.disk(member));
        let lengths = || disks.each_ref().map(|disk| bytes_under(&disk.join("growing")));
        let before = lengths();
        disks.iter().for_each(|disk| fs::rename(disk.join(missing), disk.join("away")).unwrap());
        (0..3).for_each(|member| group.start(member).unwrap());
        assert_waits(&group, 0, "trust-disk");
        (0..3).for_each(|member| group.kill(member));
        assert_eq!(lengths(), before, "without {missing}");
        for disk in &disks {
            let _ = fs::remove_dir_all(disk.join(missing));
            fs::rename(disk.join("away"), disk.join(missing)).unwrap();
        }
        group.start_all();
        client.check(&group);
    }
}

#[test]
fn damage_on_the_leader_reaches_no_member_that_is_refilled_and_is_mended() {
    let (mut group, mut client) = (Group::running(3, forgetful()), Client::new(1000));
    outrun_the_log(&group, &mut client);
    let (leader, followers) = group.roles();
    // The leader runs on, and a snapshot that is being written or deleted cannot be damaged.
    let snapshots = eventually("one snapshot, and none due", || {
        let status = group.replica(leader).status();
        let behind = status.last_index.saturating_sub(status.snapshot_index);
        // From 50 commands on, a snapshot is due on any member.
        if (20..60).contains(&behind) {
            client.write(&group, 1);
        }
        let files = files_under(&group.configs[leader].data_dir.join("snapshots"));
        (behind < 20 && files.len() == 2).then_some(files)
    });
    let paths = [0, 1, 2].map(|member| group.disk(member).join("growing").join(GROWING_FILE));
    let start_of = |member: usize| fs::read(&paths[member]).unwrap()[..1000].to_vec();
    let sound = start_of(leader);
    let file = fs::File::options().write(true).open(&paths[leader]).unwrap();
    file.write_all_at(&[!sound[40]], 40).unwrap();
    snapshots.iter().filter(|path| path.ends_with("state")).for_each(|path| flip_a_bit(path));

    let refill = |group: &mut Group, member| {
        group.kill(member);
        group.wipe(member);
        group.start_all();
        assert!(start_of(member) == sound);
    };
    let epoch = |group: &Group| group.replica(leader).status().leadership.leading;
    let mut refilled_in = epoch(&group);
    followers.iter().for_each(|&member| refill(&mut group, member));
    eventually("the leader to be mended", || {
        // The damage shows when it is sent. If an election spared it that, it must lead again.
        followers.iter().for_each(|&it| group.replica(it).set_lacking(Need::Gateway, true));
        if let Some(now) = epoch(&group).filter(|now| Some(*now) != refilled_in) {
            refilled_in = Some(now);
            refill(&mut group, followers[0]);
        }
        (start_of(leader) == sound).then_some(())
    });
    client.check(&group);
}

#[test]
fn a_transfer_resumes_after_both_ends_have_restarted() {
    let tuning = Tuning { transfer_bytes_per_s: 8 * MIB, ..forgetful() };
    let (mut group, mut client) = (Group::running(3, tuning), Client::new(100_000));
    let receiver = leave_one_empty(&mut group, &mut client, 300);
    let sender = group.roles().0;
    group.start(receiver).unwrap();

    let staged = group.disk(receiver).join("growing/.incoming");
    eventually("part of the transfer", || (bytes_under(&staged) >= 10 * MIB).then_some(()));
    group.kill(receiver);
    group.kill(sender);
    group.start(sender).unwrap();
    group.start(receiver).unwrap();
    eventually("the rest of the transfer", || {
        let held = bytes_under(&staged).max(bytes_under(&group.disk(receiver).join("growing")));
        assert!(held >= 6 * MIB, "the transfer started again from {held} bytes");
        group.replica(receiver).status().leadership.ready.then_some(())
    });
    client.check(&group);
}

#[test]
fn old_log_and_old_snapshots_are_deleted() {
    let tuning = Tuning { snapshot_every_bytes: 4 * MIB, ..Tuning::default() };
    let (group, mut client) = (Group::running(1, tuning), Client::new(MIB as usize));
    (0..25).for_each(|_| client.write(&group, 4));
    let dir = &group.configs[0].data_dir;
    eventually("the log to shrink", || {
        // Only while no snapshot is due, or the log's length would depend on the disk's speed.
        let status = group.replica(0).status();
        if status.last_index - status.snapshot_index < 4 {
            client.write(&group, 1);
        }
        (bytes_under(dir) < 30 * MIB).then_some(())
    });
    eventually("one snapshot", || (files_under(&dir.join("snapshots")).len() == 2).then_some(()));
}

#[test]
fn an_erased_log_leaves_the_disk_though_its_file_is_not_full_and_a_member_is_away() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(8));
    let away = group.roles().1[0];
    group.kill(away);
    Client::new(100_000).write(&group, 10);
    eventually("the logs to be erased", || {
        client.write(&group, 1);
        group.up().for_each(|member| block_on(group.replica(member).erase_log()));
        std::thread::sleep(Duration::from_millis(100));
        let log_bytes = |member: usize| bytes_under(&group.configs[member].data_dir.join("log"));
        group.up().all(|member| log_bytes(member) < 100_000).then_some(())
    });
}

#[test]
fn a_member_that_hangs_does_not_keep_the_leader_from_deleting_its_log() {
    let tuning = Tuning { snapshot_every_bytes: 4 * MIB, ..forgetful() };
    let (mut group, mut client) = (Group::running(3, tuning), Client::new(MIB as usize));
    let follower = group.roles().1[0];
    let _hung = hang(&mut group, follower);
    (0..20).for_each(|_| client.write(&group, 4));
    let shrunk = |member: usize| bytes_under(&group.configs[member].data_dir) < 60 * MIB;
    let mut trickle = Client::new(8);
    eventually("the logs to shrink", || {
        trickle.write(&group, 1);
        group.up().for_each(|member| group.replica(member).request_snapshot());
        group.up().all(shrunk).then_some(())
    });
}

#[test]
fn an_empty_member_catches_up_although_the_log_is_cut_many_times_during_its_transfer_and_restore() {
    let tuning = Tuning { transfer_bytes_per_s: MIB, ..forgetful() };
    let (mut group, mut client) = (Group::running(3, tuning), Client::new(10_000));
    let empty = leave_one_empty(&mut group, &mut client, 300);
    outrun_the_log(&group, &mut client);
    group.restore_time = Duration::from_secs(3);
    group.start(empty).unwrap();
    // Each round is two snapshots' worth of log. The pause keeps the writes below the pace of the
    // transfer and half that of the disks, or no member could gain on them.
    eventually("the member to catch up", || {
        let started = Instant::now();
        client.write(&group, 10);
        std::thread::sleep(started.elapsed() + Duration::from_millis(200));
        group.replica(empty).status().leadership.ready.then_some(())
    });
    client.check(&group);
}

/// Wipes a follower, and returns it once it is being sent 200 commands or more.
fn start_a_transfer(group: &mut Group, client: &mut Client) -> usize {
    let empty = leave_one_empty(group, client, 200);
    // A snapshot that lags far behind would be outrun by the next.
    eventually("the snapshots to catch up", || {
        let mut all = group.up().map(|member| group.replica(member).status());
        all.all(|status| status.last_index < status.snapshot_index + 20).then_some(())
    });
    group.start(empty).unwrap();
    eventually("the transfer to start", || (staged_bytes(group, empty) > 0).then_some(()));
    empty
}

fn staged_bytes(group: &Group, member: usize) -> u64 {
    bytes_under(&group.disk(member).join("growing/.incoming"))
}

#[test]
fn a_round_that_the_writes_outrun_gives_way_to_a_later_snapshot() {
    let tuning = Tuning { transfer_bytes_per_s: 1000, ..forgetful() };
    let (mut group, mut client) = (Group::running(3, tuning), Client::new(10_000));
    let empty = start_a_transfer(&mut group, &mut client);
    let offered = || files_under(&group.configs[empty].data_dir.join("snapshots/.incoming")).pop();
    let first = eventually("an offer", offered);
    eventually("another offer", || {
        client.write(&group, 10);
        offered().filter(|it| *it != first)
    });
}

/// The member restarts `breaks` times after its transfer has begun.
fn no_log_is_kept_during_the_bulk(breaks: usize) {
    let tuning = Tuning { transfer_bytes_per_s: 100_000, ..forgetful() };
    let (mut group, mut client) = (Group::running(3, tuning), Client::new(100_000));
    let empty = start_a_transfer(&mut group, &mut client);
    for _ in 0..breaks {
        group.kill(empty);
        let before = staged_bytes(&group, empty);
        group.start(empty).unwrap();
        eventually("the transfer to go on", || {
            (staged_bytes(&group, empty) > before).then_some(())
        });
    }

    // A command with no answer is sent again. Fifty more could outrun the round, which ends it.
    (0..50).for_each(|_| client.write(&group, 1));
    let mut trickle = Client::new(8);
    eventually("the leader's log to shrink", || {
        trickle.write(&group, 1);
        let leader = group.roles().0;
        group.replica(leader).request_snapshot();
        (bytes_under(&group.configs[leader].data_dir.join("log")) < MIB).then_some(())
    });
    assert!(!group.replica(empty).status().leadership.ready);
}

#[test]
fn no_log_is_kept_for_an_empty_member_while_it_copies_the_bulk_of_the_growing_files() {
    no_log_is_kept_during_the_bulk(0);
}

#[test]
fn no_log_is_kept_for_an_empty_member_whose_copying_of_the_bulk_was_broken_off() {
    no_log_is_kept_during_the_bulk(1);
}

#[test]
fn a_restarted_member_counts_for_a_majority_while_its_machine_is_far_behind() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(MIB as usize));
    let (leader, followers) = group.roles();
    group.kill(followers[0]);
    (0..30).for_each(|_| client.write(&group, 10));
    group.start(followers[0]).unwrap();
    let numbers = group.members[followers[0]].as_ref().unwrap().numbers.clone();
    let stuck = numbers.lock();
    let end = group.replica(leader).status().last_index;
    eventually("the log", || {
        (group.replica(followers[0]).status().last_index >= end).then_some(())
    });
    group.kill(followers[1]);
    client.write(&group, 1);
    drop(stuck);
    client.check(&group);
}

#[test]
fn a_member_that_has_stopped_stages_no_snapshot_while_its_server_lingers() {
    let (mut group, mut client) = (Group::running(3, forgetful()), Client::new(1000));
    client.write(&group, 1);
    let stopped = group.roles().1[0];
    block_on(group.replica(stopped).shutdown());
    let _lingering = group.members[stopped].take();
    let before = files_under(&group.disk(stopped));
    (0..5).for_each(|_| outrun_the_log(&group, &mut client));
    assert_eq!(files_under(&group.disk(stopped)), before);
}

#[test]
fn a_slow_backup_keeps_its_snapshot_while_another_takes_later_ones() {
    let (group, mut client) = (Group::running(1, forgetful()), Client::new(1000));
    let url = group.authority.url(Role::Sequencer, group.addresses[0]);
    let source = || ImageSource::new(&url, &group.authority.identity(Role::Admin)).unwrap();
    let take = || block_on(async { source().image(None).await.unwrap().0 });
    outrun_the_log(&group, &mut client);
    let slow = take();
    for _ in 0..6 {
        outrun_the_log(&group, &mut client);
        assert_ne!(take().fixed, slow.fixed);
        block_on(async { source().fixed(&slow.fixed[0], 0).await }).unwrap();
    }
}
