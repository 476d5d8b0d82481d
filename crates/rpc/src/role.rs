use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tonic::{Request, Status};

use crate::{Error, Fingerprint};

/// What the holder of a certificate is allowed to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Ledger,
    Sequencer,
    Gateway,
    Prover,
    Exchange,
    Admin,
    Builder,
}

impl Role {
    const ALL: [Role; 7] = [
        Role::Ledger,
        Role::Sequencer,
        Role::Builder,
        Role::Gateway,
        Role::Prover,
        Role::Exchange,
        Role::Admin,
    ];

    /// The role as it is written in URLs and configuration.
    pub fn name(self) -> &'static str {
        match self {
            Role::Ledger => "ledger",
            Role::Sequencer => "sequencer",
            Role::Builder => "builder",
            Role::Gateway => "gateway",
            Role::Prover => "prover",
            Role::Exchange => "exchange",
            Role::Admin => "admin",
        }
    }

    /// Certificates name a role instead of a host, so a node can move without a new certificate.
    pub(crate) fn certificate_name(self) -> String {
        format!("{self}.veil.internal")
    }

    pub(crate) fn of_certificate_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|role| role.certificate_name() == name)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let role = Role::ALL.into_iter().find(|role| role.name() == text);
        role.ok_or_else(|| Error::UnknownRole(text.into()))
    }
}

/// Returns the caller's role if it is one of `allowed`. Listeners admit callers with no certificate, so every
/// method that is not public must start with this.
pub fn require_role<T>(request: &Request<T>, allowed: &[Role]) -> Result<Role, Status> {
    let needed = || {
        let names: Vec<_> = allowed.iter().map(|role| role.name()).collect();
        format!("this call needs a certificate with the role {}", names.join(" or "))
    };
    match caller_role(request) {
        Some(role) if allowed.contains(&role) => Ok(role),
        Some(role) => Err(Status::permission_denied(format!("{}, not {role}", needed()))),
        None => Err(Status::unauthenticated(needed())),
    }
}

/// The role on the caller's certificate, which the handshake has checked against the authority.
pub fn caller_role<T>(request: &Request<T>) -> Option<Role> {
    request.extensions().get::<Option<Certified>>()?.map(|certified| certified.0)
}

/// Names the caller's certificate, if it has one.
pub fn caller_certificate<T>(request: &Request<T>) -> Option<Fingerprint> {
    request.extensions().get::<Option<Certified>>()?.map(|certified| certified.1)
}

/// The role and the certificate that a connection's handshake has proved.
#[derive(Clone, Copy)]
pub(crate) struct Certified(pub Role, pub Fingerprint);
