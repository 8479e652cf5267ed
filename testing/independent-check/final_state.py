"""Records what the replicas, the audit and the consumer hold after the last batch."""

import asyncio
import collections
import json
import re

from history import get_time

# The freshness bound of promise 3: by then every reader must have every acked event.
SETTLE_SECONDS = 10
CATCH_UP_TIMEOUT_SECONDS = 90
_LINE_POSITION = re.compile(rb'"partition":(\d+),.*?"sequence":(\d+)')


async def record_exports(cluster, history, environment, deadline):
    """Records each replica's export of the environment, and returns its number of events."""
    event_count = 0
    for partition in environment["partitions"]:
        while True:
            # Replicas may move during the export, so each attempt reads the placement again.
            placements = await cluster.get_admin("partitions")
            placement = next(entry for entry in placements if entry["partition"] == partition)
            try:
                exports = {
                    replica: await _export_replica(cluster, environment, partition, replica)
                    for replica in placement["replicas"]
                }
                break
            except RuntimeError:
                if get_time() > deadline:
                    raise
                await asyncio.sleep(1)
        for replica, events in exports.items():
            history.add_record(
                "export",
                environment=environment["name"],
                partition=partition,
                replica=replica,
                events=events,
            )
        event_count += max(map(len, exports.values()))
    return event_count


async def _export_replica(cluster, environment, partition, replica):
    events, sequence = [], 0
    while True:
        path = (
            f"/1/events?partition={partition}&from_sequence={sequence}&limit=1000&replica={replica}"
        )
        reply = await cluster.send_once(
            cluster.select_nodes("query")[0], path, environment["query_key"]
        )
        if reply["status"] != 200:
            raise RuntimeError(f"{path}: status {reply['status']}: {reply['body']}")
        page = json.loads(reply["body"])
        if not page["events"]:
            return events
        events += page["events"]
        sequence = page["next_sequence"]


async def record_audit(cluster, history, deadline):
    while (audit := await cluster.get_admin("audit"))["pending_count"] and get_time() < deadline:
        await asyncio.sleep(1)
    history.add_record(
        "audit", consistent=audit["consistent"], pending_count=audit["pending_count"]
    )


def record_consumer(history, path, run_name):
    """Records the run's own events, and each partition's ranges of consecutive sequences."""
    ranges = collections.defaultdict(list)
    events = collections.defaultdict(list)
    marker = f'"{run_name}-'.encode()
    with open(path, "rb", buffering=1 << 20) as lines:
        for line in lines:
            if not line.endswith(b"\n"):
                break
            partition, sequence = map(int, _LINE_POSITION.search(line).groups())
            if ranges[partition] and ranges[partition][-1][1] == sequence - 1:
                ranges[partition][-1][1] = sequence
            else:
                ranges[partition].append([sequence, sequence])
            if marker in line:
                event = json.loads(line)
                events[event.pop("environment"), partition].append(event)
    for partition, sequence_ranges in ranges.items():
        history.add_record("consumed_sequences", partition=partition, ranges=sequence_ranges)
    for (environment, partition), consumed in events.items():
        history.add_record(
            "consumed", environment=environment, partition=partition, events=consumed
        )
