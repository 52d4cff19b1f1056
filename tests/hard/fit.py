"""Fits the stopping rule's two networks to traces of real searches, and writes them as Rust.

    python -m hard.fit TRACES... > crates/search/src/stopping/weights.rs

`scripts/fit-stopping` calls this again and again, each time with one more folder of traces, made
by the weights that it last wrote. Each network is a Poisson regression of the share of the results
that was missing. A plain fit would be right on average over all data, and too hopeful for some. So
each time that a kind of query has fallen short, its misses are made to count for more.
"""

import argparse
import multiprocessing
import re
from dataclasses import dataclass
from pathlib import Path

import numpy as np

UNITS = 32
# Older traces were made by weights that have since changed too much.
FOLDERS_KEPT = 2
ROUNDS, STEPS, BATCH = 6, 6000, 1024
RATE, DECAY = 0.006, 3e-5
# A search that misses most of its results is worse than several that miss one.
POOR_COUNTS = 4
MOST_MISSED = 4
# What a kind of query should miss at most, and the share of its searches that may be poor.
MISSES_AIMED_AT, POOR_AIMED_AT = 0.036, 0.004
# The least and the most that a kind's misses are scaled by.
SCALING = (0.8, 12)


@dataclass
class Question:
    """What one network is asked. A search stops once the answer is under `stop` times its share."""

    name: str
    inputs: int
    stop: float


QUESTIONS = [Question("here", 18, 0.02), Question("elsewhere", 21, 0.03)]


def scalings(folders):
    """How much each kind's misses count for, after its scores in each of the folders in turn."""
    scaling = {}
    for path in (path for folder in folders for path in folder.glob("*.score")):
        recall, poor = map(float, path.read_text().split())
        excess = max((1 - recall) / MISSES_AIMED_AT, (poor / POOR_AIMED_AT) ** 0.5)
        scaled = scaling.get(path.stem, 1) * np.clip(excess**1.3, 0.9, 3)
        scaling[path.stem] = np.clip(scaled, *SCALING)
    return scaling


def importance(kind):
    """Real embeddings and large collections are few in the suite, and common in use."""
    if re.search(r" (in|copy)-", kind):
        return 0.3
    if re.search(r"standin-10?m (?!random)", kind):
        return 10
    return 2 if re.search("words|fashion", kind) else 1


class Traces:
    def __init__(self, folders, question):
        files = [
            path for folder in folders[-FOLDERS_KEPT:] for path in folder.glob(f"*.{question.name}")
        ]
        files.sort()
        tables = [np.fromfile(path, "<f4").reshape(-1, 5 + question.inputs) for path in files]
        rows = np.vstack(tables)
        file = np.repeat(np.arange(len(files)), [len(table) for table in tables])
        query, self.k, holder, self.share, missing = rows[:, :5].T
        self.inputs = rows[:, 5:]

        scaling = scalings(folders)
        scaling = np.array([scaling[path.stem] for path in files])
        missed = missing / self.k
        missed *= np.where(missed > 0.5, POOR_COUNTS, 1) * scaling[file]
        # No prediction could reach a greater one, so the weights would grow without end.
        self.missed = missed.clip(max=MOST_MISSED)

        # A holder that asked often counts for more than one that asked once, but not in proportion.
        turn = np.cumsum((np.diff(query, prepend=-1) != 0) | (np.diff(holder, prepend=-1) != 0))
        self.weight = np.bincount(turn)[turn] ** -0.5
        importances = np.array([importance(path.stem) for path in files]) * scaling.clip(1) ** 0.7
        self.weight *= (importances / np.bincount(file, self.weight))[file]


def predict(network, inputs):
    weights, biases, outputs, intercept = network
    units = np.maximum(inputs @ weights + biases, 0)
    return np.exp(
        np.minimum(units @ outputs + intercept, np.log(2 * MOST_MISSED, dtype=np.float32))
    ), units


def fit(folders, question, seed):
    traces, rng = Traces(folders, question), np.random.default_rng(seed)
    mean, spread = traces.inputs.mean(axis=0), traces.inputs.std(axis=0) + 1e-6
    inputs = (traces.inputs - mean) / spread
    first = rng.normal(0, 0.7 / question.inputs**0.5, (question.inputs, UNITS))
    network = [first, np.full(UNITS, 0.3), rng.normal(0, 0.2, UNITS), np.array([-3.0])]
    network = [part.astype(np.float32) for part in network]
    moments = [(np.zeros_like(part), np.zeros_like(part)) for part in network]

    stop = question.stop * traces.share
    predicted, step = stop, 0
    for _ in range(ROUNDS):
        # Only the rows near the point of stopping decide anything.
        nearness = 1 / (1 + (predicted / stop / 4) ** 2 + stop / predicted / 30)
        chances = np.cumsum(traces.weight * nearness)
        drawn = rng.permutation(np.searchsorted(chances, np.sort(rng.random(10**6)) * chances[-1]))
        xs, ys = inputs[drawn], traces.missed[drawn]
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
        predicted = predict(network, inputs)[0].clip(1e-5)
    weights = network[0] / spread[:, None]
    return weights, network[1] - mean @ weights, network[2], network[3][0]


def as_rust(question, network):
    def row(numbers):
        return "[" + ", ".join(f"{number:.4f}" for number in numbers) + "]"

    weights, biases, outputs, intercept = network
    name = question.name.upper()
    lines = [f"pub static {name}: Network<INPUTS_{name}> = Network {{", "    inputs: ["]
    lines += [f"        {row(numbers)}," for numbers in weights]
    lines += ["    ],", f"    biases: {row(biases)},", f"    outputs: {row(outputs)},"]
    return "\n".join(["", "#[rustfmt::skip]", *lines, f"    intercept: {intercept:.4f},", "};"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    with multiprocessing.Pool(len(QUESTIONS)) as pool:
        networks = pool.starmap(fit, [(args.traces, asked, args.seed) for asked in QUESTIONS])
    print("//! The weights of the stopping rule's model. `scripts/fit-stopping` writes this file.")
    print("#![allow(clippy::approx_constant)]\n")
    print("use super::model::{INPUTS_ELSEWHERE, INPUTS_HERE, Network};")
    print("\n".join(map(as_rust, QUESTIONS, networks)))


if __name__ == "__main__":
    main()
