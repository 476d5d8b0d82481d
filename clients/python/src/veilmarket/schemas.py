"""The types of the API. Do not edit them, as they are generated: see pyproject.toml."""

from __future__ import annotations

from typing import Any, Literal, NotRequired, TypeAlias, TypedDict


class AcceptCall(TypedDict):
    file: dict[str, Any]
    request_id: str


class AmountOf(TypedDict):
    amount: str
    asset: str


class CancelCall(TypedDict):
    all: NotRequired[bool]
    hard: NotRequired[bool]
    id: NotRequired[str | None]
    market: NotRequired[str | None]
    placed_as: NotRequired[str | None]
    request_id: str


class CandleRow(TypedDict):
    close: str
    high: str
    low: str
    open: str
    time: str


class CandlesReport(TypedDict):
    candles: list[CandleRow]
    exchange: str
    market: str
    more: bool
    up_to_date: bool


EndCause: TypeAlias = Literal[
    "filled",
    "cancelled",
    "replaced",
    "expired",
    "disconnected",
    "timer_fired",
    "unmatched",
    "would_take",
    "self_trade",
    "note_spent",
    "out_of_fills",
    "too_small",
    "fee_raised",
    "halted",
    "restored",
    "frozen",
    "refused",
    "upgraded",
]


ErrorCode: TypeAlias = Literal[
    "invalid_request",
    "invalid_file",
    "invalid_order",
    "wrong_chain",
    "request_id_reused",
    "refused_earlier",
    "too_old",
    "clock_ahead",
    "unauthorized",
    "forbidden",
    "watch_only",
    "insufficient_funds",
    "insufficient_fee",
    "funds_locked",
    "fee_locked",
    "deposit_pending",
    "insufficient_ledger_funds",
    "note_spent",
    "order_not_found",
    "order_ended",
    "unmatched",
    "would_take",
    "self_trade",
    "market_halted",
    "cancelled",
    "expired",
    "already_taken",
    "too_many_invoices",
    "busy",
    "timeout",
    "operator_unavailable",
    "exchange_unavailable",
    "ledger_unavailable",
    "ledger_refused",
    "operator_dishonest",
    "frozen",
    "upgrade_needed",
    "no_wallet",
    "wrong_passphrase",
    "storage",
    "other",
]


class Funds(TypedDict):
    amount: str
    asset: str
    units: str


class FundsCall(TypedDict):
    funds: list[AmountOf]
    request_id: str
    wait: NotRequired[bool]


class InvoiceCall(TypedDict):
    amount: str
    asset: str
    expires: NotRequired[str | None]
    request_id: str


class LedgerAccount(TypedDict):
    account: str
    balances: list[Funds]


class PricesMessage(TypedDict):
    ask: NotRequired[str | None]
    ask_size: NotRequired[str | None]
    bid: NotRequired[str | None]
    bid_size: NotRequired[str | None]
    exchange: NotRequired[str | None]
    market: str
    time: NotRequired[str | None]
    type: Literal["prices"]


class StatusMessage(TypedDict):
    delayed_exchanges: list[str]
    exchange: bool
    last_fill: int
    ledger: bool
    silent_exchanges: list[str]
    type: Literal["status"]


class NoticeMessage(TypedDict):
    message: str
    type: Literal["notice"]


class OfferCall(TypedDict):
    expires: NotRequired[str | None]
    get: AmountOf
    give: AmountOf
    request_id: str


OrderStatus: TypeAlias = Literal[
    "open", "off_book", "suspended", "filled", "cancelled", "replaced", "expired", "unknown", "lost"
]


class OutcomeReport(TypedDict):
    known: bool


class Paid(TypedDict):
    allowance: Funds
    funds: Funds
    id: str
    receipt: NotRequired[str | None]


class PayCall(TypedDict):
    file: Any
    request_id: str


class PricesRow(TypedDict):
    ask: NotRequired[str | None]
    ask_size: NotRequired[str | None]
    bid: NotRequired[str | None]
    bid_size: NotRequired[str | None]
    market: str


