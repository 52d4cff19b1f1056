"""Servers that have missed a declaration, or that run an earlier release."""

import struct
import uuid

import grpc
import numpy as np
import pytest
from lab import known_issue, matching, old_build, points, promised

from harness import TRELLIS, eventually

OWNER = uuid.uuid5(uuid.NAMESPACE_URL, "owner")
OWNERS = [str(OWNER), str(OWNER).upper(), OWNER.hex, str(uuid.uuid5(uuid.NAMESPACE_URL, "other"))]


def test_a_server_that_missed_a_uuid_declaration_never_compares_spellings(lab):
    lab.add_volume(2)
    lab.up(3)
    lab.create()
    lab.save("upsert", points(range(4), lambda id: {"owner": OWNERS[id]}))
    theirs = matching("owner", value=str(OWNER))
    listed = {"must": [*theirs["must"], {"has_id": [0, 1, 2, 3]}]}
    calls = [
        ("count", {"filter": theirs}),
        ("scroll", {"filter": theirs}),
        ("search", {"filter": theirs, "vector": [0, 0]}),
        ("search", {"filter": listed, "vector": [0, 0]}),
        ("delete-by-filter", {"filter": {"must_not": theirs["must"]}}),
    ]
    # A server adopts metadata only once it has saved it.
    with lab.hung(2):
        lab.ok("PATCH", "/v1/collections/c", {"fields": {"owner": "uuid"}})
        for verb, body in calls:
            status, reply = lab.post(verb, body | {"deadline_ms": 1000}, via=2)
            if status == 200 and verb != "delete-by-filter" and not reply.get("partial"):
                found = reply.get("count") or len(reply.get("points") or reply.get("hits"))
                promised(found == 3, reply)
    lab.ask("delete-by-filter", via=2, **calls[-1][1])
    left = lab.ask("get", ids=[0, 1, 2, 3])["points"]
    promised([point["id"] for point in left] == [0, 1, 2], left)


@pytest.mark.parametrize("change", [{"fields": {"owner": None}}, {"target_recall": 0.75}])
def test_a_server_that_missed_a_change_of_settings_never_describes_the_former_ones(lab, change):
    lab.add_volume(2)
    lab.up(3)
    lab.create(fields={"owner": "uuid"})
    lab.save("upsert", points([0]))
    with lab.hung(2):
        changed = lab.ok("PATCH", "/v1/collections/c", change)
        status, described = lab.call("GET", "/v1/collections/c", via=2)
    settings = [[one.get(name) for name in change] for one in (changed, described)]
    promised(status != 200 or settings[0] == settings[1], described)


def test_an_append_in_format_8_replaces_payloads_only_if_it_is_told_to(lab):
    lab.up(1, program=old_build("5b5237a6"))
    lab.create()
    lab.save("upsert", points([0]))
    np.save(lab.directory / "rows.npy", np.float32([[5, 5]]))
    append = ["import", "rows.npy", "--append", "--first-id=0"]
    # No write of that format spares a payload that is saved while the command runs.
    promised(not lab.succeeds(*append))
    assert lab.ask("get", ids=[0])["points"][0]["vector"] == [0, 1]
    assert lab.succeeds(*append, "--drop-payloads")
    assert lab.ask("get", ids=[0])["points"][0]["vector"] == [5, 5]


def versioned_upsert(x, version):
    """As a client that was generated from today's protos sends it, for id 1 of `c`."""
    point = b"\x08\x01\x12\x08" + struct.pack("<2f", x, 0) + b"\x28" + bytes([version])
    return b"\x0a\x01c\x12" + bytes([len(point)]) + point


@pytest.mark.parametrize("via", [pytest.param(0, marks=known_issue(780)), 2], ids=["old", "new"])
def test_no_server_ignores_a_version_during_an_upgrade_from_format_8(lab, via):
    lab.up(3, program=old_build("5b5237a6"))
    lab.create()
    lab.kill(2)
    lab.start(2, program=TRELLIS)
    lab.await_ready(2)
    with grpc.insecure_channel(lab.address(via), [("grpc.enable_http_proxy", 0)]) as channel:
        upsert = channel.unary_unary("/trellis.v1.Trellis/Upsert")

        def stored_after(x, version):
            upsert(versioned_upsert(x, version), timeout=20)
            return [point["vector"] for point in lab.ask("get", ids=[1])["points"]] == [[x, 0]]

        try:
            eventually(lambda: stored_after(7, 7))
        except grpc.RpcError as error:
            assert "once the upgrade is finalized" in error.details()
        else:
            promised(not stored_after(3, 3), "version 3 has replaced version 7")
