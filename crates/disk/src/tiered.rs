//! Append-only files whose older parts can be moved to other disks while they are in use.
//!
//! A part is copied, linked as `moved/NAME.OFFSET` beside the file, and only then made a hole in it.
//! The file keeps its name and its length, and whoever reads it through [`read`] sees no change.
//! The bytes at an offset must never change, other than to be mended or after [`forget_past_ends`].

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::RwLock;

use crate::durable::{self, at};
use crate::uncached;

const LINKS: &str = "moved";
/// A part is about a sixteenth of what lies before it, within these limits.
const PART_BYTES_MIN: u64 = 64 << 10;
const PART_BYTES_MAX: u64 = 64 << 20;

/// Shared by moves, so that none that began before its file was deleted can leave a link behind.
static MOVES: RwLock<()> = RwLock::new(());

/// A range of a file that is moved as one.
pub struct Part {
    pub bytes: Range<u64>,
    link: PathBuf,
}

/// Fills `into` from `offset` of `file`, which is open at `path`.
pub fn read(file: &File, path: &Path, offset: u64, mut into: &mut [u8]) -> io::Result<()> {
    for (part, wanted) in parts(path, offset..offset + into.len() as u64) {
        let own = into.split_off_mut(..wanted.clone().count()).expect("the parts add up");
        if !part.is_moved()? {
            file.read_exact_at(own, wanted.start).map_err(at(path))?;
        }
        // It may have been moved meanwhile, and then that read a hole.
        if part.is_moved()? {
            let copy = File::open(&part.link);
            let read = copy.and_then(|it| it.read_exact_at(own, wanted.start - part.bytes.start));
            read.map_err(at(&part.link))?;
        }
    }
    Ok(())
}

/// Overwrites damaged bytes wherever they now are, and syncs them. A lost copy is not begun again,
/// as it would then look whole.
pub fn mend(file: &File, path: &Path, offset: u64, mut bytes: &[u8]) -> io::Result<()> {
    let write = |file: &File, offset, bytes: &[u8]| {
        file.write_all_at(bytes, offset).and_then(|()| file.sync_data())
    };
    for (part, wanted) in parts(path, offset..offset + bytes.len() as u64) {
        let own = bytes.split_off(..wanted.clone().count()).expect("the parts add up");
        if part.is_moved()? {
            let copy = File::options().write(true).open(&part.link);
            let written = copy.and_then(|copy| write(&copy, wanted.start - part.bytes.start, own));
            written.map_err(at(&part.link))?;
        } else {
            write(file, wanted.start, own).map_err(at(path))?;
        }
    }
    Ok(())
}

/// The parts of the file at `path` that end by `offset`.
pub fn parts_before(path: &Path, offset: u64) -> impl Iterator<Item = Part> {
    parts(path, 0..offset).map(|(part, _)| part).filter(move |part| part.bytes.end <= offset)
}

/// The parts of the files in `dir` that have been moved, each with its file's name.
pub fn moved_parts(dir: &Path) -> io::Result<Vec<(String, Part)>> {
    let links = dir.join(LINKS);
    let entries = match fs::read_dir(&links) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.map_err(at(&links))?,
    };
    let mut parts = Vec::new();
    for entry in entries {
        let link = entry?.file_name();
        if let Some((name, start)) = link.to_string_lossy().rsplit_once('.')
            && let Ok(start) = start.parse()
        {
            parts.push((name.to_owned(), Part::at(&dir.join(name), start)));
        }
    }
    Ok(parts)
}

/// Deletes what was moved from past the present ends of the files in `dir`, so that other bytes can
/// be written there. That is every part of a file that has been deleted.
pub fn forget_past_ends(dir: &Path) -> io::Result<()> {
    let _no_move = MOVES.write();
    for (name, part) in moved_parts(dir)? {
        let path = dir.join(name);
        let length = match fs::metadata(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            file => file.map_err(at(&path))?.len(),
        };
        if length < part.bytes.end {
            part.take_back(&path, length)?;
        }
    }
    Ok(())
}

/// Each part that `bytes` touch, and which of them it holds.
fn parts(path: &Path, mut bytes: Range<u64>) -> impl Iterator<Item = (Part, Range<u64>)> {
    std::iter::from_fn(move || {
        let part = (!bytes.is_empty()).then(|| Part::at(path, bytes.start))?;
        let own = bytes.start..bytes.end.min(part.bytes.end);
        bytes.start = own.end;
        Some((part, own))
    })
}

