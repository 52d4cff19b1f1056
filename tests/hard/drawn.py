"""Cases drawn at random, so that the stopping rule is tried on more shapes than anyone lists."""

import numpy as np

from .cases import Case, foreign_kinds, midpoints, standin_kinds, unit, zipf_choice

QUERIES = 200


def log_uniform(rng, low, high):
    return np.exp(rng.uniform(np.log(low), np.log(high)))


def distribution(rng, dim, least_spread=0.15):
    """Clusters of uneven weight and spread, in a stretched and perhaps bent latent space.

    They overlap if their spread is over about a half.
    """
    latent = dim if rng.random() < 0.4 else min(dim, int(log_uniform(rng, 4, 100)))
    clusters = int(log_uniform(rng, 1, 5000))
    topics = rng.standard_normal((1 + clusters // 30, latent))
    centres = rng.uniform(0, 1.5) * topics[rng.integers(len(topics), size=clusters)]
    centres += rng.standard_normal((clusters, latent))
    unevenness = rng.uniform(0, 0.5, 2)
    spreads = log_uniform(rng, least_spread, 1.5) * rng.lognormal(0, unevenness[0], (clusters, 1))
    spreads = spreads * rng.lognormal(0, unevenness[1], (clusters, latent))
    weights = np.arange(1, clusters + 1) ** -rng.uniform(0, 1.2)
    spectrum = np.arange(1, latent + 1) ** -rng.choice([0, 0.25, 0.5, 1])
    spectrum /= np.sqrt(2 * (spectrum**2).sum())
    lift = rng.standard_normal((latent, dim)).astype(np.float32)
    bend = rng.choice([lambda x: x, np.tanh, lambda x: np.maximum(x, 0), np.sin])
    noise, freedom = rng.choice([0, 0.02, 0.1]), rng.choice([4, 10, 1000, 1000])
    mean = rng.choice([0, 0, 1]) * rng.standard_normal(dim)

    def draw(count):
        cluster = rng.choice(clusters, count, p=weights / weights.sum())
        radius = np.sqrt(freedom / rng.chisquare(freedom, (count, 1)))
        offsets = spreads[cluster] * radius * rng.standard_normal((count, latent))
        points = ((centres[cluster] + offsets) * spectrum).astype(np.float32)
        if latent < dim:
            points = bend(points @ lift) + noise * rng.standard_normal((count, dim), np.float32)
        return (points + mean * points.std()).astype(np.float32)

    return draw


def case(rng):
    dim = int(log_uniform(rng, 4, 1024))
    count = int(log_uniform(rng, 8000, min(400_000, 20_000_000 / dim)))
    metric = rng.choice(["l2", "cosine", "dot"], p=[0.45, 0.3, 0.25])
    draw = distribution(rng, dim)
    rows, fresh = draw(count), draw(QUERIES)
    if metric == "dot":
        rows *= rng.lognormal(0, rng.choice([0, 0.1, 0.3, 0.6]), (count, 1))
    centre, spread = rows.mean(axis=0), rows.std(axis=0)

    def noise(share):
        return share * spread * rng.standard_normal((QUERIES, dim))

    queries = {
        "ordinary": fresh,
        "between": midpoints(rng, rows, QUERIES),
        "perturbed": rows[rng.integers(count, size=QUERIES)] + noise(log_uniform(rng, 0.05, 1.5)),
        "shifted": rng.uniform(0.3, 2) * (draw(QUERIES) - centre) + centre + noise(0.7)[0],
    }
    made = Case(rows, queries, str(metric))
    history = rng.choice(["plain", "plain", "copies", "churn", "hole"])
    if history == "copies":
        originals = rows[: int(log_uniform(rng, 3, 300))]
        made.later = originals[rng.integers(len(originals), size=min(count // 4, 8000))]
        scale = log_uniform(rng, 0.001, 0.2)
        made.later = made.later + scale * spread * rng.standard_normal(made.later.shape)
        near = originals[rng.integers(len(originals), size=QUERIES)]
        queries["by-copies"] = near + rng.uniform(0, 0.7, (QUERIES, 1)) * (fresh - near)
    elif history == "churn":
        made.later = draw(min(count // 2, 30_000))
        made.deleted = np.arange(len(made.later))
    elif history == "hole":
        made.deleted = np.argsort(((rows - rows[0]) ** 2).sum(axis=1))[: min(count // 5, 20_000)]
        queries["emptied"] = rows[rng.choice(made.deleted, QUERIES)]
    return made


def attribute(rng, dim, rows):
    """The vectors that one attribute can add to a row, and how likely each is."""
    options = int(log_uniform(rng, 3, min(rows / 3, 10_000_000 / dim)))
    latent = dim if rng.random() < 0.5 else min(dim, int(log_uniform(rng, 3, 100)))
    values = rng.standard_normal((2 * options, latent), np.float32)
    if latent < dim:
        values = values @ rng.standard_normal((latent, dim), np.float32)
    if rng.random() < 0.3:
        values = np.abs(values) * (rng.random(values.shape) < max(3 / dim, 0.03))
    if rng.random() < 0.3:
        values *= np.roll(np.arange(dim) < rng.uniform(0.1, 0.6) * dim, rng.integers(dim))
    values *= log_uniform(rng, 0.4, 2) / (values.std() + 1e-9)
    chances = np.arange(1, options + 1) ** -rng.uniform(0, 1.2)
    return values, chances / chances.sum()


def composed(rng):
    """Rows that are sums of a few attributes, as texts are of words and products of features.

    Such data has many small groups that no centroid describes, and few edges between them.
    """
    dim = int(log_uniform(rng, 16, 1536))
    count = int(log_uniform(rng, 15_000, min(600_000, 30_000_000 / dim)))
    attributes = [attribute(rng, dim, count) for _ in range(rng.integers(1, 6))]
    spectrum = np.arange(1, dim + 1, dtype=np.float32) ** -rng.choice([0, 0, 0.25, 0.5])
    detail, nesting = distribution(rng, dim), rng.choice([0, 0, 0.7, 1])
    detail_weight = log_uniform(rng, 0.15, 1.5) / detail(500).std()

    def draw(count, changed=None, to=None):
        """One attribute may be changed to nothing, or to values that no row has."""
        rows, shared = detail_weight * detail(count), rng.random(count)
        for number, (values, chances) in enumerate(attributes):
            lots = np.where(rng.random(count) < nesting, shared, rng.random(count))
            chosen = np.searchsorted(chances.cumsum()[:-1], lots)
            if number != changed:
                rows += values[chosen]
            elif to == "new":
                rows += values[len(chances) + chosen]
        return rows * spectrum

    rows, changed = draw(count), rng.integers(len(attributes))
    queries = {"ordinary": draw(QUERIES), "between": midpoints(rng, rows, QUERIES)}
    queries |= {to: draw(QUERIES, changed, to) for to in ("nothing", "new")}
    metric = rng.choice(["l2", "cosine", "dot"], p=[0.4, 0.4, 0.2])
    return Case(rows, queries, str(metric))


def normalised(rng):
    """Unit vectors, as most embeddings are. They are searched by dot product or by cosine.

    In half of the cases the rows are near duplicates of a few, some much more popular than others.
    """
    made = composed(rng)
    rows = made.rows
    if rng.random() < 0.5:
        originals = int(len(rows) / log_uniform(rng, 5, 100))
        chosen = zipf_choice(rng, originals, len(rows), rng.uniform(0.5, 1.3))
        rows = rows[chosen] + log_uniform(rng, 0.01, 0.3) * (rows - rows.mean(axis=0))
    queries = {kind: unit(queries + 1e-9) for kind, queries in made.queries.items()}
    return Case(unit(rows + 1e-9), queries, str(rng.choice(["dot", "cosine"], p=[0.6, 0.4])))


def large(rng):
    """Millions of rows, so that a query's neighbourhood is a small part of a cluster or topic."""
    dim = int(log_uniform(rng, 24, 160))
    count = int(log_uniform(rng, 1_000_000, 200_000_000 / max(dim, 64)))
    draw = distribution(rng, dim, least_spread=0.4)
    rows = np.vstack([draw(count // 20) for _ in range(20)])
    noise = log_uniform(rng, 0.05, 1) * rows[:10_000].std(axis=0)
    queries = {
        "ordinary": draw(4 * QUERIES),
        "between": midpoints(rng, rows, QUERIES),
        "perturbed": draw(QUERIES) + noise * rng.standard_normal((QUERIES, dim)),
    }
    return Case(rows, queries, str(rng.choice(["l2", "cosine", "dot"], p=[0.4, 0.5, 0.1])))


def embedded(rng):
    """Millions of unit vectors in overlapping clusters on a curved surface, as an encoder makes.

    The benchmark's stand-in has this form too. With few clusters, the rows are as dense as those of
    a much larger collection.
    """
    dim = int(log_uniform(rng, 48, 256))
    count = int(log_uniform(rng, 250_000_000, 400_000_000) / max(dim, 80))
    latent, clusters = int(log_uniform(rng, 14, 44)), int(log_uniform(rng, 100, 10_000))
    topics = rng.standard_normal((1 + int(clusters / log_uniform(rng, 10, 100)), latent))
    centres = rng.uniform(0.4, 1) * topics[rng.integers(len(topics), size=clusters)]
    centres += rng.uniform(0.4, 0.8) * rng.standard_normal((clusters, latent))
    spreads = rng.uniform(0.5, 1) * rng.lognormal(0, rng.uniform(0.1, 0.35), (clusters, 1))
    spreads = spreads * rng.lognormal(0, rng.uniform(0.2, 0.7), (clusters, latent))
    lift = np.float32(rng.standard_normal((latent, 2 * dim)) / latent**0.5)
    spectrum = (1 + np.arange(dim) / log_uniform(rng, 3, 30)) ** -rng.uniform(0.3, 0.7)
    project = np.float32(rng.standard_normal((2 * dim, dim)) * spectrum)
    bend = rng.choice([np.tanh, lambda x: np.maximum(x, 0.3 * x), np.arcsinh])
    noise, skew = rng.uniform(0, 0.15) / dim**0.5, rng.uniform(0.3, 1)

    def draw(count):
        cluster = zipf_choice(rng, clusters, count, skew)
        points = centres[cluster] + spreads[cluster] * rng.standard_normal((count, latent))
        rows = unit(bend(np.float32(points) @ lift) @ project)
        return unit(rows + np.float32(noise) * rng.standard_normal((count, dim), np.float32))

    rows = np.vstack([draw(count // 20) for _ in range(20)])
    return Case(rows, standin_kinds(rng, rows, draw(10_000)).queries, rng.choice(["l2", "cosine"]))


def with_foreign_queries(family):
    """Adds queries near the mean of the rows, and one other kind that is unlike any row."""

    def make(rng):
        made = family(rng)
        kinds = foreign_kinds(rng, made.rows, QUERIES)
        made.queries["central"] = kinds.pop("central")
        other = str(rng.choice(list(kinds)))
        made.queries[other] = kinds[other]
        return made

    return make


FAMILIES = {
    "drawn": with_foreign_queries(case),
    "composed": with_foreign_queries(composed),
    "normalised": with_foreign_queries(normalised),
    "large": with_foreign_queries(large),
    "embedded": embedded,
}
