#!/usr/bin/env python3
"""Records what this machine and its nodes do, as lines of JSON, for report.py.

    record.py FILE DIR              until it is stopped, on each machine of a cluster
    record.py FILE DIR COMMAND...   while COMMAND runs. Its lines of output mark the phases.

It watches the processes that keep their data under DIR. It needs Linux,
and VARVE_TOKEN if the cluster has credentials.
"""
import gzip
import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

GAP_SECONDS = float(os.environ.get("VARVE_RECORD_SECONDS", 2))
TICKS = os.sysconf("SC_CLK_TCK")
NODE = "io.varve.cli.node.NodeMain"
DEFAULT_PORTS = {"router": 8400, "meta": 8404, "store": 8408, "worker": 8412, "writer": 8416}
HELPERS = {"kafka.Kafka": "kafka", "io.varve.bench.Main": "bench", "weed": "storage"}


def read(path):
    """Processes and threads end while they are being read."""
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def folder_of(pid):
    try:
        return os.readlink(f"/proc/{pid}/cwd")
    except OSError:
        return ""


def machine():
    kinds = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    found = {kind: int(ticks) / TICKS for kind, ticks in zip(kinds, read("/proc/stat").split()[1:])}
    links = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]]
    # A tunnel's bytes pass two interfaces.
    found["received"] = max(int(link[1]) for link in links)
    found["sent"] = max(int(link[9]) for link in links)
    disks = [read(disk / "stat").split() for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
    found["diskRead"] = sum(int(disk[2]) for disk in disks) * 512
    found["diskWritten"] = sum(int(disk[6]) for disk in disks) * 512
    found["diskBusy"] = sum(int(disk[9]) for disk in disks) / 1e3
    return found


class Process:
    """Keeps the time of threads that have ended, so that its totals only climb."""

    def __init__(self, pid, name, role, url):
        self.pid, self.name, self.role, self.url = pid, name, role, url
        self.last = {}
        self.running, self.queued = Counter(), Counter()
        self.metrics = {}

    @staticmethod
    def of(pid, folder):
        words = read(f"/proc/{pid}/cmdline").split("\0")
        if not any(folder in word for word in (*words, folder_of(pid))):
            return None
        if NODE in words:
            node = json.loads(words[words.index(NODE) + 1])
            port = node["port"] or DEFAULT_PORTS[node["role"]]
            return Process(pid, node["name"], node["role"], f"http://{node['host']}:{port}/metrics")
        roles = [HELPERS[word] for word in (os.path.basename(words[0]), *words) if word in HELPERS]
        return Process(pid, f"{roles[0]}-{pid}", roles[0], None) if roles and pid != os.getpid() else None

    def sample(self):
        stat = read(f"/proc/{self.pid}/stat").rpartition(")")[2].split()
        if not stat:
            return None
        for task in Path(f"/proc/{self.pid}/task").glob("*"):
            now = [int(nanos) / 1e9 for nanos in read(task / "schedstat").split()[:2]]
            if now:
                pool = re.sub(r"[-#\s\d]+$|\d+", "", read(task / "comm").strip())
                before = self.last.get(task.name, (0, 0))
                self.running[pool] += now[0] - before[0]
                self.queued[pool] += now[1] - before[1]
                self.last[task.name] = now
        return {
            "name": self.name,
            "role": self.role,
            "pid": self.pid,
            "user": int(stat[11]) / TICKS,
            "system": int(stat[12]) / TICKS,
            "running": {pool: round(seconds, 3) for pool, seconds in self.running.items()},
            "queued": {pool: round(seconds, 3) for pool, seconds in self.queued.items()},
        }

    def changed_metrics(self):
        """Those that differ from the last time, or None if the node does not answer."""
        if not self.url:
            return None
        token = os.environ.get("VARVE_TOKEN")
        request = urllib.request.Request(self.url, headers={"Authorization": f"Bearer {token}"} if token else {})
        try:
            with urllib.request.urlopen(request, timeout=1) as reply:
                lines = reply.read().decode().splitlines()
        except OSError:
            return None
        wanted = (line.rsplit(" ", 1) for line in lines if line.startswith(("varve_", "jvm_gc_")))
        now = {series: float(value) for series, value in wanted}
        changed = {series: value for series, value in now.items() if self.metrics.get(series) != value}
        gone = dict.fromkeys(self.metrics.keys() - now.keys(), 0)
        self.metrics = now
        return changed | gone


def watch(folder, write, ended):
    known = {}
    with ThreadPoolExecutor(8) as pool:
        while not ended.wait(GAP_SECONDS - time.time() % GAP_SECONDS):
            pids = [int(entry) for entry in os.listdir("/proc") if entry.isdigit()]
            known = {pid: known.get(pid) or Process.of(pid, folder) for pid in pids}
            line = {"time": time.time(), "host": socket.gethostname(), "cores": os.cpu_count(), "machine": machine()}
            samples = [(process, process.sample()) for process in known.values() if process]
            samples = [(process, sample) for process, sample in samples if sample]
            metrics = pool.map(Process.changed_metrics, (process for process, _ in samples))
            line["processes"] = [sample | {"metrics": its} for (_, sample), its in zip(samples, metrics)]
            write(line)


def main(path, folder, *command):
    ended, lock = threading.Event(), threading.Lock()
    with gzip.open(path, "wt") as file:

        def write(line):
            with lock:
                print(json.dumps(line), file=file, flush=True)

        watcher = threading.Thread(target=watch, args=(os.path.abspath(folder), write, ended))
        watcher.start()
        try:
            if not command:
                signal.signal(signal.SIGTERM, lambda *_: ended.set())
                ended.wait()
                return 0
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as child:
                for said in child.stdout:
                    print(said, end="", flush=True)
                    write({"time": time.time(), "said": said.rstrip()})
            return child.returncode
        finally:
            ended.set()
            watcher.join()


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 2 else __doc__)
