"""Eleven large cases that are held out, to show whether recall generalizes to new data.

They were written without knowledge of the search, as fourth_set.py was. Fit nothing to them.
A twelfth, `log-lines`, fell short and is now in that set.
"""

import numpy as np

from . import sources, texts
from .cases import (
    QUERIES,
    Case,
    case,
    held_out,
    midpoints,
    noisy,
    normal,
    some,
    unit,
    with_saved,
    zipf_choice,
)


@case
def nested_shells(rng):
    """Five concentric spheres with as many points each. The middle one is deleted in part."""
    radii = np.array([1, 2, 3, 5, 9])

    def draw(radius):
        directions = unit(normal(rng, len(radius), 16))
        return directions * rng.normal(radius, 0.02)[:, None]

    radius = rng.choice(radii, 1_000_000)
    rows, queries = draw(radius), {"on-shell": draw(some(rng, radii))}
    queries["between-shells"] = draw(some(rng, [1.5, 2.5, 4, 7]))
    queries["core"] = draw(rng.uniform(0.1, 0.6, QUERIES))
    queries["outside"] = draw(np.full(QUERIES, 20))
    return Case(rows, queries, deleted=np.flatnonzero((radius == 3) & (rows[:, 0] > 0.5)))


@case
def tilted_clusters(rng):
    """Overlapping clusters of uneven size, each stretched along directions of its own."""
    centres, widths = 0.5 * normal(rng, 400, 100), np.arange(1, 25, dtype="f")[:, None] ** -0.6
    axes = 0.6 * widths * normal(rng, 400, 24, 100)

    def draw(cluster, stretch=1):
        rows = centres[cluster] + 0.1 * normal(rng, len(cluster), 100)
        for each in np.unique(cluster):
            members = np.flatnonzero(cluster == each)
            rows[members] += stretch * normal(rng, len(members), 24) @ axes[each]
        return rows

    cluster = zipf_choice(rng, 400, 700_000, 0.9)
    rows, queries = draw(cluster), {"ordinary": draw(some(rng, cluster))}
    queries["rare"] = draw(some(rng, np.arange(300, 400)))
    queries |= {"tail": draw(some(rng, cluster), 3), "between": midpoints(rng, rows)}
    return Case(rows, queries, "cosine", later=draw(rng.choice(cluster, 15_000)))


@case
def rectified_1024(rng):
    """A classifier's last hidden layer: mostly zeros, of varied length, in 1,000 classes."""
    classes, lift = normal(rng, 1100, 96), normal(rng, 96, 1024) / 10
    bias = rng.normal(-0.8, 0.5, 1024).astype("f")

    def embed(meanings):
        active = np.maximum((meanings + normal(rng, *meanings.shape)) @ lift + bias, 0)
        return active * rng.lognormal(0, 0.25, (len(meanings), 1)).astype("f")

    known = classes[:1000]
    queries = {"ordinary": embed(some(rng, known)), "new-class": embed(some(rng, classes[1000:]))}
    queries["two-objects"] = embed(0.6 * (some(rng, known) + some(rng, known)))
    return with_saved(rng, Case(embed(rng.choice(known, 70_000)), queries, datatype="f16"), 0.03)


@case
def positive_factors(rng):
    """Non-negative item factors with a bias in the last place, ranked for users."""
    genres = rng.gamma(0.4, 1, (300, 39))

    def factors(count, mixed=1):
        profile = sum(genres[zipf_choice(rng, 300, count, 0.6)] for _ in range(mixed)) / mixed
        return rng.gamma(0.1 + 2 * profile) / 2

    def items(count):
        lengths = rng.lognormal(0, 0.2, (count, 1))
        return np.column_stack([unit(factors(count)) * lengths, rng.normal(0, 0.1, count)])

    def users(tastes):
        return np.column_stack([unit(tastes), np.ones(QUERIES)])

    queries = {"narrow": users(factors(QUERIES)), "broad": users(factors(QUERIES, 10))}
    queries["signed"] = users(normal(rng, QUERIES, 39))
    withdrawn = rng.choice(900_000, 30_000, replace=False)
    return Case(items(900_000), queries, "dot", later=items(10_000), deleted=withdrawn)


