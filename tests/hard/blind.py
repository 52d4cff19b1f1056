"""Cases that were written with no knowledge of how the search works, and run once it was fixed.

Each is a use that people make of vector search, with queries that differ from the rows as they do
in that use. Fit no rule to them: they are evidence only for as long as none has been.
"""

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from .cases import Case, case, embedding, normal, unit, zipf_choice

Vectors = NDArray[np.floating]

ROWS = 200_000
# At k = 1, a recall of 0.93 is then three standard errors under 0.95.
QUERIES = 1500


@case
def wifi_survey(rng: Generator) -> Case:
    """The strength in dBm of 240 access points, or -100 if unheard, all over a five-floor mall."""
    size = np.array([300, 120, 5])
    points = rng.random((240, 3)) * size

    def scans(count: int, gain: float = 0, missed: float = 0.1) -> Vectors:
        x, y, floor = (rng.random((count, 3)) * size).T[:, :, None]
        metres = np.hypot(x - points[:, 0], y - points[:, 1]) + 1
        floors = abs(np.floor(floor) - np.floor(points[:, 2]))
        heard = gain - 30 - 30 * np.log10(metres) - 12 * floors + 4 * normal(rng, count, 240)
        return np.where((heard > -88) & (rng.random(heard.shape) > missed), heard.round(), -100)

    queries = {
        "same-phone": scans(QUERIES),
        "weak-phone": scans(QUERIES, gain=-14),
        "hasty-scan": scans(QUERIES, missed=0.7),
        "renumbered": scans(QUERIES)[:, rng.permutation(240)],
    }
    return Case(scans(ROWS), queries, "l2", "f16")


@case
def chirp_bank(rng: Generator) -> Case:
    """Templates for a matched filter. They have four parameters, yet most pairs are orthogonal."""
    time = np.linspace(0, 1, 256, dtype=np.float32)

    def chirps(count: int) -> Vectors:
        pitch, sweep, phase, peak = rng.random((4, count, 1), np.float32)
        turns = (5 + 55 * pitch) * time + 30 * sweep * time**2 + phase
        return unit(np.sin(2 * np.pi * turns) * np.exp(-8 * (time - peak) ** 2))

    queries = {
        "clean": chirps(QUERIES),
        "faint": 6 * chirps(QUERIES) + normal(rng, QUERIES, 256),
        "overlapping": chirps(QUERIES) + 0.9 * chirps(QUERIES),
        "click": np.exp(-(((time - rng.random((QUERIES, 1))) * 100) ** 2)),
    }
    return Case(chirps(ROWS), queries, "dot")


@case
def picture_hashes(rng: Generator) -> Case:
    """Hashes of 144 nearly independent bits. A fifth are screenshots, which share a few layouts."""
    layouts = normal(rng, 30, 144)

    def pictures(count: int) -> Vectors:
        is_screenshot = rng.random((count, 1)) < 0.2
        return normal(rng, count, 144) + 2 * is_screenshot * layouts[zipf_choice(rng, 30, count)]

    stored = pictures(ROWS)

    def edited(noise: float) -> Vectors:
        return stored[rng.integers(ROWS, size=QUERIES)] + noise * normal(rng, QUERIES, 144)

    queries = {"recompressed": edited(0.2), "cropped": edited(0.9), "new": pictures(QUERIES)}
    return Case(np.float32(stored > 0), {kind: np.float32(q > 0) for kind, q in queries.items()})


@case
def knowledge_graph(rng: Generator) -> Case:
    """Entities of 40 types. A link is predicted by multiplying its head by its relation."""
    types, relations = normal(rng, 40, 128), normal(rng, 60, 128) ** 3
    groups, type_of = normal(rng, 4000, 128), zipf_choice(rng, 40, 4000)
    group = zipf_choice(rng, 4000, ROWS, 0.7)
    rows = types[type_of[group]] + 0.7 * groups[group] + 0.5 * normal(rng, ROWS, 128)
    rows *= rng.lognormal(0, 0.15, (ROWS, 1))

    def heads() -> Vectors:
        return rows[rng.integers(ROWS, size=QUERIES)]

    def links() -> Vectors:
        return heads() * relations[zipf_choice(rng, 60, QUERIES)]

    queries = {
        "similar": heads(),
        "link": links(),
        "two-links": unit(links()) + unit(links()),
        "analogy": heads() - heads() + heads(),
    }
    return Case(rows, queries, "dot")


