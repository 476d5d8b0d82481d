//! The gRPC service: what each call costs, and how it is decoded and answered.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bytes::Bytes;
use tonic::{Request, Response, Status};
use veil_api::ledger::proto::ledger_server::{self, LedgerServer};
use veil_api::ledger::{
    AdminOrder, Choice, LATEST_HEADERS, NOTE_PATHS_MAX, REQUEST_ITEMS_MAX, SUBMIT_BYTES_MAX, Sent,
    SignedAdminOrder, Trace, WINDOW_BATCHES, proto,
};
use veil_chain::{Hash, Transaction, encode};
use veil_protocol::{AccountId, Encoded, Genesis, Height, Nullifier};
use veil_replication::Replica;
use veil_rpc::release::{THIRD_LEVEL, format_level};

use crate::break_count::BreakCount;
use crate::gateways::Gateways;
use crate::index::{Index, Scans};
use crate::ledger::{AdminError, Errand};
use crate::limits::{BATCH, Meter, PAGE, cost_of, items_in};
use crate::machine::{Command, Output};
use crate::peers::{Peers, Stub};
use crate::reads::{Reads, unavailable};
use crate::releases::Releases;
use crate::room::Room;

/// How long a status request is held while nothing changes.
const STATUS_HOLD: Duration = Duration::from_secs(2);

type Reply<T> = Result<Response<T>, Status>;
type ReadPage = fn(&Index, &[AccountId], (Height, u64)) -> io::Result<proto::AccountPageReply>;

pub struct Service {
    genesis: Bytes,
    gateways: Gateways,
    break_count: BreakCount,
    replica: Replica<Output>,
    reads: Reads,
    meter: Meter,
    peers: Peers,
    room: Room,
    releases: Releases,
}

impl Service {
    pub fn new(
        genesis: &Genesis,
        (gateways, break_count): (Gateways, BreakCount),
        replica: Replica<Output>,
        reads: Reads,
        meter: Meter,
        peers: Peers,
        room: Room,
    ) -> Self {
        Self {
            genesis: genesis.encode().into(),
            gateways,
            break_count,
            replica,
            reads,
            meter,
            peers,
            room,
            releases: Releases::default(),
        }
    }

    pub fn into_server(self) -> LedgerServer<Self> {
        LedgerServer::new(self).max_decoding_message_size(SUBMIT_BYTES_MAX + 1024)
    }

    async fn read_account_page(
        &self,
        request: Request<proto::AccountPageRequest>,
        read: ReadPage,
    ) -> Reply<proto::AccountPageReply> {
        self.meter.charge(&request, PAGE)?;
        let proto::AccountPageRequest { accounts, cursor, height, after } = request.into_inner();
        let accounts: Vec<AccountId> = decode(&accounts)?;
        if accounts.len() > REQUEST_ITEMS_MAX {
            return Err(Status::invalid_argument(format!(
                "name at most {REQUEST_ITEMS_MAX} accounts"
            )));
        }
        let covers = |index: &Index| index.archive().height() >= height;
        self.reads
            .index_once(covers, move |index| read(index, &accounts, (after, cursor)))
            .await
            .map(Response::new)
    }

    async fn errand_of(&self, transactions: &[Transaction]) -> Option<Errand> {
        // Most of a flood is turned away here, before it costs a turn with the state.
        Errand::claimed_by(transactions)?;
        let transactions = transactions.to_vec();
        self.reads.state(move |ledger| ledger.rehearse(&transactions)).await.ok()?
    }

    async fn propose(&self, command: Command) -> Result<Output, Status> {
        self.replica.propose(command.encode().into()).await.map_err(unavailable)
    }
}

#[tonic::async_trait]
impl ledger_server::Ledger for Service {
    async fn get_genesis(
        &self,
        request: Request<proto::GenesisRequest>,
    ) -> Reply<proto::GenesisReply> {
        self.meter.charge(&request, 0)?;
        Ok(Response::new(proto::GenesisReply {
            genesis: self.genesis.clone(),
            added_gateways: self.gateways.addresses(),
        }))
    }

    async fn get_status(
        &self,
        request: Request<proto::StatusRequest>,
    ) -> Reply<proto::StatusReply> {
        self.meter.charge(&request, 0)?;
        if let Some(seen) = request.into_inner().unless_revision {
            let mut views = self.reads.shared.views.subscribe();
            let later =
                views.wait_for(|view| view.as_ref().is_none_or(|view| view.status.revision > seen));
            let _ = tokio::time::timeout(STATUS_HOLD, later).await;
        }
        let reply = self.reads.current_view().await?.status.to_reply();
        Ok(Response::new(proto::StatusReply { short_of_room: self.room.is_short(), ..reply }))
    }

