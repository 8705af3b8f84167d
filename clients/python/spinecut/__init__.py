"""A client for Spinecut's HTTP API. Start with `Client`."""

from .answers import Cell, Node, Result, Row, Scalar, SkippedLines, Table, Version
from .client import Client
from .errors import HintWarning, SpinecutError

__all__ = [
    "Cell",
    "Client",
    "HintWarning",
    "Node",
    "Result",
    "Row",
    "Scalar",
    "SkippedLines",
    "SpinecutError",
    "Table",
    "Version",
]
