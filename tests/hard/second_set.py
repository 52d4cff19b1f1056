"""The second set of cases. It was kept back until the first design was chosen, then fitted to."""

import itertools
from collections import Counter

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from . import sources, texts
from .cases import QUERIES, Case, case, held_out, midpoints, unit, zipf_choice


def rotation(rng, latent, dim):
    """A map into `dim` dimensions that keeps all distances."""
    return np.linalg.qr(rng.standard_normal((dim, latent)))[0].T


def with_saved(rng, made, noise, ids):
    """Adds a kind of query that is one of the saved vectors `ids`, plus noise."""
    rows = made.rows if made.later is None else np.vstack([made.rows, made.later])
    chosen = rng.choice(ids, QUERIES)
    made.queries["saved"] = rows[chosen] + noise * rng.standard_normal((QUERIES, rows.shape[1]))
    made.sought["saved"] = chosen
    return made


def factorize(rng, rows, columns, values, rank):
    """A randomized SVD of a sparse matrix. Returns U·S and V."""

    def times(into, by, dense):
        return np.stack([np.bincount(into, values * part[by]) for part in dense.T.copy()], axis=1)

    right = rng.standard_normal((columns.max() + 1, rank))
    for _ in range(3):
        right = np.linalg.qr(times(columns, rows, times(rows, columns, right)))[0]
    left = times(rows, columns, right)
    axes = np.linalg.eigh(left.T @ left)[1][:, ::-1]
    return left @ axes, right @ axes


def dictionary():
    """Embeddings of 50,000 definitions, and of three sorts of text that people might look up."""
    senses = texts.wordnet()
    definitions = list(dict.fromkeys(definition for _, definition, _ in senses))
    words = [word for word, _, _ in senses]
    examples = [example for _, _, examples in senses for example in examples]
    # The embeddings are shared by several cases, so the choice of texts has a seed of its own.
    rng = np.random.default_rng(0)

    def embed(name, sentences, count):
        chosen = rng.choice(len(sentences), count, replace=False)
        return texts.embeddings(name, [sentences[at] for at in chosen])

    rows = embed("definitions", definitions, 50_000 + QUERIES)
    queries = {"definition": rows[:QUERIES], "word": embed("words", words, QUERIES)}
    return rows[QUERIES:], queries | {"example": embed("examples", examples, QUERIES)}


@case
def sentences(rng):
    rows, queries = dictionary()
    queries["two-topics"] = midpoints(rng, rows)
    return with_saved(rng, Case(rows, queries, "cosine"), 0.005, len(rows))


@case
def sentence_bits(rng):
    """One bit for each dimension, searched by bits (with many ties) and by the full vectors."""
    rows, queries = dictionary()
    bits = np.sign(rows)
    chosen = rng.integers(len(bits), size=QUERIES)
    flipped = bits[chosen] * np.where(rng.random((QUERIES, bits.shape[1])) < 0.03, -1, 1)
    kinds = {"bits": np.sign(queries["definition"]), "floats": queries["word"], "flipped": flipped}
    return Case(bits, kinds, "dot", "f16", sought={"flipped": chosen})


@case
def product_titles(rng):
    """One seller uploads titles made from a template, into a collection of ordinary text."""
    colours = "red blue green black white grey navy beige pink brown".split()
    cloths = "cotton wool linen silk denim leather fleece velvet".split()
    goods = "shirt jacket dress scarf coat skirt hat gloves".split()
    parts = itertools.product(colours, cloths, goods, range(28, 48))
    titles = texts.embeddings("titles", ["Acme {} {} {}, size {}".format(*part) for part in parts])
    wishes = itertools.product(colours, cloths, goods)
    wishes = texts.embeddings("wishes", ["looking for a {} {} {}".format(*wish) for wish in wishes])
    rows, queries = dictionary()
    later, fresh = held_out(rng, titles)
    kinds = {"word": queries["word"], "title": fresh, "wish": rng.permutation(wishes)[:QUERIES]}
    made = Case(rows[:20_000], kinds, "cosine", later=later)
    return with_saved(rng, made, 0.001, 20_000 + np.arange(len(later)))


