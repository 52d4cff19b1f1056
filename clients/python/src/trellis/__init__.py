"""The Python client of Trellis.

with trellis.Client("http://127.0.0.1:7700") as client:
    photos = client.create("photos", dim=512, metric="cosine")
    photos.upsert(ids, vectors)
    nearest = photos.search(query, k=10).ids
"""

from .blocking import Client, Collection
from .client import AsyncClient, AsyncCollection
from .errors import PartialResult, TrellisError, UnknownOutcome, WriteError, WriteRefused
from .local_cluster import LocalClient
from .results import NO_ID, BatchHits, CollectionInfo, Hits, Points, Sparse, Trace

__all__ = [
    "NO_ID",
    "AsyncClient",
    "AsyncCollection",
    "BatchHits",
    "Client",
    "Collection",
    "CollectionInfo",
    "Hits",
    "LocalClient",
    "PartialResult",
    "Points",
    "Sparse",
    "Trace",
    "TrellisError",
    "UnknownOutcome",
    "WriteError",
    "WriteRefused",
]
