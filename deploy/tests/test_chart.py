"""The Helm chart. No Kubernetes runs here: its output is checked against Kubernetes's schemas, and
its container's command and variables are run as processes."""

import json
import os
import re
import shutil
import subprocess

import kubernetes_validate
import pytest
import yaml

from harness import ROOT, TRELLIS, eventually, fetch

CHART = ROOT / "deploy/helm/trellis"


def helm(values, version="1.35.0"):
    command = ["helm", "template", "db", CHART, "--kube-version", version, "--set", values]
    return subprocess.run([*command, "--namespace", "shop"], capture_output=True, text=True)


def render(values, version="1.35.0"):
    done = helm(f"image=trellis:1,{values}", version)
    assert done.returncode == 0, done.stderr
    return list(yaml.safe_load_all(done.stdout))


@pytest.mark.parametrize(
    "values",
    [
        "secret=keys",
        "insecure=true,zones=false,oneServerPerNode=false,servers=40,storageClass=ssd,"
        "backups=s3://lake/a,env[0].name=A,env[0].value=b,envFrom[0].secretRef.name=aws",
    ],
)
def test_its_resources_are_valid(values):
    resources = render(values)
    assert {each["kind"] for each in resources} == {"PodDisruptionBudget", "Service", "StatefulSet"}
    for resource in resources:
        kubernetes_validate.validate(resource, "1.35", strict=True)


def test_unsafe_values_are_refused():
    assert "either `secret`" in helm("image=a").stderr
    assert "at least 3" in helm("image=a,secret=b,servers=2").stderr
    assert "`zones`" in helm("image=a,secret=b", "1.34.0").stderr


def test_its_servers_found_one_cluster_and_never_another(tmp_path, start, addresses):
    resources = render("secret=keys,cores=1,memoryGiB=0.5")
    [servers] = (each for each in resources if each["kind"] == "StatefulSet")
    [container] = servers["spec"]["template"]["spec"]["containers"]
    subprocess.check_call([TRELLIS, "certs", "--dir", tmp_path, "127.0.0.1"])
    secret = tmp_path / "127.0.0.1"
    key = subprocess.check_output([TRELLIS, "key", "read-only", "--file", secret / "keys"]).strip()

    def pod(number):
        def local(text):
            text = text.replace("$(POD)", f"db-{number}").replace("/etc/trellis", str(secret))
            text = re.sub(
                r"db-(\d)\.db-peers\.shop\.svc:7700", lambda m: addresses[int(m[1])], text
            )
            return re.sub("/(run|var/lib)/trellis", str(tmp_path / str(number)), text)

        (tmp_path / str(number)).mkdir(exist_ok=True)
        env = {each["name"]: local(each.get("value", str(number))) for each in container["env"]}
        env |= {"PATH": f"{TRELLIS.parent}:{os.defpath}", "TRELLIS_LISTEN": addresses[number]}
        return start(*map(local, container["command"]), env=env)

    def passing(probe):
        path = container[probe]["httpGet"]["path"]
        return [reply for address in addresses[:3] if (reply := fetch(f"http://{address}{path}"))]

    pods = [pod(number) for number in range(3)]
    eventually(lambda: len(passing("startupProbe")) == len(passing("livenessProbe")) == 3)
    assert not passing("readinessProbe")

    for act in [(tmp_path / "0/init").touch, lambda: shutil.rmtree(tmp_path / "0/data")]:
        pods[0].terminate()
        pods[0].wait()
        act()
        pods[0] = pod(0)
        eventually(lambda: len(passing("readinessProbe")) == 3)
        assert len({json.loads(reply)["cluster"] for reply in passing("livenessProbe")}) == 1

    access = ["--url", f"https://{addresses[0]}", "--ca", secret / "ca.pem", "--api-key", key]
    status = json.loads(subprocess.check_output([TRELLIS, "status", "--json", *access]))
    assert sorted(server["zone"] for server in status["servers"]) == ["0", "1", "2"]
