//! Who is calling, by the certificate that it presented.

use std::sync::Arc;

use tonic::{Request, Status};
#[cfg(unix)]
use veil_host::TcpState;

use crate::Fingerprint;
use crate::role::Role;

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
    Some(Certified::of(request)?.role)
}

/// Names the caller's certificate, if it has one.
pub fn caller_certificate<T>(request: &Request<T>) -> Option<Fingerprint> {
    Some(Certified::of(request)?.fingerprint)
}

/// The node to which the caller's certificate was issued, such as `exchange-1`.
pub fn caller_name<T>(request: &Request<T>) -> Option<&str> {
    Some(&Certified::of(request)?.name)
}

/// The socket that a call came over.
#[cfg(unix)]
#[derive(Clone, Copy)]
pub struct CallersSocket(pub(crate) std::os::fd::RawFd);

#[cfg(unix)]
impl CallersSocket {
    /// `None` in the simulator.
    pub fn of<T>(request: &Request<T>) -> Option<Self> {
        *request.extensions().get()?
    }

    /// It means nothing once the call has ended.
    pub fn state(self) -> TcpState {
        TcpState::of(self.0)
    }
}

/// The role and the certificate that a connection's handshake has proved.
#[derive(Clone)]
pub(crate) struct Certified {
    pub role: Role,
    pub name: Arc<str>,
    pub fingerprint: Fingerprint,
}

impl Certified {
    fn of<T>(request: &Request<T>) -> Option<&Self> {
        request.extensions().get::<Option<Self>>()?.as_ref()
    }
}
