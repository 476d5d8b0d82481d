use veil_replication::{Leadership, Status};

use super::survey::{Step, Survey};
use super::survivors::Survivors;
use super::*;
use crate::cluster::hosts;

/// A replica when the operator first runs the command.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Whole,
    Behind,
    Empty,
    /// Its disk is gone, and it starts empty once the command waits for it.
    Silent,
    /// It has the longest log, answers once, and is then away until the command waits for nothing else.
    Returning,
}

use Kind::*;

struct Replica {
    kind: Kind,
    log: u64,
    is_up: bool,
}

/// A group as replication runs it, except that a trusted replica hears of no log but its own.
struct World {
    role: Role,
    replicas: Vec<Replica>,
    trusted: Option<usize>,
    has_leader: bool,
    survivors: Survivors,
}

impl World {
    fn new(role: Role, kinds: &[Kind]) -> Self {
        let replica = |&kind| {
            let log = match kind {
                Returning => 12,
                Whole => 10,
                Behind => 8,
                Empty | Silent => 0,
            };
            Replica { kind, log, is_up: kind != Silent }
        };
        let replicas = kinds.iter().map(replica).collect();
        Self { role, replicas, trusted: None, has_leader: false, survivors: Survivors::default() }
    }

    fn name(&self, seat: usize) -> String {
        format!("{}-{seat}", self.role)
    }

    fn nodes(&self) -> Vec<Node> {
        let node = |seat| {
            let url = format!("veil://{}@10.0.0.{seat}:7000/{}", self.role, "09".repeat(32));
            let (name, url) = (self.name(seat), Some(url.parse().unwrap()));
            Node { name, role: self.role, url, monitor: String::new(), joins: None }
        };
        (0..self.replicas.len()).map(node).collect()
    }

    fn seat(&self, name: &str) -> usize {
        (0..self.replicas.len()).find(|seat| self.name(*seat) == name).unwrap()
    }

    fn longest(&self) -> u64 {
        self.replicas.iter().map(|it| it.log).max().unwrap()
    }

    fn has_data_of_majority(&self) -> bool {
        self.replicas.iter().filter(|it| it.log > 0).count() > self.replicas.len() / 2
    }

    fn survey(&mut self) -> Survey {
        let mut members = Vec::new();
        for (seat, replica) in self.replicas.iter().enumerate() {
            let (name, leads) = (self.name(seat), self.has_leader);
            let status = replica.is_up.then(|| Status {
                leadership: Leadership { leader: leads.then_some(0), leading: None, ready: leads },
                waiting_for: None,
                is_disk_trusted: self.trusted == Some(seat),
                lacks: Default::default(),
                voters: None,
                last_index: replica.log,
                applied_index: 0,
                snapshot_index: 0,
            });
            let is_survivor = self.survivors.hear(&name, replica.is_up.then_some(replica.log > 0));
            members.push(Member { name, status, recency: None, is_survivor, is_unfit: false });
        }
        Survey { role: self.role, members, client: None }
    }

    fn plan(
        &self,
        kept: usize,
        hosts: &[hosts::Line],
        surveys: Vec<Survey>,
    ) -> anyhow::Result<Plan> {
        let nodes = self.nodes();
        let kept = [&nodes[kept]];
        let request =
            Request { nodes: &nodes, kept: &kept, hosts, is_local: false, unstarted: &[] };
        Plan::of(&request, surveys)
    }

    fn go_on_with(&mut self, log: u64) {
        self.replicas.iter_mut().for_each(|replica| replica.log = log);
        (self.has_leader, self.trusted) = (true, None);
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Start(names) => {
                let seats = names.iter().map(|name| self.seat(name));
                let seat = seats.min_by_key(|seat| self.replicas[*seat].kind == Returning);
                self.replicas[seat.unwrap()].is_up = true;
            }
            Step::Trust(name) => {
                assert!(!self.has_data_of_majority(), "it gave up orders for nothing");
                self.trusted = Some(self.seat(&name));
            }
            Step::Copy(name) => self.go_on_with(self.replicas[self.seat(&name)].log),
            Step::Wait(holdup) => {
                assert!(self.replicas.iter().all(|it| it.is_up), "{holdup}");
                assert!(self.has_data_of_majority(), "{holdup}");
                self.go_on_with(self.longest());
            }
            Step::Done => {}
        }
    }
}

fn all_groups() -> impl Iterator<Item = Vec<Kind>> {
    let kinds = [Whole, Behind, Empty, Silent, Returning];
    let group = move |size, number: usize| {
        Vec::from_iter((0..size).map(|seat| kinds[number / 5_usize.pow(seat) % 5]))
    };
    [3, 5].into_iter().flat_map(move |size| (0..5_usize.pow(size)).map(move |it| group(size, it)))
}

