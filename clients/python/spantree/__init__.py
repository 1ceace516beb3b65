"""Client for spantree, a service for the exact minimum spanning forest of a changing graph."""

from ._batching import BatchReader, BatchWriter, PendingResult
from ._client import Client
from ._errors import SpantreeError, WriteError
from ._link_stream import LinkStream
from ._model import (
    Delete,
    InTree,
    InTreeQuery,
    Link,
    LinkDetails,
    Path,
    PathMax,
    PathMaxQuery,
    Put,
    Reprice,
    RepricedLink,
    Site,
    Source,
    Tolerance,
    Total,
    TotalQuery,
    Tree,
    TreeChange,
    TreeSummary,
    WhatIf,
    WriteResult,
)
from ._source_writer import SourceWriter

__all__ = [
    "BatchReader",
    "BatchWriter",
    "Client",
    "Delete",
    "InTree",
    "InTreeQuery",
    "Link",
    "LinkDetails",
    "LinkStream",
    "Path",
    "PathMax",
    "PathMaxQuery",
    "PendingResult",
    "Put",
    "Reprice",
    "RepricedLink",
    "Site",
    "Source",
    "SourceWriter",
    "SpantreeError",
    "Tolerance",
    "Total",
    "TotalQuery",
    "Tree",
    "TreeChange",
    "TreeSummary",
    "WhatIf",
    "WriteError",
    "WriteResult",
]
