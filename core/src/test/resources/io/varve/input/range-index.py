"""Writes range-index.parquet. pandas keeps its evenly spaced ids only in the file's metadata."""
import pandas

rows = pandas.DataFrame({"ts": [1800000000000] * 3}, index=pandas.RangeIndex(7, 10, name="user_id"))
rows.to_parquet("range-index.parquet")
