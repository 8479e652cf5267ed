package dev.baton.testing.damage;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One column of the matrix, which applies to every kind of file. */
record Scenario(Damage damage, boolean isCrash, boolean startsFirst) {
  static List<Scenario> listAll() {
    return Stream.of(Damage.values())
        .flatMap(damage ->
            IntStream.range(0, 4).mapToObj(bits -> new Scenario(damage, bits < 2, bits % 2 == 0)))
        .toList();
  }

  @Override
  public String toString() {
    return damage + (isCrash ? "/crash" : "/stop") + (startsFirst ? "/first" : "/last");
  }
}