@case
def latent_semantics(rng):
    """The SVD of the TF-IDF matrix of WordNet, in the dictionary's order. Lengths vary widely."""
    documents = [
        Counter(filter(str.isalpha, texts.tokens(" ".join([word, definition, *examples]))))
        for word, definition, examples in texts.wordnet()
    ]
    entries = [(row, *term) for row, terms in enumerate(documents) for term in terms.items()]
    rows, terms, counts = map(np.array, zip(*entries, strict=True))
    columns = np.unique(terms, return_inverse=True)[1]
    frequencies = np.bincount(columns)
    values = (1 + np.log(counts)) * np.log(len(documents) / frequencies[columns])
    values /= np.sqrt(np.bincount(rows, values**2))[rows]
    vectors, keywords = factorize(rng, rows, columns, values, 128)
    keywords = keywords[frequencies >= 30]
    chosen = rng.choice(len(vectors), QUERIES, replace=False)
    queries = {"document": vectors[chosen], "keyword": rng.permutation(keywords)[:QUERIES]}
    queries["keywords"] = keywords[rng.integers(len(keywords), size=(3, QUERIES))].sum(axis=0)
    return Case(np.delete(vectors, chosen, axis=0), queries)


@case
def recommendations(rng):
    """Item factors searched by user factors. Popular items are long, and the top ones sell out."""
    users, genres, per_genre = 60_000, 400, 250
    activity = rng.lognormal(2.8, 1, users).clip(2, 2000).astype(int)
    user = np.arange(users).repeat(activity)
    tastes = zipf_choice(rng, genres, (users, 4), 0.7)
    genre = tastes[user, zipf_choice(rng, 4, len(user))]
    genre = np.where(rng.random(len(user)) < 0.15, zipf_choice(rng, genres, len(user)), genre)
    item = genre * per_genre + zipf_choice(rng, per_genre, len(user), 0.9)
    people, items = factorize(rng, user, item, activity[user] ** -0.5, 64)
    items = rng.permutation(100 * items[np.bincount(item) > 0])
    by_activity = people[np.argsort(activity, kind="stable")]
    queries = {"new-user": by_activity[:QUERIES], "heavy-user": by_activity[-QUERIES:]}
    queries |= {"user": people[:QUERIES], "item": items[:QUERIES]}
    sold_out = np.argsort(-np.linalg.norm(items, axis=1))[:600:2]
    return Case(items[:-15_000], queries, "dot", later=items[-15_000:], deleted=sold_out)


@case
def image_patches(rng):
    """Squares of 7 by 7 pixels. Many thousands are blank, or nearly so."""
    windows = sliding_window_view(sources.fashion()[0].reshape(-1, 28, 28), (7, 7), axis=(1, 2))
    places = (rng.integers(size, size=230_000) for size in windows.shape[:3])
    rows, fresh = np.split(windows[tuple(places)].reshape(-1, 49), [200_000])
    brightest = fresh.max(axis=1)
    queries = {"ordinary": fresh[:QUERIES], "negative": 255 - fresh[-QUERIES:]}
    queries["faint"] = fresh[(brightest > 0) & (brightest < 20)][:QUERIES]
    queries["grainy"] = fresh[QUERIES : 2 * QUERIES] + 25 * rng.standard_normal((QUERIES, 49))
    return Case(rows, queries, datatype="f16")


def gradient_histograms(images):
    """Descriptors like SIFT's: 8 directions in each of 4 by 4 squares, as integers up to 255."""
    down, across = np.gradient(images, axis=(1, 2))
    direction = np.round(np.arctan2(down, across) * 4 / np.pi) % 8
    strength = np.hypot(down, across)
    squares = (((direction == each) * strength).reshape(-1, 4, 7, 4, 7) for each in range(8))
    sums = np.stack([square.sum(axis=(2, 4)) for square in squares], axis=-1).reshape(-1, 128)
    return np.round(512 * unit(unit(sums).clip(max=0.2))).clip(max=255)


