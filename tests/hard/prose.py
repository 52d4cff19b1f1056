"""Real text embeddings at two sizes, to show how the cost of a search grows with the collection.

The rows are distinct windows of the English prose in the folders that $TRELLIS_TEXTS lists, which
by default hold the system's and Rust's documentation. The model needs PyPI's model2vec.
"""

import gzip
import html
import os
import re
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

import numpy as np

from .cases import Case, case
from .sources import CACHE

MODEL = "minishlab/potion-base-8M"
FOLDERS = os.environ.get("TRELLIS_TEXTS", "/usr/share:~/.rustup:~/.cargo").split(":")
WINDOW_WORDS = 14
QUERIES = 2000
WORD = re.compile(r"[A-Za-z][a-z]+|[A-Z]{2,}")
MARKUP = re.compile(r"<[^>]*>|\\f[A-Z]")
PROSE = re.compile(r"[a-z]{2,} [a-z]+,? [a-z]+,? [a-z]{2,}")


def prose_lines(path: Path) -> list[str]:
    try:
        with (gzip.open if path.suffix == ".gz" else open)(path, "rb") as file:
            raw = file.read()
    except (OSError, EOFError):
        return []
    lines = [] if b"\0" in raw[:2000] else raw.decode(errors="ignore").split("\n")
    lines = [MARKUP.sub(" ", line) for line in lines if len(line) < 3000 and PROSE.search(line)]
    return [" ".join(WORD.findall(html.unescape(line))).lower() for line in lines]


def windows() -> list[str]:
    """No two overlap, and a line that several files have is used once. They are shuffled."""
    path = CACHE / "prose.txt"
    if not path.exists():
        files = sorted(file for name in FOLDERS for file in Path(name).expanduser().rglob("*"))
        seen: set[str] = set()
        found: dict[str, None] = {}
        with Pool() as pool:
            for lines in pool.imap(prose_lines, filter(Path.is_file, files), 64):
                words = " ".join(line for line in dict.fromkeys(lines) if line not in seen).split()
                seen.update(lines)
                starts = range(0, len(words) - WINDOW_WORDS // 2, WINDOW_WORDS)
                found |= dict.fromkeys(" ".join(words[at : at + WINDOW_WORDS]) for at in starts)
        texts = list(found)
        np.random.default_rng(0).shuffle(texts)
        CACHE.mkdir(parents=True, exist_ok=True)
        path.write_text("\n".join(texts))
    return path.read_text().split("\n")


def prose(divisor: int) -> Case:
    """The first part of the windows. Every size has the same queries."""
    from model2vec import StaticModel

    model, texts = StaticModel.from_pretrained(MODEL), windows()
    held, others, texts = texts[:QUERIES], texts[QUERIES : 2 * QUERIES], texts[2 * QUERIES :]
    counts = Counter(word for text in texts[:200_000] for word in text.split() if len(word) > 2)
    kinds = {
        "like": held,
        "phrase": [" ".join(text.split()[2 : 4 + nth % 3]) for nth, text in enumerate(others)],
        "word": [word for word, _ in counts.most_common(100 + 10 * QUERIES)[100::10]],
    }

    def embed(texts: list[str]) -> np.ndarray:
        rows = model.encode(texts)
        return rows[np.linalg.norm(rows, axis=1) > 0.5]

    queries = {kind: embed(own) for kind, own in kinds.items()}
    return Case(embed(texts[: len(texts) // divisor]), queries, "cosine", "f16")


@case
def prose_tenth(_: np.random.Generator) -> Case:
    return prose(10)


@case
def prose_whole(_: np.random.Generator) -> Case:
    return prose(1)
