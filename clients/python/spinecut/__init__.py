"""A client for Spinecut's HTTP API. Start with `Client`."""

from .answers import Cell, Node, Result, Row, Scalar, Table, Version
from .client import Client
from .errors import SpinecutError

__all__ = ["Cell", "Client", "Node", "Result", "Row", "Scalar", "SpinecutError", "Table", "Version"]
