# Tests that had never been seen to fail

Some tests were written after their fixes, and had only passed. A model disabled each fix in a copy of the code, and ran its test once. All failed, so none needed a repair.

| Disabled | Failing tests |
| --- | --- |
| A new rule's second attempt beyond its share | `RuleStoreTest.newRuleThatFitsNoShareIsCheckedAgainstTheTotal`, `RuleApiTest.limitsFiltersOfEnvironment` and `limitsSketchesOfEnvironmentByTheirState` |
| The controllers' time for an edit | `RuleStoreTest.editHasTheControllersTimeIfThisClockIsBehind` |
| The rounding of a burn alert's value | `AlertEvaluationTest.budgetRateFiresAtExactlyItsThreshold` |
| The pause after misplaced events | `DelayedEvaluationTest.clockThatChangesDuringAnOutageCausesNoAlert` |
| The check for a full history of edits | `DelayedEvaluationTest.fifthEditDoesNotJudgeTheTimeBeforeIt` |
| The record of a discarded log | `GapRecoveryTest.discardedLogIsAGapAndResolvesAlerts` |
| The tag of JSON group keys | `GroupedAggregationTest.arrayDiffersFromItsTextExceptInAnOlderRule` |
| The end of a gauge's series, and its earlier warning | `MetricHistoryTest.sumOfALevelOmitsASeriesThatHasEnded`, `pointWithoutAValueEndsItsSeries` and `sumOfALevelKeepsSlowerAndLateSeries` |
| Ignoring the commit of a replica that is given up (audit-1) | `AvoidableLossTest.commitOfAReplicaThatIsGivenUpKeepsNoBatchId` |
| The guard of a Kafka preflight (K59) | The two refusals of `KafkaTrialGuardTest`. It does not cover the guard's call in `SwitchCommand` |
| The reset of a bookie connection past TLS; its limit to recent losses | One case each of `LossyChannelResetTest` |

The fixes were disabled together, except for the last two: without the reset, the test that expects none passed.
