"""Times a small tenant's alerts beside a heavy tenant on the same partition. See README.md."""

import argparse
import http.server
import json
import math
import pathlib
import random
import socket
import statistics
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

PROBE_COUNT = 50
PROBE_INTERVAL_SECONDS = 0.37
LARGE_BATCH_EVENT_COUNT = 500_000
SLO_WARM_UP_SECONDS = 120
DELIVERY_TIMEOUT_SECONDS = 30


class Cluster:
    def __init__(self, directory):
        self.description = json.loads((directory / "cluster.json").read_text())

    def call_api(self, role, key, path, body=None):
        url = next(node["url"] for node in self.description["nodes"] if node["role"] == role)
        request = urllib.request.Request(
            url + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + key, "Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)

    def create_environment(self, name):
        body = [{"name": name, "partitions": [0]}]
        token = self.description["admin_token"]
        return self.call_api("controller", token, "/admin/environments", body)[0]

    def create_rules(self, environment, kind, definitions):
        """Returns the paths of the rules that the environment's limits admit."""

        def create_rule(definition):
            path = f"/1/{kind}/api"
            try:
                rule = self.call_api("query", environment["query_key"], path, definition)
            except urllib.error.HTTPError as error:
                if b"reached the limit" in error.read():
                    return None
                raise
            return f"{path}/{rule['id']}"

        with ThreadPoolExecutor(8) as executor:
            return [path for path in executor.map(create_rule, definitions) if path]

    def wait_for_rule(self, environment, path, field, expected):
        deadline = time.time() + 600
        while self.call_api("query", environment["query_key"], path)[field] != expected:
            if time.time() > deadline:
                raise TimeoutError(f"{field} of {path} is not {expected}")
            time.sleep(0.2)

    def send_events(self, environment, values):
        batch = [{"data": {"value": value}} for value in values]
        self.call_api("ingest", environment["ingest_key"], "/1/batch/api", batch)


def build_trigger(filters, targets):
    return {
        "name": "trigger",
        "frequency": 1,
        "query": {"filters": filters, "time_range": 3600},
        "threshold": {"op": ">", "value": 0},
        "recipients": [{"type": "webhook", "target": target} for target in targets],
    }


def build_filter(operator, value):
    return {"column": "value", "op": operator, "value": value}


def build_heavy_rules(tenant, hanging_port):
    """Returns the kind of the rules, and their definitions."""
    if tenant == "filters":
        # Events have even values in the same range, so no statistic skips a filter.
        return "triggers", [
            build_trigger([build_filter("!=", first + 2 * index) for index in range(100)], [])
            for first in range(1, 80_000, 200)
        ]
    if tenant == "webhooks":
        return "triggers", [
            build_trigger([], [f"http://127.0.0.1:{hanging_port}/{index}"]) for index in range(100)
        ]
    slo = {
        "name": "slo",
        "frequency": 1,
        "good_filters": [build_filter("<", 500)],
        "target_per_million": 990_000,
        "burn_alerts": [{"alert_type": "exhaustion_time", "exhaustion_minutes": 8}] * 10,
    }
    return "slos", [slo] * 2800


def prepare_tenants(cluster, tenant, hanging_port):
    environments = [
        cluster.create_environment(f"heavy-{index}")
        for index in range(33 if tenant == "webhooks" else 1)
    ]
    kind, definitions = build_heavy_rules(tenant, hanging_port)
    for environment in environments:
        environment["rules"] = cluster.create_rules(environment, kind, definitions)
    print(f"{len(environments)} environments with {len(environments[0]['rules'])} {kind} each")
    return environments


def start_thread(target):
    threading.Thread(target=target, daemon=True).start()


def accept_without_answering(port):
    server = socket.create_server(("127.0.0.1", port), backlog=4096)

    def drain_connection(connection):
        with connection:
            try:
                while connection.recv(4096):
                    pass
            except ConnectionResetError:
                pass

    while True:
        connection, _ = server.accept()
        start_thread(lambda connection=connection: drain_connection(connection))


def send_two_events_per_second(cluster, environment):
    while True:
        cluster.send_events(environment, [200])
        time.sleep(0.5)


def measure_alerts(cluster, start_load):
    """Returns the seconds from each alert's due time to its delivery; infinite if undelivered."""
    arrival_times = {}

    class Recipient(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            arrival_times.setdefault(int(self.path[1:]), time.time())
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response_only(200)
            self.end_headers()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Recipient)
    server.socket.listen(PROBE_COUNT)
    start_thread(server.serve_forever)
    environment = cluster.create_environment(f"small-{time.time_ns()}")
    triggers = [
        build_trigger(
            [build_filter("=", index)], [f"http://127.0.0.1:{server.server_port}/{index}"]
        )
        for index in range(PROBE_COUNT)
    ]
    for path in cluster.create_rules(environment, "triggers", triggers):
        cluster.wait_for_rule(environment, path, "active", True)

    start_load()
    due_times = []
    for index in range(PROBE_COUNT):
        due_times.append(math.floor(time.time()) + 1)
        cluster.send_events(environment, [index])
        time.sleep(PROBE_INTERVAL_SECONDS)
    deadline = time.time() + DELIVERY_TIMEOUT_SECONDS
    while len(arrival_times) < PROBE_COUNT and time.time() < deadline:
        time.sleep(0.1)
    return [arrival_times.get(index, math.inf) - due for index, due in enumerate(due_times)]


def run_benchmark(cluster, environments, arguments):
    heavy = environments[0]
    if arguments.tenant == "webhooks":
        start_thread(lambda: accept_without_answering(arguments.hanging_port))
    if arguments.tenant == "slos":
        start_thread(lambda: send_two_events_per_second(cluster, heavy))
        time.sleep(SLO_WARM_UP_SECONDS)

    def start_load():
        event_count = LARGE_BATCH_EVENT_COUNT if arguments.tenant == "filters" else 1
        for environment in environments:
            cluster.send_events(environment, random.choices(range(0, 80_002, 2), k=event_count))

    for _ in range(arguments.runs):
        delays = measure_alerts(cluster, start_load)
        median = statistics.median(delays)
        print(f"{arguments.tenant}: median {median:.2f} s, worst {max(delays):.2f} s", flush=True)
    if arguments.tenant == "filters":
        expected = arguments.runs * LARGE_BATCH_EVENT_COUNT
        for path in heavy["rules"]:
            cluster.wait_for_rule(heavy, path, "matched_count", expected)
        print(f"each heavy trigger has counted {expected} events")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["prepare", "measure"])
    parser.add_argument("tenant", choices=["filters", "webhooks", "slos"])
    parser.add_argument("--dir", type=pathlib.Path, required=True)
    parser.add_argument("--hanging-port", type=int, default=9099)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    cluster = Cluster(arguments.dir)
    tenants_file = arguments.dir / "heavy-tenants.json"
    if arguments.step == "prepare":
        environments = prepare_tenants(cluster, arguments.tenant, arguments.hanging_port)
        tenants_file.write_text(json.dumps(environments))
    else:
        run_benchmark(cluster, json.loads(tenants_file.read_text()), arguments)


if __name__ == "__main__":
    main()
