//! What the leader finds out from the operator by itself.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::anchor::{Anchor, Findings};
use crate::engine::Command;
use crate::machine::Shared;
use crate::operator::Operator;
use crate::task::Input;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// For how long a silent gateway may hold up matching after a start.
const SILENCE_MAX: Duration = Duration::from_secs(15);
/// A sweep takes small steps, as orders wait behind each, here and at the operator.
const SWEEP_NOTES: usize = 100;
const STEP_INTERVAL: Duration = Duration::from_millis(25);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

/// Until the leader takes no more `inputs`.
pub async fn run(
    shared: Arc<Shared>,
    operator: Operator,
    (anchor, findings): (Anchor, Option<Findings>),
    inputs: mpsc::Sender<Input>,
) {
    let keep_marks = async {
        if let Some(findings) = findings.filter(|_| shared.state.lock().engine.is_in_doubt()) {
            end_doubt(&shared, &operator, &anchor, findings, &inputs).await;
        }
        anchor.keep_up().await
    };
    tokio::select! {
        never = keep_marks => match never {},
        never = follow_status(&shared, &operator, &inputs) => match never {},
        never = sweep(&shared, &operator, &inputs) => match never {},
        () = inputs.closed() => {}
    }
}

async fn end_doubt(
    shared: &Shared,
    operator: &Operator,
    anchor: &Anchor,
    mut findings: Findings,
    inputs: &mpsc::Sender<Input>,
) {
    tracing::warn!("a gateway is silent, so nothing matches until the log is known to be whole");
    let patience = async {
        // Until then nothing could fill anyway.
        let fee = *shared.fee.lock();
        while !operator.status(fee, 0).await.is_some_and(|status| status.accepting) {
            sleep(STATUS_INTERVAL).await;
        }
        sleep(SILENCE_MAX).await
    };
    tokio::select! {
        () = anchor.complete(&mut findings) => {}
        () = patience => {}
    }
    let is_whole = findings.is_whole_without_the_silent();
    if !is_whole {
        tracing::warn!("the log may lack cancels, so every order ends");
    }
    let _ = inputs.send(Input::Command(Command::Verdict { is_whole })).await;
    while shared.state.lock().engine.is_in_doubt() {
        sleep(STATUS_INTERVAL).await;
    }
}

async fn follow_status(
    shared: &Shared,
    operator: &Operator,
    inputs: &mpsc::Sender<Input>,
) -> Infallible {
    // The engine learns of a height only some time after it has been sent there.
    let mut reached = 0;
    loop {
        let fee = *shared.fee.lock();
        reached = reached.max(shared.state.lock().engine.height());
        let status = operator.status(fee, reached).await;
        reached = status.map_or(reached, |status| status.height);
        let logged = shared.state.lock().engine.settings().cloned();
        let settings = operator.settings(logged.as_ref());
        let revision = operator.raise_revision(0);
        if revision > shared.state.lock().engine.revision() {
            let _ = inputs.send(Input::Command(Command::Revision(revision))).await;
        }
        if let Some(status) = status.filter(|status| shared.state.lock().engine.is_news(status)) {
            let _ = inputs.send(Input::Command(Command::Status(status))).await;
        }
        if operator.is_frozen() && shared.state.lock().engine.has_live_orders() {
            let _ = inputs.send(Input::Command(Command::Frozen)).await;
        }
        if Some(&settings) != logged.as_ref() {
            let _ = inputs.send(Input::Command(Command::Configure(settings))).await;
        }
        sleep(STATUS_INTERVAL).await;
    }
}

/// Goes round the book for orders whose notes were spent elsewhere, before a taker meets them.
async fn sweep(shared: &Shared, operator: &Operator, inputs: &mpsc::Sender<Input>) -> Infallible {
    let mut swept = 0;
    loop {
        sleep(if swept == 0 { SWEEP_INTERVAL } else { STEP_INTERVAL }).await;
        let notes: Vec<_> = shared.state.lock().engine.notes(swept).take(SWEEP_NOTES).collect();
        swept = notes.get(SWEEP_NOTES - 1).map_or(0, |&(_, next)| next);
        let asked: Vec<_> = notes.iter().map(|(note, _)| operator.is_live(*note)).collect();
        for ((note, _), live) in notes.into_iter().zip(asked) {
            if live.await == Some(false) {
                let _ = inputs.send(Input::Command(Command::Gone(note.head.nullifier()))).await;
            }
        }
    }
}
