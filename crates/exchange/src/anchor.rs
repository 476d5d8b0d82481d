//! Telling that the whole exchange has gone back to a snapshot, which nothing on its own disks can show.
//!
//! The leader keeps telling the gateways how far the log has come. The mark is encrypted and sent at
//! a steady pace, so it shows nothing of when orders come, and a gateway cannot make one up.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tonic::Code;
use tonic::transport::Channel;
use veil_api::anchor::anchor_client::AnchorClient;
use veil_api::anchor::{FindRequest, KeepRequest};
use veil_api::exchange::ExchangeId;
use veil_disk::DataKey;
use veil_rpc::{Identity, NodeUrl};

use crate::machine::Shared;

const CONTEXT: &[u8] = b"anchor";
/// For a gateway that was out of touch when a doubt began. Its mark can show a loss, but is never level.
const CONTEXT_BEHIND: &[u8] = b"anchor behind";
const INTERVAL: Duration = Duration::from_millis(500);
/// Cancels must work while the operator is down.
const PATIENCE: Duration = Duration::from_secs(3);
/// A book with orders logs its time every second, and an election takes about as long.
const GAP_MAX_MS: u64 = 5000;

type Gateway = AnchorClient<Channel>;

#[derive(Clone)]
pub struct Anchor {
    gateways: Vec<Gateway>,
    exchange: Bytes,
    /// It comes from the oldest data key, which a snapshot of any age has.
    key: DataKey,
    shared: Arc<Shared>,
}

/// What one gateway's mark says of the log.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Silent,
    /// The log has not come so far.
    Lost,
    /// The gateway heard from the exchange until the log's end, and no longer.
    Level,
    /// It has no mark, or was out of touch before that.
    Behind,
}

/// One for each gateway.
pub struct Findings(Vec<Finding>);

impl Findings {
    /// `None` if that depends on a silent gateway, which may be the only one that knows.
    pub fn is_whole(&self) -> Option<bool> {
        match self.0.contains(&Finding::Lost) {
            true => Some(false),
            false => (!self.0.contains(&Finding::Silent)).then_some(true),
        }
    }

    /// For when the silent ones can be awaited no longer. One dead gateway must not empty the book.
    pub fn is_whole_without_the_silent(&self) -> bool {
        self.is_whole().unwrap_or(self.0.contains(&Finding::Level))
    }
}

impl Anchor {
    pub fn new(
        gateways: &[NodeUrl],
        identity: &Identity,
        exchange: ExchangeId,
        key: DataKey,
        shared: Arc<Shared>,
    ) -> Result<Self, veil_rpc::Error> {
        let connect = |url| veil_rpc::channel(url, Some(identity)).map(AnchorClient::new);
        let gateways = gateways.iter().map(connect).collect::<Result<_, _>>()?;
        Ok(Self { gateways, exchange: exchange.0.to_vec().into(), key, shared })
    }

    /// Whether another leader may have served unheard, on members that can since have gone back.
    pub fn is_out_of_touch(&self) -> bool {
        let now = self.shared.witness.lock().time(Instant::now());
        let engine = &self.shared.state.lock().engine;
        engine.has_live_orders() && now > Some(engine.now().saturating_add(GAP_MAX_MS))
    }

    pub async fn ask_all(&self) -> Findings {
        Findings(join_all(self.gateways.iter().map(|it| self.ask(it))).await)
    }

    /// Asks the silent gateways until all have answered, or one shows a loss.
    pub async fn complete(&self, findings: &mut Findings) {
        while findings.is_whole().is_none() {
            let asked = self.gateways.iter().zip(&mut findings.0);
            let silent = asked.filter(|(_, finding)| **finding == Finding::Silent);
            join_all(silent.map(async |(gateway, it)| *it = self.ask(gateway).await)).await;
            tokio::join!(self.tell_heard(findings), sleep(INTERVAL));
        }
    }

    /// A mark that may show a loss stays where it is, until the log has drawn the consequence.
    pub async fn tell_heard(&self, Findings(findings): &Findings) {
        let asked = self.gateways.iter().zip(findings);
        let heard = asked.filter(|(_, it)| matches!(it, Finding::Level | Finding::Behind));
        join_all(heard.map(|(gateway, it)| self.tell(gateway, *it))).await;
    }

    /// Only for a log that is not in doubt.
    pub async fn keep_up(&self) -> Infallible {
        let keep_up = async |gateway| {
            loop {
                let tell = async {
                    // A leader that wakes from a hang must not replace its successor's mark.
                    if !self.is_out_of_touch() {
                        self.tell(gateway, Finding::Level).await;
                    }
                };
                tokio::join!(tell, sleep(INTERVAL));
            }
        };
        let _: Vec<Infallible> = join_all(self.gateways.iter().map(keep_up)).await;
        std::future::pending().await
    }

    async fn ask(&self, gateway: &Gateway) -> Finding {
        let request = FindRequest { exchange: self.exchange.clone() };
        let sealed = match timeout(PATIENCE, gateway.clone().find(request)).await {
            Ok(Ok(reply)) => reply.into_inner().mark,
            // It is of a release that kept none.
            Ok(Err(status)) if status.code() == Code::Unimplemented => Bytes::new(),
            _ => return Finding::Silent,
        };
        let open = |context| borsh::from_slice(&self.key.open(context, &sealed).ok()?).ok();
        let in_touch = open(CONTEXT);
        let mark = in_touch.or_else(|| open(CONTEXT_BEHIND));
        let engine = &self.shared.state.lock().engine;
        match mark.filter(|it| engine.has_reached(*it)) {
            Some(mark) if in_touch.is_some() && engine.is_level_with(mark) => Finding::Level,
            None if !sealed.is_empty() => Finding::Lost,
            _ => Finding::Behind,
        }
    }

    async fn tell(&self, gateway: &Gateway, finding: Finding) {
        let (context, mark) = {
            let engine = &self.shared.state.lock().engine;
            let stays_behind = finding == Finding::Behind && engine.is_in_doubt();
            (if stays_behind { CONTEXT_BEHIND } else { CONTEXT }, engine.mark())
        };
        let mark = borsh::to_vec(&mark).expect("it is in memory");
        let mark = self.key.seal(context, &mark).into();
        let request = KeepRequest { exchange: self.exchange.clone(), mark };
        let _ = timeout(PATIENCE, gateway.clone().keep(request)).await;
    }
}
