"""Indexes of a history that several checks share."""

import bisect
import collections
import itertools
import json
import math


def parse_position(text):
    """Returns (partition, epoch, offset) of a Baton-Position header."""
    return tuple(map(int, text.split(":")))


def get_position(entry):
    """Returns (partition, epoch, offset) of an exported event or a coverage entry."""
    return entry["partition"], entry["epoch"], entry["offset"]


class Shard:
    """One environment's exported events in one partition."""

    def __init__(self, events, first_ack_times):
        self.events = events
        self._sequences = [event["sequence"] for event in events]
        self.value_sums = [
            0,
            *itertools.accumulate(event["data"].get("value", 0) for event in events),
        ]
        # Only the first copy of an anonymous batch is known to precede its first ack.
        seen_batches, ack_times = set(), []
        for event in events:
            batch_id = event["data"].get("batch")
            ack_times.append(
                math.inf if batch_id in seen_batches else first_ack_times.get(batch_id, math.inf)
            )
            seen_batches.add(batch_id)
        # Element i is the earliest ack of any batch that starts at index i or later.
        self.suffix_ack_times = list(
            itertools.accumulate(reversed(ack_times), min, initial=math.inf)
        )[::-1]

    def count_events_below(self, sequence):
        return bisect.bisect_left(self._sequences, sequence)


class IndexedHistory:
    def __init__(self, records):
        self.records = records
        self.run = records["run"][0]
        self.partitions = {
            record["name"]: record["partitions"] for record in records["environment"]
        }
        self.batches = {batch["id"]: batch for batch in records["batch"]}
        self.attempts = collections.defaultdict(list)
        self.acks = collections.defaultdict(list)
        for attempt in records["attempt"]:
            self.attempts[attempt["batch"]].append(attempt)
            if attempt["status"] == 200 and attempt["position"]:
                self.acks[attempt["batch"]].append(attempt)
        # The copies of an anonymous batch may be in different partitions, each with its own ack.
        first_ack_times = collections.defaultdict(dict)
        for batch_id, acks in self.acks.items():
            for ack in sorted(acks, key=lambda ack: ack["received"]):
                partition = parse_position(ack["position"])[0]
                first_ack_times[partition].setdefault(batch_id, ack["received"])
        self.exports = collections.defaultdict(list)
        for export in records["export"]:
            self.exports[export["environment"], export["partition"]].append(export)
        self.shards = {
            key: Shard(exports[0]["events"], first_ack_times[key[1]])
            for key, exports in self.exports.items()
        }
        self.answers = [
            answer | json.loads(answer["body"])
            for answer in records["answer"]
            if answer["status"] == 200
        ]

    def get_prefixes(self, answer):
        """Yields (coverage entry, shard, number of covered events) for each exported partition."""
        for entry in answer["coverage"]:
            if shard := self.shards.get((answer["environment"], entry["partition"])):
                yield entry, shard, shard.count_events_below(entry["sequence"])
