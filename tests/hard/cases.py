"""Data and traffic on which graph search tends to lose recall.

A case is a collection's history and several kinds of query, each of which must reach the target
recall by itself. This is the first set of cases, and catalog.py lists the others.
"""

from dataclasses import dataclass, field

import numpy as np

from . import sources

QUERIES = 500
CASES = {}


@dataclass
class Case:
    # The first rows, which are imported or upserted. An id is a row's number, counting `later` too.
    rows: np.ndarray
    queries: dict
    metric: str = "l2"
    datatype: str = "f32"
    # Rows that are upserted once the first are loaded, and the ids that are deleted after that.
    later: np.ndarray | None = None
    deleted: np.ndarray = field(default_factory=lambda: np.zeros(0, int))
    # For a kind that is saved vectors plus noise, the id that each query must find.
    sought: dict = field(default_factory=dict)
    # Whether the numbers' sizes defeat the quick way to the exact answers, and its test for ties.
    is_lopsided: bool = False


def case(make):
    """Registers a function from a random generator to a Case."""
    CASES[make.__name__.replace("_", "-")] = make
    return make


def normal(rng, *shape):
    """Standard normal values in f32, which halves the memory that a large case needs."""
    return rng.standard_normal(shape, np.float32)


def unit(rows):
    return rows / np.linalg.norm(rows, axis=-1, keepdims=True)


def noisy(rng, rows, noise):
    return rows + noise * rng.standard_normal(rows.shape)


def zipf_choice(rng, options, count, exponent=1.0):
    weights = np.arange(1, options + 1) ** -exponent
    return rng.choice(options, count, p=weights / weights.sum())


def some(rng, options):
    """As many of the options as a kind has queries."""
    return rng.choice(options, QUERIES)


def with_saved(rng, made, noise):
    """Adds a kind of query that is a saved vector which was not deleted, plus noise."""
    rows = made.rows if made.later is None else np.vstack([made.rows, made.later])
    chosen = some(rng, np.setdiff1d(np.arange(len(rows)), made.deleted))
    made.queries["saved"], made.sought["saved"] = noisy(rng, rows[chosen], noise), chosen
    return made


def mixture(rng, dim, clusters, spread):
    """Returns the centres of Gaussian clusters, and a function that draws from them."""
    centres = rng.standard_normal((clusters, dim))

    def draw(count, among=slice(None)):
        chosen = centres[among][rng.integers(len(centres[among]), size=count)]
        return chosen + spread * rng.standard_normal((count, dim))

    return centres, draw


def embedding(rng, dim, topics=200):
    """Overlapping topics in a space whose variance falls off, as a model's output has."""
    _, draw = mixture(rng, dim, topics, 1.0)
    return lambda count: draw(count) / np.arange(1, dim + 1) ** 0.5


def midpoints(rng, rows, count=QUERIES):
    return rows[rng.integers(len(rows), size=(2, count))].mean(axis=0)


def plain(rng, draw, rows, **settings):
    """Queries like the data, and queries half way between two of its rows."""
    queries = {"ordinary": draw(QUERIES), "between": midpoints(rng, draw(2 * QUERIES))}
    return Case(draw(rows), queries, **settings)


def foreign_kinds(rng, rows, count=QUERIES):
    """Queries that are unlike any row, and so about equally far from many clusters."""
    centre, spread = rows.mean(axis=0), rows.std()
    offsets = rows[rng.integers(len(rows), size=count)] - centre
    noise, dim = spread * rng.standard_normal(offsets.shape), len(centre)
    nearness = np.exp(rng.uniform(np.log(0.03), np.log(0.3)))
    return {
        "central": centre + nearness * noise,
        "noise": centre + noise,
        "negated": centre - offsets,
        "stretched": centre + 5 * offsets,
        "axis": centre + np.eye(dim)[rng.integers(dim, size=count)] * noise * dim**0.5,
    }


