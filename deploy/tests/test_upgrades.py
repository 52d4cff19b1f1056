"""Upgrades of the Helm chart, on a real API server and StatefulSet controller.

There is no kubelet, so the tests say which pods are ready. KUBERNETES_TOOLS is a folder with etcd,
Kubernetes's programs and Helm 4. The `helm` on the PATH is tested too.
"""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness import ROOT, TRELLIS, eventually

TOOLS = Path(os.environ.get("KUBERNETES_TOOLS", ""))
pytestmark = pytest.mark.skipif(not TOOLS.name, reason="KUBERNETES_TOOLS is not set")


class Kubernetes:
    def __init__(self, folder, helm):
        self.helm_program = helm
        self.env = os.environ | {"HOME": str(folder), "KUBECONFIG": str(folder / "config")}

    def run(self, *words):
        return subprocess.run(words, env=self.env, check=False, capture_output=True, text=True)

    def kubectl(self, *words):
        return self.run(TOOLS / "kubectl", *words)

    def get(self, name):
        return json.loads(self.kubectl("get", name, "-o", "json").stdout or "null")

    def helm(self, verb, *words):
        done = self.run(self.helm_program, verb, "db", ROOT / "deploy/helm/trellis", *words)
        assert done.returncode == 0, done.stderr
        eventually(lambda: self.status().get("observedGeneration") == self.generation())
        return done.stdout

    def upgrade(self, values):
        return self.helm("upgrade", "--reuse-values", "--set", values)

    def status(self):
        return self.get("statefulset/db")["status"]

    def generation(self):
        return self.get("statefulset/db")["metadata"]["generation"]

    def set_ready(self, *ready):
        for number, is_ready in enumerate(ready):
            conditions = [{"type": "Ready", "status": str(is_ready)}]
            status = json.dumps({"status": {"phase": "Running", "conditions": conditions}})
            words = ["patch", f"pod/db-{number}", "--subresource=status", "--type=merge", "-p"]
            eventually(lambda words=words, to=status: not self.kubectl(*words, to).returncode)
        eventually(lambda: self.status().get("readyReplicas") == sum(ready))

    def pods(self):
        return {pod["metadata"]["uid"] for pod in self.get("pods")["items"]}


@pytest.fixture(params=["helm", TOOLS / "helm"], ids=["helm-3", "helm-4"])
def kubernetes(request, tmp_path, start, addresses):
    """It has the release `db`, whose three pods are ready."""
    etcd, peers = (f"http://{address}" for address in addresses[:2])
    subprocess.check_call([TRELLIS, "certs", "--dir", tmp_path, "127.0.0.1"])
    cert, key = (tmp_path / f"127.0.0.1/{name}.pem" for name in ["cert", "key"])
    (tmp_path / "tokens").write_text("test,admin,1,system:masters\n")
    flags = f"--listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls={peers}"
    start(TOOLS / "etcd", "--unsafe-no-fsync", *flags.split(), cwd=tmp_path)
    flags = f"""--etcd-servers={etcd} --bind-address=127.0.0.1 --advertise-address=127.0.0.1
        --secure-port={addresses[2].split(":")[1]} --endpoint-reconciler-type=none
        --tls-cert-file={cert} --tls-private-key-file={key} --token-auth-file=tokens
        --service-account-key-file={cert} --service-account-signing-key-file={key}
        --service-account-issuer=test --service-cluster-ip-range=10.0.0.0/24
        --disable-admission-plugins=ServiceAccount"""
    start(TOOLS / "kube-apiserver", *flags.split(), cwd=tmp_path)
    kubernetes = Kubernetes(tmp_path, request.param)
    for words in [
        f"set-cluster c --server=https://{addresses[2]} --certificate-authority={tmp_path}/ca.pem",
        "set-credentials u --token=test",
        "set-context x --cluster=c --user=u",
        "use-context x",
    ]:
        kubernetes.kubectl("config", *words.split())
    eventually(lambda: kubernetes.get("namespace/default"))
    flags = "--kubeconfig=config --secure-port=0 --leader-elect=false"
    controllers = "--controllers=statefulset,garbagecollector"
    start(TOOLS / "kube-controller-manager", *flags.split(), controllers, cwd=tmp_path)
    kubernetes.helm("install", "--set", "image=trellis:1,insecure=true,zones=false")
    kubernetes.set_ready(True, True, True)
    return kubernetes


def test_a_recovery_or_an_upgrade_beside_a_dead_pod_stops_no_pod(kubernetes):
    pods = kubernetes.pods()
    for values in ["stopped=true", "stopped=false"]:
        kubernetes.upgrade(values)
        assert kubernetes.pods() == pods

    kubernetes.set_ready(False, True, True)
    assert "NO POD HAS BEEN RESTARTED" in kubernetes.upgrade("image=trellis:2")
    assert kubernetes.pods() == pods

    kubernetes.set_ready(True, True, True)
    assert "NO POD" not in kubernetes.upgrade("image=trellis:2")
    eventually(lambda: len(kubernetes.pods() - pods) == 1)


def test_a_release_without_claims_for_markers_can_be_upgraded(kubernetes: Kubernetes) -> None:
    assert not kubernetes.kubectl("delete", "statefulset/db", "--cascade=orphan").returncode
    kubernetes.upgrade("markerDisk=")
    kubernetes.upgrade("markerDisk=1Gi,image=trellis:2")
    servers = kubernetes.get("statefulset/db")["spec"]
    assert [claim["metadata"]["name"] for claim in servers["volumeClaimTemplates"]] == ["data"]
    assert servers["template"]["spec"]["containers"][0]["image"] == "trellis:2"


def test_the_guide_grows_the_disks_and_stops_no_pod(kubernetes):
    pods = kubernetes.pods()
    with pytest.raises(AssertionError, match="how to grow the disks"):
        kubernetes.upgrade("disk=200Gi")
    assert not kubernetes.kubectl("delete", "statefulset/db", "--cascade=orphan").returncode
    kubernetes.upgrade("disk=200Gi")
    eventually(lambda: kubernetes.status().get("readyReplicas") == 3)
    [claim, _marker] = kubernetes.get("statefulset/db")["spec"]["volumeClaimTemplates"]
    assert claim["spec"]["resources"]["requests"]["storage"] == "200Gi"
    assert kubernetes.pods() == pods
