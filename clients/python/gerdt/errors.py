"""The package's exceptions, one for each way in which a caller can react."""


class GerdtError(Exception):
    """The base class of the package's exceptions."""


class ConfigError(GerdtError):
    """The configuration, a file that it names, or this version of the package is unusable."""


class InvalidInputError(GerdtError, ValueError):
    """An argument is invalid."""


class NotFoundError(GerdtError, LookupError):
    """A proof shows that the batch or job does not exist."""


class NotReadyError(GerdtError):
    """The job is not settled, the batch is not completely submitted, or no job is payable."""


class RefusedError(GerdtError):
    """The ledger's proven state does not admit the request."""


class NeedsDecisionError(RefusedError):
    """Nothing more is paid until the owner answers the question in the message."""


class NeedsApprovalError(NotReadyError):
    """The run is recorded, and has no file yet. Repeat the call once it is approved."""


class UnavailableError(GerdtError):
    """The validators gave no verified reply, or did not store or serve the bytes."""


class UnknownOutcomeError(GerdtError):
    """A write may have taken effect, or still may. Repeating the call is safe."""


class VerificationError(GerdtError):
    """The evidence is malformed, altered or from another chain."""


class WaitTimeoutError(GerdtError, TimeoutError):
    """`timeout_s` has elapsed. The batch continues on the ledger."""
