package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The dataset, routes and attributes of one service. Thread-safe. */
public final class ServiceSchema {
  /** The number of fields of an event without custom attributes, as flat JSON with its time. */
  public static final int BASE_FIELD_COUNT = 40;

  private static final int VARIED_POD_FIELD_COUNT = 7;
  private static final List<String> METHODS =
      List.of("GET", "GET", "POST", "GET", "PUT", "GET", "POST", "DELETE");

  private final String name;
  private final long seed;
  private final List<HttpRoute> routes;
  private final List<Field> resourceFields;
  private final byte[] fieldPrefix;
  private final EventStyle style;

  /** Varied layouts are large, so each is derived from the seed when it is first used. */
  private volatile @Nullable FieldLayout layout;

  record HttpRoute(
      byte[] method, byte[] template, byte[] operationName, byte[] urlPrefix, byte[] statement) {}

  private ServiceSchema(
      String name,
      String namespace,
      EventStyle style,
      int customFieldCount,
      SplittableRandom random) {
    this.style = style;
    fieldPrefix = (namespace + ".").getBytes(UTF_8);
    this.name = name;
    seed = random.nextLong();
    List<String> nouns = drawNouns(Outcome.ROUTE_COUNT, random);
    routes =
        IntStream.range(0, Outcome.ROUTE_COUNT)
            .mapToObj(index -> createRoute(METHODS.get(index), nouns.get(index), namespace))
            .toList();
    List<Field> podFields = FieldCatalog.createResourceFields(name, namespace, random);
    resourceFields = isVaried() ? varyResourceFields(podFields, random) : podFields;
    if (!isVaried()) {
      layout =
          new FieldLayout.Fixed(
              Stream.concat(
                      FieldCatalog.COMMON_FIELDS.stream(),
                      FieldCatalog.createCustomFields(namespace, customFieldCount, random).stream())
                  .toList());
    }
  }

  /**
   * Returns the services of one customer, at most 48, whose events have {@code fieldCount} fields,
   * from 40 to 700.
   */
  public static List<ServiceSchema> createServices(int serviceCount, int fieldCount, long seed) {
    return createServices(serviceCount, EventStyle.FIXED, fieldCount, seed);
  }

  /** {@code fieldCount} applies only to {@link EventStyle#FIXED}. */
  public static List<ServiceSchema> createServices(
      int serviceCount, EventStyle style, int fieldCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String namespace = new String(random.ints(4, 'a', 'z' + 1).toArray(), 0, 4);
    return drawNouns(serviceCount, random).stream()
        .map(noun ->
            new ServiceSchema(
                noun + "-service", namespace, style, fieldCount - BASE_FIELD_COUNT, random))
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

  /** Returns the customer's namespace and a dot. */
  byte[] fieldPrefix() {
    return fieldPrefix;
  }

  boolean isVaried() {
    return style != EventStyle.FIXED;
  }

  boolean hasRandomKeyOrder() {
    return isVaried() && seed % 5 == 0;
  }

  FieldLayout getLayout() {
    FieldLayout current = layout;
    if (current == null) {
      SplittableRandom random = new SplittableRandom(seed).split();
      current = style == EventStyle.WIDE ? new WideLayout(random) : new VariedLayout(random);
      layout = current;
    }
    return current;
  }

  private List<String> listFields(Predicate<Field> isIncluded) {
    String prefix = new String(fieldPrefix, UTF_8);
    return Stream.concat(resourceFields.stream(), getLayout().listAttributes())
        .filter(field ->
            isIncluded.test(field instanceof Field.Namespaced(Field inner) ? inner : field))
        .map(field ->
            (field instanceof Field.Namespaced ? prefix : "") + new String(field.name(), UTF_8))
        .toList();
  }

  /** Keeps {@code service.name} and some of the other {@code podFields}, and adds custom ones. */
  private static List<Field> varyResourceFields(List<Field> podFields, SplittableRandom random) {
    return Stream.of(
            podFields.subList(0, 1),
            Sampling.drawDistinct(
                podFields.subList(1, podFields.size()), VARIED_POD_FIELD_COUNT, random),
            CustomFields.RESOURCE_FIELDS)
        .flatMap(List::stream)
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
