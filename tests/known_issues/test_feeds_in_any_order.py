"""Versioned writes and batches that do not yet end as they would in order, one by one."""

from lab import known_issue, points, promised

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


@known_issue(3023)
def test_a_place_that_is_set_in_halves_ends_alike_in_any_order(lab):
    lab.up(1)
    lab.create(fields={"place": "geo"})
    for id, order in [(1, [0, 1, 2, 3]), (2, [0, 2, 3, 1])]:
        feed = [upsert(1, {"place": {"lat": 1, "lon": 2}}, id), upsert(2, {}, id)]
        feed += [change(3, {"place.lat": 5}, id), change(4, {"place.lon": 6}, id)]
        for at in order * 3:
            ends(lab, *feed[at])
    in_order, reordered = payloads(lab, 1, 2)
    promised(in_order == reordered, (in_order, reordered))


@known_issue(3024)
def test_the_halves_of_a_place_end_in_one_call_as_in_two(lab):
    lab.up(1)
    lab.create(fields={"place": "geo"})
    lab.save("upsert", points([1, 2], lambda _: {}))
    halves = [{"place.lat": 1}, {"place.lon": 2}]
    apart = [ends(lab, "payload", [{"id": 1, "set": half}])[0] for half in halves]
    together = ends(lab, "payload", [{"id": 2, "set": half} for half in halves])
    promised(apart == together, (apart, together))


@known_issue(3025)
def test_a_late_change_is_made_after_2000_removals_of_deep_paths(lab):
    lab.up(1)
    lab.create()
    lab.save(*upsert(1, {"price": 1}))
    for step in range(20):
        removals = {f"s{step}-{at}.a.b.c.d.e": None for at in range(100)}
        lab.save(*change((10 + step) * 10**9, removals))
    ends(lab, *change(5, {"price": 2}))
    promised(payloads(lab, 1) == [{"price": 2}], payloads(lab, 1))
