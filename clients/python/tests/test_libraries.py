"""The client beside another thread's import of pandas, NumPy or Arrow."""

import importlib
import sys
import tempfile
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from spinecut.parameters import to_json
from spinecut.source import _open

_LIBRARIES = ("pandas", "numpy", "pyarrow")

# Stops halfway through its import, and then takes on the real library's names, or fails.
_SLOW_LIBRARY = """
import gate
gate.reached.set()
gate.opened.wait()
if gate.fails:
    raise ImportError("broken")
globals().update({k: v for k, v in vars(gate.real).items() if not k.startswith("__")})
"""


class LibrariesTest(unittest.TestCase):
    def beside_import(self, name: str, call: Callable[[], object], fails: bool = False) -> object:
        gate = SimpleNamespace(
            reached=threading.Event(),
            opened=threading.Event(),
            real=importlib.import_module(name),
            fails=fails,
        )
        with (
            tempfile.TemporaryDirectory() as folder,
            mock.patch.object(sys, "path", [folder, *sys.path]),
            mock.patch.dict(sys.modules, gate=gate),
            ThreadPoolExecutor(2) as threads,
        ):
            Path(folder, name + ".py").write_text(_SLOW_LIBRARY)
            del sys.modules[name]
            threads.submit(importlib.import_module, name)
            try:
                self.assertTrue(gate.reached.wait(60))
                result = threads.submit(call)
                wait([result], timeout=0.2)
            finally:
                gate.opened.set()
            return result.result()

    def test_parameters_beside_an_import(self) -> None:
        column = importlib.import_module("numpy").array([0.1], "float32")
        for name in _LIBRARIES:
            with self.subTest(name):
                written = self.beside_import(name, lambda: to_json({"a": column}))
                self.assertEqual(written, '{"a":[0.1]}')

    def test_parameters_beside_an_import_that_fails(self) -> None:
        for name in _LIBRARIES:
            with self.subTest(name):
                self.assertEqual(self.beside_import(name, lambda: to_json([1]), fails=True), "[1]")

    def test_parameters_where_a_library_is_blocked(self) -> None:
        with mock.patch.dict(sys.modules, dict.fromkeys(_LIBRARIES)):
            self.assertEqual(to_json([1]), "[1]")

    def test_a_source_beside_an_import(self) -> None:
        with ExitStack() as cleanup, self.assertRaisesRegex(TypeError, "a source is a path"):
            self.beside_import("pandas", lambda: _open(1, cleanup))
