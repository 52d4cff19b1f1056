"""Requests that a blocking caller makes on its own thread.

Passing a search to the event loop's thread and back takes longer than a server needs to answer it.
So the caller first asks one server itself, on a connection that is open already. Whatever that does
not settle at once goes to the loop, with the request still under way.
"""

import contextlib
import socket
import ssl
import types
from collections.abc import Generator, Mapping
from threading import Thread
from time import monotonic

from httptools import HttpParserError, HttpParserUpgrade, HttpResponseParser
from yarl import URL

from .offload import on_new_thread

Response = tuple[int, Mapping[str, str], bytearray]
"""A status, the headers by their names in title case, and a body."""

MOST_IDLE_PER_SERVER = 16
RECEIVED_AT_ONCE = 64 << 10


@types.coroutine
def move_to_loop() -> Generator[None, None, None]:
    """A blocking caller that is running this coroutine has the loop go on with it."""
    yield


class Connection:
    def __init__(self, url: URL, context: ssl.SSLContext, timeout_s: float) -> None:
        self.context = context
        self.prefix, self.host = url.raw_path.rstrip("/"), url.raw_authority
        self.socket = socket.create_connection((url.raw_host, url.port or 0), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if url.scheme == "https":
            self.socket = context.wrap_socket(self.socket, server_hostname=url.raw_host)

    def interrupt(self) -> None:
        """Wakes whichever thread is using it."""
        with contextlib.suppress(OSError):
            # That of a TLS socket would also take its state from under that thread.
            socket.socket.shutdown(self.socket, socket.SHUT_RDWR)

    def __del__(self) -> None:
        if hasattr(self, "socket"):
            self.socket.close()


class Exchange:
    """One request, and its response so far. The parser calls the `on_` methods."""

    def __init__(self, connection: Connection, request: bytes) -> None:
        self.connection = connection
        self.response: Response | None = None
        self.may_be_reused = False
        self.has_heard = False
        self._unsent = memoryview(request)
        self._headers: dict[str, str] = {}
        self._body = bytearray()
        self._parser: HttpResponseParser | None = HttpResponseParser(self)

    def advance(self, until: float) -> Response | None:
        """Blocks until the response is whole or the time is up. A broken link raises `OSError`."""
        link = self.connection.socket
        with contextlib.suppress(TimeoutError):
            while self._parser and (left_s := until - monotonic()) > 0:
                link.settimeout(left_s)
                if self._unsent:
                    self._unsent = self._unsent[link.send(self._unsent) :]
                elif piece := link.recv(RECEIVED_AT_ONCE):
                    self.has_heard, parser = True, self._parser
                    try:
                        parser.feed_data(piece)
                    except (HttpParserError, HttpParserUpgrade) as cause:
                        raise ConnectionError(f"its reply is not HTTP: {cause}") from cause
                else:
                    raise ConnectionError("the connection was closed")
        return self.response

    async def finish(self, until: float) -> Response:
        try:
            response = self.response or await on_new_thread(lambda: self.advance(until))
        finally:
            self.abandon()
        if response is None:
            raise TimeoutError
        return response

    def abandon(self) -> None:
        if self.response is None:
            self.connection.interrupt()

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.decode("latin-1").title()] = value.decode("latin-1")

    def on_body(self, piece: bytes) -> None:
        self._body += piece

    def on_message_complete(self) -> None:
        if parser := self._parser:
            self.response = parser.get_status_code(), self._headers, self._body
            self.may_be_reused, self._parser = parser.should_keep_alive(), None


class Connections:
    """Any thread may use these at any step, so each change is one operation on a list or a set."""

    def __init__(self, connect_timeout_s: float) -> None:
        self._connect_timeout_s = connect_timeout_s
        self._idle: dict[str, list[Connection]] = {}
        self._opening: set[str] = set()
        self._busy: set[Connection] = set()
        self._is_closed = False

    def ask(
        self,
        url: str,
        context: ssl.SSLContext,
        request: tuple[str, Mapping[str, str], bytes],
        until: float,
    ) -> Exchange | None:
        """Posts a path, headers and a body, and waits. `None` if no connection was open."""
        path, headers, body = request
        try:
            connection = self._idle[url].pop()
        except LookupError:
            self._open_later(url, context)
            return None
        if connection.context is not context:
            return None
        lines = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        head = (
            f"POST {connection.prefix}{path} HTTP/1.1\r\nHost: {connection.host}\r\n{lines}"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        exchange = Exchange(connection, head.encode() + body)
        try:
            self._busy.add(connection)
            if not self._is_closed:
                exchange.advance(until)
        except OSError:
            # A server may close a connection that is idle.
            return exchange if exchange.has_heard else None
        finally:
            self._busy.discard(connection)
        if exchange.may_be_reused:
            self._keep(url, connection)
        return exchange

    def forget_all_but(self, urls: set[str]) -> None:
        for url in self._idle.keys() - urls:
            self._idle.pop(url, None)

    def close(self) -> None:
        self._is_closed = True
        self._idle.clear()
        for connection in list(self._busy):
            connection.interrupt()

    def _keep(self, url: str, connection: Connection) -> None:
        if (
            not self._is_closed
            and len(idle := self._idle.setdefault(url, [])) < MOST_IDLE_PER_SERVER
        ):
            idle.append(connection)

    def _open_later(self, url: str, context: ssl.SSLContext) -> None:
        """Not on the caller's thread, since looking a name up has no time limit."""

        def open_now() -> None:
            with contextlib.suppress(OSError):
                self._keep(url, Connection(URL(url), context, self._connect_timeout_s))
            self._opening.discard(url)

        # Only the loop's client sends a user's name and password that are in a URL.
        if url not in self._opening and "@" not in url:
            self._opening.add(url)
            # From 3.12, Python starts no thread as it exits.
            with contextlib.suppress(RuntimeError):
                Thread(target=open_now, name="trellis-connect", daemon=True).start()