fn lines(text: &str) -> Vec<hosts::Line> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    hosts::read_lines(file.path()).unwrap()
}

#[test]
fn every_group_keeps_its_longest_log_with_a_new_run_for_each_step() {
    for kinds in all_groups() {
        for kept in 0..kinds.len() {
            let mut world = World::new(Role::Sequencer, &kinds);
            let (longest, survey) = (world.longest(), world.survey());
            let dry_run = world.plan(kept, &[], vec![survey]);
            assert_eq!(dry_run.is_err(), matches!(kinds[kept], Empty | Silent), "{kinds:?}");
            let Ok(dry_run) = dry_run else { continue };
            let confirmed = dry_run.names(Member::is_given_up);
            let returning = world.replicas.iter_mut().filter(|it| it.kind == Returning);
            returning.for_each(|replica| replica.is_up = false);

            for steps in 0.. {
                assert!(steps < 10, "{kinds:?} is never recovered");
                let survey = world.survey();
                let step = match world.plan(kept, &[], vec![survey]) {
                    Ok(plan) if plan.lost.is_empty() => break,
                    Ok(plan) => {
                        let given_up = plan.names(Member::is_given_up);
                        assert!(given_up.iter().all(|it| confirmed.contains(it)), "{kinds:?}");
                        plan.lost[0].next_step()
                    }
                    Err(error) => {
                        assert!(error.to_string().contains("does not answer; start it"), "{error}");
                        Step::Start(vec![world.name(kept)])
                    }
                };
                world.take(step);
            }
            assert_eq!(world.longest(), longest, "{kinds:?}, keeping {kept}");
        }
    }
}

#[test]
fn no_group_gets_a_rival_while_it_serves_another_node() {
    for kinds in all_groups() {
        let mut world = World::new(Role::Ledger, &kinds);
        let survey = Survey { client: Some("gateway-0".into()), ..world.survey() };
        assert!(!matches!(survey.next_step(), Step::Trust(_)), "{kinds:?}");
        let refusal = world.plan(0, &[], vec![survey]).err().unwrap().to_string();
        assert!(refusal.contains("gateway-0 is still served"), "{refusal}");
    }
}

#[test]
fn a_follower_that_hears_from_a_leader_stops_new_moves_but_not_a_rerun() {
    let mut world = World::new(Role::Ledger, &[Whole, Silent, Silent]);
    world.has_leader = true;
    let (new, moved) =
        (lines("ledger 10.0.1.1\nledger 10.0.1.2"), lines("ledger 10.0.0.1\nledger 10.0.0.2"));
    for (hosts, goes_on) in [(&[][..], false), (&new, false), (&moved, true)] {
        let survey = world.survey();
        assert!(matches!(survey.next_step(), Step::Wait(_)));
        assert_eq!(world.plan(0, hosts, vec![survey]).is_ok_and(|it| it.lost.len() == 1), goes_on);
    }
}

#[test]
fn a_survivor_that_has_fallen_silent_is_the_last_to_get_a_new_machine() {
    let mut world = World::new(Role::Ledger, &[Returning, Behind, Silent, Silent, Silent]);
    world.survey();
    world.replicas[0].is_up = false;
    let (hosts, survey) =
        (lines("ledger 10.0.1.1\nledger 10.0.1.2\nledger 10.0.1.3"), world.survey());
    let moves = world.plan(1, &hosts, vec![survey]).unwrap().moves;
    assert_eq!(
        Vec::from_iter(moves.iter().map(|it| &it.name)),
        ["ledger-2", "ledger-3", "ledger-4"]
    );
}

#[test]
fn a_damaged_replica_is_passed_over() {
    let mut survey = World::new(Role::Ledger, &[Whole, Behind, Empty]).survey();
    let status = survey.members[2].status.as_mut().unwrap();
    status.waiting_for = Some("the data of members [0, 2], a majority".into());
    assert_eq!(survey.next_step(), Step::Trust("ledger-0".into()));
    survey.members[0].is_unfit = true;
    assert_eq!(survey.next_step(), Step::Trust("ledger-1".into()));
}

#[test]
fn a_recovery_of_the_ledger_rebuilds_only_empty_sequencers_and_says_so() {
    let mut ledger = World::new(Role::Ledger, &[Whole, Empty, Empty]);
    for kind in [Whole, Empty] {
        let mut sequencers = World::new(Role::Sequencer, &[kind; 3]);
        sequencers.has_leader = kind == Whole;
        let surveys = vec![ledger.survey(), sequencers.survey()];
        let plan = ledger.plan(0, &[], surveys).unwrap();
        assert_eq!(plan.may_rebuild, kind == Empty);
        assert_eq!(plan.to_string().contains("rebuilt"), kind == Empty);
    }
}
