// Orders the events of a trace depth-first.

/**
 * Returns `{event, depth, isOrphan}` for each of `events` exactly once, also if span IDs repeat or
 * form a cycle. An orphan names a parent that is not among them. Siblings keep their order.
 */
export function buildTraceRows(events) {
  const spanIds = new Set(events.map((event) => getId(event, "trace.span_id")));
  spanIds.delete("");
  const hasParent = (event) => spanIds.has(getId(event, "trace.parent_id"));
  const childrenById = Map.groupBy(events.filter(hasParent), (event) =>
    getId(event, "trace.parent_id"),
  );
  // The roots come first. The other events are at depth 0 only if no root leads to them.
  const stack = [...events.filter((event) => !hasParent(event)), ...events]
    .map((event) => ({ event, depth: 0 }))
    .reverse();
  const rowsByEvent = new Map();
  while (stack.length > 0) {
    const { event, depth } = stack.pop();
    if (!rowsByEvent.has(event)) {
      rowsByEvent.set(event, {
        event,
        depth,
        isOrphan: getId(event, "trace.parent_id") !== "" && !hasParent(event),
      });
      const spanId = getId(event, "trace.span_id");
      stack.push(
        ...(childrenById.get(spanId) ?? [])
          .map((child) => ({ event: child, depth: depth + 1 }))
          .reverse(),
      );
      childrenById.delete(spanId);
    }
  }
  return [...rowsByEvent.values()];
}

/** Ignores case, hyphens and leading zeros in a hexadecimal ID, as filters do. */
function getId(event, field) {
  const value = event.data[field] ?? "";
  const id = typeof value === "string" ? value : JSON.stringify(value);
  return /^[\da-f-]*$/i.test(id) ? id.toLowerCase().replace(/^[0-]+|-/g, "") : id;
}
