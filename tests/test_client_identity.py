"""The Python client keeps to its cluster when another has one of its servers' addresses."""

import pytest

import trellis
from harness import Cluster


def test_no_call_reaches_another_cluster_at_a_dead_servers_address(tmp_path):
    with Cluster(tmp_path / "ours", 1) as ours, ours.client(timeout=2) as client:
        points = client.create("c", 1)
        ours.command("down")
        port = ours.urls[0].rsplit(":", 1)[1]
        with Cluster(tmp_path / "theirs", 1, "--base-port", port) as theirs:
            with theirs.client() as other:
                other.create("c", 1)
                with pytest.raises(trellis.TrellisError, match="belongs to cluster"):
                    points.upsert([1], [[1.0]])
                assert other.collection("c").info().count == 0


def test_urls_that_lead_to_two_clusters_are_refused_unless_one_is_named(cluster, tmp_path):
    with Cluster(tmp_path, 1) as other:
        urls = [other.urls[0], cluster.urls[0]]
        with pytest.raises(trellis.TrellisError, match="different clusters"):
            trellis.Client(urls)
        with trellis.Client(urls, cluster=cluster.cluster_file["cluster"]) as client:
            assert len(client.status()["servers"]) == 3
