//! Who is in each seat, and which of the machines that have had it counts.
//!
//! A member that is new or has moved brings the news itself, in its survey. The others store it, and from then
//! on neither call its old machine nor answer that. So the two never act as one member at once.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use tonic::service::Interceptor;
use tonic::{Request, Status};
use veil_rpc::{MEMBERS_MAX, Member, NodeUrl, Route, Stage};

use crate::error::is_damage;
use crate::files::blocking;
use crate::membership::Seats;
use crate::rejoin::testimony::RunId;
use crate::{Config, Error, record};

const FILE: &str = "members";
const CALLER_HEADER: &str = "veil-member";
const GROUP_HEADER: &str = "veil-group";
/// What the old machine sent before the news may still be in a queue, where no report would show it.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Roster {
    path: PathBuf,
    /// See [`Config::roster_copy`].
    copy: Option<PathBuf>,
    pub own: Caller,
    pub run: RunId,
    /// Groups of one role, as two exchanges, have certificates that are alike.
    group: AsciiMetadataValue,
    /// One for each seat that a group can have.
    pub routes: Vec<Route>,
    pub members: watch::Sender<Vec<Member>>,
    /// Held while the file is written.
    learning: Arc<tokio::sync::Mutex<()>>,
    changed_at: Mutex<Option<Instant>>,
    /// Why the latest news could not be stored. The member answers no survey that brings it meanwhile.
    pub write_failure: Mutex<Option<String>>,
}

/// A member, and how many moves it had made when its machine was set up.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub member: usize,
    moves: usize,
}

impl Roster {
    /// The configured members, and the later changes that are on record.
    pub async fn open(config: &Config, group: &str) -> Result<Self, Error> {
        let members = config.roster();
        let route = |seat| Route::new(config.members.get(seat).unwrap_or(config.own_url()));
        let mut roster = Self {
            path: config.data_dir.join(FILE),
            copy: config.roster_copy.clone(),
            own: Caller { member: config.member, moves: members[config.member].former.len() },
            run: rand::random(),
            group: blake3::hash(group.as_bytes()).to_hex()[..16].try_into().expect("it is hex"),
            routes: (0..MEMBERS_MAX).map(route).collect(),
            members: watch::Sender::new(members),
            learning: Default::default(),
            changed_at: Mutex::default(),
            write_failure: Mutex::default(),
        };
        for path in roster.copy.iter().chain([&roster.path]) {
            if let Some(members) = roster.merged(read(path)?) {
                roster.members.send_replace(members);
            }
        }
        let members = roster.members.borrow().clone();
        let Member { address, former, .. } = &members[config.member];
        if address == config.own_url().address() {
            roster.own.moves = former.len();
        }
        roster.adopt(members)?;
        Ok(roster)
    }

    /// Takes in the changes that another member knows of.
    pub async fn learn(&self, heard: Vec<Member>) -> io::Result<()> {
        if self.merged(heard.clone()).is_none() {
            return Ok(());
        }
        let writing = self.learning.clone().lock_owned().await;
        let Some(members) = self.merged(heard) else { return Ok(()) };
        let (path, copy, stored) = (self.path.clone(), self.copy.clone(), members.clone());
        let needs_copy = !only_departs(&self.members.borrow(), &members);
        let write = move || {
            match copy.map_or(Ok(()), |copy| record::write_second(&copy, &stored)) {
                Err(error) if !needs_copy => {
                    tracing::warn!(%error, "cannot copy who the members are")
                }
                copied => copied?,
            }
            record::write_second(&path, &stored)
        };
        // The write goes on even if the caller gives up, so it holds the lock.
        let written = blocking(move || write().map(|()| writing)).await;
        let failure = written.as_ref().err().map(ToString::to_string);
        let earlier = std::mem::replace(&mut *self.write_failure.lock(), failure);
        if let (Err(error), None) = (&written, earlier) {
            tracing::error!(%error, "cannot store a change of the group's members");
        }
        let _writing = written?;
        let has_moved = |(old, new): (&Member, &Member)| {
            old.former.len() < new.former.len() && old.stage() != Stage::Left
        };
        if self.members.borrow().iter().zip(&members).any(has_moved) {
            *self.changed_at.lock() = Some(Instant::now());
        }
        self.adopt(members).map_err(io::Error::other)
    }

    /// Brings those of `members` that are in `seats` to `stage`, unless there is later news of them.
    pub async fn advance(&self, members: &[Member], seats: Seats, stage: Stage) -> io::Result<()> {
        let mut members = members.to_vec();
        seats.iter().for_each(|seat| members[seat].set_stage(stage));
        self.learn(members).await
    }

