"""Sources other than one file of XML or JSON, on a real cluster."""

import datetime as dt
import gzip
import io
import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

import pandas as pd

from spinecut import Client, SpinecutError

from .cluster import LAUNCHER, cluster
from .proxy import proxy_to
from .test_launcher import spinecut


class SourcesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)

    def test_several_tables_with_a_bad_line(self) -> None:
        first, second = self.folder / "é.csv", self.folder / "b.csv.gz"
        first.write_bytes(b"n,s\n1,a\n2\n")
        second.write_bytes(gzip.compress(b"s;n\r\nb;10\r\n"))
        with self.assertRaisesRegex(SpinecutError, "é.csv: Line 3.*--skip-bad-lines"):
            self.client.ingest("tables", [second, first])
        version = self.client.ingest("tables", [second, first], skip_bad_lines=True)
        self.assertEqual(version.skipped_lines.count, 1)
        self.assertEqual(version.skipped_lines.first, ((str(first), 3),))
        self.assertIn(version, self.client.documents())
        self.assertEqual(self.client.scalar("tables", "sum(/json/_/n)"), 11)

    def test_the_markers_of_a_spark_job_are_passed_over(self) -> None:
        pd.DataFrame({"n": [1, 2]}).to_parquet(self.folder / "part-0.parquet")
        pd.DataFrame({"n": [4]}).to_parquet(self.folder / "_late.parquet")
        (self.folder / "_SUCCESS").touch()
        (self.folder / ".part-0.parquet.crc").write_bytes(b"crc\0\0\0\2\0")
        files = [str(each) for each in sorted(self.folder.iterdir())]
        self.client.ingest("spark", files)
        spinecut("ingest", "spark", *files, "--append")
        self.assertEqual(self.client.scalar("spark", "sum(/json/_/n)"), 14)
        self.assertEqual(spinecut("eval", *files, "sum(/json/_/n)"), b"7\n")

    def test_a_binary_format_is_named(self) -> None:
        for source, advice in (
            (b"ORC\x11\0\0\n\x06", "is ORC.*convert it to Parquet"),
            (b"Obj\1\x04\x16avro.schema", "is Avro"),
            (b"PAR1\x15\x04", "give --format parquet"),
        ):
            with self.assertRaisesRegex(SpinecutError, f"UNKNOWN_FORMAT.*{advice}"):
                self.client.ingest("binary", source)
        self.client.ingest("binary", b"ORC\tn\na\t1\n", format="csv")

    def test_a_first_append_stores_a_version_unless_it_has_a_target(self) -> None:
        with self.assertRaisesRegex(SpinecutError, "without --append.*--if-version 0"):
            self.client.ingest("nightly", b"1", format="jsonl", append=True, under="/json")
        for line in b"1", b"2":
            self.client.ingest("nightly", line, format="jsonl", append=True)
        self.assertEqual(self.client.scalar("nightly", "sum(/json/_)"), 3)

    def test_the_launcher_gives_each_conversion_the_modules_that_it_needs(self) -> None:
        (self.folder / "t.CSV").write_text("n\n1\n")
        (self.folder / "t.jsonl").write_text("1\n")
        pd.DataFrame({"n": [1]}).to_parquet(self.folder / "t")
        access = {"SPINECUT_URL": ",".join(cluster().urls), "SPINECUT_TOKEN": cluster().token}
        for words in "t.CSV", "t --format parquet", "t.jsonl t.jsonl", "--skip-bad-lines t.jsonl":
            command = [str(LAUNCHER), "ingest", "launched", *words.split()]
            ended = subprocess.run(
                command, cwd=self.folder, env=os.environ | access, capture_output=True, text=True
            )
            self.assertEqual(ended.returncode, 0, ended.stderr)

    def test_a_table_takes_options_and_tells_its_types(self) -> None:
        table = b"Report\n7|1,5|?\n8|2,5|1\nend\n"
        version = self.client.ingest(
            "options",
            table,
            format="csv",
            header=False,
            skip=1,
            skip_last=1,
            delimiter="|",
            decimal=",",
            null="?",
            types={"column1": "string"},
        )
        expected = {"column1": "string", "column2": "number", "column3": "number"}
        self.assertEqual(version.columns, expected)
        self.assertEqual(self.client.scalar("options", "sum(//column2 | //column3)"), 5)
        with self.assertRaisesRegex(SpinecutError, "WRONG_FORMAT|for csv"):
            self.client.ingest("options", b"<r/>", skip=1)

    def test_a_root_drops_its_attributes_only_if_asked(self) -> None:
        self.client.ingest("days", b"<r day='1'/>")
        later = b"<r day='2'><a/></r>"
        with self.assertRaisesRegex(SpinecutError, "--drop-root-attributes"):
            self.client.ingest("days", later, append=True)
        self.client.ingest("days", later, append=True, drop_root_attributes=True)
        self.assertEqual(self.client.scalar("days", "count(/r[@day = 1]/a)"), 1)

    def test_a_file_object(self) -> None:
        self.client.ingest("objects", [io.BytesIO(b"<r><a/></r>"), b"<r><a/></r>"])
        self.assertEqual(self.client.scalar("objects", "count(/r/a)"), 2)
        self.assertRaises(TypeError, self.client.ingest, "objects", io.StringIO("<r/>"))

    def test_a_frame_keeps_its_values_and_a_named_index(self) -> None:
        columns = {"id": [2**60 + 1, 2], "x": [0.1, None], "zip": ["007", "12"]}
        self.client.ingest("frames", pd.DataFrame(columns).set_index("id"))
        out = io.BytesIO()
        self.client.export("frames", out)
        expected = b'{"id":1152921504606846977,"x":0.1,"zip":"007"}\n{"id":2,"x":null,"zip":"12"}\n'
        self.assertEqual(out.getvalue(), expected)

    def stored(self, column: object) -> list[object]:
        self.client.ingest("frames", pd.DataFrame({"x": column}))
        out = io.BytesIO()
        self.client.export("frames", out)
        return [json.loads(line)["x"] for line in out.getvalue().splitlines()]

    def test_the_ends_of_nanoseconds_are_times(self) -> None:
        """DuckDB writes its infinities with the same bytes."""
        ends = ["2262-04-11T23:47:16.854775807", "1677-09-21T00:12:43.145224193"]
        self.assertEqual(self.stored([pd.Timestamp.max, pd.Timestamp.min]), ends)

    def test_an_infinite_float_gives_the_right_answer_or_a_refusal(self) -> None:
        self.client.ingest("frames", pd.DataFrame({"x": [1.5, float("inf"), -float("inf")]}))
        for text in "sum(//x)", "min(//x)", "count(//x[. < 0])", "count(//x[number() < 0])":
            self.assertRaisesRegex(SpinecutError, "Infinity", self.client.scalar, "frames", text)
        ordered = "count(//x[number(replace(., 'Infinity', '1e999')) < 0])"
        self.assertEqual(self.client.scalar("frames", ordered), 1)

    def test_a_period_is_its_name_and_a_duration_its_seconds(self) -> None:
        months = pd.Series(["2021-03", None], dtype="period[M]")
        for column in months, months.astype(object), months.astype("category"):
            self.assertEqual(self.stored(column), ["2021-03", None])
        waits = pd.Series(pd.to_timedelta(["90s", None]))
        for kind in "timedelta64[s]", "timedelta64[ns]", "duration[ms][pyarrow]", "category":
            self.assertEqual(self.stored(waits.astype(kind)), [90, None], kind)
        self.assertEqual(self.stored([[dt.timedelta(milliseconds=5)]]), [[0.005]])

    def test_objects_keep_their_nanoseconds(self) -> None:
        at = pd.Timestamp("2021-03-01 12:00:00.000000001")
        for value in at, at.tz_localize("Europe/Paris"), pd.Timedelta(1001):
            (text,) = self.stored([value])
            self.assertEqual(self.stored(pd.Series([value, pd.NaT], dtype=object)), [text, None])
            self.assertEqual(self.stored([{"n": 1, "at": [value]}]), [{"n": 1, "at": [text]}])
        far = pd.Series([at, dt.datetime(9999, 1, 1)], dtype=object)
        self.assertRaisesRegex(TypeError, "'x'.*astype", self.stored, far)
        self.assertRegex(str(self.stored(far[1:])), "9999-01-01")

    def test_an_interval_is_its_name(self) -> None:
        bins = pd.cut(pd.Series([1, 7, 99]), [0, 5, 10])
        for column in bins, bins.astype(object):
            self.assertEqual(self.stored(column), ["(0, 5]", "(5, 10]", None])

    def test_a_column_that_arrow_refuses_is_named(self) -> None:
        for column in [1j], [object()], [2**70], pd.Categorical([1, "a"]), [{}]:
            self.assertRaisesRegex(TypeError, "'x'.*astype", self.stored, column)

    def test_a_frame_takes_a_number_of_thousands_of_digits(self) -> None:
        digits = "7" * 5000
        self.client.ingest("long", f'{{"n":{digits},"m":1}}'.encode(), format="jsonl")
        frame = self.client.frame("long", "/json/_")
        self.assertEqual((str(frame["n"][0]), frame["m"].dtype), (digits, "int64"))

    def test_values_that_parquet_would_change_are_refused(self) -> None:
        day, noon = dt.date(2021, 3, 1), dt.datetime(2021, 3, 1, 12)
        zoned = noon.replace(tzinfo=dt.timezone(dt.timedelta(hours=2)))
        for column in (
            ["a", b"b"],
            [day, noon],
            [day, 7],
            [noon, zoned],
            [zoned.timetz()],
            [{"at": [day]}, {"at": [noon]}],
        ):
            self.assertRaisesRegex(TypeError, "'x'", self.stored, pd.Series(column, dtype=object))
        kept = [{"n": 1, "s": "a"}, {"n": 2.5, "s": None}, None]
        self.assertEqual(self.stored(kept), kept)

    def test_a_folder_gives_its_column(self) -> None:
        file = self.folder / "year=2021" / "part.parquet"
        file.parent.mkdir()
        pd.DataFrame({"n": [4]}).to_parquet(file)
        self.client.ingest("parts", file)
        self.client.ingest("parts", [file], append=True)
        self.assertEqual(self.client.scalar("parts", "sum(/json/_[year = 2021]/n)"), 8)

    def test_a_folders_value_is_kept_whatever_its_characters_and_length(self) -> None:
        values = {"size": '27"', "user": "CORP\\ada", "a": "a" * 250, "b": "b" * 250}
        file = self.folder.joinpath(*(f"{name}={it}" for name, it in values.items()), "t.csv")
        file.parent.mkdir(parents=True)
        file.write_text("n,m\n1,2\n")
        self.client.ingest("folders", file)
        self.client.export("folders", out := io.BytesIO())
        self.assertEqual(json.loads(out.getvalue()), {"n": 1, "m": 2} | values)

    def test_a_failed_attempt_is_passed_over_and_a_delta_table_refused(self) -> None:
        files = [self.folder / name for name in ("a.csv", "b.csv", "_temporary/0/b.csv")]
        for file in files:
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text("n,m\n1,2\n")
        self.client.ingest("attempts", files)
        self.assertEqual(self.client.scalar("attempts", "sum(/json/_/n)"), 2)
        (self.folder / "_delta_log").mkdir()
        (self.folder / "_delta_log/0.json").touch()
        self.assertRaisesRegex(SpinecutError, "a Delta table", self.client.ingest, "delta", files)

    def test_named_files_count_unless_a_log_above_them_covers_them(self) -> None:
        names = ["_tmp.export/a.csv", "data/b.csv", "data/_SUCCESS", "us/a.parquet", "de/b.parquet"]
        names += ["metadata/b.csv.metadata.json", ".hoodie/hoodie.properties"]
        files = [self.folder / "trips" / name for name in names]
        for file in files:
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text("n,m\n1,2\n")
        self.client.ingest("named", files[:3])
        self.assertEqual(self.client.scalar("named", "sum(/json/_/n)"), 2)
        self.assertRaisesRegex(SpinecutError, "a Hudi table", self.client.ingest, "t", files[3:5])

    def test_options_are_not_sent_to_a_release_that_would_pass_over_them(self) -> None:
        error = {"code": "NO_SUCH_ROUTE", "message": "no such route", "retryable": False}
        with proxy_to(cluster().urls[0]) as proxy:
            proxy.false_replies.append((404, {"error": error}))
            with self.assertRaisesRegex(SpinecutError, "OLDER_NODES.*0.6.0"):
                older = Client([proxy.url], cluster().token)
                older.ingest("older", b"a,b\n", format="csv", header=False)
            self.assertEqual(len(proxy.paths), 1)

    def test_arrow_has_the_values_of_mixed_leaves(self) -> None:
        self.client.ingest("leaves", b'{"x":1}{"x":"a"}', format="jsonl")
        self.assertEqual(self.client.arrow("leaves", "//x").column(0).to_pylist(), ["1", '"a"'])

    def test_arrow_tells_objects_from_nodes(self) -> None:
        self.client.ingest("leaves", b'{"x":1}', format="jsonl")
        metadata = self.client.arrow("leaves", "/json/_").schema.field(0).metadata
        self.assertEqual(metadata, {b"spinecut.encoding": b"json", b"spinecut.type": b"json"})
