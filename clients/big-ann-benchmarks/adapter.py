"""Lets big-ann-benchmarks drive a running Trellis cluster. README.md says how to run it."""

import subprocess
import tempfile

import numpy as np
from benchmark.algorithms.base import BaseANN
from benchmark.datasets import DATASETS

import trellis

METRICS = {"euclidean": "l2", "ip": "dot", "angular": "cosine"}
COLLECTION = "big-ann"
# The benchmark scores recall and has no deadlines, so a search is given all the time that it needs.
DEADLINE_S = 60


def datatype(dtype):
    """Half floats hold every 8-bit integer exactly."""
    return "f16" if np.dtype(dtype).itemsize == 1 else "f32"


class Trellis(BaseANN):
    def __init__(self, metric, arguments):
        self.metric = METRICS[metric]
        self.target_recall = arguments["target_recall"]
        self.client = trellis.Client()
        self.collection = self.client.collection(COLLECTION)
        self.set_query_arguments({})

    def __str__(self):
        return f"trellis(target_recall={self.target_recall}, beam={self.beam})"

    def track(self):
        return "T2"

    def done(self):
        self.client.close()

    def get_memory_usage(self):
        return sum(server["rss_bytes"] for server in self.client.status()["servers"]) / 1024

    def clear(self):
        if any(found.name == COLLECTION for found in self.client.collections()):
            self.collection.drop()

    # The tracks with a fixed set of vectors.

    def load_index(self, dataset):
        # The streaming track asks too, and would replay its runbook over whatever it was given.
        return False

    def fit(self, dataset):
        self.clear()
        data = DATASETS[dataset]()
        with tempfile.NamedTemporaryFile(suffix=".npy", dir=data.basedir) as file:
            rows = np.lib.format.open_memmap(file.name, "w+", data.dtype, (data.nb, data.d))
            at = 0
            for block in data.get_dataset_iterator(bs=100_000):
                rows[at : at + len(block)] = block
                at += len(block)
            rows.flush()
            command = ["trellis", "import", "--collection", COLLECTION, file.name]
            command += ["--metric", self.metric, "--datatype", datatype(data.dtype)]
            subprocess.run([*command, "--target-recall", str(self.target_recall)], check=True)

    # The streaming track. A write that is not saved raises, and ends the run.

    def setup(self, dtype, max_pts, ndims):
        self.clear()
        self.client.create(
            COLLECTION,
            ndims,
            metric=self.metric,
            datatype=datatype(dtype),
            target_recall=self.target_recall,
        )

    def insert(self, vectors, ids):
        self.collection.upsert(ids, vectors)

    replace = insert

    def delete(self, ids):
        self.collection.delete(ids)

    # Both.

    def set_query_arguments(self, arguments):
        self.beam = arguments.get("beam")
        self.at_once = arguments.get("at_once", 1024)

    def query(self, queries, k):
        hits = self.collection.search_many(
            queries, k, deadline=DEADLINE_S, beam=self.beam, at_once=self.at_once
        )
        # `NO_ID` becomes -1, which is never a right answer.
        self.found = hits.ids.astype(np.int64)

    def get_results(self):
        return self.found
