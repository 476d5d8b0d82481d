use std::time::Duration;

use veil_replication::{Need, ProposeError, ReadError, Tuning};

use crate::cables::Cables;
use crate::client::Client;
use crate::harness::{Group, block_on, eventually};
use crate::machine::command;

fn cabled_group() -> (Group, Cables) {
    let mut group = Group::plan(3, Tuning::default());
    let cables = Cables::lay(&mut group);
    group.start_all();
    (group, cables)
}

#[test]
fn commands_survive_one_leader_after_another_being_killed_under_load() {
    let (mut group, mut client) = (Group::running(3, Tuning::default()), Client::new(1000));
    let mut last_term = 0;
    for _ in 0..4 {
        client.write(&group, 50);
        let (leader, _) = group.roles();
        if let Some(term) = group.replica(leader).status().leadership.leading {
            assert!(term > std::mem::replace(&mut last_term, term));
        }
        let in_flight: Vec<_> = (0..500).map(|_| client.send(&group, leader)).collect();
        group.kill(leader);
        for proposal in in_flight {
            let _ = client.settle(proposal);
        }
        client.write(&group, 50);
        group.start_all();
    }
    client.check(&group);
}

#[test]
fn a_follower_names_the_leader_and_a_leader_refuses_another_term() {
    let group = Group::running(3, Tuning::default());
    eventually("a follower's refusal", || {
        let (leader, followers) = group.roles();
        let outcome = block_on(group.replica(followers[0]).propose(command(1, 8)));
        (outcome == Err(ProposeError::NotLeader { leader: Some(leader) })).then_some(())
    });
    let outcome = block_on(group.replica(group.roles().0).propose_in(u64::MAX, command(2, 8)));
    assert!(matches!(outcome, Err(ProposeError::NotLeader { .. })));
}

#[test]
fn a_leader_that_is_cut_off_acknowledges_nothing_and_is_replaced() {
    let ((group, cables), mut client) = (cabled_group(), Client::new(100));
    client.write(&group, 20);
    let (old, _) = group.roles();
    cables.pass_only(move |from, to| from != old && to != old);
    let sent = client.send(&group, old);
    assert!(client.settle(sent).is_err());
    client.write(&group, 20);
    assert_eq!(block_on(group.replica(old).read_barrier()), Err(ReadError));
    cables.heal();
    client.check(&group);
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced() {
    let ((group, cables), mut client) = (cabled_group(), Client::new(100));
    client.write(&group, 20);
    let (old, _) = group.roles();
    cables.pass_only(move |_, to| to != old);
    client.write(&group, 20);
    assert_ne!(group.roles().0, old);
    cables.heal();
    client.check(&group);
}

#[test]
fn a_leader_with_too_much_in_flight_refuses_at_once() {
    let mut group = Group::plan(3, Tuning { lease: Duration::from_secs(2), ..Tuning::default() });
    let cables = Cables::lay(&mut group);
    group.start_all();
    let (leader, _) = group.roles();
    cables.pass_only(|_, _| false);
    let megabyte = command(1, 1 << 20);
    let mut sent: Vec<_> =
        (0..65).map(|_| group.replica(leader).propose(megabyte.clone())).collect();
    assert_eq!(block_on(sent.pop().unwrap()), Err(ProposeError::Busy));
}

#[test]
fn a_leader_that_shuts_down_finishes_its_commands_and_hands_over() {
    let tuning = Tuning { lease: Duration::from_secs(3), ..Tuning::default() };
    let (mut group, mut client) = (Group::running(3, tuning), Client::new(100));
    client.write(&group, 20);
    let (old, followers) = group.roles();
    let own_last = group.replica(old).status().last_index + 100;
    let in_flight: Vec<_> = (0..100).map(|_| client.send(&group, old)).collect();
    block_on(group.replica(old).shutdown());
    for proposal in in_flight {
        assert!(client.settle(proposal).is_ok());
    }
    // An election by timeout could not have been won yet: it would start after the shutdown.
    let last_index = |member: usize| group.replica(member).status().last_index;
    let newest = followers.iter().map(|&member| last_index(member)).max();
    assert!(newest > Some(own_last), "no successor has written its first entry");
    group.kill(old);
    client.write(&group, 20);
    client.check(&group);
}

#[test]
fn a_leader_whose_machine_hangs_hands_over() {
    let (group, mut client) = (Group::running(3, Tuning::default()), Client::new(100));
    let leader = group.roles().0;
    let hanging = group.members[leader].as_ref().unwrap().numbers.lock();
    let sent = client.send(&group, leader);
    eventually("another leader", || group.leaders().find(|member| *member != leader));
    drop(hanging);
    let _ = client.settle(sent);
    client.write(&group, 10);
    client.check(&group);
}

#[test]
fn a_leader_that_nobody_can_call_hands_over() {
    let ((group, cables), mut client) = (cabled_group(), Client::new(100));
    client.write(&group, 20);
    let (old, _) = group.roles();
    cables.close_port(old);
    eventually("another leader", || group.leaders().find(|member| *member != old));
    client.write(&group, 20);
}

#[test]
fn the_lead_goes_to_the_member_that_lacks_the_least() {
    let group = Group::running(3, Tuning::default());
    let (old, followers) = group.roles();
    group.replica(followers[0]).set_lacking(Need::Builder, true);
    group.replica(followers[1]).set_lacking(Need::Gateway, true);
    group.replica(old).set_lacking(Need::Ledger, true);
    eventually("the best leader", || group.leaders().find(|member| *member == followers[1]));
}

#[test]
fn a_leader_that_is_too_stuck_to_hand_over_is_replaced() {
    let group = Group::running(3, Tuning::default());
    let (old, followers) = group.roles();
    // The task that hands over also writes this, and so waits for the reader.
    let leadership = group.replica(old).leadership();
    let _stalling = leadership.borrow();
    let leads = |member: &&usize| group.replica(**member).leadership().borrow().leading.is_some();
    eventually("another leader", || followers.iter().find(leads));
}
