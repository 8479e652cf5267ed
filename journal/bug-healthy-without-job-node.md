# runbook-2: The status was silent while no job node evaluated the rules

**Found by** a model following the runbooks. Its only job node had never started, and `baton status` printed just "Healthy."

**Cause.** The status names registered nodes that are down, and nothing asked whether a job node is registered.

**Fix.** The status has a warning then. It is no problem, because a cluster without rules may run without job nodes, and the controller does not read the rules.

**Test.** `ClusterStatusTest.namesTheLackOfAJobNode`. The status is still healthy if rules exist, so `ruleWithoutAJobNodeIsAProblem` is expected to fail.
