// Sign-in and sign-out. The token is kept for the life of the tab.
import { callApi, TOKEN_KEY } from "./api.js";
import { getElement } from "./dom.js";

const REJECTION_KEY = "baton-token-rejected";

/**
 * Resolves once the tab has a token, which a link may carry as `#token=...`. Only a 401, at any
 * time, discards it: the page then returns to the form, and shows `rejectionMessage`.
 */
export async function signIn(probePath, rejectionMessage) {
  storeLinkedToken();
  addEventListener("hashchange", () => storeLinkedToken() && location.reload());
  let isRejected = sessionStorage.getItem(REJECTION_KEY) !== null;
  sessionStorage.removeItem(REJECTION_KEY);
  while (sessionStorage.getItem(TOKEN_KEY) === null) {
    getElement("sign-in-error").textContent = isRejected ? rejectionMessage : "";
    storeToken(await promptForToken());
    isRejected = await callApi("GET", probePath).then(
      () => false,
      (error) => error.status === 401,
    );
    if (isRejected) {
      sessionStorage.removeItem(TOKEN_KEY);
    }
  }
  addEventListener(
    "unauthenticated",
    () => {
      sessionStorage.setItem(REJECTION_KEY, "true");
      signOut();
    },
    { once: true },
  );
  getElement("sign-in").hidden = true;
  document.querySelector("main").hidden = false;
  Object.assign(getElement("sign-out"), { hidden: false, onclick: signOut });
}

/** Moves a token from the address to the tab's storage, and returns whether there was one. */
function storeLinkedToken() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (!parameters.has("token")) {
    return false;
  }
  storeToken(parameters.get("token"));
  parameters.delete("token");
  history.replaceState(null, "", parameters.size > 0 ? `#${parameters}` : location.pathname);
  return true;
}

/** Removes characters that no header can hold, such as a pasted zero-width space. */
function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.replace(/[^ -ÿ]/g, "").trim());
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