class QuoteResult(TypedDict):
    code: NotRequired[ErrorCode | None]
    id: NotRequired[str | None]
    message: NotRequired[str | None]
    name: str
    outcome: str
    retry_after_ms: NotRequired[int | None]


class QuotesCancelled(TypedDict):
    ended_orders: list[str]


class QuotesDone(TypedDict):
    fee: Funds
    outcome: str
    repeated: bool
    results: list[QuoteResult]


class ReadInvoiceCall(TypedDict):
    file: Any


class ReplaceCall(TypedDict):
    amount: NotRequired[str | None]
    first_sent: NotRequired[str | None]
    id: str
    price: NotRequired[str | None]
    request_id: str


class ResumeCall(TypedDict):
    ids: list[str]
    request_id: NotRequired[str | None]


class RevokeCall(TypedDict):
    all: NotRequired[bool]
    file: NotRequired[dict[str, Any] | None]
    request_id: str


class RulesRow(TypedDict):
    halted: bool
    least: str
    least_amount: NotRequired[str | None]
    lot: str
    market: str
    tick: NotRequired[str | None]


SideName: TypeAlias = Literal["buy", "sell"]


class Standing(TypedDict):
    cause: NotRequired[EndCause | None]
    reason: NotRequired[str | None]
    status: OrderStatus


class Timer(TypedDict):
    after: str | None


class TokenRow(TypedDict):
    decimals: int
    symbol: str


class Unfinished(TypedDict):
    command: str
    request_id: NotRequired[str | None]


class WaitingWithdrawal(TypedDict):
    expected_at: str
    request_id: NotRequired[str | None]


class WalletReport(TypedDict):
    account: str
    chain: str
    may_move_funds: bool
    may_trade: bool
    storage_key: str
    watch_only: bool


class WithdrawCall(TypedDict):
    amount: str
    asset: str
    request_id: str
    to: NotRequired[str | None]
    wait: NotRequired[bool]


class Withdrew(TypedDict):
    funds: list[Funds]
    left_behind: list[Funds]
    payee: str
    payees: list[str]
    receipts: list[str]
    usable: bool


U32: TypeAlias = int


class Accepted(TypedDict):
    gave: Funds
    got: Funds
    receipt: NotRequired[str | None]


class BatchedCall2(TypedDict):
    replace: ReplaceCall


class BatchedCall3(TypedDict):
    cancel: CancelCall


class BookReport(TypedDict):
    ask: NotRequired[str | None]
    ask_size: NotRequired[str | None]
    bid: NotRequired[str | None]
    bid_size: NotRequired[str | None]
    exchange: NotRequired[str | None]
    least_amount: NotRequired[str | None]
    market: str
    rules: RulesRow


class DoneAccepted(TypedDict):
    ended_orders: list[str]
    fee: Funds
    gave: Funds
    got: Funds
    moves: list[str]
    outcome: str
    receipt: NotRequired[str | None]
    repeated: bool
    warnings: list[str]


class DoneFunded(TypedDict):
    ended_orders: list[str]
    fee: Funds
    funds: list[Funds]
    missing: list[Funds]
    moves: list[str]
    outcome: str
    repeated: bool
    usable: bool
    warnings: list[str]


class DoneInvoiced(TypedDict):
    allowance: Funds
    ended_orders: list[str]
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fee: Funds
    file: dict[str, Any]
    funds: Funds
    id: str
    moves: list[str]
    outcome: str
    repeated: bool
    warnings: list[str]


class DoneOffered(TypedDict):
    ended_orders: list[str]
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fee: Funds
    file: dict[str, Any]
    get: Funds
    give: Funds
    moves: list[str]
    outcome: str
    receipts: list[str]
    repeated: bool
    warnings: list[str]


