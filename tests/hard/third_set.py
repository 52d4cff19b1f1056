"""The third set. It showed that one network does not generalize, and was then fitted to."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from . import sources
from .cases import QUERIES, Case, case, noisy, some, unit, with_saved, zipf_choice


@case
def delivery_stops(rng):
    """Places on a globe, with the hour, the weekday and a weight. Most are in a few cities."""
    lands = unit(rng.standard_normal((6, 3)))
    cities = unit(noisy(rng, rng.choice(lands, 1500), 0.15))

    def stops(places):
        hours = rng.normal(rng.choice([10, 18], len(places)), 2) / 24
        turns = 2 * np.pi * np.column_stack([hours, rng.integers(7, size=len(places)) / 7])
        weights = rng.standard_normal(len(places))
        return np.column_stack([6371 * unit(places), np.sin(turns), np.cos(turns), weights])

    def around(city, km):
        spread = km / 6371 * rng.lognormal(0, 0.8, (len(city), 1))
        return stops(noisy(rng, cities[city], spread))

    city = zipf_choice(rng, len(cities), 150_000)
    queries = {"city": around(some(rng, city), 5), "country": around(some(rng, len(cities)), 100)}
    queries["anywhere"] = stops(rng.standard_normal((QUERIES, 3)))
    return with_saved(rng, Case(around(city, 5), queries), 0.005)


@case
def weighted_ranking(rng):
    """Offers trade twelve merits against each other, and are ranked by each buyer's weights."""

    def offers(count, quality):
        merits = rng.dirichlet(np.full(12, 3.0), count)
        return 12 * merits * rng.normal(quality, 0.08, (count, 1))

    def weights(evenness):
        return rng.dirichlet(np.full(12, evenness), QUERIES)

    queries = {"balanced": weights(5.0), "picky": weights(0.15)}
    queries["likes-and-dislikes"] = weights(0.5) - weights(0.5)
    expired = rng.choice(120_000, 25_000, replace=False)
    return Case(offers(120_000, 1), queries, "dot", later=offers(20_000, 1.05), deleted=expired)


