//! The certified other end of an open connection, which is closed if that certificate stops counting.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use rustls::pki_types::CertificateDer;

use crate::caller::Certified;
use crate::tls_files::TlsFiles;
use crate::trust::Certificate;
use crate::{AuthorityKey, Error, Trust};

pub(crate) struct Peer {
    judge: Judge,
    certificate: Certificate,
    admitted_under: Trust,
    heedings: u64,
    /// The list of revoked certificates, while it is being read again.
    review: Option<BoxFuture<'static, Result<Trust, Arc<Error>>>>,
}

/// Whose list of revoked certificates a connection goes by.
#[derive(Clone)]
pub(crate) enum Judge {
    Node(Arc<TlsFiles>),
    Client(AuthorityKey),
}

impl Judge {
    async fn trust(self) -> Result<Trust, Arc<Error>> {
        match self {
            Self::Node(files) => files.trust().await,
            Self::Client(authority) => Ok(Trust::heeded(authority)),
        }
    }
}

impl Peer {
    /// `chain` has passed a handshake.
    pub async fn admit(judge: Judge, chain: &[CertificateDer<'static>]) -> io::Result<Self> {
        let certificate = Certificate::of(chain).ok_or_else(revoked)?;
        let heedings = Trust::heedings();
        let admitted_under = judge.clone().trust().await.map_err(io::Error::other)?;
        if !admitted_under.admits(&certificate) {
            return Err(revoked());
        }
        Ok(Self { judge, certificate, admitted_under, heedings, review: None })
    }

    pub fn certified(&self) -> Certified {
        let Certificate { role, name, fingerprint, .. } = &self.certificate;
        Certified { role: *role, name: name.clone(), fingerprint: *fingerprint }
    }

    /// Fails if a client has since heard that the certificate is revoked. It may have connected before
    /// it read the ledger.
    pub fn review_after_news(&mut self) -> io::Result<()> {
        let heedings = Trust::heedings();
        if let Judge::Client(authority) = self.judge
            && heedings != self.heedings
        {
            self.hold_against(Trust::heeded(authority))?;
        }
        self.heedings = heedings;
        Ok(())
    }

    /// Has the list read again, for [`Self::poll_review`].
    pub fn begin_review(&mut self) {
        self.review.get_or_insert_with(|| self.judge.clone().trust().boxed());
    }

    /// Fails if a review has found that the certificate has stopped counting. A node that cannot read
    /// its list, as when it is out of file descriptors, keeps its connections.
    pub fn poll_review(&mut self, cx: &mut Context) -> io::Result<()> {
        let Some(Poll::Ready(read)) = self.review.as_mut().map(|review| review.poll_unpin(cx))
        else {
            return Ok(());
        };
        self.review = None;
        read.map_or(Ok(()), |trust| self.hold_against(trust))
    }

    fn hold_against(&mut self, trust: Trust) -> io::Result<()> {
        if trust != self.admitted_under && !trust.admits(&self.certificate) {
            return Err(revoked());
        }
        self.admitted_under = trust;
        Ok(())
    }
}

fn revoked() -> io::Error {
    let cause = "its certificate is revoked, or is from an authority that was replaced";
    io::Error::new(io::ErrorKind::PermissionDenied, cause)
}
