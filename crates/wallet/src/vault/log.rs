//! An encrypted file that only grows, for records that come too fast to replace a file for each.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;
use veil_disk::{DataKey, durable};

use super::{VERSION, Vault, VaultError, encode};

const CONTEXT: &[u8] = b"log";

type SyncRequest = (Arc<File>, oneshot::Sender<Result<(), io::ErrorKind>>);

/// Each record is a length of four bytes, and that many sealed bytes. There are two files: the one
/// that grows, and the one before it.
pub(crate) struct Log {
    key: DataKey,
    paths: [PathBuf; 2],
    file: Arc<File>,
    /// Where the last whole record ends.
    length: u64,
    syncs: mpsc::Sender<SyncRequest>,
}

impl Vault {
    /// Opens the log `name`, and returns the records of its older file and of its newer one.
    pub(crate) fn log<T: BorshDeserialize>(
        &self,
        name: &str,
    ) -> Result<(Log, [Vec<T>; 2]), VaultError> {
        let paths = [format!("{name}-old"), name.into()].map(|name| self.dir.join(name));
        let ((_, _, older), (file, length, newer)) =
            (self.open_log(&paths[0])?, self.open_log(&paths[1])?);
        durable::sync_dir(&self.dir)?;
        let (syncs, requests) = mpsc::channel();
        std::thread::spawn(move || keep_syncing(&requests));
        Ok((Log { key: self.key.clone(), paths, file: file.into(), length, syncs }, [older, newer]))
    }

    /// Cuts off the end that a loss of power left unfinished.
    fn open_log<T: BorshDeserialize>(
        &self,
        path: &Path,
    ) -> Result<(File, u64, Vec<T>), VaultError> {
        let (file, (length, records)) = (open(path)?, self.whole_records(path)?);
        file.set_len(length).map_err(durable::at(path))?;
        Ok((file, length, records))
    }

    /// The records of one file of a log, which another process may be adding to. None if it is missing.
    pub(crate) fn read_log<T: BorshDeserialize>(&self, name: &str) -> Result<Vec<T>, VaultError> {
        Ok(self.whole_records(&self.dir.join(name))?.1)
    }

    /// Also returns where they end.
    fn whole_records<T: BorshDeserialize>(&self, path: &Path) -> Result<(u64, Vec<T>), VaultError> {
        let (bytes, mut records) = (super::read(path)?.unwrap_or_default(), Vec::new());
        let mut rest = &bytes[..];
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((sealed, after)) =
                after.split_at_checked(u32::from_le_bytes(*length) as usize)
            && let Ok(record) = self.key.open(CONTEXT, sealed)
        {
            records.push(match record.split_first() {
                Some((2..=VERSION, body)) => {
                    borsh::from_slice(body).map_err(|_| VaultError::Damaged(path.into()))?
                }
                other => {
                    return Err(VaultError::UnknownVersion(
                        path.into(),
                        other.map_or(0, |it| *it.0),
                    ));
                }
            });
            rest = after;
        }
        Ok(((bytes.len() - rest.len()) as u64, records))
    }
}

impl Log {
    /// From now on the record outlives the process. After [`Self::sync`] it outlives the machine too.
    pub fn append(&mut self, record: &impl BorshSerialize) -> io::Result<()> {
        let sealed = self.key.seal(CONTEXT, &encode(VERSION, record));
        let framed = [&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat();
        if let Err(error) = (&*self.file).write_all(&framed) {
            // Half a record would hide all that follow it.
            self.file.set_len(self.length)?;
            return Err(durable::at(&self.paths[1])(error));
        }
        self.length += framed.len() as u64;
        Ok(())
    }

    /// Starts at once, and shares the disk's work with every other that is waiting.
    pub fn sync(&self) -> impl Future<Output = io::Result<()>> + use<> {
        let (reply, synced) = oneshot::channel();
        let _ = self.syncs.send((self.file.clone(), reply));
        async { Ok(synced.await.map_err(io::Error::other)??) }
    }

    /// Drops the older file, and starts a new one.
    pub fn turn_over(&mut self) -> io::Result<()> {
        self.start_anew(&self.paths[0].clone())
    }

    /// Keeps the file that grows under `name`, and starts a new one.
    pub fn put_away(&mut self, name: &str) -> io::Result<()> {
        self.start_anew(&self.paths[1].with_file_name(name))
    }

    fn start_anew(&mut self, kept: &Path) -> io::Result<()> {
        self.file.sync_data()?;
        let draft = self.paths[1].with_extension("new");
        let file = open(&draft)?;
        durable::rename(&self.paths[1], kept)?;
        durable::rename(&draft, &self.paths[1])?;
        (self.file, self.length) = (file.into(), 0);
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(path);
    file.map_err(durable::at(path))
}

fn keep_syncing(requests: &mpsc::Receiver<SyncRequest>) {
    while let Ok(first) = requests.recv() {
        let waiting: Vec<_> = [first].into_iter().chain(requests.try_iter()).collect();
        // An earlier file was synced when it was turned over.
        let synced = waiting[waiting.len() - 1].0.sync_data().map_err(|error| error.kind());
        waiting.into_iter().for_each(|(_, reply)| _ = reply.send(synced));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_log_keeps_two_files_and_goes_on_after_a_torn_end() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let (mut log, _) = vault.log::<u8>("log").unwrap();
        for record in 1..=3u8 {
            log.turn_over().unwrap();
            log.append(&record).unwrap();
        }
        log.append(&4u8).unwrap();
        log.sync().await.unwrap();
        log.file.set_len(log.length - 1).unwrap();

        let (mut log, records) = vault.log::<u8>("log").unwrap();
        assert_eq!(records, [[2], [3]]);
        log.append(&5u8).unwrap();
        assert_eq!(vault.log::<u8>("log").unwrap().1, [vec![2], vec![3, 5]]);
    }
}
