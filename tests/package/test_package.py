"""The wheel installs and runs a cluster, and what the image's build needs is in place.

FRESHET_TEST_PROGRAM names the build to pack. The Python that runs this needs turbopuffer's SDK.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ["FRESHET_TEST_PROGRAM"]


def run(*command):
    done = subprocess.run(command, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout.strip()


@pytest.fixture(scope="module")
def wheel(tmp_path_factory):
    return Path(run(ROOT / "scripts/build-wheel", "--program", PROGRAM, "--out", tmp_path_factory.mktemp("dist")))


def test_pip_installs_a_program_that_answers_and_removes_it_again(wheel, tmp_path):
    run(sys.executable, "-m", "venv", tmp_path)
    pip = [tmp_path / "bin/pip", "--disable-pip-version-check"]
    installed = tmp_path / "bin/freshet"
    run(*pip, "install", "--no-index", wheel)
    assert run(installed, "--version") == run(PROGRAM, "--version")

    # `tests/clients/run` starts `freshet dev`, and names its nodes in FRESHET_URLS.
    example = 'IFS=, read -r first second _ <<<"$FRESHET_URLS"; exec "$@" "$first" "$second"'
    command = ["bash", "-c", example, "bash", sys.executable, ROOT / "examples/contract.py"]
    assert "ninety days" in run(ROOT / "tests/clients/run", installed, "--", *command)

    run(*pip, "uninstall", "--yes", "freshet-db")
    assert not installed.exists()


def test_a_program_that_needs_an_unusual_library_is_not_packed(tmp_path):
    source, program = tmp_path / "source.c", tmp_path / "program"
    source.write_text('int puts(const char *); int main() { puts("freshet 1.0.0"); }')
    run("cc", source, "-shared", "-fPIC", "-o", tmp_path / "libunusual.so")
    run("cc", source, "-o", program, f"-L{tmp_path}", f"-Wl,-rpath,{tmp_path},--no-as-needed", "-lunusual")
    command = [ROOT / "scripts/build-wheel", "--program", program, "--out", tmp_path]
    done = subprocess.run(command, text=True, capture_output=True)
    assert done.returncode != 0 and "libunusual.so" in done.stderr


def test_the_training_for_a_profile_guided_build_runs():
    run(ROOT / "scripts/build-profile-guided", "--rehearse", PROGRAM)


def test_docker_is_given_all_that_the_images_build_needs(tmp_path):
    everything, *exceptions = (ROOT / ".dockerignore").read_text().split()
    assert everything == "*"
    for name in (exception.removeprefix("!") for exception in exceptions):
        (shutil.copytree if (ROOT / name).is_dir() else shutil.copy)(ROOT / name, tmp_path / name)
    run("cargo", "tree", "--locked", "--manifest-path", tmp_path / "Cargo.toml", "-p", "freshet")
    [script] = re.findall(r"scripts/[\w-]+", (ROOT / "Dockerfile").read_text())
    assert (tmp_path / script).exists()
