"""Versioned writes and batches end as they would in order, one by one."""

from lab import points

from harness import eventually


def upsert(version, payload, id=1):
    return "upsert", [{"id": id, "vector": [version, 1], "payload": payload, "version": version}]


def change(version, members, id=1):
    return "payload", [{"id": id, "set": members, "version": version}]


def ends(lab, verb, items):
    """Repeats a call until each item is saved, or has a code."""

    def lasting():
        results = lab.ask(verb, points=items)["results"]
        found = [result.get("code", result["outcome"]) for result in results]
        return not {"refused", "unknown"} & set(found) and found

    return eventually(lasting)


def payloads(lab, *ids):
    return [point["payload"] for point in lab.ask("get", ids=ids)["points"]]


def test_a_place_that_is_set_in_halves_ends_alike_in_any_order(lab):
    lab.up(1)
    lab.create(fields={"place": "geo"})
    for id, order in [(1, [0, 1, 2, 3]), (2, [0, 2, 3, 1])]:
        feed = [upsert(1, {"place": {"lat": 1, "lon": 2}}, id), upsert(2, {}, id)]
        feed += [change(3, {"place.lat": 5}, id), change(4, {"place.lon": 6}, id)]
        for at in order * 3:
            ends(lab, *feed[at])
    assert payloads(lab, 1, 2) == [{"place": {"lat": 5, "lon": 6}}] * 2


def test_a_point_that_has_half_of_a_place_can_be_appended_from_its_export(lab):
    lab.up(1)
    lab.create(fields={"place": "geo"})
    for write in [upsert(1, {"place": {"lat": 1, "lon": 2}}), change(3, {"place.lat": 5})]:
        lab.save(*write)
    lab.save(*upsert(2, {}))
    assert lab.succeeds("export", "c.parquet")
    lab.save("delete", [1])
    assert lab.succeeds("import", "c.parquet", "--append")
    lab.save(*change(4, {"place.lon": 6}))
    assert payloads(lab, 1) == [{"place": {"lat": 5, "lon": 6}}]


def test_the_halves_of_a_place_end_in_one_call_as_in_two(lab):
    lab.up(1)
    lab.create(fields={"place": "geo"})
    lab.save("upsert", points([1, 2], lambda _: {}))
    halves = [{"place.lat": 1}, {"place.lon": 2}]
    apart = [ends(lab, "payload", [{"id": 1, "set": half}])[0] for half in halves]
    together = ends(lab, "payload", [{"id": 2, "set": half} for half in halves])
    assert apart == together == ["invalid_argument"] * 2


def test_a_change_that_is_too_large_is_refused_even_if_the_next_of_its_call_makes_room(lab):
    lab.up(1)
    lab.create()
    lab.save("upsert", points([1], lambda _: {"old": "x" * 40_000}))
    changes = [{"new": "x" * 40_000}, {"old": None}]
    assert ends(lab, "payload", [{"id": 1, "set": it} for it in changes]) == ["too_large", "saved"]
    moves = [{"id": 1, "set": {"full": "x" * 65_000}}]
    moves += [{"id": 1, "set": {"n": n}} for n in range(500)]
    assert set(ends(lab, "payload", moves)) == {"saved"}


def test_a_late_change_is_made_after_2000_removals_of_deep_paths(lab):
    lab.up(1)
    lab.create()
    lab.save(*upsert(1, {"price": 1}))
    for step in range(20):
        removals = {f"s{step}-{at}.a.b.c.d.e": None for at in range(100)}
        lab.save(*change((10 + step) * 10**9, removals))
    ends(lab, *change(5, {"price": 2}))
    assert payloads(lab, 1) == [{"price": 2}]
