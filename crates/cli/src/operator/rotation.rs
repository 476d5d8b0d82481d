//! `veil operator rotate-key`.
//!
//! A new key is saved in the cluster's directory, then reaches every node that needs it, and only then
//! takes effect. So a run that stops anywhere leaves a working cluster, and can be repeated.

use std::path::Path;

use veil_api::custody::KeyKind;
use veil_chain::Decree;
use veil_protocol::{Governor, SigningKey, UnsealingKey};
use veil_rpc::keyfile::{self, Secret};
use veil_rpc::{Authority, Role};

use crate::cluster::{Courier, Node};
use crate::node::succession::Predecessors;

/// Each lengthens every certificate by about 670 bytes, and a handshake can carry 64 KiB.
const AUTHORITIES_MAX: usize = 64;

#[derive(Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Key {
    /// Signs posts, and holds the funds that pay for them.
    Operator,
    /// Signs receipts.
    Receipt,
    /// Opens the notes behind offers.
    Unsealing,
    /// Encrypts the sequencers' disks.
    Data,
    /// Issues certificates. Every node gets a new one.
    Authority,
    /// All three of the keys that govern.
    Governor,
}

pub async fn rotate(courier: &mut Courier, key: Key) -> anyhow::Result<()> {
    let signer = |secret: &Secret| SigningKey::from_bytes(secret);
    let chain = *courier.quorum.chain();
    let with_role = |role| Vec::from_iter(courier.cluster.with_role(role));
    match key {
        Key::Operator => {
            let decree = |new: &Secret| Decree::operator_key(&chain, &signer(new));
            replace_named(courier, KeyKind::Operator, &courier.cluster.building_nodes()?, decree)
                .await
        }
        Key::Receipt => {
            let decree = |new: &Secret| Decree::ReceiptKey(signer(new).public());
            replace_named(courier, KeyKind::Receipt, &with_role(Role::Sequencer), decree).await?;
            courier.quorum.await_receipt_key().await
        }
        Key::Unsealing => {
            let decree = |new: &Secret| Decree::SealingKey(UnsealingKey::from_bytes(new).public());
            replace_named(courier, KeyKind::Unsealing, &with_role(Role::Gateway), decree).await
        }
        Key::Data => replace_data_key(courier).await,
        Key::Authority => replace_authority(courier).await,
        Key::Governor => {
            see_moves_through(courier).await?;
            // The old files may have been taken away for safe keeping.
            let new = |path: &Path| {
                let key = Secret::new(rand::random());
                keyfile::add_or_create(path, &key).map(|_| signer(&key).public())
            };
            let [a, b, c] = courier.cluster.governor_key_paths().map(|path| new(&path));
            courier.quorum.enact(Decree::Governor(Governor([a?, b?, c?]))).await.map(drop)
        }
    }
}

/// A new governor would void the revocations that wait in a moved replica's folder. They are made here only
/// for a replica that is left out, as its old machine may still be working.
async fn see_moves_through(courier: &Courier) -> anyhow::Result<()> {
    let (charter, mut due) = (courier.quorum.charter().await?, Vec::new());
    for node in courier.cluster.nodes().iter().filter(|node| node.group().is_some()) {
        let (name, is_left_out) = (&node.name, courier.skipped.contains(&node.name));
        let identity = match courier.cluster.identity(node) {
            Err(_) if is_left_out => continue,
            identity => identity?,
        };
        let waiting = Predecessors::read(&identity)?.due(&identity, &charter)?;
        anyhow::ensure!(
            waiting.is_empty() || is_left_out,
            "{name} has yet to revoke its old machine's certificate, and could not under a new \
             governor; start its new folder and run this again, or add --without {name} to cut \
             the old machine off now"
        );
        due.extend(waiting);
    }
    for signed in due {
        courier.quorum.enact(signed.decree).await?;
    }
    Ok(())
}

/// Replaces a key that the charter names.
async fn replace_named(
    courier: &Courier,
    kind: KeyKind,
    holders: &[&Node],
    decree: impl Fn(&Secret) -> Decree,
) -> anyhow::Result<()> {
    let cluster = &courier.cluster;
    let new = new_key(&cluster.key_path(kind), false)?;
    courier.hand_key(holders, kind, &new, false).await?;
    courier.quorum.enact(decree(&new)).await?;
    keyfile::add(&cluster.key_path(kind), &new, true)?;
    courier.hand_key(holders, kind, &new, true).await
}

/// Replicas read what their leader encrypts, so all must have a key before any uses it.
async fn replace_data_key(courier: &Courier) -> anyhow::Result<()> {
    let (cluster, kind) = (&courier.cluster, KeyKind::Data);
    let new = new_key(&cluster.key_path(kind), false)?;
    let sequencers = Vec::from_iter(cluster.with_role(Role::Sequencer));
    for in_use in [false, true] {
        courier.hand_key(&sequencers, kind, &new, in_use).await?;
    }
    Ok(keyfile::add(&cluster.key_path(kind), &new, true).map(drop)?)
}

/// An interrupted rotation is finished first, so that runs which fail add no more keys. A new key
/// follows all the same, as that one may have been stolen since.
async fn replace_authority(courier: &mut Courier) -> anyhow::Result<()> {
    let path = courier.cluster.authority_key_path();
    let lineage = Authority::from_key_file(&path)?.lineage();
    if lineage.len() > 1 && courier.quorum.charter().await?.authorities != lineage {
        install_authority(courier).await?;
    }
    anyhow::ensure!(
        lineage.len() < AUTHORITIES_MAX,
        "a cluster can have {AUTHORITIES_MAX} authorities, and this one has had them all; revoke \
         single certificates with `veil cluster remove` or `veil cluster replace`"
    );
    for node in courier.cluster.nodes() {
        courier.cluster.record_certificate(node, &courier.cluster.fingerprint(node)?)?;
    }
    new_key(&path, true)?;
    install_authority(courier).await
}

/// The old authorities vouch for the newest, so its certificates work before the decree, and old
/// URLs work after it.
async fn install_authority(courier: &mut Courier) -> anyhow::Result<()> {
    let (cluster, path) = (&courier.cluster, courier.cluster.authority_key_path());
    let (authority, admin) = (Authority::from_key_file(&path)?, cluster.admin_identity());
    admin.renew(&authority.certify(Role::Admin, "admin")?)?;
    authority.introduce_to(&admin)?;

    // Nothing can be handed to a prover on another machine, as it takes no calls.
    let is_kept = |node: &&Node| node.url.is_none() && !cluster.is_local();
    let (kept, renewed): (Vec<_>, Vec<_>) = cluster.nodes().iter().partition(is_kept);
    for Node { name, .. } in &kept {
        notice!("{name} keeps its certificate; if its machine is in other hands, remove it");
    }
    let kept = kept.iter().map(|node| cluster.fingerprint(node)).collect::<Result<_, _>>()?;
    courier.hand_identities(&renewed, &authority).await?;
    courier.quorum.enact(Decree::Authority { keys: authority.lineage(), kept }).await?;
    courier.cluster.forget_certificates()?;
    courier.cluster.pin(&authority)?;
    courier.spread_trust().await
}

fn new_key(path: &Path, in_use: bool) -> anyhow::Result<Secret> {
    let key = Secret::new(rand::random());
    keyfile::add(path, &key, in_use)?;
    Ok(key)
}
