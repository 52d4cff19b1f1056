"""Fits the stopping rule's two ensembles to traces of real searches, and writes their weights.

    python -m hard.fit crates/search/src/stopping TRACES...

`scripts/fit-stopping` makes the traces. Each member of an ensemble is a Poisson regression of the
share of the results that was missing, fitted to its own bootstrap sample of the data sets.

A plain fit would be right on average over all data, and too hopeful for some. So after each round
the traces are replayed, to see where each search would now stop. The misses of a kind of query that
would fall short then count for more in the next round.
"""

import argparse
import multiprocessing
import re
from dataclasses import dataclass
from pathlib import Path

import numpy as np

# These four are those of crates/search/src/stopping/model.rs.
MEMBERS, UNITS, CAUTION, NEGLIGIBLE = 8, 32, 3, 0.0015
ROUNDS, ROWS_PER_ROUND, STEPS, BATCH = 10, 600_000, 5000, 768
# The group lasso drives all weights of an unhelpful input to zero together.
RATE, DECAY, GROUP_LASSO = 0.004, 3e-5, 6e-4
# A search that misses most of its results is worse than several that miss one.
POOR_COUNTS, POOR_AIMED_AT = 4, 0.002
POOR_SCALING_FOR_FEW = 3
MOST_MISSED = 24
# Misses count for this much at first. It is under one because the members' disagreement, which is
# never zero, raises every estimate.
FIRST_SCALING, MOST_SCALING, SCALING_STEP = 0.14, 8, (0.9, 1.5)
# A data set that a member has not drawn still counts for this much.
UNDRAWN = 0.05
# The kinds of query that lie among the rows.
USUAL_KINDS = ["ordinary", "dense", "sparse", "noisy", "between"]
# No case that is made of the benchmark's stand-in is fitted to.
HELD_OUT = "standin"


@dataclass
class Question:
    """What one ensemble is asked. A search stops once that is under `stop` times its share."""

    name: str
    inputs: int
    stop: float
    aim: float


QUESTIONS = [Question("here", 38, 0.02, 0.025), Question("elsewhere", 42, 0.03, 0.013)]


def margin(kind, rows):
    """How many times more careful than needed a kind's searches should be.

    Care costs the most where most traffic is: in usual queries of large collections. It is nearly
    free elsewhere, and those are also the searches that the model knows least about.
    """
    smallness = np.clip((2_000_000 / rows) ** 0.3, 1, 2.5)
    return min(smallness * (1 if kind in USUAL_KINDS else 2), 3.5)


