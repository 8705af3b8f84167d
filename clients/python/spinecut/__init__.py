"""A client for Spinecut's HTTP API. Start with `Client`."""

from .admin import Administration
from .answers import Cell, Node, Result, Row, Scalar, SkippedLines, Table, Update, Version
from .backups import BackupTarget
from .client import Client
from .errors import HintWarning, SpinecutError

__all__ = [
    "Administration",
    "BackupTarget",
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
    "Update",
    "Version",
]