class DonePaid(TypedDict):
    allowance: Funds
    ended_orders: list[str]
    fee: Funds
    funds: Funds
    id: str
    moves: list[str]
    outcome: str
    receipt: NotRequired[str | None]
    repeated: bool
    warnings: list[str]


class DoneWithdrew(TypedDict):
    ended_orders: list[str]
    fee: Funds
    funds: list[Funds]
    left_behind: list[Funds]
    moves: list[str]
    outcome: str
    payee: str
    payees: list[str]
    receipts: list[str]
    repeated: bool
    usable: bool
    warnings: list[str]


class ErrorRow(TypedDict):
    code: ErrorCode
    ended_orders: list[str]
    fee: NotRequired[Funds | None]
    kind: str
    message: str
    moves: list[str]
    repeated: bool
    retry_after_ms: NotRequired[int | None]
    warnings: list[str]


class FailureReport(TypedDict):
    error: ErrorRow
    outcome: str


class FillRow(TypedDict):
    base: Funds
    price: NotRequired[str | None]
    quote: Funds
    receipt: NotRequired[str | None]


class Funded(TypedDict):
    funds: list[Funds]
    missing: list[Funds]
    usable: bool


class HistoryRow(TypedDict):
    approximate_time: bool
    batch: NotRequired[int | None]
    block: NotRequired[U32 | None]
    deadline: NotRequired[U32 | None]
    fee: str
    gave_amount: NotRequired[str | None]
    gave_asset: NotRequired[str | None]
    got_amount: NotRequired[str | None]
    got_asset: NotRequired[str | None]
    invoice: NotRequired[str | None]
    kind: str
    market: NotRequired[str | None]
    order: NotRequired[str | None]
    own_account: bool
    payee: NotRequired[str | None]
    place: str
    price: NotRequired[str | None]
    receipt: NotRequired[str | None]
    side: NotRequired[str | None]
    status: str
    time: NotRequired[str | None]


class InvoiceReport(TypedDict):
    allowance: Funds
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fee: Funds
    funds: Funds
    id: str
    payable: NotRequired[bool | None]


class InvoiceTerms(TypedDict):
    allowance: Funds
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    funds: Funds
    id: str


class Invoiced(TypedDict):
    allowance: Funds
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    file: dict[str, Any]
    funds: Funds
    id: str


class MarketsReport(TypedDict):
    delayed_exchanges: list[str]
    fee: Funds
    markets: NotRequired[list[PricesRow] | None]
    tokens: list[TokenRow]


class FillMessage(TypedDict):
    approximate_time: bool
    base: Funds
    batch: NotRequired[int | None]
    exchange: NotRequired[str | None]
    fee: Funds
    market: str
    name: NotRequired[str | None]
    order: NotRequired[str | None]
    price: NotRequired[str | None]
    quote: Funds
    receipt: NotRequired[str | None]
    sequence: int
    side: SideName
    time: str
    type: Literal["fill"]
    voids: NotRequired[int | None]


class QuoteMessage(TypedDict):
    amount: str
    cause: NotRequired[EndCause | None]
    exchange: str
    filled: str
    id: str
    limit: str
    market: str
    name: str
    price: str
    reason: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus
    type: Literal["quote"]


class OrderMessage(TypedDict):
    amount: str
    at_market: bool
    average_price: NotRequired[str | None]
    cause: NotRequired[EndCause | None]
    created_at: NotRequired[str | None]
    exchange: str
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fill_fees: NotRequired[Funds | None]
    filled: str
    fok: bool
    id: str
    ioc: bool
    limit: NotRequired[str | None]
    market: str
    post_only: bool
    price: NotRequired[str | None]
    reason: NotRequired[str | None]
    request_id: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus
    stop: NotRequired[str | None]
    type: Literal["order"]
    value: str


class FinalMessage(TypedDict):
    batches: int
    height: U32
    type: Literal["final"]


Message: TypeAlias = (
    FillMessage
    | QuoteMessage
    | OrderMessage
    | PricesMessage
    | FinalMessage
    | StatusMessage
    | NoticeMessage
)


