"""Searches that cost too much for their deadline, and how `bench` scores replies."""

import json
import os
import time

import numpy as np
import pytest
from hardships import is_full_reply, random_points, repeating
from lab import Lab, known_issue, promised, run

from harness import TRELLIS


@pytest.mark.skipif("TEXT_EMBEDDINGS" not in os.environ, reason="it needs an idle host, and data")
@pytest.mark.parametrize(
    "k", [pytest.param(10, marks=known_issue(2201)), pytest.param(301, marks=known_issue(2203))]
)
def test_searches_for_single_words_among_millions_of_texts_are_full(lab: Lab, k: int) -> None:
    """TEXT_EMBEDDINGS names an .npz file, with 3M real `texts` and a few thousand `words`."""
    embeddings = np.load(os.environ["TEXT_EMBEDDINGS"])
    lab.up(3, memory="3GiB")
    texts = lab.directory / "texts.npy"
    np.save(texts, embeddings["texts"])
    run(TRELLIS, "import", "--url", lab.url(), "--collection=c", "--metric=cosine", texts)
    lab.await_whole()
    words = embeddings["words"].tolist()
    for word in words[:300]:
        lab.ask("search", vector=word, deadline_ms=2000)
    failed = sum(not is_full_reply(lab, {"vector": word, "k": k}) for word in words)
    promised(failed <= len(words) / 1000, f"{failed} of {len(words)} failed")


@pytest.mark.skipif("IDLE_HOST" not in os.environ, reason="it needs an idle host for minutes")
def test_declaring_a_text_field_that_does_not_fit_fails_no_other_calls(lab: Lab) -> None:
    lab.up(1, memory="1536MiB")
    lab.create(dim=8)
    lab.create("texts", dim=8)
    for first in range(0, 300_000, 1000):
        words = np.random.default_rng(first).integers(0, 1 << 22, (1000, 200)).tolist()
        payloads = [{"payload": {"text": " ".join(f"{it:x}" for it in row)}} for row in words]
        rows = zip(random_points(1000, first), payloads, strict=True)
        lab.save("upsert", [point | payload for point, payload in rows], "texts", batch=1000)
    ends = []

    def call() -> None:
        ends.extend(
            [lab.saves("upsert", random_points(1)), is_full_reply(lab, {"vector": [1] * 8})]
        )

    with repeating(call, 0.02):
        lab.ok("PATCH", "/v1/collections/texts", {"fields": {"text": "text"}})
        time.sleep(50)
    seen = f"{ends.count(False)} of {len(ends)} calls failed; the peak was {lab.peak_mib()} MiB"
    assert ends.count(False) <= len(ends) / 1000 and lab.peak_mib() <= 1536, seen


def test_bench_scores_a_reply_that_has_every_match_in_full(lab: Lab) -> None:
    def bench(*words: str) -> str:
        return run(TRELLIS, "bench", *words, "--url", lab.url(), "--json", cwd=lab.directory)

    lab.up(1)
    bench("load", "--rows=5k", "--payloads")
    flags = ["--rate=50", "--seconds=1", "--warm-up=0", "--deadline-ms=5000"]
    report = json.loads(bench("run", *flags, "--filter=0.1%", "--k=100"))
    promised(not any("recall" in unmet for unmet in report["unmet"]), str(report["unmet"]))
