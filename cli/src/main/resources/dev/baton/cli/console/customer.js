// The entry point of the customer's view.
import { getElement, setBadge } from "./dom.js";
import { formatDuration } from "./format.js";
import { initializeQueryForm, loadSuggestions, readQueryForm } from "./query-form.js";
import { renderAnswer, renderEvents } from "./query-results.js";
import { refreshRules } from "./rule-tables.js";
import { callApi, pollWhileVisible, signIn } from "./session.js";

const REFRESH_INTERVAL_MS = 2000;
const RECENT_EVENT_COUNT = 20;
let activeQuery;

async function refreshAnswer() {
  const query = activeQuery;
  const { dataset, specification } = query;
  try {
    const search = {
      filters: specification.filters,
      time_range: specification.time_range,
      limit: RECENT_EVENT_COUNT,
    };
    const [answer, recent] = await Promise.all([
      callApi("POST", `/1/query/${encodeURIComponent(dataset)}`, specification),
      callApi("POST", `/1/search/${encodeURIComponent(dataset)}`, search),
    ]);
    if (query === activeQuery) {
      getElement("query-error").textContent = "";
      const stalenessMs = Math.max(...answer.coverage.map((entry) => entry.staleness_ms));
      setBadge(
        "freshness",
        `Complete as of ${formatDuration(stalenessMs)} before the query`,
        "good",
      );
      renderAnswer(specification, answer);
      renderEvents(recent.events);
    }
  } catch (error) {
    if (query === activeQuery) {
      getElement("query-error").textContent = error.message;
      setBadge("freshness", "Out of date", "bad");
    }
  }
}

function submitQuery(event) {
  event.preventDefault();
  activeQuery = readQueryForm();
  getElement("events").replaceChildren();
  refreshAnswer();
  loadSuggestions();
}

await signIn("/1/datasets");
initializeQueryForm();
getElement("query-form").onsubmit = submitQuery;
activeQuery = readQueryForm();
pollWhileVisible(REFRESH_INTERVAL_MS, () => getElement("live").checked && refreshAnswer());
pollWhileVisible(REFRESH_INTERVAL_MS, refreshRules);
