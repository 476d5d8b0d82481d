//! Where each member is, and which of the machines that have had its place counts.
//!
//! A member that has moved brings the news itself, in its survey. The others store it, and from then
//! on neither call its old machine nor answer that. So the two never act as one member at once.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use tonic::service::Interceptor;
use tonic::{Request, Status};
use veil_rpc::{Member, Route};

use crate::error::is_damage;
use crate::files::blocking;
use crate::testimony::Run;
use crate::{Config, Error, record};

const FILE: &str = "members";
const CALLER_HEADER: &str = "veil-member";
const GROUP_HEADER: &str = "veil-group";
/// What the old machine sent before the news may still be in a queue, where no report would show it.
const SETTLING_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Roster {
    path: PathBuf,
    pub own: Caller,
    pub run: Run,
    /// Groups of one role, as two exchanges, have certificates that are alike.
    group: AsciiMetadataValue,
    pub routes: Vec<Route>,
    pub members: watch::Sender<Vec<Member>>,
    /// Held while the file is written.
    learning: tokio::sync::Mutex<()>,
    changed_at: Mutex<Option<Instant>>,
}

/// A member, and how many moves it had made when its machine was set up.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub member: usize,
    moves: usize,
}

impl Roster {
    /// The configured members, and the later moves that are on record.
    pub async fn open(config: &Config, group: &str) -> Result<Self, Error> {
        let (path, members) = (config.data_dir.join(FILE), config.roster());
        let stored = match record::read::<Vec<Member>>(&path) {
            // The others tell it again before it takes part.
            Err(error) if is_damage(&error) => None,
            stored => stored?,
        };
        let mut roster = Self {
            path,
            own: Caller { member: config.member, moves: members[config.member].former.len() },
            run: rand::random(),
            group: blake3::hash(group.as_bytes()).to_hex()[..16].try_into().expect("it is hex"),
            routes: config.members.iter().map(Route::new).collect(),
            members: watch::Sender::new(members),
            learning: Default::default(),
            changed_at: Mutex::default(),
        };
        if let Some(members) = roster.merged(stored.unwrap_or_default()) {
            let Member { address, former } = &members[config.member];
            if address == config.own_url().address() {
                roster.own.moves = former.len();
            }
            roster.adopt(members)?;
        }
        Ok(roster)
    }

    /// Takes in the moves that another member knows of.
    pub async fn learn(&self, heard: Vec<Member>) -> io::Result<()> {
        if self.merged(heard.clone()).is_none() {
            return Ok(());
        }
        let _learning = self.learning.lock().await;
        let Some(members) = self.merged(heard) else { return Ok(()) };
        let (path, stored) = (self.path.clone(), members.clone());
        blocking(move || record::write(&path, &stored)).await?;
        *self.changed_at.lock() = Some(Instant::now());
        self.adopt(members).map_err(io::Error::other)
    }

    /// `None` if `heard` has nothing new.
    fn merged(&self, heard: Vec<Member>) -> Option<Vec<Member>> {
        let mut members = self.members.borrow().clone();
        let pairs = members.iter_mut().zip(heard);
        let later = pairs.filter(|(known, heard)| heard.former.len() > known.former.len());
        (later.map(|(known, heard)| *known = heard).count() > 0).then_some(members)
    }

    fn adopt(&self, members: Vec<Member>) -> Result<(), veil_rpc::Error> {
        self.routes.iter().zip(&members).try_for_each(|(route, it)| route.move_to(&it.address))?;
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

    /// Whether no other machine is known to have taken the caller's place.
    pub fn counts(&self, Caller { member, moves }: Caller) -> bool {
        self.members.borrow().get(member).is_some_and(|known| known.former.len() <= moves)
    }

    /// Returns once the member is known to have moved since this machine, at `address`, started.
    pub async fn replaced(&self, address: &str) -> Error {
        let (Caller { member, moves }, mut members) = (self.own, self.members.subscribe());
        let moved = members.wait_for(|members| members[member].former.len() > moves).await;
        match &moved.expect("the roster outlives this call")[member].address {
            now if now == address => Error::MovedBack,
            now => Error::Replaced(now.clone()),
        }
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
