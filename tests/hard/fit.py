"""Fits the stopping rule's two ensembles to traces of real searches, and writes them as Rust.

    python -m hard.fit TRACES... > crates/search/src/stopping/weights.rs

`scripts/fit-stopping` calls this again and again, each time with one more folder of traces, made
by the weights that it last wrote. Each member of an ensemble is a Poisson regression of the share
of the results that was missing, fitted to its own bootstrap sample of the data sets.

A plain fit would be right on average over all data, and too hopeful for some. So each time that a
kind of query has fallen short its misses are made to count for more, and each time that it has
done better than it needs to, for less. Every call updates those scalings in scalings.csv.
"""

import argparse
import multiprocessing
import re
from dataclasses import dataclass
from pathlib import Path

import numpy as np

MEMBERS, UNITS = 8, 16
# Older traces were made by weights that have since changed too much.
FOLDERS_KEPT = 2
# The rows that are drawn from the traces, and for each round of a member's fit from those.
ROWS, ROWS_PER_ROUND = 4_000_000, 600_000
ROUNDS, STEPS, BATCH = 6, 8000, 1024
RATE, DECAY = 0.006, 3e-5
# A search that misses most of its results is worse than several that miss one.
POOR_COUNTS = 12
MOST_MISSED = 24
# What a kind of query should miss at most, and the share of its searches that may be poor.
MISSES_AIMED_AT, POOR_AIMED_AT = 0.037, 0.0035
# The least and the most that a kind's misses are scaled by: in all, and after one round.
SCALING, SCALING_STEP = (0.5, 8), (0.7, 2.5)
SCALINGS = Path(__file__).with_name("scalings.csv")
# A data set that a member has not drawn still counts for this much.
UNDRAWN = 0.05


@dataclass
class Question:
    """What one ensemble is asked. A search stops once that is under `stop` times its share."""

    name: str
    inputs: int
    stop: float


QUESTIONS = [Question("here", 25, 0.02), Question("elsewhere", 28, 0.03)]


def read_score(path):
    """A kind's recalls and shares of poor searches at k of 10 and 100, and its case's size."""
    numbers = np.array(path.with_suffix(".score").read_text().split(), float)
    return numbers[0:4:2], numbers[1:4:2], numbers[4]


def update_scalings(folder):
    """How much each kind's misses count for, now that it has got its scores in `folder`.

    A kind has four scalings: for searches that are not poor and that are, each at the two k. Each
    has a least value too. They take many rounds to settle, so they are kept from fit to fit, for
    the kinds that have any above the lowest.
    """
    lines = (line.split(",") for line in SCALINGS.read_text().splitlines())
    known = {kind: np.array(numbers, float).reshape(2, 2, 2) for kind, *numbers in lines}
    scalings, lines = {}, []
    for path in sorted(folder.glob("*.score")):
        recall, poor, _ = read_score(path)
        excess = np.array([(1 - recall) / MISSES_AIMED_AT, poor / POOR_AIMED_AT])
        before, least = known.get(path.stem, (SCALING[0], SCALING[0]))
        scalings[path.stem] = now = np.clip(before * excess.clip(*SCALING_STEP), least, SCALING[1])
        # A scaling that has proved too small is not tried again, or the fit would swing to and fro.
        least = np.where(excess > 1, (before * now) ** 0.5, least)
        if now.max() > SCALING[0]:
            lines.append(",".join([path.stem, *(f"{x:.3g}" for x in np.ravel([now, least]))]))
    SCALINGS.write_text("".join(f"{line}\n" for line in lines))
    return scalings


def importance(path):
    """Large collections are few in the suite, and common in use."""
    *_, size = read_score(path)
    return max(size / 100_000, 1) ** 0.7


class Traces:
    """A sample of the rows that the last folders have about one question."""

    def __init__(self, folders, scalings, question):
        pattern = f"*.{question.name}"
        files = sorted(path for folder in folders[-FOLDERS_KEPT:] for path in folder.glob(pattern))
        scaling = np.array([scalings[path.stem] for path in files])
        weights = (
            np.array([importance(path) for path in files]) * scaling.max((1, 2)).clip(1) ** 0.5
        )
        counts = (ROWS * weights / weights.sum()).astype(int)
        rng = np.random.default_rng(0)
        tables = [sample(path, question, n, rng) for path, n in zip(files, counts, strict=True)]
        rows = np.vstack(tables)
        file = np.repeat(np.arange(len(files)), [len(table) for table in tables])
        names = [re.split("[@+]", path.stem)[0] for path in files]
        self.data_set = np.unique(names, return_inverse=True)[1][file]

        _, self.k, _, share, missing = rows[:, :5].T
        self.stop = question.stop * share
        self.mean, self.spread = rows[:, 5:].mean(0, float), rows[:, 5:].std(0, float) + 1e-6
        self.inputs = ((rows[:, 5:] - self.mean) / self.spread).astype(np.float32)
        missed = missing / self.k
        is_poor, is_many = (missed > 0.5).astype(int), (self.k > 30).astype(int)
        missed *= POOR_COUNTS**is_poor * scaling[file, is_poor, is_many]
        # No prediction could reach a greater one, so the weights would grow without end.
        self.missed = missed.clip(max=MOST_MISSED)


