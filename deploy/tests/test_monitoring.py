"""The alerts and the dashboard's queries, in a real Prometheus that scrapes a real cluster."""

import json
import re
import signal
import subprocess
import time
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import Request

from harness import ROOT, TRELLIS, eventually, fetch, is_listening, random_vectors

FOLDER = ROOT / "deploy/monitoring"


def test_every_panel_has_data_and_a_lost_majority_raises_alerts(
    cluster, tmp_path, start, addresses
):
    targets = [url.removeprefix("http://") for url in cluster.urls]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(FOLDER / "alerts.yml")],
        "scrape_configs": [{"job_name": "trellis", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "config").write_text(json.dumps(config))
    flags = ["--config.file=config", "--storage.tsdb.path=samples"]
    start("prometheus", *flags, f"--web.listen-address={addresses[0]}", cwd=tmp_path)

    def query(text):
        text = text.replace("$__rate_interval", "1m").replace("$collection", "busy")
        reply = fetch(f"http://{addresses[0]}/api/v1/query?{urlencode({'query': text})}")
        series = json.loads(reply)["data"]["result"] if reply else []
        return [one for one in series if one["value"][1] != "NaN"]

    def by_collection(metric):
        series = query(f"sum by (collection) (trellis_collection_{metric})")
        return {one["metric"]["collection"]: int(one["value"][1]) for one in series}

    panels = json.loads((FOLDER / "dashboard.json").read_text())["panels"]
    with cluster.client() as client:
        busy, idle, gone = (client.create(name, dim=8) for name in ["busy", "idle", "gone"])
        for collection, rows in [(busy, 30), (idle, 2), (gone, 1)]:
            collection.upsert(range(rows), random_vectors(rows))
        gone.drop()
        began = int(time.time())
        backup = [TRELLIS, "backup", "create", "--collection=busy", "--url", cluster.urls[0]]
        subprocess.run(backup, check=True)
        queries = [target["expr"] for panel in panels for target in panel["targets"]]
        for text in queries:
            eventually(lambda text=text: (busy.search([0] * 8, deadline=10), query(text))[1])
    eventually(lambda: by_collection('writes_total{outcome="saved"}') == {"busy": 30, "idle": 2})
    searches = by_collection("search_seconds_count")
    assert searches["busy"] > 0 == searches["idle"]

    assert "\ntrellis_search_seconds_count " in fetch(f"{cluster.urls[0]}/metrics")
    used = re.findall(r"trellis_\w+", (FOLDER / "alerts.yml").read_text())
    absent = {"trellis_certificate_expiry_timestamp_seconds"}
    eventually(lambda: query("trellis_measured_recall_error"))
    assert {name for name in used if not query(name)} <= absent

    # Every server knows of the backup, whichever made it.
    eventually(lambda: len(query("trellis_last_backup_timestamp_seconds")) == 3)
    for one in query("trellis_last_backup_timestamp_seconds"):
        assert one["metric"]["collection"] == "busy"
        assert began <= int(one["value"][1]) <= time.time()

    def alerts():
        return {one["metric"]["alertname"] for one in query("ALERTS")}

    outage = {"TrellisServerDown", "TrellisDegraded", "TrellisPartitionUnavailable"}
    # These depend on how busy the host is.
    of_speed = {"TrellisSearchesSlow", "TrellisBusy"}
    eventually(lambda: alerts() <= of_speed)

    def post(verb, **body):
        url = f"{cluster.urls[0]}/v1/collections/busy/{verb}"
        return fetch(Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"}))

    # Callers' mistakes raise nothing. The last write shows when they have been scraped and judged.
    failing = {"TrellisSearchesIncomplete", "TrellisWritesNotSaved"}
    assert not post("search", id=999) and not post("search", vector=[0])
    post("upsert", points=[{"id": 1, "vector": [0]}])
    assert post("upsert", points=[{"id": 1, "vector": [0] * 8}])
    eventually(lambda: by_collection('writes_total{outcome="saved"} offset 3s').get("busy") == 31)
    assert not alerts() & failing

    for server in [1, 2]:
        cluster.signal(server, signal.SIGKILL)
    eventually(lambda: outage <= alerts())

    def are_failures_noticed():
        post("search", vector=[0] * 8)
        post("upsert", points=[{"id": 1, "vector": [0] * 8}])
        return failing | outage <= alerts()

    eventually(are_failures_noticed)

    # An empty server that waits to join is scraped, and must not make a total outage look over.
    cluster.signal(0, signal.SIGKILL)
    eventually(lambda: not is_listening(targets[0]))
    eventually(lambda: "TrellisUnreachable" in alerts())
    flags = ["--listen", targets[0], "--join", targets[1], "--memory=256MiB", "--threads=1"]
    empty = start(TRELLIS, "serve", "--data", tmp_path / "empty", *flags)
    eventually(lambda: query("min_over_time(up[4s]) == 1"))
    assert "TrellisUnreachable" in alerts()
    empty.kill()
    empty.wait()

    cluster.command("start")
    eventually(lambda: not alerts() & {*outage, "TrellisUnreachable"})


def test_alerts_compare_quantiles_only_with_the_bounds_of_buckets(cluster):
    bounds = re.findall(r'search_seconds_bucket.*le="(.*?)"', fetch(f"{cluster.urls[0]}/metrics"))
    limits = re.findall(r"histogram_quantile.* > (.*)", (FOLDER / "alerts.yml").read_text())
    assert limits and set(limits) <= set(bounds)


def test_a_filling_disk_and_an_old_backup_raise_alerts(tmp_path: Path) -> None:
    """A disk of 6,000 bytes loses one a minute, and there is no backup after the first."""

    def firing(hour: int, *names: str) -> dict[str, object]:
        samples = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in names]
        expr = 'count by (alertname) (ALERTS{alertname=~".*(Disk|Backup).*",alertstate="firing"})'
        return {"expr": expr, "eval_time": f"{hour}h", "exp_samples": samples}

    series = {
        "trellis_disk_free_bytes": "6000-1x6000",
        "trellis_disk_reserved_bytes": "300x6000",
        "trellis_last_backup_timestamp_seconds": "0x6000",
    }
    test = {
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [
            firing(30),
            firing(40, "TrellisBackupOld"),
            firing(80, "TrellisBackupOld", "TrellisDiskFilling"),
            firing(92, "TrellisBackupOld", "TrellisDiskFilling", "TrellisDiskNearlyFull"),
        ],
    }
    rules = {"rule_files": [str(FOLDER / "alerts.yml")], "tests": [test | {"interval": "1m"}]}
    (tmp_path / "test.json").write_text(json.dumps(rules))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.json"], check=True)
