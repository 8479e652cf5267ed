"""HTTP client for the public API of the nodes in a cluster.json."""

import collections
import concurrent.futures
import http.client
import json
import random
import ssl
import time
import urllib.parse

from history import get_time

NO_ANSWER = 0
RETRYABLE_STATUSES = (NO_ANSWER, 429, 503)
ATTEMPT_TIMEOUT_SECONDS = 20
RETRY_TIMEOUT_SECONDS = 180
RETRY_DELAY_SECONDS = 0.1
SILENCE_SECONDS = 1
MAX_ATTEMPTS_AT_SILENT_NODE = 16


def add_cluster_arguments(parser):
    parser.add_argument("--cluster-file", required=True, help="cluster.json: URLs and admin token")
    parser.add_argument("--ca-certificate", help="PEM file of the authority for https URLs")


class Cluster:
    """Keeps idle connections to each node. Thread-safe."""

    def __init__(self, arguments):
        with open(arguments.cluster_file, encoding="utf-8") as cluster_file:
            description = json.load(cluster_file)
        self.partition_count = description["partition_count"]
        self.nodes = description["nodes"]
        self._admin_token = description["admin_token"]
        self._tls = ssl.create_default_context(cafile=arguments.ca_certificate)
        self._idle_connections = {node["name"]: collections.deque() for node in self.nodes}
        self._busy_connections = {node["name"]: set() for node in self.nodes}
        self._last_reply_times = collections.defaultdict(float)
        self._executor = concurrent.futures.ThreadPoolExecutor(4096)

    def select_nodes(self, role):
        """Returns one random node of each zone that responds, in random order."""
        candidates = [node for node in self.nodes if node["role"] == role]
        candidates = [node for node in candidates if not self._is_unresponsive(node)] or candidates
        random.shuffle(candidates)
        return list({node["zone"]: node for node in candidates}.values())

    def send_once(self, node, path, token, body=None, headers=None):
        """Sends a GET, or a POST if body is present. A transport error has status NO_ANSWER."""
        reply = {"node": node["name"], "sent": get_time()}
        connection = self._acquire_connection(node)
        self._busy_connections[node["name"]].add(connection)
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
                {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
                | (headers or {}),
            )
            response = connection.getresponse()
            reply.update(
                body=response.read().decode(),
                status=response.status,
                position=response.getheader("Baton-Position"),
                retry_after=response.getheader("Retry-After"),
            )
            self._last_reply_times[node["name"]] = get_time()
            self._busy_connections[node["name"]].remove(connection)
            self._idle_connections[node["name"]].append(connection)
        except (OSError, http.client.HTTPException) as error:
            self._busy_connections[node["name"]].remove(connection)
            connection.close()
            if not isinstance(error, TimeoutError):
                self._idle_connections[node["name"]].clear()
            reply.update(status=NO_ANSWER, body=repr(error))
        return reply | {"received": get_time()}

    def send_hedged(self, role, hedge_seconds, send_attempt):
        """Returns the first final reply of send_attempt(node), or raises TimeoutError.

        Another zone is tried every hedge_seconds while earlier attempts stay open, so a frozen
        entry node costs one interval, whereas a stalled partition delays every attempt.
        """
        deadline = get_time() + RETRY_TIMEOUT_SECONDS
        retry_delay = RETRY_DELAY_SECONDS
        zones_by_attempt = {}
        while get_time() < deadline:
            for node in self.select_nodes(role):
                if node["zone"] not in zones_by_attempt.values():
                    zones_by_attempt[self._executor.submit(send_attempt, node)] = node["zone"]
                finished, _ = concurrent.futures.wait(
                    zones_by_attempt, hedge_seconds, concurrent.futures.FIRST_COMPLETED
                )
                for attempt in finished:
                    del zones_by_attempt[attempt]
                    if attempt.result()["status"] not in RETRYABLE_STATUSES:
                        return attempt.result()
                if not zones_by_attempt:
                    time.sleep(retry_delay)
                    retry_delay = min(2 * retry_delay, hedge_seconds)
        raise TimeoutError(f"no {role} node gave a final reply in {RETRY_TIMEOUT_SECONDS} s")

    def fetch_json(self, role, path, token, body=None, hedge_seconds=5):
        """Returns the parsed body of a 200 reply, and raises an error for any other final status."""
        reply = self.send_hedged(
            role, hedge_seconds, lambda node: self.send_once(node, path, token, body)
        )
        if reply["status"] not in (200, 201):
            raise RuntimeError(f"{path}: status {reply['status']}: {reply['body']}")
        return json.loads(reply["body"])

    def get_admin(self, path):
        return self.fetch_json("controller", f"/admin/{path}", self._admin_token, hedge_seconds=0.5)

    def post_admin(self, path, body=b""):
        """Returns the final reply, which may be a 409 caused by an earlier attempt."""
        return self.send_hedged(
            "controller",
            5,
            lambda node: self.send_once(node, f"/admin/{path}", self._admin_token, body),
        )

    def await_attempts(self):
        """Waits for every open attempt. No hedged request may follow."""
        self._executor.shutdown()

    def _is_unresponsive(self, node):
        # Thousands of attempts at a frozen node would all wake at once, and stall this process.
        return (
            len(self._busy_connections[node["name"]]) >= MAX_ATTEMPTS_AT_SILENT_NODE
            and get_time() - self._last_reply_times[node["name"]] > SILENCE_SECONDS
        )

    def _acquire_connection(self, node):
        try:
            return self._idle_connections[node["name"]].pop()
        except IndexError:
            url = urllib.parse.urlsplit(node["url"])
            if url.scheme == "https":
                return http.client.HTTPSConnection(
                    url.netloc, timeout=ATTEMPT_TIMEOUT_SECONDS, context=self._tls
                )
            return http.client.HTTPConnection(url.netloc, timeout=ATTEMPT_TIMEOUT_SECONDS)
