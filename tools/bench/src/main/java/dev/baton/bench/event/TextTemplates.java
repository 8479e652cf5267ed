package dev.baton.bench.event;

import static dev.baton.bench.event.Sampling.drawElement;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Log messages and stack traces. Each service uses its own few of the templates. */
final class TextTemplates {
  static final List<Field> EXCEPTION_FIELDS =
      List.of(
          Field.ofChoice(
              "exception.type",
              event -> event.statusCode,
              "java.net.SocketTimeoutException",
              "java.sql.SQLTransientException",
              "java.lang.IllegalStateException"),
          Field.ofText("exception.message", FieldCatalog::writeMessage),
          Field.ofText("exception.stacktrace", TextTemplates::writeStackTrace));

  private static final int TEMPLATE_COUNT = 4096;
  private static final int MESSAGES_PER_SERVICE = 60;
  private static final int STACK_TRACES_PER_SERVICE = 12;

  /** Constant text, and the variable that follows it. */
  private record Clause(byte[] text, BiConsumer<EventDraft, ByteWriter> variable) {}

  private static final List<String> VERBS =
      List.of("load", "validate", "reserve", "publish", "refresh", "merge", "encode", "authorize");

  private static final List<String> PHRASES =
      List.of(
          "starting to %s the %s for the pending %s",
          "could not %s %s because the %s has changed",
          "scheduled a task to %s each %s of this %s",
          "finished the request to %s %s and its %s",
          "will %s the cached %s after the next %s update",
          "no need to %s %s: the %s is current");

  private static final List<Clause> VARIABLES =
      List.of(
          createClause(" id=", (event, output) -> output.writeDecimal(event.objectId)),
          createClause(" user=user-", (event, output) -> output.writeDecimal(event.userId)),
          createClause(" etag=", (event, output) -> output.writeHex(event.random.nextLong(), 12)),
          createClause(" rows=", (event, output) -> output.writeDecimal(event.drawLogUniform(12))),
          createClause(
              " elapsed_us=", (event, output) -> output.writeDecimal(event.drawLogUniform(20))),
          createClause(" peer=", FieldCatalog::writeClientAddress));

  private static final List<List<Clause>> MESSAGES =
      createTemplates(3, 7, TextTemplates::drawClause);

  private static final List<List<byte[]>> STACK_TRACES =
      createTemplates(10, 40, TextTemplates::drawFrame);

  private TextTemplates() {}

  static void writeLogMessage(EventDraft event, ByteWriter output) {
    String separator = "";
    for (Clause clause : drawTemplate(MESSAGES, MESSAGES_PER_SERVICE, event)) {
      output.writeAscii(separator);
      output.writeBytes(clause.text());
      clause.variable().accept(event, output);
      separator = "; ";
    }
  }

  private static void writeStackTrace(EventDraft event, ByteWriter output) {
    FieldCatalog.writeMessage(event, output);
    for (byte[] frame : drawTemplate(STACK_TRACES, STACK_TRACES_PER_SERVICE, event)) {
      output.writeAscii(event.isJson ? "\\n\\tat com." : "\n\tat com.");
      output.writeBytes(event.service.fieldPrefix());
      output.writeBytes(frame);
    }
  }

  private static <T> T drawTemplate(List<T> templates, int countPerService, EventDraft event) {
    return templates.get(
        Math.floorMod(
            event.service.seed() + event.drawSkewedIndex(countPerService), templates.size()));
  }

  private static <T> List<List<T>> createTemplates(
      int minLength, int lengthBound, Function<SplittableRandom, T> drawPart) {
    SplittableRandom random = new SplittableRandom(0);
    return Stream.generate(() ->
            Stream.generate(() -> drawPart.apply(random))
                .limit(random.nextInt(minLength, lengthBound))
                .toList())
        .limit(TEMPLATE_COUNT)
        .toList();
  }

  private static Clause drawClause(SplittableRandom random) {
    Clause variable = drawElement(VARIABLES, random);
    String phrase =
        drawElement(PHRASES, random)
            .formatted(
                drawElement(VERBS, random),
                drawElement(FieldCatalog.NOUNS, random),
                drawElement(FieldCatalog.NOUNS, random));
    return createClause(phrase + new String(variable.text(), UTF_8), variable.variable());
  }

  private static byte[] drawFrame(SplittableRandom random) {
    String noun = drawElement(FieldCatalog.NOUNS, random);
    String className =
        Character.toUpperCase(noun.charAt(0))
            + noun.substring(1)
            + drawElement(List.of("Service", "Repository", "Client", "Controller"), random);
    String method = noun + "." + className + "." + drawElement(VERBS, random);
    return (method + "(" + className + ".java:" + random.nextInt(20, 900) + ")").getBytes(UTF_8);
  }

  private static Clause createClause(String text, BiConsumer<EventDraft, ByteWriter> variable) {
    return new Clause(text.getBytes(UTF_8), variable);
  }
}
