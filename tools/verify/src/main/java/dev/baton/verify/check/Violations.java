package dev.baton.verify.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Collects the first violations of each kind. Thread-safe. */
public final class Violations {
  private static final int MAX_PER_KIND = 10;

  private final Map<Violation.Kind, List<Violation>> byKind = new EnumMap<>(Violation.Kind.class);

  public synchronized void addViolation(Violation.Kind kind, String detail) {
    List<Violation> sameKind = byKind.computeIfAbsent(kind, _ -> new ArrayList<>());
    if (sameKind.size() < MAX_PER_KIND) {
      sameKind.add(new Violation(kind.getPromise(), kind, detail));
    }
  }

  public synchronized List<Violation> toList() {
    return byKind.values().stream().flatMap(List::stream).toList();
  }
}
