"""Makes the Parquet files with pyarrow, so that the import is tested on another library's output."""
import datetime as dt, decimal, pathlib, uuid
import pandas as pd, pyarrow as pa, pyarrow.parquet as pq

moment = dt.datetime(2024, 3, 2, 10, 20, 30, 456789)
columns = {
    "key": pa.array([uuid.UUID(int=n).bytes for n in (1, 2, 3)], pa.uuid()),
    "embedding": pa.array([[0.1, -2], [3, 4], [5, 6]], pa.list_(pa.float32(), 2)),
    "title": pa.array(["Bail \"à\" loyer", None, ""]).dictionary_encode(),
    "tags": pa.array([["a", "b"], None, []]),
    "pages": pa.array([-7, None, 1], pa.int16()),
    "hash": pa.array([2**64 - 1, None, 0], pa.uint64()),
    "score": pa.array([2.0, float("nan"), 0.1]),
    "price": pa.array([decimal.Decimal("-12.50"), None, decimal.Decimal("0.05")], pa.decimal128(9, 2)),
    "signed": pa.array([True, None, False]),
    "day": pa.array([moment.date(), None, dt.date(1969, 12, 31)]),
    "micros": pa.array([moment, None, None], pa.timestamp("us", "UTC")),
    "nanos": pa.array([moment, None, None], pa.timestamp("ns")),
    "nothing": pa.nulls(3),
    "nested": pa.array([{"a": 1}] * 3),
}
codecs = ["snappy", "zstd", "gzip", "lz4"]
compression = {name: codecs[place % 4] for place, name in enumerate(columns)}
pq.write_table(pa.table(columns), pathlib.Path(__file__).with_name("types.parquet"), row_group_size=2,
               compression=compression, store_schema=False, write_statistics=False, write_page_checksum=True)

# Files that an import must refuse, or take only with flags.
twins = pa.Table.from_arrays([pa.array([1]), pa.array(["x"]), pa.array(["y"]), pa.array([[0.5]])], ["id", "a", "a", "list"])
lossy = pa.table({
    "id": [1, 2],
    "late": pa.array([0, 253402300800000], pa.timestamp("ms")),
    "long": pa.array([None, decimal.Decimal("90071992547409.931")], pa.decimal128(20, 3)),
    "inf": [0.0, float("inf")],
})
for name, table in ("twins", twins), ("lossy", lossy):
    pq.write_table(table, pathlib.Path(__file__).with_name(f"{name}.parquet"), store_schema=False, write_statistics=False)

# Two times in one millisecond, in today's form and in Spark's older one.
close = pa.table({"at": pa.array([-2, -1], pa.timestamp("us")), "nanos": pa.array([1, 2], pa.timestamp("ns"))})
for name, is_old in ("close", False), ("close96", True):
    pq.write_table(close, pathlib.Path(__file__).with_name(f"{name}.parquet"), store_schema=False, write_statistics=False,
                   use_deprecated_int96_timestamps=is_old)

# Whole numbers as warehouses and pandas write them, a list beside a vector, and one hour in two units.
whole = pa.table({
    "id": pa.array([0, 2**53 + 1], pa.decimal128(38, 0)),
    "year": [2020.0, None],
    "docket": [12, 14],
    "embedding": pa.array([[1, 2], [3, 4]], pa.list_(pa.int8())),
    "sums": [[20000000.01], [0.5]],
})
hour = lambda unit: pa.table({"id": [1], "billed": pa.array([dt.timedelta(hours=1)], pa.duration(unit))})
for name, table in ("whole", whole), ("seconds", hour("s")), ("milliseconds", hour("ms")):
    pq.write_table(table, pathlib.Path(__file__).with_name(f"{name}.parquet"), write_statistics=False)

for name, frame in {
    "range_index": pd.DataFrame({"text": ["x", "y"]}, index=pd.RangeIndex(4101, 4105, 2, name="id")),
    "range_levels": pd.DataFrame({"id": [1, 2]}, index=pd.MultiIndex.from_arrays(
        [["a", "b"], pd.RangeIndex(10, 12), pd.RangeIndex(1, 5, 2)], names=["doc", "page", "line"])),
    "range_names": pd.DataFrame({"id": [1, 2], "page": [9, 8]}, index=pd.MultiIndex.from_arrays(
        [pd.RangeIndex(10, 12), pd.RangeIndex(1, 5, 2)], names=[0, "page"])),
    "periods": pd.DataFrame({"id": [1], "month": [pd.Period("2024-01")]}),
}.items():
    frame.to_parquet(pathlib.Path(__file__).with_name(f"{name}.parquet"))

nested = {
    "id": [1, 2],
    "source": [{"page": 4, "title": None, "inner": {"tags": ["a"]}}, None],
    "parties": [[{"name": "Ann"}, {"name": "Bo"}], None],
    "counts": pa.array([[("a", 1), ("b", 2)], None], pa.map_(pa.string(), pa.int64())),
    "box": [[[0.5, 1.0], []], None],
    "text": ['{"a": [1]}', None],
}
pq.write_table(pa.table(nested), pathlib.Path(__file__).with_name("nested.parquet"), store_schema=False)

named = {
    "id": [1, 2],
    "vector": [{"body": [0.5, 0.25], "title": [7.5, 8.5]}] * 2,
    "points": [[{"x": 0.5, "y": 1.5}]] * 2,
}
pq.write_table(pa.table(named), pathlib.Path(__file__).with_name("named.parquet"), store_schema=False)
amounts = pa.struct([("page", pa.decimal128(38, 0)), ("fee", pa.decimal128(30, 2))])
declared = {
    "id": [1, 2],
    "terms": [{"lease": 1.5, "rent": 0.5}, {"rent": 2.0}],
    "source": pa.array([{"page": 4, "fee": decimal.Decimal("-0.50")},
                        {"page": 12345678901234567, "fee": decimal.Decimal("0.00")}], amounts),
    "meta": [{"year": 2020}] * 2,
    "note": pa.array(['{"a": [1]}', None], pa.json_()),
}
pq.write_table(pa.table(declared), pathlib.Path(__file__).with_name("declared.parquet"), store_schema=False)
ns, ticks = pa.timestamp("ns"), 1_000_000_002
event = pa.struct([("count", pa.int64()), ("at", ns), ("all", pa.list_(ns)), ("by", pa.map_(pa.int64(), ns))])
events = pa.array([[{"count": ticks, "at": ticks, "all": [ticks], "by": [(7, ticks)]}]], pa.list_(event))
pq.write_table(pa.table({"id": [1], "events": events}), pathlib.Path(__file__).with_name("inner_times.parquet"),
               store_schema=False)
