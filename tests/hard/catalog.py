"""Finds a case by its name: one of cases.py or unseen.py, or `drawn-` and any number."""

import re
import zlib

import numpy as np

from . import drawn, later_cases  # noqa: F401 (importing it registers its cases)
from .cases import CASES
from .unseen import UNSEEN


def exists(name):
    return name in CASES or name in UNSEEN or bool(re.fullmatch(r"drawn-\d+", name))


def make(name):
    """The random seed comes from the name, so a case has the same data in every run."""
    assert exists(name), name
    rng = np.random.default_rng([1, zlib.crc32(name.encode())])
    return (CASES | UNSEEN).get(name, drawn.case)(rng)
