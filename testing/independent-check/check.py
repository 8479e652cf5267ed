"""Checks recorded histories against the promises. Exits with 0 only if all of them held."""

import argparse
import collections
import gc
import math
import sys
import time

from history import read_history
from indexed_history import IndexedHistory
from safety_checks import SAFETY_CHECKS
from time_checks import TIME_CHECKS, find_switch

EXAMPLES_PER_KIND = 3


def find_violations(history):
    """Returns the details of all violations, by kind."""
    violations = collections.defaultdict(list)
    for check in SAFETY_CHECKS + TIME_CHECKS:
        for kind, detail in check(history):
            violations[kind].append(detail)
    return violations


def print_summary(history):
    statuses = collections.Counter(attempt["status"] for attempt in history.records["attempt"])
    switches = collections.Counter(
        record["switch"]["state"] for record in history.records["switch_end"]
    )
    event_count = sum(len(shard.events) for shard in history.shards.values())
    consumed_count = sum(
        last - first + 1
        for record in history.records["consumed_sequences"]
        for first, last in record["ranges"]
    )
    print(
        f"Seed {history.run['seed']}: {len(history.batches)} batches, "
        f"{event_count} stored events, {len(history.answers)} answers"
    )
    print(
        f"Ingest statuses {dict(statuses)}, switches {dict(switches)}, {consumed_count} lines consumed"
    )


def print_fault_table(history):
    """Attributes each wait to the last fault that began before the wait ended."""
    faults = [{"start": 0, "label": "before any fault"}, *history.records["fault"]]
    ends = [fault["start"] for fault in faults[1:]] + [math.inf]
    print("| Time | Fault | Switch | Longest ack, s | Longest query, s |")
    for fault, end in zip(faults, ends, strict=True):
        longest = {"ingest": 0, "query": 0}
        for wait in history.records["wait"]:
            if fault["start"] <= wait["received"] < end:
                longest[wait["role"]] = max(longest[wait["role"]], wait["received"] - wait["sent"])
        switch = find_switch(history, fault["start"])
        progress = f"{switch['state']} {switch['moved_count']}" if switch else "none"
        start = time.strftime("%T", time.gmtime(fault["start"]))
        print(
            f"| {start} | {fault['label']} | {progress} | {longest['ingest']:.2f} | {longest['query']:.1f} |"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", nargs="+", metavar="FILE")
    arguments = parser.parse_args()
    gc.disable()  # Millions of acyclic records make the cycle collector take most of the time.
    history = IndexedHistory(read_history(arguments.histories))
    print_summary(history)
    print_fault_table(history)
    violations = find_violations(history)
    for kind, details in violations.items():
        print(f"VIOLATION {kind}: {len(details)}")
        for detail in details[:EXAMPLES_PER_KIND]:
            print(f"  {str(detail)[:700]}")
    print("FAILED" if violations else "PASSED")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
