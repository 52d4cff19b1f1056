"""Searches that cost too much for their deadline, and how `bench` scores replies."""

import json
import os

import numpy as np
import pytest
from hardships import is_full_reply
from lab import Lab, known_issue, promised, run

from harness import TRELLIS, eventually, random_vectors


@known_issue(2202)
def test_a_search_among_as_many_listed_ids_as_are_allowed_is_full(lab: Lab) -> None:
    lab.up(3)
    lab.load(random_vectors(10_000))
    search = {"vector": [1] * 8, "filter": {"must": [{"has_id": list(range(10_000))}]}}
    eventually(lambda: is_full_reply(lab, search | {"deadline_ms": 30_000}))
    full = sum(is_full_reply(lab, search) for _ in range(10))
    promised(full == 10, f"{full} of 10 are full")


@pytest.mark.skipif("TEXT_EMBEDDINGS" not in os.environ, reason="it needs an idle host, and data")
@known_issue(2201)
def test_searches_for_single_words_among_millions_of_texts_are_full(lab: Lab) -> None:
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
    failed = sum(not is_full_reply(lab, {"vector": word}) for word in words)
    promised(failed <= len(words) / 1000, f"{failed} of {len(words)} failed")


@known_issue(3901)
def test_bench_scores_a_reply_that_has_every_match_in_full(lab: Lab) -> None:
    def bench(*words: str) -> str:
        return run(TRELLIS, "bench", *words, "--url", lab.url(), "--json", cwd=lab.directory)

    lab.up(1)
    bench("load", "--rows=5k", "--payloads")
    flags = ["--rate=50", "--seconds=1", "--warm-up=0", "--deadline-ms=5000"]
    report = json.loads(bench("run", *flags, "--filter=0.1%", "--k=100"))
    promised(not any("recall" in unmet for unmet in report["unmet"]), str(report["unmet"]))
