//! The copy of the exchanges' directory in a sequencer's folder.
//!
//! A leader logs it if it supersedes the log's. So a new cluster, and one that has lost its log,
//! has its exchanges with no command from the operator.

use std::fmt::Display;
use std::io;
use std::path::Path;

use veil_market::Directory;
use veil_protocol::Encoded;

/// It is beside the sequencer's genesis file.
pub const DIRECTORY_FILE: &str = "exchanges.bin";
/// Beside that file, it holds [`DirectoryCopy::unheard`].
pub const UNHEARD_FILE: &str = "exchanges-unheard.bin";

/// A folder's copy of the directory.
#[derive(Default)]
pub struct DirectoryCopy {
    pub directory: Directory,
    /// The directories that it has gone through while no sequencer answered, from the one that it began
    /// with. Another copy's changes may have got the same revisions.
    pub unheard: Vec<Directory>,
}

impl DirectoryCopy {
    /// Reads the files beside `genesis`. Without them, the directory is empty and has revision 0.
    pub fn read(genesis: &Path) -> io::Result<Self> {
        let directory: Directory =
            read(&genesis.with_file_name(DIRECTORY_FILE), Directory::decode)?;
        let mut unheard: Vec<_> = read(&genesis.with_file_name(UNHEARD_FILE), borsh::from_slice)?;
        // The last may be that of a command which was interrupted.
        unheard.truncate(unheard.iter().position(|it| *it == directory).map_or(0, |at| at + 1));
        Ok(Self { directory, unheard })
    }

    /// Whether it is later than `logged`, and lacks no change that another copy has logged.
    pub fn supersedes(&self, logged: &Directory) -> bool {
        let is_rival = self.unheard.first().is_some_and(|base| base.revision < logged.revision)
            && !self.unheard.contains(logged);
        self.directory.revision > logged.revision && !is_rival
    }
}

fn read<T: Default, E: Display>(path: &Path, parse: fn(&[u8]) -> Result<T, E>) -> io::Result<T> {
    let unusable = |cause: &dyn Display| {
        let path = path.display();
        io::Error::other(format!("{path}: {cause}; copy it again from the cluster's directory"))
    };
    match std::fs::read(path) {
        Ok(bytes) => parse(&bytes).map_err(|error| unusable(&error)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        Err(error) => Err(unusable(&error)),
    }
}
