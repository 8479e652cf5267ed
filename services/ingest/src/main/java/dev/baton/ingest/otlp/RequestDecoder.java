package dev.baton.ingest.otlp;

import static dev.baton.ingest.otlp.ProtoReader.BYTES;
import static dev.baton.ingest.otlp.ProtoReader.FIELD;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.InvalidInputException;
import java.util.function.IntSupplier;

/**
 * Walks the structure that all signals share: resources, their scopes, and the scopes' records. A
 * resource or scope may follow its records on the wire, so each group is read in several passes.
 */
record RequestDecoder(ProtoReader input, FieldWriter fields, RecordDecoder records) {
  private static final int RESOURCE_GROUPS = 1 * FIELD + BYTES;

  /** The Resource of a resource's group, or the InstrumentationScope of a scope's. */
  private static final int GROUP_HEADER = 1 * FIELD + BYTES;

  private static final int GROUP_MEMBERS = 2 * FIELD + BYTES;

  /** A resource's groups by instrumentation library, which have the layout of those by scope. */
  static final int RETIRED_SCOPE_GROUPS = 1000 * FIELD + BYTES;

  private static final int RESOURCE_ATTRIBUTES = 1 * FIELD + BYTES;
  private static final int SCOPE_NAME = 1 * FIELD + BYTES;
  private static final int SCOPE_VERSION = 2 * FIELD + BYTES;
  private static final int SCOPE_ATTRIBUTES = 3 * FIELD + BYTES;

  void decodeRequest(String signalType) {
    int start = input.position();
    if (input.hasRemaining() && !input.seekField(RESOURCE_GROUPS)) {
      throw new InvalidInputException("the body has no field of an OTLP export request");
    }
    input.rewindTo(start);
    fields.runInScope(() -> {
      fields.putConstant(Field.SIGNAL_TYPE, signalType.getBytes(UTF_8));
      input.forEachMessage(RESOURCE_GROUPS, this::decodeResourceGroup);
    });
  }

  private void decodeResourceGroup() {
    int start = input.position();
    int resourceBytes = measureHeader();
    // Senders that write both fields repeat the same records in them.
    int membersTag = input.seekField(GROUP_MEMBERS) ? GROUP_MEMBERS : RETIRED_SCOPE_GROUPS;
    input.rewindTo(start);
    fields.runInScope(() -> {
      if (fields.decodeOrReject(
          () -> fields.copyResource(GROUP_HEADER, RESOURCE_ATTRIBUTES),
          () -> sumOverMessages(membersTag, this::countScopeRecords))) {
        input.rewindTo(start);
        records.inspectResource(GROUP_HEADER, RESOURCE_ATTRIBUTES);
        input.rewindTo(start);
        input.forEachMessage(membersTag, () -> decodeScopeGroup(resourceBytes));
      }
    });
  }

  private void decodeScopeGroup(int resourceBytes) {
    int start = input.position();
    int sharedBytes = resourceBytes + measureHeader();
    fields.runInScope(() -> {
      if (fields.decodeOrReject(
          () -> input.forEachMessage(GROUP_HEADER, this::copyScopeFields),
          this::countScopeRecords)) {
        input.rewindTo(start);
        records.inspectScope(GROUP_HEADER, SCOPE_ATTRIBUTES);
        input.rewindTo(start);
        input.forEachMessage(GROUP_MEMBERS, () -> records.decodeRecord(sharedBytes));
      }
    });
  }

  private int countScopeRecords() {
    return sumOverMessages(GROUP_MEMBERS, records::countRecords);
  }

  private int sumOverMessages(int tag, IntSupplier counter) {
    int[] sum = {0};
    input.forEachMessage(tag, () -> sum[0] += counter.getAsInt());
    return sum[0];
  }

  private void copyScopeFields() {
    int start = input.position();
    if (input.seekFieldFrom(start, SCOPE_NAME)) {
      fields.copyString(Field.LIBRARY_NAME);
    }
    if (input.seekFieldFrom(start, SCOPE_VERSION)) {
      fields.copyString(Field.LIBRARY_VERSION);
    }
    input.rewindTo(start);
    fields.copyAttributes(SCOPE_ATTRIBUTES);
  }

  /** Returns the size of the current group's header, and leaves the position unchanged. */
  private int measureHeader() {
    int start = input.position();
    int headerBytes = 0;
    while (input.seekField(GROUP_HEADER)) {
      int length = input.readLength();
      input.skipBytes(length);
      headerBytes += length;
    }
    input.rewindTo(start);
    return headerBytes;
  }
}
