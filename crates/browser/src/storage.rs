//! The wallet's folder, in the two files that the worker has opened.

use std::io;
use std::path::Path;

use veil_disk::files;
use veil_disk::volume::{Store, Volume};
use veil_wallet::Vault;
use wasm_bindgen::prelude::wasm_bindgen;
use wasm_bindgen::{JsError, JsValue};

use crate::host;

const STORES: [u8; 2] = [0, 1];

struct BrowsersFile(u8);

pub fn folder() -> &'static Path {
    Path::new("/")
}

pub fn mount() -> io::Result<()> {
    Volume::open(STORES.map(|store| Box::new(BrowsersFile(store)) as _)).map(veil_disk::mount)
}

pub fn erase() -> io::Result<()> {
    STORES.into_iter().try_for_each(|store| BrowsersFile(store).truncate(0))
}

/// Reads the folder, and says whether it has a wallet.
#[wasm_bindgen(js_name = hasWallet)]
pub fn has_wallet() -> Result<bool, JsError> {
    mount()?;
    Ok(Vault::exists(folder()))
}

/// Between two turns, the files are as a kill would leave them. So the program can open a copy.
#[wasm_bindgen(js_name = fileNames)]
pub fn file_names() -> Result<Vec<String>, JsError> {
    Ok(files::names(folder())?)
}

#[wasm_bindgen(js_name = readFile)]
pub fn read_file(name: &str) -> Result<Vec<u8>, JsError> {
    Ok(files::read(&folder().join(name))?)
}

impl Store for BrowsersFile {
    fn read(&self) -> io::Result<Vec<u8>> {
        host::read_store(self.0).map_err(failure)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        host::write_store(self.0, bytes, offset as f64).map_err(failure)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        host::truncate_store(self.0, size as f64).map_err(failure)
    }

    fn flush(&self) -> io::Result<()> {
        host::flush_store(self.0).map_err(failure)
    }
}

fn failure(cause: JsValue) -> io::Error {
    io::Error::other(cause.as_string().unwrap_or_default())
}
