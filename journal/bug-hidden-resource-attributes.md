# connectors-3: A point's attribute that hid a resource's merged several series

Found by a model testing connectors. Three hosts reported a gauge of 5 with the attribute `host.name=db-1`, and its `SUM` was 5.

**Cause.** The innermost attribute wins, and a series is identified by its stored fields.

**Fix.** `HiddenAttributes` keeps a different outer value as `resource.NAME` or `scope.NAME`. The first version compared whole encodings; the random comparison with
protobuf's classes showed that unknown fields then made equal values differ.

**Cost.** A second pass over each data point's attribute names, not measured.

**Two bugs of the first fix,** found by a model testing it. The new field made a running series a second one at the upgrade, so a counter's whole total counted again
(storefix-1). The second attempt gave it only to series that start after the finalization. A gauge's first restart then looked like a second series, and its `SUM` doubled
(storefix-9). So only a cluster that was created at level 4 keeps hidden values, and the bug remains on upgraded ones. Not tried: a series ID that ignores these fields
unless two points would collide. The kept value
also replaced a real attribute named `resource.NAME` (storefix-3), which now wins.

**Tests.** `MetricAttributesTest.keepsTheOuterValuesThatAnAttributeHides`, `seriesOfAnUpgradedClusterKeepsItsFields` and `hiddenValueReplacesNoAttributeOfItsNewName`.
