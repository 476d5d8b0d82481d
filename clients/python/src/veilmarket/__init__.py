"""A client for `veil wallet serve`. `veilmarket.ccxt` has the same wallet as a CCXT exchange."""

from .client import new_request_id
from .errors import Denied, Malformed, OutcomeUnknown, Refused, Unavailable, WalletError
from .wallet import Wallet

__all__ = [
    "Denied",
    "Malformed",
    "OutcomeUnknown",
    "Refused",
    "Unavailable",
    "Wallet",
    "WalletError",
    "new_request_id",
]
