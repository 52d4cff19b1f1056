"""Imports and backups of collections that are in use, or that have been revived."""

from lab import promised, run

from harness import PATIENCE_S, TRELLIS, eventually, random_vectors


def test_an_import_into_an_empty_collection_undoes_no_write(lab):
    lab.up(1)
    lab.load(random_vectors(10_000, 2))
    assert lab.succeeds("export", "c.parquet")
    lab.create("shop")
    tool = lab.begin("import", "c.parquet", name="shop")
    while not lab.ask("get", "shop", ids=[0])["points"] and tool.poll() is None:
        pass
    lab.save("delete", [9_999], "shop")
    tool.communicate(timeout=PATIENCE_S)
    promised(not lab.ask("get", "shop", ids=[9_999])["points"])


def test_a_create_can_be_repeated_once_a_point_lacks_the_only_vector(lab):
    lab.up(1)
    lab.create(id_type="string")
    lab.ok("PUT", "/collections/c/points?wait=true", {"points": [{"id": 1, "vector": {}}]})
    eventually(lambda: lab.ok("GET", "/v1/collections/c").get("optional_vector"))
    assert lab.call("PUT", "/v1/collections/c", {"dim": 2, "id_type": "string"})[0] == 200
    assert lab.call("PUT", "/v1/collections/c", {"dim": 3, "id_type": "string"})[0] == 409


def test_a_collection_that_became_read_only_during_inserts_can_be_backed_up(lab):
    lab.up(5, f"--backups={lab.directory}/backups")
    vectors = random_vectors(6000, 8)
    lab.load(vectors[:5000])
    rows = [{"id": id, "vector": list(map(float, vectors[id]))} for id in range(5000, 6000)]
    placements = [partition["replicas"] for partition in lab.status()["partitions"]]
    behind, *lost = next(servers for servers in placements if 0 not in servers)
    lab.kill(behind)
    lab.save("upsert", rows[:500])
    lab.kill(*lost)
    assert not lab.saves("upsert", rows[500:])
    lab.wipe(*lost)
    for server in [behind, *lost]:
        lab.start(server)
    run(TRELLIS, "revive", f"--url={lab.url()}")
    eventually(lambda: all(partition["read_only"] for partition in lab.status()["partitions"]))
    assert lab.succeeds("export", "c.parquet")
    promised(lab.succeeds("backup", "create"))