class NewQuote(TypedDict):
    amount: str
    exchange: NotRequired[str | None]
    expires: NotRequired[str | None]
    fills: NotRequired[int | None]
    limit: NotRequired[str | None]
    market: str
    name: str
    price: str
    show: NotRequired[str | None]
    side: SideName


class NumberedFill(TypedDict):
    approximate_time: bool
    base: Funds
    batch: NotRequired[int | None]
    exchange: NotRequired[str | None]
    fee: Funds
    market: str
    name: NotRequired[str | None]
    order: NotRequired[str | None]
    price: NotRequired[str | None]
    quote: Funds
    receipt: NotRequired[str | None]
    sequence: int
    side: SideName
    time: str
    voids: NotRequired[int | None]


class Offered(TypedDict):
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    file: dict[str, Any]
    get: Funds
    give: Funds
    receipts: list[str]


class OpenOffer(TypedDict):
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    get: Funds
    give: Funds


class OrderCall(TypedDict):
    amount: str
    exchange: NotRequired[str | None]
    expires: NotRequired[str | None]
    fills: NotRequired[int | None]
    first_sent: NotRequired[str | None]
    fok: NotRequired[bool]
    ioc: NotRequired[bool]
    market: str
    post_only: NotRequired[bool]
    price: NotRequired[str | None]
    request_id: str
    show: NotRequired[str | None]
    side: SideName
    slippage: NotRequired[str | None]
    stop: NotRequired[str | None]


class OrderDetails(TypedDict):
    amount: str
    at_market: bool
    average_price: NotRequired[str | None]
    cause: NotRequired[EndCause | None]
    created_at: NotRequired[str | None]
    exchange: str
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fill_fees: NotRequired[Funds | None]
    filled: str
    fills: list[FillRow]
    fok: bool
    id: str
    ioc: bool
    limit: NotRequired[str | None]
    market: str
    post_only: bool
    price: NotRequired[str | None]
    reason: NotRequired[str | None]
    request_id: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus
    stop: NotRequired[str | None]
    value: str


class OrderRow(TypedDict):
    amount: str
    at_market: bool
    average_price: NotRequired[str | None]
    cause: NotRequired[EndCause | None]
    created_at: NotRequired[str | None]
    exchange: str
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fill_fees: NotRequired[Funds | None]
    filled: str
    fok: bool
    id: str
    ioc: bool
    limit: NotRequired[str | None]
    market: str
    post_only: bool
    price: NotRequired[str | None]
    reason: NotRequired[str | None]
    request_id: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus
    stop: NotRequired[str | None]
    value: str


class OrdersReport(TypedDict):
    cut_at: NotRequired[str | None]
    orders: list[OrderRow]
    up_to_date: bool


class QuoteRow(TypedDict):
    amount: str
    cause: NotRequired[EndCause | None]
    exchange: str
    filled: str
    id: str
    limit: str
    market: str
    name: str
    price: str
    reason: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus


class QuotesCall(TypedDict):
    cancel: NotRequired[list[str]]
    request_id: str
    set: NotRequired[list[NewQuote]]


class QuotesReport(TypedDict):
    quotes: list[QuoteRow]
    up_to_date: bool


class Resumed(TypedDict):
    orders: list[OrderRow]


class Revoked(TypedDict):
    receipts: list[str]
    revoked: list[OpenOffer]


class BalanceReport(TypedDict):
    account: str
    arriving: list[Funds]
    available: list[Funds]
    balances: list[Funds]
    current: bool
    exiting: list[Funds]
    in_offers: list[Funds]
    in_orders: list[Funds]
    invoices: list[InvoiceTerms]
    ledger_accounts: list[LedgerAccount]
    ledger_balances: list[Funds]
    offers: list[OpenOffer]
    paying_out: list[Funds]
    unfinished: list[Unfinished]
    up_to_date: bool
    waiting_withdrawals: list[WaitingWithdrawal]
    watch_only: bool
    withdrawing: list[Funds]


