//! Members that move to another machine, while the others keep their old settings.

use veil_replication::{Error, Tuning};
use veil_rpc::{Channel, Directory, Failover, Role};
use veil_testkit::free_address;

use crate::client::Client;
use crate::harness::{Group, Member, block_on, eventually};

/// Starts `member` on an empty disk at a new address. Returns its old machine, if that is running.
fn move_member(group: &mut Group, member: usize) -> Option<Member> {
    let (old, address) = (group.members[member].take(), free_address());
    group.addresses[member] = address;
    group.configs[member].move_member(member, group.authority.url(Role::Sequencer, address));
    group.configs[member].data_dir =
        group.disk(member).with_extension(address.port().to_string()).join("raft");
    group.start_all();
    old
}

#[test]
fn every_member_moves_in_turn_and_a_caller_that_knew_only_the_first_addresses_follows() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    let (first, identity) =
        (group.configs[0].members.clone(), group.authority.identity(Role::Gateway));
    let caller = block_on(async { Directory::follow(&first, Some(&identity)).unwrap() });
    for member in 0..3 {
        client.write(&group, 20);
        // What its operator would know by now.
        group.configs[member].members = caller.urls().borrow().clone();
        group.kill(member);
        move_member(&mut group, member);
        let (route, address) = (&caller.routes()[member], group.addresses[member].to_string());
        eventually("the caller to follow", || (route.url().address() == address).then_some(()));
    }
    (0..3).for_each(|member| group.kill(member));
    group.start_all();
    client.write(&group, 20);
    client.check(&group);
}

#[test]
fn a_leader_whose_place_is_taken_while_it_runs_stops_and_never_starts_again() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    client.write(&group, 20);
    let leader = group.roles().0;
    let before = (group.configs[leader].clone(), group.addresses[leader]);
    let old = move_member(&mut group, leader).unwrap();
    client.write(&group, 20);
    client.check(&group);
    assert!(matches!(block_on(old.replica.failed()), Error::Replaced(_)));

    drop(old);
    group.kill(leader);
    (group.configs[leader], group.addresses[leader]) = before;
    group.wipe(leader);
    group.start(leader).unwrap();
    assert!(matches!(block_on(group.replica(leader).failed()), Error::Replaced(_)));
}

#[test]
fn a_member_that_was_moved_by_mistake_and_moved_back_rejoins_on_its_old_settings() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    client.write(&group, 20);
    let home = group.configs[0].members[1].clone();
    group.configs[0].move_member(1, group.authority.url(Role::Sequencer, free_address()));
    group.configs[0].move_member(1, home);
    group.kill(0);
    group.start(0).unwrap();
    assert!(matches!(block_on(group.replica(1).failed()), Error::MovedBack));

    group.kill(1);
    group.start_all();
    group.kill(2);
    client.write(&group, 20);
    client.check(&group);
}

#[test]
fn an_idle_public_client_finds_its_group_after_every_member_has_moved_twice() {
    let mut group = Group::running(3, Tuning::default());
    let first = group.configs[0].members.clone();
    let client = block_on(async { Failover::new(&first, None, |channel| channel).unwrap() });
    let mut now = first;
    for member in (0..3).cycle().take(6) {
        group.configs[member].members = now;
        group.kill(member);
        move_member(&mut group, member);
        now = group.configs[member].members.clone();
    }
    eventually("the client to follow", || {
        let reached = |channel: &Channel| block_on(veil_rpc::answers(channel.clone()));
        let reached = client.clients().iter().filter(|node| reached(node)).count();
        (reached == 3 && client.urls() == now).then_some(())
    });
}