impl Part {
    fn at(path: &Path, offset: u64) -> Self {
        let size = ((1 << (offset | 1).ilog2()) / 16).clamp(PART_BYTES_MIN, PART_BYTES_MAX);
        let start = offset - offset % size;
        let mut name = path.file_name().unwrap_or_default().to_owned();
        name.push(format!(".{start}"));
        Self { bytes: start..start + size, link: path.with_file_name(LINKS).join(name) }
    }

    /// Where its copy is, if it has been moved.
    pub fn copy(&self) -> io::Result<Option<PathBuf>> {
        match fs::read_link(&self.link) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            copy => copy.map(Some).map_err(at(&self.link)),
        }
    }

    fn is_moved(&self) -> io::Result<bool> {
        self.copy().map(|copy| copy.is_some())
    }

    /// Whether it takes any room in `file`. One that was moved does again if it is written again.
    pub fn is_in(&self, file: &File) -> io::Result<bool> {
        Ok(holes::next_data(file, self.bytes.start)?.is_some_and(|at| at < self.bytes.end))
    }

    /// Whether its link leads to a file of its length.
    pub fn has_copy(&self) -> bool {
        self.fits(&self.link)
    }

    /// Whether `dir` has a file of its name and length, linked or not.
    pub fn is_stored_in(&self, dir: &Path) -> bool {
        self.fits(&self.name_in(dir))
    }

    fn fits(&self, copy: &Path) -> bool {
        fs::metadata(copy).is_ok_and(|file| file.len() == self.bytes.end - self.bytes.start)
    }

    fn name_in(&self, dir: &Path) -> PathBuf {
        dir.join(self.link.file_name().expect("a link has a name"))
    }

    /// Links it to its copy in `dir`, an absolute path, if that has one of the name that it is linked to.
    pub fn find_in(&self, dir: &Path) -> io::Result<bool> {
        let linked = self.copy()?.unwrap_or_default();
        let copy = linked.file_name().map_or_else(|| self.name_in(dir), |name| dir.join(name));
        if self.fits(&copy) { self.link_to(&copy).map(|()| true) } else { Ok(false) }
    }

    /// Moves it to `dir`, an absolute path, from where it was moved before or else from `file`. A
    /// crash at any point leaves it whole in one place or the other.
    ///
    /// `file` may have zeros for what was moved, if it has been copied without its holes.
    pub fn move_to(&self, dir: &Path, file: &File) -> io::Result<()> {
        let _moving = MOVES.read();
        if file.metadata()?.nlink() == 0 {
            return Err(at(&self.link)(io::ErrorKind::NotFound.into()));
        }
        let (earlier, mut bytes) = (self.copy()?, vec![0; self.bytes.clone().count()]);
        if let Some(copy) = &earlier {
            File::open(copy).and_then(|it| it.read_exact_at(&mut bytes, 0)).map_err(at(copy))?;
        } else {
            file.read_exact_at(&mut bytes, self.bytes.start)?;
            if bytes.iter().all(|byte| *byte == 0) {
                return Err(at(&self.link)(io::ErrorKind::NotFound.into()));
            }
        }
        self.store(dir, &bytes)?;
        self.free(file)?;
        // Two paths may lead to one file.
        let copy = fs::canonicalize(&self.link)?;
        let is_other = |earlier: &PathBuf| fs::canonicalize(earlier).is_ok_and(|it| it != copy);
        earlier.filter(is_other).map_or(Ok(()), |earlier| durable::remove(&earlier))
    }

    /// Makes `bytes` its copy in `dir`, an absolute path. A whole copy that differs is of another
    /// history, which someone may still want. So that stays, and this one gets a suffix.
    pub fn store(&self, dir: &Path, bytes: &[u8]) -> io::Result<()> {
        let (draft, mut copy) = (dir.join("part.tmp"), self.name_in(dir));
        let holds = |path: &Path| uncached::read(path).map(|it| it == bytes).map_err(at(path));
        let mut is_stored = self.fits(&copy);
        if is_stored && !holds(&copy)? {
            copy.add_extension(&blake3::hash(bytes).to_hex()[..16]);
            is_stored = self.fits(&copy) && holds(&copy)?;
        }
        if !is_stored {
            uncached::write(&draft, bytes)?;
            if !holds(&draft)? {
                return Err(at(&draft)(io::Error::other("it does not hold what was written")));
            }
            durable::rename(&draft, &copy)?;
        }
        self.link_to(&copy)
    }

    /// Gives back the room that it takes in `file`. It must have its copy.
    pub fn free(&self, file: &File) -> io::Result<()> {
        holes::punch(file, &self.bytes)
    }

    /// Returns its bytes before `end` to the file at `path`, and deletes its link and its copy.
    fn take_back(&self, path: &Path, end: u64) -> io::Result<()> {
        let Some(copy) = self.copy()? else { return Ok(()) };
        if end > self.bytes.start {
            let file = File::options().write(true).open(path).map_err(at(path))?;
            let mut bytes = vec![0; (end - self.bytes.start) as usize];
            read(&file, path, self.bytes.start, &mut bytes)?;
            let written = file.write_all_at(&bytes, self.bytes.start);
            written.and_then(|()| file.sync_data()).map_err(at(path))?;
        }
        durable::remove(&self.link)?;
        // Its disk may be gone. A copy with no link is used again only if it holds the right bytes.
        let _ = durable::remove(&copy);
        Ok(())
    }

    fn link_to(&self, copy: &Path) -> io::Result<()> {
        let new_link = self.link.with_file_name("link.tmp");
        durable::create_dir(new_link.parent().expect("a link is in a directory"))?;
        durable::remove(&new_link)?;
        std::os::unix::fs::symlink(copy, &new_link).map_err(at(&new_link))?;
        durable::rename(&new_link, &self.link)
    }
}