def held_out(rng, rows, count=QUERIES):
    """Splits real data into shuffled rows and queries."""
    order = rng.permutation(len(rows))
    return rows[order[count:]], rows[order[:count]]


def near_duplicates(rng, draw, rows, clumps, is_upserted, **settings):
    """Adds copies of a few vectors. `clumps` has the size of each group, and its noise."""
    base, copies = draw(rows), []
    queries, sought = {"ordinary": draw(QUERIES)}, {}
    for size, noise in clumps:
        original, name = draw(1), f"{size}x{noise}"

        def around(centres, noise):
            return centres + noise * rng.standard_normal(centres.shape)

        clump = around(original.repeat(size, axis=0), noise)
        chosen = rng.integers(size, size=QUERIES)
        queries[f"in-{name}"] = around(original.repeat(QUERIES, axis=0), noise)
        if noise > 0 and settings.get("metric") != "dot":
            queries[f"copy-{name}"] = around(clump[chosen], noise / 10)
            sought[f"copy-{name}"] = rows + sum(map(len, copies)) + chosen
        # From these the clump is among the nearest few dozen, so it can crowd out the rest.
        nearby = base[np.argsort(((base - original) ** 2).sum(axis=1))[:200]]
        queries[f"by-{name}"] = (midpoints(rng, nearby) * 4 + original) / 5
        copies.append(clump)
    copies = np.vstack(copies)
    order = rng.permutation(len(copies))
    sought = {kind: rows + np.argsort(order)[ids - rows] for kind, ids in sought.items()}
    if is_upserted:
        return Case(base, queries, later=copies[order], sought=sought, **settings)
    return Case(np.vstack([base, copies[order]]), queries, sought=sought, **settings)


CLUMPS = [(100, 0.01), (1000, 0.01), (1000, 0.15), (10_000, 0.01), (30, 0.001), (300, 0)]


@case
def clumps(rng):
    return near_duplicates(rng, mixture(rng, 32, 50, 0.5)[1], 40_000, CLUMPS, False)


@case
def clumps_later(rng):
    return near_duplicates(rng, mixture(rng, 32, 50, 0.5)[1], 40_000, CLUMPS, True)


@case
def clumps_later_dot(rng):
    draw = mixture(rng, 32, 50, 0.5)[1]
    return near_duplicates(rng, draw, 40_000, CLUMPS[:2], True, metric="dot")


@case
def clumps_later_384(rng):
    sizes = [(100, 0.001), (5000, 0.002)]
    return near_duplicates(rng, embedding(rng, 384), 30_000, sizes, True, metric="cosine")


@case
def clumps_in_standin(rng):
    base, _ = sources.standin(400_000, 21)
    rows = iter(np.split(np.array(base), [300_000, 300_000 + QUERIES, *range(301_000, 301_010)]))
    sizes = [(100, 0.001), (3000, 0.002)]
    draws = [next(rows), next(rows), *(row[:1] for row in rows)]
    return near_duplicates(rng, lambda _: draws.pop(0), 300_000, sizes, True)


def photos(rng, copies):
    """Stand-in vectors of which each was uploaded so many times, with a little noise."""
    base, extra = sources.standin(400_000, 21)
    rows = rng.permutation(base[: len(copies)].repeat(copies, axis=0))
    rows += 0.002 * rng.standard_normal(rows.shape, np.float32)
    chosen = rng.integers(len(rows), size=QUERIES)
    again = rows[chosen] + 0.0002 * rng.standard_normal((QUERIES, 96))
    return Case(rows, {"ordinary": extra[:QUERIES], "copy": again}, sought={"copy": chosen})


@case
def photos_8_times(rng):
    return photos(rng, np.full(40_000, 8))


@case
def photos_50_times(rng):
    return photos(rng, np.full(8000, 50))


@case
def photos_zipf(rng):
    return photos(rng, rng.zipf(1.9, 50_000).clip(max=3000))


@case
def far_region(rng):
    _, draw = mixture(rng, 32, 50, 0.5)
    queries = {"ordinary": draw(QUERIES), "far": draw(QUERIES) + 30, "gap": draw(QUERIES) + 15}
    return Case(draw(40_000), queries, later=draw(6000) + 30)


