//! The copy of the exchanges' directory in a sequencer's folder.
//!
//! A leader logs it if it is later than the log's. So a new cluster, and one that has lost its log,
//! has its exchanges with no command from the operator.

use std::io;
use std::path::Path;

use veil_market::Directory;
use veil_protocol::Encoded;

/// It is beside the sequencer's genesis file.
pub const DIRECTORY_FILE: &str = "exchanges.bin";

/// Reads the file beside `genesis`. Without one, the directory is empty and has revision 0.
pub fn read_directory(genesis: &Path) -> io::Result<Directory> {
    let path = genesis.with_file_name(DIRECTORY_FILE);
    let unusable = |cause: &dyn std::fmt::Display| {
        let path = path.display();
        io::Error::other(format!("{path}: {cause}; copy it again from the cluster's directory"))
    };
    match std::fs::read(&path) {
        Ok(bytes) => Directory::decode(&bytes).map_err(|error| unusable(&error)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Directory::default()),
        Err(error) => Err(unusable(&error)),
    }
}
