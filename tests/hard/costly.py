"""Cases whose searches once took longer than the default deadline. None is fitted to.

They are meant for an idle host and no `--deadline-ms`. See journal/bug-W3-deadline.md.
"""

import numpy as np

from . import texts
from .cases import QUERIES, Case, case, held_out, midpoints, normal, some, unit


@case
def edited_sentences(rng):
    """200,000 real sentences, of which a fifth are others with a word added or left out."""
    senses = texts.wordnet()
    sentences = [text for _, definition, examples in senses for text in [definition, *examples]]
    sentences = [text for text in dict.fromkeys(sentences) if text]
    sentences, unseen = (list(part) for part in held_out(rng, np.array(sentences, object)))
    words = [word.split("(")[0] for word, _, _ in senses]

    def edited(sentence):
        parts = sentence.split()
        at = rng.integers(len(parts))
        parts[at : at + rng.integers(2)] = [rng.choice(["a", "the", "of", "and", "or", "some"])]
        return " ".join(parts)

    templates = rng.choice([text for text in sentences if len(text.split()) > 15], 1300)
    rows = texts.wordllama([*sentences, *(edited(text) for text in templates for _ in range(30))])
    queries = {
        "sentence": texts.wordllama(unseen),
        "word": texts.wordllama(list(some(rng, words))),
        "edited": texts.wordllama([edited(text) for text in some(rng, templates)]),
        "two-topics": midpoints(rng, unit(rows)),
    }
    return Case(rng.permutation(rows), queries, "cosine")


@case
def word_sums_with_copies(rng):
    """Like static text embeddings. A fifth of the rows are near duplicates, in groups of 30."""
    words = normal(rng, 20_000, 96)
    weights = 1 / np.arange(10, len(words) + 10)

    def draw(count):
        chosen = rng.choice(len(words), (8, count), p=weights / weights.sum())
        return sum(words[each] for each in chosen)

    copies = draw(5000).repeat(30, axis=0) + 0.05 * normal(rng, 150_000, 96)
    return Case(np.vstack([copies, draw(550_000)]), {"ordinary": draw(QUERIES)}, "cosine")


@case
def other_modality(rng):
    """Clustered rows, and queries from another distribution, as text is for images."""
    topics, bend, mix = normal(rng, 10_000, 28), normal(rng, 28, 96), normal(rng, 96, 48)

    def draw(count):
        latent = topics[rng.integers(len(topics), size=count)] + 0.8 * normal(rng, count, 28)
        return np.tanh(latent @ bend / 28**0.5) @ mix / 96**0.5 + 0.08 * normal(rng, count, 48)

    rows = np.vstack([draw(180_000) for _ in range(10)])
    return Case(rows, {"ordinary": draw(QUERIES), "foreign": normal(rng, QUERIES, 48)}, "cosine")


@case
def few_wide_clusters(rng):
    """Two million rows in 40 flat clusters, and queries that lie outside all of them."""
    centres, bases = normal(rng, 40, 96), normal(rng, 40, 10, 96) / 4

    def draw(count):
        chosen = rng.integers(40, size=count)
        rows = centres[chosen] + 0.05 * normal(rng, count, 96)
        for direction in range(10):
            rows += normal(rng, count, 1) * bases[chosen, direction]
        return rows

    rows = draw(2_000_000)
    queries = {"ordinary": draw(QUERIES), "between": midpoints(rng, draw(2 * QUERIES))}
    queries["central"] = rows[:100_000].mean(axis=0) + 0.05 * normal(rng, QUERIES, 96)
    return Case(rows, queries | {"noise": normal(rng, QUERIES, 96)}, datatype="f16")


@case
def mostly_equal(rng):
    """All rows but one in fifty are the same vector, so they share one cell."""
    rows = np.zeros((1_000_000, 8), np.float32)
    rows[::50] = normal(rng, 20_000, 8)
    scales = {"far": 3.0, "near": 0.1, "same": 0.0}
    return Case(rows, {kind: scale * normal(rng, QUERIES, 8) for kind, scale in scales.items()})


@case
def unit_rows(rng):
    """Every row is equally far from the origin, so no code can rank them for a query there."""
    centres = normal(rng, 300, 256)

    def draw(count):
        return unit(centres[rng.integers(300, size=count)] + 0.6 * normal(rng, count, 256))

    queries = {"ordinary": draw(QUERIES), "short": 0.2 * draw(QUERIES), "zero": np.zeros((20, 256))}
    return Case(draw(130_000), queries)
