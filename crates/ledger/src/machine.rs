//! The ledger as a replicated state machine, and what it shares with the service.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::RwLock;
use tokio::sync::watch;
use veil_api::ledger::{LedgerStatus, Progress, ReorgReport, SUBMIT_BYTES_MAX, SignedAdminOrder};
use veil_chain::{Hash, Refusal, Transaction, Verifier};
use veil_protocol::{Encoded, Format, Genesis, before_schnorr};
use veil_replication::{GrowingFile, Inspector, Saved, SnapshotJob, StateMachine, snapshot_job};

use crate::archive::{Archive, Checksums};
use crate::floor::{Doubt, Floor};
use crate::index::Index;
use crate::ledger::{AdminError, Ledger};
use crate::pool::Luck;

/// An entry of the replicated log.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    Submit(Vec<Transaction>),
    /// Carries the leader's latest head, so that a replica with another one stops instead of
    /// serving a different chain.
    Block {
        revision: u64,
        head: Hash,
    },
    Admin(SignedAdminOrder),
    Upgrade(Transaction),
    /// [`Self::Block`], with the leader's time.
    TimedBlock {
        revision: u64,
        head: Hash,
        unix_ms: u64,
    },
    /// [`Self::Submit`], with the leader's draw.
    DrawnSubmit(Vec<Transaction>, Luck),
    /// A format level that the cluster was created with, or that its chain's rules need.
    FormatLevel(u32),
    /// Only under the seventh rules, and so from format level 3.
    Floor(Doubt),
}

impl Encoded for Command {
    const FORMAT: Format =
        Format { name: "ledger command", version: 5, bytes_max: 2 * SUBMIT_BYTES_MAX };

    /// Each version only adds commands and calls.
    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        matches!(version, 1..=4).then(|| body.to_vec())
    }
}

/// The result of the [`Command`] of the same name.
pub enum Output {
    Submit(Vec<Progress>),
    Block,
    Admin(Result<ReorgReport, AdminError>),
    Upgrade(Result<(), Refusal>),
    FormatLevel,
    Floor,
}

/// The part of the state that can be read while a block is being made.
pub struct View {
    pub status: LedgerStatus,
    /// The blocks that are not final, oldest first.
    pub undoable: Vec<veil_chain::Header>,
    pub archive: Archive,
    pub format_level: u32,
    /// See [`Ledger::floor`].
    pub floor: Option<Floor>,
    /// By this replica's clock.
    pub last_block_at: Instant,
}

/// The state for readers. Its parts are empty until it has been restored.
#[derive(Clone, Default)]
pub struct Shared {
    pub ledger: Arc<RwLock<Option<Ledger>>>,
    pub views: watch::Sender<Option<Arc<View>>>,
    pub indexes: watch::Sender<Option<Index>>,
}

impl Shared {
    pub fn view(&self) -> Option<Arc<View>> {
        self.views.borrow().clone()
    }

    fn publish(&self, ledger: &Ledger, last_block_at: Instant) {
        let view = View {
            status: ledger.status(),
            undoable: ledger.undoable_headers(),
            archive: ledger.archive().clone(),
            format_level: ledger.format_level(),
            floor: ledger.floor(),
            last_block_at,
        };
        self.views.send_replace(Some(Arc::new(view)));
    }
}

pub struct Machine {
    genesis: Arc<Genesis>,
    verifier: Arc<Verifier>,
    archive_dir: PathBuf,
    remembered: usize,
    shared: Shared,
    last_block_at: Instant,
}

impl Machine {
    pub fn new(
        genesis: Arc<Genesis>,
        verifier: Verifier,
        archive_dir: PathBuf,
        remembered: usize,
    ) -> Self {
        let (verifier, shared) = (verifier.into(), Shared::default());
        Self { genesis, verifier, archive_dir, remembered, shared, last_block_at: Instant::now() }
    }

    pub fn shared(&self) -> Shared {
        self.shared.clone()
    }
}

impl StateMachine for Machine {
    type Output = Output;

