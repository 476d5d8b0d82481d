//! The file that a chain's genesis travels in.

use std::path::{Path, PathBuf};

use veil_protocol::{Encoded, Genesis};

/// Why a genesis file is unusable.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the genesis in {path}: {cause}; use the file that `veil cluster init` wrote")]
pub struct GenesisFileError {
    path: PathBuf,
    cause: String,
}

/// Reads an encoded [`Genesis`], and checks it.
pub fn read_genesis(path: &Path) -> Result<Genesis, GenesisFileError> {
    let failed = |cause: String| GenesisFileError { path: path.into(), cause };
    let bytes = std::fs::read(path).map_err(|error| failed(error.to_string()))?;
    let genesis = Genesis::decode(&bytes).map_err(|error| failed(error.to_string()))?;
    genesis.check().map_err(|fault| failed(fault.to_string()))?;
    Ok(genesis)
}
