// Builds DOM nodes. Strings always become text nodes, so data is never parsed as markup.
import { formatTime } from "./format.js";

const ACTION_ERROR_LIFETIME_MS = 30_000;

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** `tone` is good, warning, bad, active or neutral. */
export function createBadge(text, tone) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

export function setBadge(id, text, tone) {
  Object.assign(getElement(id), { textContent: text, className: `badge ${tone}`, hidden: false });
}

export function createLegendItem(label, swatchClass) {
  return createElement(
    "span",
    {},
    createElement("i", { className: `swatch ${swatchClass}` }),
    label,
  );
}

/** Each column is `{title, getCell, isNumeric}`; `getCell` returns a string or a node. */
export function createTable(rows, columns, emptyText = "None") {
  if (rows.length === 0) {
    return createElement("p", { className: "muted" }, emptyText);
  }
  const createRow = (tagName, getContent) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) =>
        createElement(
          tagName,
          { className: column.isNumeric ? "numeric" : "" },
          getContent(column),
        ),
      ),
    );
  return createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createRow("th", (column) => column.title),
    ),
    createElement(
      "tbody",
      {},
      ...rows.map((row) => createRow("td", (column) => column.getCell(row))),
    ),
  );
}

export function createLink(text, href) {
  return createElement("a", { href }, text);
}

export function createButton(text, onclick, properties = {}) {
  return createElement("button", { type: "button", onclick, ...properties }, text);
}

export function createNotice(text, tone) {
  return createElement("p", { className: `notice ${tone}` }, text);
}

/** Shows why an action failed. Its cause may pass, so the message has a time and expires. */
export function showActionError(id, message) {
  const text = new Text(`At ${formatTime(Date.now())}: ${message}`);
  getElement(id).replaceChildren(text);
  setTimeout(() => text.remove(), ACTION_ERROR_LIFETIME_MS);
}

/**
 * Replaces only the descendants that differ, which preserves focus and selection. An element with
 * equal attributes keeps its old handlers, so those may depend only on what its attributes identify.
 */
export function setChildren(id, ...children) {
  patchChildren(getElement(id), children);
}

export function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (!current.cloneNode().isEqualNode(child.cloneNode())) {
      current.replaceWith(child);
    } else if (!current.isEqualNode(child)) {
      patchChildren(current, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) {
    parent.lastChild.remove();
  }
}

/** Replaces the options of a select element, and keeps its value if that is still offered. */
export function setOptions(id, values, getLabel = (value) => value) {
  const selected = getElement(id).value;
  setChildren(id, ...values.map((value) => new Option(getLabel(value), value)));
  if (values.includes(selected)) {
    getElement(id).value = selected;
  }
}