@case
def drifting_centres(rng):
    """Clusters move at a steady pace, rows arrive in order of time, and the oldest expire."""
    starts, velocities = normal(rng, 120, 80), 2 * normal(rng, 120, 80)

    def draw(times):
        cluster = rng.integers(120, size=len(times))
        centres = starts[cluster] + times[:, None].astype("f") * velocities[cluster]
        return centres + 0.4 * normal(rng, len(times), 80)

    rows = draw(np.linspace(0, 1, 430_000))
    periods = {"expired": (0, 0.1), "past": (0.2, 0.9), "present": (0.95, 1), "future": (1.2, 1.6)}
    queries = {kind: draw(rng.uniform(*period, QUERIES)) for kind, period in periods.items()}
    return Case(rows[:400_000], queries, later=rows[400_000:], deleted=np.arange(50_000))


@case
def averaged_tokens(rng):
    """Static text embeddings: each entry of a dictionary is the mean of its tokens' vectors."""
    model, senses = texts.MiniLM(), texts.wordnet()
    table = model.weights["embeddings.word_embeddings.weight"]

    def embed(sentences):
        return np.array([table[model.token_ids(text)[1:-1]].mean(axis=0) for text in sentences])

    entries = embed(f"{word}: {definition}" for word, definition, _ in senses)
    rows, fresh = held_out(rng, entries)
    examples = [example for _, _, examples in senses for example in examples if example.strip()]
    queries = {"entry": fresh, "sentence": embed(some(rng, examples))}
    queries["headword"] = embed(some(rng, [word for word, _, _ in senses]))
    queries["page"] = rows[rng.integers(len(rows), size=(8, QUERIES))].mean(axis=0)
    return Case(rows[:-10_000], queries, "cosine", later=rows[-10_000:])


@case
def speech_frames(rng):
    """Four log-mel frames at a time of one voice, with its pauses. A second voice comes later."""

    def embed(samples, hiss=0.0003):
        samples = samples + hiss * normal(rng, len(samples))
        levels = np.log(sources.spectrogram(samples, 200, 20, 24) + 1e-7)
        return np.hstack([levels[start : len(levels) - 24 + start] for start in range(0, 32, 8)])

    english = sources.sound("sounds/en_US_f_Allison")
    known, fresh = english[:-800_000], english[-800_000:]
    french = embed(sources.sound("sounds/fr_CA_f_June")[:2_400_000])
    queries = {"same-voice": embed(fresh), "noisy-line": embed(fresh, 0.02)}
    queries |= {"second-voice": french[90_000:], "music": embed(sources.sound("moh")[:1_500_000])}
    queries = {kind: some(rng, frames) for kind, frames in queries.items()}
    return Case(embed(known), queries, later=french[:80_000:4])


@case
def flight_records(rng):
    """Standard scores and categories of a year's flights, by date. One airline then closes."""
    table = sources.flights()
    names = "month day sched_dep_time sched_arr_time dep_delay arr_delay air_time distance".split()
    numbers = np.column_stack([table[name].astype(float) for name in names])
    columns = [(numbers - numbers.mean(axis=0)) / numbers.std(axis=0)]
    for name in "carrier", "origin", "dest":
        values, codes = np.unique(table[name], return_inverse=True)
        columns.append(np.eye(len(values), dtype="f")[codes])
    order = np.lexsort((numbers[:, 1], numbers[:, 0]))
    records, is_closed = np.hstack(columns)[order], table["carrier"][order] == "US"
    is_fresh = rng.random(len(records)) < 0.05
    rows, fresh = records[~is_fresh], records[is_fresh]
    queries = {"ordinary": some(rng, fresh), "delayed": fresh[np.argsort(-fresh[:, 4])[:QUERIES]]}
    queries["closed-airline"] = some(rng, records[is_fresh & is_closed])
    queries["numbers-only"] = some(rng, fresh) * (np.arange(rows.shape[1]) < len(names))
    closed = np.flatnonzero(is_closed[~is_fresh])
    return Case(rows[:-25_000], queries, later=rows[-25_000:], deleted=closed)


