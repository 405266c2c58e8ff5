"""Uses a running Varve as pydruid, SQLAlchemy and Superset do, and checks their answers.

usage: python check.py ROUTER_PORT SUPERSET_PORT [--stay]

Run it with the Python of an environment that has Superset (see bench/README.md). It makes a table
and a throw-away Superset of its own, both on loopback. With --stay, Superset runs on until Ctrl-C,
so that the chart can be looked at.
"""

import contextlib
import json
import os
import secrets
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import requests
import sqlalchemy
from pydruid.db import connect

TABLE = "client_check"
HOUR = 3_600_000
START = 1_799_107_200_000  # 2027-01-05T00:00:00Z
WORDS = ["plain", "ends in \\", 'quote " and } brace', "café 😀"]
ROWS = [
    {"ts": START + i * HOUR // 50, "word": WORDS[i % 4], "spend": i % 97 + i // 10, "ok": i % 2 == 0}
    for i in range(48 * 50)
]
HOURLY_SPEND = [sum(row["spend"] for row in ROWS[h * 50 : h * 50 + 50]) for h in range(48)]


def load(port):
    url = f"http://127.0.0.1:{port}/v1/tables/{TABLE}"
    types = {"word": "string", "spend": "long", "ok": "boolean"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    requests.put(url, json={"time": {"field": "ts", "format": "millis"}, "columns": columns}).raise_for_status()
    requests.post(
        url + "/append?producer=check&seq=0",
        data="\n".join(map(json.dumps, ROWS)),
        headers={"Content-Type": "application/x-ndjson"},
    ).raise_for_status()


def check_pydruid(port):
    cursor = connect("127.0.0.1", port).cursor()
    cursor.execute(f"SELECT word, spend, ok FROM {TABLE} ORDER BY __time")
    assert [tuple(row) for row in cursor] == [(r["word"], r["spend"], r["ok"]) for r in ROWS]
    cursor.execute(f"SELECT COUNT(*) AS n FROM {TABLE} WHERE word = %(word)s", {"word": WORDS[1]})
    assert cursor.fetchone().n == len(ROWS) / 4
    assert "Column nope not found" in failure_of(lambda: cursor.execute(f"SELECT nope FROM {TABLE}"))


def check_cut_off(port):
    """pydruid's parser accepts half an array, so the HTTP framing has to give the cut away."""
    with socket.create_server(("127.0.0.1", 0)) as relay:
        threading.Thread(target=relay_the_start, args=(relay, port)).start()
        cursor = connect("127.0.0.1", relay.getsockname()[1]).cursor()
        assert "IncompleteRead" in failure_of(lambda: cursor.execute(f"SELECT * FROM {TABLE}").fetchall())


def relay_the_start(relay, port):
    with relay.accept()[0] as client, socket.create_connection(("127.0.0.1", port)) as router:
        request = b""
        while not request.endswith(b"}"):
            request += client.recv(65536)
        router.sendall(request)
        client.sendall(router.recv(20_000, socket.MSG_WAITALL))


def failure_of(action):
    try:
        action()
    except Exception as failure:
        return repr(failure)
    raise AssertionError("it did not fail")


def check_sqlalchemy(uri):
    engine = sqlalchemy.create_engine(uri)
    inspector = sqlalchemy.inspect(engine)
    assert "druid" in inspector.get_schema_names()
    assert TABLE in inspector.get_table_names("druid") and inspector.has_table(TABLE)
    types = [str(column["type"]) for column in inspector.get_columns(TABLE, "druid")]
    assert types == ["TIMESTAMP", "VARCHAR", "BIGINT", "BOOLEAN"], types
    table = sqlalchemy.Table(TABLE, sqlalchemy.MetaData(), autoload_with=engine)
    total = sqlalchemy.select(sqlalchemy.func.sum(table.c.spend)).where(table.c.spend >= 0)
    assert engine.execute(total).scalar() == sum(HOURLY_SPEND)


@contextlib.contextmanager
def superset(port):
    """Yields a function that calls the REST API of a fresh Superset."""
    program = Path(sys.executable).with_name("superset")
    password = secrets.token_hex(8)
    with tempfile.TemporaryDirectory() as home, open(f"{home}/log", "w") as log:
        config = Path(home, "config.py")
        config.write_text(f"SECRET_KEY = '{secrets.token_hex()}'\nWTF_CSRF_ENABLED = False\nTALISMAN_ENABLED = False\n")
        env = dict(os.environ, SUPERSET_HOME=home, SUPERSET_CONFIG_PATH=str(config), FLASK_APP="superset")
        admin = f"--username admin --password {password} --firstname A --lastname B --email a@example.com"
        for command in ("db upgrade", "fab create-admin " + admin, "init"):
            subprocess.run([program, *command.split()], env=env, stdout=log, stderr=log, check=True)
        server = subprocess.Popen([program, "run", "-h", "127.0.0.1", "-p", str(port)], env=env, stdout=log, stderr=log)
        try:
            yield log_in(f"http://127.0.0.1:{port}", password)
        finally:
            server.terminate()
            server.wait()


def log_in(url, password):
    session = requests.Session()
    for _ in range(120):
        with contextlib.suppress(requests.ConnectionError):
            session.post(url + "/login/", data={"username": "admin", "password": password})
            break
        time.sleep(1)
    print(f"Superset is at {url}: log in as admin with {password}", flush=True)

    def call(verb, path, body=None):
        response = session.request(verb, f"{url}/api/v1/{path}", json=body)
        assert response.ok, f"{path}: {response.text}"
        return response.json()

    return call


def series(api, dataset, grain, **more):
    axis = {"columnType": "BASE_AXIS", "expressionType": "SQL", "sqlExpression": "__time", "label": "__time", "timeGrain": grain}
    query = {
        "columns": [axis, *more.get("series_columns", [])],
        "metrics": [{"expressionType": "SQL", "sqlExpression": "SUM(spend)", "label": "total"}],
        "filters": [{"col": "__time", "op": "TEMPORAL_RANGE", "val": "2027-01-05 : 2027-01-07"}],
        "row_limit": 10_000,
        **more,
    }
    result = api("POST", "chart/data", {"datasource": {"id": dataset, "type": "table"}, "queries": [query]})
    return sorted(result["result"][0]["data"], key=lambda point: point["__time"])


def check_superset(api, uri, schema):
    api("POST", "database/test_connection/", {"sqlalchemy_uri": uri})
    database = api("POST", "database/", {"database_name": schema, "sqlalchemy_uri": uri})["id"]
    listed = api("GET", f"database/{database}/tables/?q=(schema_name:{schema})")["result"]
    assert TABLE in [table["value"] for table in listed]
    api("GET", f"database/{database}/table_metadata/?name={TABLE}&schema={schema}")
    dataset = api("POST", "dataset/", {"database": database, "schema": schema, "table_name": TABLE})["id"]
    api("PUT", f"dataset/{dataset}/refresh")
    synced = api("GET", f"dataset/{dataset}")["result"]
    assert [column["column_name"] for column in synced["columns"] if column["is_dttm"]] == ["__time"]

    hourly = series(api, dataset, "PT1H")
    assert [(p["__time"], p["total"]) for p in hourly] == [(START + h * HOUR, s) for h, s in enumerate(HOURLY_SPEND)]
    for grain, _ in synced["time_grain_sqla"]:
        assert sum(point["total"] for point in series(api, dataset, grain)) == sum(HOURLY_SPEND), grain
    top_words = series(api, dataset, "P1D", series_columns=["word"], series_limit=2)
    assert len({point["word"] for point in top_words}) == 2

    sql = f"SELECT __time, spend FROM {TABLE} WHERE spend >= 0"
    virtual = api("POST", "dataset/", {"database": database, "schema": schema, "table_name": f"virtual_{schema}", "sql": sql})["id"]
    assert series(api, virtual, "PT1H") == hourly
    lab = api("POST", "sqllab/execute/", {"database_id": database, "sql": f"SELECT COUNT(*) AS n FROM {TABLE}"})
    assert lab["data"] == [{"n": len(ROWS)}]
    return dataset


def save_chart(api, dataset):
    metric = {"expressionType": "SQL", "sqlExpression": "SUM(spend)", "label": "spend"}
    form = {"viz_type": "echarts_timeseries_line", "x_axis": "__time", "time_grain_sqla": "PT1H", "metrics": [metric], "groupby": ["word"]}
    chart = {"slice_name": "Spend by hour", "datasource_id": dataset, "datasource_type": "table", "viz_type": form["viz_type"]}
    print("The chart is at /explore/?slice_id=%d" % api("POST", "chart/", {**chart, "params": json.dumps(form)})["id"])


def main(router_port, superset_port, stay):
    uri = f"druid://127.0.0.1:{router_port}/druid/v2/sql/"
    load(router_port)
    check_pydruid(router_port)
    check_cut_off(router_port)
    check_sqlalchemy(uri)
    print("pydruid and SQLAlchemy work", flush=True)
    with superset(superset_port) as api:
        # On SQLite, Superset keeps only one dataset of a name.
        api("DELETE", "dataset/%d" % check_superset(api, uri, "druid"))
        save_chart(api, check_superset(api, f"postgresql://me@127.0.0.1:{router_port + 2}/varve", "public"))
        print("Superset works over both protocols", flush=True)
        if stay:
            threading.Event().wait()


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), "--stay" in sys.argv)