def long_vectors(rng, count, factor, is_upserted):
    _, draw = mixture(rng, 32, 50, 0.5)
    rows, long = draw(40_000), factor * draw(count)
    queries = {"ordinary": draw(QUERIES), "random": rng.standard_normal((QUERIES, 32))}
    if is_upserted:
        return Case(rows, queries, "dot", later=long)
    return Case(np.vstack([rows, long]), queries, "dot")


@case
def long_100(rng):
    return long_vectors(rng, 100, 5, False)


@case
def long_100_later(rng):
    return long_vectors(rng, 100, 5, True)


@case
def long_3000_later(rng):
    return long_vectors(rng, 3000, 3, True)


@case
def long_in_standin(rng):
    base, extra = sources.standin(400_000, 21)
    later = extra[QUERIES : QUERIES + 1000] * rng.uniform(1, 2.5, (1000, 1))
    return Case(base, {"ordinary": extra[:QUERIES]}, "dot", later=later)


@case
def varied_norms_dot(rng):
    draw = embedding(rng, 64)
    return plain(rng, lambda n: draw(n) * rng.lognormal(0, 0.5, (n, 1)), 100_000, metric="dot")


@case
def standin_norms_dot(rng):
    base, extra = sources.standin(400_000, 21)
    rows = base * rng.lognormal(0, 0.3, (len(base), 1))
    return Case(rows, {"ordinary": extra[:QUERIES]}, "dot")


def standin_kinds(rng, base, extra):
    """Easy and hard queries for the stand-in, told apart by a sample's distances to them."""
    sample = base[:100_000]
    gaps = np.concatenate([(2 - 2 * part @ sample.T).min(axis=1) for part in np.split(extra, 10)])
    by_gap = extra[np.argsort(gaps)]
    chosen = rng.integers(len(base), size=QUERIES)
    queries = {
        "ordinary": extra[: 4 * QUERIES],
        "dense": by_gap[:QUERIES],
        "sparse": by_gap[-QUERIES:],
        "between": midpoints(rng, extra),
        "noisy": base[chosen] + 0.02 * rng.standard_normal((QUERIES, base.shape[1])),
    }
    return Case(base, queries, sought={"noisy": chosen})


@case
def standin_1m(rng):
    made = standin_kinds(rng, *sources.standin(1_000_000, 22))
    made.queries["random"] = rng.standard_normal((QUERIES, 96)) / 96**0.5
    return made


@case
def standin_10m(rng):
    return standin_kinds(rng, *sources.standin(10_000_000, 23))


@case
def standin_churned(rng):
    base, extra = sources.standin(400_000, 21)
    queries = {"ordinary": extra[:QUERIES], "between": midpoints(rng, extra)}
    return Case(base[:100_000], queries, later=base[100_000:200_000], deleted=np.arange(100_000))


@case
def standin_emptied(rng):
    """Deletes the 3,000 vectors nearest to each of ten places, and searches where they were."""
    base, extra = sources.standin(400_000, 21)
    holes = np.unique(np.argsort(-(extra[:10] @ base.T), axis=1)[:, :3000])
    queries = {"ordinary": extra[10 : 10 + QUERIES], "emptied": base[rng.choice(holes, QUERIES)]}
    return Case(base, queries, deleted=holes)


@case
def clusters_emptied(rng):
    _, draw = mixture(rng, 32, 50, 0.5)
    rows = np.vstack([draw(8000, slice(10)), draw(32_000, slice(10, 50))])
    queries = {"kept": draw(QUERIES, slice(10, 50)), "emptied": draw(QUERIES, slice(10))}
    return Case(rows, queries, deleted=np.arange(8000))


@case
def mostly_deleted(rng):
    made = plain(rng, embedding(rng, 64), 60_000)
    made.deleted = np.flatnonzero(np.arange(60_000) % 20)
    return made


