"""The ways in which a call can end without a result."""

from .schemas import ErrorRow


class WalletError(Exception):
    """`details` has all that the wallet said, if it answered."""

    # The answer's HTTP status.
    status: int | None = None

    def __init__(self, message: str, details: ErrorRow | None = None) -> None:
        super().__init__(message)
        self.details = details


class Malformed(WalletError):
    """The call must be mended, or its request id has been used with other terms.

    A payment that did not happen for a lasting cause ends so too, and keeps its id.
    """


class Denied(WalletError):
    """The token is wrong, or may not make this call."""


class Refused(WalletError):
    """The call has not taken effect, and never will. A new try needs a new request id."""


class Unavailable(WalletError):
    """The call has not taken effect, as the wallet or a node is out of reach. Try again."""


class OutcomeUnknown(WalletError):
    """The call may have taken effect, or may yet. Repeat it, with this `request_id` if it has one."""

    def __init__(self, request_id: str | None, cause: WalletError) -> None:
        subject = request_id or "the call"
        super().__init__(f"the outcome of {subject} is unknown: {cause}", cause.details)
        # Those of all the calls in a batch.
        self.request_ids: list[str] = []
        # Whoever is given the id can send it again, so it is a plain string from here on.
        self.request_id = None if request_id is None else str(request_id)