@case
def weighted_homes(rng: Generator) -> Case:
    """Twenty features and their squares, so that a dot product is a distance with any weights."""
    towns, loadings = normal(rng, 150, 20), normal(rng, 4, 20) / 2

    def homes(count: int) -> Vectors:
        features = towns[zipf_choice(rng, 150, count)] + normal(rng, count, 4) @ loadings
        features += 0.5 * normal(rng, count, 20)
        features[:, :8] = features[:, :8].round()
        return features / 1.5

    def wishes(weights: Vectors) -> Vectors:
        return np.hstack([2 * weights * homes(QUERIES), -weights])

    ranks = rng.random((QUERIES, 20)).argsort(axis=1)
    queries = {
        "even": wishes(np.ones((QUERIES, 20))),
        "sliders": wishes(rng.lognormal(0, 1.5, (QUERIES, 20))),
        "five-wishes": wishes(np.where(ranks < 5, 1.0, 0.001)),
    }
    rows = homes(ROWS)
    return Case(np.hstack([rows, rows**2]), queries, "dot")


@case
def hybrid_catalogue(rng: Generator) -> Case:
    """An embedding, then a projection of six keywords that are weighted by their rarity."""
    meaning, codes = embedding(rng, 128), unit(normal(rng, 50_000, 192))
    codes *= np.log(np.arange(2, 50_002))[:, None]
    words = zipf_choice(rng, 50_000, (ROWS, 6))
    meanings = unit(meaning(ROWS))
    rows = np.hstack([meanings, 0.6 * unit(sum(codes[column] for column in words.T))])

    def blend(keyword_share: float, is_on_topic: bool) -> Vectors:
        item = rng.integers(ROWS, size=QUERIES)
        topic = unit(unit(meaning(QUERIES)) + 1.5 * is_on_topic * meanings[item])
        rarest = unit(codes[words[item].max(axis=1)])
        return np.hstack([(1 - keyword_share) * topic, keyword_share * rarest])

    queries = {
        "described": blend(0.3, True),
        "part-number": blend(0.9, True),
        "brand-elsewhere": blend(0.65, False),
    }
    return Case(rows, queries, "dot")


@case
def bucketed_tokens(rng: Generator) -> Case:
    """Late interaction in one vector: a text's tokens are pooled in 32 buckets of 16 numbers."""
    tokens = unit(normal(rng, 20_000, 16))
    bucket_of, topics = rng.integers(32, size=20_000), rng.integers(20_000, size=(800, 60))

    def texts(count: int, length: int) -> NDArray[np.integer]:
        topic = zipf_choice(rng, 800, (count, 1), 0.6)
        topical = topics[topic, zipf_choice(rng, 60, (count, length), 0.7)]
        common = zipf_choice(rng, 20_000, (count, length))
        return np.where(rng.random((count, length)) < 0.5, topical, common)

    def pooled(words: NDArray[np.integer]) -> Vectors:
        sums, each = np.zeros((len(words), 32, 16), np.float32), np.arange(len(words))
        for column in words.T:
            sums[each, bucket_of[column]] += tokens[column] + 0.08 * normal(rng, len(words), 16)
        return sums

    stored = texts(ROWS, 40)
    buckets = pooled(stored)
    buckets /= np.linalg.norm(buckets, axis=2, keepdims=True).clip(min=1)
    queries = {
        "document": texts(QUERIES, 40),
        "quotation": stored[rng.integers(ROWS, size=QUERIES), :8],
        "three-words": texts(QUERIES, 3),
    }
    encoded = {kind: pooled(words).reshape(QUERIES, -1) for kind, words in queries.items()}
    return Case(buckets.reshape(ROWS, -1), encoded, "dot", "f16")


