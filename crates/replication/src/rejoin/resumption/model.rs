//! Every order of any number of restarts, surveys and commits, judged by the real rules.
//!
//! A member that is down or cut off is one that is left out of a survey or a commit. The first members,
//! a minority, can also get an empty or old disk, and can run on either of two machines.
//!
//! The states are finite, because the model forgets whatever could only make a member wait. Two logs
//! that both lack a commit count as equal. The majority always have a witness. Only the minority's incarnations are compared, and each is
//! named after its machine.

use std::collections::HashSet;
use std::time::Duration;

use super::decide;
use crate::membership::{Seating, Seats};
use crate::rejoin::survey::Condition::{self, Blank, Current, Restarted, Resuming};
use crate::rejoin::survey::{self, Report};
use crate::types::{Ballot, Incarnation, Lineup, Position};

const SIZE_MAX: usize = 5;
const MINORITY_MAX: usize = SIZE_MAX / 2;

/// A part of the rule that is left out, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Omitted {
    Nothing,
    ComparingTheDisk,
    Incarnations,
    OthersIncarnations,
    TheWitness,
    /// A witness releases a member even if a later run has asked it.
    WhoHasAsked,
    /// One witness of two is enough to speak for a disk.
    TheSecondWitness,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Log {
    Empty,
    Stale,
    Whole,
}

/// Where an incarnation ran, as seen from its member's latest start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Machine {
    This,
    Other,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Note {
    log: Log,
    /// `None` also stands for an incarnation of which no memo is left.
    incarnations: [Option<Machine>; MINORITY_MAX],
    witnesses: Seats,
    /// Whether those saw the member's latest orderly stop, which is the one that they can release.
    parted_last: bool,
}

/// What a witness knows of an orderly stop, for as long as it would speak for the disk of that time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Testimony {
    log: Log,
    /// All who saw that stop.
    witnesses: Seats,
    is_disk_in_use: bool,
    was_asked: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Member {
    condition: Condition,
    log: Log,
    note: Note,
    other_machine: Option<Note>,
    /// By witness.
    testimonies: [Option<Testimony>; SIZE_MAX],
}

type World = [Member; SIZE_MAX];

#[derive(Clone, Copy)]
struct Model {
    size: usize,
    /// Only this many of the first members restart.
    restarting: usize,
    /// Only this many of them stop in order.
    parting: usize,
    has_two_machines: bool,
    /// An orderly stop chooses among this many sets of witnesses.
    witness_sets: usize,
    witnesses_min: usize,
    omitted: Omitted,
}

const NO_NOTE: Note = Note {
    log: Log::Empty,
    incarnations: [None; MINORITY_MAX],
    witnesses: Seats::NONE,
    parted_last: false,
};

impl Member {
    fn notes(&mut self) -> impl Iterator<Item = &mut Note> {
        std::iter::once(&mut self.note).chain(&mut self.other_machine)
    }

    fn has_witnesses(&mut self) -> bool {
        self.testimonies.iter().any(Option::is_some)
            || self.notes().any(|note| !note.witnesses.is_empty())
    }
}

impl Model {
    /// The number of states, or `None` if a majority can go on without a committed entry.
    fn explore(self) -> Option<usize> {
        let (log, testimonies) = (Log::Whole, [None; SIZE_MAX]);
        let note = Note { log, incarnations: [Some(Machine::This); MINORITY_MAX], ..NO_NOTE };
        let member = Member { condition: Current, log, note, other_machine: None, testimonies };
        let (mut open, mut seen) = (vec![[member; SIZE_MAX]], HashSet::new());
        let majorities = Vec::from_iter(majorities(self.size));
        while let Some(world) = open.pop() {
            let mut next = Vec::new();
            let is_working = |member: &usize| world[*member].condition == Current;
            for majority in majorities.iter().filter(|members| members.iter().all(is_working)) {
                majority.iter().find(|member| world[**member].log == Log::Whole)?;
                next.push(commit(world, majority));
            }
            next.extend((0..self.parting).flat_map(|own| {
                (0..self.size).map(move |witness| self.release(world, own, witness))
            }));
            for member in 0..self.restarting {
                next.extend(self.restarts(world, member));
                let answers = (0..1 << self.size).filter(|set| set >> member & 1 == 1);
                next.extend(answers.map(|set| self.survey(world, member, set)));
            }
            // Members that never restart are alike, unless some are witnesses, so their order is of no account.
            for world in &mut next {
                let parting = &mut world[..self.parting];
                parting.iter_mut().for_each(|member| self.drop_lone_witnesses(member));
                if !parting.iter_mut().any(Member::has_witnesses) {
                    world[self.restarting..self.size]
                        .sort_by_key(|member| (member.log, member.note.incarnations));
                }
            }
            open.extend(next.into_iter().filter(|world| seen.insert(*world)));
        }
        Some(seen.len())
    }

