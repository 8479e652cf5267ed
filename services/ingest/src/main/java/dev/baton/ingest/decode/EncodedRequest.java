package dev.baton.ingest.decode;

import dev.baton.log.Batch;

/** The valid events of a request, and the report on its other events. */
public record EncodedRequest(Batch batch, Rejections rejections) {}
