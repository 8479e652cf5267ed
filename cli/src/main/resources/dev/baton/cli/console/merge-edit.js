/**
 * Applies the differences between a form's `initial` and `edited` values to `latest`. The form was
 * filled from `original`. Throws if both it and `latest` changed the same list or single value.
 */
export function mergeEdit({ original, initial, edited, latest }, field) {
  if (isEqual(initial, edited)) {
    return latest;
  }
  if ([original, initial, edited, latest].every((value) => value?.constructor === Object)) {
    const mergeField = (name) =>
      mergeEdit(
        {
          original: original[name],
          initial: initial[name],
          edited: edited[name],
          latest: latest[name],
        },
        name,
      );
    return {
      ...latest,
      ...Object.fromEntries(Object.keys(edited).map((name) => [name, mergeField(name)])),
    };
  }
  if (!isEqual(original, latest) && !isEqual(edited, latest)) {
    throw new Error(`"${field}" was changed elsewhere meanwhile. Cancel, and edit the rule again.`);
  }
  return edited;
}

/** Ignores `triggered`, which is the status within a burn alert. */
function isEqual(first, second) {
  const omitStatus = (name, value) => (name === "triggered" ? undefined : value);
  return JSON.stringify(first, omitStatus) === JSON.stringify(second, omitStatus);
}
