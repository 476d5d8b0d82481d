//! Printing a text, so that a file shows whether it was printed, wherever the process is killed.
//!
//! `sendfile` stores how far it got before it returns, and a kill takes effect only after that. Here
//! it stores that into a mapping of the file. See `journal/bugs/killed_as_it_prints.md`.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use crate::files;

/// The bytes that have been printed, and the length of the text.
type Tally = [u64; 2];
const BYTES: usize = size_of::<Tally>();

/// Writes `text` to `out`, and counts it in the file at `tally`.
///
/// The text matters more than the count. It goes uncounted to an output that Linux cannot `sendfile`
/// to, such as a file that is open for appending, and when the tally's disk is full.
pub fn print(text: &[u8], mut out: impl AsFd + Write, tally: &Path) -> io::Result<()> {
    let counted = print_counted(text, &out, tally).unwrap_or(0);
    out.write_all(&text[counted..])?;
    out.flush()
}

/// Whether all of a text was printed with `tally`.
pub fn is_printed(tally: &files::File) -> io::Result<bool> {
    let mut bytes = [0; BYTES];
    match tally.read_exact_at(&mut bytes, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
        read => read?,
    }
    let (printed, length) = bytes.split_at(BYTES / 2);
    Ok(printed == length && length != [0; BYTES / 2])
}

/// Returns how much it printed. After an error, that is nothing.
#[allow(unsafe_code, reason = "a mapping of a file has no safe form")]
fn print_counted(text: &[u8], out: impl AsFd, tally: &Path) -> io::Result<usize> {
    let mut source = File::from(memfd_create("text", MemfdFlags::CLOEXEC)?);
    source.write_all(text)?;
    let tally = File::options().read(true).write(true).open(tally)?;
    tally.write_all_at(&[0; BYTES], 0)?;
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses an address that nothing else uses.
    let page = unsafe { mmap(std::ptr::null_mut(), BYTES, access, MapFlags::SHARED, &tally, 0)? };
    // SAFETY: a page is aligned, the file is that long, and only its one printer writes to it.
    let [printed, length] = unsafe { &mut *page.cast::<Tally>() };
    *length = text.len() as u64;
    while sendfile(&out, &source, Some(printed), text.len()).is_ok_and(|sent| sent > 0) {}
    let printed = *printed as usize;
    // SAFETY: no reference to the page is used again.
    let _ = unsafe { munmap(page, BYTES) };
    Ok(printed)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    fn opened(tally: &Path) -> files::File {
        files::File::open(tally, files::Access::Read).unwrap()
    }

    #[test]
    fn a_text_counts_as_printed_only_once_all_of_it_is_out() {
        let (tally, text) = (tempfile::NamedTempFile::new().unwrap(), vec![7; 1 << 20]);
        assert!(!is_printed(&opened(tally.path())).unwrap());
        for (wanted, is_whole) in [(1, false), (text.len(), true)] {
            let (mut reader, writer) = io::pipe().unwrap();
            std::thread::scope(|scope| {
                scope.spawn(move || reader.read_exact(&mut vec![0; wanted]).unwrap());
                assert_eq!(print(&text, writer, tally.path()).is_ok(), is_whole);
            });
            assert_eq!(is_printed(&opened(tally.path())).unwrap(), is_whole);
        }
    }

    #[test]
    #[should_panic(expected = "it is printed, and not counted")]
    fn a_text_that_is_appended_to_a_file_is_counted() {
        let [tally, log] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let appended = File::options().append(true).open(log.path()).unwrap();
        print(b"done\n", &appended, tally.path()).unwrap();
        assert!(is_printed(&opened(tally.path())).unwrap(), "it is printed, and not counted");
    }

    #[test]
    fn a_file_gets_each_text_once_however_it_was_opened() {
        let [tally, log] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        print(b"one\n", log.as_file(), tally.path()).unwrap();
        let appended = File::options().append(true).open(log.path()).unwrap();
        print(b"two\n", &appended, tally.path()).unwrap();
        print(b"three\n", &appended, Path::new("")).unwrap();
        assert_eq!(std::fs::read(log.path()).unwrap(), b"one\ntwo\nthree\n");
    }
}
