"""HTTP client for the public API of the nodes in a cluster.json.

It uses asyncio: with a thread per request, the recorder itself stalled after a long fault.
"""

import asyncio
import collections
import json
import random
import ssl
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


async def _read_response(reader):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = dict(line.lower().split(": ", 1) for line in lines)
    body = await reader.readexactly(int(headers["content-length"]))
    return {
        "status": int(status_line.split()[1]),
        # Invalid UTF-8 is kept, for the checker to find.
        "body": body.decode(errors="surrogateescape"),
        "position": headers.get("baton-position"),
        "retry_after": headers.get("retry-after"),
    }


class Cluster:
    """Keeps idle connections to each node."""

    def __init__(self, arguments):
        with open(arguments.cluster_file, encoding="utf-8") as cluster_file:
            description = json.load(cluster_file)
        self.partition_count = description["partition_count"]
        self.nodes = description["nodes"]
        self._admin_token = description["admin_token"]
        self._tls = ssl.create_default_context(cafile=arguments.ca_certificate)
        self._idle_connections = collections.defaultdict(list)
        self._open_attempt_counts = collections.Counter()
        self._last_reply_times = collections.defaultdict(float)
        self._hedged_attempts = set()

    def select_nodes(self, role):
        """Returns one random node of each zone that responds, as a load balancer would."""
        candidates = [node for node in self.nodes if node["role"] == role]
        candidates = [node for node in candidates if not self._is_unresponsive(node)] or candidates
        random.shuffle(candidates)
        return list({node["zone"]: node for node in candidates}.values())

    async def send_once(self, node, path, token, body=None, headers=None):
        """Sends a GET, or a POST if body is present. A transport error has status NO_ANSWER."""
        name = node["name"]
        reply = {"node": name, "sent": get_time()}
        headers = {"Authorization": f"Bearer {token}"} | (headers or {})
        self._open_attempt_counts[name] += 1
        try:
            async with asyncio.timeout(ATTEMPT_TIMEOUT_SECONDS):
                reply |= await self._send_request(node, path, body, headers)
            self._last_reply_times[name] = get_time()
        except (OSError, EOFError) as error:
            reply.update(status=NO_ANSWER, body=repr(error))
            if not isinstance(error, TimeoutError):
                for _, writer in self._idle_connections.pop(name, []):
                    writer.transport.abort()
        self._open_attempt_counts[name] -= 1
        return reply | {"received": get_time()}

    async def send_hedged(self, role, hedge_seconds, send_attempt):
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
                    attempt = asyncio.create_task(send_attempt(node))
                    zones_by_attempt[attempt] = node["zone"]
                    self._hedged_attempts.add(attempt)
                    attempt.add_done_callback(self._hedged_attempts.discard)
                finished, _ = await asyncio.wait(
                    zones_by_attempt, timeout=hedge_seconds, return_when=asyncio.FIRST_COMPLETED
                )
                for attempt in finished:
                    del zones_by_attempt[attempt]
                    if attempt.result()["status"] not in RETRYABLE_STATUSES:
                        return attempt.result()
                if not zones_by_attempt:
                    await asyncio.sleep(retry_delay)
                    retry_delay = min(2 * retry_delay, hedge_seconds)
        raise TimeoutError(f"no {role} node gave a final reply in {RETRY_TIMEOUT_SECONDS} s")

    async def fetch_json(self, role, path, token, body=None, hedge_seconds=5):
        """Returns the parsed body of a success, and raises an error for any other final status."""
        reply = await self.send_hedged(
            role, hedge_seconds, lambda node: self.send_once(node, path, token, body)
        )
        if reply["status"] not in (200, 201):
            raise RuntimeError(f"{path}: status {reply['status']}: {reply['body']}")
        return json.loads(reply["body"])

    async def get_admin(self, path):
        return await self.fetch_json(
            "controller", f"/admin/{path}", self._admin_token, hedge_seconds=0.5
        )

    async def post_admin(self, path, body=b""):
        """Returns the final reply, which may be a 409 caused by an earlier attempt."""
        return await self.send_hedged(
            "controller",
            5,
            lambda node: self.send_once(node, f"/admin/{path}", self._admin_token, body),
        )

    async def await_attempts(self):
        """Waits for the attempts that are still open after another one was final."""
        await asyncio.gather(*self._hedged_attempts)

    def _is_unresponsive(self, node):
        return (
            self._open_attempt_counts[node["name"]] >= MAX_ATTEMPTS_AT_SILENT_NODE
            and get_time() - self._last_reply_times[node["name"]] > SILENCE_SECONDS
        )

    async def _send_request(self, node, path, body, headers):
        url = urllib.parse.urlsplit(node["url"])
        method, content = ("GET", b"") if body is None else ("POST", body)
        if not isinstance(content, bytes):
            content = json.dumps(content).encode()
        headers |= {
            "Host": url.netloc,
            "Content-Type": "application/json",
            "Content-Length": len(content),
        }
        lines = [
            f"{method} {path} HTTP/1.1",
            *(f"{key}: {value}" for key, value in headers.items()),
        ]
        if self._idle_connections[node["name"]]:
            reader, writer = self._idle_connections[node["name"]].pop()
        else:
            tls = self._tls if url.scheme == "https" else None
            reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=tls)
        try:
            if writer.is_closing():
                raise ConnectionResetError("the node closed an idle connection")
            writer.write("\r\n".join(lines).encode() + b"\r\n\r\n" + content)
            response = await _read_response(reader)
        except BaseException:
            writer.transport.abort()
            raise
        self._idle_connections[node["name"]].append((reader, writer))
        return response
