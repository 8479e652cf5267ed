// Creates, edits and deletes a trigger or an SLO.
import { callApi, parseExactJson } from "./api.js";
import { getElement } from "./dom.js";
import { mergeEdit } from "./merge-edit.js";
import { createSloFields, createTriggerFields } from "./rule-fields.js";

const KINDS = {
  triggers: { noun: "trigger", createFields: createTriggerFields },
  slos: { noun: "SLO", createFields: createSloFields },
};

/** Identifies the latest dialog, so that a late reply does not affect another one. */
let dialogCount = 0;

/** A new rule has only a `dataset`. */
export async function openRuleDialog(kind, listedRule) {
  const dialogNumber = ++dialogCount;
  const { noun, createFields } = KINDS[kind];
  const buildPath = (dataset) => `/1/${kind}/${encodeURIComponent(dataset)}`;
  const path = `${buildPath(listedRule.dataset)}/${listedRule.id}`;
  const rule = listedRule.id ? await readRule(path).catch(() => listedRule) : listedRule;
  if (dialogNumber !== dialogCount) {
    return;
  }
  const fields = createFields(rule);
  const initial = fields.readValue();
  const saveRule = async () => {
    const edited = fields.readValue();
    if (rule.id) {
      const latest = await readRule(path);
      await callApi("PUT", path, mergeEdit({ original: rule, initial, edited, latest }));
    } else {
      await callApi("POST", buildPath(edited.dataset ?? rule.dataset), edited);
    }
  };
  getElement("rule-actions").disabled = false;
  getElement("rule-title").textContent = `${rule.id ? "Edit" : "New"} ${noun}`;
  getElement("rule-fields").replaceChildren(fields.element);
  getElement("rule-error").textContent = "";
  getElement("rule-form").onsubmit = (event) => {
    event.preventDefault();
    sendChange(saveRule);
  };
  getElement("cancel-rule").onclick = () => getElement("rule-dialog").close();
  getElement("delete-rule").hidden = !rule.id;
  getElement("delete-rule").onclick = () => {
    if (confirm(`Delete the ${noun} "${rule.name}"? Its alerts resolve.`)) {
      sendChange(() => callApi("DELETE", path));
    }
  };
  getElement("rule-dialog").showModal();
}

function readRule(path) {
  return callApi("GET", `${path}?require_status=false`, undefined, undefined, parseExactJson);
}

async function sendChange(sendRequests) {
  const dialogNumber = dialogCount;
  getElement("rule-error").textContent = "";
  getElement("rule-actions").disabled = true;
  const error = await sendRequests().then(
    () => undefined,
    (failure) => failure,
  );
  const message =
    error?.status === 403
      ? "This key is read-only. Sign in with a query key to change rules."
      : error?.message;
  if (dialogNumber !== dialogCount || !getElement("rule-dialog").open) {
    if (error) {
      alert(`An earlier change of a rule failed. ${message}`);
    }
  } else if (error) {
    getElement("rule-error").textContent = message;
    getElement("rule-actions").disabled = false;
  } else {
    getElement("rule-dialog").close();
  }
}
