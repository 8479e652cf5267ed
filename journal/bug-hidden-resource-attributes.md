# connectors-3: A point's attribute that hid a resource's merged several series

Found by a model testing connectors. Three hosts reported a gauge of 5 with the attribute `host.name=db-1`, and its `SUM` was 5.

**Cause.** The innermost attribute wins, and a series is identified by its stored fields.

**Fix.** `HiddenAttributes` keeps a different outer value as `resource.NAME` or `scope.NAME`. The first version compared whole encodings; the random comparison with
protobuf's classes showed that unknown fields then made equal values differ.

**Cost.** A second pass over each data point's attribute names, not measured. A cumulative series with such an attribute begins anew at the upgrade.

**Test.** `MetricAttributesTest.keepsTheOuterValuesThatAnAttributeHides`.
