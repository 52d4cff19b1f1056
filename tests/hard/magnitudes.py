"""Numbers of very different sizes: times, tenant numbers, offsets, raw features and tiny values.

The rotation mixes all components and is made in f32, so a large one can erase the others from a
point, or from its code. journal/bug-W2-large-coordinates.md says what is done about it.
"""

import numpy as np

from .cases import QUERIES, Case, case, mixture, normal, unit

NOW_S = 1.8e9
DAY_S = 86_400


def tagged(rng, rows, tags, dim=24, **settings):
    """Unit vectors followed by the large components that `tags` draws for a number of rows."""
    _, draw = mixture(rng, dim, 300, 0.7)
    made = np.column_stack([unit(draw(rows + QUERIES)), tags(rows + QUERIES)]).astype("f4")
    saved = rng.choice(rows, QUERIES)
    queries = {"ordinary": made[rows:], "saved": made[saved]}
    return Case(made[:rows], queries, sought={"saved": saved}, is_lopsided=True, **settings)


def among(rng, *values):
    return lambda count: rng.choice(values, count)


@case
def one_time(rng):
    return tagged(rng, 20_000, among(rng, NOW_S))


@case
def three_times_ms(rng):
    return tagged(rng, 30_000, among(rng, 1.5e12, 1.6e12, 1.8e12))


@case
def dates(rng):
    return tagged(rng, 100_000, among(rng, *range(20260101, 20260129)), dim=64)


@case
def times_of_a_day(rng):
    return tagged(rng, 100_000, lambda count: NOW_S + rng.uniform(0, DAY_S, count))


@case
def times_of_a_year_ms(rng):
    return tagged(rng, 100_000, lambda count: 1000 * (NOW_S + rng.uniform(0, 365 * DAY_S, count)))


@case
def tenants(rng):
    numbers = rng.integers(1e7, size=300)
    weights = 1 / np.arange(1, 301)
    return tagged(rng, 60_000, lambda count: rng.choice(numbers, count, p=weights / weights.sum()))


@case
def tenants_and_months(rng):
    tenant, month = among(rng, 7e6, 9e6, 1.3e7), among(rng, *(NOW_S + 30 * DAY_S * np.arange(4)))
    return tagged(rng, 60_000, lambda count: np.c_[tenant(count), month(count)], dim=46)


@case
def times_cosine(rng):
    return tagged(rng, 20_000, among(rng, 1.5e9, 1.6e9, 1.8e9), metric="cosine")


@case
def tenants_f16(rng):
    return tagged(rng, 40_000, among(rng, 1000, 20_000, 40_000, 60_000), datatype="f16")


@case
def unweighted_time_dot(rng):
    rows = np.c_[normal(rng, 20_000, 24), NOW_S + rng.uniform(0, 365 * DAY_S, 20_000)]
    queries = np.c_[normal(rng, QUERIES, 24), np.zeros(QUERIES)]
    return Case(rows, {"ordinary": queries}, metric="dot", is_lopsided=True)


@case
def far_offset(rng):
    offset, (_, draw) = 2e6 * rng.uniform(1, 2, 32), mixture(rng, 32, 200, 0.7)
    return Case(offset + draw(60_000), {"ordinary": offset + draw(QUERIES)}, is_lopsided=True)


@case
def tiny(rng):
    _, draw = mixture(rng, 32, 500, 0.7)
    return Case(1e-19 * draw(60_000), {"ordinary": 1e-19 * draw(QUERIES)}, is_lopsided=True)


@case
def huge(rng):
    _, draw = mixture(rng, 32, 500, 0.7)
    return Case(1e16 * draw(60_000), {"ordinary": 1e16 * draw(QUERIES)})


@case
def counts_f16(rng):
    """Rows that f16 holds exactly, and queries that it does not."""
    queries = {"fractional": 1500 + 2 * normal(rng, QUERIES, 12)}
    return Case((1500 + 2 * normal(rng, 40_000, 12)).round(), queries, datatype="f16")


@case
def short_queries_dot_f16(rng):
    queries = {size: float(size) * normal(rng, QUERIES, 32) for size in ("3e-8", "1e-30")}
    return Case(normal(rng, 40_000, 32), queries, metric="dot", datatype="f16", is_lopsided=True)


@case
def raw_features_dot(rng):
    """The queries are a linear model's weights, so they are small where a feature is large."""
    sizes = np.geomspace(0.01, 10_000, 32)
    queries = {
        "weights": normal(rng, QUERIES, 32) / sizes,
        "ordinary": normal(rng, QUERIES, 32) * sizes,
    }
    return Case(normal(rng, 100_000, 32) * sizes, queries, metric="dot")


@case
def one_wide_feature_dot(rng):
    sizes = np.r_[20, np.ones(47)]
    queries = {"weights": normal(rng, QUERIES, 48) / sizes}
    return Case(normal(rng, 200_000, 48) * sizes, queries, metric="dot")


def common_mean(rng, dim, size):
    mean, mix = size * normal(rng, dim), normal(rng, 16, dim) / 4
    _, latent = mixture(rng, 16, 800, 0.5)

    def draw(count):
        return np.tanh(latent(count) @ mix) + 0.1 * normal(rng, count, dim)

    # Queries that share the mean have nearly the same answers, so others are asked as well.
    queries = {"ordinary": mean + draw(QUERIES), "turned": size * normal(rng, QUERIES, dim)}
    return Case(mean + draw(120_000), queries, metric="dot")


@case
def common_mean_dot(rng):
    return common_mean(rng, 48, 10)


@case
def large_common_mean_dot(rng):
    return common_mean(rng, 80, 40)


def promoted(rng, dim, share, factor):
    """Unit vectors in small tight groups, of which a share is longer."""
    _, draw = mixture(rng, dim, 5000, 0.2)
    rows = unit(draw(300_000))
    rows[rng.random(len(rows)) < share] *= factor
    return Case(rows, {"ordinary": unit(draw(QUERIES))}, metric="dot")


@case
def promoted_dot(rng):
    return promoted(rng, 36, 0.05, 1.6)


@case
def many_promoted_dot(rng):
    return promoted(rng, 48, 0.12, 2.2)