@case
def chaotic_weather(rng):
    """States along 1,000 runs of the Lorenz 96 model, searched for analogues of a new state."""

    def slope(x, forcing):
        return (np.roll(x, -1, 1) - np.roll(x, 2, 1)) * np.roll(x, 1, 1) - x + forcing

    def runs(count, steps, forcing):
        x, states = normal(rng, count, 24), []
        for step in range(4 * steps + 1000):
            x = x + 0.01 * slope(x + 0.005 * slope(x, forcing), forcing)
            if step >= 1000 and step % 4 == 0:
                states.append(x)
        return np.stack(states, axis=1).reshape(-1, 24)

    rows = runs(1000, 950, 5)
    queries = {"new-run": runs(QUERIES, 1, 5), "stormy": runs(QUERIES, 1, 10)}
    queries["observed"] = noisy(rng, some(rng, rows), 0.7)
    queries["half-observed"] = np.where(np.arange(24) < 12, some(rng, rows), rows.mean())
    return Case(rows, queries, later=runs(50, 400, 7))


@case
def attention_keys(rng):
    """A language model's cache of keys, turned by their positions, and searched by its queries."""
    words = unit(np.array(sources.words()[:30_000]))
    words -= words.mean(axis=0)
    text = zipf_choice(rng, len(words), 520_000)
    to_key, key_bias = normal(rng, 100, 128), 0.7 * normal(rng, 128)
    to_query, query_bias = 0.7 * to_key + 0.7 * normal(rng, 100, 128), 0.7 * normal(rng, 128)
    speeds = 5e6 ** -np.linspace(0, 1, 64)

    def turned(vectors, positions):
        turns = np.exp(1j * (positions[:, None] * speeds)).astype(np.complex64)
        return (np.ascontiguousarray(vectors, "f").view(np.complex64) * turns).view("f")

    def states(tokens):
        return words[tokens] + 0.04 * normal(rng, len(tokens), 100)

    def asked(tokens, positions):
        return turned(states(tokens) @ to_query + query_bias, positions)

    rows = turned(states(text) @ to_key + key_bias, np.arange(len(text)))
    end = len(text) + np.arange(QUERIES)
    queries = {"next": asked(some(rng, text), end), "rare-word": asked(some(rng, len(words)), end)}
    queries["earlier"] = asked(some(rng, text), some(rng, len(text)))
    return Case(rows[:500_000], queries, "dot", "f16", rows[500_000:], np.arange(4, 20_000))


@case
def filament_web(rng):
    """Dense knots joined by thin strands, in a thin haze. The knots of one side are removed."""
    knots, lift = normal(rng, 1500, 10), normal(rng, 10, 64) / 8
    gaps = ((knots[:, None] - knots) ** 2).sum(axis=2)
    joined = np.argsort(gaps, axis=1)[:, 1:4]

    def embed(places, blur):
        places = places + blur * normal(rng, *places.shape)
        return places @ lift + 0.1 * np.sin(4 * places @ lift)

    def strands(count):
        start, along = rng.integers(1500, size=count), rng.beta(0.6, 0.6, (count, 1))
        end = joined[start, rng.integers(3, size=count)]
        return embed(along * knots[start] + (1 - along) * knots[end], 0.02)

    def haloes(knot):
        return embed(knots[knot], rng.lognormal(-3.5, 1, (len(knot), 1)))

    knot, is_removed = zipf_choice(rng, 1500, 400_000, 0.9), knots[:, 0] > 1.3
    rows = np.vstack([haloes(knot), strands(290_000), embed(normal(rng, 10_000, 10), 0.5)])
    queries = {"knot": haloes(some(rng, knot)), "strand": strands(QUERIES)}
    queries["void"] = embed(normal(rng, QUERIES, 10), 0.5)
    queries["removed"] = haloes(some(rng, np.flatnonzero(is_removed)))
    return Case(rows, queries, deleted=np.flatnonzero(is_removed[knot]))
