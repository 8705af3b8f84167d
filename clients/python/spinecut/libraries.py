"""Finds pandas, NumPy and Arrow, which are optional and slow to import."""

import sys
from importlib import import_module
from typing import Any


def if_imported(name: str) -> Any:
    """The library, or None if the program doesn't use it, and so has none of its values.

    A module is in `sys.modules` from the start of its import. This waits for another thread's.
    """
    if name not in sys.modules:
        return None
    try:
        return import_module(name)
    except ImportError:
        return None
