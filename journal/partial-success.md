# Rejecting single events

Release 0.1.0 refused a whole request for one invalid event. Clients do not retry a 400 or 413, so one long log line
cost its 499 neighbors. But the decoders write straight into columns, and find a fault when half of the event is stored.

| Option | Verdict |
| --- | --- |
| Validate first, then decode | Not built. Every valid request would be parsed twice. |
| Undo the row in the builder | Not built. Its dictionary entries and field names must go too, or a rejected megabyte is still stored. That needs deletion in the hash tables. |
| Note the rejected events, and decode again without them | Chosen. A valid request pays one bit test per event. |

A batch of 50,000 four-field events takes 0.26 to 0.34 µs per event, and 0.50 to 0.59 with one rejected event (five runs).
The second pass also keeps rejected events from deciding whether a request identifies itself.

OTLP/JSON is converted to protobuf first. The converter replaces an invalid member by a field with a reserved number, and the
decoder rejects the record when it meets that field. So one place counts rejections for both encodings.

## Cost for valid requests

CPU µs per event from `experiments/ingest-cost`, for 100 spans of 45 fields, with all of this release's decoder changes together.
On the busy machine, consecutive runs of 0.1.0 gave 3.5 to 6.3 for Events JSON. So each pair ran at the same time on one core.

| Format | 0.1.0 | Now |
| --- | --- | --- |
| OTLP protobuf | 3.18, 2.52, 2.83, 3.84, 2.48, 2.57 | 3.23, 2.72, 2.71, 3.50, 2.60, 2.60 |
| OTLP/JSON | 9.03, 7.62, 7.13 | 8.50, 7.73, 7.61 |
| Events JSON | 3.92, 3.94, 3.37 | 3.92, 3.85, 3.24 |
| MessagePack, mean and range of nine | 6.71 (5.59 to 9.29) | 6.92 (5.48 to 9.91) |

MessagePack was 5% slower at first. Moving the conversion of non-string keys out of the hot method changed nothing. Removing a
wrapper method from the recursion gave the 3% above, a step that is within the noise.

## Smaller decisions

- A request with no valid event is still a 400 or 413. A 200 would hide it from every script that checks only the status.
- Wire types alone do not detect a request at the wrong path: a log record with only a body is a well-formed span with only a name.
  So protobuf spans need a span ID, and metrics a name.
- The batch ID is still the hash of the body, and omits `X-Honeycomb-Dataset`, so both releases give a resend the same ID.
  The price is that one self-identifying body sent to two datasets by that header is stored once.
- Sample rates are stored as integers. A threshold for 75% therefore counts 1 instead of 1.33. Fractions need a new block format.