    async fn apply(&mut self, index: u64, command: Bytes) -> io::Result<Output> {
        let decode = || Command::decode(&command);
        let is_before_schnorr = matches!(*command, [1 | 2, ..]);
        // Replicas replay the log of 0.4.0 from different snapshots, and it had only one volume.
        let has_volumes = matches!(*command, [5..=u8::MAX, ..]);
        let command = if is_before_schnorr { before_schnorr(decode) } else { decode() };
        let command = command.map_err(|error| io::Error::new(ErrorKind::Unsupported, error))?;
        let mut ledger = self.shared.ledger.write();
        let ledger = ledger.as_mut().ok_or_else(not_restored)?;
        let offered = ledger.offered_batches();
        let output = match command {
            Command::Submit(transactions) if is_before_schnorr => {
                Output::Submit(ledger.submit_before_schnorr(&transactions))
            }
            Command::Submit(transactions) => Output::Submit(ledger.submit(&transactions, None)),
            Command::DrawnSubmit(transactions, luck) => {
                Output::Submit(ledger.submit(&transactions, Some(luck)))
            }
            Command::Block { revision, head } => {
                check_agreement(&ledger.status(), revision, head)?;
                self.last_block_at = Instant::now();
                ledger.make_block()?;
                Output::Block
            }
            Command::TimedBlock { revision, head, unix_ms } => {
                check_agreement(&ledger.status(), revision, head)?;
                self.last_block_at = Instant::now();
                if has_volumes {
                    ledger.close_full_volume()?;
                }
                ledger.make_block_at(unix_ms)?;
                Output::Block
            }
            Command::Admin(order) => Output::Admin(ledger.administer(order)?),
            Command::Upgrade(upgrade) => Output::Upgrade(ledger.upgrade(&upgrade)?),
            Command::FormatLevel(level) => {
                ledger.raise_format_level(level);
                Output::FormatLevel
            }
            Command::Floor(doubt) => {
                ledger.raise_floor(index, doubt)?;
                Output::Floor
            }
        };
        if !matches!(output, Output::Submit(_)) || ledger.offered_batches() != offered {
            self.shared.publish(ledger, self.last_block_at);
        }
        Ok(output)
    }

    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        let ledger = self.shared.ledger.read();
        let ledger = ledger.as_ref().ok_or_else(not_restored)?;
        let snapshot = ledger.snapshot();
        let files =
            ledger.archive().files().map(|(name, length)| GrowingFile { name, length }).collect();
        let saved = Saved { growing: files, ..Saved::default() };
        Ok(snapshot_job(move |dir| async move { snapshot.write(&dir).map(|()| saved) }))
    }

    async fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        self.close().await;
        let ledger = Ledger::restore(
            self.genesis.clone(),
            self.verifier.clone(),
            &self.archive_dir,
            snapshot,
            self.remembered,
        )?;
        self.shared.publish(&ledger, self.last_block_at);
        *self.shared.ledger.write() = Some(ledger);
        Ok(())
    }

    fn growing_dir(&self) -> PathBuf {
        self.archive_dir.clone()
    }

    fn inspector(&self) -> Option<Arc<dyn Inspector>> {
        Some(Arc::new(Checksums))
    }

    async fn close(&mut self) {
        self.shared.views.send_replace(None);
        *self.shared.ledger.write() = None;
    }
}

/// An admin order may have come between the leader's view and its call, and then there is nothing
/// to compare until the next call.
fn check_agreement(own: &LedgerStatus, revision: u64, head: Hash) -> io::Result<()> {
    if own.revision > revision || own.head.hash() == head {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "this replica's block {} is not the leader's; check that all replicas have the same \
         genesis file and release",
        own.head.height
    )))
}