@case
def uneven_clusters(rng):
    """Twenty large, dense clusters among 300 of some 30 vectors each."""
    _, dense = mixture(rng, 64, 20, 0.4)
    _, sparse = mixture(rng, 64, 300, 0.8)
    rows = rng.permutation(np.vstack([dense(150_000), sparse(9000)]))
    kinds = {"dense": dense(QUERIES), "sparse": sparse(QUERIES), "between": midpoints(rng, rows)}
    return Case(rows, kinds)


@case
def clusters_128(rng):
    return plain(rng, mixture(rng, 128, 1000, 0.7)[1], 200_000)


@case
def clusters_768(rng):
    return plain(rng, mixture(rng, 768, 100, 0.7)[1], 40_000, metric="cosine")


@case
def tight_blobs(rng):
    return plain(rng, mixture(rng, 64, 100, 0.01)[1], 40_000)


@case
def embedding_768(rng):
    return plain(rng, embedding(rng, 768), 50_000, metric="cosine")


@case
def embedding_1536(rng):
    return plain(rng, embedding(rng, 1536), 30_000, metric="dot", datatype="f16")


@case
def strange_queries(rng):
    queries = {"shifted": 0.3 + 0.4 * rng.standard_normal((QUERIES, 64))}
    queries["distant"] = 10 * rng.standard_normal((QUERIES, 64))
    queries["central"] = 0.01 * rng.standard_normal((QUERIES, 64))
    return Case(embedding(rng, 64)(100_000), queries)


@case
def uniform_2(rng):
    return plain(rng, lambda n: rng.random((n, 2)), 100_000)


@case
def uniform_12_large(rng):
    """Cells are deep here: a query is far nearer to its results than to any centroid."""
    return plain(rng, lambda n: rng.random((n, 12), np.float32), 2_500_000)


@case
def gaussian_8(rng):
    return plain(rng, lambda n: rng.standard_normal((n, 8)), 100_000)


@case
def gaussian_32_dot(rng):
    return plain(rng, lambda n: rng.standard_normal((n, 32)), 60_000, metric="dot")


@case
def gaussian_128(rng):
    return plain(rng, lambda n: rng.standard_normal((n, 128)), 40_000)


@case
def heavy_tails(rng):
    return plain(rng, lambda n: rng.standard_t(1.5, (n, 16)), 60_000)


@case
def grid(rng):
    return plain(rng, lambda n: rng.integers(5, size=(n, 6)).astype(float), 60_000)


@case
def offset(rng):
    draw = embedding(rng, 32)
    return plain(rng, lambda n: 1000 + draw(n), 60_000)


@case
def sparse_256(rng):
    def draw(count):
        return rng.lognormal(size=(count, 256)) * (rng.random((count, 256)) < 0.05)

    return plain(rng, draw, 40_000)


def words(rng, metric):
    vectors = np.array(sources.words())
    common = rng.choice(5000, QUERIES, replace=False)
    rare = 100_000 + rng.choice(len(vectors) - 100_000, QUERIES, replace=False)
    a, b, c = vectors[rng.integers(20_000, size=(3, QUERIES))]
    queries = {"common": vectors[common], "rare": vectors[rare], "analogy": a - b + c}
    return Case(rng.permutation(np.delete(vectors, [*common, *rare], axis=0)), queries, metric)


@case
def words_cosine(rng):
    return words(rng, "cosine")


@case
def words_l2(rng):
    return words(rng, "l2")


@case
def words_dot(rng):
    return words(rng, "dot")


@case
def fashion(rng):
    pixels, classes = sources.fashion()
    rows, queries = held_out(rng, pixels[classes != 8])
    kinds = {"ordinary": queries, "unknown-class": pixels[classes == 8][:QUERIES]}
    return Case(rows, kinds | {"between": midpoints(rng, rows)})


@case
def fashion_dot(rng):
    rows, queries = held_out(rng, sources.fashion()[0])
    return Case(rows, {"ordinary": queries}, "dot")