    async fn get_room(&self, request: Request<proto::RoomRequest>) -> Reply<proto::RoomReply> {
        self.meter.charge(&request, 0)?;
        let (reserve_percent, unix_ms) = (self.room.own_percent(), self.peers.time.own_unix_ms());
        let is_behind = !self.replica.status().is_ready();
        let breaks = Some(self.break_count.known());
        Ok(Response::new(proto::RoomReply { reserve_percent, unix_ms, is_behind, breaks }))
    }

    async fn get_latest_headers(
        &self,
        request: Request<proto::LatestHeadersRequest>,
    ) -> Reply<proto::LatestHeadersReply> {
        self.meter.charge(&request, LATEST_HEADERS)?;
        let view = self.reads.current_view().await?;
        let headers = self.reads.state_reads.run(move || {
            let older = view.archive.last_headers(LATEST_HEADERS - view.undoable.len());
            older.map(|older| [older, view.undoable.clone()].concat())
        });
        let headers = headers.await?.map_err(unavailable)?;
        Ok(Response::new(proto::LatestHeadersReply { headers: encode(&headers).into() }))
    }

    async fn get_accounts(
        &self,
        request: Request<proto::AccountsRequest>,
    ) -> Reply<proto::AccountsReply> {
        self.meter.charge(&request, cost_of(&request.get_ref().accounts))?;
        let ids: Vec<AccountId> = decode_list(&request.into_inner().accounts)?;
        let page = self.reads.state(move |ledger| encode(&ledger.accounts(&ids)));
        Ok(Response::new(proto::AccountsReply { accounts: page.await?.into() }))
    }

    async fn get_present(
        &self,
        request: Request<proto::PresentRequest>,
    ) -> Reply<proto::PresentReply> {
        self.meter.charge(&request, PAGE + cost_of(&request.get_ref().accounts))?;
        let proto::PresentRequest { accounts, with_dealings } = request.into_inner();
        let ids: Vec<AccountId> = decode_list(&accounts)?;
        let present = self.reads.state(move |ledger| encode(&ledger.present(&ids, with_dealings)));
        Ok(Response::new(proto::PresentReply { present: present.await?.into() }))
    }

    async fn get_final_nonce(
        &self,
        request: Request<proto::FinalNonceRequest>,
    ) -> Reply<proto::FinalNonceReply> {
        self.meter.charge(&request, 1)?;
        let account: AccountId = borsh::from_slice(&request.get_ref().account)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let nonce = self.reads.state(move |ledger| ledger.final_nonce(&account)).await?;
        Ok(Response::new(proto::FinalNonceReply { nonce }))
    }

    async fn get_claimed(
        &self,
        request: Request<proto::ClaimedRequest>,
    ) -> Reply<proto::ClaimedReply> {
        self.meter.charge(&request, cost_of(&request.get_ref().nullifiers))?;
        let nullifiers: Vec<Nullifier> = decode_list(&request.into_inner().nullifiers)?;
        let reply = self.reads.state(move |ledger| proto::ClaimedReply {
            claimed: nullifiers.iter().map(|each| ledger.head().is_claimed(each)).collect(),
            fates: encode(&Vec::from_iter(nullifiers.iter().map(|each| ledger.fate(each)))).into(),
            compensation: nullifiers.iter().map(|each| ledger.head().compensation(each)).collect(),
        });
        Ok(Response::new(reply.await?))
    }

    async fn submit(&self, request: Request<proto::SubmitRequest>) -> Reply<proto::ProgressReply> {
        let list = &request.get_ref().transactions;
        self.meter.charge(&request, cost_of(list))?;
        // Decoding comes first, so that a malformed request gets that error even if there is no
        // leader.
        let transactions = decode_list(list)?;
        self.meter.ration(&request, list.len(), self.errand_of(&transactions)).await?;
        if let Some(leader) = self.peers.leader_for(&request) {
            let write = request.into_inner();
            return self
                .peers
                .forward(leader, |mut stub| async move { stub.submit(write).await })
                .await;
        }
        self.room.admit(&transactions)?;
        if transactions.iter().any(|sent| sent.call().is_of_seventh_rules())
            && self.reads.current_view().await?.format_level < THIRD_LEVEL
        {
            return Err(Status::invalid_argument(
                "the seventh rules need format level 3; run `veil cluster raise-formats` first",
            ));
        }
        let command = Command::DrawnSubmit(transactions, rand::random());
        let Output::Submit(progress) = self.propose(command).await? else {
            return Err(mismatched());
        };
        Ok(Response::new(proto::ProgressReply { progress: encode(&progress).into() }))
    }

