"""The Helm chart. Its output is checked against Kubernetes's schemas, and
its container's command and variables are run as processes."""

import json
import os
import re
import shutil
import ssl
import subprocess
from contextlib import closing, suppress
from http.client import HTTPSConnection

import kubernetes_validate
import pytest
import yaml

import trellis
from harness import ROOT, TRELLIS, eventually, fetch

CHART = ROOT / "deploy/helm/trellis"
DATA = "/var/lib/trellis/data"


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
        "secret=keys,certificates=pods",
        "secret=keys,certificates=pods,backups=/backups,backupsClaim=nfs,flags={--moved}",
        "secret=keys,certificates=pods,stopped=true",
        "insecure=true,zones=false,oneServerPerNode=false,servers=40,storageClass=ssd,"
        "backups=s3://lake/a,env[0].name=A,env[0].value=b,envFrom[0].secretRef.name=aws",
    ],
)
def test_its_resources_are_valid(values):
    resources = render(values)
    assert {each["kind"] for each in resources} == {"PodDisruptionBudget", "Service", "StatefulSet"}
    for resource in resources:
        kubernetes_validate.validate(resource, "1.35", strict=True)


def test_the_marker_has_a_volume_that_outlasts_the_pod_and_is_not_the_datas() -> None:
    [servers] = (each["spec"] for each in render("insecure=true") if each["kind"] == "StatefulSet")
    [container] = servers["template"]["spec"]["containers"]
    [folder] = (each["value"] for each in container["env"] if each["name"] == "TRELLIS_MARKER_DIR")
    [volume] = (each["name"] for each in container["volumeMounts"] if each["mountPath"] == folder)
    claims = [claim["metadata"]["name"] for claim in servers["volumeClaimTemplates"]]
    assert claims == ["data", volume]


def test_unsafe_values_are_refused():
    assert "either `secret`" in helm("image=a").stderr
    assert "at least 3" in helm("image=a,secret=b,servers=2").stderr
    assert "`zones`" in helm("image=a,secret=b", "1.34.0").stderr
    assert "`certificates`" in helm("image=a,secret=b").stderr
    assert "`backupsClaim`" in helm("image=a,insecure=true,backups=/var/lib/trellis/b").stderr


class Pods:
    """Runs the chart's containers as processes, each with its mounts under a folder of its own."""

    def __init__(self, folder, start, addresses):
        self.folder, self.start, self.addresses, self.running = folder, start, addresses, {}
        for volume in ["pods", "nfs"]:
            (folder / volume).mkdir()
        for number in range(len(addresses) + 1):
            subprocess.check_call([TRELLIS, "certs", "--dir", folder, "127.0.0.1"])
            parts = [(folder / f"127.0.0.1/{name}.pem").read_text() for name in ["cert", "key"]]
            (folder / f"pods/db-{number}").write_text("".join(parts))
        secret = (folder / "127.0.0.1").rename(folder / "keys")
        key = subprocess.check_output([TRELLIS, "key", "read-write", "--file", secret / "keys"])
        self.url, self.ca = f"https://{addresses[0]}", secret / "ca.pem"
        self.key = key.decode().strip()

    def path(self, number, path):
        return self.folder / f"{number}{path}"

    def stop(self, number):
        if process := self.running.pop(number, None):
            process.terminate()
            process.wait()

    def restart(self, numbers, values="servers=3"):
        resources = render(f"secret=keys,certificates=pods,cores=1,memoryGiB=0.5,{values}")
        [servers] = (each for each in resources if each["kind"] == "StatefulSet")
        for number in numbers:
            self.stop(number)
            self.running[number] = self._run(number, servers["spec"]["template"]["spec"])

    def _run(self, number, spec):
        [container] = spec["containers"]
        volumes = {volume["name"]: volume for volume in spec["volumes"]}

        def local(text):
            text = text.replace("$(POD)", f"db-{number}")
            peer = r"db-(\d)\.db-peers\.shop\.svc:7700"
            text = re.sub(peer, lambda found: self.addresses[int(found[1])], text)
            return re.sub(r"/(etc|run|var/\w+|mnt)/trellis", rf"{self.folder}/{number}\g<0>", text)

        for mount in container["volumeMounts"]:
            at, volume = self.path(number, mount["mountPath"]), volumes.get(mount["name"], {})
            source = volume.get("secret") or volume.get("persistentVolumeClaim")
            (at.parent if source else at).mkdir(parents=True, exist_ok=True)
            if source and not at.exists():
                part = local(mount.get("subPathExpr", ""))
                at.symlink_to(self.folder.joinpath(*source.values(), part))
        env = {each["name"]: local(each.get("value", str(number))) for each in container["env"]}
        env |= {"PATH": f"{TRELLIS.parent}:{os.defpath}", "TRELLIS_LISTEN": self.addresses[number]}
        self.container = container
        return self.start(*map(local, container["command"] + container["args"]), env=env)

    def found(self, values="servers=3"):
        self.path(0, "/run/trellis/init").touch()
        self.restart([0], values)
        self.await_passing("readinessProbe")

    def passing(self, probe):
        path = self.container[probe]["httpGet"]["path"]
        return [reply for at in self.addresses if (reply := fetch(f"http://{at}{path}"))]

    def await_passing(self, probe):
        eventually(lambda: len(self.passing(probe)) == len(self.running))

    def install(self, count, values):
        self.restart(range(count), values)
        self.await_passing("startupProbe")
        self.found(values)

    def command(self, *words):
        access = ["--url", self.url, "--ca", self.ca, "--api-key", self.key]
        return subprocess.check_output([TRELLIS, *words, *access])

    def servers(self):
        return json.loads(self.command("status", "--json"))["servers"]

    def client(self):
        return trellis.Client(self.url, api_key=self.key, ca=self.ca)