    /// Whether `heard` could be of the same group. Only a member that was added can be news.
    pub fn fits(&self, heard: &[Member]) -> bool {
        let own = self.members.borrow();
        let mut extra = own.iter().skip(heard.len()).chain(heard.iter().skip(own.len()));
        extra.all(|member| member.stage() != Stage::Founding)
    }

    /// `None` if `heard` has nothing new.
    fn merged(&self, heard: Vec<Member>) -> Option<Vec<Member>> {
        let (known, url) = (self.members.borrow(), self.routes[0].url());
        let is_valid =
            |member: &Member| NodeUrl::new(url.role(), &member.address, url.authority()).is_ok();
        let mut members = known.clone();
        for (seat, heard) in heard.into_iter().take(MEMBERS_MAX).take_while(is_valid).enumerate() {
            match members.get_mut(seat) {
                Some(member) if heard.is_later_than(member) => *member = heard,
                Some(_) => {}
                None => members.push(heard),
            }
        }
        (members != *known).then_some(members)
    }

    fn adopt(&self, members: Vec<Member>) -> Result<(), veil_rpc::Error> {
        for (seat, route) in self.routes.iter().enumerate() {
            let member = members.get(seat).filter(|member| member.stage() != Stage::Left);
            member.map(|member| route.move_to(&member.address)).transpose()?;
            route.set_vacant(member.is_none());
        }
        self.members.send_replace(members);
        Ok(())
    }

    pub fn stamp(&self) -> Stamp {
        let caller = format!("{}.{}", self.own.member, self.own.moves);
        let caller = caller.try_into().expect("digits are valid in a header");
        Stamp { caller, group: self.group.clone() }
    }

    pub fn require_group(&self, metadata: &MetadataMap) -> Result<(), Status> {
        let other = || Status::failed_precondition("its address is that of another group's member");
        (metadata.get(GROUP_HEADER) == Some(&self.group)).then_some(()).ok_or_else(other)
    }

    /// Whether this member's report can be relied on.
    pub fn is_settled(&self) -> bool {
        self.changed_at.lock().is_none_or(|at| at.elapsed() > SETTLING_TIME)
    }

    /// Whether the caller is not known to have left, or to have lost its place to another machine.
    pub fn counts(&self, Caller { member, moves }: Caller) -> bool {
        self.members
            .borrow()
            .get(member)
            .is_some_and(|known| known.former.len() <= moves && known.stage() != Stage::Left)
    }

    /// Returns once the member is known to have moved or left since this machine, at `address`, started.
    pub async fn replaced(&self, address: &str) -> Error {
        let (Caller { member, moves }, mut members) = (self.own, self.members.subscribe());
        let is_gone = |own: &Member| own.former.len() > moves || own.stage() == Stage::Left;
        let gone = members.wait_for(|members| is_gone(&members[member])).await;
        match &gone.expect("the roster outlives this call")[member] {
            now if now.stage() == Stage::Left => Error::Removed,
            now if now.address == address => Error::MovedBack,
            now => Error::Replaced(now.address.clone()),
        }
    }
}

/// A member that has lost such news only waits for more members than it needs to, until one of them tells it.
fn only_departs(known: &[Member], later: &[Member]) -> bool {
    let departs = |(old, new): (&Member, &Member)| old == new || !new.stage().is_staying();
    known.len() == later.len() && known.iter().zip(later).all(departs)
}

fn read(path: &Path) -> io::Result<Vec<Member>> {
    let founder = |(address, former)| Member { address, former, ..Member::default() };
    let migrate = |members: Vec<(String, Vec<String>)>| members.into_iter().map(founder).collect();
    match record::read_either(path, migrate) {
        // The others tell it again before it takes part.
        Err(error) if is_damage(&error) => Ok(Vec::new()),
        stored => Ok(stored?.unwrap_or_default()),
    }
}

impl Caller {
    pub fn of(metadata: &MetadataMap) -> Option<Self> {
        let (member, moves) = metadata.get(CALLER_HEADER)?.to_str().ok()?.split_once('.')?;
        Some(Self { member: member.parse().ok()?, moves: moves.parse().ok()? })
    }
}

/// Says who is calling.
#[derive(Clone)]
pub(crate) struct Stamp {
    caller: AsciiMetadataValue,
    group: AsciiMetadataValue,
}

impl Interceptor for Stamp {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert(CALLER_HEADER, self.caller.clone());
        request.metadata_mut().insert(GROUP_HEADER, self.group.clone());
        Ok(request)
    }
}