@case
def descriptors_by_class(rng):
    """Classes of clothes arrive one after another, and the first two are then withdrawn."""
    pixels, classes = sources.fashion()
    images = pixels.reshape(-1, 28, 28)
    order = QUERIES * 10 + np.argsort(classes[QUERIES * 10 :], kind="stable")
    rows, fresh = gradient_histograms(images[order]), gradient_histograms(images[: QUERIES * 10])
    sold, fresh_classes = classes[order], classes[: QUERIES * 10]
    queries = {"withdrawn": fresh[fresh_classes < 2], "newest": fresh[fresh_classes > 7]}
    queries["older"] = fresh[(fresh_classes >= 2) & (fresh_classes < 5)]
    queries["sideways"] = gradient_histograms(np.rot90(images[:QUERIES], axes=(1, 2)))
    queries = {kind: some[:QUERIES] for kind, some in queries.items()}
    made = Case(rows[sold < 5], queries, later=rows[sold >= 5], deleted=np.flatnonzero(sold < 2))
    return with_saved(rng, made, 1, np.flatnonzero(sold >= 2))


@case
def video_frames(rng):
    """Forty cameras whose pictures drift at their own speeds. The oldest frames expire."""
    cameras, frames, dim = 40, 2500, 72
    speeds = np.geomspace(0.002, 0.1, cameras)[:, None]
    moves = speeds * rng.standard_normal((frames + 50, cameras, dim))
    is_cut = rng.random((frames + 50, cameras, 1)) < 0.002
    moves += is_cut * 0.5 * rng.standard_normal(moves.shape)
    film = (rng.standard_normal((cameras, dim)) + moves.cumsum(axis=0)).reshape(-1, dim)
    rows, future = np.split(film, [frames * cameras])
    queries = {"next": rng.permutation(future)[:QUERIES], "blend": midpoints(rng, rows[30_000:])}
    queries["expired"] = rows[rng.integers(30_000, size=QUERIES)]
    made = Case(rows[:60_000], queries, later=rows[60_000:], deleted=np.arange(30_000))
    return with_saved(rng, made, 0.0005, np.arange(30_000, len(rows)))


@case
def taxonomy(rng):
    """Clusters within clusters, six deep and each level tighter, stored in the tree's order."""
    dim, shrink = 56, 0.4
    levels = [rng.standard_normal((7, dim))]
    for depth in range(1, 6):
        parents = levels[-1].repeat(rng.geometric(1 / 7, len(levels[-1])), axis=0)
        levels.append(parents + shrink**depth * rng.standard_normal(parents.shape))
    rows = levels[-1][:150_000]

    def new_child(depth):
        parents = rng.choice(levels[depth - 1], QUERIES)
        return parents + shrink**depth * rng.standard_normal(parents.shape)

    queries = {"new-leaf": new_child(5), "new-twig": new_child(3), "new-branch": new_child(1)}
    queries["category"] = rng.choice(levels[2], QUERIES)
    return with_saved(rng, Case(rows, queries), 0.001, len(rows))


@case
def crossing_manifolds(rng):
    """A curve, a sheet and two solids, each folded so that its distant parts lie close together."""

    def manifold(latent, folds):
        waves = folds * rng.standard_normal((latent, 24))
        phases, lift = rng.uniform(0, 2 * np.pi, 24), rotation(rng, 24, 160)
        return lambda count: np.sin(rng.random((count, latent)) @ waves + phases) @ lift

    shapes = {"curve": manifold(1, 300), "sheet": manifold(2, 15)}
    shapes |= {"solid-6": manifold(6, 2.5), "solid-20": manifold(20, 1)}
    rows = rng.permutation(np.vstack([draw(25_000) for draw in shapes.values()]))
    queries = {name: draw(QUERIES) for name, draw in shapes.items()}
    queries["off-sheet"] = shapes["sheet"](QUERIES) + 0.3 * rng.standard_normal((QUERIES, 160))
    return Case(rows, queries | {"between": midpoints(rng, rows)}, "cosine")


