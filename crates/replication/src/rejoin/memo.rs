//! What a member has promised, kept in its machine's memory. That outlasts a crash of its process, and
//! is in no backup. So until the machine reboots, it tells the member's own disk from an old copy.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veil_disk::durable::at;

use super::last_known_membership::LastKnownMembership;
use super::testimony::{Released, RunId};
use crate::files::blocking;
use crate::membership::Seats;
use crate::types::{Ballot, Incarnation, Incarnations, Milestone, Position};
use crate::{Config, record};

/// In the data directory: the id of the incarnation that the data belongs to.
const INCARNATION: &str = "incarnation";
/// Every note is padded to this. One write within a page then replaces the last note whole, even if
/// the process is killed during it.
const NOTE_BYTES: usize = 512;
/// Where the last applied entry is noted. It follows the note, which release 0.5.0 can therefore read.
const APPLIED_OFFSET: u64 = NOTE_BYTES as u64;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Note {
    /// The log as of its last sync.
    ballot: Ballot,
    last: Position,
    incarnations: Incarnations,
    /// Of the last [parting](super::parting), until a later run has heard from one.
    witnesses: Seats,
    /// The run that named them.
    parted: u64,
    released: Released,
    /// See [`super::breaks`].
    running_since: Option<u64>,
    /// It is a fact about the group, so it outlasts a [renunciation](Memo::renounce).
    milestone: Option<Milestone>,
    /// This outlasts a renunciation too.
    membership: LastKnownMembership,
}

pub(crate) struct Memo {
    member: usize,
    /// What this run is unless it resumes another.
    fresh: Incarnation,
    /// `None` if there is no place for a memo.
    path: Option<PathBuf>,
    incarnation_path: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    note: Note,
    /// The last entry that the member has applied, in this run or else in an earlier one.
    applied: Position,
    /// The group is on old copies, perhaps by mistake. Its latest data must not seem to lack what they apply.
    is_applied_held: bool,
    /// Open only while the member has forgotten nothing.
    file: Option<File>,
    /// The note is an earlier run's, and no majority has confirmed that yet.
    is_claim: bool,
}

impl Memo {
    /// It must be [claimed](Self::claim) or [renounced](Self::renounce) before it is used.
    pub fn new(config: &Config, group: &str, run: RunId) -> Self {
        let (member, fresh) = (config.member, Incarnation { id: run as u64, resumptions: 0 });
        // A copy of a whole cluster in another directory has a history of its own.
        let data_dir = std::path::absolute(&config.data_dir).unwrap_or_default();
        let name = format!("{group} {member} {} {}", config.own_url(), data_dir.display());
        let name = blake3::hash(name.as_bytes());
        let path =
            config.memo_dir.as_ref().map(|dir| dir.join(format!("veil-{}", &name.to_hex()[..32])));
        let incarnation_path = config.data_dir.join(INCARNATION);
        Self { member, fresh, path, incarnation_path, state: Mutex::default() }
    }

    /// Takes up the last run's memo, if a disk with this `ballot` and `last` entry has all of it.
    pub fn claim(&self, ballot: Ballot, last: Position) -> bool {
        let (Some((file, note)), Ok(Some(id))) =
            (self.read(), record::read::<u64>(&self.incarnation_path))
        else {
            return false;
        };
        let is_own = note.incarnations[self.member].is_some_and(|own| own.id == id);
        let fits = is_own && ballot >= note.ballot && last >= note.last;
        if fits {
            let mut state = self.state.lock();
            *state = State { note, file: Some(file), is_claim: true, ..*state };
        }
        fits
    }

    /// Takes up what the last run knew of the group, whichever disk this is.
    pub fn recall_group(&self) {
        let Some((file, last)) = self.read() else { return };
        let State { note, applied, .. } = &mut *self.state.lock();
        *applied = read_at(&file, APPLIED_OFFSET).unwrap_or_default();
        note.milestone = last.milestone;
        note.membership = last.membership;
    }

