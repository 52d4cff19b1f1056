"""Rows that are made of several parts, and queries that have only some of them."""

import numpy as np

from .cases import QUERIES, Case, case, normal, unit, zipf_choice

ROWS = 400_000


def fingerprints(rng):
    """Each row has the bits of a scaffold and three fragments. Some queries have no scaffold."""
    scaffolds, fragments = rng.random((3000, 256)) < 0.07, rng.random((1500, 256)) < 0.025

    def scaffold(count):
        return scaffolds[zipf_choice(rng, len(scaffolds), count, 0.7)]

    def three_fragments(count):
        return fragments[zipf_choice(rng, len(fragments), (count, 3), 0.8)].any(axis=1)

    queries = {
        "like": scaffold(QUERIES) | three_fragments(QUERIES),
        "fragments": three_fragments(QUERIES),
    }
    rows = np.float32(scaffold(200_000) | three_fragments(200_000))
    return unit(rows), {kind: unit(np.float32(each)) for kind, each in queries.items()}


@case
def fingerprints_cosine(rng):
    """Common scaffolds have tight cells, and the rest share diffuse ones."""
    return Case(*fingerprints(rng), "cosine")


@case
def fingerprints_dot(rng):
    return Case(*fingerprints(rng), "dot")


@case
def fingerprints_shifted(rng):
    """The same distances, among vectors whose lengths differ."""
    (rows, queries), shift = fingerprints(rng), 0.2 * normal(rng, 256)
    return Case(rows + shift, {kind: each + shift for kind, each in queries.items()})


def by_zipf(rng, parts, shape, exponent):
    return parts[zipf_choice(rng, len(parts), shape, exponent)]


@case
def centres_and_parts(rng):
    """For the in-process harness's narrow filters, which leave a query few rows of its part."""
    centres, parts = normal(rng, 500, 96), 0.65 * normal(rng, 4000, 96)

    def part(count):
        return by_zipf(rng, parts, count, 0.5) + 0.3 * normal(rng, count, 96)

    return Case(by_zipf(rng, centres, ROWS, 0.8) + part(ROWS), {"part": part(QUERIES)}, "cosine")


@case
def voices_and_phrases(rng):
    """A strong voice plus a weaker phrase, at any loudness."""
    voices, phrases = normal(rng, 2000, 96), 0.8 * normal(rng, 20_000, 96)

    def spoken(count):
        return by_zipf(rng, phrases, count, 0.5) + 0.2 * normal(rng, count, 96)

    def draw(count):
        loudness = rng.lognormal(0, 0.1, (count, 1))
        return (by_zipf(rng, voices, count, 0.9) + spoken(count)) * loudness

    return Case(draw(ROWS), {"like": draw(QUERIES), "phrase": spoken(QUERIES)}, "dot")


@case
def joined_embeddings(rng):
    """Two embeddings end to end, which are clustered independently. Some queries lack one."""
    first, second = normal(rng, 1000, 80), normal(rng, 5000, 48)

    def draw(count):
        centres = np.hstack([by_zipf(rng, first, count, 1.0), by_zipf(rng, second, count, 0.6)])
        return centres + 0.4 * normal(rng, count, 128)

    is_first = np.arange(128) < 80
    halves = {"first": draw(QUERIES) * is_first, "second": draw(QUERIES) * ~is_first}
    return Case(draw(ROWS), {"like": draw(QUERIES), **halves})


@case
def form_letters(rng):
    """A template's embedding plus those of four words. A third have no template."""
    templates, words = 2.5 * normal(rng, 800, 128), normal(rng, 4000, 128)

    def keywords(count, each):
        return sum(by_zipf(rng, words, count, 0.9) for _ in range(each))

    def draw(count):
        has_template = rng.random((count, 1)) < 2 / 3
        return by_zipf(rng, templates, count, 0.8) * has_template + keywords(count, 4)

    queries = {"two-words": keywords(QUERIES, 2), "four-words": keywords(QUERIES, 4)}
    return Case(draw(ROWS), {"like": draw(QUERIES), **queries}, "cosine")


@case
def three_facets(rng):
    """Three clustered embeddings end to end, normalised together. Some queries have one or two."""
    facets = [normal(rng, count, 32) for count in (200, 1500, 8000)]

    def draw(count, kept=(1, 1, 1)):
        centres = np.hstack([by_zipf(rng, facet, count, 0.8) for facet in facets])
        return (centres + 0.3 * normal(rng, count, 96)) * np.repeat(kept, 32)

    kinds = {"like": (1, 1, 1), "finest": (0, 0, 1), "middle": (0, 1, 0), "two": (0, 1, 1)}
    return Case(draw(ROWS), {kind: draw(QUERIES, kept) for kind, kept in kinds.items()}, "cosine")


@case
def scenes_with_objects(rng):
    """Each feature is the strongest response to a background or to either of two objects."""
    backgrounds = np.maximum(normal(rng, 600, 160) - 0.5, 0)
    objects = 2 * np.maximum(normal(rng, 3000, 160) - 1.3, 0)

    def seen(parts, count):
        return by_zipf(rng, parts, count, 0.9) * rng.uniform(0.7, 1.3, (count, 160))

    def pairs(count):
        return np.maximum(seen(objects, count), seen(objects, count))

    def draw(count):
        return np.maximum(seen(backgrounds, count), pairs(count))

    queries = {"like": draw(QUERIES), "object": seen(objects, QUERIES), "pair": pairs(QUERIES)}
    return Case(draw(ROWS), queries | {"strong": 1.5 * queries["object"]})


@case
def translated_topics(rng):
    """A unit vector of a language plus a topic. Some queries are in no known language."""
    languages, topics = normal(rng, 1200, 112), 0.9 * normal(rng, 10_000, 112)

    def topic(count):
        return by_zipf(rng, topics, count, 0.4) + 0.5 * normal(rng, count, 112)

    queries = {"topic": topic(QUERIES), "foreign": topic(QUERIES) + normal(rng, QUERIES, 112)}
    return Case(unit(by_zipf(rng, languages, ROWS, 1.1) + topic(ROWS)), queries, "dot")
