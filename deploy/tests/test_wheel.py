"""The wheel, installed outside the checkout."""

import os
import subprocess
import sys

import pytest
import tomllib

from harness import ROOT, TRELLIS, eventually, is_listening
from test_quick_start import as_script, blocks


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("wheel")
    pip, python = [sys.executable, "-m", "pip", "-q"], folder / "venv/bin/python"
    env = os.environ | {"TRELLIS": TRELLIS}
    subprocess.check_call([*pip, "wheel", "--no-deps", "-w", folder, ROOT], env=env)
    subprocess.check_call([sys.executable, "-m", "venv", "--without-pip", folder / "venv"])
    [wheel] = folder.glob("trellis_server-*-py3-none-*linux_*.whl")
    subprocess.check_call([*pip, "--python", python, "install", "--no-compile", wheel])
    return python.parent


@pytest.fixture
def python(programs, tmp_path):
    """Runs code with no `trellis` on the path."""
    env = {"PATH": "/none", "TMPDIR": tmp_path}
    return lambda code: subprocess.check_output(
        [programs / "python", "-c", code], cwd=tmp_path, env=env, text=True
    )


def test_it_runs_the_examples_of_the_readme_and_of_the_guide(programs, tmp_path):
    readme = [block for block in blocks("README.md") if "from model2vec" not in block]
    examples = "\n".join(readme + blocks("docs/installing.md")).splitlines()
    installs = ("pip install", "python3 -m venv")
    script = as_script(line for line in examples if not line.startswith(installs))
    env = {"PATH": f"{programs}:{os.defpath}"}
    try:
        printed = subprocess.check_output(["bash", "-c", script], cwd=tmp_path, env=env, text=True)
    finally:
        subprocess.run([TRELLIS, "cluster", "down", "--dir", tmp_path / "my-cluster"])
    assert "\n[1000000 " in printed and printed.endswith("[2 1]\n")


def test_a_local_cluster_keeps_its_data_and_has_one_owner(python):
    code = "import trellis; client = trellis.LocalClient('data', memory='512MiB')\n"
    python(code + "client.create('c', dim=1).upsert([7], [[1]])")
    again = "try: trellis.LocalClient('data')\nexcept trellis.TrellisError as error: print(error)\n"
    printed = python(code + again + "print(client.collection('c').get([7]).ids)")
    assert "is being served already" in printed and printed.endswith("[7]\n")


def test_a_local_cluster_leaves_nothing_when_its_program_dies(python, tmp_path):
    code = "import os, trellis; print(trellis.LocalClient(servers=3).url, flush=True); os._exit(0)"
    address = python(code).strip().removeprefix("https://")
    eventually(lambda: not is_listening(address) and not any(tmp_path.iterdir()))


def test_both_wheels_have_the_same_version_and_needs():
    files = [ROOT / folder / "pyproject.toml" for folder in [".", "clients/python"]]
    whole, client = (tomllib.loads(file.read_text())["project"] for file in files)
    assert all(whole[key] == client[key] for key in ["version", "requires-python", "dependencies"])