mod holes {
    use rustix::fs::{SeekFrom, seek};

    use super::*;

    pub fn next_data(file: &File, from: u64) -> io::Result<Option<u64>> {
        match seek(file, SeekFrom::Data(from)) {
            Err(rustix::io::Errno::NXIO) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    #[cfg(target_os = "linux")]
    pub fn punch(file: &File, bytes: &Range<u64>) -> io::Result<()> {
        use rustix::fs::{FallocateFlags as Flags, fallocate};
        let flags = Flags::PUNCH_HOLE | Flags::KEEP_SIZE;
        Ok(fallocate(file, flags, bytes.start, bytes.end - bytes.start)?)
    }

    #[cfg(not(target_os = "linux"))]
    pub fn punch(_: &File, _: &Range<u64>) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "freeing part of a file needs Linux"))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    struct Fixture {
        file: File,
        path: PathBuf,
        bytes: Vec<u8>,
        others: [PathBuf; 2],
        _dir: tempfile::TempDir,
    }

    impl Fixture {
        fn new() -> Self {
            let dir = tempfile::tempdir().unwrap();
            let (path, others) =
                (dir.path().join("file"), ["a", "b"].map(|it| dir.path().join(it)));
            let bytes: Vec<u8> = (0..3_000_000).map(|at| (at % 251 + 1) as u8).collect();
            fs::write(&path, &bytes).unwrap();
            others.iter().for_each(|dir| fs::create_dir(dir).unwrap());
            let file = File::options().read(true).write(true).open(&path).unwrap();
            Self { file, path, bytes, others, _dir: dir }
        }

        fn move_all(&self, to: usize) -> io::Result<()> {
            let mut parts = parts_before(&self.path, self.bytes.len() as u64);
            parts.try_for_each(|part| part.move_to(&self.others[to], &self.file))
        }

        fn is_whole(&self) -> bool {
            let mut bytes = vec![0; self.bytes.len() - 7];
            read(&self.file, &self.path, 7, &mut bytes).is_ok() && bytes == self.bytes[7..]
        }
    }

    #[test]
    fn parts_cover_a_file_of_any_size_exactly_once() {
        let parts: Vec<_> = parts_before("file".as_ref(), 1 << 32).map(|it| it.bytes).collect();
        assert!(parts.windows(2).all(|pair| pair[0].end == pair[1].start));
        assert!(parts.iter().all(|it| Part::at("file".as_ref(), it.end - 1).bytes == *it));
        assert_eq!((parts[0].start, parts[parts.len() - 1].end, parts.len()), (0, 1 << 32, 224));
    }

