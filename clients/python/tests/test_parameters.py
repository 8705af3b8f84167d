"""Values of pandas, NumPy and Arrow as parameters."""

import importlib
import json
import unittest
from decimal import Decimal
from fractions import Fraction

import pandas as pd
import pyarrow as pa

from spinecut.parameters import to_json


class ParametersTest(unittest.TestCase):
    def test_columns_keep_their_values_and_order(self) -> None:
        series = pd.Series([3, 1, 2])
        keys = dict.fromkeys([3, 1, 2]).keys()
        for column in series, series.to_numpy(), pa.chunked_array([[3], [1, 2]]), keys:
            self.assertEqual(to_json(column), "[3,1,2]")

    def test_a_short_float_is_sent_as_it_prints(self) -> None:
        series = pd.Series([0.1], dtype="float32")
        self.assertEqual(to_json([series, series.to_numpy(), series[0]]), "[[0.1],[0.1],0.1]")
        for column in series.convert_dtypes(), pa.array(series), pd.Index(series):
            self.assertEqual(to_json(column), "[0.1]")
        self.assertEqual(to_json(pd.Series([123456792], dtype="float32")), "[123456792]")

    def test_a_short_float_that_pandas_has_widened_is_refused(self) -> None:
        series = pd.Series([0.1], dtype="float32")
        one = series.astype("float32[pyarrow]")[0]
        for value in one, series.tolist(), set(series), series.astype(object), {"a": one}:
            self.assertRaisesRegex(ValueError, r"Decimal\('0.1'\)", to_json, value)
        for meant in Decimal(repr(one)), pd.Series([one])[0], pa.scalar(one):
            self.assertEqual(to_json(meant), "0.10000000149011612")
        plain = [0.1, 1 / 3, 0.375, 1048576.125, 2.0**40, 1e300, 5e-324]
        self.assertEqual(json.loads(to_json(plain)), plain)
        self.assertEqual(to_json(pd.Series([one])), "[0.10000000149011612]")

    def test_a_widened_float_of_few_digits_goes_as_it_is(self) -> None:
        """It is the very float that a typed 1234567.875 is, and that has to be sent."""
        column = pd.Series([1234567.9], dtype="float32")
        self.assertEqual(to_json(column.tolist()), "[1234567.875]")
        self.assertEqual(to_json(column), "[1234567.9]")

    def test_a_missing_value_is_refused_with_the_remedy(self) -> None:
        for kind in "Int64", "Float32", "float64", "string", "boolean":
            column = pd.Series([1, None], dtype="Int64").astype(kind)
            self.assertRaisesRegex(ValueError, "dropna", to_json, column)

    def test_a_column_of_string_views_is_sent(self) -> None:
        column = pd.Series(["a"], dtype=pd.ArrowDtype(pa.string_view()))
        self.assertEqual(to_json(column), '["a"]')

    def test_a_large_short_float_gains_no_digits(self) -> None:
        series = pd.Series([1e20, -3e10], dtype="float32")
        self.assertEqual(
            json.loads(to_json(series), parse_float=Decimal), [10**20, -3 * 10**10]
        )

    def test_a_whole_float16_is_sent_exactly(self) -> None:
        series = pd.Series([4112, 65504, 0.1], dtype="float16")
        self.assertEqual(to_json(series), "[4112,65504,0.1]")

    def test_a_scalar_of_arrow_is_sent_as_its_column_is(self) -> None:
        for kind in "float16", "float32", "float64":
            column = pa.array(pd.Series([0.2, None], dtype=kind))
            self.assertEqual(to_json(list(column)), "[0.2,null]")
        column = pa.array([0.2, None], pa.float32())
        self.assertEqual(to_json(list(column.dictionary_encode())), "[0.2,null]")
        lists = pa.array([[0.1, 0.2], None], pa.list_(pa.float32()))
        self.assertEqual(to_json(list(lists)), "[[0.1,0.2],null]")

    def test_a_masked_value_is_never_sent(self) -> None:
        masked = importlib.import_module("numpy.ma")
        for kind in "float16", "float32", "float64":
            column = masked.array([0.5, 2.5], mask=[False, True], dtype=kind)
            self.assertEqual(to_json(column), "[0.5,null]")

    def test_a_null_in_a_dictionary_column_does_not_become_another_row(self) -> None:
        column = pa.chunked_array([pa.array([0.1, None, 0.3], pa.float32()).dictionary_encode()])
        self.assertEqual(to_json(column[:1]), "[0.1]")
        self.assertRaises(ValueError, to_json, column)

    def test_a_dictionary_column_of_any_type_is_sent_as_the_plain_one(self) -> None:
        def forms(values: object) -> list[object]:
            array = pa.DictionaryArray.from_arrays(pa.array([1, None, 0]), values)
            chunked = pa.chunked_array([array[:1], array[1:]])
            return [array, chunked, pd.Series(pd.arrays.ArrowExtensionArray(chunked))]

        for plain, expected in (
            (pa.array(["a", "b"], pa.string_view()), '["b",null,"a"]'),
            (pa.array([Decimal("0.10"), Decimal("2.25")]), "[2.25,null,0.10]"),
            (pa.array([1, 2**60 + 1]), f"[{2**60 + 1},null,1]"),
        ):
            for column in forms(plain):
                self.assertEqual(to_json(column), expected)
        for column in forms(pa.array([1, 2], pa.timestamp("ns"))):
            self.assertRaisesRegex(TypeError, "a time", to_json, column)

    def test_a_fraction_is_sent_exactly_or_not_at_all(self) -> None:
        self.assertEqual(Decimal(to_json(Fraction(-3, 8))), Decimal("-0.375"))
        self.assertEqual(to_json(Fraction(12)), "12")
        self.assertRaisesRegex(ValueError, "1/3", to_json, Fraction(1, 3))

    def test_what_would_become_something_else_is_refused(self) -> None:
        times = pd.to_datetime(["2024-01-01"]).to_numpy()
        for value in pd.DataFrame({"id": [1]}), times, times[0], times - times, list(times):
            with self.assertRaises(TypeError):
                to_json(value)
        self.assertRaises(TypeError, to_json, pa.scalar((1, 2, 3), pa.month_day_nano_interval()))
