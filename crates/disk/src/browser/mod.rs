//! A wallet's files in a browser, where one worker has them all on one volume.

pub mod files;

pub use self::files::mount;

/// A browser prints no outcomes.
pub mod tally {
    use std::io;
    use std::path::Path;

    pub fn print(_: &[u8], _: impl io::Write, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn is_printed(_: &super::files::File) -> io::Result<bool> {
        Ok(false)
    }
}
