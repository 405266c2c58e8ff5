"""Writes random Parquet files with pyarrow, DuckDB, Polars and fastparquet, for ParquetWritersTest.

    python writers.py FOLDER SEED COUNT

Each Parquet file in the folder, also one that another program put there, gets a twin in NDJSON
with what pyarrow or else DuckDB reads from it. A column's first letter gives its type in the table.
"""
import datetime, decimal, gzip, json, pathlib, random, sys

import duckdb, fastparquet, pandas, polars
import pyarrow as pa
import pyarrow.parquet as pq

EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc)


def table(rng, rows, nested):
    def column(kind, draw):
        nulls = rng.choice([0, 0, 0.02, 0.5, 0.98, 1])
        if rng.random() < 0.5:
            pool = [draw() for _ in range(min(rows, 1 << rng.randrange(18)))]
            draw = lambda: rng.choice(pool)
        values, repeats = [], rng.choice([1, 1, 3, 40])
        while len(values) < rows:
            values += [None if rng.random() < nulls else draw()] * rng.randint(1, repeats)
        return pa.array(values[:rows], kind)

    def integers(most):
        bits = rng.randint(0, most)
        return lambda: rng.getrandbits(bits) - (1 << bits >> 1)

    def maybe(value):
        return None if rng.random() < 0.2 else value

    def some(draw):
        return [maybe(draw()) for _ in range(rng.choice([0, 1, 2, 9]))]

    number, small, cents = integers(64), integers(20), integers(50)
    word = lambda: rng.choice(["", "é", "a/b/c/", "x" * 70]) + str(small())
    columns = {
        "ts": pa.array(range(rows), pa.int64()),
        "l_64": column(pa.int64(), number),
        "l_32": column(pa.int32(), integers(32)),
        "l_u32": column(pa.uint32(), lambda: rng.getrandbits(32)),
        "l_8": column(pa.int8(), integers(8)),
        "d_64": column(pa.float64(), lambda: rng.uniform(-1e9, 1e9)),
        "d_32": column(pa.float32(), lambda: rng.randrange(-4000, 4000) / 4),
        "b_flag": column(pa.bool_(), lambda: rng.random() < 0.5),
        "s_word": column(pa.string(), word),
        "t_time": column(pa.timestamp(rng.choice(["ms", "us", "ns"]), "UTC"),
                         lambda: EPOCH + datetime.timedelta(milliseconds=rng.getrandbits(41))),
    }
    if nested:
        point = pa.struct([("n", pa.int64()), ("tags", pa.list_(pa.string()))])
        columns |= {
            "s_price": column(pa.decimal128(rng.choice([18, 30]), 2), lambda: decimal.Decimal(cents()).scaleb(-2)),
            "j_list": column(pa.list_(pa.int64()), lambda: some(number)),
            "j_deep": column(pa.list_(point), lambda: some(lambda: {"n": maybe(small()), "tags": maybe(some(word))})),
            "j_map": column(pa.map_(pa.string(), pa.bool_()), lambda: [(f"k{i}", v) for i, v in enumerate(some(lambda: small() > 0))]),
        }
    return pa.table(columns)


