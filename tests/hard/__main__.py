"""Measures recall on hard data, for each kind of query by itself. Run it from tests/.

It needs the Python client, and a release binary or the path of one in $TRELLIS. Some cases read
Debian's dataset-fashion-mnist, wordnet-base, asterisk-core-sounds-en-wav,
asterisk-core-sounds-fr-wav and asterisk-moh-opsound-wav. Others need PyPI's wordllama or model2vec.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np

from harness import Cluster

from . import catalog, scores, sources
from .cases import CASES
from .trial import WAYS, Trial

RUN_HELP = """Loads each case into a new cluster, and searches it over HTTP at default settings from
the moment that the last write is acknowledged. Prints a Markdown table, in which ± and SE mean the
standard error of the sample of queries. Exits 1 unless every row has a recall of 0.95, at most 0.5%
of its searches under 0.5, and 99% of its saved vectors found. At the default deadline, at most 0.1%
of the searches for ten may be partial or errors, and none of the others may be errors.

--saturated sends the cheapest kind flat out. It scores the full replies to each kind as 1% of that
stream, and in the first 10 s after the whole stream has switched to it."""


def case_name(name):
    if catalog.exists(name):
        return name
    names = [*(f"{family}-NN" for family in catalog.drawn.FAMILIES), *CASES]
    raise argparse.ArgumentTypeError(f"choose one of {', '.join(names)}")


def way_names(text):
    if not set(text.split(",")) <= set(WAYS):
        raise argparse.ArgumentTypeError(f"choose among {', '.join(WAYS)}")
    return text.split(",")


def integers(text):
    return [int(part) for part in text.split(",")]


def export(args):
    for name in args.cases:
        case, folder = catalog.make(name), args.dir / name
        (folder / "queries").mkdir(parents=True, exist_ok=True)
        # An earlier export may have left a link, which must not be written through.
        rows = folder / "rows.fbin"
        rows.unlink(missing_ok=True)
        source = getattr(case.rows, "filename", None)
        if source and len(case.rows) == len(sources.read_fbin(source)):
            rows.symlink_to(source)
        else:
            sources.write_fbin(rows, case.rows)
        later = case.rows[:0] if case.later is None else case.later
        sources.write_fbin(folder / "later.fbin", later)
        np.asarray(case.deleted, "<u8").tofile(folder / "deleted.u64")
        (folder / "settings").write_text(f"{case.metric} {case.datatype}\n")
        for kind, queries in case.queries.items():
            sources.write_fbin(folder / "queries" / f"{kind}.fbin", queries)
        print(name, flush=True)


def measure(args, trial):
    """Yields the scores of a case that has just been loaded."""
    first = trial.first_searches()
    for score in first:
        if args.fixed:
            score.fixed = trial.narrowest_beam(score.kind, score.k)
        yield score
    if args.mixed:
        for k in args.k:
            at_k = [score for score in first if score.k == k]
            easiest, *others = sorted(at_k, key=lambda score: score.steps)
            yield from (trial.among_easy(score.kind, k, easiest.kind) for score in others)
    if args.saturated:
        for k in args.k:
            easiest = min((score for score in first if score.k == k), key=lambda score: score.work)
            yield from trial.saturated(k, easiest.kind, args.threads, args.settle_s)
    if args.reported:
        yield from (trial.streamed(kind, args.stream_s) for kind in trial.case.queries)


def scores_on_new_cluster(args, name, case, way):
    flags = ["--share-files"] if args.share_files else []
    sizes = {"memory": args.memory, "threads": args.threads}
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
        Cluster(Path(folder), args.servers, *flags, **sizes) as cluster,
    ):
        trial = Trial(cluster, name, case, args.k, args.deadline_ms)
        trial.load(way)
        yield from measure(args, trial)
        assert not cluster.panics(), cluster.panics()


def print_row(*cells):
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def run(args):
    extras = {"fixed beam: steps": scores.Score.fixed_cell} if args.fixed else {}
    extras |= {"reported (range)": scores.Score.reported_cell} if args.reported else {}
    header = ["case", "loaded by", "kind", "k", "traffic", *scores.COLUMNS, *extras, "missed"]
    print_row(*header)
    print_row(*["---"] * len(header))
    passed = failed = 0
    for name in args.cases:
        case = catalog.make(name)
        for way in args.ways:
            for score in scores_on_new_cluster(args, name, case, way):
                cells = [*score.cells(), *(cell(score) for cell in extras.values())]
                misses = score.misses() + ([] if args.deadline_ms else score.deadline_misses())
                print_row(name, way, score.kind, score.k, score.traffic, *cells, ", ".join(misses))
                passed, failed = passed + (not misses), failed + bool(misses)
    print(f"\n{passed} passed, {failed} failed")
    sys.exit(failed > 0)


def main():
    parser = argparse.ArgumentParser(prog="python -m hard", description=__doc__)
    commands = parser.add_subparsers(required=True)
    exporter = commands.add_parser("export", help="write each case's vectors to DIR/CASE")
    exporter.add_argument("dir", type=Path, metavar="DIR")
    runner = commands.add_parser("run", help="measure recall on a cluster", description=RUN_HELP)
    for command, action in (exporter, export), (runner, run):
        command.set_defaults(action=action)
        add = command.add_argument
        add("cases", nargs="*", type=case_name, metavar="CASE", help="default: all but the unseen")
        add("--set", choices=catalog.SETS, help="take the cases of one set instead")

    add = runner.add_argument
    add("--servers", type=int, default=5)
    add("--threads", type=int, default=1, help="each server's search threads")
    add("--memory", default="1GiB", help="each server's memory")
    add("--share-files", action="store_true", help="let replicas hard-link their files")
    add("--ways", type=way_names, default=WAYS, help="how to load (default: import,upserts)")
    add("--k", type=integers, default=[1, 10, 100], help="default: 1,10,100")
    add("--deadline-ms", type=int, help="in place of the servers' default, on a busy host")
    add("--mixed", action="store_true", help="send each kind as 1%% among the kind of fewest steps")
    add("--saturated", action="store_true", help="also score each kind under a saturating load")
    add("--settle-s", type=float, default=20, help="how long that load runs before it is scored")
    add("--fixed", action="store_true", help="allow twice the steps of the narrowest fixed beam")
    add("--reported", action="store_true", help="require the reported recall to be within 0.01")
    add("--stream-s", type=float, default=60, help="how long --reported sends each kind")

    args = parser.parse_args()
    args.cases = args.cases or catalog.SETS.get(args.set, catalog.FITTED)
    args.action(args)


if __name__ == "__main__":
    main()