pub fn not_restored() -> io::Error {
    io::Error::other("the ledger's state was used before it was restored")
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use veil_chain::Call;
    use veil_protocol::{
        Balances, Elements, Exit, MultiProof, Note, NoteHead, NoteSignature, Nullifier, PublicKey,
        RulesVersion, Secret, Signature, SigningKey,
    };

    use super::*;

    fn machine(dir: &Path, bond: u64) -> Machine {
        let mut genesis = veil_testkit::chain::genesis();
        (genesis.ledger.bond, genesis.starts_under) = (bond, RulesVersion::Second);
        let verifier = Verifier::without_threads(veil_proof::verify_posted);
        let mut machine = Machine::new(genesis.into(), verifier, dir.join(bond.to_string()), 100);
        block_on(machine.restore(None)).unwrap();
        machine
    }

    #[test]
    fn a_replica_with_another_genesis_stops_at_the_log_and_at_a_snapshot() {
        let dir = tempfile::tempdir().unwrap();
        let (mut leader, mut stranger) = (machine(dir.path(), 1), machine(dir.path(), 2));
        let head = leader.shared.view().unwrap().status.head.hash();
        let call = Bytes::from(Command::Block { revision: 0, head }.encode());
        assert!(block_on(leader.apply(1, call.clone())).is_ok());
        assert!(
            block_on(stranger.apply(1, call)).err().unwrap().to_string().contains("same genesis")
        );

        let job = block_on(leader.snapshot()).unwrap();
        block_on(job(dir.path().into())).unwrap();
        block_on(leader.restore(Some(dir.path()))).unwrap();
        let error = block_on(stranger.restore(Some(dir.path()))).unwrap_err();
        assert!(
            error.kind() == ErrorKind::Unsupported && error.to_string().contains("another chain")
        );
    }

    /// 0.3.0 pooled such an exit unchecked, and so refused the faucet, which has the same nonce.
    #[test]
    fn an_old_exit_that_looks_like_schnorr_keeps_its_place_in_the_pool() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let mut marked = Signature { point: [0xff; 32], scalar: [0xff; 32] };
        marked.scalar[24..].copy_from_slice(b"schnorr1");
        let cases = [
            (key.public(), marked),
            (PublicKey::of_name(&Elements::ZERO), Signature { scalar: [0; 32], ..marked }),
        ];
        for (note_key, signature) in cases {
            let dir = tempfile::tempdir().unwrap();
            let mut machine = machine(dir.path(), 1);
            let head = NoteHead {
                key: note_key,
                secret: Secret(Elements::ZERO),
                origin: veil_protocol::NoteOrigin::Plain(Nullifier::MIN),
            };
            let exit = Call::Exit(Box::new(Exit {
                note: Note { head, balances: Balances::EMPTY },
                payee: key.public(),
                signature: NoteSignature::Ed25519(signature),
                anchor: 0,
                position: 0,
                path: MultiProof::default(),
            }));
            let chain = machine.genesis.rules().chain;
            let submit = |machine: &mut Machine, call| {
                let command = before_schnorr(|| {
                    let command = Command::Submit(vec![Transaction::sign(&key, &chain, 0, call)]);
                    borsh::to_vec(&(2_u8, command)).unwrap()
                });
                match block_on(machine.apply(1, command.into())).unwrap() {
                    Output::Submit(progress) => progress,
                    _ => unreachable!(),
                }
            };
            assert_eq!(submit(&mut machine, exit), [Progress::Pending]);

            block_on(block_on(machine.snapshot()).unwrap()(dir.path().into())).unwrap();
            block_on(machine.restore(Some(dir.path()))).unwrap();
            let refused = Progress::Refused(Refusal::NonceUsed { expected: 1 });
            assert_eq!(submit(&mut machine, Call::Faucet(Vec::new())), [refused]);
        }
    }

    /// Whether a claim keeps its nonce from the faucet call after it decides what the next block holds.
    #[test]
    fn each_releases_log_of_odd_claims_gives_the_blocks_that_it_gave() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let (plain_key, marked_key) = (key.public().0, PublicKey::of_name(&Elements::ZERO).0);
        let (plain, marked) = (vec![0; 64], [&[0; 56][..], b"schnorr1"].concat());
        let schnorr = [&marked[..], &[0; 16 + 28]].concat();
        for (version, note_key, signature, holds_nonce) in [
            (2, plain_key, &marked, true),
            (2, marked_key, &plain, true),
            (2, marked_key, &marked, true),
            (3, plain_key, &schnorr, true),
            (3, marked_key, &plain, false),
            (3, marked_key, &schnorr, false),
        ] {
            let dir = tempfile::tempdir().unwrap();
            let mut machine = machine(dir.path(), 1);
            let chain = machine.genesis.rules().chain;
            let claim = [&note_key[..], &plain_key, signature].concat();
            let write = || {
                let calls =
                    [Call::Compensate(borsh::from_slice(&claim).unwrap()), Call::Faucet(vec![])];
                let signed = calls.map(|call| Transaction::sign(&key, &chain, 0, call));
                borsh::to_vec(&(version as u8, Command::Submit(signed.into()))).unwrap()
            };
            let submit = if version == 2 { before_schnorr(write) } else { write() };
            let head = machine.shared.view().unwrap().status.head.hash();
            for command in [submit, Command::Block { revision: 0, head }.encode()] {
                block_on(machine.apply(1, command.into())).unwrap();
            }
            let included = machine.shared.view().unwrap().status.head.transactions;
            assert_eq!(included, u32::from(!holds_nonce), "version {version}, {claim:?}");
        }
    }

    #[test]
    fn a_snapshot_of_an_unknown_version_is_not_taken_for_damage() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("ledger"), [9]).unwrap();
        let error = block_on(machine(dir.path(), 1).restore(Some(dir.path()))).unwrap_err();
        assert!(error.kind() == ErrorKind::Unsupported && error.to_string().contains("version 9"));
    }
}
