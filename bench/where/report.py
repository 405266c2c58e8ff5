#!/usr/bin/env python3
"""Says where the time of each phase went, from the files of record.py.

    report.py FILE...                       the phases that the bench's output marked
    report.py FILE... NAME=FROM-TO...       those between these Unix times

Figures with slashes are those that half of a role's nodes stayed under, 90% of them, and the last.
"""
import gzip
import json
import math
import re
import sys
from collections import Counter, defaultdict

PHASE_ENDS = re.compile(r"(loaded) \d+ rows|([\w ,/-]+): p50 ")
POOLS = {"C CompilerThre": "jit", "GC Thread": "gc", "VM Thread": "gc"}
TIMERS = re.compile(r'varve_(\w+)_seconds_sum(?:\{operation="(\w+)")?')


def lines(path):
    """A recorder that still runs has not ended its file."""
    try:
        with gzip.open(path, "rt") as file:
            yield from (json.loads(line) for line in file if line.endswith("\n"))
    except EOFError:
        return


class Recording:
    """Each machine's and each process's counters, by time."""

    def __init__(self, paths):
        self.machines, self.processes, self.said = defaultdict(list), defaultdict(list), []
        for path in paths:
            for line in lines(path):
                if "said" in line:
                    self.said.append((line["time"], line["said"]))
                else:
                    self.add(path, line)

    def add(self, path, line):
        roles = {process["role"] for process in line["processes"]}
        kind = "+".join(sorted(roles - {"storage"} or roles))
        self.machines[path].append(line["machine"] | {"time": line["time"], "cores": line["cores"], "kind": kind})
        for process in line["processes"]:
            samples = self.processes[path, process["pid"]]
            known = samples[-1]["metrics"] if samples else {}
            answered = process["metrics"] is not None
            samples.append(process | {"time": line["time"], "answered": answered, "metrics": known | (process["metrics"] or {})})

    def marked_phases(self):
        start = self.said[0][0]
        for time, said in self.said:
            if mark := PHASE_ENDS.match(said):
                yield mark[1] or mark[2], start, time
                start = time

    def nodes(self, start, end):
        """What each node gained, by role. One that started again counts once."""
        found = defaultdict(lambda: defaultdict(Counter))
        for samples in self.processes.values():
            first, last = ends(samples, start, end)
            if first is last:
                continue
            gained = found[last["role"]][last["name"]]
            gained["seconds"] += last["time"] - first["time"]
            gained.update({kind: last[kind] - first[kind] for kind in ("user", "system")})
            for part in ("running", "queued", "metrics"):
                gained.update({(part, key): value - first[part].get(key, 0) for key, value in last[part].items()})
        return found


def ends(samples, start, end):
    inside = [sample for sample in samples if start <= sample["time"] <= end]
    return (inside[0], inside[-1]) if inside else (None, None)


def spread(values, digits=2):
    ordered = sorted(values)
    marks = [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]
    return "/".join(f"{mark:.{digits}f}" for mark in (marks if len(ordered) > 1 else ordered))


def part(gained, name):
    return {key[1]: value for key, value in gained.items() if key[0] == name}


def total(gained, metric):
    return sum(value for series, value in part(gained, "metrics").items() if series.startswith(metric))


def pool_of(thread):
    return POOLS.get(thread) or ("gc" if re.match(r"Z[A-Z]|G [A-Z]", thread) else thread)


def machines_text(recording, start, end):
    by_kind = defaultdict(list)
    for samples in recording.machines.values():
        first, last = ends(samples, start, end)
        if first is not last:
            rates = {key: (last[key] - first[key]) / (last["time"] - first["time"]) for key in last if key != "kind"}
            by_kind[last["kind"]].append(rates | {"cores": last["cores"]})
    for kind, machines in sorted(by_kind.items()):
        cores = sum(machine["cores"] for machine in machines)

        def share(*keys):
            return f"{100 * sum(machine[key] for machine in machines for key in keys) / cores:.0f}%"

        def megabytes(key):
            return spread((machine[key] / 1e6 for machine in machines), 0)

        yield (
            f"machines of {kind}, {cores} cores: user {share('user', 'nice')}, kernel {share('system', 'irq', 'softirq')},"
            f" disk wait {share('iowait')}, withheld {share('steal')}, idle {share('idle')};"
            f" MB/s in {megabytes('received')}, out {megabytes('sent')}, disk read {megabytes('diskRead')}, written {megabytes('diskWritten')}"
        )


def waits_text(nodes):
    """The mean of each timer, for each node that used it."""
    means, counts = defaultdict(list), Counter()
    for gained in nodes:
        seconds, calls = Counter(), Counter()
        for series, value in part(gained, "metrics").items():
            if timer := TIMERS.match(series):
                name = timer[2] or timer[1]
                seconds[name] += value
                calls[name] += gained["metrics", series.replace("_sum", "_count")]
        for name in +calls:
            means[name].append(1e3 * seconds[name] / calls[name])
            counts[name] += calls[name] / gained["seconds"]
    return ", ".join(f"{name} {spread(means[name], 1)} ({counts[name]:.0f}/s)" for name in sorted(means) if counts[name] >= 0.5)


def roles_text(recording, start, end):
    for role, nodes in sorted(recording.nodes(start, end).items()):
        cores = {name: (gained["user"] + gained["system"]) / gained["seconds"] for name, gained in nodes.items()}
        pools, kernel, queued = Counter(), 0, 0
        for gained in nodes.values():
            kernel += gained["system"] / gained["seconds"]
            queued += sum(part(gained, "queued").values()) / gained["seconds"]
            for thread, seconds in part(gained, "running").items():
                pools[pool_of(thread)] += seconds / gained["seconds"]
        busiest = ", ".join(f"{pool} {used:.2f}" for pool, used in pools.most_common(6) if used >= 0.005)
        yield (
            f"{role}: {sum(cores.values()):.2f} cores, {kernel:.2f} in the kernel, {queued:.2f} threads wait for one;"
            f" each {spread(cores.values())}, last {max(cores, key=cores.get)}; {busiest}"
        )
        if waits := waits_text(nodes.values()):
            yield f"  mean ms: {waits}"


def main(arguments):
    given = [re.fullmatch(r"(.+)=(\d+)-(\d+)", argument) for argument in arguments]
    recording = Recording([argument for argument, phase in zip(arguments, given) if not phase])
    phases = [(phase[1], int(phase[2]), int(phase[3])) for phase in given if phase]
    for name, start, end in phases or recording.marked_phases():
        print(f"== {name}, {end - start:.0f} s ==", *machines_text(recording, start, end), *roles_text(recording, start, end), sep="\n")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) if len(sys.argv) > 1 else __doc__)
