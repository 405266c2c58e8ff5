"""Uses a running Varve as psycopg, asyncpg, SQLAlchemy and pandas do, and compares them with HTTP.

usage: python postgres.py ROUTER_PORT

See bench/README.md for its environment. It replaces the table postgres_check, on loopback.
"""

import asyncio
import json
import sys
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import asyncpg
import pandas
import psycopg
import requests
import sqlalchemy

TABLE = "postgres_check"
START = datetime(2027, 1, 5, tzinfo=timezone.utc)
WORDS = ["plain", "ends in \\", "it's", "café 😀", None]
ROWS = [
    (START + timedelta(milliseconds=60_001 * i), i, WORDS[i % 5], Decimal(i * 37 - 500).scaleb(-2), i / 7, i % 2 == 0)
    for i in range(2_000)
]
ALL = f"SELECT * FROM {TABLE} ORDER BY id"


def load(uri):
    with psycopg.connect(uri, autocommit=True) as connection:
        connection.execute(f"DROP TABLE IF EXISTS {TABLE}")
        columns = "__time TIMESTAMP, id BIGINT, word TEXT, price DECIMAL(12, 2), value DOUBLE, ok BOOLEAN"
        connection.execute(f"CREATE TABLE {TABLE} ({columns})")
        marks = ", ".join(["(%s, %s, %s, %s, %s, %s)"] * len(ROWS))
        inserted = connection.execute(f"INSERT INTO {TABLE} VALUES {marks}", [cell for row in ROWS for cell in row])
        assert inserted.rowcount == len(ROWS)


def check_http(port):
    answer = requests.post(f"http://127.0.0.1:{port}/v1/sql", json={"query": ALL, "resultFormat": "array"})
    rows = json.loads(answer.text, parse_float=Decimal)
    assert [(datetime.fromisoformat(t), i, w, p, float(v), ok) for t, i, w, p, v, ok in rows] == ROWS


def check_psycopg(uri):
    with psycopg.connect(uri) as connection:
        for binary in (False, True):
            assert connection.cursor(binary=binary).execute(ALL).fetchall() == ROWS
            with connection.cursor("named", binary=binary) as cursor:
                assert list(cursor.execute(f"SELECT * FROM {TABLE} WHERE id >= %s ORDER BY id", [0])) == ROWS
        # From the sixth run on, it is prepared. Each time is a microsecond past a row's.
        for row in ROWS[:10]:
            where = "__time < %s AND price <= %s AND (word = ANY(%s) OR word IS NULL) AND id <> ALL(%s)"
            values = [row[0] + timedelta(microseconds=1), row[3], WORDS[:4], [-1, 2**40]]
            assert connection.execute(f"SELECT count(*) FROM {TABLE} WHERE {where}", values).fetchone() == (row[1] + 1,)
        try:
            with connection.transaction():
                connection.execute("SELECT nope")
        except psycopg.ProgrammingError:
            pass
        with connection.pipeline():
            answers = [connection.execute(f"SELECT word FROM {TABLE} WHERE id = %s", [i]) for i in range(50)]
        assert [answer.fetchone()[0] for answer in answers] == WORDS * 10
        connection.rollback()


def check_sqlalchemy(uri):
    engine = sqlalchemy.create_engine(uri)
    assert TABLE in sqlalchemy.inspect(engine).get_table_names()
    frame = pandas.read_sql_table(TABLE, engine, coerce_float=False).sort_values("id")
    assert list(frame["__time"]) == [row[0] for row in ROWS]
    assert list(frame["value"]) == [row[4] for row in ROWS]
    table = sqlalchemy.Table(TABLE, sqlalchemy.MetaData(), autoload_with=engine)
    query = sqlalchemy.select(sqlalchemy.func.sum(table.c.price), sqlalchemy.func.count()).where(
        table.c["__time"] >= START, table.c.word.in_(WORDS[1:3]), table.c.value >= 0
    )
    chosen = [row[3] for row in ROWS if row[2] in WORDS[1:3]]
    with engine.connect() as connection:
        assert tuple(connection.execute(query.limit(5)).one()) == (sum(chosen), len(chosen))


async def check_asyncpg(uri):
    connection = await asyncpg.connect(uri)
    sql = f"SELECT * FROM {TABLE} WHERE __time >= $1 AND price > $2 AND id <> ALL($3) ORDER BY id LIMIT $4"
    assert [tuple(row) for row in await connection.fetch(sql, START, Decimal(-9), [-1], len(ROWS))] == ROWS
    async with connection.transaction():
        assert [tuple(row) async for row in connection.cursor(ALL)] == ROWS
    await connection.close()


def main(port):
    address = f"://me@127.0.0.1:{port + 2}/varve"
    load("postgresql" + address)
    check_http(port)
    check_psycopg("postgresql" + address)
    for driver in ("psycopg", "psycopg2"):
        check_sqlalchemy(f"postgresql+{driver}" + address)
    asyncio.run(check_asyncpg("postgresql" + address))
    print("psycopg, SQLAlchemy, pandas and asyncpg work")


if __name__ == "__main__":
    main(int(sys.argv[1]))
