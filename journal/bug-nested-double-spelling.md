# apps-2: Filters missed doubles in arrays and objects from MessagePack and OTLP

**Found by** a model testing clients. `[0.0005, 12345678.5]` was stored as `[5.0E-4,1.23456785E7]`, so a filter on its text matched one of three events, and a breakdown had two groups.

**Cause.** Nested values are compared as JSON text, and ingest spelled the doubles of binary encodings with `Double.toString`.

**Fix.** `JsonDoubles` writes them without an exponent from 10^-9 to 10^21. Batch IDs hash the request, so resends between releases still match.

**Cost.** Such a value has another text than before the upgrade, and so another group. That includes a metric's attribute, whose series then changes.

**Open.** JSON senders' own spellings stay distinct, as do those of stored events. Respelling in `CanonicalJson` would cover both. It was designed but not built: `1e15` would grow to 18 bytes, so a scan could need
four times the memory that it has reserved for a block, and one tenant could exhaust a node's heap. It would also break saved filters with a sender's spelling. A sound version needs the converted size in the block's header.

**Tests.** `UnusualValuesTest.storesANestedDoubleWithoutANeedlessExponent`. `CompositeValuesTest.countsSpellingsOfANestedNumberAsOneValue` is expected to fail.
