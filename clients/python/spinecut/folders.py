"""What the folders of a table's files say about its rows."""

import os
import re
from collections.abc import Sequence
from pathlib import Path

from .errors import SpinecutError

_MARKER = re.compile(
    r"_SUCCESS|_(common_)?metadata|_(started|committed)_(vacuum)?\d+|\..+\.crc|.*_\$folder\$"
)
# Only as those tools spell them, since the user has named the files.
_STAGING = re.compile(
    r"(^|/)(_temporary/(\d+|_?attempt_[^/]*)|\.(spark|hive)-staging[^/]*|__magic(_job-[^/]*)?"
    r"|_(task_)?tmp\.(-ext-\d+|\d+_\d+|(base|delta)_[\d_]+))/"
)
_IN_PARTITIONS = r"([^/=]+=[^/]*/)*[^/]*"
# A kind of table, its log's folder, the files in that, and the paths of its data files.
_LOGS = (
    ("a Delta table", "_delta_log", ".*", rf".*\.parquet|{_IN_PARTITIONS}"),
    ("a Hudi table", ".hoodie", ".*", rf".*\.parquet|{_IN_PARTITIONS}"),
    (
        "an Iceberg table",
        "metadata",
        r"(v\d+|\d+-[\da-f-]{36})(\.gz)?\.metadata\.json(\.gz)?",
        rf"(data/.*|{_IN_PARTITIONS})\.parquet",
    ),
    ("the output of a Spark stream", "_spark_metadata", ".*", _IN_PARTITIONS),
)


def markers_among(files: Sequence[Path]) -> set[Path]:
    """Those that Spark, Hive or Hadoop has left beside its output, and that are none of the rows.

    A folder that all of the files lie in is meant, whatever its name.
    """
    paths = [Path(os.path.abspath(file)) for file in files]
    shared = len(os.path.commonprefix([path.parent.parts for path in paths]))
    return {
        file
        for file, path in zip(files, paths)
        if _MARKER.fullmatch(path.name) or _STAGING.search("/".join(path.parts[shared:]))
    }


def require_no_table_log(files: Sequence[Path]) -> None:
    """Refuses several data files of a table whose log says which of them count."""
    paths = [Path(os.path.abspath(file)) for file in files] if len(files) > 1 else []
    for table in {folder for path in paths for folder in path.parents}:
        for kind, log, entry, data in _LOGS:
            if _has_entry(table / log, entry) and any(
                re.fullmatch(data, path.relative_to(table).as_posix(), re.DOTALL)
                for path in paths
                if table in path.parents
            ):
                message = (
                    f"{table} is {kind}. Only its log says which files count, and the others have"
                    " deleted or doubled rows. Write its rows to plain Parquet files outside that"
                    " folder, and ingest those"
                )
                raise SpinecutError("UNKNOWN_FORMAT", message, False)


def _has_entry(folder: Path, pattern: str) -> bool:
    names = os.listdir(folder) if os.path.isdir(folder) and os.access(folder, os.R_OK) else []
    return any(re.fullmatch(pattern, name, re.DOTALL) for name in names)


def partitioned(name: str) -> str:
    """The whole path of a file below a folder such as year=2024, which holds a column; or ""."""
    path = os.path.abspath(name)
    return path if "=" in os.path.dirname(path) and os.path.isfile(path) else ""