class BatchedCall1(TypedDict):
    place: OrderCall


BatchedCall: TypeAlias = BatchedCall1 | BatchedCall2 | BatchedCall3


class Cancelled1(TypedDict):
    amount: str
    at_market: bool
    average_price: NotRequired[str | None]
    cause: NotRequired[EndCause | None]
    created_at: NotRequired[str | None]
    exchange: str
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fill_fees: NotRequired[Funds | None]
    filled: str
    fills: list[FillRow]
    fok: bool
    hard: bool
    id: str
    ioc: bool
    limit: NotRequired[str | None]
    market: str
    post_only: bool
    price: NotRequired[str | None]
    reason: NotRequired[str | None]
    request_id: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus
    stop: NotRequired[str | None]
    value: str


class Cancelled2(TypedDict):
    hard: bool
    orders: list[OrderRow]


Cancelled: TypeAlias = Cancelled1 | Cancelled2


class DoneCancelled1(TypedDict):
    amount: str
    at_market: bool
    average_price: NotRequired[str | None]
    cause: NotRequired[EndCause | None]
    created_at: NotRequired[str | None]
    ended_orders: list[str]
    exchange: str
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fee: Funds
    fill_fees: NotRequired[Funds | None]
    filled: str
    fills: list[FillRow]
    fok: bool
    hard: bool
    id: str
    ioc: bool
    limit: NotRequired[str | None]
    market: str
    moves: list[str]
    outcome: str
    post_only: bool
    price: NotRequired[str | None]
    reason: NotRequired[str | None]
    repeated: bool
    request_id: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus
    stop: NotRequired[str | None]
    value: str
    warnings: list[str]


class DoneCancelled2(TypedDict):
    ended_orders: list[str]
    fee: Funds
    hard: bool
    moves: list[str]
    orders: list[OrderRow]
    outcome: str
    repeated: bool
    warnings: list[str]


DoneCancelled: TypeAlias = DoneCancelled1 | DoneCancelled2


class DoneOrderDetails(TypedDict):
    amount: str
    at_market: bool
    average_price: NotRequired[str | None]
    cause: NotRequired[EndCause | None]
    created_at: NotRequired[str | None]
    ended_orders: list[str]
    exchange: str
    expires_at: NotRequired[str | None]
    expires_at_height: U32
    fee: Funds
    fill_fees: NotRequired[Funds | None]
    filled: str
    fills: list[FillRow]
    fok: bool
    id: str
    ioc: bool
    limit: NotRequired[str | None]
    market: str
    moves: list[str]
    outcome: str
    post_only: bool
    price: NotRequired[str | None]
    reason: NotRequired[str | None]
    repeated: bool
    request_id: NotRequired[str | None]
    show: NotRequired[str | None]
    side: SideName
    status: OrderStatus
    stop: NotRequired[str | None]
    value: str
    warnings: list[str]


class DoneResumed(TypedDict):
    ended_orders: list[str]
    fee: Funds
    moves: list[str]
    orders: list[OrderRow]
    outcome: str
    repeated: bool
    warnings: list[str]


class DoneRevoked(TypedDict):
    ended_orders: list[str]
    fee: Funds
    moves: list[str]
    outcome: str
    receipts: list[str]
    repeated: bool
    revoked: list[OpenOffer]
    warnings: list[str]


class FillsReport(TypedDict):
    fills: list[NumberedFill]
    last: int
    more: bool
    up_to_date: bool


class HistoryReport(TypedDict):
    history: list[HistoryRow]
    more: bool
    up_to_date: bool


class BatchCall(TypedDict):
    calls: list[BatchedCall]


class BatchResult(TypedDict):
    cancelled: NotRequired[DoneCancelled | None]
    failure: NotRequired[FailureReport | None]
    order: NotRequired[DoneOrderDetails | None]
    status: int


class BatchReport(TypedDict):
    results: list[BatchResult]