    /// Other users can write to the directory, so only a file of the data's own user counts.
    fn read(&self) -> Option<(File, Note)> {
        let path = self.path.as_ref()?;
        let (found, data) = (path.symlink_metadata().ok()?, self.incarnation_path.metadata().ok()?);
        if !found.is_file() || found.uid() != data.uid() {
            return None;
        }
        let file = File::options().read(true).write(true).open(path).ok()?;
        let note = read_at(&file, 0)?;
        Some((file, note))
    }

    /// For a member that has resumed.
    pub fn confirm(&self) -> io::Result<()> {
        self.state.lock().is_claim = false;
        self.change(|note| {
            note.witnesses = Seats::NONE;
            note.incarnations[self.member].iter_mut().for_each(|own| own.resumptions += 1);
        })
    }

    /// For a member that will rejoin without the memo. It must then survey the others again, as what
    /// the memo said of them may be from before it ran on another machine.
    pub fn renounce(&self) {
        let mut state = self.state.lock();
        let Note { milestone, membership, .. } = state.note;
        let note = Note { milestone, membership, ..Note::default() };
        *state = State { note, applied: state.applied, ..State::default() };
        state.note.incarnations[self.member] = Some(self.fresh);
        // One that is left names an incarnation that the others will not confirm.
        let _ = self.path.as_deref().map(|path| create(path, &note, state.applied));
    }

    /// Starts the memo, for a member that has caught up and whose log is synced.
    pub async fn keep(&self) -> io::Result<()> {
        let Some(path) = self.path.as_ref().filter(|_| !self.is_kept()) else { return Ok(()) };
        let (on_disk, id) = (self.incarnation_path.clone(), self.fresh.id);
        blocking(move || record::write(&on_disk, &id)).await?;
        let mut state = self.state.lock();
        match create(path, &state.note, state.applied).map_err(at(path)) {
            Ok(file) => state.file = Some(file),
            Err(error) => {
                tracing::warn!(%error, "after a crash, this member will wait for all others")
            }
        }
        Ok(())
    }

    fn is_kept(&self) -> bool {
        self.state.lock().file.is_some()
    }

    /// The member must not answer for a sync before this has returned.
    pub fn note_sync(&self, ballot: Ballot, last: Position) -> io::Result<()> {
        self.change(|note| (note.ballot, note.last) = (ballot, last))
    }

    pub fn note_applied(&self, last: Position) -> io::Result<()> {
        let State { applied, file, is_applied_held: false, .. } = &mut *self.state.lock() else {
            return Ok(());
        };
        *applied = last;
        file.as_ref().map_or(Ok(()), |file| write_at(file, &last, APPLIED_OFFSET))
    }

    pub fn hold_applied(&self, is_held: bool) {
        self.state.lock().is_applied_held = is_held;
    }

    pub fn applied(&self) -> Position {
        self.state.lock().applied
    }

    /// A failure to write it shows at the next sync.
    pub fn note_milestone(&self, milestone: Option<Milestone>) {
        if milestone > self.milestone() {
            let _ = self.change(|note| note.milestone = note.milestone.max(milestone));
        }
    }

    pub fn milestone(&self) -> Option<Milestone> {
        self.state.lock().note.milestone
    }

    pub fn note_membership(&self, membership: LastKnownMembership) -> io::Result<()> {
        self.change(|note| note.membership = membership)
    }

    pub fn membership(&self) -> LastKnownMembership {
        self.state.lock().note.membership
    }

    pub fn note_witnesses(&self, witnesses: Seats) -> io::Result<()> {
        self.change(|note| (note.witnesses, note.parted) = (witnesses, self.fresh.id))
    }

    /// None, if the run that named them `is_released`.
    pub fn witnesses(&self, is_released: impl Fn(&u64) -> bool) -> Seats {
        let note = self.state.lock().note;
        if is_released(&note.parted) { Seats::NONE } else { note.witnesses }
    }

