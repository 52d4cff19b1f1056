"""The fourth set, of large cases. It chose the ensemble's caution, and was then fitted to.

Its cases were written without knowledge of the search, in pairs that a coin split between this file
and unseen.py. The first six are plain, and the rest unusual.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from . import sources, texts
from .cases import (
    QUERIES,
    Case,
    case,
    foreign_kinds,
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
def overlapping_boxes(rng):
    """Uniform points in 300 overlapping boxes, whose density jumps at every wall."""
    corners, sides = rng.random((300, 8)), rng.lognormal(-1, 0.7, (300, 8))

    def draw(count, reach=1.0):
        box = rng.integers(300, size=count)
        return corners[box] + sides[box] * (0.5 + reach * (rng.random((count, 8)) - 0.5))

    rows = draw(2_000_000)
    queries = {"inside": draw(QUERIES), "around": draw(QUERIES, 2.5)}
    queries["anywhere"] = rng.uniform(-0.5, 2.5, (QUERIES, 8))
    return with_saved(rng, Case(rows, queries), 0.002)


@case
def countless_clusters(rng):
    """50,000 separate clusters of about 16 rows, so that neighbours span several clusters."""
    centres = normal(rng, 50_000, 48)

    def draw(count):
        return rng.choice(centres, count) + 0.35 * normal(rng, count, 48)

    rows = draw(800_000)
    queries = {"ordinary": draw(QUERIES), "between": midpoints(rng, rows)}
    queries["new-cluster"] = normal(rng, QUERIES, 48)
    return with_saved(rng, Case(rows, queries, later=draw(20_000)), 0.03)


@case
def subtopics_1536(rng):
    """Topics and subtopics of rank 200 in a narrow cone, with noise in all 1,536 dimensions."""
    topics = normal(rng, 40, 200)
    subtopics = rng.choice(topics, 1500) + 0.8 * normal(rng, 1500, 200)
    lift, mean = normal(rng, 200, 1536) / 14, 2.5 * normal(rng, 1536)

    def embed(meanings, noise=0.4):
        meanings = meanings + 0.9 * normal(rng, *meanings.shape)
        return unit(meanings @ lift + mean + noise * normal(rng, len(meanings), 1536))

    rows = embed(subtopics[zipf_choice(rng, 1500, 50_000, 0.7)])
    queries = {"ordinary": embed(some(rng, subtopics)), "broad": embed(some(rng, topics))}
    queries["question"] = embed(0.6 * some(rng, subtopics) + normal(rng, 200), 1.0)
    return with_saved(rng, Case(rows, queries, "cosine", "f16"), 0.001)


@case
def two_towers(rng):
    """Items and users come from different networks, so users weigh the axes differently."""
    interests, shared = normal(rng, 2000, 32), normal(rng, 32, 192) / 6
    output = normal(rng, 192, 128) / 14

    def tower():
        hidden, scale = shared + normal(rng, 32, 192) / 12, rng.lognormal(0, 0.6, 128).astype("f")
        bias = 0.3 * normal(rng, 128)
        return lambda inputs: np.tanh(inputs @ hidden) @ output * scale + bias

    def tastes(count):
        return interests[zipf_choice(rng, 2000, count, 0.5)] + 0.6 * normal(rng, count, 32)

    item, user = tower(), tower()
    rows = item(tastes(520_000)) * rng.lognormal(0, 0.15, (520_000, 1)).astype("f")
    queries = {"user": user(tastes(QUERIES)), "cold-user": user(0.2 * normal(rng, QUERIES, 32))}
    queries["item"] = item(tastes(QUERIES))
    sold = rng.choice(500_000, 20_000, replace=False)
    return Case(rows[:500_000], queries, "dot", "f16", rows[500_000:], sold)


@case
def mixed_spreads(rng):
    """Clusters whose widths differ a hundredfold. Some lose their cores, and new ones appear."""
    centres, spreads = normal(rng, 660, 200), rng.permutation(np.geomspace(0.02, 2, 660))
    spectrum = np.exp(-np.arange(200, dtype="f") / 50)

    def draw(cluster):
        offsets = spreads[cluster, None].astype("f") * normal(rng, len(cluster), 200)
        return (centres[cluster] + offsets) * spectrum

    cluster, by_spread = rng.integers(600, size=300_000), np.argsort(spreads[:600])
    rows, later = draw(cluster), draw(rng.integers(600, 660, 25_000))
    reach = np.linalg.norm(rows - centres[cluster] * spectrum, axis=1) / spreads[cluster]
    cores = np.flatnonzero((cluster < 80) & (reach < np.quantile(reach, 0.9)))
    kinds = {"tight": by_spread[:150], "wide": by_spread[-150:]}
    kinds |= {"hollowed": np.arange(80), "new": np.arange(600, 660)}
    queries = {kind: draw(some(rng, among)) for kind, among in kinds.items()}
    return Case(rows, queries, later=later, deleted=cores)


@case
def convolved_photos(rng):
    """Pooled responses of 32 random filters to photos. One class is withdrawn."""
    pixels, classes = sources.fashion()
    order = rng.permutation(len(pixels))
    images, classes = pixels[order].reshape(-1, 28, 28) / 255, classes[order]
    filters = normal(rng, 25, 32)
    filters -= filters.mean(axis=0)

    def embed(batch):
        patches = sliding_window_view(batch.astype("f"), (5, 5), axis=(1, 2)).reshape(-1, 25)
        responses = np.maximum(patches @ filters - 0.3, 0).reshape(-1, 4, 6, 4, 6, 32)
        return np.sqrt(responses.mean(axis=(2, 4))).reshape(-1, 512)

    rows = np.vstack([embed(batch) for batch in np.split(images[:54_000], 108)])
    fresh, is_withdrawn = images[54_000:], classes == 7
    kept = fresh[~is_withdrawn[54_000:]]
    queries = {"ordinary": embed(some(rng, kept)), "upside-down": embed(some(rng, kept)[:, ::-1])}
    queries["withdrawn"] = embed(some(rng, fresh[is_withdrawn[54_000:]]))
    queries["grainy"] = embed(noisy(rng, some(rng, kept), 0.15))
    return Case(rows, queries, "cosine", deleted=np.flatnonzero(is_withdrawn[:54_000]))


@case
def music_shingles(rng):
    """Fingerprints of half a second of music, which repeats itself. One passage is taken down."""

    def embed(samples):
        loudness = sources.spectrogram(samples, 512, 40, 32) ** 0.15
        shingles = sliding_window_view(loudness, 100, axis=0)[:, :, ::11].reshape(-1, 320)
        return shingles - shingles.mean(axis=1, keepdims=True)

    music = sources.sound("moh")
    music += 0.0002 * normal(rng, len(music))
    rows = embed(music)

    def played(distort):
        starts = rng.integers(len(music) - 6000, size=QUERIES)
        return np.array([embed(distort(music[at : at + 6000]))[0] for at in starts])

    queries = {"in-a-room": played(lambda clip: noisy(rng, clip + 0.6 * np.roll(clip, 700), 0.01))}
    queries["sped-up"] = played(lambda clip: np.interp(np.arange(5500) * 1.06, range(6000), clip))
    queries["taken-down"] = some(rng, rows[60_000:80_000])
    queries["speech"] = some(rng, embed(sources.sound("sounds/fr_CA_f_June")[:1_000_000]))
    return Case(rows[:-20_000], queries, "cosine", "f16", rows[-20_000:], np.arange(60_000, 80_000))


@case
def fleet_metrics(rng):
    """Gauges of 900 hosts that follow the load, saturate or rest at zero, and rare incidents."""
    slopes = rng.lognormal(0, 0.8, (30, 40)) * (rng.random((30, 40)) < 0.6)
    role = zipf_choice(rng, 30, 900)
    hosts = slopes[role] * rng.lognormal(0, 0.1, (900, 40))
    faults = rng.exponential(8, (60, 40)) * (rng.random((60, 40)) < 0.12)

    def samples(count, fault_share, among=faults[:40], busy=1.0):
        load = busy * (0.02 + np.sin(rng.uniform(0, np.pi, (count, 1))) ** 4)
        gauges = rng.choice(hosts, count) * load * rng.lognormal(0, 0.12, (count, 40))
        gauges[:, :12] = gauges[:, :12].clip(max=1)
        gauges[:, 32:] = rng.poisson(0.2 * gauges[:, 32:])
        hit = np.flatnonzero(rng.random(count) < fault_share)
        gauges[hit] += rng.choice(among, len(hit)) * rng.lognormal(0, 0.7, (len(hit), 1))
        return gauges

    queries = {"healthy": samples(QUERIES, 0), "known-fault": samples(QUERIES, 1)}
    queries["new-fault"] = samples(QUERIES, 1, faults[40:])
    queries["overload"] = samples(QUERIES, 0, busy=5)
    later = samples(20_000, 0.05, busy=2)
    return Case(samples(750_000, 0.002), queries, later=later, deleted=np.arange(20_000))


@case
def arm_poses(rng):
    """The joints' places of a jointed arm that repeats 150 motions, and seldom leaves them."""
    rests, swings = 0.5 * normal(rng, 170, 2, 21), 0.25 * normal(rng, 170, 4, 2, 21)

    def poses(motion, sloppiness=0.02):
        phase = rng.uniform(0, 2 * np.pi, len(motion))
        vigour = rng.lognormal(0, 0.2, len(motion))
        bends = rests[motion] + sloppiness * normal(rng, len(motion), 2, 21)
        for mode in range(4):
            wave = vigour * np.sin((1 + mode // 2) * phase + mode * np.pi / 2)
            bends += wave[:, None, None].astype("f") * swings[motion, mode]
        turn, rise = bends.cumsum(axis=2).swapaxes(0, 1)
        links = [np.cos(turn) * np.cos(rise), np.sin(turn) * np.cos(rise), np.sin(rise)]
        return np.hstack([link.cumsum(axis=1) for link in links])

    motion = np.sort(zipf_choice(rng, 150, 600_000, 0.8))
    queries = {"practised": poses(some(rng, 150)), "sloppy": poses(some(rng, motion), 0.15)}
    queries["new-motion"] = poses(some(rng, np.arange(150, 170)))
    retired = np.flatnonzero(motion % 15 == 4)
    return with_saved(rng, Case(poses(motion), queries, datatype="f16", deleted=retired), 0.01)


@case
def virus_lineages(rng):
    """Each genome is its parent's with a few changes. Fit lineages sweep, and leave thin trails."""

    def mutated(genomes, changes):
        genomes = genomes.copy()
        for _ in range(changes):
            sites = zipf_choice(rng, 256, len(genomes), 0.5)
            genomes[np.arange(len(genomes)), sites] += normal(rng, len(genomes))
        return genomes

    generations, fitness = [normal(rng, 1, 256).repeat(2000, axis=0)], np.zeros(2000)
    for _ in range(110):
        chances = np.exp(fitness - fitness.max())
        parents = rng.choice(2000, 2000, p=chances / chances.sum())
        fitness = 0.7 * fitness[parents] + rng.normal(0, 0.35, 2000)
        generations.append(mutated(generations[-1][parents], 2))
    rows, later = np.vstack(generations[1:101]), np.vstack(generations[101:])
    queries = {"current": mutated(some(rng, later), 2), "distant": mutated(some(rng, rows), 80)}
    is_left = np.arange(256) < rng.integers(64, 192, (QUERIES, 1))
    queries["recombinant"] = np.where(is_left, some(rng, rows), some(rng, later))
    return with_saved(rng, Case(rows, queries, later=later), 0.01)


@case
def tokens_in_context(rng):
    """A vector for each token of real text, as in late interaction. Common words form clouds."""
    model, senses = texts.MiniLM(), texts.wordnet()
    table = model.weights["embeddings.word_embeddings.weight"]
    table = unit((table - table.mean(axis=0)) @ normal(rng, 384, 128))
    before, after, wider = (normal(rng, 128, 128) / 11 for _ in range(3))

    def embed(sentences, context=0.25):
        own = table[[id for text in sentences for id in model.token_ids(text)[1:-1]]]
        around = sum(np.roll(own, shift, axis=0) for shift in (-5, -4, -3, -2, 2, 3, 4, 5))
        mixed = np.roll(own, 1, axis=0) @ before + np.roll(own, -1, axis=0) @ after
        return unit(own + context * (mixed + 0.3 * around @ wider))

    senses = [senses[at] for at in rng.permutation(len(senses))]
    rows = embed(definition for _, definition, _ in senses[:50_000])[:570_000]
    examples = [example for _, _, examples in senses[-8000:] for example in examples]
    queries = {"token": some(rng, embed(examples)), "masked": some(rng, embed(examples, 20))}
    queries["keyword"] = some(rng, embed(word for word, _, _ in senses[-2000:]))
    return with_saved(rng, Case(rows[:-20_000], queries, "cosine", "f16", rows[-20_000:]), 0.003)


@case
def hyperbolic_tree(rng):
    """A hierarchy on a hyperboloid, where a dot product with one sign flipped gives distance."""
    directions, depths = [unit(normal(rng, 12, 32))], [np.full(12, 0.5)]
    for level, count in enumerate([150, 2000, 30_000, 600_000], 1):
        parents = directions[-1][zipf_choice(rng, len(directions[-1]), count, 0.5)]
        directions.append(unit(noisy(rng, parents, 0.16 * 0.65**level)))
        depths.append(rng.normal(0.5 + 0.6 * level, 0.25, count))

    def points(direction, depth, sign=1):
        return np.column_stack([sign * np.cosh(depth), np.sinh(depth)[:, None] * direction])

    def asked(level, noise, depth):
        direction = unit(noisy(rng, some(rng, directions[level]), noise))
        return points(direction, rng.normal(depth, 0.2, QUERIES), -1)

    rows = rng.permutation(points(np.vstack(directions), np.concatenate(depths)))
    queries = {"leaf": asked(4, 0.01, 3), "category": asked(2, 0.02, 1.7)}
    queries |= {"orphan": asked(1, 0.15, 3), "deeper": asked(4, 0.003, 5)}
    return Case(rows[:-15_000], queries, "dot", later=rows[-15_000:])


@case
def log_lines(rng):
    """Lines from templates that share words, and differ only in their hosts, users and numbers."""
    words, values = normal(rng, 800, 512), normal(rng, 3, 3000, 512)
    templates = unit(words[zipf_choice(rng, 800, (8, 2200), 0.9)].sum(axis=0))
    weights = rng.lognormal(-5.3, 0.7, (2200, 3)).astype("f")

    def lines(template):
        rows = templates[template] + 0.0005 * normal(rng, len(template), 512)
        for slot, options in enumerate([20, 300, 3000]):
            chosen = zipf_choice(rng, options, len(template), 0.8)
            rows += weights[template, slot, None] * values[slot, chosen]
        return unit(rows)

    template, flood = zipf_choice(rng, 2000, 120_000, 1.25), rng.integers(2000, 2003, 15_000)
    queries = {"common": lines(some(rng, template)), "flood": lines(some(rng, flood))}
    queries["rare"] = lines(some(rng, np.arange(500, 2200)))
    queries["keywords"] = unit(words[zipf_choice(rng, 800, (2, QUERIES), 0.5)].sum(axis=0))
    return Case(lines(template), queries, "dot", later=lines(flood), deleted=np.arange(15_000))


def flat_clusters(rng, clusters, count, metric):
    """Several clusters to a cell, which all spread in the same sixteen directions."""
    centres, basis = normal(rng, clusters, 96), normal(rng, 16, 96) / 4
    rows = centres[rng.integers(clusters, size=count)] + 0.7 * normal(rng, count, 16) @ basis
    rows, queries = held_out(rng, rows + 0.15 * normal(rng, count, 96))
    return Case(rows, {"ordinary": queries, **foreign_kinds(rng, rows)}, metric)


@case
def flat_clusters_l2(rng):
    return flat_clusters(rng, 200, 60_000, "l2")


@case
def flat_clusters_cosine(rng):
    return flat_clusters(rng, 200, 60_000, "cosine")


@case
def flat_clusters_600k(rng):
    return flat_clusters(rng, 2000, 600_000, "l2")