@case
def fund_returns(rng: Generator) -> Case:
    """Ninety days of returns, which follow the market and a sector. The cosine is correlation."""
    market, sectors = rng.standard_t(3, 90), rng.standard_t(4, (60, 90))

    def centred(returns: Vectors) -> Vectors:
        return returns - returns.mean(axis=1, keepdims=True)

    def funds(count: int) -> Vectors:
        beta, tilt, own = rng.lognormal([0, -0.7, -1], [0.3, 0.6, 0.9], (count, 3)).T[:, :, None]
        shared = beta * market + tilt * sectors[zipf_choice(rng, 60, count)]
        return centred(shared + own * rng.standard_t(3, (count, 90)))

    queries = {
        "peer": funds(QUERIES),
        "hedge": -funds(QUERIES),
        "long-short": unit(funds(QUERIES)) - unit(funds(QUERIES)),
        "last-month": funds(QUERIES) * (np.arange(90) >= 70),
    }
    return Case(funds(ROWS), queries, "cosine")


@case
def street_scan(rng: Generator) -> Case:
    """Points on walls in metres, with their normals. A district is razed, and one is added."""
    corners = rng.random((700, 3)) * [1000, 1000, 0]
    sizes = rng.lognormal(2.5, 0.6, (700, 3))

    def points(count: int, among: NDArray[np.integer]) -> Vectors:
        house = among[zipf_choice(rng, len(among), count, 0.8)]
        axis, side = np.eye(3)[rng.integers(3, size=count)], rng.integers(2, size=(count, 1))
        place = corners[house] + sizes[house] * np.where(axis, side, rng.random((count, 3)))
        return np.hstack([place + 0.01 * normal(rng, count, 3), 5 * axis * (2 * side - 1)])

    old, new = np.flatnonzero(corners[:, 0] < 800), np.flatnonzero(corners[:, 0] >= 800)
    rows, later = points(ROWS, old), points(ROWS // 10, new)
    deleted = np.flatnonzero(np.hypot(rows[:, 0] - 400, rows[:, 1] - 500) < 200)
    queries = {
        "rescan": points(QUERIES, old),
        "new-district": points(QUERIES, new),
        "misaligned": points(QUERIES, old) * [1, 1, 1, -1, -1, -1] + [6, -4, 0, 0, 0, 0],
        "drone": rng.random((QUERIES, 6)) * [1000, 1000, 150, 0, 0, 0],
    }
    return Case(rows, queries, later=later, deleted=deleted)


@case
def board_positions(rng: Generator) -> Case:
    """Black is 1 and white is -1 on a board of 13 by 13. Games begin with a few known openings."""
    openings = rng.random((200, 169))

    def games(count: int) -> Vectors:
        """The move at which each point is played."""
        book = openings[zipf_choice(rng, 200, count)]
        known = rng.uniform(0.03, 0.2, (count, 1))
        order = np.where(book < known, book, known + rng.random((count, 169)))
        return order.argsort(axis=1).argsort(axis=1)

    def after(moves: Vectors, played: NDArray[np.integer]) -> Vectors:
        return np.float32((moves < played[:, None]) * (1 - 2 * (moves % 2)))

    def new(fewest: int, most: int) -> Vectors:
        return after(games(QUERIES), rng.integers(fewest, most, QUERIES))

    rows = after(games(ROWS // 25).repeat(25, axis=0), np.tile(np.arange(4, 104, 4), ROWS // 25))
    in_corner = (np.arange(169) % 13 < 7) & (np.arange(169) < 7 * 13)
    queries = {
        "opening": new(6, 20),
        "middle-game": new(50, 100),
        "colours-swapped": -new(20, 60),
        "stored-corner": rows[25 * rng.integers(ROWS // 25, size=QUERIES) + 20] * in_corner,
    }
    return Case(rows, queries, "cosine")
