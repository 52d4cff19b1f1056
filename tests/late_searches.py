"""A Schemathesis hook that repeats a call which ran out of time, with a long deadline.

No server can promise to meet a short deadline on a busy host. If a 504 is the one that the API
documents and did not come early, the checks judge the second reply. Any other is left to fail them.

Another hook lets the checks see a batch's refusal of one search, which comes inside a 200.
"""

import io
import json

import requests
import schemathesis
import urllib3
from schemathesis import checks
from schemathesis.errors import FailureGroup

DEFAULT_DEADLINE_MS = 50
LONG_DEADLINE_MS = 30_000
TIMEOUT_S = 60
WITH_A_DEADLINE = r"/(search|scroll|count|delete-by-filter)$"


@schemathesis.hook("after_call").apply_to(path_regex=WITH_A_DEADLINE)
def repeat_a_late_search(context, case, response):
    if response.status_code != 504 or not is_documented(case, response) or not is_late(response):
        return
    request = response.request.copy()
    search = json.loads(request.body) | {"deadline_ms": LONG_DEADLINE_MS}
    request.prepare_body(data=json.dumps(search).encode(), files=None)
    with requests.Session() as session:
        overwrite(response, session.send(request, timeout=TIMEOUT_S))


@schemathesis.hook("after_call").apply_to(path="/v1/collections/{collection}/search/batch")
def show_a_refusal_in_a_batch(context, case, response):
    if response.status_code != 200 or not conforms(case, response):
        return
    for result in response.json()["results"]:
        if result.get("error", {}).get("code") == "invalid_argument":
            refusal = requests.Response()
            refusal.status_code, refusal.request = 400, response.request
            refusal.raw = urllib3.HTTPResponse(
                io.BytesIO(json.dumps(result).encode()),
                {"Content-Type": "application/json"},
                preload_content=False,
            )
            refusal.headers.update(refusal.raw.headers)
            return overwrite(response, refusal)


def overwrite(response, other):
    """A hook cannot return a reply, so it changes the one that it is given."""
    other = schemathesis.Response.from_any(other)
    for field in schemathesis.Response.__slots__:
        setattr(response, field, getattr(other, field))


def is_documented(case, response):
    return conforms(case, response) and response.json()["error"]["code"] == "deadline_exceeded"


def conforms(case, response):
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
    return True


def is_late(response):
    deadline_ms = json.loads(response.request.body).get("deadline_ms")
    if deadline_ms is None:
        is_search = response.request.url.endswith("/search")
        deadline_ms = DEFAULT_DEADLINE_MS if is_search else LONG_DEADLINE_MS
    # A server keeps back time for its reply (`limits::search_time`) and timers (`Engine::search`).
    search_time_ms = (deadline_ms - min(deadline_ms / 12, 40)) * 39 / 40
    return 0 < deadline_ms < LONG_DEADLINE_MS and response.elapsed * 1000 >= search_time_ms
