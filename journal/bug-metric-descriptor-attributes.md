# connectors-2: An attribute named `metric.type` made `SUM` add a counter's totals

Found by a model testing connectors. A cumulative counter that rose to 100 had a `SUM` of 550.

**Cause.** The attribute replaced the field by which queries recognize a data point.

**Fix.** In metrics, an attribute of any level with the name of one of `Field.METRIC_DESCRIPTORS` is stored as `attribute.NAME`. Stored points do not change.

**Test.** `MetricAttributesTest.attributeDoesNotReplaceTheDescriptionOfAMetric`.
