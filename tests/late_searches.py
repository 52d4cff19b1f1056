"""A Schemathesis hook that repeats a search which ran out of time, with a long deadline.

No server can promise to meet a short deadline on a busy host. If a 504 is the one that the API
documents and did not come early, the checks judge the second reply. Any other is left to fail them.
"""

import json

import requests
import schemathesis
from schemathesis import checks
from schemathesis.errors import FailureGroup

DEFAULT_DEADLINE_MS = 50
LONG_DEADLINE_MS = 30_000
TIMEOUT_S = 60


@schemathesis.hook("after_call").apply_to(path="/v1/collections/{collection}/search")
def repeat_a_late_search(context, case, response):
    if response.status_code != 504 or not is_documented(case, response) or not is_late(response):
        return
    request = response.request.copy()
    search = json.loads(request.body) | {"deadline_ms": LONG_DEADLINE_MS}
    request.prepare_body(data=json.dumps(search).encode(), files=None)
    with requests.Session() as session:
        second = schemathesis.Response.from_any(session.send(request, timeout=TIMEOUT_S))
    # A hook cannot return a reply, so the first is overwritten.
    for field in schemathesis.Response.__slots__:
        setattr(response, field, getattr(second, field))


def is_documented(case, response):
    conformance = [
        checks.status_code_conformance,
        checks.content_type_conformance,
        checks.response_headers_conformance,
        checks.response_schema_conformance,
    ]
    try:
        case.validate_response(response, checks=conformance)
    except FailureGroup:
        return False
    return response.json()["error"]["code"] == "deadline_exceeded"


def is_late(response):
    deadline_ms = json.loads(response.request.body).get("deadline_ms")
    deadline_ms = DEFAULT_DEADLINE_MS if deadline_ms is None else deadline_ms
    # A server keeps back time for its reply (`limits::search_time`) and timers (`Engine::search`).
    search_time_ms = (deadline_ms - min(deadline_ms / 12, 40)) * 39 / 40
    return 0 < deadline_ms < LONG_DEADLINE_MS and response.elapsed * 1000 >= search_time_ms
