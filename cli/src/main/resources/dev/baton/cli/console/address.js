// The address holds the whole state of a view as `#VIEW=JSON`, so reload, Back and links restore it.
import { parseJson } from "./api.js";

export function buildAddress(view, state) {
  return `#${new URLSearchParams({ [view]: JSON.stringify(state) })}`;
}

/** Returns the one of `views` that the address names, by default the first, and its state. */
export function readAddress(views) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const view = views.find((name) => parameters.has(name)) ?? views[0];
  return { view, state: parseJson(parameters.get(view) ?? "{}") };
}

/** Shows `view` at once, and reloads its data even if the address is unchanged. */
export function openView(view, state) {
  const address = buildAddress(view, state);
  if (address !== location.hash) {
    history.pushState(null, "", address);
  }
  dispatchEvent(new Event("hashchange"));
}