    async fn get_progress(
        &self,
        request: Request<proto::ProgressRequest>,
    ) -> Reply<proto::ProgressReply> {
        self.meter.charge(&request, cost_of(&request.get_ref().ids))?;
        let ids: Vec<Hash> = decode_list(&request.into_inner().ids)?;
        let progress = self
            .reads
            .state(move |ledger| ids.iter().map(|id| ledger.progress(id)).collect::<Vec<_>>());
        Ok(Response::new(proto::ProgressReply { progress: encode(&progress.await?).into() }))
    }

    async fn trace(&self, request: Request<proto::TraceRequest>) -> Reply<proto::TraceReply> {
        self.meter.charge(&request, cost_of(&request.get_ref().transactions))?;
        let sent: Vec<Sent> = decode_list(&request.get_ref().transactions)?;
        let remembered = self.reads.state(move |ledger| {
            let traces = Vec::from_iter(sent.iter().map(|sent| ledger.trace(sent)));
            (sent, traces, ledger.archive().height())
        });
        let (sent, mut traces, height) = remembered.await?;
        if traces.iter().any(|trace| matches!(trace, Trace::NotBy(_))) {
            self.meter.charge(&request, PAGE)?;
            let covers = |index: &Index| index.archive().height() >= height;
            let search = move |index: &Index| index.trace(&sent, &mut traces).map(|()| traces);
            traces = self.reads.index_once(covers, search).await?;
        }
        Ok(Response::new(proto::TraceReply { traces: encode(&traces).into() }))
    }

    async fn get_sent(&self, request: Request<proto::SentRequest>) -> Reply<proto::SentReply> {
        self.meter.charge(&request, PAGE)?;
        let proto::SentRequest { account, height, skip_transactions } = request.into_inner();
        let account: AccountId = decode(&account)?;
        let page = self.reads.state(move |ledger| ledger.sent_lately(&account)).await?;
        let page =
            page.ok_or_else(|| Status::unavailable("too much of the account's is not final yet"))?;
        let finalized = page.finalized;
        let covers = |index: &Index| index.archive().height() >= finalized;
        let search =
            move |index: &Index| index.sent_by(&account, (height, skip_transactions), page);
        let page = self.reads.index_once(covers, search).await?;
        Ok(Response::new(proto::SentReply { page: encode(&page).into() }))
    }

    async fn get_blocks(
        &self,
        request: Request<proto::BlocksRequest>,
    ) -> Reply<proto::BlocksReply> {
        self.meter.charge(&request, PAGE)?;
        let proto::BlocksRequest { height, skip_transactions } = request.into_inner();
        let parts =
            self.reads.archive(move |archive| archive.blocks_page(height, skip_transactions));
        Ok(Response::new(proto::BlocksReply { parts: parts.await? }))
    }

    async fn get_header(
        &self,
        request: Request<proto::HeaderRequest>,
    ) -> Reply<proto::HeaderReply> {
        self.meter.charge(&request, 0)?;
        let height = request.into_inner().height;
        let found = self.reads.archive(move |archive| Ok(Vec::from_iter(archive.header(height)?)));
        let header = found.await?.first().map(encode).unwrap_or_default();
        Ok(Response::new(proto::HeaderReply { header: header.into() }))
    }

    async fn get_inbox(&self, request: Request<proto::InboxRequest>) -> Reply<proto::InboxReply> {
        self.meter.charge(&request, PAGE)?;
        let cursor = request.into_inner().cursor;
        let entries = self.reads.archive(move |archive| archive.inbox_page(cursor)).await?;
        Ok(Response::new(proto::InboxReply { entries }))
    }

    async fn get_batch(&self, request: Request<proto::BatchRequest>) -> Reply<proto::BatchReply> {
        self.meter.charge(&request, PAGE)?;
        let number = request.into_inner().number;
        let found = self
            .reads
            .archive(move |archive| Ok(Vec::from_iter(archive.batch(number)?)))
            .await?
            .pop();
        let reply = found.map(|(settlement, batch)| proto::BatchReply {
            settlement: encode(&settlement).into(),
            batch: batch.into(),
        });
        Ok(Response::new(reply.unwrap_or_default()))
    }

