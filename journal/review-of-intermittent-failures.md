# K60: A review of the fixes of three intermittent failures

Three commits just before d2bc3f6c answered failures of the system tests, and nobody else had checked them. A model that did not write them read each
against the present code. It ran nothing for this review.

| Commit | Verdict |
| --- | --- |
| a2632824 | It took a timeout for absence twice: a job node that was silent for 10 s lost its more recent state, and `abandon` took a silent job node for one that had read nothing. Later fixes replaced both: `GapRecovery` waits for every job node, and `abandon` always records a gap. |
| adca2f71 | Sound. It only refuses more: a diverged copy, and a gap that a failed source might fill. |
| 43e55d50 | Sound for data. A controller that has lost its quorum passes `/readyz` for 2 s more, but serves no metadata then. |