    fn is_in_minority(self, member: usize) -> bool {
        member < self.size / 2
    }

    fn restarts(self, world: World, own: usize) -> Vec<World> {
        let can_part = own < self.parting && world[own].condition == Current;
        // Members stop in turn, so an earlier one is no witness of a later one.
        let others = (Seats::first(self.size) - Seats::first(own + 1)).subsets();
        let sets = others.filter(|set| can_part && set.len() >= self.witnesses_min);
        let witnesses = sets.take(self.witness_sets).chain([Seats::NONE]);
        let mut worlds = Vec::from_iter(witnesses.map(|witnesses| stop(world, own, witnesses)));
        if self.is_in_minority(own) {
            worlds = worlds.into_iter().flat_map(|world| with_any_disk(world, own)).collect();
        }
        if self.is_in_minority(own) && self.has_two_machines {
            worlds.extend(worlds.clone().into_iter().map(|world| change_machines(world, own)));
        }
        let starts = |world| [false, true].map(|has_rebooted| self.start(world, own, has_rebooted));
        worlds.into_iter().flat_map(starts).collect()
    }

    /// The witness stops in order, and its word reaches the member `own`.
    fn release(self, mut world: World, own: usize, witness: usize) -> World {
        let Some(testimony) = world[own].testimonies[witness].take() else { return world };
        if !testimony.was_asked || self.omitted == Omitted::WhoHasAsked {
            for note in world[own].notes() {
                if note.parted_last && note.witnesses == testimony.witnesses {
                    (note.witnesses, note.parted_last) = (Seats::NONE, false);
                }
            }
        }
        world
    }

    /// One that has lost a fellow can never speak again, so the model forgets it.
    fn drop_lone_witnesses(self, member: &mut Member) {
        let all = member.testimonies;
        let is_whole = |seen: &Testimony| {
            seen.witnesses
                .iter()
                .all(|fellow| all[fellow].is_some_and(|other| other.witnesses == seen.witnesses))
        };
        let can_release = |seen: &Testimony| {
            let notes = [Some(member.note), member.other_machine];
            notes.iter().flatten().any(|note| note.parted_last && note.witnesses == seen.witnesses)
        };
        let counts = |seen: &Testimony| {
            is_whole(seen) || can_release(seen) || self.omitted == Omitted::TheSecondWitness
        };
        member.testimonies = all.map(|testimony| testimony.filter(counts));
    }

    fn start(self, mut world: World, own: usize, has_rebooted: bool) -> World {
        let Member { log, note, .. } = world[own];
        let has_all = log >= note.log || self.omitted == Omitted::ComparingTheDisk;
        if !has_rebooted && note.log != Log::Empty && log != Log::Empty && has_all {
            world[own].condition = Resuming;
            return world;
        }
        self.take_new_incarnation(world, own)
    }

    fn take_new_incarnation(self, mut world: World, own: usize) -> World {
        world[own].note = NO_NOTE;
        if self.is_in_minority(own) {
            for note in world.iter_mut().flat_map(Member::notes) {
                note.incarnations[own].take_if(|machine| *machine == Machine::This);
            }
            world[own].note.incarnations[own] = Some(Machine::This);
        }
        world[own].condition = if world[own].log == Log::Empty { Blank } else { Restarted };
        world
    }

