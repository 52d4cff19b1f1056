"""Real servers on this machine, for as long as their client lasts."""

import os
import subprocess
import tempfile
import weakref
from importlib import metadata

from .blocking import Client
from .errors import TrellisError

# Each stops its servers once nobody holds its input open.
_keepers: weakref.WeakSet[subprocess.Popen[str]] = weakref.WeakSet()


def _release_keepers() -> None:
    """A forked worker may outlive its parent, and must not keep the parent's servers running."""
    for keeper in _keepers:
        if keeper.stdin:
            keeper.stdin.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_release_keepers)


def program() -> str:
    """The one that came in this package's wheel, or else the one on the path."""
    for wheel in metadata.distributions(name="trellis-server"):
        for file in wheel.files or ():
            if file.name == "trellis":
                return str(file.locate())
    return "trellis"


class LocalClient(Client):
    """Starts a cluster on this machine, and connects to it. Its first server is at `url`.

    Other programs need its `api_key` and `ca`, so other users of the machine are kept out.

    The servers stop when the client is closed, or when this process ends in any way. With a `path`
    the data stays there, and is served again the next time, by as many servers with as much
    `memory` each as at first. Without one it is deleted.
    """

    def __init__(
        self,
        path: str | os.PathLike[str] | None = None,
        *,
        servers: int = 1,
        memory: str | None = None,
        timeout: float = 30.0,
    ) -> None:
        command = [program(), "cluster", "run", "--tls", f"--servers={servers}"]
        command += [f"--dir={os.path.expanduser(path)}"] if path is not None else []
        command += [f"--memory={memory}"] if memory else []
        with tempfile.TemporaryFile("w+") as errors:
            try:
                # In a session of its own, it outlives the Ctrl-C that stops a notebook's cell.
                self._keeper = subprocess.Popen(
                    command,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=errors,
                    text=True,
                    start_new_session=True,
                )
            except FileNotFoundError as cause:
                advice = "install the whole of Trellis, with `pip install .` in a clone"
                raise TrellisError("unavailable", f"`trellis` was not found; {advice}") from cause
            _keepers.add(self._keeper)
            try:
                assert self._keeper.stdout
                if not (ready := self._keeper.stdout.readline()):
                    errors.seek(0)
                    raise TrellisError("unavailable", errors.read().removeprefix("error: ").strip())
                self.url, cluster, self.api_key, self.ca = ready.rstrip("\n").split(" ", 3)
                super().__init__(
                    self.url, api_key=self.api_key, ca=self.ca, timeout=timeout, cluster=cluster
                )
            except BaseException:
                self._stop_servers()
                raise

    def __enter__(self) -> "LocalClient":
        return self

    def close(self) -> None:
        super().close()
        if not self._thread._is_forked():
            self._stop_servers()

    def _stop_servers(self) -> None:
        # Closing the pipe would not be enough, since a fork by C code may have it open too.
        if self._keeper.returncode is None:
            self._keeper.communicate("\n")
