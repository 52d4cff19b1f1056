"""Go and Java generate from the protos with no further flags."""

import subprocess

from harness import ROOT


def test_go_and_java_generate_from_the_protos_as_they_are(tmp_path):
    folder = ROOT / "crates/api/proto"
    outputs = [f"--{language}_out={tmp_path}" for language in ["go", "java"]]
    command = ["protoc", "--fatal_warnings", "-I", folder, *outputs, *folder.glob("*.proto")]
    subprocess.check_call(command)
    assert "\npackage trellisv1\n" in (tmp_path / "trellisv1/trellis.pb.go").read_text()
    assert (tmp_path / "trellis/v1/SearchRequest.java").exists()
