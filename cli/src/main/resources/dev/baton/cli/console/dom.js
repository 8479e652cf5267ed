// Builds DOM nodes. Strings always become text nodes, so data is never parsed as markup.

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

/** Replaces the children of an element only if they differ, which preserves focus and selection. */
export function setChildren(id, ...children) {
  const current = getElement(id).childNodes;
  if (
    current.length !== children.length ||
    children.some((child, index) => !child.isEqualNode(current[index]))
  ) {
    getElement(id).replaceChildren(...children);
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
