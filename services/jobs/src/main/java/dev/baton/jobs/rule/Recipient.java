package dev.baton.jobs.rule;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Specifications;
import java.net.URI;
import java.net.URISyntaxException;

/** Where an alert's notifications go. */
public record Recipient(Protocol type, String target) {
  static final int MAX_RECIPIENT_COUNT = 20;

  /** The format of a notification. */
  public enum Protocol {
    WEBHOOK,
    ALERTMANAGER
  }

  public Recipient {
    Specifications.requireField(type, "type");
    Specifications.requireField(target, "target");
    target = target.strip();
    if (!isHttpUrl(target)) {
      throw new InvalidInputException("target \"" + target + "\" must be an http or https URL");
    }
  }

  private static boolean isHttpUrl(String text) {
    try {
      URI url = new URI(text);
      return url.getHost() != null
          && url.getPort() <= 65_535
          && ("http".equalsIgnoreCase(url.getScheme())
              || "https".equalsIgnoreCase(url.getScheme()));
    } catch (URISyntaxException _) {
      return false;
    }
  }
}