@case
def heartbeats(rng):
    """Overlapping windows of sixty pulsing signals, each window scaled to a variance of one."""

    def signal(length, unsteadiness=0.04):
        pace = noisy(rng, np.ones(length // 30 + 1), unsteadiness).repeat(30)[:length]
        phase = (pace / rng.uniform(25, 60)).cumsum()[:, None] % 1
        places = noisy(rng, np.array([0.2, 0.4, 0.45, 0.7]), 0.02)
        heights = np.array([0.2, 1, -0.3, 0.35]) * rng.lognormal(0, 0.4, 4)
        beats = np.exp(-(((phase - places) / [0.05, 0.03, 0.03, 0.08]) ** 2)) @ heights
        wander = 0.1 * np.sin(np.arange(length) / rng.uniform(30, 100))
        return sliding_window_view(noisy(rng, beats + wander, rng.uniform(0.01, 0.06)), 96)

    def scaled(windows):
        return (windows - windows.mean(axis=1, keepdims=True)) / windows.std(axis=1, keepdims=True)

    def strangers(unsteadiness):
        return scaled(np.array([signal(200, unsteadiness)[-1] for _ in range(QUERIES)]))

    known = np.array([signal(6000)[::3] for _ in range(60)])
    rows = scaled(known[:, :1500].swapaxes(0, 1).reshape(-1, 96))
    fresh = known[:, 1550:].reshape(-1, 96)
    queries = {"known": scaled(some(rng, fresh)), "stranger": strangers(0.04)}
    queries["irregular"] = strangers(0.4)
    queries["spike"] = scaled(some(rng, fresh) + 3 * np.eye(96)[some(rng, 96)])
    return Case(rows[:70_000], queries, later=rows[70_000:])


@case
def molecules(rng):
    """Fingerprints of 1,024 bits, each the union of a scaffold's and of four side groups'."""

    def fragments(count, bits):
        table = np.zeros((count, 1024), bool)
        table[np.arange(count)[:, None], zipf_choice(rng, 1024, (count, bits), 0.7)] = True
        return table

    scaffolds, groups = fragments(1200, 35), fragments(400, 7)

    def compounds(cores):
        return (cores | groups[zipf_choice(rng, 400, (4, len(cores)), 0.8)].any(axis=0)).astype("f")

    series = np.sort(zipf_choice(rng, len(scaffolds), 20_000, 0.8))
    queries = {"analogue": compounds(scaffolds[some(rng, series)])}
    queries["new-scaffold"] = compounds(fragments(QUERIES, 35))
    queries["bare-scaffold"] = some(rng, scaffolds).astype("f")
    return Case(compounds(scaffolds[series]), queries, "cosine", "f16")


@case
def news_topics(rng):
    """Shares of 48 topics, which sum to one. Eight topics appear only in the later articles."""
    popularity = np.arange(1, 49) ** -0.7

    def articles(count, new_topics, mixing=2.5):
        prior = popularity * np.where(np.arange(48) < 40, 1, new_topics)
        return rng.dirichlet(0.005 + mixing * prior / prior.sum(), count)

    queries = {"article": articles(QUERIES, 0), "breaking": articles(QUERIES, 30)}
    queries["digest"] = articles(QUERIES, 1, 40)
    queries["two-tags"] = np.eye(48)[rng.integers(48, size=(2, QUERIES))].mean(axis=0)
    later = articles(25_000, 8)
    return Case(articles(90_000, 0), queries, later=later, deleted=np.arange(20_000))


@case
def faces(rng):
    """A few photos each of many people. Blurred photos look alike, and some people are erased."""
    spectrum, blur = np.exp(-np.arange(256) / 60), unit(rng.standard_normal(256))
    kinships = rng.standard_normal((12, 256))
    people = unit(noisy(rng, 0.45 * rng.choice(kinships, 7000), 1) * spectrum)

    def photos(person, sharpness=(8, 1.5)):
        sharp = rng.beta(*sharpness, (len(person), 1))
        pose = unit(rng.standard_normal((len(person), 256)) * spectrum)
        return unit(sharp * people[person] + (1 - sharp) * blur + 0.55 * pose)

    person = np.arange(6500).repeat(np.ceil(rng.lognormal(1.3, 1.1, 6500)).astype(int))
    rows, erased = photos(person), np.flatnonzero(person % 10 == 0)
    kept = np.unique(person[person % 10 > 0])
    queries = {"enrolled": photos(some(rng, kept)), "blurred": photos(some(rng, kept), (3, 5))}
    queries["stranger"] = photos(np.arange(6500, 7000))
    made = Case(rows[:-10_000], queries, "cosine", later=rows[-10_000:], deleted=erased)
    return with_saved(rng, made, 0.003)


@case
def document_chunks(rng):
    """Overlapping passages in 1,536 dimensions, of which the first matter most. Some are edited."""
    words = np.array(sources.words()[200:30_200])
    words = unit(words - words.mean(axis=0))
    subjects = some(rng, words)
    vocabularies = np.array([np.argsort(-(words @ subject))[:400] for subject in subjects])
    subject = zipf_choice(rng, len(subjects), 1000, 0.6)
    text = vocabularies[subject[:, None], rng.integers(400, size=(1000, 252))]
    lift, spectrum = rng.standard_normal((100, 1536)), (1 + np.arange(1536) / 32) ** -0.5

    def embed(passages):
        meaning = unit(sum(words[column] for column in passages.T))
        return unit(np.tanh(meaning @ lift) * spectrum).astype("f")

    def reworded(passages, share):
        others = zipf_choice(rng, len(words), passages.shape, 0.8)
        return np.where(rng.random(passages.shape) < share, others, passages)

    chunks = sliding_window_view(reworded(text, 0.4), 24, axis=1)[:, ::12].reshape(-1, 24)
    queries = {"question": embed(reworded(some(rng, chunks)[:, :7], 0.25))}
    queries["passage"] = embed(reworded(some(rng, chunks), 0.3))
    queries["off-topic"] = embed(rng.integers(len(words), size=(QUERIES, 5)))
    queries["truncated"] = embed(reworded(some(rng, chunks), 0.3)) * (np.arange(1536) < 256)
    later = embed(reworded(chunks[:1500], 0.05))
    return Case(embed(chunks), queries, "dot", "f16", later, np.arange(1500))


@case
def tenant_tags(rng):
    """Word vectors with a long code for their tenant attached, in place of a filter."""
    words = unit(rng.permutation(sources.words()[:81_000]))
    codes = 1.5 * unit(rng.choice([-1.0, 1.0], (400, 24)))
    tenant = zipf_choice(rng, len(codes), 80_000, 1.1)
    tenant = tenant[np.argsort(tenant % 7 == 2, kind="stable")]
    rows, first = np.hstack([words[:80_000], codes[tenant]]), (tenant % 7 != 2).sum()

    def asked(by):
        return np.hstack([some(rng, words[80_000:]), some(rng, by)])

    queries = {"large-tenant": asked(codes[:3]), "small-tenant": asked(codes[100:])}
    queries |= {"closed-tenant": asked(codes[3:6]), "all-tenants": asked(np.zeros((1, 24)))}
    closed = np.flatnonzero((tenant >= 3) & (tenant < 6))
    return Case(rows[:first], queries, "cosine", later=rows[first:], deleted=closed)


@case
def whitened_photos(rng):
    """The whitened principal components of photos, searched by cropped and shifted ones too."""
    pixels = rng.permutation(sources.fashion()[0])
    mean = pixels.mean(axis=0)
    variances, axes = np.linalg.eigh(np.cov(pixels[:10_000].T))
    whiten = axes[:, -80:] / np.sqrt(variances[-80:])

    def embed(images):
        return (images.reshape(-1, 784) - mean) @ whiten

    fresh = pixels[-QUERIES:].reshape(-1, 28, 28)
    queries = {"ordinary": embed(fresh), "shifted": embed(np.roll(fresh, 3, axis=2))}
    queries["top-half"] = embed(fresh * (np.arange(28) < 14)[:, None])
    mirrored = embed(pixels[:10_000].reshape(-1, 28, 28)[:, :, ::-1])
    return with_saved(rng, Case(embed(pixels[:50_000]), queries, later=mirrored), 0.01)


@case
def social_graph(rng):
    """Random vectors smoothed over a graph of communities and stars, longer for the popular."""
    members, size = 70_000, 140
    follower = np.arange(members).repeat(1 + rng.geometric(0.15, members))
    local = follower // size * size + zipf_choice(rng, size, len(follower), 0.8)
    stars = rng.permutation(members)[zipf_choice(rng, members, len(follower), 0.9)]
    followed = np.where(rng.random(len(follower)) < 0.75, local, stars)
    one, other = np.concatenate([follower, followed]), np.concatenate([followed, follower])
    degree = np.bincount(one)

    def smoothed(vectors):
        return unit(np.column_stack([np.bincount(one, part[other]) for part in vectors.T.copy()]))

    near = smoothed(rng.standard_normal((members, 64)))
    vectors = unit(near + 2 * smoothed(near)) * degree[:, None] ** 0.15
    order = rng.permutation(members)
    rows, fresh = vectors[order[QUERIES:]], vectors[order[:QUERIES]]
    queries = {"member": fresh, "star": vectors[np.argsort(-degree, kind="stable")[:QUERIES]]}
    queries["newcomer"] = vectors[rng.choice(stars, (3, QUERIES))].mean(axis=0)
    return Case(rows, queries, "dot", deleted=rng.choice(len(rows), 5000, replace=False))


@case
def customer_names(rng):
    """Hashed triples of letters in a first name, a surname and a street, searched with typos."""
    syllables = np.column_stack([zipf_choice(rng, size, 300, 0.6) for size in (20, 6, 20)])
    syllables += [1, 21, 1]
    buckets, signs = rng.integers(200, size=27**3), rng.choice([-1, 1], 27**3)

    def field(options, length, exponent):
        names = syllables[zipf_choice(rng, 300, (options, length), 0.6)].reshape(options, -1)
        return np.pad(
            names[zipf_choice(rng, options, 45_000 + QUERIES, exponent)], [(0, 0), (1, 0)]
        )

    def embed(letters):
        triples = sliding_window_view(letters, 3, axis=1) @ [27**2, 27, 1]
        rows = np.zeros((len(letters), 200))
        np.add.at(rows, (np.arange(len(letters))[:, None], buckets[triples]), signs[triples])
        return rows

    def mistyped(letters):
        wrong = rng.integers(1, 27, size=letters.shape)
        return np.where(rng.random(letters.shape) < 0.08, wrong, letters)

    records = np.hstack([field(800, 2, 1.0), field(10_000, 3, 0.8), field(4000, 3, 0.5)])
    known, fresh = records[QUERIES:], records[:QUERIES]
    queries = {"typos": embed(mistyped(some(rng, known))), "unknown": embed(fresh)}
    queries["surname"] = embed(some(rng, known)[:, 7:18])
    return Case(embed(known), queries, "cosine", "f16", later=embed(mistyped(known[:5000])))


@case
def decoded_export(rng):
    """Words that another index exported from its product codes. A fifth are later restored."""
    words = rng.permutation(sources.words()[: 70_000 + QUERIES])
    exact, fresh = words[QUERIES:], words[:QUERIES]

    def decoded(part):
        centres = part[rng.choice(len(part), 64, replace=False)]
        for _ in range(4):
            codes = ((centres**2).sum(axis=1) - 2 * part @ centres.T).argmin(axis=1)
            for code in np.unique(codes):
                centres[code] = part[codes == code].mean(axis=0)
        return centres[codes]

    coded = np.hstack([decoded(part) for part in np.split(words, 20, axis=1)])
    queries = {"exact": fresh, "decoded": coded[:QUERIES], "restored": some(rng, exact[:14_000])}
    queries["more-like-this"] = fresh + 0.5 * some(rng, exact) - 0.25 * some(rng, exact)
    return Case(coded[QUERIES:], queries, later=exact[:14_000], deleted=np.arange(14_000))