    /// The members in the set of bits `answering` answer `own`.
    fn survey(self, mut world: World, own: usize, answering: u32) -> World {
        let answers = |member: &usize| answering >> member & 1 == 1;
        let (mut speaking, mut named) = (0, usize::MAX);
        for other in (0..self.size).filter(answers).filter(|other| *other != own) {
            for (hearer, member) in [(own, other), (other, own)] {
                if self.is_in_minority(member) && world[member].condition != Resuming {
                    world[hearer].note.incarnations[member] = Some(Machine::This);
                }
            }
            if let Some(Some(testimony)) = world[own].testimonies.get_mut(other) {
                testimony.was_asked = true;
                if testimony.is_disk_in_use {
                    (speaking, named) = (speaking + 1, testimony.witnesses.len());
                }
            }
        }
        if world[own].condition == Current {
            return world;
        }
        let leader =
            (0..self.size).filter(answers).find(|member| world[*member].condition == Current);
        let report = |member| answers(&member).then(|| self.report(&world, member, own, leader));
        let reports = Vec::from_iter((0..self.size).map(report));
        let needed = if self.omitted == Omitted::TheSecondWitness { 1 } else { named };
        let is_witnessed = speaking >= needed || !self.is_in_minority(own);
        let witnesses = world[own].note.witnesses.filter(|_| self.omitted != Omitted::TheWitness);
        let seating = Seating::founding(self.size);
        let resumed = decide(&reports, seating, own, witnesses);
        let surveyed = || survey::decide(&reports, seating, Duration::MAX, is_witnessed).ok();
        let Some(floor) = resumed.or_else(surveyed) else { return world };
        if world[own].condition == Resuming && resumed.is_none() {
            return self.take_new_incarnation(world, own);
        }
        let Member { condition, log, note, .. } = &mut world[own];
        *log = [Log::Empty, Log::Stale, Log::Whole][floor.last.index as usize];
        (*condition, note.log, note.witnesses, note.parted_last) =
            (Current, *log, Seats::NONE, false);
        world
    }

    /// A check is left out by making what it compares agree.
    fn report(self, world: &World, member: usize, asker: usize, leader: Option<usize>) -> Report {
        let Member { condition, log, note, .. } = world[member];
        let incarnation = |other: usize| {
            let is_compared = self.is_in_minority(other)
                && self.omitted != Omitted::Incarnations
                && (self.omitted != Omitted::OthersIncarnations || other == asker);
            let machine = if is_compared { note.incarnations[other]? } else { Machine::This };
            Some(Incarnation { id: machine as u64, resumptions: 0 })
        };
        Report {
            condition,
            ballot: Ballot { term: 1, candidate: leader.unwrap_or(0), elected: true },
            last: Position { index: log as u64, ..Position::default() },
            lineup: Lineup::founding(Seats::first(self.size)),
            is_ready: false,
            era: 0,
            origin: None,
            fit: true,
            lacks: Default::default(),
            is_unbroken: false,
            running_since: None,
            released: Default::default(),
            incarnations: std::array::from_fn(incarnation),
        }
    }
}

/// Every smallest majority of a group of `size`.
fn majorities(size: usize) -> impl Iterator<Item = Vec<usize>> {
    let sets = Seats::first(size).subsets().filter(move |set| set.len() == size / 2 + 1);
    sets.map(|set| set.iter().collect())
}

fn commit(mut world: World, majority: &[usize]) -> World {
    let age = |log: &mut Log| *log = Log::Stale.min(*log);
    for member in &mut world {
        age(&mut member.log);
        member.notes().for_each(|note| age(&mut note.log));
        member.testimonies.iter_mut().flatten().for_each(|testimony| age(&mut testimony.log));
    }
    for member in majority {
        let Member { log, note, testimonies, .. } = &mut world[*member];
        (*log, note.log) = (Log::Whole, Log::Whole);
        testimonies.iter_mut().flatten().for_each(|testimony| testimony.is_disk_in_use = false);
    }
    world
}

/// An orderly stop has `witnesses`, and a crash has none.
fn stop(mut world: World, own: usize, witnesses: Seats) -> World {
    for member in &mut world {
        member.testimonies.get_mut(own).map(Option::take);
    }
    world[own].notes().for_each(|note| note.parted_last &= witnesses.is_empty());
    let Member { log, note, testimonies, .. } = &mut world[own];
    for testimony in testimonies.iter_mut() {
        testimony.take_if(|testimony| testimony.was_asked);
    }
    if !witnesses.is_empty() {
        testimonies.iter_mut().flatten().for_each(|testimony| testimony.is_disk_in_use = false);
        let seen = Testimony { log: *log, witnesses, is_disk_in_use: true, was_asked: false };
        witnesses.iter().for_each(|witness| testimonies[witness] = Some(seen));
        (note.witnesses, note.parted_last) = (witnesses, true);
    }
    world
}

