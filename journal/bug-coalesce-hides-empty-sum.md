# apps-4: A formula with `COALESCE` resolved when one of its sums had no events

**Found by** a model testing clients. `COALESCE($paid / $total, 1) < 0.5` fired while some orders were paid, and resolved once none was.

**Cause.** A sum without values became 0 only if the formula had no value otherwise, and `COALESCE` gave it one.

**Fix.** The zeros depend only on the group. A group that never had a sum is remembered only if zeros give it the same value; otherwise its second evaluation would contradict its first.

**Test.** `SilenceTest.formulaFiresWhenOneOfItsSumsStops`, and `groupThatNeverHadASumKeepsTheDefaultOfItsFormula` for the second rule.