class Traces:
    """All that the folders have about one question.

    A *run* is the rows at which one decision could have been made: those of one holder's walk, or
    the hand-offs of one search. A *group* is one kind's searches of one collection, at k under 10,
    of 10, or over 10.
    """

    def __init__(self, folders, question):
        paths = [path for folder in folders for path in sorted(folder.glob(f"*.{question.name}"))]
        paths = [path for path in paths if HELD_OUT not in path.name and path.stat().st_size]
        tables = [np.fromfile(path, "<f4").reshape(-1, 6 + question.inputs) for path in paths]
        names, first, kinds = np.unique([path.stem for path in paths], True, True)
        sizes = np.array([tables[file][0, 0] for file in first])
        file = np.repeat(np.arange(len(paths)), [len(table) for table in tables])
        rows = np.vstack(tables)
        del tables
        _, query, k, holder, share, missing = rows[:, :6].T
        self.question, self.stop, self.missed = question, question.stop * share, missing / k
        # A row's share of the gradient. At small k a miss is rare and weighs much, which is noisy.
        self.trust = np.where(k < 10, 0.025, 0.1 * (k / 10) ** 0.25) / self.stop / BATCH
        self.mean, self.spread = rows[:, 6:].mean(0, float), rows[:, 6:].std(0, float) + 1e-6
        self.inputs = (rows[:, 6:] - np.float32(self.mean)) / np.float32(self.spread)

        data_sets = np.unique([re.split("[@+~]", name)[0] for name in names], return_inverse=True)
        self.data_set = data_sets[1][kinds[file]]
        self.group = 3 * kinds[file] + np.sign(k - 10).astype(int) + 1
        margins = [margin(name.split()[1], size) for name, size in zip(names, sizes, strict=True)]
        self.margins = np.repeat(margins, 3)

        begins_search = changes(file) | changes(query)
        begins_run = begins_search | changes(holder) & (question.name == "here")
        self.starts = np.flatnonzero(begins_run)
        self.searches = self.sum_by_group(np.flatnonzero(begins_search), None).clip(1)
        # A run that asked often counts for more than one that asked once, but not in proportion.
        # Large collections are few in the suite, and common in use.
        run = np.cumsum(begins_run)
        weights = np.bincount(run)[run] ** -0.5
        importance = (sizes / 100_000).clip(1) ** 0.7
        self.weights = weights * (importance / np.bincount(kinds[file], weights))[kinds[file]]

    def sum_by_group(self, rows, values):
        return np.bincount(self.group[rows], values, len(self.margins))

    def replay(self, estimates):
        """Each group's misses and poor searches over their aims, given these estimates."""
        may_stop = np.where(estimates <= self.stop, np.arange(len(estimates)), len(estimates))
        lasts = np.append(self.starts[1:], len(estimates)) - 1
        stops = np.minimum(np.minimum.reduceat(may_stop, self.starts), lasts)
        # A search that would have gone on beyond its trace would have missed that much less.
        beyond = np.minimum(self.stop[stops] / estimates[stops].clip(1e-9), 1)
        missed = self.sum_by_group(stops, beyond * self.missed[stops])
        poor = self.sum_by_group(stops, beyond * (self.missed[stops] > 0.5))
        aims = self.question.aim / self.margins**0.55
        return np.column_stack([missed / aims, poor / POOR_AIMED_AT]) / self.searches[:, None]


def changes(column):
    return np.append(True, column[1:] != column[:-1])


def draw(weights, count, rng):
    """Positions in random order, each as nearly in proportion to its weight as can be."""
    chances = np.cumsum(weights, dtype=float)
    evenly = (np.arange(count) + rng.random()) / count * chances[-1]
    return rng.permutation(np.searchsorted(chances, evenly))


class Member:
    """One network, with the state of Adam, which fits it."""

    def __init__(self, traces, seed):
        self.rng = rng = np.random.default_rng(seed)
        inputs = traces.question.inputs
        first = rng.normal(0, inputs**-0.5, (inputs, UNITS))
        parts = [first, np.full(UNITS, 0.1), rng.normal(0, 0.1, UNITS), [-3.0]]
        self.parts = [np.array(part, np.float32) for part in parts]
        self.moments = [(np.zeros_like(part), np.zeros_like(part)) for part in self.parts]
        self.bootstrap = rng.poisson(1, traces.data_set.max() + 1) + UNDRAWN
        self.steps = 0

    def predict(self, inputs):
        weights, biases, outputs, intercept = self.parts
        units = np.maximum(inputs @ weights + biases, 0)
        most = np.log(2 * MOST_MISSED, dtype=np.float32)
        return np.exp(np.minimum(units @ outputs + intercept, most)), units

    def step(self, inputs, missed, trust):
        weights, _, outputs, _ = self.parts
        guesses, units = self.predict(inputs)
        errors = (guesses - missed) * trust
        blame = np.outer(errors, outputs) * (units > 0)
        lengths = np.linalg.norm(weights, axis=1, keepdims=True) + 1e-3
        gradients = [
            inputs.T @ blame + (DECAY + GROUP_LASSO / lengths) * weights,
            blame.sum(axis=0),
            units.T @ errors + DECAY * outputs,
            errors.sum(keepdims=True),
        ]
        self.steps += 1
        rate = RATE * (1 - self.steps / ROUNDS / STEPS) ** 1.2 + 2e-5
        rate *= (1 - 0.999**self.steps) ** 0.5
        for part, (mean, square), gradient in zip(self.parts, self.moments, gradients, strict=True):
            mean += 0.1 * (gradient - mean)
            square += 0.001 * (gradient**2 - square)
            part -= rate * mean / (np.sqrt(square) + 1e-8)


