package dev.baton.verify.history;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;

/** An environment that a run created for itself, so that it knows every event in it. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record TestEnvironment(
    String name, List<Integer> partitions, String ingestKey, String queryKey) {
  @Override
  public String toString() {
    return name;
  }
}
