"""Checks of the time bounds. Each yields (kind, detail) for every violation."""

import bisect

from drive_switches import FINAL_STATES

MAX_STALL_SECONDS = 5
MAX_STALENESS_SECONDS = 10
MAX_STALENESS_DURING_SWITCH_SECONDS = 60


def find_switch(history, time):
    """Returns the switch that was last reported before time, if it was unfinished."""
    reports = history.records["switch"]
    index = bisect.bisect(reports, time, key=lambda report: report["time"])
    return reports[index - 1] if index and reports[index - 1]["state"] not in FINAL_STATES else None


def _exceeds_bound(history, start, end, bound_seconds, node=None):
    """A wait counts from the end of any outage, or fault of node, that it overlaps."""
    if end - start <= bound_seconds:
        return False
    for fault in history.records["fault"]:
        if fault["start"] <= end and (fault["is_outage"] or node in fault["nodes"]):
            start = max(start, fault["end"])
    return end - start > bound_seconds


def _is_overdue(history, start, end):
    if end - start <= MAX_STALENESS_SECONDS:
        return False
    is_switching = find_switch(history, start) or find_switch(
        history, start + MAX_STALENESS_SECONDS
    )
    return _exceeds_bound(
        history,
        start,
        end,
        MAX_STALENESS_DURING_SWITCH_SECONDS if is_switching else MAX_STALENESS_SECONDS,
    )


def check_stalls(history):
    """Promise 4, for a client that retries and also for each request to a healthy node."""
    for wait in history.records["wait"]:
        if wait["role"] == "ingest" and _exceeds_bound(
            history, wait["sent"], wait["received"], MAX_STALL_SECONDS
        ):
            yield "long-stall", wait
    for attempt in history.records["attempt"]:
        if _exceeds_bound(
            history, attempt["sent"], attempt["received"], MAX_STALL_SECONDS, attempt["node"]
        ):
            yield "long-hold", attempt


def check_freshness(history):
    """Promise 3, and the claim that an answer has everything acked staleness_ms before it."""
    for wait in history.records["wait"]:
        if wait["role"] == "query" and _is_overdue(history, wait["sent"], wait["received"]):
            yield "not-queryable", wait
    for answer in history.answers:
        for entry, shard, length in history.get_prefixes(answer):
            missing_seconds = answer["sent"] - shard.suffix_ack_times[length]
            # A stale replica must cause a 503, so neither a switch nor an outage excuses this.
            if missing_seconds > MAX_STALENESS_SECONDS:
                yield (
                    "stale-answer",
                    f"lacks a batch acked {missing_seconds:.3f} s earlier: {answer}",
                )
            if missing_seconds * 1000 > entry["staleness_ms"] + 1:
                yield (
                    "understated-staleness",
                    f"lacks a batch acked {missing_seconds:.3f} s earlier: {answer}",
                )


TIME_CHECKS = [check_stalls, check_freshness]
