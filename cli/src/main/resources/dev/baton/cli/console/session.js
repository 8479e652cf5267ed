// Keeps the token for the life of the tab, and calls the API of the node that served the page.
import { getElement } from "./dom.js";

const TOKEN_KEY = "baton-token";
const READ_TIMEOUT_MS = 10_000;
const POST_TIMEOUT_MS = 90_000;

/** Resolves once a token is accepted for `probePath`. A link may carry it as `#token=...`. */
export async function signIn(probePath) {
  const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  let token = linkedToken ?? sessionStorage.getItem(TOKEN_KEY) ?? (await promptForToken());
  while (!(await storeTokenIfValid(token, probePath))) {
    token = await promptForToken();
  }
  getElement("sign-in").hidden = true;
  document.querySelector("main").hidden = false;
  Object.assign(getElement("sign-out"), { hidden: false, onclick: signOut });
}

/** Returns the parsed reply, or throws an error with the server's message and the `reply`. */
export async function callApi(method, path, body) {
  const response = await fetch(path, {
    method,
    headers: {
      authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      "content-type": "application/json",
    },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(method === "GET" ? READ_TIMEOUT_MS : POST_TIMEOUT_MS),
  });
  const reply = parseJson(await response.text());
  if (!response.ok) {
    throw Object.assign(new Error(reply.error), { reply });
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

/** Calls `refresh` now, and `intervalMs` after each call ends, while the tab is visible. */
export async function pollWhileVisible(intervalMs, refresh) {
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(() => pollWhileVisible(intervalMs, refresh), intervalMs);
}

async function storeTokenIfValid(token, probePath) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  try {
    await callApi("GET", probePath);
    return true;
  } catch (error) {
    sessionStorage.removeItem(TOKEN_KEY);
    getElement("sign-in-error").textContent = error.message;
    return false;
  }
}

function promptForToken() {
  const form = getElement("sign-in");
  form.hidden = false;
  getElement("token").select();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      resolve(getElement("token").value);
    };
  });
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
}