    async fn scan(&self, request: Request<proto::ScanRequest>) -> Reply<proto::ScanReply> {
        self.meter.charge(&request, PAGE)?;
        let first = request.into_inner().batch;
        let batches = self.reads.archive(move |archive| archive.scan_page(first)).await?;
        Ok(Response::new(proto::ScanReply { batches }))
    }

    async fn get_summary(
        &self,
        request: Request<proto::SummaryRequest>,
    ) -> Reply<proto::SummaryReply> {
        self.meter.charge(&request, 0)?;
        let batches = request.into_inner().batches;
        let summary = self.reads.index(batches, move |index| index.summary(batches)).await?;
        Ok(Response::new(proto::SummaryReply { summary: encode(&summary).into() }))
    }

    async fn get_deposits(
        &self,
        request: Request<proto::DepositsRequest>,
    ) -> Reply<proto::DepositsReply> {
        self.meter.charge(&request, PAGE)?;
        let proto::DepositsRequest { account, cursor, batches } = request.into_inner();
        let account: AccountId = decode(&account)?;
        let page =
            self.reads.index(batches, move |index| index.deposits(&account, cursor, batches));
        let (excerpts, next_cursor) = page.await?;
        Ok(Response::new(proto::DepositsReply { excerpts: encode(&excerpts).into(), next_cursor }))
    }

    async fn get_own_inbox(
        &self,
        request: Request<proto::AccountPageRequest>,
    ) -> Reply<proto::AccountPageReply> {
        self.read_account_page(request, Index::own_inbox).await
    }

    async fn get_statement(
        &self,
        request: Request<proto::AccountPageRequest>,
    ) -> Reply<proto::AccountPageReply> {
        self.read_account_page(request, Index::statement).await
    }

    async fn get_dealings(
        &self,
        request: Request<proto::DealingsRequest>,
    ) -> Reply<proto::DealingsReply> {
        self.meter.charge(&request, PAGE)?;
        let request = request.into_inner();
        let covers = |index: &Index| index.archive().height() >= request.height;
        self.reads.index_once(covers, move |index| index.dealings(request)).await.map(Response::new)
    }

    async fn get_clock(&self, request: Request<proto::ClockRequest>) -> Reply<proto::ClockReply> {
        self.meter.charge(&request, PAGE)?;
        let marks = self.reads.state(|ledger| encode(ledger.clock())).await?;
        Ok(Response::new(proto::ClockReply { marks: marks.into() }))
    }

    async fn get_refusals(
        &self,
        request: Request<proto::RefusalsRequest>,
    ) -> Reply<proto::RefusalsReply> {
        self.meter.charge(&request, PAGE)?;
        let after = decode(&request.get_ref().after)?;
        let page = self.reads.state(move |ledger| encode(&ledger.refusals_after(after)));
        Ok(Response::new(proto::RefusalsReply { refusals: page.await?.into() }))
    }

    async fn get_note_paths(
        &self,
        request: Request<proto::NotePathsRequest>,
    ) -> Reply<proto::NotePathsReply> {
        let count = request.get_ref().positions.len();
        self.meter.charge(&request, PAGE * count.min(NOTE_PATHS_MAX))?;
        if count > NOTE_PATHS_MAX {
            return Err(Status::invalid_argument(format!(
                "ask for at most {NOTE_PATHS_MAX} paths"
            )));
        }
        let proto::NotePathsRequest { positions, batches } = request.into_inner();
        let paths = self.reads.index(batches, move |index| index.note_paths(&positions, batches));
        Ok(Response::new(proto::NotePathsReply { paths: encode(&paths.await?).into() }))
    }

    async fn get_filters(
        &self,
        request: Request<proto::FiltersRequest>,
    ) -> Reply<proto::FiltersReply> {
        let window = window(request.get_ref().first, request.get_ref().end)?;
        self.meter.charge(&request, BATCH * window.clone().count())?;
        let mut reply = self.reads.window(window, Scans::filters).await?;
        if request.get_ref().digests_only {
            reply.filters.clear();
        }
        Ok(Response::new(reply))
    }

