"""Keeps a collection in step with a catalogue's feed, whose queue repeats and reorders events.

    python follow_feed.py http://127.0.0.1:7700

Every event has the version that the catalogue's database gave it, such as its place in the log.
That is all that the consumer needs: it keeps no state, and any number of them may run at once.
"""

import random
import sys
from collections import deque
from dataclasses import dataclass
from typing import Any, Literal

import trellis

DIM, LISTINGS, EVENTS, BATCH = 8, 200, 1500, 100


@dataclass(frozen=True)
class Event:
    kind: Literal["listed", "changed", "removed"]
    id: int
    version: int
    vector: list[float]
    payload: dict[str, Any]


def apply(shop: trellis.Collection, events: list[Event]) -> list[Event]:
    """Writes a batch, and returns the events that the queue must deliver again."""
    listed, changed, removed = (
        [event for event in events if event.kind == kind]
        for kind in ("listed", "changed", "removed")
    )
    if listed:
        vectors, payloads = [it.vector for it in listed], [it.payload for it in listed]
        shop.upsert(
            [it.id for it in listed], vectors, payloads, versions=[it.version for it in listed]
        )
    shop.delete([it.id for it in removed], versions=[it.version for it in removed])
    try:
        changes, versions = [it.payload for it in changed], [it.version for it in changed]
        shop.set_payload([it.id for it in changed], changes, versions=versions)
    except trellis.WriteRefused as refusal:
        # A change has overtaken the event that lists its point.
        return [event for event in changed if event.id in refusal.refused]
    return []


def invent_feed(chance: random.Random) -> tuple[list[Event], dict[int, dict[str, Any]]]:
    """Stands in for the database. Returns its events, and the listings that it ends with."""
    events, listings = [], dict[int, dict[str, Any]]()
    for version in range(EVENTS):
        id, price = chance.randrange(LISTINGS), chance.randrange(1, 100)
        if id not in listings:
            listings[id] = {"price": price, "stock": 5}
            vector = [chance.random() for _ in range(DIM)]
            events.append(Event("listed", id, version, vector, dict(listings[id])))
        elif chance.random() < 0.2:
            del listings[id]
            events.append(Event("removed", id, version, [], {}))
        else:
            change = {chance.choice(["price", "stock"]): price}
            listings[id] |= change
            events.append(Event("changed", id, version, [], change))
    return events, listings


def main(url: str) -> None:
    chance = random.Random(1)
    events, listings = invent_feed(chance)
    queue = deque(chance.sample(events * 2, 2 * len(events)))
    with trellis.Client(url) as client:
        shop = client.create("listings", DIM, fields={"price": "integer"})
        while queue:
            queue.extend(apply(shop, [queue.popleft() for _ in range(min(BATCH, len(queue)))]))
        found = shop.get(range(LISTINGS))
    if dict(zip(found.ids.tolist(), found.payloads, strict=True)) != listings:
        sys.exit("The collection differs from the catalogue.")
    print(f"All {len(listings)} listings are as the catalogue has them.")


if __name__ == "__main__":
    main(sys.argv[1])