    #[test]
    fn a_reader_sees_the_same_bytes_while_the_parts_move() {
        let fixture = Fixture::new();
        std::thread::scope(|scope| {
            let mover = scope.spawn(|| fixture.move_all(0).unwrap());
            while !mover.is_finished() {
                assert!(fixture.is_whole());
            }
        });
        assert!(fixture.file.metadata().unwrap().blocks() * 512 < 200_000);
        for to in [0, 1] {
            fixture.move_all(to).unwrap();
            assert!(fixture.is_whole());
        }
        assert_eq!(fs::read_dir(&fixture.others[0]).unwrap().count(), 0);
    }

    #[test]
    fn a_part_that_is_cut_and_written_again_keeps_its_copy() {
        let fixture = Fixture::new();
        fixture.move_all(0).unwrap();
        fixture.file.set_len(100_000).unwrap();
        fixture.file.write_all_at(&fixture.bytes[100_000..], 100_000).unwrap();
        assert!(fixture.is_whole());
        fixture.move_all(0).unwrap();
        assert!(fixture.is_whole());
    }

    #[test]
    fn a_file_that_is_cut_can_go_on_differently_once_its_later_parts_are_forgotten() {
        let mut fixture = Fixture::new();
        fixture.move_all(0).unwrap();
        fixture.file.set_len(100_000).unwrap();
        forget_past_ends(fixture.path.parent().unwrap()).unwrap();
        fixture.bytes[100_000..].fill(7);
        fixture.file.write_all_at(&fixture.bytes[100_000..], 100_000).unwrap();
        assert!(fixture.is_whole());
        fixture.move_all(0).unwrap();
        assert!(fixture.is_whole());
    }

    #[test]
    fn a_deleted_file_keeps_no_part_even_if_a_mover_still_has_it_open() {
        let fixture = Fixture::new();
        let dir = fixture.path.parent().unwrap();
        Part::at(&fixture.path, 65_536).move_to(&fixture.others[0], &fixture.file).unwrap();
        fs::remove_file(&fixture.path).unwrap();
        forget_past_ends(dir).unwrap();
        assert!(fixture.move_all(0).is_err());
        assert!(moved_parts(dir).unwrap().is_empty());
        assert_eq!(fs::read_dir(&fixture.others[0]).unwrap().count(), 0);
    }

    #[test]
    fn a_file_that_was_copied_without_its_holes_does_not_spoil_the_moved_parts() {
        let fixture = Fixture::new();
        fixture.move_all(0).unwrap();
        fs::write(&fixture.path, fs::read(&fixture.path).unwrap()).unwrap();
        for to in [0, 1] {
            fixture.move_all(to).unwrap();
            assert!(fixture.is_whole());
        }
    }

    #[test]
    fn another_file_s_part_of_the_same_name_is_never_replaced() {
        let (first, mut second) = (Fixture::new(), Fixture::new());
        first.move_all(0).unwrap();
        second.others[0] = first.others[0].clone();
        second.bytes[9] = 0;
        second.file.write_all_at(&[0], 9).unwrap();
        second.move_all(0).unwrap();
        assert!(first.is_whole() && second.is_whole());

        let new_path = first.others[0].with_extension("new");
        fs::rename(&first.others[0], &new_path).unwrap();
        for fixture in [&first, &second] {
            let parts = moved_parts(fixture.path.parent().unwrap()).unwrap();
            assert!(parts.iter().all(|(_, part)| part.find_in(&new_path).unwrap()));
            assert!(fixture.is_whole());
        }
    }

    #[test]
    fn a_lost_copy_is_an_error_until_it_is_stored_again_and_a_lost_link_destroys_nothing() {
        let fixture = Fixture::new();
        fixture.move_all(0).unwrap();
        let copy = fixture.others[0].join("file.65536");
        fs::remove_file(&copy).unwrap();
        assert!(read(&fixture.file, &fixture.path, 70_000, &mut [0]).is_err());
        assert!(mend(&fixture.file, &fixture.path, 70_000, &[0]).is_err());
        let part = Part::at(&fixture.path, 65_536);
        assert!(!part.has_copy());
        part.store(&fixture.others[0], &fixture.bytes[65_536..131_072]).unwrap();
        assert!(fixture.is_whole());

        fs::remove_file(Part::at(&fixture.path, 65_536).link).unwrap();
        assert!(fixture.move_all(0).is_err());
        assert!(fs::read(copy).unwrap() == fixture.bytes[65_536..131_072]);
    }
}
