"""Whatever is less than a full success is raised, so that it cannot be overlooked."""

from .results import BatchHits, Hits, Ids


class TrellisError(Exception):
    """`code` is one of the API's error codes, or `partial`, `refused` or `unknown`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code

    def __reduce__(self) -> tuple[object, ...]:
        # The default calls the constructor with the message alone, which breaks process pools.
        return type(self).__new__, (type(self), *self.args), self.__dict__


class PartialResult(TrellisError):
    """A search stopped early. Its `hits` are live and exact, but nearer ones may be missing."""

    def __init__(self, hits: Hits | BatchHits, why: str) -> None:
        super().__init__("partial", f"{why}; pass allow_partial=True to accept that")
        self.hits = hits


class WriteError(TrellisError):
    """Not all of a write was saved. Each of its ids is in one of the three arrays."""

    def __init__(self, saved: Ids, refused: Ids, unknown: Ids, reason: str) -> None:
        counts = f"{len(saved)} saved, {len(refused)} refused, {len(unknown)} unknown"
        super().__init__("unknown" if len(unknown) else "refused", f"{counts}: {reason}")
        self.saved, self.refused, self.unknown = saved, refused, unknown


class WriteRefused(WriteError):
    """The `refused` items will never take effect, so they can safely be sent again."""


class UnknownOutcome(WriteError):
    """The `unknown` items may take effect once, even later.

    Sending one again does not stop the first copy, which may undo a later write of its id.
    """