/// The member's own disk, an empty or old one, or its copy from a stop that a witness has seen.
fn with_any_disk(world: World, own: usize) -> Vec<World> {
    let with = |log: Log, witnesses: Seats| {
        let mut world = world;
        world[own].log = log;
        for seen in world[own].testimonies.iter_mut().flatten() {
            seen.is_disk_in_use = seen.witnesses == witnesses;
        }
        world
    };
    let testimonies = world[own].testimonies.into_iter().flatten();
    let copies = testimonies.map(|seen| with(seen.log, seen.witnesses));
    [world, with(Log::Empty, Seats::NONE), with(Log::Stale, Seats::NONE)]
        .into_iter()
        .chain(copies)
        .collect()
}

fn change_machines(mut world: World, own: usize) -> World {
    let Member { note, other_machine, .. } = &mut world[own];
    let left = Some(*note).filter(|note| note.log != Log::Empty);
    *note = std::mem::replace(other_machine, left).unwrap_or(NO_NOTE);
    for note in world.iter_mut().flat_map(Member::notes) {
        note.incarnations[own] = match note.incarnations[own] {
            Some(Machine::This) => left.map(|_| Machine::Other),
            Some(Machine::Other) => Some(Machine::This),
            None => None,
        };
    }
    world
}

const THREE: Model = Model {
    size: 3,
    restarting: 3,
    parting: 1,
    has_two_machines: true,
    witness_sets: 3,
    witnesses_min: 1,
    omitted: Omitted::Nothing,
};
/// With no witnesses, a restart of one of the other three can only make members wait.
const FIVE: Model = Model { size: 5, restarting: 2, witness_sets: 0, witnesses_min: 2, ..THREE };

#[test]
fn no_order_of_restarts_loses_a_commit_in_a_group_of_three() {
    println!("{} states", THREE.explore().expect("a commit is lost"));
}

#[test]
fn no_order_of_one_members_restarts_loses_a_commit_in_a_group_of_five() {
    println!(
        "{} states",
        Model { restarting: 1, witness_sets: 2, ..FIVE }.explore().expect("a commit is lost")
    );
}

#[test]
fn no_commit_is_lost_in_a_group_of_five_if_more_than_two_see_a_member_stop() {
    for witnesses_min in [3, 4] {
        let model = Model { restarting: 1, witness_sets: 1, witnesses_min, ..FIVE };
        println!("{} states", model.explore().expect("a commit is lost"));
    }
}

#[test]
#[ignore = "it takes minutes; run it whenever the rules in `survey` or `resumption` change"]
fn no_commit_is_lost_in_a_group_of_five_if_a_witness_stops_in_order_and_names_its_own() {
    let model = Model { parting: 2, has_two_machines: false, witness_sets: 1, ..FIVE };
    println!("{} states", model.explore().expect("a commit is lost"));
    assert_eq!(Model { omitted: Omitted::TheWitness, ..model }.explore(), None);
}

#[test]
#[ignore = "it takes minutes; run it whenever the rules in `survey` or `resumption` change"]
fn no_order_of_two_members_restarts_loses_a_commit_unless_each_checks_only_its_own_incarnation() {
    println!("{} states", FIVE.explore().expect("a commit is lost"));
    assert_eq!(Model { omitted: Omitted::OthersIncarnations, ..FIVE }.explore(), None);
}

#[test]
fn a_commit_is_lost_without_any_one_part_of_the_rule() {
    for omitted in [
        Omitted::ComparingTheDisk,
        Omitted::Incarnations,
        Omitted::TheWitness,
        Omitted::WhoHasAsked,
        Omitted::TheSecondWitness,
    ] {
        assert_eq!(Model { omitted, ..THREE }.explore(), None, "{omitted:?}");
    }
    assert_eq!(
        Model { restarting: 1, witness_sets: 1, omitted: Omitted::TheSecondWitness, ..FIVE }
            .explore(),
        None
    );
}
