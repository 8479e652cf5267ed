"""Times clients that each await an ack. Usage: closed_loop.py PORT INGEST_KEY CLIENT_COUNT..."""

import http.client
import sys
import time
from concurrent.futures import ThreadPoolExecutor

DURATION_SECONDS = 4


def send_events(port, key):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
    latencies_ms = []
    deadline = time.monotonic() + DURATION_SECONDS
    while (start := time.monotonic()) < deadline:
        connection.request("POST", "/1/events/timing", b'{"value": 1}', headers)
        response = connection.getresponse()
        response.read()
        if response.status < 300:
            latencies_ms.append((time.monotonic() - start) * 1000)
    return latencies_ms


for client_count in map(int, sys.argv[3:]):
    with ThreadPoolExecutor(client_count) as pool:
        results = pool.map(
            lambda _: send_events(int(sys.argv[1]), sys.argv[2]), range(client_count)
        )
        latencies = sorted(latency for result in results for latency in result)
    print(
        f"{client_count} clients: {len(latencies) / DURATION_SECONDS:.0f} acks/s,"
        f" p50 {latencies[len(latencies) // 2]:.1f} ms, longest {latencies[-1]:.0f} ms"
    )
