"""A history is a file of JSON objects, one per line, each with a "type"."""

import collections
import json
import threading
import time

_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time():
    """Returns Unix seconds that never step backward."""
    return _CLOCK_OFFSET + time.monotonic()


class HistoryWriter:
    """Appends records to a history. Thread-safe."""

    def __init__(self, output):
        self._output = output
        self._lock = threading.Lock()

    def add_record(self, record_type, **fields):
        line = json.dumps({"type": record_type, **fields}, separators=(",", ":"))
        with self._lock:
            self._output.write(line + "\n")


def read_history(paths):
    """Returns the records of all paths, by type."""
    records = collections.defaultdict(list)
    for path in paths:
        with open(path, encoding="utf-8") as lines:
            for record in map(json.loads, lines):
                records[record["type"]].append(record)
    return records
