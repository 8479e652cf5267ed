package dev.baton.ingest.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.InvalidEventException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the times of the Events API: RFC 3339, or Unix time in a unit that its size implies. */
final class EventTimes {
  private static final byte[] UTC_LAYOUT = "0000-00-00T00:00:00.000000000".getBytes(UTF_8);
  private static final int SECONDS_END = 19;
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "([+-]?\\d{4,9}-\\d\\d-\\d\\d)[T ](\\d\\d:\\d\\d)(:\\d\\d)?(?:[.,](\\d{1,9})\\d*)? ?(?:Z|UTC|([+-]\\d\\d):?(\\d\\d)?)",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][+-]?\\d{1,2})?");
  private static final int MAX_SECONDS_DIGITS = 11;

  private EventTimes() {}

  /** Sets the current event's time. Empty text leaves the arrival time. */
  static void applyTime(byte[] text, int offset, int length, EventSink sink) {
    try {
      if (length > 0 && !applyUtcTime(text, offset, length, sink)) {
        sink.setTime(parseTime(decodeText(text, offset, length)));
      }
    } catch (DateTimeException | ArithmeticException _) {
      throw new InvalidEventException(
          "time \""
              + decodeText(text, offset, length)
              + "\" is neither RFC 3339 with a zone, such as 2027-01-31T10:00:00Z, nor a Unix time");
    }
  }

  /** The fast path, for the form that nearly all clients send and the years 2000 to 2199. */
  private static boolean applyUtcTime(byte[] text, int offset, int length, EventSink sink) {
    int zoneIndex = length - 1;
    if (zoneIndex < SECONDS_END
        || zoneIndex > UTC_LAYOUT.length
        || text[offset + zoneIndex] != 'Z') {
      return false;
    }
    for (int i = 0; i < zoneIndex; i++) {
      int difference = text[offset + i] - UTC_LAYOUT[i];
      if (difference < 0 || difference > (UTC_LAYOUT[i] == '0' ? 9 : 0)) {
        return false;
      }
    }
    int century = parseTwoDigits(text, offset);
    int second = parseTwoDigits(text, offset + 17);
    if (century < 20 || century > 21 || second > 59) {
      return false;
    }
    long time =
        LocalDateTime.of(
                century * 100 + parseTwoDigits(text, offset + 2),
                parseTwoDigits(text, offset + 5),
                parseTwoDigits(text, offset + 8),
                parseTwoDigits(text, offset + 11),
                parseTwoDigits(text, offset + 14),
                second)
            .toEpochSecond(ZoneOffset.UTC);
    for (int i = SECONDS_END + 1; i < UTC_LAYOUT.length; i++) {
      time = time * 10 + (i < zoneIndex ? text[offset + i] - '0' : 0);
    }
    sink.setTimeNs(time);
    return true;
  }

  private static Instant parseTime(String text) {
    if (NUMBER.matcher(text).matches()) {
      return convertUnixTime(new BigDecimal(text));
    }
    Matcher parts = DATE_TIME.matcher(text);
    if (!parts.matches()) {
      throw new DateTimeException("unknown format");
    }
    String canonical =
        parts.group(1)
            + "T"
            + parts.group(2)
            + Objects.toString(parts.group(3), ":00")
            + "."
            + Objects.toString(parts.group(4), "0")
            + Objects.toString(parts.group(5), "+00")
            + ":"
            + Objects.toString(parts.group(6), "00");
    return DateTimeFormatter.ISO_INSTANT.parse(canonical, Instant::from);
  }

  /** Up to 11 digits are seconds; each three more select milli-, micro- and nanoseconds. */
  private static Instant convertUnixTime(BigDecimal value) {
    int excessDigits = value.precision() - value.scale() - MAX_SECONDS_DIGITS;
    BigDecimal seconds = value.movePointLeft(3 * Math.clamp(Math.ceilDiv(excessDigits, 3), 0, 3));
    BigDecimal wholeSeconds = seconds.setScale(0, RoundingMode.FLOOR);
    return Instant.ofEpochSecond(
        wholeSeconds.longValueExact(),
        seconds.subtract(wholeSeconds).movePointRight(9).longValue());
  }

  private static int parseTwoDigits(byte[] text, int offset) {
    return (text[offset] - '0') * 10 + (text[offset + 1] - '0');
  }

  private static String decodeText(byte[] text, int offset, int length) {
    return length > 64
        ? new String(text, offset, 64, UTF_8) + "..."
        : new String(text, offset, length, UTF_8).strip();
  }
}