def by_pyarrow(rng, rows, path):
    data = table(rng, rows, True)
    integer = ["PLAIN", "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"]
    text = ["PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"]
    choices = {"l_64": integer, "l_32": integer, "l_u32": integer, "d_64": integer[::2], "d_32": integer[::2],
               "b_flag": ["PLAIN", "RLE"], "s_word": text, "s_price": text[:2] + integer[2:],
               "j_list.list.element": integer, "j_deep.list.element.tags.list.element": text}
    words = rng.random() < 0.5
    pq.write_table(
        data, path, use_dictionary=words,
        column_encoding=None if words else {name: rng.choice(each) for name, each in choices.items()},
        compression=rng.choice(["none", "snappy", "gzip", "zstd", "lz4"]),
        data_page_version=rng.choice(["1.0", "2.0"]), data_page_size=rng.choice([1, 100, 5000, 1 << 20]),
        write_batch_size=rng.choice([1, 7, 1024]), dictionary_pagesize_limit=rng.choice([200, 1 << 20]),
        row_group_size=rng.choice([rows // 3 + 1, rows]), write_page_checksum=rng.random() < 0.5,
        write_page_index=rng.random() < 0.5, use_deprecated_int96_timestamps=rng.random() < 0.2)


def by_duckdb(rng, rows, path):
    data = table(rng, rows, True)
    codec = rng.choice(["uncompressed", "snappy", "gzip", "zstd", "lz4"])
    duckdb.sql(f"COPY data TO '{path}' (COMPRESSION {codec}, PARQUET_VERSION {rng.choice(['V1', 'V2'])},"
               f" ROW_GROUP_SIZE {rng.choice([2048, 122880])}, DICTIONARY_SIZE_LIMIT {rng.choice([0, 100, 100000])})")


def by_polars(rng, rows, path):
    polars.from_arrow(table(rng, rows, True).drop_columns("j_map")).write_parquet(
        path, compression=rng.choice(["uncompressed", "snappy", "gzip", "zstd", "lz4"]),
        data_page_size=rng.choice([64, 5000, 1 << 20]), row_group_size=rng.choice([rows // 3 + 1, rows]))


def by_fastparquet(rng, rows, path):
    masked = {pa.int64(): pandas.Int64Dtype(), pa.int32(): pandas.Int32Dtype(), pa.uint32(): pandas.UInt32Dtype(),
              pa.int8(): pandas.Int8Dtype(), pa.bool_(): pandas.BooleanDtype()}
    frame = table(rng, rows, False).to_pandas(types_mapper=masked.get)
    frame["s_word"] = frame["s_word"].astype(object)
    words = rng.choice([1, 100, 300, 40000])  # Indexes of 8, 16 and 32 bits.
    codes = [rng.randrange(-1, words) for _ in range(rows)]
    frame["l_category"] = pandas.Categorical.from_codes(codes, range(5, 5 + words))
    fastparquet.writer.DATAPAGE_VERSION = rng.choice([1, 2])
    fastparquet.writer.MAX_PAGE_SIZE = rng.choice([2000, 1 << 20])
    fastparquet.write(str(path), frame, object_encoding="utf8", row_group_offsets=rng.choice([rows // 3 + 1, rows]),
                      compression=rng.choice([None, "SNAPPY", "GZIP", "ZSTD", "LZ4", "LZ4_RAW"]))


def spell(value):
    if isinstance(value, datetime.datetime):
        return (value.replace(tzinfo=value.tzinfo or datetime.timezone.utc) - EPOCH) // datetime.timedelta(milliseconds=1)
    return value.decode() if isinstance(value, bytes) else format(value, "f")


folder, seed, count = pathlib.Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
for case in range(seed, seed + count):
    rng = random.Random(case)
    writer = [by_pyarrow, by_pyarrow, by_duckdb, by_polars, by_fastparquet][case % 5]
    rows = rng.choice([1, 2, 8, 9, 33, 129, 257, rng.randint(1, 3000), 70000 if case % 7 == 0 else 1000])
    writer(rng, rows, folder / f"{writer.__name__[3:]}-{case}.parquet")
for path in sorted(folder.glob("*.parquet")):
    twin = path.with_suffix(".ndjson.gz")
    if not twin.exists():
        try:
            read = pq.read_table(path).to_pylist(maps_as_pydicts="strict")
        except (OSError, pa.ArrowException) as refusal:
            print(f"pyarrow refuses {path.name}, so DuckDB reads it: {refusal}")
            try:
                read = duckdb.read_parquet(str(path)).to_arrow_table().to_pylist(maps_as_pydicts="strict")
            except duckdb.Error as also:
                print(f"DuckDB refuses it too: {also}")
                continue
        twin.write_bytes(gzip.compress("".join(json.dumps(row, default=spell) + "\n" for row in read).encode(), 1))