# What the members of an ensemble are fitted to in one round. Workers inherit it, and so share its
# memory.
ROUND = {}


def train(member):
    """Fits a member for one round. Returns it, with the logarithm of its estimate for each row."""
    traces, weights, labels = ROUND["traces"], ROUND["weights"], ROUND["labels"]
    drawn = draw(weights * member.bootstrap[traces.data_set], ROWS_PER_ROUND, member.rng)
    columns = traces.inputs[drawn], labels[drawn], traces.trust[drawn]
    for start in member.rng.integers(len(drawn) - BATCH, size=STEPS):
        member.step(*(column[start : start + BATCH] for column in columns))
    blocks = np.array_split(traces.inputs, len(labels) // 8192 + 1)
    estimates = np.concatenate([member.predict(block)[0] for block in blocks])
    return member, np.log(np.minimum(estimates, 1) + NEGLIGIBLE)


def fit(traces):
    members = [Member(traces, seed) for seed in range(MEMBERS)]
    # For each group, what its misses count for in searches that are not poor, and that are.
    # Only a kind that falls short gets more than its margin calls for.
    least = np.outer(FIRST_SCALING * traces.margins**2, [1, 1])
    # With one result, every miss is a poor search, and poor searches are what limits the walk.
    least[::3, 1] = least[::3, 1].clip(POOR_SCALING_FOR_FEW)
    scalings, estimates, is_poor = least, traces.stop, (traces.missed > 0.5).astype(int)
    for number in range(ROUNDS):
        labels = traces.missed * (scalings * [1, POOR_COUNTS])[traces.group, is_poor]
        # Only the rows near the point of stopping decide anything.
        ratios = estimates.clip(1e-5) / traces.stop
        nearness = 1 / (1 + (ratios / 4) ** 2 + 1 / ratios / 30)
        weights = traces.weights * nearness * ((scalings / least).max(axis=1) ** 0.5)[traces.group]
        # No prediction could reach a greater label, so the weights would grow without end.
        ROUND.update(
            traces=traces, weights=weights, labels=np.float32(labels.clip(max=MOST_MISSED))
        )
        with multiprocessing.get_context("fork").Pool(MEMBERS) as pool:
            members, logarithms = zip(*pool.map(train, members), strict=True)
        estimates = np.exp(np.mean(logarithms, 0) + CAUTION * np.std(logarithms, 0)) - NEGLIGIBLE
        excess = traces.replay(estimates)
        print(
            f"{traces.question.name} {number}: {(excess > 1.5).sum(axis=0)} far short", flush=True
        )
        scalings = np.clip(scalings * excess.clip(*SCALING_STEP), least, MOST_SCALING)
    return members


def write(traces, members, folder):
    """Writes the weights as `Ensemble::new` reads them, for inputs that are not scaled."""
    hidden = []
    for weights, biases, _, _ in (member.parts for member in members):
        weights = weights / traces.spread[:, None]
        hidden.append(np.vstack([weights, biases - traces.mean @ weights]).T)
    parts = [
        [member.parts[3] for member in members],
        [member.parts[2] for member in members],
        hidden,
    ]
    numbers = np.concatenate([np.ravel(part) for part in parts])
    numbers.astype("<f4").tofile(folder / f"{traces.question.name}.f32")


def fit_and_write(args, question):
    traces = Traces(args.traces, question)
    write(traces, fit(traces), args.out)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("traces", type=Path, nargs="+")
    args = parser.parse_args()
    fits = [
        multiprocessing.Process(target=fit_and_write, args=(args, asked)) for asked in QUESTIONS
    ]
    for process in fits:
        process.start()
    for process in fits:
        process.join()
    raise SystemExit(any(process.exitcode for process in fits))


if __name__ == "__main__":
    main()
