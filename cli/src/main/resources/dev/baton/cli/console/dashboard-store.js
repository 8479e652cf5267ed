// Dashboards of `{name, queries}` in the browser's storage. They hold no keys and no results.
import { parseJson } from "./api.js";

const KEY_PREFIX = "baton-dashboard-v1:";

export function listDashboardNames() {
  return Object.keys(localStorage)
    .filter((key) => key.startsWith(KEY_PREFIX))
    .map((key) => key.slice(KEY_PREFIX.length))
    .sort();
}

/** Returns null if no dashboard has that `name`. */
export function findDashboard(name) {
  return parseJson(localStorage.getItem(KEY_PREFIX + name));
}

export function saveDashboard(dashboard) {
  localStorage.setItem(KEY_PREFIX + dashboard.name, JSON.stringify(dashboard));
}

export function deleteDashboard(name) {
  localStorage.removeItem(KEY_PREFIX + name);
}
