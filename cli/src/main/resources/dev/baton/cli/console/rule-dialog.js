// Creates, edits and deletes a trigger or an SLO.
import { callApi } from "./api.js";
import { getElement } from "./dom.js";
import { createSloFields, createTriggerFields } from "./rule-fields.js";

const KINDS = {
  triggers: { noun: "trigger", createFields: createTriggerFields },
  slos: { noun: "SLO", createFields: createSloFields },
};

/** A new `rule` has only a `dataset`. */
export function openRuleDialog(kind, rule) {
  const { noun, createFields } = KINDS[kind];
  const fields = createFields(rule);
  const buildPath = (dataset) =>
    `/1/${kind}/${encodeURIComponent(dataset)}${rule.id ? `/${rule.id}` : ""}`;
  getElement("rule-title").textContent = `${rule.id ? "Edit" : "New"} ${noun}`;
  getElement("rule-fields").replaceChildren(fields.element);
  getElement("rule-error").textContent = "";
  getElement("rule-form").onsubmit = (event) => {
    event.preventDefault();
    const { dataset = rule.dataset, ...definition } = fields.readValue();
    sendChange(rule.id ? "PUT" : "POST", buildPath(dataset), definition);
  };
  getElement("cancel-rule").onclick = () => getElement("rule-dialog").close();
  getElement("delete-rule").hidden = !rule.id;
  getElement("delete-rule").onclick = () => {
    if (confirm(`Delete the ${noun} "${rule.name}"? Its alerts resolve.`)) {
      sendChange("DELETE", buildPath(rule.dataset));
    }
  };
  getElement("rule-dialog").showModal();
}

async function sendChange(method, path, definition) {
  getElement("rule-error").textContent = "";
  getElement("rule-actions").disabled = true;
  try {
    await callApi(method, path, definition);
    getElement("rule-dialog").close();
  } catch (error) {
    getElement("rule-error").textContent =
      error.status === 403
        ? "This key is read-only. Sign in with a query key to change rules."
        : error.message;
  } finally {
    getElement("rule-actions").disabled = false;
  }
}
