//! Executes each fetched batch, once there is memory for its witness.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tokio::sync::mpsc;
use tokio::time::sleep;
use veil_api::building::{Endorsed, SealedBatch};
use veil_host::background::Pool;
use veil_protocol::{Action, CheckedAction, Encoded};
use veil_settlement::Pipeline;

use crate::sequencers::Sequencers;

/// The actions that one thread executes at a time. A step of the trees may have to wait for them.
const EXECUTED_TOGETHER: usize = 64;
const ROOM_POLL: Duration = Duration::from_millis(20);

/// A batch whose actions have been taken out and executed.
pub type Executed = (SealedBatch, Vec<CheckedAction>);

pub struct Intake {
    pub pipeline: Pipeline,
    pub sequencers: Arc<Sequencers>,
    pub unsettled_bytes_max: u64,
    pub pool: Pool,
}

impl Intake {
    /// Returns when the feed has ended.
    pub async fn run(
        self,
        first: u64,
        mut fetched: mpsc::Receiver<Endorsed>,
        executed: mpsc::Sender<Executed>,
    ) -> io::Result<()> {
        for number in first..u64::MAX {
            while self.pipeline.unsettled_bytes() >= self.unsettled_bytes_max {
                if fetched.is_closed() {
                    return Ok(());
                }
                sleep(ROOM_POLL).await;
            }
            let batch = tokio::select! {
                biased;
                batch = fetched.recv() => batch,
                () = self.sequencers.has_stored(number) => {
                    self.pipeline.batch_started(number);
                    fetched.recv().await
                }
            };
            let Some(Endorsed { batch, endorsement, .. }) = batch else { break };
            self.pipeline.batch_started(number);
            self.pipeline.batch_endorsed(number, endorsement);
            let _ = executed.send(self.pool.install(|| execute(&batch))?).await;
        }
        Ok(())
    }
}

/// The sequencers have checked the signatures.
fn execute(encoded: &[u8]) -> io::Result<Executed> {
    let mut batch = SealedBatch::decode(encoded).map_err(io::Error::other)?;
    let chunks = std::mem::take(&mut batch.actions).into_par_iter().chunks(EXECUTED_TOGETHER);
    let actions = chunks.flat_map_iter(|actions| Action::execute_all(actions, &batch.rules));
    let actions = actions.collect::<Result<_, _>>().map_err(io::Error::other)?;
    Ok((batch, actions))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::sync::watch;
    use tokio_util::sync::CancellationToken;
    use veil_node::LedgerTip;
    use veil_protocol::{BatchOutline, Charter, Witness};
    use veil_rpc::Role;
    use veil_sample::{Mix, Sample};
    use veil_settlement::{ProofCheck, Setup};
    use veil_testkit::{TestAuthority, TestLedger, chain};

    use super::*;

    fn fetched(Witness { statement, actions, .. }: &Witness) -> Endorsed {
        let batch = SealedBatch {
            outline: BatchOutline::new(statement.batch.number, 0, 0, &statement.batch.actions),
            rules: statement.rules,
            first_leg_position: 0,
            paid_exits: 0,
            inbox: Vec::new(),
            inputs: Vec::new(),
            actions: actions.clone(),
        };
        Endorsed::new(
            batch.encode().into(),
            &batch.outline,
            &chain::genesis().rules().chain,
            &chain::key("receipts"),
        )
    }

    #[test]
    fn a_batch_with_any_byte_changed_on_its_way_is_not_genuine() {
        let charter = Charter::at_genesis(&chain::genesis());
        let sent = fetched(&Sample::new(1, 0, 100).unwrap().batch(Mix::swaps(1)).unwrap());
        assert!(sent.is_genuine(&charter));
        for at in 0..sent.batch.len() {
            let mut batch = sent.batch.to_vec();
            batch[at] ^= 1;
            assert!(!Endorsed { batch: batch.into(), ..sent }.is_genuine(&charter), "byte {at}");
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn no_batch_is_taken_while_the_unsettled_ones_fill_their_memory() {
        let (dir, genesis) = (tempfile::tempdir().unwrap(), chain::genesis());
        let authority = TestAuthority::new(dir.path());
        let ledger = TestLedger::start(dir.path(), &authority, &genesis, 1);
        let mut status = ledger.client().status().await.unwrap();
        let (tips, statuses) = watch::channel(None);
        let setup = Setup {
            clearance: watch::channel(Default::default()).1,
            genesis: genesis.into(),
            operator_keys: chain::key("operator").into(),
            ledger: ledger.client(),
            statuses,
            leads_until: watch::channel(None).1,
            verifier: ProofCheck::REAL,
        };
        let pipeline = Pipeline::start(setup, CancellationToken::new()).unwrap();

        let mut sample = Sample::new(1, 0, 100).unwrap();
        let witnesses = Vec::from_iter((0..6).map(|_| sample.batch(Mix::swaps(20)).unwrap()));
        let first = witnesses[0].statement.batch.number;
        let bytes = |count| witnesses[..count].iter().map(|it| it.encode().len() as u64).sum();
        let ((feed, to_execute), (executed, mut to_build)) = (mpsc::channel(6), mpsc::channel(6));
        let sequencers = Sequencers::new(
            ledger.urls(),
            &authority.identity(Role::Builder),
            None,
            Duration::ZERO,
        );
        let intake = Intake {
            pipeline: pipeline.clone(),
            sequencers: sequencers.unwrap().into(),
            unsettled_bytes_max: bytes(3),
            pool: veil_host::background::pool("test", 1).unwrap(),
        };
        let mut intake = pin!(intake.run(first, to_execute, executed));

        // It looks at the memory before it waits for each batch, so one more than fits gets in.
        let mut is_taken = |witness: &Witness| {
            feed.try_send(fetched(witness)).unwrap();
            assert!(intake.as_mut().now_or_never().is_none());
            to_build.try_recv().map(|_| pipeline.batch_built(witness.clone())).is_ok()
        };
        assert_eq!(
            Vec::from_iter(witnesses.iter().map(&mut is_taken)),
            [true, true, true, true, false, false]
        );
        assert!((bytes(4)..2 * bytes(4)).contains(&pipeline.unsettled_bytes()));

        status.finalized.rollup.batches = first + 4;
        tips.send_replace(Some(LedgerTip {
            asked_at: std::time::Instant::now(),
            status: status.into(),
        }));
        tokio::select! {
            _ = intake => panic!("the feed has not ended"),
            batch = to_build.recv() => assert_eq!(batch.unwrap().0.outline.number, first + 4),
        }
        assert_eq!(pipeline.unsettled_bytes(), 0);
    }
}
