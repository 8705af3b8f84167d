"""What the folders of a table's files say about its rows."""

import os
import re
from collections.abc import Sequence
from pathlib import Path

from .errors import SpinecutError

_MARKER = re.compile(
    r"_SUCCESS|_(common_)?metadata|_(started|committed)_(vacuum)?\d+|\..+\.crc|.*_\$folder\$"
)
_STAGING = re.compile(r"_temporary|\.(spark|hive)-staging.*|__magic.*|_tmp\..*")
_LOGS = {
    "_delta_log/*": "a Delta table",
    ".hoodie/*": "a Hudi table",
    "metadata/*.metadata.json*": "an Iceberg table",
    "_spark_metadata/*": "the output of a Spark stream",
}


def is_marker(path: Path) -> bool:
    """Whether Spark, Hive or Hadoop has left it beside its output, and it is none of the rows."""
    return bool(_MARKER.fullmatch(path.name)) or any(map(_STAGING.fullmatch, path.parent.parts))


def require_no_table_log(files: Sequence[Path]) -> None:
    """Refuses several data files of a table whose log says which of them count."""
    for folder in {_above_partitions(file) for file in files} if len(files) > 1 else ():
        for pattern, kind in _LOGS.items():
            table = folder.parent if "Iceberg" in kind and folder.name == "data" else folder
            if any(table.glob(pattern)):
                message = (
                    f"{table} is {kind}. Only its log says which files count, and the others have"
                    " deleted or doubled rows. Write its rows to a folder of plain Parquet files,"
                    " and ingest that"
                )
                raise SpinecutError("UNKNOWN_FORMAT", message, False)


def _above_partitions(file: Path) -> Path:
    return next(each for each in Path(os.path.abspath(file)).parents if "=" not in each.name)


def partitioned(name: str) -> str:
    """The whole path of a file below a folder such as year=2024, which holds a column; or ""."""
    path = os.path.abspath(name)
    return path if "=" in os.path.dirname(path) and os.path.isfile(path) else ""
