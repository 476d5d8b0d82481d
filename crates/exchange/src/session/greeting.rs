//! What a member says of its group, and checking who signs in.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use veil_api::exchange::proto::{ExchangeMessage, Group, SignIn, TraderMessage};
use veil_api::exchange::{FORMER_KEYS_MAX, SIGN_IN_DOMAIN};
use veil_protocol::{ChainId, PublicKey};
use veil_rpc::{Binding, Route};

use crate::machine::Shared;
use crate::original::Found;
use crate::outbox::Messages;

const POLL: Duration = Duration::from_millis(50);

/// Keeps `group` up to date.
pub async fn describe_group(
    group: watch::Sender<Group>,
    routes: &[Route],
    shared: &Shared,
    found: Found,
) -> Infallible {
    // A lone member's address may be only that of an interface, and its callers know a better one.
    let routes = if routes.len() > 1 { routes } else { &[] };
    loop {
        let members = routes.iter().map(|route| route.url().address().into()).collect();
        let first = shared.state.lock().engine.settings().and_then(|it| it.first_authority);
        let first_authority = first.map(Vec::from).unwrap_or_default().into();
        let is_original = found == Found::Original || shared.witness.lock().has_applied_new();
        let now = Group { members, first_authority, is_original, ..group.borrow().clone() };
        group.send_if_modified(|group| std::mem::replace(group, now) != *group);
        sleep(POLL).await;
    }
}

/// So a client that stays connected can find the group after any number of moves. It outlasts
/// `group`, as a stream that closed before its member had handed over would end its leases.
pub async fn announce_moves(mut group: watch::Receiver<Group>, messages: &Messages) -> Infallible {
    while group.changed().await.is_ok() {
        let group = Some(group.borrow().clone());
        let _ = messages.send(Ok(ExchangeMessage { group, ..ExchangeMessage::default() })).await;
    }
    std::future::pending().await
}

/// The trader's key and its former ones, if all have signed the challenge.
pub fn signers(
    first: &TraderMessage,
    challenge: (ChainId, [u8; 32]),
    binding: Option<Binding>,
) -> Option<(PublicKey, Vec<PublicKey>)> {
    let signer = |sign_in: &SignIn| {
        let key: PublicKey = borsh::from_slice(&sign_in.trader).ok()?;
        let signature = borsh::from_slice(&sign_in.signature).ok()?;
        let has_signed = match sign_in.bound {
            true => key.has_signed(SIGN_IN_DOMAIN, &(challenge, binding?.0), &signature),
            false => key.has_signed(SIGN_IN_DOMAIN, &challenge, &signature),
        };
        has_signed.then_some(key)
    };
    let former = Some(&first.former).filter(|former| former.len() <= FORMER_KEYS_MAX)?;
    Some((signer(first.sign_in.as_ref()?)?, former.iter().map(signer).collect::<Option<_>>()?))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_stream_stays_open_while_its_member_hands_over() {
        let ((_, group), (messages, _)) =
            (watch::channel(Group::default()), tokio::sync::mpsc::channel(1));
        assert!(announce_moves(group, &messages).now_or_never().is_none());
    }
}
