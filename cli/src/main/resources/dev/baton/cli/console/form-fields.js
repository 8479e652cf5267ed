// Composable form fields. Each is `{element, readValue}`; a disabled control reads as undefined.
import { parseJson } from "./api.js";
import { createButton, createElement } from "./dom.js";

/**
 * `list` is the ID of a datalist. `parseValue` gets the text, and whether it was edited. By default
 * an unedited field reads as `value`, whose line breaks a control would drop or convert.
 */
export function createTextField(
  label,
  value,
  {
    list,
    tagName = "input",
    parseValue = (text, isEdited) => (isEdited ? text.trim() || undefined : value),
    ...properties
  } = {},
) {
  const input = createElement(tagName, { ...properties, value: value ?? "" });
  const initialText = input.value;
  if (list) {
    input.setAttribute("list", list);
  }
  return createField(label, input, () => parseValue(input.value, input.value !== initialText));
}

export function createNumberField(label, value, properties) {
  const parseNumber = (text) => (/^-?[1-9]\d*$/.test(text) ? parseJson(text) : Number(text));
  return createTextField(label, value?.rawJSON ?? value, {
    type: "number",
    required: true,
    parseValue: (text, isEdited) => (isEdited ? parseNumber(text) : value),
    ...properties,
  });
}

/** `value` is offered even if `choices` lacks it, so that a form never alters what the API stored. */
export function createSelectField(
  label,
  value,
  choices,
  { getLabel = String, ...properties } = {},
) {
  const options = [...new Set([...choices, value])].map(
    (choice) => new Option(getLabel(choice), choice),
  );
  const select = createElement("select", properties, ...options);
  select.value = value;
  return createField(label, select, () => select.value);
}

export function createCheckboxField(label, checked) {
  const control = createElement("input", { type: "checkbox", checked });
  return {
    control,
    element: createElement("label", { className: "checkbox" }, control, label),
    readValue: () => (control.checked && !control.disabled) || undefined,
  };
}

/** Reads as an object with a value for each of `fields`, and the other properties of `original`. */
export function createGroupField(original, fields) {
  const entries = Object.entries(fields);
  for (const [name, field] of entries) {
    field.control?.setAttribute("name", name);
  }
  return {
    element: createElement(
      "div",
      { className: "row" },
      ...entries.map(([, field]) => field.element),
    ),
    readValue: () => ({
      ...original,
      ...Object.fromEntries(entries.map(([name, field]) => [name, field.readValue()])),
    }),
  };
}

/** Reads as an array. `createItem` returns the field for a value, or without one for a new item. */
export function createListField(title, itemName, values, createItem) {
  const items = new Set();
  const addButton = createButton(`Add ${itemName}`, () =>
    addItem().querySelector("input, select").focus(),
  );
  const element = createElement(
    "fieldset",
    { className: "stack field-list" },
    createElement("legend", {}, title),
    addButton,
  );
  const addItem = (value) => {
    const item = createItem(value);
    const removeItem = () => {
      items.delete(item);
      row.remove();
      addButton.focus();
    };
    const row = createElement(
      "div",
      { className: "row field-item" },
      item.element,
      createButton(`Remove ${itemName}`, removeItem),
    );
    items.add(item);
    addButton.before(row);
    return row;
  };
  (values ?? []).forEach(addItem);
  return { control: element, element, readValue: () => [...items].map((item) => item.readValue()) };
}

/** Calls `listener` with the value of a select field, now and after each change. */
export function watchSelection({ control }, listener) {
  control.addEventListener("change", () => listener(control.value));
  listener(control.value);
}

function createField(label, control, readControl) {
  return {
    control,
    element: createElement("label", {}, label, control),
    readValue: () => (control.disabled ? undefined : readControl()),
  };
}
