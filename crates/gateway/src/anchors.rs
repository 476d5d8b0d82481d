//! Remembers each exchange's latest mark, which only that exchange can read.
//!
//! Each is also in a file, as a gateway may restart together with the exchange.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use bytes::Bytes;
use parking_lot::Mutex;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use veil_api::anchor::anchor_server::{Anchor, AnchorServer};
use veil_api::anchor::{FindReply, FindRequest, KeepRequest, Kept};
use veil_disk::durable::{self, at};
use veil_rpc::{Role, require_role};

const EXCHANGES_MAX: usize = 4096;
/// An id and a mark, with their framing.
const REQUEST_BYTES_MAX: usize = 128;

struct Anchors {
    /// They still serve if the disk fails.
    marks: Mutex<HashMap<Vec<u8>, Vec<u8>>>,
    /// Locked while a thread works there, so a disk that hangs holds only one.
    dir: Arc<tokio::sync::Mutex<PathBuf>>,
    warning: Once,
}

/// The files go beside `key`, since a gateway has no data directory.
pub fn add_routes(routes: Routes, key: &Path) -> Routes {
    let dir = key.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
    let service = AnchorServer::new(Anchors::new(dir));
    routes.add_service(service.max_decoding_message_size(REQUEST_BYTES_MAX))
}

impl Anchors {
    fn new(dir: &Path) -> Self {
        let dir = Arc::new(dir.to_owned().into());
        Self { marks: Mutex::default(), dir, warning: Once::new() }
    }

    async fn put(&self, exchange: &[u8], mark: Bytes) -> Result<(), Status> {
        {
            let mut marks = self.marks.lock();
            if marks.len() >= EXCHANGES_MAX && !marks.contains_key(exchange) {
                return Err(Status::resource_exhausted("too many exchanges"));
            }
            marks.insert(exchange.to_vec(), mark.to_vec());
        }
        let written = self.with_file(exchange, move |path| overwrite(path, &mark)).await;
        written.inspect_err(|status| {
            let error = status.message();
            self.warning.call_once(|| tracing::warn!(error, "cannot save an exchange's mark"));
        })
    }

    async fn get(&self, exchange: &[u8]) -> Result<Vec<u8>, Status> {
        if let Some(mark) = self.marks.lock().get(exchange) {
            return Ok(mark.clone());
        }
        let read = |path: &Path| match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            read => read,
        };
        self.with_file(exchange, read).await
    }

    async fn with_file<T: Send + 'static>(
        &self,
        exchange: &[u8],
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let name = format!("mark-{}", hex::encode(exchange));
        let dir = self.dir.clone().lock_owned().await;
        let done = veil_host::blocking(move || {
            let path = dir.join(name);
            work(&path).map_err(at(&path))
        });
        let done = done.await.map_err(|crash| Status::internal(crash.to_string()))?;
        done.map_err(|error| Status::unavailable(error.to_string()))
    }
}

/// In place, which needs no room on a full disk. An exchange takes a torn mark for a loss.
fn overwrite(path: &Path, mark: &[u8]) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all(mark)?;
    file.set_len(mark.len() as u64)?;
    file.sync_data()?;
    path.parent().filter(|_| is_new).map_or(Ok(()), durable::sync_dir)
}

#[tonic::async_trait]
impl Anchor for Anchors {
    async fn keep(&self, request: Request<KeepRequest>) -> Result<Response<Kept>, Status> {
        require_role(&request, &[Role::Exchange])?;
        let KeepRequest { exchange, mark } = request.into_inner();
        self.put(&exchange, mark).await?;
        Ok(Response::new(Kept {}))
    }

    async fn find(&self, request: Request<FindRequest>) -> Result<Response<FindReply>, Status> {
        require_role(&request, &[Role::Exchange])?;
        let mark = self.get(&request.get_ref().exchange).await?.into();
        Ok(Response::new(FindReply { mark }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_latest_mark_outlasts_a_restart_or_else_a_failed_disk() {
        let dir = tempfile::tempdir().unwrap();
        for mark in ["the first", "later"] {
            Anchors::new(dir.path()).put(b"one", mark.into()).await.unwrap();
        }
        let anchors = Anchors::new(dir.path());
        assert_eq!(anchors.get(b"one").await.unwrap(), b"later");
        assert_eq!(anchors.get(b"other").await.unwrap(), b"");

        fs::create_dir(dir.path().join("mark-ff")).unwrap();
        assert!(anchors.get(&[0xff]).await.is_err());
        assert!(anchors.put(&[0xff], "unsaved".into()).await.is_err());
        assert_eq!(anchors.get(&[0xff]).await.unwrap(), b"unsaved");
    }
}
