"""Finds the clothes that look most like some that Trellis has never seen, and draws them.

    sudo apt-get install dataset-fashion-mnist
    pip install "./clients/python[examples]"
    python clients/python/examples/similar_images.py

It needs a running cluster. An image's 784 pixels are its vector.
"""

import argparse
import gzip
from pathlib import Path

import numpy as np
from PIL import Image, ImageOps

import trellis

DATA = Path("/usr/share/datasets/fashion-mnist")
SIDE = 28
QUERIES, NEIGHBOURS = 6, 12


def read_images(name):
    pixels = gzip.decompress((DATA / f"{name}-images-idx3-ubyte.gz").read_bytes())
    return np.frombuffer(pixels, np.uint8, offset=16).reshape(-1, SIDE * SIDE)


def draw(queries, neighbours):
    """A row for each query: itself in orange, and then its neighbours, nearest first."""
    cell = SIDE + 4
    sheet = Image.new("RGB", ((NEIGHBOURS + 1) * cell, len(queries) * cell), "white")
    for row, (query, found) in enumerate(zip(queries, neighbours, strict=True)):
        for column, pixels in enumerate([query, *found]):
            image = Image.fromarray(pixels.reshape(SIDE, SIDE))
            image = ImageOps.colorize(image, "white", "black" if column else "#c85a00")
            sheet.paste(image, (column * cell + 2, row * cell + 2))
    return ImageOps.scale(sheet, 2, Image.Resampling.NEAREST)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--images", type=int, default=20_000, help="how many of the 60,000 to load")
    parser.add_argument("--out", default="similar.png")
    args = parser.parse_args()
    if not DATA.is_dir():
        parser.error("first run: sudo apt-get install dataset-fashion-mnist")
    images, queries = read_images("train")[: args.images], read_images("t10k")[:QUERIES]

    with trellis.Client() as client:
        clothes = client.create("clothes", dim=SIDE * SIDE, datatype="f16")
        clothes.upsert(range(len(images)), images)
        hits = clothes.search_many(queries, k=NEIGHBOURS)

    sheet = draw(queries, images[hits.ids])
    sheet.save(args.out)
    print(f"Drew the {NEIGHBOURS} nearest of {len(images):,} images to each query in {args.out}")


if __name__ == "__main__":
    main()
