"""Writes the files of SharedPrefixesTest, in an encoding that DuckDB does not write."""
import pyarrow as pa
import pyarrow.parquet as pq

texts = ["x" * 100_000 + str(i) for i in range(300)]
columns = {
    "ts": list(range(300)),
    "dense": texts,
    "sparse": [text if i % 7 else None for i, text in enumerate(texts)],
    "listed": [[text, None] if i % 7 else [] for i, text in enumerate(texts)],
    "absent": pa.nulls(300, pa.string()),
}
table = pa.table(columns)
table = table.cast(table.schema.set(1, pa.field("dense", pa.string(), nullable=False)))
leaves = ["dense", "sparse", "listed.list.element", "absent"]
for version in (1, 2):
    pq.write_table(
        table,
        f"prefixes-v{version}.parquet",
        use_dictionary=False,
        column_encoding=dict.fromkeys(leaves, "DELTA_BYTE_ARRAY"),
        compression="zstd",
        data_page_version=f"{version}.0",
        write_statistics=False,
        store_schema=False,
    )
