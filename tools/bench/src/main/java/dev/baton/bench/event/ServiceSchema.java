package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The dataset, routes and attributes of one service. Immutable. */
public final class ServiceSchema {
  /** The number of fields of an event without custom attributes, as flat JSON with its time. */
  public static final int BASE_FIELD_COUNT = 40;

  private static final List<String> METHODS =
      List.of("GET", "GET", "POST", "GET", "PUT", "GET", "POST", "DELETE");

  private final String name;
  private final long seed;
  private final List<HttpRoute> routes;
  private final List<Field> resourceFields;
  private final List<Field> eventFields;

  record HttpRoute(
      byte[] method, byte[] template, byte[] operationName, byte[] urlPrefix, byte[] statement) {}

  private ServiceSchema(
      String name, String namespace, int customFieldCount, SplittableRandom random) {
    this.name = name;
    seed = random.nextLong();
    List<String> nouns = drawNouns(Outcome.ROUTE_COUNT, random);
    routes =
        IntStream.range(0, Outcome.ROUTE_COUNT)
            .mapToObj(index -> createRoute(METHODS.get(index), nouns.get(index), namespace))
            .toList();
    resourceFields = FieldCatalog.createResourceFields(name, namespace, random);
    eventFields =
        Stream.concat(
                FieldCatalog.COMMON_FIELDS.stream(),
                FieldCatalog.createCustomFields(namespace, customFieldCount, random).stream())
            .toList();
  }

  /**
   * Returns the services of one customer, at most 48, whose events have {@code fieldCount} fields,
   * from 40 to 700.
   */
  public static List<ServiceSchema> createServices(int serviceCount, int fieldCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String namespace = new String(random.ints(4, 'a', 'z' + 1).toArray(), 0, 4);
    return drawNouns(serviceCount, random).stream()
        .map(noun ->
            new ServiceSchema(noun + "-service", namespace, fieldCount - BASE_FIELD_COUNT, random))
        .toList();
  }

  /** Returns {@code service.name}, which is also the dataset. */
  public String name() {
    return name;
  }

  public String getRouteTemplate(int routeIndex) {
    return new String(routes.get(routeIndex).template(), UTF_8);
  }

  public List<String> listNumericFields() {
    return listFields(
        field -> field instanceof Field.Integral || field instanceof Field.Fractional);
  }

  public List<String> listTextFields() {
    return listFields(field -> field instanceof Field.Text);
  }

  long seed() {
    return seed;
  }

  List<HttpRoute> routes() {
    return routes;
  }

  List<Field> resourceFields() {
    return resourceFields;
  }

  List<Field> eventFields() {
    return eventFields;
  }

  private List<String> listFields(Predicate<Field> isIncluded) {
    return Stream.concat(resourceFields.stream(), eventFields.stream())
        .filter(isIncluded)
        .map(field -> new String(field.name(), UTF_8))
        .toList();
  }

  private static List<String> drawNouns(int count, SplittableRandom random) {
    List<String> nouns = new ArrayList<>(FieldCatalog.NOUNS);
    Collections.shuffle(nouns, random);
    return nouns.subList(0, count);
  }

  private static HttpRoute createRoute(String method, String noun, String namespace) {
    String path = "/api/v2/" + noun + "s/";
    String statement =
        switch (method) {
          case "GET" -> "SELECT id, state, updated_at FROM " + noun + "s WHERE id = $1";
          case "POST" -> "INSERT INTO " + noun + "s (id, tenant_id, state) VALUES ($1, $2, $3)";
          default -> "UPDATE " + noun + "s SET state = $1, updated_at = now() WHERE id = $2";
        };
    return new HttpRoute(
        method.getBytes(UTF_8),
        (path + "{id}").getBytes(UTF_8),
        (method + " " + path + "{id}").getBytes(UTF_8),
        ("https://api." + namespace + ".example" + path).getBytes(UTF_8),
        statement.getBytes(UTF_8));
  }
}
