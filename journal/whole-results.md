# A result is whole before it is sent

## Problem

A report that silently lacks its last rows is a wrong answer. Clients make that easy: pydruid's parser yields
whatever complete objects it has seen, and doesn't look for the closing bracket. It also takes a string that ends in
`\\` for an open one, and drops rows.

## Options

Weighed by reasoning:

| option | drawback |
| --- | --- |
| Stream rows, and break the connection on a failure | The status is already 200, the error's text is lost, and the stale and partial headers must be known first. |
| Hold the result, and send it with its length | A result must fit in the router's memory. |

Grouped and ordered results are whole in the router anyway, so streaming would help only big row selects. We hold
the result, with a limit of 1,000,000 rows and 256 MiB. A backslash is written as `\u005c`.

JDBC reads a result in frames, so the router keeps it between requests. Avatica lets a server say that a result is
missing and then run the query again from an offset. A second run would see another snapshot, so we report a lost
result as a plain failure.

## Checked

- `bench/clients/check.py` relays only the first 20,000 bytes of a response to pydruid, which raises
  `IncompleteRead` with urllib3 2.5. It also reads back strings that end in a backslash.
- `JdbcTest` kills the router between two frames. The driver throws, and the connection's next query works.

Writing 60 rows of a time and two numbers takes 5.0 µs in UTC and 6.1 µs in New York (`SqlPathTiming`, best round,
busy machine). Jackson's generator was not measured against it.
