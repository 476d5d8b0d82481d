//! Where a backup is kept: a flat set of named objects, each of which appears whole or not at all.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path as Prefix;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};
use veil_disk::durable::{self, at};

use crate::Error;
use crate::manifest::DRAFT;
use crate::patience::{Patience, SILENCE_MAX};

/// The client counts a put's time of sending as silence, so a larger one is left to [`Patience`].
const SMALL_PUT_BYTES: usize = 128 << 10;
/// The pieces that are sent at once take this long at about 300 kbit/s.
const REQUEST_TIME_MAX: &str = "30m";

/// A folder, or a prefix in an S3 bucket.
pub enum Place {
    Folder(PathBuf),
    Bucket { bucket: AmazonS3, for_large_puts: AmazonS3, patience: Patience, prefix: Prefix },
}

impl Place {
    /// Reads a path or `s3://BUCKET/PREFIX`. The usual `AWS_` variables give a bucket's endpoint and keys.
    pub fn new(text: &str) -> Result<Self, Error> {
        let unknown = || Error::UnknownPlace(text.into());
        let address = match text.split_once("://") {
            None if !text.is_empty() => return Ok(Self::Folder(std::path::absolute(text)?)),
            Some(("s3", address)) => address,
            _ => return Err(unknown()),
        };
        let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
        let prefix = Prefix::parse(prefix).ok().filter(|_| !bucket.is_empty());
        let prefix = prefix.ok_or_else(unknown)?;
        // It fails only if it has been done before.
        #[expect(
            deprecated,
            reason = "it lacks post-quantum algorithms, but every object is encrypted"
        )]
        let _ = rustls::crypto::ring::default_provider().install_default();
        // Every object is encrypted, so an endpoint that the operator gives as `http://` is safe.
        let mut builder =
            AmazonS3Builder::from_env().with_bucket_name(bucket).with_allow_http(true);
        if std::env::var_os("AWS_TIMEOUT").is_none() {
            builder = builder
                .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIME_MAX);
        }
        let silence = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
        let bucket =
            builder.clone().with_config(silence, format!("{}s", SILENCE_MAX.as_secs())).build()?;
        let (for_large_puts, patience) = (builder.build()?, Patience::default());
        Ok(Self::Bucket { bucket, for_large_puts, patience, prefix })
    }

    /// Each object's name and size.
    pub(crate) async fn list(&self) -> Result<BTreeMap<String, u64>, Error> {
        match self {
            Self::Folder(dir) => Ok(list_files(dir).map_err(at(dir))?),
            Self::Bucket { bucket, prefix, .. } => {
                let objects = bucket.list_with_delimiter(Some(prefix)).await?.objects.into_iter();
                let named =
                    objects.filter_map(|meta| Some((meta.location.filename()?.into(), meta.size)));
                Ok(named.collect())
            }
        }
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes, Error> {
        let missing = Error::Missing(name.into());
        match self {
            Self::Folder(dir) => match tokio::fs::read(dir.join(name)).await {
                Err(error) if error.kind() == ErrorKind::NotFound => Err(missing),
                read => Ok(read.map_err(at(&dir.join(name)))?.into()),
            },
            Self::Bucket { bucket, prefix, .. } => {
                match bucket.get(&prefix.clone().join(name)).await {
                    Err(object_store::Error::NotFound { .. }) => Err(missing),
                    object => Ok(object?.bytes().await?),
                }
            }
        }
    }

    /// Whether a bucket refuses to give the object, as it does with one that it has archived.
    pub(crate) async fn withholds(&self, name: &str) -> Result<bool, Error> {
        let Self::Bucket { bucket, prefix, .. } = self else { return Ok(false) };
        match bucket.get_range(&prefix.clone().join(name), 0..1).await {
            Err(object_store::Error::PermissionDenied { .. }) => Ok(true),
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns once the object is durable. Under [`PutMode::Create`], one that exists is [`Error::Contested`].
    pub(crate) async fn put(&self, name: &str, bytes: Vec<u8>, mode: PutMode) -> Result<(), Error> {
        match self {
            Self::Folder(dir) => {
                let (dir, name) = (dir.clone(), name.to_owned());
                let written = spawn_blocking(move || write_file(&dir, &name, &bytes, mode)).await;
                match written.map_err(io::Error::from)? {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(Error::Contested),
                    written => Ok(written?),
                }
            }
            Self::Bucket { bucket, for_large_puts, patience, prefix } => {
                let (path, bytes) = (prefix.clone().join(name), Bytes::from(bytes));
                let written = match bytes.len() > SMALL_PUT_BYTES {
                    true => put_large(for_large_puts, bucket, patience, &path, &bytes, &mode).await,
                    false => put(bucket, &path, &bytes, &mode).await,
                };
                match written {
                    // The put may have been stored and its answer lost. If the client has repeated it, it
                    // has then met its own object.
                    Err(error) if mode == PutMode::Create => match self.get(name).await {
                        Ok(stored) => (stored == bytes).then_some(()).ok_or(Error::Contested),
                        Err(_) => Err(error.into()),
                    },
                    written => Ok(written?),
                }
            }
        }
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<(), Error> {
        match self {
            Self::Folder(dir) => Ok(durable::remove(&dir.join(name))?),
            Self::Bucket { bucket, prefix, .. } => {
                Ok(bucket.delete(&prefix.clone().join(name)).await?)
            }
        }
    }
}

async fn put(
    bucket: &AmazonS3,
    path: &Prefix,
    bytes: &Bytes,
    mode: &PutMode,
) -> object_store::Result<()> {
    bucket.put_opts(path, bytes.clone().into(), mode.clone().into()).await.map(drop)
}

/// Tries again for as long as the server answers `prompt`, until the client's own limit on a request ends it.
async fn put_large(
    bucket: &AmazonS3,
    prompt: &AmazonS3,
    patience: &Patience,
    path: &Prefix,
    bytes: &Bytes,
    mode: &PutMode,
) -> object_store::Result<()> {
    loop {
        let (allowed, started) = (patience.for_put(bytes.len()), Instant::now());
        if let Ok(written) = timeout(allowed, put(bucket, path, bytes, mode)).await {
            return written.inspect(|()| patience.note_done(bytes.len(), started.elapsed()));
        }
        match prompt.head(path).await {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(error),
        }
        patience.note_given_up(bytes.len(), allowed);
    }
}

fn list_files(dir: &Path) -> io::Result<BTreeMap<String, u64>> {
    let entries = match std::fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeMap::new()),
        entries => entries?,
    };
    let mut files = BTreeMap::new();
    for entry in entries {
        let entry = entry?;
        // A backup that follows the cluster may have deleted it since.
        if let (Ok(name), Ok(file)) = (entry.file_name().into_string(), entry.path().metadata()) {
            files.insert(name, file.len());
        }
    }
    Ok(files)
}

/// The draft's name starts with the file's, so one that a crash leaves is deleted as that would be.
fn write_file(dir: &Path, name: &str, bytes: &[u8], mode: PutMode) -> io::Result<()> {
    durable::create_dir(dir)?;
    let path = dir.join(name);
    let mut draft = tempfile::NamedTempFile::with_prefix_in(format!("{name}{DRAFT}"), dir)?;
    draft.write_all(bytes).and_then(|()| draft.as_file().sync_all()).map_err(at(&path))?;
    let kept = match mode {
        PutMode::Create => draft.persist_noclobber(&path),
        _ => draft.persist(&path),
    };
    kept.map_err(|failure| at(&path)(failure.error))?;
    durable::sync_dir(dir)
}