@pytest.fixture
def pods(tmp_path, start, addresses):
    return Pods(tmp_path, start, addresses)


def test_its_servers_found_one_cluster_and_never_another(pods):
    def clusters():
        return {json.loads(reply)["cluster"] for reply in pods.passing("livenessProbe")}

    pods.restart(range(3))
    pods.await_passing("startupProbe")
    pods.await_passing("livenessProbe")
    assert not pods.passing("readinessProbe")
    pods.found()
    assert len(clusters()) == 1

    pods.stop(0)
    shutil.rmtree(pods.path(0, DATA))
    pods.restart([0])
    pods.await_passing("readinessProbe")
    assert len(clusters()) == 1
    assert sorted(server["zone"] for server in pods.servers()) == ["0", "1", "2"]


def test_a_drained_pod_has_no_key_that_is_still_trusted(pods):
    def is_trusted(identity):
        context = ssl.create_default_context(cafile=pods.ca)
        context.load_cert_chain(identity)
        with closing(HTTPSConnection(pods.addresses[0], context=context)) as connection:
            connection.request("GET", "/v1/collections")
            return connection.getresponse().status != 401

    def keys_of(number):
        files = [*pods.path(number, "/etc").iterdir(), *pods.path(number, "/etc/trellis").iterdir()]
        return [file for file in files if file.is_file() and "PRIVATE KEY" in file.read_text()]

    for name in ["cert", "key"]:
        (pods.folder / f"keys/{name}.pem").unlink()
    pods.install(4, "servers=4")
    [own], [other] = keys_of(3), keys_of(2)
    assert is_trusted(own)
    [last] = (server for server in pods.servers() if server["zone"] == "3")
    pods.command("drain", str(last["id"]))

    def is_refused():
        # The revocation also ends any connection that is open.
        with suppress(OSError):
            return not is_trusted(own)

    eventually(is_refused)
    assert is_trusted(other)


def test_its_values_allow_a_revival_and_a_backup_to_a_directory(pods):
    pods.install(3, "servers=3")
    with pods.client() as client:
        client.create("c", dim=1).upsert([1], [[1]])
    pods.command("check", "--collection", "c")
    pods.restart(range(3), "stopped=true")
    assert not {"startupProbe", "livenessProbe"} & set(pods.container)
    for number in [1, 2]:
        shutil.rmtree(pods.path(number, DATA))
    pods.restart(range(3), "backups=/mnt/trellis,backupsClaim=nfs")
    pods.await_passing("livenessProbe")
    pods.command("revive")
    pods.await_passing("readinessProbe")
    with pods.client() as client:
        assert client.collection("c").count() == 1
    pods.command("backup", "create", "--collection", "c")
    assert list((pods.folder / "nfs/c").glob("*.json"))
