package dev.baton.log.segment;

import java.util.Random;

class InMemorySegmentStoreTest extends SegmentStoreContract {
  private static final Random RANDOM = new Random(1);
  private static final SegmentStore STORE = new InMemorySegmentStore(() -> RANDOM.nextInt(3));

  InMemorySegmentStoreTest() {
    super(STORE, STORE, () -> new CloseSafeSegmentStore(STORE));
  }
}
