"""The certificate authorities that a client trusts, which follow their file."""

import contextlib
import ssl
from pathlib import Path


class Authorities:
    """Without a file they are the system's."""

    def __init__(self, file: str | None) -> None:
        self._file = Path(file).absolute() if file else None
        self._text = self._file.read_bytes() if self._file else None
        self.context = ssl.create_default_context(cafile=self._file)

    def refresh(self) -> None:
        """They stand while the file is being replaced, or if it was a temporary one."""
        with contextlib.suppress(OSError):
            if self._file and (text := self._file.read_bytes()) != self._text:
                self.context, self._text = ssl.create_default_context(cafile=self._file), text
