use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Error;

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
