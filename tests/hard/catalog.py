"""Finds a case by its name: one that a file here lists, or a drawn one like `composed-07`."""

import re
import zlib

import numpy as np

from . import (
    blind,
    cases,
    costly,
    drawn,
    fifth_set,
    fourth_set,
    magnitudes,
    prose,
    second_set,
    sixth_set,
    third_set,
    unseen,
)
from .cases import CASES


def names_in(*modules):
    files = [module.__name__ for module in modules]
    return [name for name, make in CASES.items() if make.__module__ in files]


SETS = {
    "first": names_in(cases),
    "second": names_in(second_set),
    "third": names_in(third_set),
    "fourth": names_in(fourth_set),
    "fifth": names_in(fifth_set),
    "sixth": names_in(sixth_set),
    "magnitudes": names_in(magnitudes),
    "unseen": names_in(unseen),
    "costly": names_in(costly),
    "blind": names_in(blind),
    "prose": names_in(prose),
}
UNFITTED = SETS["unseen"] + SETS["costly"] + SETS["magnitudes"] + SETS["blind"] + SETS["prose"]
FITTED = [name for name in CASES if name not in UNFITTED]


def exists(name):
    return name in CASES or re.sub(r"-\d+$", "", name, count=1) in drawn.FAMILIES.keys() - {name}


def make(name):
    """The random seed comes from the name, so a case has the same data in every run."""
    assert exists(name), name
    rng = np.random.default_rng([1, zlib.crc32(name.encode())])
    return (CASES.get(name) or drawn.FAMILIES[name.split("-")[0]])(rng)