    async fn get_blend(&self, request: Request<proto::BlendRequest>) -> Reply<proto::BlendReply> {
        let proto::BlendRequest { first, end, ref choice } = *request.get_ref();
        let (window, choice) = (window(first, end)?, Choice(decode(choice)?));
        self.meter.charge(&request, BATCH * choice.of(window.clone()).count())?;
        let blend = self
            .reads
            .window(window, move |scans, archive, window| scans.blend(archive, window, choice));
        Ok(Response::new(proto::BlendReply {
            blend: blend.await?.into(),
            member: self.peers.own() as u32,
        }))
    }

    async fn exchange_break_counts(
        &self,
        request: Request<proto::BreakCount>,
    ) -> Reply<proto::BreakCount> {
        veil_rpc::require_role(&request, &[veil_rpc::Role::Sequencer])?;
        let (kept, told) = (self.break_count.clone(), request.into_inner());
        let answer = veil_host::blocking(move || kept.exchange(told)).await;
        answer.map(Response::new).map_err(|_| Status::unavailable("this replica is stopping"))
    }

    async fn exchange_format_levels(
        &self,
        request: Request<proto::FormatLevelRequest>,
    ) -> Reply<proto::FormatLevelReply> {
        if veil_rpc::caller_role(&request).is_none() {
            return Err(Status::permission_denied("only the operator's own nodes may call this"));
        }
        let told = *request.get_ref();
        let leader = self.peers.leader().filter(|leader| *leader != self.peers.own());
        if let Some(leader) = leader.filter(|_| !told.is_passed_on) {
            let told = proto::FormatLevelRequest { is_passed_on: true, ..told };
            let tell = |mut stub: Stub| async move { stub.exchange_format_levels(told).await };
            return self.peers.forward(leader, tell).await;
        }
        let epoch = self.replica.leadership().borrow().leading;
        self.releases.hear(told.newest_level, epoch, Instant::now());
        let view = self.reads.current_view().await?;
        let logged = view.format_level;
        // An imported export can have the seventh rules, and has no level.
        let needed =
            if view.status.charter.version().has_nonce_floors() { THIRD_LEVEL } else { logged };
        // A new cluster has its level only in its folders. Later nodes and backups need it in the log.
        let level = logged.max(needed).max(format_level());
        if level > logged {
            self.releases.ensure_all_know(level, Instant::now())?;
            self.propose(Command::FormatLevel(level)).await?;
        }
        Ok(Response::new(proto::FormatLevelReply { level }))
    }

    async fn administer(&self, request: Request<proto::AdminRequest>) -> Reply<proto::AdminReply> {
        self.meter.charge(&request, PAGE)?;
        let order: SignedAdminOrder = decode(&request.get_ref().order)?;
        if let Some(leader) = self.peers.leader_for(&request) {
            let write = request.into_inner();
            return self
                .peers
                .forward(leader, |mut stub| async move { stub.administer(write).await })
                .await;
        }
        if let AdminOrder::RaiseFormatLevel(level) = order.order {
            let epoch = self.replica.leadership().borrow().leading;
            self.releases.ensure_has_listened(epoch, Instant::now())?;
            self.releases.ensure_all_know(level, Instant::now())?;
        }
        let Output::Admin(result) = self.propose(Command::Admin(order)).await? else {
            return Err(mismatched());
        };
        let report = result.map_err(|error| match error {
            AdminError::Unsigned => Status::permission_denied(error.to_string()),
            AdminError::Superseded => Status::aborted(error.to_string()),
            _ => Status::invalid_argument(error.to_string()),
        })?;
        Ok(Response::new(proto::AdminReply { report: encode(&report).into() }))
    }
}

fn window(first: u64, end: u64) -> Result<Range<u64>, Status> {
    let fits = end.checked_sub(first).is_some_and(|count| count <= WINDOW_BATCHES as u64);
    let refusal =
        || Status::invalid_argument(format!("a window has at most {WINDOW_BATCHES} batches"));
    fits.then_some(first..end).ok_or_else(refusal)
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Status> {
    borsh::from_slice(bytes)
        .map_err(|error| Status::invalid_argument(format!("the request is malformed: {error}")))
}

fn decode_list<T: BorshDeserialize>(bytes: &[u8]) -> Result<Vec<T>, Status> {
    if items_in(bytes) > REQUEST_ITEMS_MAX {
        return Err(Status::invalid_argument(format!(
            "a request may list at most {REQUEST_ITEMS_MAX} items"
        )));
    }
    decode(bytes)
}

fn mismatched() -> Status {
    Status::internal("the log answered a different command")
}