def sample(path, question, count, rng):
    """A holder that asked often counts for more than one that asked once, but not in proportion."""
    rows = np.fromfile(path, "<f4").reshape(-1, 5 + question.inputs)
    if not len(rows):
        return rows
    turn = np.cumsum(np.diff(rows[:, [0, 2]], axis=0, prepend=-1).any(axis=1))
    return rows[draw(np.bincount(turn)[turn] ** -0.5, count, rng)]


def draw(weights, count, rng):
    """Positions in ascending order, each as nearly in proportion to its weight as can be."""
    chances = np.cumsum(weights, dtype=float)
    return np.searchsorted(chances, (np.arange(count) + rng.random()) / count * chances[-1])


def predict(network, inputs):
    weights, biases, outputs, intercept = network
    units = np.maximum(inputs @ weights + biases, 0)
    most = np.log(2 * MOST_MISSED, dtype=np.float32)
    return np.exp(np.minimum(units @ outputs + intercept, most)), units


# The traces of each question. Workers inherit them, and so share their memory.
TRACES = {}


def fit(question, seed):
    traces, rng = TRACES[question.name], np.random.default_rng(seed)
    first = rng.normal(0, 0.7 / question.inputs**0.5, (question.inputs, UNITS))
    network = [first, np.full(UNITS, 0.3), rng.normal(0, 0.2, UNITS), np.array([-3.0])]
    network = [part.astype(np.float32) for part in network]
    moments = [(np.zeros_like(part), np.zeros_like(part)) for part in network]
    bootstrap = (rng.poisson(1, traces.data_set.max() + 1) + UNDRAWN)[traces.data_set]

    stop = traces.stop
    predicted, step = stop, 0
    for _ in range(ROUNDS):
        # Only the rows near the point of stopping decide anything.
        nearness = 1 / (1 + (predicted / stop / 4) ** 2 + stop / predicted / 30)
        drawn = rng.permutation(draw(bootstrap * nearness, ROWS_PER_ROUND, rng))
        xs, ys = traces.inputs[drawn], traces.missed[drawn]
        scales = (0.1 * (traces.k / 10) ** 0.25 / stop / BATCH)[drawn]
        for start in rng.integers(len(drawn) - BATCH, size=STEPS):
            batch, step = slice(start, start + BATCH), step + 1
            guesses, units = predict(network, xs[batch])
            errors = (guesses - ys[batch]) * scales[batch]
            blame = np.outer(errors, network[2]) * (units > 0)
            gradients = [
                xs[batch].T @ blame + DECAY * network[0],
                blame.sum(axis=0),
                units.T @ errors + DECAY * network[2],
                errors.sum(keepdims=True),
            ]
            # This is Adam.
            rate = RATE * (1 - step / ROUNDS / STEPS) ** 1.5 + 2e-5
            for part, (first, second), gradient in zip(network, moments, gradients, strict=True):
                first += 0.1 * (gradient - first)
                second += 0.001 * (gradient**2 - second)
                part -= rate * first / (np.sqrt(second / (1 - 0.999**step)) + 1e-8)
        parts = np.array_split(traces.inputs, 64)
        predicted = np.concatenate([predict(network, part)[0] for part in parts]).clip(1e-5)
    weights = network[0] / traces.spread[:, None]
    return weights, network[1] - traces.mean @ weights, network[2], network[3][0]


def as_rust(question, members):
    def row(numbers):
        return "[" + ", ".join(f"{number:.4f}" for number in numbers) + "]"

    name = question.name.upper()
    yield "\n#[rustfmt::skip]"
    yield f"pub static {name}: [Network<INPUTS_{name}>; MEMBERS] = ["
    for weights, biases, outputs, intercept in members:
        yield "    Network {\n        inputs: ["
        yield from (f"            {row(numbers)}," for numbers in weights)
        yield f"        ],\n        biases: {row(biases)},\n        outputs: {row(outputs)},"
        yield f"        intercept: {intercept:.4f},\n    }},"
    yield "];"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path, nargs="+")
    args = parser.parse_args()
    scalings = update_scalings(args.traces[-1])
    TRACES.update({asked.name: Traces(args.traces, scalings, asked) for asked in QUESTIONS})
    with multiprocessing.get_context("fork").Pool(len(QUESTIONS) * MEMBERS) as pool:
        jobs = [[(asked, seed) for seed in range(MEMBERS)] for asked in QUESTIONS]
        ensembles = [fitting.get() for fitting in [pool.starmap_async(fit, job) for job in jobs]]
    print("//! The weights of the stopping rule's model. `scripts/fit-stopping` writes this file.")
    print("#![allow(clippy::approx_constant)]\n")
    print("use super::model::{INPUTS_ELSEWHERE, INPUTS_HERE, MEMBERS, Network};")
    for asked, members in zip(QUESTIONS, ensembles, strict=True):
        print(*as_rust(asked, members), sep="\n")


if __name__ == "__main__":
    main()
