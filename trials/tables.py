"""Turns the output of run.sh, on standard input, into one Markdown table of every trial."""
import json
import sys
from collections import defaultdict

KEYS = "Nodes Load PaceMs RTTMs Records Validation Partitions Overlap ReadsOnly".split()


def total(key):
    return lambda r: sum(n[key] for n in r["PerNode"])


def busiest(*keys):
    return lambda r: max(sum(n[k] for k in keys) for n in r["PerNode"])


COLUMNS = {  # name: (figure, scale, decimals)
    "reads/s": (lambda r: r["ReadsPerS"], 1e-3, 0),
    "cores": (total("CPU"), 1, 2),
    "top cores": (busiest("CPU"), 1, 2),
    "syncs/s": (total("Syncs"), 1e-3, 1),
    "msgs/s": (total("Messages"), 1e-3, 0),
    "frames/s": (total("Frames"), 1e-3, 0),
    "top MB/s": (busiest("BytesOut"), 1e-6, 1),
    "disk MB/s": (busiest("DiskBytes"), 1e-6, 1),
    "read p50": (lambda r: r["ReadP50Ms"], 1, 1),
    "read p99": (lambda r: r["ReadP99Ms"], 1, 0),
    "commit p50": (lambda r: r["CommitP50Ms"], 1, 1),
    "commit p99": (lambda r: r["CommitP99Ms"], 1, 0),
    "stale %": (lambda r: r["Stale"], 100, 1),
    "retries %": (lambda r: r["Retries"], 100, 1),
    "gave up %": (lambda r: r["GaveUp"], 100, 2),
    "hot writes %": (lambda r: r["HotAccepted"] / max(1, r["HotTried"]), 100, 0),
    "wrong": (lambda r: r["Wrong"], 1, 0),
}


def load(lines):
    trials = defaultdict(list)
    for r in map(json.loads, lines):
        trials[tuple(r[k] for k in KEYS)].append(r)
    return trials


def cell(runs, column):
    figure, scale, decimals = COLUMNS[column]
    return " / ".join(f"{figure(r) * scale:.{decimals}f}" for r in runs)


if __name__ == "__main__":
    print("Reads, syncs, messages and frames are in thousands; latencies in ms; one figure a run.\n")
    print("|", " | ".join([*KEYS, *COLUMNS]), "|")
    print("|---" * (len(KEYS) + len(COLUMNS)) + "|")
    for key, runs in sorted(load(sys.stdin).items()):
        print("|", " | ".join([*map(str, key), *(cell(runs, c) for c in COLUMNS)]), "|")
