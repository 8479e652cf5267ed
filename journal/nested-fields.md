# Fields inside objects

Objects are stored as JSON text, so in 0.1.0 a query on `http.status` silently found nothing in `{"http": {"status": 503}}`.

| Option | Verdict |
| --- | --- |
| Flatten at ingest | Not built. Stored events would still need a second path, the export would change shape, and an object keyed by user IDs would exceed the limit on fields. |
| Teach each reader about paths | Not built. Filters, breakdowns, calculations and the ranking bound would each need it. |
| Extract the member in `Block.findColumns`, into a temporary block | Chosen. Every reader sees ordinary columns, with their statistics and dictionaries. |

Each distinct object is parsed once for each field, and an open block keeps up to eight extracted fields. A block without JSON columns pays
one pass over its directory.

The price is the parsing. `SUM` over 50,000 distinct objects of four members took 311 to 470 ns per event, against 4.0 to 4.8 for the same
values as top-level fields (four runs after a warm-up, on a busy machine). Extracting frequent members when files are merged could close
that gap, but needs a new format.

Numeric text is likewise parsed when it is read, once per dictionary entry. An ID in a filter is instead expanded into the few
notations in which it may be stored, because converting the stored values would bypass the Bloom filters of trace lookups.
