// Calls the API of the node that served the page, with the token of this tab.
export const TOKEN_KEY = "baton-token";
const READ_TIMEOUT_MS = 40_000;
const WRITE_TIMEOUT_MS = 90_000;

/**
 * Returns the parsed reply. Otherwise throws an error with a message for the user, and with
 * `status` and `reply` if the node answered. A 401 also dispatches `unauthenticated` on `window`.
 */
export async function callApi(
  method,
  path,
  body,
  signal = new AbortController().signal,
  parseReply = parseJson,
) {
  const timeout = AbortSignal.timeout(method === "GET" ? READ_TIMEOUT_MS : WRITE_TIMEOUT_MS);
  let response;
  let text;
  try {
    response = await fetch(path, {
      method,
      headers: {
        authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
        "content-type": "application/json",
      },
      body: JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.any([signal, timeout]),
    });
    text = await response.text();
  } catch (cause) {
    const problem = timeout.aborted ? "did not answer in time" : "is unreachable";
    throw new Error(`The node at ${location.host} ${problem}.`, { cause });
  }
  const isJson = response.headers.get("content-type")?.includes("json");
  const reply = isJson && text ? parseReply(text) : undefined;
  if (response.status === 401) {
    dispatchEvent(new Event("unauthenticated"));
  }
  if (!response.ok) {
    const message = reply?.error ?? `The request failed with HTTP status ${response.status}.`;
    throw Object.assign(new Error(message), { status: response.status, reply });
  }
  return reply;
}

/** Keeps the digits of integers beyond 2^53, which a double would round. */
export function parseJson(text) {
  return JSON.parse(text, (_key, value, context) =>
    Number.isInteger(value) && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source)
      ? JSON.rawJSON(context.source)
      : value,
  );
}

/** Keeps the spelling of every number, such as `500.0`, so that it is written back unchanged. */
export function parseExactJson(text) {
  return JSON.parse(text, (_key, value, context) =>
    typeof value === "number" && context && context.source !== String(value)
      ? JSON.rawJSON(context.source)
      : value,
  );
}

/** Parses `maxDepth` levels of arrays and objects. A deeper one becomes the string of its source. */
export function parseShallowJson(text, maxDepth) {
  const parts = [];
  let depth = 0;
  let start = 0;
  for (const { 0: token, index } of text.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]/g)) {
    if ("[{".includes(token) && depth++ === maxDepth) {
      parts.push(text.slice(start, index));
      start = index;
    } else if ("]}".includes(token) && --depth === maxDepth) {
      parts.push(JSON.stringify(text.slice(start, index + 1)));
      start = index + 1;
    }
  }
  return JSON.parse(parts.join("") + text.slice(start));
}

/** Converts a number of `parseJson` to a double. */
export function toDouble(value) {
  return Number(value?.rawJSON ?? value);
}