    pub fn note_running_since(&self, index: u64) -> io::Result<()> {
        self.change(|note| note.running_since = Some(index))
    }

    pub fn running_since(&self) -> Option<u64> {
        self.state.lock().note.running_since
    }

    pub fn note_released(&self, run: RunId) -> io::Result<()> {
        self.change(|note| {
            if !note.released.contains(&(run as u64)) {
                note.released.rotate_right(1);
                note.released[0] = run as u64;
            }
        })
    }

    pub fn released(&self) -> Released {
        self.state.lock().note.released
    }

    pub fn note_incarnation(&self, member: usize, incarnation: Incarnation) -> io::Result<()> {
        self.change(|note| note.incarnations[member] = Some(incarnation))
    }

    pub fn incarnations(&self) -> Incarnations {
        self.state.lock().note.incarnations
    }

    /// What the others are to note of this member. A claim is for them to judge, so it is left out.
    pub fn introduction(&self) -> Option<Incarnation> {
        let state = self.state.lock();
        state.note.incarnations[self.member].filter(|_| !state.is_claim)
    }

    fn change(&self, change: impl FnOnce(&mut Note)) -> io::Result<()> {
        let State { note, file, .. } = &mut *self.state.lock();
        change(note);
        file.as_ref().map_or(Ok(()), |file| write_at(file, note, 0))
    }
}

fn create(path: &Path, note: &Note, applied: Position) -> io::Result<File> {
    remove(path)?;
    let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    write_at(&file, &applied, APPLIED_OFFSET)?;
    write_at(&file, note, 0).map(|()| file)
}

fn read_at<T: BorshDeserialize>(file: &File, offset: u64) -> Option<T> {
    let mut padded = [0; NOTE_BYTES];
    file.read_exact_at(&mut padded, offset).ok()?;
    record::decode(&Vec::<u8>::deserialize(&mut &padded[..]).ok()?).ok()
}

fn write_at(file: &File, value: &impl BorshSerialize, offset: u64) -> io::Result<()> {
    let mut padded = [0; NOTE_BYTES];
    record::encode(value)?.serialize(&mut &mut padded[..])?;
    file.write_all_at(&padded, offset)
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

#[cfg(test)]
mod tests {
    use veil_rpc::Role;
    use veil_testkit::{TestAuthority, free_address};

    use super::*;

    #[tokio::test]
    async fn a_memo_fits_only_its_own_latest_disk_and_nothing_of_it_outlasts_a_renunciation() {
        let dir = tempfile::tempdir().unwrap();
        let authority = TestAuthority::new(&dir.path().join("keys"));
        let urls = Vec::from_iter((0..3).map(|_| authority.url(Role::Sequencer, free_address())));
        let memo_dir = Some(dir.path().into());
        let config = Config { memo_dir, ..Config::new(dir.path().into(), urls, 0) };
        let ballot = |term| Ballot { term, ..Ballot::default() };
        let last = |index| Position { index, ..Position::default() };
        let first = Memo::new(&config, "group", 1);
        first.renounce();
        first.keep().await.unwrap();
        first.note_sync(ballot(2), last(9)).unwrap();
        first.note_incarnation(1, Incarnation { id: 7, resumptions: 0 }).unwrap();

        let second = Memo::new(&config, "group", 2);
        assert!(!second.claim(ballot(1), last(9)) && !second.claim(ballot(2), last(8)));
        record::write(&dir.path().join(INCARNATION), &5_u64).unwrap();
        assert!(!second.claim(ballot(2), last(9)));
        record::write(&dir.path().join(INCARNATION), &1_u64).unwrap();
        assert!(second.claim(ballot(2), last(9)));
        assert_eq!((second.introduction(), second.incarnations()), (None, first.incarnations()));

        second.renounce();
        assert_eq!(second.incarnations()[..2], [Some(second.fresh), None]);
        assert!(!Memo::new(&config, "group", 3).claim(ballot(2), last(9)));
    }
}
