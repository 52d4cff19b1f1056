"""Runs the guides' `sh` and `python` blocks as they are written, in order, in one shell."""

import os
import re
import shlex
import subprocess
import warnings

import pytest

from harness import ROOT, TRELLIS, claim_ports

# The binary is built already. And ports are changed, since the reader may be using the guides' own.
PREAMBLE = "set -euo pipefail; cargo() { :; }; export TRELLIS_URL=http://127.0.0.1:7700"


def blocks(guide):
    found = re.findall(r"^```(sh|python)\n(.*?)^```", (ROOT / guide).read_text(), re.M | re.S)
    return [text if kind == "sh" else f"python <<'END'\n{text}END" for kind, text in found]


def as_script(blocks):
    base, script = claim_ports(10), "\n".join([PREAMBLE, *blocks])
    return re.sub(r"\b770(\d)\b", lambda port: str(base + int(port[1])), script)


@pytest.fixture
def follow(tmp_path):
    """Runs blocks in what looks like a clone, and returns what they print."""
    (tmp_path / "clients").symlink_to(ROOT / "clients")
    binaries = tmp_path / "target/release"
    binaries.mkdir(parents=True)
    (binaries / "trellis").symlink_to(TRELLIS)

    def follow(blocks):
        environment = os.environ | {"PATH": f"{binaries}:{os.environ['PATH']}"}
        # The guides install the client themselves.
        environment.pop("PYTHONPATH", None)
        environment["PIP_CONSTRAINT"] = str(ROOT / "tests/constraints.txt")
        command = ["bash", "-c", as_script(blocks)]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    yield follow
    subprocess.run([TRELLIS, "cluster", "down", "--dir", tmp_path / "my-cluster"])


def test_the_readme_and_the_python_guide_do_what_they_say(follow):
    *start, finish = blocks("README.md")
    [(at, model)] = [
        (at, model)
        for at, block in enumerate(start)
        for model in re.findall(r'from_pretrained\("(.*)"\)', block)
    ]
    start.insert(at, f"python {shlex.quote(str(ROOT / 'tests/stand_in_model.py'))} {model}")
    printed = follow([*start, *blocks("clients/python/README.md"), finish])
    for notice in re.findall(r"^The hub does not serve .*", printed, re.M):
        warnings.warn(notice, stacklevel=1)
    assert re.search(r"^\[ *42 .*\n\[1000000 ", printed, re.M | re.S), printed
    assert re.search(r"^\[\{.*Wool winter coat.*Knitted scarf.*\}\]$", printed, re.M), printed
    assert "CollectionInfo(name='words', dim=16" in printed
    assert '{"hits":[{"id":7,"distance":1.0}],"partial":false' in printed


def test_the_guide_to_filters_gets_the_reply_that_it_shows(follow):
    examples = blocks("docs/filters.md")
    [reply] = re.findall(r"^# (\{.*)", "\n".join(examples), re.M)
    assert reply in follow(examples)


def test_the_guide_to_backups_restores_its_point(follow):
    assert re.search(r"is restored .*\(points: 1\)", follow(blocks("docs/backups.md")))


def test_the_api_guide_gets_the_reply_that_it_shows(follow):
    examples = blocks("docs/api.md")
    plain, with_payload = re.findall(r"^# (\{.*)", "\n".join(examples), re.M)
    output = follow(examples)
    assert plain in output and with_payload in output