@case
def two_modalities(rng):
    """Pictures and captions lie in separate cones. Three saved captions are hubs for all others."""
    meanings = unit(rng.permutation(sources.words()[:60_000]))
    shared = rotation(rng, 100, 512)

    def encoder():
        lift, cone = shared + 0.6 * rotation(rng, 100, 512), unit(rng.standard_normal(512))
        return lambda rows: unit(rows @ lift + cone + 0.01 * rng.standard_normal((len(rows), 512)))

    picture, caption = encoder(), encoder()
    queries = {"picture": picture(meanings[-QUERIES:]), "caption": caption(meanings[-QUERIES:])}
    queries["both"] = queries["picture"] + caption(meanings[-2 * QUERIES : -QUERIES])
    rows, later = picture(meanings[:40_000]), caption(meanings[40_000:40_003])
    return Case(rows, queries, "cosine", "f16", later=later)


@case
def hubs(rng):
    """Averages of many rows are nearer to most queries than single rows are. Some are deleted."""
    words = rng.permutation(unit(sources.words()[:120_000]))
    rows, fresh = words[:80_000], words[80_000:]

    def averages(count, size):
        return fresh[rng.integers(len(fresh), size=(size, count))].mean(axis=0)

    later = rng.permutation(np.vstack([averages(1500, size) for size in (2, 5, 20, 100)]))
    queries = {"word": fresh[:QUERIES], "phrase": averages(QUERIES, 3)}
    queries |= {"page": averages(QUERIES, 60), "opposite": -fresh[-QUERIES:]}
    return Case(rows, queries, later=later, deleted=len(rows) + np.arange(2000))


@case
def hidden_states(rng):
    """A wide layer with a few huge components, and a clump that varies in only 12 directions."""
    words = unit(sources.words()[:40_000]).astype(np.float32)
    hidden, output = rng.standard_normal((100, 600)), rng.standard_normal((600, 1536)) / 17
    scale, bias = np.ones(1536), np.zeros(1536)
    scale[:6], bias[:6] = 12, 40

    def layer(rows):
        return (np.maximum(rows @ hidden, 0) @ output * scale + bias).astype(np.float32)

    rows, fresh = held_out(rng, words)
    directions = rotation(rng, 12, 100)

    def variants(count):
        return layer(fresh[0] + 0.015 * rng.standard_normal((count, 12)) @ directions)

    queries = {"ordinary": layer(fresh), "variant": variants(QUERIES)}
    queries["near-variants"] = layer(0.5 * fresh[0] + 0.6 * fresh)
    made = Case(layer(rows[:16_000]), queries, datatype="f16", later=variants(8000))
    return with_saved(rng, made, 0.003, np.arange(16_000, 24_000))


@case
def unscaled_table(rng):
    """Columns in their own units: a price, a year, counts, and categories with one column each."""

    def draw(count):
        prices = np.round(rng.lognormal(3, 1.3, count) / 5) * 5 + 4.99
        numbers = [prices, 2025 - rng.geometric(0.25, count), rng.poisson(2, count)]
        categories = [np.eye(size)[zipf_choice(rng, size, count)] for size in (4, 12, 20)]
        return np.column_stack([*numbers, *categories, 0.05 * rng.standard_normal((count, 5))])

    rows, fresh = draw(120_000), draw(100 * QUERIES)
    queries = {"ordinary": fresh[:QUERIES], "costly": fresh[np.argsort(-fresh[:, 0])[:QUERIES]]}
    queries["no-year"] = fresh[-QUERIES:] * (np.arange(rows.shape[1]) != 1)
    return with_saved(rng, Case(rows[np.argsort(rows[:, 0])], queries), 0.003, len(rows))


@case
def model_replaced(rng):
    """All but one row in a hundred are replaced by another model's, which are far shorter."""
    words = rng.permutation(sources.words()[:100_000])
    old = words @ rotation(rng, 100, 120)
    new = 0.05 * (np.tanh(2 * words) @ rotation(rng, 100, 120) + 0.3)
    queries = {"new": new[-QUERIES:], "old": old[-QUERIES:]}
    replaced = np.flatnonzero(np.arange(40_000) % 100)
    return Case(old[:40_000], queries, "dot", later=new[:40_000], deleted=replaced)
